#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "graph/shard/intent_table.h"
#include "kv/request.h"

namespace hivegraph::graph {

// A leader's single-edge writes of edges that have an intent, until that is decided.
class WriteQueue {
 public:
  struct Write {
    std::string command;
    kv::Responder responder;
  };
  using Writes = std::vector<Write>;

  // Keeps its size included in `total_size_bytes`, which the queues of one reactor share.
  explicit WriteQueue(std::shared_ptr<size_t> total_size_bytes)
      : total_size_bytes_(std::move(total_size_bytes)) {}
  WriteQueue(const WriteQueue&) = delete;
  ~WriteQueue() { take_overdue_writes(MonotonicTime::max()); }

  bool empty() const { return waiters_.empty(); }
  void add_write(IntentId intent, Write write, MonotonicTime now);

  // Returns the writes that wait for `intent`, starting with those that leave an edge in the state
  // `is_present` unchanged. They are all concurrent, so any order is linearizable. In this one, two
  // intents complete any number of writes.
  Writes take_writes(IntentId intent, bool is_present);
  // Returns the writes of each intent that has had a waiter since `max_start_time` or earlier.
  Writes take_overdue_writes(MonotonicTime max_start_time);

 private:
  struct Waiters {
    MonotonicTime start_time;
    Writes writes;
  };

  void move_writes(Waiters& waiters, Writes& output);

  absl::btree_map<IntentId, Waiters> waiters_;
  std::shared_ptr<size_t> total_size_bytes_;
};

}  // namespace hivegraph::graph
