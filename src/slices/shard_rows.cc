// The changes of a shard. shard_reads.cc has its reads, and shard_size.cc its size estimates.
#include "slices/shard_rows.h"

#include <absl/strings/escaping.h>

#include "slices/slice_loader.h"

namespace hivegraph::slices {
namespace {

// A store without a batch for this long takes its bulk load to have ended.
constexpr Duration max_bulk_batch_interval = 3s;

}  // namespace

ShardRows::ShardRows(StoreCore& core, SliceLoader& loader, ShardImage image)
    : core_(core), loader_(loader), id_(image.id) {
  assign_image(std::move(image));
}

ShardRows::~ShardRows() {
  for (const SliceList& slices : slices_) {
    for (const auto& slice : slices) slice->retire();
  }
}

void ShardRows::adopt_slice(Slice& slice) {
  slice.shard = this;
  if (slice.scrub_time != MonotonicTime::max()) return;
  // A random phase spreads the scrubs, and lets them progress on a node that restarts often.
  const auto delay =
      static_cast<int64_t>(core_.reactor.generate_random() % core_.options.scrub_interval.count());
  slice.scrub_time = core_.reactor.get_time() + Duration(delay);
}

void ShardRows::assign_image(ShardImage image) {
  retire_slices();
  lane_ = image.lane;
  range_ = std::move(image.range);
  state_ = std::move(image.state);
  recovered_log_position_ = std::max(recovered_log_position_, image.log_position);
  is_damaged_ = image.is_damaged;
  for (const RowFamily family : row_families) {
    for (SliceImage& slice : image.slices[family]) {
      adopt_slice(*slices_[family].emplace_back(std::make_shared<Slice>(std::move(slice), family)));
    }
  }
}

void ShardRows::retire_slices() {
  for (SliceList& slices : slices_) {
    for (const auto& slice : std::exchange(slices, {})) {
      core_.record_obsolete_bytes(slice->image.base_bytes + slice->image.delta_bytes);
      slice->retire();
    }
  }
}

void ShardRows::close_slices() {
  for (const SliceList& slices : slices_) {
    for (const auto& slice : slices) {
      slice->open = nullptr;
      slice->prefetch_stage = PrefetchStage::Open;
    }
  }
  core_.schedule_usage_update();
}

size_t ShardRows::get_slice_count() const {
  return slices_[RowFamily::Packed].size() + slices_[RowFamily::General].size();
}

void ShardRows::set_role(ShardRole role) {
  if (std::exchange(role_, role) == role) return;
  if (role == ShardRole::Follower) close_slices();
  core_.schedule_usage_update();
}

bool ShardRows::is_warm() const {
  const auto is_prefetched = [&](const std::shared_ptr<Slice>& slice) {
    return slice->prefetch_stage == PrefetchStage::Done || !core_.should_prefetch(*slice);
  };
  return role_ == ShardRole::Leader && std::ranges::all_of(slices_, [&](const SliceList& slices) {
           return std::ranges::all_of(slices, is_prefetched);
         });
}

void ShardRows::apply_batch(const storage::MutationBatch& batch) {
  size_t added_bytes = 0;
  Slice* slice = nullptr;
  batch.visit_mutations([&](const storage::Mutation& mutation) {
    bool is_in_range = slice != nullptr && slice->family == mutation.family &&
                       slice->get_bounds().contains(mutation.key);
    if (!is_in_range && KeyBounds{range_.start, range_.end}.contains(mutation.key)) {
      const SliceList& slices = slices_[mutation.family];
      slice = slices[find_slice(slices, mutation.key)].get();
      is_in_range = true;
      if (batch.is_bulk_load()) prepare_bulk_slice(*slice);
    }
    HIVEGRAPH_CHECK(is_in_range && mutation.key.size() <= max_key_size_bytes &&
                        mutation.value.size() <= max_value_size_bytes,
                    "shard {} cannot hold key '{}' of {} bytes with a value of {} bytes", id_,
                    absl::CHexEscape(std::string(mutation.key.substr(0, 64))), mutation.key.size(),
                    mutation.value.size());
    const Delta delta{mutation.key, mutation.is_deletion ? std::string_view() : mutation.value,
                      mutation.is_deletion};
    slice->append_delta(delta);
    added_bytes += delta.get_encoded_size();
  });
  if (batch.is_bulk_load()) {
    core_.usage.bulk_delta_bytes += added_bytes;
    core_.bulk_load_end_time = core_.reactor.get_time() + max_bulk_batch_interval;
  }
  core_.record_applied_bytes(added_bytes);
}

// Indexing a delta costs more than all its other work, so a slice without recent reads closes.
void ShardRows::prepare_bulk_slice(Slice& slice) {
  slice.image.has_bulk_deltas = true;
  if (!slice.open || slice.last_read_number > core_.read_count_at_previous_sweep) return;
  slice.open = nullptr;
  slice.prefetch_stage = PrefetchStage::Open;
}

bool ShardRows::request_bulk_rewrites() {
  bool has_requests = false;
  for (const auto& slice : slices_[RowFamily::Packed]) {
    const SliceImage& image = slice->image;
    if (slice->open || !image.has_bulk_deltas || image.delta_bytes <= image.base_bytes / 4)
      continue;
    if (!std::exchange(slice->is_rewrite_requested, true)) core_.schedule_usage_update();
    has_requests = true;
  }
  return has_requests;
}

void ShardRows::wait_for_load(Callback<> on_loaded) {
  loader_.wait_for_last_miss(std::move(on_loaded));
}

ShardImage ShardRows::create_snapshot() {
  ShardImage image{id_, lane_, range_, state_, recovered_log_position_, is_damaged_};
  for (const RowFamily family : row_families) {
    image.slices[family].reserve(slices_[family].size());
    for (const auto& slice : slices_[family])
      image.slices[family].push_back(slice->capture_image());
  }
  return image;
}

void ShardRows::replace_slices(const SliceList& old_slices, const SliceList& new_slices) {
  SliceList& slices = slices_[old_slices.front()->family];
  const auto first = std::ranges::find(slices, old_slices.front());
  slices.insert(slices.erase(first, first + std::ssize(old_slices)), new_slices.begin(),
                new_slices.end());
  for (const auto& slice : old_slices) slice->retire();
  for (const auto& slice : new_slices) adopt_slice(*slice);
}

void ShardRows::split_into(std::string_view key, ShardRows& right) {
  right.range_ = {std::string(key), range_.end};
  range_.end = right.range_.start;
  right.role_ = role_;
  right.is_damaged_ = is_damaged_;
  right.recovered_log_position_ = recovered_log_position_;
  for (const RowFamily family : row_families) {
    SliceList& slices = slices_[family];
    size_t index = find_slice(slices, range_.end);
    if (const std::shared_ptr<Slice> parent = slices[index];
        parent->image.range.start != range_.end) {
      const auto [left_half, right_half] = parent->split_at(range_.end, &core_.cache);
      replace_slices({parent}, {left_half, right_half});
      ++index;
    }
    right.slices_[family].assign(slices.begin() + static_cast<ptrdiff_t>(index), slices.end());
    slices.resize(index);
    for (const auto& slice : right.slices_[family]) right.adopt_slice(*slice);
  }
}

void ShardRows::absorb_shard(ShardRows& other) {
  const bool is_left = other.range_.end == range_.start;
  HIVEGRAPH_CHECK((is_left || other.range_.start == range_.end) && get_slice_count() > 0 &&
                      other.get_slice_count() > 0,
                  "shards {} and {} are not adjacent", id_, other.id_);
  if (role_ == ShardRole::Follower) other.close_slices();
  (is_left ? range_.start : range_.end) = is_left ? other.range_.start : other.range_.end;
  is_damaged_ |= other.is_damaged_;
  for (const RowFamily family : row_families) {
    SliceList& slices = slices_[family];
    const SliceList added_slices = std::exchange(other.slices_[family], {});
    slices.insert(is_left ? slices.begin() : slices.end(), added_slices.begin(),
                  added_slices.end());
    for (const auto& slice : added_slices) adopt_slice(*slice);
  }
}

}  // namespace hivegraph::slices
