#include "bulk/edge_list/column_names.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <regex>
#include <utility>
#include <vector>

namespace hivegraph::bulk {
namespace {

// Bounds the recursion of std::regex.
constexpr size_t max_name_size = 200;

// Patterns for whole normalized names. The first match decides.
std::vector<std::pair<std::regex, ColumnRole>> compile_name_patterns() {
  using enum ColumnRole;
  const std::string qualifiers = "([ufnv]?id|node|vertex|user|account|profile|person)*";
  const auto qualify = [&](const char* words) {
    return std::regex(qualifiers + "(" + words + ")" + qualifiers);
  };
  const std::string unit = "(utc|unix|epoch|[mun]?s(ec)?|(milli|micro|nano)?s(econds)?)?";
  return {
      {qualify("source|src|from|start(id|node|vertex)|follower|fan|subscriber|liker|sender|"
               "(followed|liked)by"),
       Source},
      {std::regex("followed|following|follows"), TargetOrFlag},
      {qualify("target|tgt|dst|dest|destination|to|end(id|node|vertex)|followee|followed|"
               "following|follows|recipient|receiver"),
       Target},
      {std::regex(
           "(u?id|node|vertex|user|account|person)+1(id)?|(u?id|node|vertex|user|account)+a(id)?"),
       Source},
      {std::regex(
           "(u?id|node|vertex|user|account|person)+2(id)?|(u?id|node|vertex|user|account)+b(id)?"),
       Target},
      {std::regex("[uf]id|(user|account|profile|person|member|customer)(id)?"), Actor},
      {std::regex("(friend|post|comment|tweet|item|product|movie|video|photo|page|group|forum|"
                  "channel|tag)(id)?"),
       Object},
      {std::regex("properties|props"), Properties},
      {std::regex("(edge|rel|relation|relationship|link)?(type|label|kind)(id)?|"
                  "rel|relation|relationship|predicate"),
       EdgeType},
      {std::regex("|id|index|row|no|unnamed0|(row|edge|rel|relationship)(id|number)"), RowId},
      {std::regex(
           "weight|rating|score|sign|count|rank|notes?|description|text|content|message|title|"
           "ur[il]|(source|target|follower|followee|user|screen|display|first|last|full)?"
           "(name|email)"),
       Attribute},
      {std::regex(".*(delet|remov|unfollow|unlike|unsubscrib|revok|cancel|archiv|discard|expir).*|"
                  "(is)?del(flag)?|(end|ended|left)(at|on|date|time)|valid(to|until)|until"),
       Deletion},
      {std::regex(".*status|(follow|request)?state|visibility|op|operation|"
                  "(is)?(active|enabled|valid|visible|pending|accepted|approved|confirmed|blocked)|"
                  "is(following|followed|liked|member|subscribed|current)|"
                  "(event|action|interaction|reaction)(type)?|"
                  "(source|target|object|item|entity|follow|follower|.+able)type"),
       State},
      {std::regex("(gmt|unix|epoch|created?|creation|event|follow|like|join|add|insert|start)*"
                  "(time|timestamp|ts|date|datetime|epoch)" +
                  unit),
       Time},
      {std::regex("t|ctime|(gmt|date|time)?(created?|followed|liked|joined|added|inserted|"
                  "subscribed|(member|following|friends?)?since)(at|on|date|time)?" +
                  unit),
       Time},
      {std::regex("(gmt|last|date)?(updated?|modified|mtime)(at|on|date|time)?" + unit),
       UpdateTime},
  };
}

// "Time (ms)" and "Time (UTC)" state what the parser assumes, unlike "Time (PST)".
bool has_unknown_time_annotation(std::string_view name) {
  static const std::regex word("[a-z0-9]+");
  static const std::regex known_word(
      "utc|gmt|z|unix|posix|epoch|in|since|1970|iso|8601|timezone|single|string|text|long|float|"
      "double|number|numeric|decimal|str|n?varchar|object|(u|big)?int(eger|32|64)?|float(32|64)|"
      "with|without|zone|0+|(local|zoned|unix)?(date|time|datetime(2|64)?|timestamp(tz)?)");
  const size_t index = name.find_first_of("(:");
  if (index == std::string_view::npos) return false;
  // Free text can state a zone or a unit in any language, so only applied ones are accepted.
  if (name[index] == '(' && !find_unit_in_column_name(name)) {
    const std::string text = normalize_column_name(name.substr(index + 1));
    return text != "utc" && text != "gmt";
  }
  const std::string annotation =
      absl::AsciiStrToLower(std::string(name.substr(index, max_name_size)));
  return std::any_of(std::sregex_iterator(annotation.begin(), annotation.end(), word),
                     std::sregex_iterator(), [](const std::smatch& match) {
                       return !std::regex_match(match.str(), known_word) &&
                              !parse_time_unit(match.str());
                     });
}

}  // namespace

std::string normalize_column_name(std::string_view name) {
  if (const size_t colon_index = name.find(':'); colon_index != std::string_view::npos) {
    const std::string annotation =
        normalize_column_name(name.substr(colon_index + 1, max_name_size));
    if (colon_index == 0 || annotation == "startid" || annotation == "endid") return annotation;
  }
  std::string normalized;
  for (const char character : name.substr(0, std::min(name.find_first_of("(:"), max_name_size))) {
    if (absl::ascii_isalnum(character) || !absl::ascii_isascii(character)) {
      normalized += absl::ascii_tolower(character);
    }
  }
  return normalized;
}

ColumnRole classify_column_name(std::string_view name) {
  static const auto patterns = compile_name_patterns();
  const std::string normalized = normalize_column_name(name);
  for (const auto& [pattern, role] : patterns) {
    if (!std::regex_match(normalized, pattern)) continue;
    return role == ColumnRole::Time && has_unknown_time_annotation(name) ? ColumnRole::Unknown
                                                                         : role;
  }
  return ColumnRole::Unknown;
}

bool names_two_vertices(std::span<const std::string> names) {
  return std::ranges::count_if(names, [](const std::string& name) {
           using enum ColumnRole;
           const ColumnRole role = classify_column_name(name);
           return role == Source || role == Target || role == TargetOrFlag || role == Actor ||
                  role == Object;
         }) >= 2;
}

std::optional<TimeUnit> find_unit_in_column_name(std::string_view name) {
  static const std::regex last_word("([A-Z]?[a-z]+|[A-Z]+)[^A-Za-z]*$");
  name = name.substr(0, max_name_size);
  std::cmatch match;
  if (!std::regex_search(name.begin(), name.end(), match, last_word)) return std::nullopt;
  if (match.str(1) == "US" && std::ranges::any_of(name, absl::ascii_islower)) return std::nullopt;
  return parse_time_unit(absl::AsciiStrToLower(match.str(1)));
}

}  // namespace hivegraph::bulk
