// The load driver's adapter for Valkey and Kvrocks, which keep each list in a sorted set.
#pragma once

#include <memory>

#include "bench/driver/store.h"

namespace hivegraph::bench {

struct SortedSetOptions {
  // Each address is the primary of one shard. The client routes by a hash of the vertex.
  client::ClientOptions connection;
  // Blocks until the connection's writes are synced on the primary and on one replica. It is
  // repeated after a timeout: a Valkey replica answers each request for its offset before it syncs,
  // and without another request reports the sync up to 1 s later.
  client::Command wait_command;
  // Each thread sends one transaction per shard in this interval, at the same instants as the
  // other threads, so that they can share a sync.
  Duration batch_interval;
};

std::unique_ptr<Store> open_sorted_set_store(SortedSetOptions options);

bool has_timed_out(const client::Reply& wait_reply);

// `options` must outlive the session.
std::unique_ptr<StoreSession> open_sorted_set_session(SessionContext context,
                                                      const SortedSetOptions& options);

}  // namespace hivegraph::bench
