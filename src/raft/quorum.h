// Majorities of simple and joint configurations: section 4.3 of the Raft dissertation.
#pragma once

#include <cstdint>

#include "raft/types.h"

namespace hivegraph::raft {

// The two voter sets of a configuration. They are equal unless it is joint.
enum class VoterSet : uint8_t { Old, New };

constexpr bool is_in_voter_set(const Member& member, VoterSet set) {
  const MemberRole exclusive_role =
      set == VoterSet::Old ? MemberRole::OutgoingVoter : MemberRole::IncomingVoter;
  return member.role == MemberRole::Voter || member.role == exclusive_role;
}

// `is_included` takes an index into `configuration.members`.
template <typename Predicate>
bool has_majority(const Configuration& configuration, VoterSet set, const Predicate& is_included) {
  int margin = 0;
  for (size_t index = 0; index < configuration.members.size(); ++index) {
    if (is_in_voter_set(configuration.members[index], set)) margin += is_included(index) ? 1 : -1;
  }
  return margin > 0;
}

template <typename Predicate>
bool has_quorum(const Configuration& configuration, const Predicate& is_included) {
  return has_majority(configuration, VoterSet::Old, is_included) &&
         has_majority(configuration, VoterSet::New, is_included);
}

// Returns the greatest value that a quorum has reached, or `lower_bound` if that is greater.
// `get_value` takes an index into `configuration.members`.
template <typename Function>
uint64_t get_quorum_value(const Configuration& configuration, uint64_t lower_bound,
                          const Function& get_value) {
  for (size_t index = 0; index < configuration.members.size(); ++index) {
    const uint64_t value = get_value(index);
    if (value > lower_bound &&
        has_quorum(configuration, [&](size_t other) { return get_value(other) >= value; })) {
      lower_bound = value;
    }
  }
  return lower_bound;
}

}  // namespace hivegraph::raft
