#include "bulk/edge_list/column_names.h"

#include <absl/strings/ascii.h>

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
  const std::string qualifiers = "(id|node|vertex|user|account|profile|person)*";
  const auto qualify = [&](const char* words) {
    return std::regex(qualifiers + "(" + words + ")" + qualifiers);
  };
  return {
      {qualify("source|src|from|start(id|node|vertex)|follower|fan|subscriber|liker|sender"),
       Source},
      {qualify("target|tgt|dst|dest|destination|to|end(id|node|vertex)|followee|followed|"
               "following|follows|recipient|receiver"),
       Target},
      {std::regex("(id|node|vertex|user|account|person)+1(id)?"), Source},
      {std::regex("(id|node|vertex|user|account|person)+2(id)?"), Target},
      {std::regex("properties|props"), Properties},
      {std::regex("(edge|rel|relation|relationship|link)?type"), EdgeType},
      {std::regex("|id|index|row|no|unnamed0|(row|edge|rel|relationship|follow)(id|number)"),
       RowId},
      {std::regex("weight|rating|score|sign|count|.*(update|modif|delet|expir|birth|zone).*"),
       Attribute},
      {std::regex("(unix|epoch|created?|creation)*"
                  "(time|timestamp|ts|date|datetime|epoch|created|createdat|createdon)"
                  "(utc|[mun]?s(ec)?|(milli|micro|nano)?s(econds)?)?"),
       Time},
      {std::regex(".+id[0-9]?"), Endpoint},
      {std::regex("t|.*(time|date|created|creation|epoch|since|when).*|.+(at|on|ts|ms|ed)"),
       PossibleTime},
  };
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
    if (std::regex_match(normalized, pattern)) return role;
  }
  return ColumnRole::Unknown;
}

std::optional<TimeUnit> find_unit_in_column_name(std::string_view name) {
  static const std::regex last_word("([A-Z]?[a-z]+|[A-Z]+)[^A-Za-z]*$");
  name = name.substr(0, max_name_size);
  std::cmatch match;
  if (!std::regex_search(name.begin(), name.end(), match, last_word)) return std::nullopt;
  return parse_time_unit(absl::AsciiStrToLower(match.str(1)));
}

}  // namespace hivegraph::bulk
