#include "kv/persistence/shard_scanner.h"

#include <xxhash.h>

#include "base/mix_bits.h"
#include "slices/slice_store.h"

namespace hivegraph::kv {
namespace {

using ScanEnd = slices::ShardRows::ScanEnd;
using storage::KeyOrder;
using storage::RowFamily;

// Bounds the duration of a scan whose filter accepts few prefixes.
constexpr size_t max_visited_prefix_count = 100'000;
// A step takes about 200 us.
constexpr size_t max_step_prefix_count = 512;
// Makes a miss load about eight pages, which hold the following prefixes unless one has many rows.
constexpr size_t read_ahead_row_count = 2048;
// A visitor waits this long for the rewrites that spare it the indexing of a bulk load's deltas.
constexpr Duration max_rewrite_wait = 2s;
constexpr Duration rewrite_poll_interval = 5ms;
// A running scan holds its result, of up to 2 MiB and usually far less.
constexpr size_t memory_bytes_per_running_scan = 16 * mebibyte;
constexpr size_t min_running_scan_count = 2;
constexpr size_t max_running_scan_count = 32;
// Holds the longest pipeline that one connection runs at a time.
constexpr size_t min_scan_queue_bytes = 2 * mebibyte;

// Returns a bound between the packed rows of the prefix that `key` starts with and the next ones.
std::string get_prefix_end(std::string_view key) {
  std::string end(key.substr(0, slices::packed_prefix_size_bytes));
  end.append(slices::packed_suffix_size_bytes + 1, '\xff');
  return end;
}

// Converts a bound of prefixes to one of their rows.
std::string get_row_bound(std::string_view bound) {
  return bound.size() > slices::packed_prefix_size_bytes ? get_prefix_end(bound)
                                                         : std::string(bound);
}

// Takes the prefix of the first row.
class PrefixFinder final : public slices::RowSink {
 public:
  bool add_row(std::string_view key, std::string_view /*value*/) override {
    prefix = key.substr(0, slices::packed_prefix_size_bytes);
    return false;
  }
  size_t get_remaining_row_count() const override { return read_ahead_row_count; }

  std::string prefix;
};

// Passes the rows of one step to a RowVisitor.
class VisitingSink final : public slices::RowSink {
 public:
  explicit VisitingSink(const RowVisitor& visit_row) : visit_row_(visit_row) {}

  bool add_row(std::string_view key, std::string_view value) override {
    last_visit = visit_row_(key, value);
    last_key_.clear();
    last_key_.append(key);
    remaining_count_ -=
        std::min(last_visit == RowVisit::Continue ? 1 : seek_cost, remaining_count_);
    return last_visit == RowVisit::Continue && remaining_count_ > 0;
  }

  bool is_step_complete() const { return remaining_count_ == 0; }
  // Moves `key` behind the rows that it has received or skipped.
  void advance_key(std::string& key) {
    if (last_key_.empty()) return;
    key = last_visit == RowVisit::SkipPrefix ? get_prefix_end(last_key_.view())
                                             : std::string(last_key_.view()) + '\0';
    last_key_.clear();
  }

  RowVisit last_visit = RowVisit::Continue;

 private:
  static constexpr size_t seek_cost = 16;  // In rows.

  const RowVisitor& visit_row_;
  ByteBuffer last_key_;
  size_t remaining_count_ = max_step_prefix_count * seek_cost;
};

// Builds a ScanResult in steps, each of which continues at its `next_key`.
class KeyScan final : private slices::RowSink {
 public:
  explicit KeyScan(const ScanOptions& options)
      : result{.next_key = options.range.start}, options_(options) {}

  bool is_complete() const { return is_full() || result.next_key >= options_.range.end; }
  ScanEnd run_step(slices::ShardRows& rows) {
    ScanEnd end{};
    if (options_.visit_row) {
      end = visit_rows(rows);
    } else {
      end = options_.key_filter ? scan_prefixes(rows) : scan_general_rows(rows);
    }
    if (end == ScanEnd::EndOfRange) result.next_key = options_.range.end;
    return end;
  }

  ScanResult result;

 private:
  bool is_full() const {
    return result.rows.size() >= options_.max_row_count || size_bytes_ >= options_.max_size_bytes ||
           visited_prefix_count_ >= max_visited_prefix_count;
  }

  ScanEnd visit_rows(slices::ShardRows& rows) {
    VisitingSink sink(options_.visit_row);
    ScanEnd end = ScanEnd::EndedBySink;
    while (end == ScanEnd::EndedBySink && !sink.is_step_complete() && !is_complete()) {
      end = rows.scan_rows(options_.visited_family, {result.next_key, options_.range.end},
                           KeyOrder::Ascending, sink);
      sink.advance_key(result.next_key);
      if (sink.last_visit == RowVisit::Stop) return ScanEnd::EndOfRange;
    }
    return end;
  }

  ScanEnd scan_general_rows(slices::ShardRows& rows) {
    const std::string start = result.next_key;
    return rows.scan_rows(RowFamily::General, {start, options_.range.end}, KeyOrder::Ascending,
                          *this);
  }

  // Seeks past the rows of each prefix, so a long list costs no more than a short one.
  ScanEnd scan_prefixes(slices::ShardRows& rows) {
    const std::string end_key = get_row_bound(options_.range.end);
    PrefixFinder finder;
    for (size_t count = 0; count < max_step_prefix_count && !is_complete(); ++count) {
      const ScanEnd end =
          rows.scan_rows(RowFamily::Packed, {get_row_bound(result.next_key), end_key},
                         KeyOrder::Ascending, finder);
      if (end != ScanEnd::EndedBySink) return end;
      ++visited_prefix_count_;
      if (options_.key_filter(finder.prefix)) add_row(finder.prefix, "");
      result.next_key.assign(finder.prefix).push_back('\0');
    }
    return ScanEnd::EndedBySink;
  }

