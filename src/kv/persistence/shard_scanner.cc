#include "kv/persistence/shard_scanner.h"

#include <xxhash.h>

#include "base/codec.h"
#include "runtime/disk_operation.h"

namespace hivegraph::kv {
namespace {

// Bounds the duration of a scan whose filter accepts few keys.
constexpr size_t max_visited_key_count = 100'000;
constexpr size_t max_visited_bytes = 4 * mebibyte;
constexpr size_t median_sample_count = 256;
constexpr size_t max_measurement_batch_size = 512;
// Bounds the reactor's step that copies the unsaved changes for one part of a scan.
constexpr size_t max_unsaved_key_count = 2048;
// A running scan holds up to 4 MiB, and usually far less.
constexpr size_t cache_bytes_per_running_scan = 16 * mebibyte;
constexpr size_t min_running_scan_count = 2;
constexpr size_t max_running_scan_count = 32;
// Holds the longest pipeline that one connection runs at a time.
constexpr size_t min_scan_queue_bytes = 2 * mebibyte;

// Builds a ScanResult from the consecutive parts of its range.
class PageBuilder {
 public:
  explicit PageBuilder(const ScanOptions& options)
      : result{.next_key = options.range.start}, options_(options), gap_start_(result.next_key) {}

  bool is_complete() const {
    return result.rows.size() >= options_.max_row_count || size_bytes_ >= options_.max_size_bytes ||
           visited_key_count_ >= max_visited_key_count || visited_bytes_ >= max_visited_bytes ||
           result.next_key >= options_.range.end;
  }

  void skip_range(const storage::DeletedRange& deleted) {
    result.next_key = std::min(deleted.range.end, options_.range.end);
    gap_key_count_ += deleted.skipped_key_count;
  }

  // Blocks.
  absl::Status scan_part(const storage::EngineSnapshot& snapshot, const KeyRange& part) {
    uint64_t skipped_key_count = snapshot.get_skipped_key_count();
    const auto count_skipped_keys = [&] {
      const uint64_t previous_count =
          std::exchange(skipped_key_count, snapshot.get_skipped_key_count());
      gap_key_count_ += skipped_key_count - previous_count;
      visited_key_count_ += skipped_key_count - previous_count;
    };
    RETURN_IF_ERROR(snapshot.scan(part, [&](std::string_view key, std::string_view value) {
      count_skipped_keys();
      add_row(key, value);
      return !is_complete();
    }));
    result.next_key = is_complete() ? gap_start_ : part.end;
    count_skipped_keys();
    return absl::OkStatus();
  }

  // Ends the gap, which is the scanned range after the last existing key.
  void close_gap(std::string_view end) {
    const uint64_t key_count = std::exchange(gap_key_count_, 0);
    if (key_count < storage::DeletedRanges::min_skipped_key_count) return;
    deleted_ranges.push_back({{gap_start_, std::string(end)}, key_count});
  }

  ScanResult result;
  std::vector<storage::DeletedRange> deleted_ranges;

 private:
  void add_row(std::string_view key, std::string_view value) {
    close_gap(key);
    gap_start_.assign(key).push_back('\0');
    ++visited_key_count_;
    // With a filter, the snapshot yields the size of each value.
    if (options_.key_filter) visited_bytes_ += load_value<uint64_t>(value.data());
    if (options_.key_filter && !options_.key_filter(key)) return;
    result.rows.emplace_back(key, options_.key_filter ? "" : value);
    size_bytes_ += key.size() + result.rows.back().second.size();
  }

  const ScanOptions& options_;
  size_t size_bytes_ = 0;
  size_t visited_key_count_ = 0;
  size_t visited_bytes_ = 0;  // Of the values that the result omits.
  std::string gap_start_;
  uint64_t gap_key_count_ = 0;  // Of deleted keys.
};

// Keeps evenly spaced keys with the size that precedes each, and increases the spacing as needed.
class MedianFinder {
 public:
  void add_row(std::string_view key, uint64_t value_size_bytes) {
    if (is_sample_due(size_bytes_)) {
      samples_.emplace_back(size_bytes_, key);
      if (samples_.size() == 2 * median_sample_count) increase_spacing();
    }
    size_bytes_ += static_cast<int64_t>(key.size() + value_size_bytes);
  }

  int64_t get_size_bytes() const { return size_bytes_; }
  std::string find_median_key() const {
    if (samples_.empty()) return "";
    const auto get_imbalance = [&](const auto& sample) {
      return std::abs((2 * sample.first) - size_bytes_);
    };
    return std::ranges::min_element(samples_, {}, get_imbalance)->second;
  }

