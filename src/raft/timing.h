// Every timeout of the protocol. None affects safety. See journal/raft-without-heartbeats.md.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace hivegraph::raft {

inline constexpr MonotonicTime no_deadline = MonotonicTime::max();

// Elections. The delays are randomized, up to twice these values.
inline constexpr Duration startup_election_delay = 150ms;
inline constexpr Duration vote_timeout = 25ms;
inline constexpr Duration requested_election_delay = 50ms;
// Candidates start within this interval after their leader has failed.
inline constexpr Duration failover_window = 15ms;
// How long an election that needs a restarted voter waits for the other live voters.
inline constexpr Duration unanimity_timeout = 3s;

// A follower's probes of its leader.
inline constexpr Duration leader_probe_interval = 250ms;
inline constexpr int max_leader_probe_count = 6;
inline constexpr Duration damage_notice_interval = 500ms;

// The leader.
inline constexpr Duration quorum_check_interval = 250ms;
inline constexpr int max_failed_quorum_check_count = 8;
inline constexpr Duration idle_commit_broadcast_delay = 3ms;
// A group with proposals at shorter intervals leaves the commit index to its next entry.
inline constexpr Duration busy_commit_broadcast_delay = 60ms;
inline constexpr Duration read_fallback_delay = 5ms;
inline constexpr Duration min_retransmission_timeout = 50ms;
inline constexpr Duration max_retransmission_timeout = 500ms;
inline constexpr Duration split_grace_period = 1s;
inline constexpr Duration snapshot_retry_delay = 250ms;
inline constexpr Duration transfer_timeout = 500ms;
inline constexpr Duration transfer_refusal_duration = 2s;

// The delay before retrying an operation that has been failing for `elapsed`.
constexpr Duration get_backoff(Duration elapsed, Duration min_delay) {
  return std::clamp<Duration>(elapsed / 3, min_delay, max_retransmission_timeout);
}

}  // namespace hivegraph::raft