  bool add_row(std::string_view key, std::string_view value) override {
    result.rows.emplace_back(key, value);
    result.next_key.assign(key).push_back('\0');
    size_bytes_ += key.size() + value.size();
    return !is_full();
  }
  size_t get_remaining_row_count() const override {
    return options_.max_row_count - result.rows.size();
  }

  const ScanOptions& options_;
  size_t size_bytes_ = 0;
  size_t visited_prefix_count_ = 0;
};

// Sums the hashes of rows, so the result is the same however they are divided into calls.
class RowHasher final : public slices::RowSink {
 public:
  bool add_row(std::string_view key, std::string_view value) override {
    if (slices::is_packable(key, value)) {
      const slices::PackedKey packed = slices::load_packed_key(key.data());
      return add_packed_rows(packed.prefix, {&packed.suffix, 1});
    }
    sum += XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits(key.data(), key.size()));
    return true;
  }

  bool add_packed_rows(slices::PackedPrefix prefix,
                       std::span<const slices::PackedSuffix> suffixes) override {
    const uint64_t prefix_hash = XXH3_64bits(&prefix, sizeof(prefix));
    for (const auto& [high, low] : suffixes) sum += mix_bits(mix_bits(prefix_hash ^ high) ^ low);
    return true;
  }

  uint64_t sum = 0;
};

}  // namespace

ShardScanner::ShardScanner(StoreContext& context, ReplicaSet& replicas)
    : context_(context),
      replicas_(replicas),
      scan_queue_(context.reactor,
                  std::clamp(context.get_reactor_share(context.options.memory_bytes) /
                                 memory_bytes_per_running_scan,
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
  std::optional<ScanResult> result = co_await run_admitted_scan(shard, options);
  scan_queue_.finish_scan();
  co_return result;
}

slices::ShardRows* ShardScanner::find_leader_rows(ShardId shard, const KeyRange& range) const {
  Replica* replica = replicas_.find_replica(shard);
  if (!replica || !replica->get_leader()) return nullptr;
  slices::ShardRows& rows = *replica->find_rows();
  const bool holds_range =
      rows.get_range().start <= range.start && range.end <= rows.get_range().end;
  return holds_range && !rows.is_damaged() ? &rows : nullptr;
}

Task<std::optional<ScanResult>> ShardScanner::run_admitted_scan(ShardId shard,
                                                                const ScanOptions& options) {
  Reactor& reactor = context_.reactor;
  // The caller can be the state machine, or the retry of another operation's miss.
  co_await switch_to(reactor);
  KeyScan scan(options);
  const MonotonicTime rewrite_deadline = reactor.get_time() + max_rewrite_wait;
  while (options.visit_row && reactor.get_time() < rewrite_deadline) {
    slices::ShardRows* const rows = find_leader_rows(shard, options.range);
    if (!rows || !rows->request_bulk_rewrites()) break;
    co_await sleep_for(reactor, rewrite_poll_interval);
  }
  while (!scan.is_complete()) {
    slices::ShardRows* const rows = find_leader_rows(shard, options.range);
    if (!rows) co_return std::nullopt;
    const Duration start_time = reactor.read_thread_cpu_time();
    const ScanEnd end = scan.run_step(*rows);
    reactor.get_scheduler().add_usage(WorkClass::Bulk, reactor.read_thread_cpu_time() - start_time);
    if (end == ScanEnd::Missed) {
      co_await await_callback([&](auto on_loaded) { rows->wait_for_load(std::move(on_loaded)); });
    } else if (!scan.is_complete()) {
      co_await switch_to(reactor);
      co_await reactor.get_scheduler().wait_for_turn(WorkClass::Bulk);
    }
  }
  co_return std::move(scan.result);
}

Task<std::optional<uint64_t>> ShardScanner::compute_checksum(Replica& replica) {
  const slices::ShardImage image = replica.find_rows()->create_snapshot();
  if (image.is_damaged) co_return std::nullopt;
  co_await await_callback([this](auto on_turn) {
    queued_checksums_.emplace_back(std::move(on_turn));
    if (queued_checksums_.size() == 1) context_.reactor.post(std::move(queued_checksums_.front()));
  });
  const absl::StatusOr<uint64_t> checksum = co_await hash_rows(image);
  queued_checksums_.pop_front();
  if (!queued_checksums_.empty()) context_.reactor.post(std::move(queued_checksums_.front()));
  if (checksum.ok()) co_return *checksum;
  context_.slice_store.report_read_error(image.id, checksum.status());
  co_return std::nullopt;
}

Task<absl::StatusOr<uint64_t>> ShardScanner::hash_rows(const slices::ShardImage& image) {
  RowHasher hasher;
  for (const RowFamily family : slices::row_families) {
    hasher.sum = mix_bits(hasher.sum);
    slices::SliceScanner scanner =
        context_.slice_store.scan_snapshot(image, family, image.range, WorkClass::Bulk);
    while (!scanner.is_done()) CO_RETURN_IF_ERROR(co_await scanner.scan_step(hasher));
  }
  co_return hasher.sum;
}

}  // namespace hivegraph::kv
