#include "raft/term_history.h"

#include <algorithm>

namespace hivegraph::raft {
namespace {

// A term is the number of elections, this flag and the random bits below it.
constexpr Term unconfirmed_flag = Term{1} << 27;
constexpr Term election_step = 2 * unconfirmed_flag;

}  // namespace

Term make_next_term(Term term, uint64_t random_bits, bool is_unconfirmed) {
  return (((term / election_step) + 1) * election_step) + (is_unconfirmed ? unconfirmed_flag : 0) +
         (random_bits % unconfirmed_flag);
}

bool is_unconfirmed_term(Term term) { return (term & unconfirmed_flag) != 0; }

// Terms never decrease within a log, which also decides some positions outside the known range.
LogRelation TermHistory::find_relation(Position position) const {
  using enum LogRelation;
  if (position.index > last_position.index) {
    return position.term < last_position.term ? Differs : Unknown;
  }
  const auto next = std::ranges::upper_bound(term_starts, position.index, {}, &Position::index);
  if (next != term_starts.begin())
    return std::prev(next)->term == position.term ? Contains : Differs;
  return position.term > (term_starts.empty() ? last_position : *next).term ? Differs : Unknown;
}

bool TermHistory::has_forgotten_term(Position position) const {
  return term_starts.size() >= max_compacted_term_count && position.term < term_starts.front().term;
}

}  // namespace hivegraph::raft