 private:
  void increase_spacing() {
    spacing_bytes_ = (size_bytes_ / static_cast<int64_t>(median_sample_count)) + 1;
    for (auto& sample : std::exchange(samples_, {})) {
      if (is_sample_due(sample.first)) samples_.push_back(std::move(sample));
    }
  }
  bool is_sample_due(int64_t offset) const {
    return offset >= (samples_.empty() ? 0 : samples_.back().first) + spacing_bytes_;
  }

  std::vector<std::pair<int64_t, std::string>> samples_;
  int64_t size_bytes_ = 0;
  int64_t spacing_bytes_ = 1;
};

uint64_t hash_value(std::string_view value) { return XXH3_64bits(value.data(), value.size()); }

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

ShardScanner::ShardScanner(StoreContext& context, ReplicaSet& replicas, Checkpointer& checkpointer)
    : context_(context),
      replicas_(replicas),
      checkpointer_(checkpointer),
      reader_(context.reactor, context.engine, context.cache,
              context.get_reactor_share(context.options.cache_size_bytes)),
      scan_queue_(context.reactor,
                  std::clamp(context.get_reactor_share(context.options.cache_size_bytes) /
                                 cache_bytes_per_running_scan,
                             min_running_scan_count, max_running_scan_count),
                  std::max(context.get_request_limit_bytes(), min_scan_queue_bytes)) {}

Task<std::optional<ScanResult>> ShardScanner::scan_keys(Replica& replica, ScanOptions options) {
  const ShardId shard = replica.get_name().shard;
  const KeyRange& range = options.range;
  const bool is_admitted =
      co_await scan_queue_.admit_scan(range.start.size() + range.end.size(), options.deadline);
  if (!is_admitted) {
    ++context_.statistics.refused_request_count;
    send_error(
        context_.endpoint, options.responder,
        absl::ResourceExhaustedError(fmt::format("shard {} has too many queued scans", shard)));
    co_return std::nullopt;
  }
  // A replica that has stopped serving meanwhile drops the result.
  std::optional<ScanResult> result;
  Replica* current = replicas_.find_replica(shard);
  if (current && current->get_leader() && current->get_descriptor().range.start <= range.start &&
      range.end <= current->get_descriptor().range.end) {
    result = co_await run_admitted_scan(*current, std::move(options));
  }
  scan_queue_.finish_scan();
  co_return result;
}

Task<std::optional<ScanResult>> ShardScanner::run_admitted_scan(Replica& replica,
                                                                ScanOptions options) {
  const KeyRange shard_range = replica.get_descriptor().range;
  const storage::CacheGeneration generation = replica.get_data().get_generation();
  storage::DeletedRanges& deleted_ranges = reader_.get_deleted_ranges();
  const auto scan = deleted_ranges.begin_scan(options.range, generation);
  storage::RangeReader::PrefixLimits limits{options.max_row_count, options.max_size_bytes};
  PageBuilder page(options);
  absl::Status status;
  while (status.ok() && !page.is_complete()) {
    KeyRange part{page.result.next_key, options.range.end};
    if (const storage::DeletedRange* deleted = deleted_ranges.find_first_range(part, generation)) {
      part.end = deleted->range.start;
      if (part.end <= part.start) {
        page.skip_range(*deleted);
        continue;
      }
    }
    limits.max_key_count = std::min(limits.max_key_count, max_unsaved_key_count);
    auto snapshot = co_await reader_.create_prefix_snapshot(
        shard_range, part, limits, options.key_filter ? storage::get_value_size : nullptr);
    status = co_await context_.run_read_job(context_.scan_executor, std::nullopt, [&] {
      const DiskOperation wait(DiskOperation::Kind::RequestWait);
      return page.scan_part(*std::exchange(snapshot, nullptr), part);
    });
    limits.max_key_count *= 4;
  }
  page.close_gap(page.result.next_key);
  deleted_ranges.finish_scan(scan, page.deleted_ranges);
  if (!status.ok()) co_return std::nullopt;
  co_return std::move(page.result);
}

bool ShardScanner::is_replica_unchanged(const ShardDescriptor& descriptor,
                                        storage::CacheGeneration generation) const {
  Replica* replica = replicas_.find_replica(descriptor.id);
  return replica && !replica->is_suspended() &&
         replica->get_data().get_generation() == generation &&
         replica->get_descriptor().epoch == descriptor.epoch;
}

Task<bool> ShardScanner::scan_digests(Replica& replica, WorkClass work_class,
                                      Task<SnapshotPointer> digests,
                                      absl::FunctionRef<void(std::string_view, uint64_t)> visit) {
  const ShardDescriptor descriptor = replica.get_descriptor();
  const storage::CacheGeneration generation = replica.get_data().get_generation();
  auto snapshot = co_await digests;
  if (!is_replica_unchanged(descriptor, generation)) co_return false;
  const absl::Status status =
      co_await context_.run_read_job(context_.bulk_executor, work_class, [&] {
        return std::exchange(snapshot, nullptr)
            ->scan(descriptor.range, [&](auto key, auto content) {
              visit(key, load_value<uint64_t>(content.data()));
              return true;
            });
      });
  co_return status.ok();
}

Task<> ShardScanner::run_measurement_batches() {
  for (Duration pause = 0s; !queued_measurements_.empty();) {
    co_await sleep_for(context_.reactor, pause);
    const MonotonicTime start_time = context_.reactor.get_time();
    for (; !queued_measurements_.empty() && batch_ranges_.size() < max_measurement_batch_size;
         queued_measurements_.pop_front()) {
      queued_measurements_.front()();
    }
    const SnapshotPointer snapshot = co_await reader_.create_shared_snapshot(
        std::exchange(batch_ranges_, {}), storage::get_value_size);
    for (Callback<SnapshotPointer>& waiter : std::exchange(batch_waiters_, {})) waiter(snapshot);
    pause = 3 * (context_.reactor.get_time() - start_time);
  }
  is_measuring_ = false;
}

Task<ShardScanner::SnapshotPointer> ShardScanner::add_to_batch(KeyRange range) {
  batch_ranges_.push_back(std::move(range));
  co_return co_await await_callback<SnapshotPointer>(
      [this](auto on_done) { batch_waiters_.emplace_back(std::move(on_done)); });
}

Task<ShardMeasurement> ShardScanner::measure_shard(ShardId shard, Duration delay) {
  co_await sleep_for(context_.reactor, delay);
  co_await await_callback([this](auto on_start) {
    queued_measurements_.emplace_back(std::move(on_start));
    if (!std::exchange(is_measuring_, true)) spawn_task(run_measurement_batches());
  });
  Replica* replica = replicas_.find_replica(shard);
  if (!replica || !replica->is_initialized()) co_return ShardMeasurement{};
  const uint64_t epoch = replica->get_descriptor().epoch;
  const int64_t estimated_bytes = replica->get_state().size_bytes;
  MedianFinder finder;
  const auto add_row = std::bind_front(&MedianFinder::add_row, &finder);
  const bool is_measured = co_await scan_digests(
      *replica, WorkClass::Maintenance, add_to_batch(replica->get_descriptor().range), add_row);
  if (!is_measured) co_return ShardMeasurement{};
  co_return ShardMeasurement{epoch, finder.get_size_bytes() - estimated_bytes,
                             finder.find_median_key()};
}

Task<std::optional<uint64_t>> ShardScanner::compute_checksum(Replica& replica) {
  uint64_t checksum = 0;
  const auto add_row = [&](std::string_view key, uint64_t value_hash) {
    checksum = XXH3_64bits_withSeed(key.data(), key.size(), checksum ^ value_hash);
  };
  const PackedRowFormat* format = replica.find_row_format();
  const storage::ValueDigest digest = format ? format->get_value_hasher() : hash_value;
  const bool is_computed = co_await scan_digests(
      replica, WorkClass::Bulk, reader_.create_snapshot(replica.get_descriptor().range, digest),
      add_row);
  co_return is_computed ? std::optional(checksum) : std::nullopt;
}

Task<ReplicaSnapshot> ShardScanner::create_snapshot(Replica& replica) {
  const ShardDescriptor descriptor = replica.get_descriptor();
  const storage::CacheGeneration generation = replica.get_data().get_generation();
  const absl::Cord machine_state = replica.get_state_machine().save_state();
  ReplicaSnapshot snapshot{{.record = replica.export_record()}};
  snapshot.rows = co_await reader_.create_snapshot(descriptor.range);
  const bool needs_checkpoint = snapshot.rows == nullptr;
  if (needs_checkpoint) {
    co_await checkpointer_.wait_for_checkpoint(0s);
    snapshot.rows = context_.engine.create_snapshot();
  }
  if (!is_replica_unchanged(descriptor, generation)) co_return ReplicaSnapshot{};
  co_await context_.run_storage_job(context_.scan_executor, [&] {
    if (needs_checkpoint) {
      ASSIGN_OR_RETURN(static_cast<StoredReplica&>(snapshot),
                       read_stored_replica(*snapshot.rows, descriptor.id));
    } else {
      snapshot.machine_state = std::string(machine_state);
    }
    return absl::OkStatus();
  });
  co_return snapshot;
}

}  // namespace hivegraph::kv
