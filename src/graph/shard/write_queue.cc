#include "graph/shard/write_queue.h"

#include <algorithm>

namespace hivegraph::graph {
namespace {

size_t get_size_bytes(const WriteQueue::Write& write) {
  return sizeof(write) + write.command.size();
}

}  // namespace

void WriteQueue::add_write(IntentId intent, Write write, MonotonicTime now) {
  *total_size_bytes_ += get_size_bytes(write);
  waiters_.try_emplace(intent, Waiters{now}).first->second.writes.push_back(std::move(write));
}

WriteQueue::Writes WriteQueue::take_writes(IntentId intent, bool is_present) {
  Writes writes;
  if (auto entry = waiters_.extract(intent)) move_writes(entry.mapped(), writes);
  std::ranges::partition(writes, [&](const Write& write) {
    return (BeginCommand(write.command).get_header().operation == EdgeOperation::Add) == is_present;
  });
  return writes;
}

WriteQueue::Writes WriteQueue::take_overdue_writes(MonotonicTime max_start_time) {
  Writes writes;
  for (auto& [intent, waiters] : waiters_) {
    if (waiters.start_time <= max_start_time) move_writes(waiters, writes);
  }
  absl::erase_if(waiters_, [](const auto& entry) { return entry.second.writes.empty(); });
  return writes;
}

void WriteQueue::move_writes(Waiters& waiters, Writes& output) {
  for (Write& write : std::exchange(waiters.writes, {})) {
    *total_size_bytes_ -= get_size_bytes(write);
    output.push_back(std::move(write));
  }
}

}  // namespace hivegraph::graph
