#include "kv/persistence/shard_scanner.h"

#include <xxhash.h>

#include "base/codec.h"

namespace hivegraph::kv {
namespace {

// Bounds the duration of a scan whose filter accepts few keys.
constexpr size_t max_visited_key_count = 100'000;
constexpr size_t median_sample_count = 256;

// Merges the engine's rows with `recent_writes`, which take precedence.
absl::Status scan_rows(const storage::EngineSnapshot& snapshot, const ScanOptions& options,
                       const std::map<std::string, std::string>& recent_writes,
                       ScanResult& result) {
  result.next_key = options.range.end;
  size_t size_bytes = 0;
  size_t visited_key_count = 0;
  bool is_full = false;
  const auto add_row = [&](std::string_view key, std::string_view value) {
    if (is_full) return;
    is_full = result.rows.size() >= options.max_row_count || size_bytes >= options.max_size_bytes ||
              ++visited_key_count > max_visited_key_count;
    if (is_full) {
      result.next_key = key;
    } else if (!value.empty() && (!options.key_filter || options.key_filter(key))) {
      result.rows.emplace_back(key, options.key_filter ? "" : value);
      size_bytes += key.size() + result.rows.back().second.size();
    }
  };
  auto write = recent_writes.begin();
  const auto add_writes_before = [&](std::string_view key) {
    for (; write != recent_writes.end() && write->first < key; ++write) {
      add_row(write->first, write->second);
    }
  };
  RETURN_IF_ERROR(snapshot.scan(options.range, [&](std::string_view key, std::string_view value) {
    add_writes_before(key);
    if (write == recent_writes.end() || write->first != key) add_row(key, value);
    return !is_full;
  }));
  add_writes_before(options.range.end);
  return absl::OkStatus();
}

absl::Status measure_stored_shard(const storage::EngineSnapshot& snapshot, ShardId shard,
                                  ShardMeasurement& measurement) {
  ASSIGN_OR_RETURN(const StoredReplica stored, read_stored_replica(snapshot, shard));
  if (!stored.record.state) return absl::OkStatus();
  const ShardState& state = *stored.record.state;

  // Keeps evenly spaced keys with the size that precedes each, and doubles the spacing as needed.
  std::vector<std::pair<int64_t, std::string>> samples;
  int64_t size_bytes = 0;
  int64_t spacing_bytes = 1;
  RETURN_IF_ERROR(
      snapshot.scan(state.descriptor.range, [&](std::string_view key, std::string_view value) {
        if (size_bytes >= (samples.empty() ? 0 : samples.back().first) + spacing_bytes) {
          samples.emplace_back(size_bytes, key);
          if (samples.size() % median_sample_count == 0) spacing_bytes *= 2;
        }
        size_bytes += std::ssize(key) + std::ssize(value);
        return true;
      }));
  measurement = {state.descriptor.epoch, size_bytes - state.size_bytes};
  if (!samples.empty()) {
    measurement.median_key = std::ranges::min_element(samples, {}, [&](const auto& sample) {
                               return std::abs(2 * sample.first - size_bytes);
                             })->second;
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<StoredReplica> read_stored_replica(const storage::EngineSnapshot& snapshot,
                                                  ShardId shard) {
  const auto read_value = [&](LocalKeyKind kind, std::string& output) {
    const std::string key = make_local_key(kind, shard);
    return snapshot.scan({key, key + '\xff'}, [&](std::string_view, std::string_view part) {
      output += part;
      return true;
    });
  };
  StoredReplica stored;
  std::string record;
  RETURN_IF_ERROR(read_value(LocalKeyKind::Replica, record));
  RETURN_IF_ERROR(read_value(LocalKeyKind::StateMachine, stored.machine_state));
  if (!record.empty()) {
    ASSIGN_OR_RETURN(stored.record, decode<ReplicaRecord>(record));
  }
  return stored;
}

absl::Status read_first_rows(const storage::EngineSnapshot& snapshot, size_t size_bytes,
                             KeyRange& range, ByteBuffer& rows) {
  rows.clear();
  std::string next_key = range.end;
  RETURN_IF_ERROR(snapshot.scan(range, [&](std::string_view key, std::string_view value) {
    if (rows.size() >= size_bytes) {
      next_key = key;
      return false;
    }
    rows.append_string(key);
    rows.append_string(value);
    return true;
  }));
  range.start = std::move(next_key);
  return absl::OkStatus();
}

Task<std::optional<ScanResult>> ShardScanner::scan_keys(ShardId shard, ScanOptions options) {
  co_await checkpointer_.wait_until_keys_saved(shard, options.min_index);
  auto recent_writes = context_.cache.get_ordered_writes(options.range, options.max_row_count + 1);
  if (recent_writes.size() > options.max_row_count) {
    options.range.end = recent_writes.rbegin()->first;  // Later writes are unknown.
  }
  ScanResult result;
  const absl::Status status =
      co_await context_.run_read_job(context_.scan_executor, /*is_paced=*/false,
                                     [&, snapshot = context_.engine.create_snapshot()] {
                                       return scan_rows(*snapshot, options, recent_writes, result);
                                     });
  if (!status.ok()) co_return std::nullopt;
  co_return result;
}

Task<ShardMeasurement> ShardScanner::measure_shard(ShardId shard, Duration max_delay) {
  co_await checkpointer_.wait_until_measurable(shard, max_delay);
  ShardMeasurement measurement;
  const absl::Status status = co_await context_.run_read_job(
      context_.bulk_executor, /*is_paced=*/true, [&, snapshot = context_.engine.create_snapshot()] {
        return measure_stored_shard(*snapshot, shard, measurement);
      });
  co_return status.ok() ? measurement : ShardMeasurement{};
}

Task<std::optional<uint64_t>> ShardScanner::compute_checksum(KeyRange range) {
  if (checkpointer_.is_writing()) co_return std::nullopt;
  co_await checkpointer_.write_checkpoint_now();
  uint64_t checksum = 0;
  const absl::Status status = co_await context_.run_read_job(
      context_.bulk_executor, /*is_paced=*/false,
      [&, snapshot = context_.engine.create_snapshot()] {
        return snapshot->scan(range, [&](std::string_view key, std::string_view value) {
          checksum = XXH3_64bits_withSeed(key.data(), key.size(), checksum);
          checksum = XXH3_64bits_withSeed(value.data(), value.size(), checksum);
          return true;
        });
      });
  co_return status.ok() ? std::optional(checksum) : std::nullopt;
}

}  // namespace hivegraph::kv
