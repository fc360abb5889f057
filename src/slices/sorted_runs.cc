#include "slices/sorted_runs.h"

#include <algorithm>

namespace hivegraph::slices {
namespace {

// Blocks double, so that they divide few runs and waste little.
constexpr size_t min_block_bytes = 4 * kibibyte;
constexpr size_t max_block_bytes = 2 * mebibyte;

}  // namespace

inline void SortedRuns::Run::read_next_delta() {
  delta = read_delta(next);
  // Zeros after a short key keep the order.
  std::array<char, sizeof(PackedPrefix) + sizeof(uint64_t)> padded_key{};
  const char* key = delta.key.data();
  if (delta.key.size() < padded_key.size()) {
    store_bytes(padded_key.data(), delta.key);
    key = padded_key.data();
  }
  order_hint = {PackedPrefix{load_big_endian(key)} << 64 | load_big_endian(key + 8),
                load_big_endian(key + 16)};
}

void SortedRuns::add_deltas(std::span<const Delta> deltas) {
  for (const Delta& delta : deltas) {
    const size_t size_bytes = delta.get_encoded_size();
    if (blocks_.empty() || blocks_.back().size() + size_bytes > blocks_.back().capacity()) {
      finish_run();
      const size_t last_bytes = blocks_.empty() ? 0 : blocks_.back().capacity();
      blocks_.emplace_back().reserve(
          std::max(std::clamp(2 * last_bytes, min_block_bytes, max_block_bytes), size_bytes));
    } else if (!is_key_less(last_key_, delta.key)) {
      finish_run();
    }
    char* const output = blocks_.back().extend(size_bytes);
    delta.encode_to(output);
    if (run_start_ == nullptr) run_start_ = output;
    last_key_ = {output + size_bytes - delta.value.size() - delta.key.size(), delta.key.size()};
  }
}

void SortedRuns::finish_run() {
  if (run_start_ == nullptr) return;
  runs_.push_back({.next = std::exchange(run_start_, nullptr),
                   .end = blocks_.back().data() + blocks_.back().size(),
                   .number = runs_.size()});
  runs_.back().read_next_delta();
  std::ranges::push_heap(runs_, &Run::follows);
}

// The standard heap functions take twice the comparisons, and most for a run that stays first.
inline void SortedRuns::advance_first_run() {
  if (Run& first = runs_.front(); first.next != first.end) {
    first.read_next_delta();
  } else {
    first = runs_.back();
    runs_.pop_back();
  }
  for (size_t parent = 0, child = 1; child < runs_.size(); child = (2 * parent) + 1) {
    if (child + 1 < runs_.size() && runs_[child].follows(runs_[child + 1])) ++child;
    if (!runs_[parent].follows(runs_[child])) return;
    std::swap(runs_[std::exchange(parent, child)], runs_[child]);
  }
}

inline Delta SortedRuns::take_delta() {
  const Delta delta = runs_.front().delta;
  const auto order_hint = runs_.front().order_hint;
  do {
    advance_first_run();
  } while (!runs_.empty() && runs_.front().order_hint == order_hint &&
           runs_.front().delta.key == delta.key);
  return delta;
}

bool SortedRuns::flush_suffixes(RowSink& sink) {
  const bool should_continue = suffixes_.empty() || sink.add_packed_rows(prefix_, suffixes_);
  suffixes_.clear();
  return should_continue;
}

inline bool SortedRuns::emit_delta(const Delta& delta, RowSink& sink) {
  if (delta.is_deletion) return true;
  if (!is_packable(delta.key, delta.value)) {
    return flush_suffixes(sink) && sink.add_row(delta.key, delta.value);
  }
  const PackedKey key = load_packed_key(delta.key.data());
  if (key.prefix != prefix_ && !flush_suffixes(sink)) return false;
  if (suffixes_.empty()) max_suffix_count_ = sink.get_remaining_row_count();
  prefix_ = key.prefix;
  suffixes_.push_back(key.suffix);
  return suffixes_.size() < max_suffix_count_ || flush_suffixes(sink);
}

SortedRuns::MergeResult SortedRuns::merge_page(const PageView& page, const KeyBounds& bounds,
                                               size_t max_delta_count, RowSink& sink) {
  finish_run();
  RowPosition first = position_ ? *position_ : page.find_row(bounds.start);
  const RowPosition end = page.find_row(bounds.end);
  MergeResult result;
  bool should_continue = true;
  while (should_continue) {
    result.is_page_complete = runs_.empty() || !is_key_less(runs_.front().delta.key, bounds.end);
    if (result.is_page_complete || result.delta_count == max_delta_count) break;
    ++result.delta_count;
    const Delta delta = take_delta();
    if (first.index < end.index) {
      const RowPosition position = page.find_row(delta.key, first);
      should_continue =
          position.index == first.index ||
          (flush_suffixes(sink) && page.emit_rows(first, position, KeyOrder::Ascending, sink));
      first = position.skip_equal_row();
    }
    should_continue = should_continue && emit_delta(delta, sink);
  }
  position_ = result.is_page_complete ? std::nullopt : std::optional(first);
  result.is_ended_by_sink =
      !should_continue || !flush_suffixes(sink) ||
      (result.is_page_complete && !page.emit_rows(first, end, KeyOrder::Ascending, sink));
  return result;
}

}  // namespace hivegraph::slices
