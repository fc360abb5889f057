#include "bulk/loading/batch_scheduler.h"

#include <algorithm>
#include <random>

namespace hivegraph::bulk {

BatchScheduler::BatchScheduler(Options options)
    : max_batches_per_node_(options.max_batches_per_node), remaining_count_(options.batch_count) {
  const size_t stream_count = std::min(options.stream_count, options.batch_count);
  for (size_t index = 0; index < stream_count; ++index) {
    const size_t start_index = options.batch_count * index / stream_count;
    streams_.push_back({.start_index = start_index,
                        .next_index = start_index,
                        .end_index = options.batch_count * (index + 1) / stream_count});
  }
  // Adjacent streams can be in one shard.
  std::ranges::shuffle(streams_, std::mt19937_64(options.random_seed));
}

void BatchScheduler::set_router(Router router) {
  const std::lock_guard lock(mutex_);
  router_ = std::move(router);
  for (size_t index = 0; index < streams_.size(); ++index) route_stream(index);
  changed_.notify_all();
}

void BatchScheduler::route_stream(size_t stream_index) {
  Stream& stream = streams_[stream_index];
  if (stream.next_index < stream.end_index)
    stream.address = router_(stream.next_index, stream_index);
}

std::optional<size_t> BatchScheduler::choose_stream() {
  std::optional<size_t> best_index;
  for (size_t index = 0; index < streams_.size(); ++index) {
    const Stream& stream = streams_[index];
    if (stream.is_sending || stream.next_index == stream.end_index) continue;
    if (best_index && streams_[*best_index].get_progress() <= stream.get_progress()) continue;
    if (sending_counts_[stream.address] < max_batches_per_node_) {
      best_index = index;
    }
  }
  return best_index;
}

std::optional<BatchScheduler::Assignment> BatchScheduler::take_batch() {
  std::unique_lock lock(mutex_);
  std::optional<size_t> stream_index;
  changed_.wait(lock, [&] {
    stream_index = remaining_count_ == 0 ? std::nullopt : choose_stream();
    return remaining_count_ == 0 || stream_index;
  });
  if (!stream_index) return std::nullopt;
  Stream& stream = streams_[*stream_index];
  Assignment assignment{stream.next_index++, *stream_index, stream.address};
  stream.is_sending = true;
  ++sending_counts_[stream.address];
  route_stream(*stream_index);
  if (--remaining_count_ == 0) changed_.notify_all();
  return assignment;
}

void BatchScheduler::complete_batch(const Assignment& assignment) {
  const std::lock_guard lock(mutex_);
  streams_[assignment.stream_index].is_sending = false;
  --sending_counts_[assignment.address];
  // It frees a stream and a node, and the caller takes only one batch.
  changed_.notify_one();
}

void BatchScheduler::cancel_batches() {
  const std::lock_guard lock(mutex_);
  remaining_count_ = 0;
  changed_.notify_all();
}

}  // namespace hivegraph::bulk
