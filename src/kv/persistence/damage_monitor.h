#pragma once

#include "kv/persistence/scrubber.h"
#include "kv/replica/replica_set.h"
#include "kv/replica/store_context.h"

namespace hivegraph::kv {

// Marks the replicas in whose keys the engine has found damage. See journal/damaged-replicas.md.
class DamageMonitor {
 public:
  // Checks at once after each read of this reactor that has returned DataLoss.
  DamageMonitor(StoreContext& context, ReplicaSet& replicas);

  // Covers the damage that compactions and the reads of other reactors find, and starts the
  // scrubber.
  Task<> check_periodically();

 private:
  // Rewrites the copies of the local records whenever the engine reports damage in them.
  Task<> repair_record_copies();
  void check_engine();

  StoreContext& context_;
  ReplicaSet& replicas_;
  Scrubber scrubber_{context_, replicas_};
};

}  // namespace hivegraph::kv
