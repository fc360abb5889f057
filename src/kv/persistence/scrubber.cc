#include "kv/persistence/scrubber.h"

#include "kv/persistence/shard_scanner.h"

namespace hivegraph::kv {
namespace {

// A restarted node first needs its disk to warm the cache.
constexpr Duration max_start_delay = 60s;
constexpr size_t step_size_bytes = 256 * kibibyte;
// Of a node. A small store is then covered soon after each start.
constexpr size_t min_bytes_per_second = mebibyte;
// What the seek of a step costs, in scanned bytes.
constexpr size_t seek_cost_bytes = 16 * kibibyte;

}  // namespace

Task<> Scrubber::scrub_periodically() {
  const Duration interval = context_.options.scrub_interval;
  co_await sleep_for(context_.reactor, std::min(interval, max_start_delay));
  while (true) {
    const MonotonicTime next_start_time = context_.reactor.get_time() + interval;
    co_await run_pass();
    ++context_.statistics.scrub_pass_count;
    co_await sleep_for(context_.reactor,
                       std::max<Duration>(next_start_time - context_.reactor.get_time(), 0s));
  }
}

Task<> Scrubber::run_pass() {
  std::vector<KeyRange> ranges;
  if (context_.reactor.get_index() == 0) {
    ranges = {get_key_space_range(local_key_prefix), get_key_space_range(record_copy_prefix)};
  }
  uint64_t cost_bytes = seek_cost_bytes;
  for (const Replica* replica : replicas_.list_replicas()) {
    if (!replica->is_initialized()) continue;
    ranges.push_back(replica->get_descriptor().range);
    cost_bytes += replica->get_size_bytes() + seek_cost_bytes;
  }
  if (ranges.empty()) co_return;
  // The position is not saved, so a node that restarts often must not always start at one range.
  const auto first_index =
      static_cast<ptrdiff_t>(context_.reactor.generate_random() % ranges.size());
  std::ranges::rotate(ranges, ranges.begin() + first_index);

  // The other half of the interval is for the reads and for the scheduler's delays.
  const std::chrono::duration<double> pause_duration = context_.options.scrub_interval / 2;
  const double seconds_per_byte =
      std::min(pause_duration.count() / static_cast<double>(cost_bytes),
               1 / static_cast<double>(context_.get_reactor_share(min_bytes_per_second)));
  for (KeyRange& range : ranges) co_await scrub_range(std::move(range), seconds_per_byte);
}

Task<> Scrubber::scrub_range(KeyRange range, double seconds_per_byte) {
  while (range.start < range.end) {
    ByteBuffer rows;
    const absl::Status status =
        co_await context_.run_read_job(context_.bulk_executor, WorkClass::Maintenance, [&] {
          return read_first_rows(*context_.engine.create_snapshot(), step_size_bytes, range, rows);
        });
    if (!status.ok()) co_return;
    const size_t size_bytes = std::exchange(rows, {}).size();
    context_.statistics.scrubbed_bytes += size_bytes;
    const std::chrono::duration<double> pause(seconds_per_byte *
                                              static_cast<double>(size_bytes + seek_cost_bytes));
    co_await sleep_for(context_.reactor, std::chrono::duration_cast<Duration>(pause));
  }
}

}  // namespace hivegraph::kv
