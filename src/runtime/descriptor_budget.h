#pragma once

#include <cstddef>

namespace hivegraph {

inline constexpr size_t min_descriptor_limit = 1024;

// The division of a process's file descriptors. The kernel assigns the lowest free number, so a
// listener that closes every socket at or above a bound leaves the higher numbers to others.
struct DescriptorBudget {
  size_t limit = 0;  // The hard RLIMIT_NOFILE, to which a system runtime raises the soft one.
  size_t max_client_connection_count = limit / 4 * 3;
  // The excess over max_client_connection_count is for connections that receive a refusal.
  size_t client_socket_bound = limit / 16 * 13;
  size_t peer_socket_bound = limit / 8 * 7;
  // Half of the descriptors that no accepted socket can take.
  size_t max_open_base_count = limit / 16;
};

DescriptorBudget get_descriptor_budget();

// Raises the soft limit to the hard one, which get_descriptor_budget() assumes.
void raise_descriptor_limit();

}  // namespace hivegraph
