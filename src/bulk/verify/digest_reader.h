// Reads the digests of the whole graph with EDGE.DIGEST.
#pragma once

#include <functional>
#include <string>

#include "bulk/client_pool.h"
#include "bulk/partition.h"
#include "graph/digest.h"

namespace hivegraph::bulk {

// The parts in `page.unconfirmed_parts` have been joined, so each is a whole list.
// `page.next_cursor` is not set. A visitor may use `client` during the call.
using DigestVisitor = std::function<absl::Status(client::Client& client, size_t worker_index,
                                                 const graph::DigestPage& page)>;

// Calls `visit` from all workers of `pool` concurrently. `owner` and `suspect_buckets` select what
// the pages hold; see graph::DigestRequest.
absl::Status read_digests(ClientPool& pool, Partition owner, const std::string& suspect_buckets,
                          const DigestVisitor& visit);

}  // namespace hivegraph::bulk
