// Identifies a log's entries after they have been compacted, so that replicas can tell whether they
// share one history. Raft alone assumes that they do, which a restored disk can make false.
#pragma once

#include <vector>

#include "raft/types.h"

namespace hivegraph::raft {

// Returns the term of a new election. Its low bits are random, so a replica that has forgotten an
// election does not repeat its term, and equal positions imply equal entries in every history.
Term make_next_term(Term term, uint64_t random_bits, bool is_unconfirmed);
// Whether the election needed a restarted voter while another voter did not answer. If the first
// was rolled back, the second can hold committed entries that the elected log lacks.
bool is_unconfirmed_term(Term term);

// How a log relates to a position that another replica has committed.
enum class LogRelation : uint8_t {
  Unknown,  // The log ends before the position, or no longer records the terms around it.
  Contains,
  Differs,    // The log cannot contain the position without a truncation.
  Conflicts,  // That truncation would remove committed entries.
};

// A log forgets the oldest of more terms than this.
inline constexpr size_t max_compacted_term_count = 64;

// The terms of a log up to `last_position`.
struct TermHistory {
  // The first known position of each recent term, oldest first.
  std::vector<Position> term_starts;
  Position last_position;

  // Never returns Conflicts.
  LogRelation find_relation(Position position) const;
  // Whether the term of `position` can be among those that the log has forgotten.
  bool has_forgotten_term(Position position) const;
};

}  // namespace hivegraph::raft
