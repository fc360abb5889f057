#pragma once

#include "base/codec.h"
#include "cluster/coroutines.h"
#include "cluster/data_directory.h"
#include "cluster/record_file.h"

namespace hivegraph::cluster {

// The small files of a node's data directory, as its first reactor uses them.
struct NodeFiles {
  Reactor& reactor;
  FileSystem& file_system;
  Executor& executor;  // Has one thread.
  const DataDirectory& directory;

  // Blocks, so it is for start-up only.
  template <typename Record>
  absl::StatusOr<Record> load_record(std::string_view file_name) {
    return read_record_file<Record>(file_system, directory.get_path(file_name));
  }

  // Encodes and writes `record` off the reactor. Writes complete in the order of the calls.
  template <typename Record>
  StatusTask save_record(std::string_view file_name, Record record) {
    return run_job(executor, reactor,
                   [this, path = directory.get_path(file_name), record = std::move(record)] {
                     return write_record_file(file_system, path, encode(record));
                   });
  }
};

}  // namespace hivegraph::cluster
