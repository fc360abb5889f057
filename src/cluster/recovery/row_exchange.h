#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cluster/recovery/source_reader.h"

namespace hivegraph::cluster {

// Builds one intact replica from replicas that are damaged in different pages.
//
// Replicas at one log position have equal rows, whatever their pages. So each other source replays
// its log up to the damaged replica's position, and sends the rows that this one has lost.
class RowExchange {
 public:
  struct RowRequest {
    ReplaySource source;
    kv::ReplayOrigin target;
    storage::RowFamily family{};
    slices::KeyRanges ranges;
  };
  struct SuppliedRows {
    slices::KeyRanges ranges;   // `rows` has all rows of these.
    std::string rows;           // Keys and values with their lengths, in key order.
    bool is_truncated = false;  // The source may have further ranges.
  };

  RowExchange(NodeContext& context, PeerClient& peer_client, SourceReader& reader,
              slices::SliceDirectory& directory, Executor& executor);

  // Writes the rows that `other_sources` have of the replicas' lost ranges to the directory of the
  // current store, which must hold the files of `store`, and removes those from the lost ranges.
  StatusTask fetch_lost_rows(kv::RetiredStore& store,
                             const std::vector<ReplaySource>& other_sources);

 private:
  struct Reproduction {
    std::string request_key;
    kv::RetiredStore store;  // Keeps the directory of `rows` open.
    kv::ReproducedRows rows;
  };

  StatusTask fetch_from_source(RowRequest request, kv::RetiredReplica& replica);
  ResultTask<SuppliedRows> supply_rows(RowRequest request);

  NodeContext& context_;
  PeerClient& peer_client_;
  SourceReader& reader_;
  slices::SliceDirectory& directory_;
  Executor& executor_;
  // Of the last request, so that the following pages of rows need no replay.
  std::shared_ptr<const Reproduction> reproduction_;
  std::unique_ptr<Timer> reproduction_timer_;
};

}  // namespace hivegraph::cluster
