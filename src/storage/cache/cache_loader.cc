#include "storage/cache/cache_loader.h"

#include <array>
#include <utility>

namespace hivegraph::storage {
namespace {

// A job reads its keys one after another, so small batches are what keeps the disk's queue deep.
constexpr size_t max_keys_per_batch = 16;
// Bounds the excess over `max_buffered_bytes`, because value sizes are unknown before the read.
constexpr size_t max_keys_per_read = 4;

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
  if (open_batch_) submit_batch(std::move(open_batch_));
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
  ByteReader reader(batch.keys.view().substr(batch.unread_offset));
  while (!reader.empty() && buffered_bytes_ <= max_buffered_bytes_) {
    std::array<std::string_view, max_keys_per_read> keys;
    size_t key_count = 0;
    while (key_count < keys.size() && !reader.empty()) keys[key_count++] = reader.read_string();
    const size_t previous_size_bytes = batch.rows.size();
    RETURN_IF_ERROR(
        engine_.get_values({keys.data(), key_count}, [&](size_t index, std::string_view value) {
          batch.rows.append_string(keys[index]);
          batch.rows.append_string(value);
        }));
    buffered_bytes_ += batch.rows.size() - previous_size_bytes;
  }
  batch.unread_offset = batch.keys.size() - reader.get_remaining().size();
  return absl::OkStatus();
}

void CacheLoader::deliver_rows(std::unique_ptr<LoadBatch> batch) {
  if (!batch->rows.empty()) on_rows_(*batch);
  buffered_bytes_ -= std::exchange(batch->rows, {}).size();
  if (batch->unread_offset < batch->keys.size()) submit_batch(std::move(batch));
}

}  // namespace hivegraph::storage
