#pragma once

#include "cluster/disk_headroom.h"
#include "cluster/node_context.h"
#include "cluster/node_files.h"
#include "cluster/reactor_stores.h"

namespace hivegraph::cluster {

// Compares the free disk space with a reserve for the log, checkpoints and rewrites, which reads
// and removals need. See journal/full-disks.md.
class DiskMonitor {
 public:
  // `on_fullness_changed` runs when `is_disk_full` has changed in the node's own record.
  DiskMonitor(NodeContext& context, NodeFiles& node_files, ReactorStores& stores,
              Callback<> on_fullness_changed)
      : context_(context),
        node_files_(node_files),
        stores_(stores),
        on_fullness_changed_(std::move(on_fullness_changed)) {}

  // Returns the time until the next check is due.
  Task<Duration> check_space();
  Task<> check_periodically();

 private:
  Task<uint64_t> measure_unsaved_bytes();
  Task<> measure_data_size();

  NodeContext& context_;
  NodeFiles& node_files_;
  ReactorStores& stores_;
  Callback<> on_fullness_changed_;
  uint64_t data_size_bytes_ = 0;
  MonotonicTime next_size_measurement_time_ = MonotonicTime::min();
};

}  // namespace hivegraph::cluster
