#pragma once

#include "kv/replica/replica_set.h"
#include "kv/replica/store_context.h"

namespace hivegraph::kv {

// Reads all stored keys of a reactor's replicas once in each StoreOptions::scrub_interval, so that
// the engine finds damage while the other replicas are intact. See journal/scrubbing.md.
class Scrubber {
 public:
  Scrubber(StoreContext& context, ReplicaSet& replicas) : context_(context), replicas_(replicas) {}

  Task<> scrub_periodically();

 private:
  Task<> run_pass();
  // Stops at the first damaged key.
  Task<> scrub_range(KeyRange range, double seconds_per_byte);

  StoreContext& context_;
  ReplicaSet& replicas_;
};

}  // namespace hivegraph::kv
