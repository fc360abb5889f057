#include "bulk/edge_list/rounded_ids.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace hivegraph::bulk {
namespace {

constexpr size_t kept_digit_count = 15;

struct LongId {
  std::string_view text;
  uint64_t line_number = 0;

  double count_excess_digits() const { return static_cast<double>(text.size() - kept_digit_count); }
};

// The distinct IDs of over 15 digits, each with its first line.
struct LongIds {
  std::vector<LongId> exact;
  std::vector<LongId> round;

  // Returns how many are round by chance, if one digit in `base` is zero.
  double estimate_round_count(double base) const {
    double count = 0;
    for (const std::vector<LongId>* ids : {&exact, &round}) {
      for (const LongId& id : *ids) count += std::pow(base, -id.count_excess_digits());
    }
    return count;
  }
};

LongIds collect_long_ids(const TableSample& sample, size_t source_index, size_t target_index) {
  LongIds ids;
  std::set<std::string_view> known_ids;
  for (const SampleRow& row : sample.rows) {
    for (const size_t column_index : {source_index, target_index}) {
      const std::string_view id = get_field(row.fields, column_index);
      if (id.size() <= kept_digit_count || !parse_vertex_id("ID", id).ok() ||
          !known_ids.insert(id).second) {
        continue;
      }
      const size_t significant_digit_count = id.find_last_not_of('0') + 1;
      // An ID such as 10^18 is round on purpose.
      if (significant_digit_count < kept_digit_count - 2) continue;
      (significant_digit_count > kept_digit_count ? ids.exact : ids.round)
          .push_back({id, row.line_number});
    }
  }
  return ids;
}

bool are_all_rounded(const LongIds& ids) {
  constexpr double min_zero_count = 4;  // Exact IDs match by chance once in 10^4 files at most.
  double zero_count = 0;
  for (const LongId& id : ids.round) zero_count += id.count_excess_digits();
  return ids.exact.empty() && zero_count >= min_zero_count;
}

// The probability of k round IDs is at most (expected count)^k / k!. A Snowflake ID is often a
// multiple of 2^12, which makes one digit in five a zero.
bool are_too_many_round(const LongIds& ids) {
  constexpr double max_probability = 1e-6;
  const double expected_count = ids.estimate_round_count(/*base=*/5);
  double log_probability = 0;
  for (size_t count = 1; count <= ids.round.size(); ++count) {
    log_probability += std::log(expected_count / static_cast<double>(count));
  }
  return log_probability < std::log(max_probability);
}

// The two IDs of one row are different vertices, and many consecutive IDs include a round one.
std::optional<RoundedId> find_rounded_copy(const LongIds& ids) {
  constexpr double max_expected_count = 1e-3;
  if (ids.estimate_round_count(/*base=*/10) > max_expected_count) return std::nullopt;
  const auto get_prefix = [](const LongId& id) {
    return parse_decimal(id.text.substr(0, kept_digit_count)).value_or(Decimal{}).integer_part;
  };
  for (const LongId& round : ids.round) {
    const auto is_original = [&](const LongId& exact) {
      return exact.text.size() == round.text.size() && get_prefix(round) - get_prefix(exact) <= 1;
    };
    if (std::ranges::count_if(ids.exact, is_original) != 1) continue;
    const LongId& original = *std::ranges::find_if(ids.exact, is_original);
    if (original.line_number == round.line_number) continue;
    return RoundedId{round.line_number,
                     fmt::format("{} has the first 15 digits of {} in line {}", round.text,
                                 original.text, original.line_number)};
  }
  return std::nullopt;
}

}  // namespace

std::optional<RoundedId> find_rounded_id(const TableSample& sample, size_t source_index,
                                         size_t target_index) {
  const LongIds ids = collect_long_ids(sample, source_index, target_index);
  // A spreadsheet rarely reproduces the first line of an export, so more evidence is required.
  constexpr size_t min_export_id_count = 10;
  if (ids.round.empty() || (sample.format == FileFormat::Export &&
                            (ids.round.size() < min_export_id_count || !ids.exact.empty()))) {
    return std::nullopt;
  }
  const uint64_t line_number = ids.round.front().line_number;
  if (are_all_rounded(ids)) {
    return RoundedId{line_number, "every long ID has only zeros after its 15th digit"};
  }
  if (!are_too_many_round(ids)) return find_rounded_copy(ids);
  return RoundedId{line_number, fmt::format("{} long IDs have only zeros after their 15th digit",
                                            ids.round.size())};
}

}  // namespace hivegraph::bulk
