#include "kv/persistence/record_copies.h"

#include "kv/replica/records.h"

namespace hivegraph::kv {
namespace {

// Present once every record has a copy. LocalWrites maintains that from then on.
constexpr std::string_view completeness_key(&record_copy_prefix, 1);

absl::Status read_key_space(const storage::EngineSnapshot& snapshot, char prefix) {
  return snapshot.scan(get_key_space_range(prefix),
                       [](auto /*key*/, auto /*value*/) { return true; });
}

absl::Status check_completeness(const storage::EngineSnapshot& snapshot) {
  bool is_complete = false;
  RETURN_IF_ERROR(snapshot.scan(get_key_space_range(record_copy_prefix),
                                [&](std::string_view key, auto /*value*/) {
                                  is_complete = key == completeness_key;
                                  return false;
                                }));
  return is_complete ? absl::OkStatus() : absl::DataLossError("the replicas' records have no copy");
}

// Writes every record under `output_prefix`. Where one key space is damaged, it continues in the
// other.
absl::Status commit_records(const storage::EngineSnapshot& snapshot, char output_prefix,
                            storage::BatchWriter& batch) {
  RETURN_IF_ERROR(batch.delete_range(get_key_space_range(output_prefix)));
  std::string next_suffix(1, '\0');
  std::string failed_suffix;
  for (char prefix = local_key_prefix;;) {
    absl::Status put_status;
    const absl::Status scan_status =
        snapshot.scan({prefix + next_suffix, get_key_space_range(prefix).end},
                      [&](std::string_view key, std::string_view value) {
                        next_suffix = key.substr(1);
                        put_status = batch.put(output_prefix + next_suffix, value);
                        next_suffix += '\0';
                        return put_status.ok();
                      });
    RETURN_IF_ERROR(put_status);
    if (!absl::IsDataLoss(scan_status) ||
        std::exchange(failed_suffix, next_suffix) == next_suffix) {
      RETURN_IF_ERROR(scan_status);
      return batch.commit();
    }
    RETURN_IF_ERROR(check_completeness(snapshot));
    prefix = prefix == local_key_prefix ? record_copy_prefix : local_key_prefix;
  }
}

}  // namespace

absl::Status restore_record_copies(storage::Engine& engine) {
  const auto snapshot = engine.create_snapshot();
  absl::Status status = read_key_space(*snapshot, record_copy_prefix);
  status.Update(check_completeness(*snapshot));
  if (!absl::IsDataLoss(status)) return status;
  const auto batch = engine.create_batch();
  RETURN_IF_ERROR(batch->put(completeness_key, "1"));
  return commit_records(*snapshot, record_copy_prefix, *batch);
}

absl::Status restore_local_records(storage::Engine& engine) {
  const auto snapshot = engine.create_snapshot();
  absl::Status status = read_key_space(*snapshot, local_key_prefix);
  if (!absl::IsDataLoss(status)) return status;
  return commit_records(*snapshot, local_key_prefix, *engine.create_batch());
}

}  // namespace hivegraph::kv
