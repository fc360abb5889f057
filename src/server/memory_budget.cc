#include "server/memory_budget.h"

#include <algorithm>

#include "base/types.h"

namespace hivegraph::server {
namespace {

constexpr size_t program_bytes = 42 * mebibyte;
constexpr size_t reactor_overhead_bytes = 4 * mebibyte;
constexpr size_t max_client_bytes_per_reactor = 64 * mebibyte;
constexpr size_t idle_connection_bytes = 1536;
constexpr size_t idle_tls_connection_bytes = 64 * kibibyte;

}  // namespace

MemoryBudget divide_memory(size_t memory_mib, size_t reactor_count, bool uses_tls) {
  const size_t total_bytes = memory_mib * mebibyte;
  const size_t usable_bytes =
      (total_bytes / 100 * 80) - program_bytes - (reactor_count * reactor_overhead_bytes);
  const auto get_share = [&](size_t percent) { return usable_bytes / 100 * percent; };
  MemoryBudget budget{
      .raft_log_bytes = std::min(get_share(10), 1024 * mebibyte),
      .transport_bytes = std::min(get_share(5), 256 * mebibyte),
      .client_bytes = std::min(get_share(10), reactor_count * max_client_bytes_per_reactor),
      .max_connection_count =
          total_bytes / 8 / (uses_tls ? idle_tls_connection_bytes : idle_connection_bytes)};
  budget.store_bytes =
      usable_bytes - budget.raft_log_bytes - budget.transport_bytes - (budget.client_bytes / 2 * 3);
  budget.write_state_bytes = std::max(total_bytes / 12, budget.store_bytes / 5 * 2);
  return budget;
}

}  // namespace hivegraph::server
