#include "storage/cache/cache_loader.h"

#include <absl/container/inlined_vector.h>

#include <utility>

#include "runtime/disk_operation.h"

namespace hivegraph::storage {
namespace {

constexpr size_t max_keys_per_batch = 32;
// Twice the buffer for a typical block.
constexpr size_t buffer_bytes_per_lookup = 16 * kibibyte;
constexpr size_t max_lookup_count = 512;

}  // namespace

CacheLoader::CacheLoader(Runtime& runtime, Reactor& reactor, Engine& engine, Executor& executor,
                         size_t max_buffered_bytes, Callback<const LoadBatch&> on_rows)
    : runtime_(runtime),
      reactor_(reactor),
      engine_(engine),
      executor_(executor),
      max_buffered_bytes_(max_buffered_bytes),
      on_rows_(std::move(on_rows)) {}

uint64_t CacheLoader::add_key(std::string_view key) {
  if (!open_batch_) open_batch_ = std::make_unique<LoadBatch>(++last_batch_id_);
  open_batch_->keys.append_string(key);
  if (++open_batch_->key_count == max_keys_per_batch) submit_open_batch();
  return last_batch_id_;
}

void CacheLoader::submit_open_batch() {
  if (!open_batch_) return;
  waiting_batches_.push_back(std::move(open_batch_));
  start_waiting_batches();
}

void CacheLoader::start_waiting_batches() {
  const size_t limit =
      std::clamp<size_t>(max_buffered_bytes_ / buffer_bytes_per_lookup, 1, max_lookup_count);
  for (; !waiting_batches_.empty() && lookup_count_ < limit; waiting_batches_.pop_front()) {
    const std::shared_ptr<const LoadBatch>& batch = waiting_batches_.front();
    lookup_count_ += batch->key_count;
    for (ByteReader keys(batch->keys.view()); !keys.empty();) {
      const std::string_view key = keys.read_string();
      engine_.start_lookup(key, reactor_,
                           [this, batch, key](std::optional<std::string_view> value) {
                             finish_lookup(batch->id, key, value);
                           });
    }
  }
}

void CacheLoader::finish_lookup(uint64_t batch_id, std::string_view key,
                                std::optional<std::string_view> value) {
  if (finished_parts_.empty()) reactor_.defer(Phase::Process, [this] { deliver_lookups(); });
  if (finished_parts_.empty() || finished_parts_.back()->id != batch_id) {
    finished_parts_.push_back(std::make_unique<LoadBatch>(batch_id));
  }
  LoadBatch& part = *finished_parts_.back();
  ++finished_lookup_count_;
  if (value) {
    part.rows.append_string(key);
    part.rows.append_string(*value);
  } else {
    part.keys.append_string(key);
    ++part.key_count;
  }
}

void CacheLoader::deliver_lookups() {
  lookup_count_ -= std::exchange(finished_lookup_count_, 0);
  for (auto& part : std::exchange(finished_parts_, {})) {
    buffered_bytes_ += part->rows.size();
    deliver_rows(std::move(part));
  }
  start_waiting_batches();
}

void CacheLoader::submit_batch(std::unique_ptr<LoadBatch> batch) {
  executor_.submit([this, batch = std::move(batch)]() mutable {
    if (absl::Status status = read_rows(*batch); !status.ok()) {
      return runtime_.request_stop(std::move(status));
    }
    reactor_.post([this, batch = std::move(batch)]() mutable { deliver_rows(std::move(batch)); });
  });
}

absl::Status CacheLoader::read_rows(LoadBatch& batch) {
  if (buffered_bytes_ > max_buffered_bytes_) return absl::OkStatus();
  absl::InlinedVector<std::string_view, max_keys_per_batch> keys;
  for (ByteReader reader(batch.keys.view()); !reader.empty();) keys.push_back(reader.read_string());
  const auto append_row = [&](std::string_view key, std::string_view value) {
    const size_t previous_size_bytes = batch.rows.size();
    batch.rows.append_string(key);
    batch.rows.append_string(value);
    ++batch.read_key_count;
    return (buffered_bytes_ += batch.rows.size() - previous_size_bytes) <= max_buffered_bytes_;
  };
  const DiskOperation wait(DiskOperation::Kind::RequestWait);
  absl::Status status =
      engine_.get_values(std::span(keys).subspan(batch.read_key_count), append_row);
  if (!absl::IsDataLoss(status)) return status;
  batch.damaged_key = keys.at(batch.read_key_count++);
  return absl::OkStatus();
}

void CacheLoader::deliver_rows(std::unique_ptr<LoadBatch> batch) {
  if (!batch->rows.empty() || batch->damaged_key) on_rows_(*batch);
  batch->damaged_key.reset();
  buffered_bytes_ -= std::exchange(batch->rows, {}).size();
  if (batch->read_key_count < batch->key_count) submit_batch(std::move(batch));
}

}  // namespace hivegraph::storage
