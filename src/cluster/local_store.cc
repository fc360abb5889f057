#include "cluster/local_store.h"

#include <array>

#include "base/logging.h"

namespace hivegraph::cluster {
namespace {

uint64_t generate_random_bits(Runtime& runtime, int bit_count) {
  std::array<char, sizeof(uint64_t)> bytes{};
  runtime.generate_secure_random(bytes);
  return load_value<uint64_t>(bytes.data()) >> (64 - bit_count);
}

// Nonzero and below 2^53, so that every JSON parser can represent it.
NodeId generate_node_id(Runtime& runtime) { return NodeId{generate_random_bits(runtime, 53) | 1}; }

// Sets `store.is_copy`, and gives a copy a new generation.
absl::Status detect_copy(Runtime& runtime, const DataDirectory& directory, LocalStore& store) {
  const ProgressRecord& record = store.progress.get_loaded_record();
  const storage::LogPosition position = store.stores->get_log().get_durable_position();
  const bool is_new = record.sequence < 2 && position == 0;
  ASSIGN_OR_RETURN(const std::optional<uint64_t> peer_generation, directory.read_outdated_mark());
  store.is_copy = peer_generation || !(is_new || store.progress.are_files_original());
  if (store.is_copy) {
    // The time usually exceeds every generation that the node has had since the copy was made, and
    // the random step gives two copies of one store different generations.
    const auto seconds = static_cast<uint64_t>(std::clamp<int64_t>(
        runtime.get_reactor(0).get_wall_time().time_since_epoch() / 1s, 0, int64_t{15} << 28));
    store.progress.set_generation(
        std::max({record.generation, peer_generation.value_or(0), seconds << 32}) + 1 +
        generate_random_bits(runtime, 32));
  } else if (position < record.log_position) {
    // That proves nothing for a copy, whose files can be from different moments.
    return absl::DataLossError(fmt::format("the log ends at position {}, but {} was durable",
                                           position, record.log_position));
  }
  return absl::OkStatus();
}

absl::StatusOr<LocalStore> open_current_store(Runtime& runtime, DataDirectory& directory,
                                              const NodeOptions& options) {
  RETURN_IF_ERROR(directory.open_store(generate_node_id(runtime)));
  LocalStore store;
  ASSIGN_OR_RETURN(store.progress, ProgressFiles::open_files(runtime.get_file_system(), directory));
  storage::LogOptions log_options = options.log;
  log_options.directory = directory.get_log_path();
  ASSIGN_OR_RETURN(store.stores, kv::open_node_store(runtime, directory.get_slice_path(),
                                                     log_options, options.store));
  RETURN_IF_ERROR(detect_copy(runtime, directory, store));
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
