// Sends the batches of a bulk load to the leaders of their shards.
#pragma once

#include <deque>
#include <vector>

#include "bulk/client_pool.h"
#include "bulk/loading/bulk_run.h"
#include "bulk/loading/row_encoder.h"

namespace hivegraph::bulk {

// Returns once every batch is durable. A batch belongs to the run at its `type_index`. A
// `connection_count` of zero selects one that suits the cluster and `partition`.
void send_batches(ClientPool& pool, const std::deque<BulkRun>& runs, SpillFile& file,
                  std::vector<StoredBatch> batches, Partition partition, size_t connection_count);

}  // namespace hivegraph::bulk
