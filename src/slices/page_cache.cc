#include "slices/page_cache.h"

#include <algorithm>
#include <limits>

#include "base/mix_bits.h"

namespace hivegraph::slices {
namespace {

constexpr size_t sample_count = 24;
// An epoch ends when this part of the capacity has been inserted, or after this many ticks.
constexpr size_t epochs_per_capacity = 128;
constexpr size_t min_epoch_bytes = 16 * block_size_bytes;
constexpr uint32_t max_epoch_tick_count = 1024;
constexpr uint32_t ticks_per_decay = 1 << 17;
constexpr size_t max_searched_frames_per_tail_page = 32;

// A page with more groups serves more distinct reads.
uint8_t classify_page(std::string_view bytes, bool is_tail) {
  if (is_tail) return PageUsage::tail_kind;
  const uint32_t group_count = PageView(bytes.data()).get_group_count();
  if (load_value<PageEncoding>(bytes.data()) == PageEncoding::General) {
    return PageUsage::first_general_kind + std::min<uint32_t>(std::bit_width(group_count) / 3, 2);
  }
  return 1 + std::min<uint32_t>(group_count / PageUsage::groups_per_kind,
                                PageUsage::first_general_kind - 2);
}

}  // namespace

CachedPages::~CachedPages() {
  for (uint32_t page = 0; page < slots_.size(); ++page) erase_page(page);
}

void CachedPages::insert_page(uint32_t page, std::string_view bytes, bool is_tail, Origin origin) {
  Slot& slot = slots_[page];
  if (slot.data != nullptr) return;
  slot.usage = {.access_time = cache_.time_,
                .kind = classify_page(bytes, is_tail),
                .awaits_retry = origin == Origin::Miss};
  cache_.allocate_page(
      {this, page, static_cast<uint32_t>(std::max(bytes.size(), block_size_bytes))});
  store_bytes(slot.data, bytes);
}

void CachedPages::inherit_usage(uint32_t page, PageUsage usage) {
  slots_[page].usage.access_time = usage.access_time;
  slots_[page].usage.hit_count = usage.hit_count;
}

void CachedPages::erase_page(uint32_t page) {
  if (slots_[page].data != nullptr) cache_.free_page(slots_[page]);
}

void CachedPages::split_into(uint32_t boundary_page, CachedPages& target) {
  for (uint32_t page = boundary_page + 1; page < slots_.size(); ++page) {
    if (slots_[page].data == nullptr) continue;
    cache_.get_entry(slots_[page]).owner = &target;
    std::swap(slots_[page], target.slots_[page]);
  }
}

PageCache::PageCache(size_t max_capacity_bytes, Executor* prefault_executor)
    : region_(std::min(max_capacity_bytes + block_size_bytes,
                       block_size_bytes << PageUsage::entry_index_bit_count),
              prefault_executor),
      capacity_bytes_(std::min(max_capacity_bytes, region_.size() - block_size_bytes)) {}

void PageCache::set_capacity(size_t capacity_bytes) {
  capacity_bytes_ = std::min(capacity_bytes, region_.size() - block_size_bytes);
  // The last page stays, because it can be a large one whose reader has not yet repeated its read.
  while (get_resident_bytes() > capacity_bytes_ && frames_.size() + large_pages_.size() > 1) {
    release_memory();
  }
  region_.set_used_size(frames_.size() * block_size_bytes);
}

void PageCache::advance_time() {
  if (++time_ % ticks_per_decay == 0) {
    for (ClassStatistics& statistics : classes_) {
      statistics = {statistics.hit_count / 2, statistics.sample_count / 2};
    }
  }
  const size_t epoch_bytes = std::max(capacity_bytes_ / epochs_per_capacity, min_epoch_bytes);
  if (epoch_inserted_bytes_ >= epoch_bytes || time_ - epoch_start_time_ >= max_epoch_tick_count) {
    previous_epoch_start_time_ = std::exchange(epoch_start_time_, time_);
    epoch_inserted_bytes_ = 0;
  }
}

PageCache::Entry& PageCache::get_entry(const Slot& slot) {
  return (is_in_frame(slot) ? frames_ : large_pages_)[slot.usage.entry_index];
}

void PageCache::allocate_page(const Entry& entry) {
  const bool needs_frame = entry.size_bytes == block_size_bytes;
  const size_t cost_bytes = entry.size_bytes + sizeof(Entry);
  while (!(needs_frame && free_frame_count_ > 0) &&
         get_resident_bytes() + cost_bytes > capacity_bytes_ && release_memory()) {
  }
  Slot& slot = entry.get_slot();
  if (!needs_frame) {
    slot.usage.entry_index = large_pages_.size();
    slot.data = new char[entry.size_bytes];
    large_pages_.push_back(entry);
    large_page_bytes_ += cost_bytes;
  } else {
    const size_t frame = free_frame_count_ > 0 ? take_free_frame() : frames_.size();
    if (frame == frames_.size()) {
      free_frames_.clear();
      frames_.emplace_back();
    }
    frames_[frame] = entry;
    slot.usage.entry_index = frame;
    slot.data = get_frame_data(frame);
  }
  region_.set_used_size(frames_.size() * block_size_bytes);
  // Only a miss has a waiting operation, so other insertions do not shorten its protection.
  if (slot.usage.awaits_retry != 0) {
    epoch_inserted_bytes_ += entry.size_bytes;
    advance_time();
  }
}

void PageCache::free_page(Slot& slot) {
  const uint32_t index = slot.usage.entry_index;
  if (is_in_frame(slot)) {
    frames_[index].owner = nullptr;
    free_frames_.push_back(index);
    ++free_frame_count_;
  } else {
    delete[] slot.data;
    large_page_bytes_ -= large_pages_[index].size_bytes + sizeof(Entry);
    large_pages_[index] = large_pages_.back();
    large_pages_[index].get_slot().usage.entry_index = index;
    large_pages_.pop_back();
  }
  slot.data = nullptr;
}

uint32_t PageCache::take_free_frame() {
  while (free_frames_.back() >= frames_.size()) free_frames_.pop_back();
  const uint32_t frame = free_frames_.back();
  free_frames_.pop_back();
  --free_frame_count_;
  return frame;
}

bool PageCache::release_memory() {
  if (free_frame_count_ == 0) {
    if (frames_.empty() && large_pages_.empty()) return false;
    evict_page();
    return true;
  }
  // The region shrinks from its end, so the last frame moves into a free one.
  if (const Entry last = frames_.back(); last.owner == nullptr) {
    --free_frame_count_;
  } else {
    const uint32_t frame = take_free_frame();
    Slot& slot = last.get_slot();
    std::memcpy(get_frame_data(frame), slot.data, block_size_bytes);
    slot.data = get_frame_data(frame);
    slot.usage.entry_index = frame;
    frames_[frame] = last;
  }
  frames_.pop_back();
  return true;
}

bool PageCache::evict_tail_pages(size_t size_bytes) {
  size_t remaining_count =
      std::min(count_blocks(size_bytes) * max_searched_frames_per_tail_page, frames_.size());
  for (; remaining_count > 0 && !has_room_for(size_bytes); --remaining_count) {
    tail_search_frame_ = (tail_search_frame_ + 1) % frames_.size();
    const Entry& entry = frames_[tail_search_frame_];
    if (entry.owner == nullptr) continue;
    const PageUsage usage = entry.get_slot().usage;
    if (usage.kind == PageUsage::tail_kind && usage.hit_count < PageUsage::max_hit_count &&
        get_age(usage) > time_ - previous_epoch_start_time_) {
      free_page(entry.get_slot());
      ++eviction_count_;
    }
  }
  return has_room_for(size_bytes);
}

void PageCache::evict_page() {
  // Three passes let the processor's cache misses of each pass overlap.
  std::array<const Entry*, sample_count> entries;
  const size_t entry_count = frames_.size() + large_pages_.size();
  ++eviction_count_;
  for (size_t sample = 0; sample < sample_count; ++sample) {
    const size_t index =
        __uint128_t{mix_bits(eviction_count_ * sample_count + sample)} * entry_count >> 64;
    entries[sample] =
        index < frames_.size() ? &frames_[index] : &large_pages_[index - frames_.size()];
    __builtin_prefetch(entries[sample]);
  }
  for (const Entry* entry : entries) __builtin_prefetch(&entry->get_slot());

  const uint32_t protected_age = time_ - previous_epoch_start_time_;
  const Entry* victim = nullptr;
  std::pair<bool, float> min_rank{true, std::numeric_limits<float>::infinity()};
  for (const Entry* entry : entries) {
    const PageUsage usage = entry->get_slot().usage;
    ClassStatistics& statistics = get_statistics(usage);
    statistics.sample_count += 1;
    const bool is_protected = get_age(usage) <= protected_age;
    const std::pair rank(is_protected, is_protected
                                           ? -static_cast<float>(get_age(usage))
                                           : (statistics.hit_count + 1) / statistics.sample_count /
                                                 static_cast<float>(entry->size_bytes));
    if (rank < min_rank) {
      min_rank = rank;
      victim = entry;
    }
  }
  free_page(victim->get_slot());
}

}  // namespace hivegraph::slices
