#include "cluster/local_store.h"

#include <array>

#include "base/logging.h"

namespace hivegraph::cluster {
namespace {

// Nonzero and below 2^53, so that every JSON parser can represent it.
NodeId generate_node_id(Runtime& runtime) {
  std::array<char, sizeof(uint64_t)> bytes{};
  runtime.generate_secure_random(bytes);
  return NodeId{load_value<uint64_t>(bytes.data()) >> 11 | 1};
}

absl::StatusOr<LocalStore> open_current_store(Runtime& runtime, DataDirectory& directory,
                                              const NodeOptions& options) {
  RETURN_IF_ERROR(directory.open_store(generate_node_id(runtime)));
  LocalStore store;
  ASSIGN_OR_RETURN(store.engine, options.open_engine(directory.get_engine_path()));
  ASSIGN_OR_RETURN(store.progress,
                   read_record_file<ProgressRecord>(runtime.get_file_system(),
                                                    directory.get_path(progress_file_name)));
  storage::LogOptions log_options = options.log;
  log_options.directory = directory.get_log_path();
  ASSIGN_OR_RETURN(store.stores, kv::open_node_store(runtime, *store.engine, log_options,
                                                     directory.get_path("changes"), options.store));
  return store;
}

}  // namespace

absl::StatusOr<LocalStore> open_local_store(Runtime& runtime, DataDirectory& directory,
                                            const NodeOptions& options) {
  absl::StatusOr<LocalStore> store = open_current_store(runtime, directory, options);
  if (!absl::IsDataLoss(store.status())) return store;
  log_error("rejoining with a new identity, because the store is unusable: {}",
            std::string(store.status().message()));
  RETURN_IF_ERROR(directory.retire_store());
  return open_current_store(runtime, directory, options);
}

}  // namespace hivegraph::cluster
