#include "slices/delta_index.h"

#include <algorithm>
#include <utility>

#include "slices/binary_search.h"
#include "slices/page_builder.h"

namespace hivegraph::slices {
namespace {

// A smaller image is folded again with a preceding leaf that has changed.
constexpr size_t min_kept_image_bytes = block_size_bytes / 4;
// A read of a long list usually continues in the next leaf.
constexpr size_t prefetched_leaf_count = 2;
constexpr size_t prefetched_image_bytes = 4 * cache_line_size_bytes;

using DeltaArray = std::array<Delta, DeltaList::max_count + 1>;

std::span<const Delta> select_deltas(const DeltaList& list, const KeyBounds& bounds,
                                     DeltaArray& storage) {
  const std::string_view bytes = list.get_bytes();
  size_t count = 0;
  for (const char* position = bytes.data(); position != bytes.data() + bytes.size();) {
    const Delta delta = read_delta(position);
    if (is_key_less(delta.key, bounds.start)) continue;
    if (!is_key_less(delta.key, bounds.end)) break;
    storage[count++] = delta;
  }
  return {storage.data(), count};
}

bool emit_delta(const Delta& delta, RowSink& sink) {
  return delta.is_deletion || sink.add_row(delta.key, delta.value);
}

DeltaIndex::ScanResult merge_rows(const PageView& page, const DeltaList& list,
                                  const KeyBounds& bounds, KeyOrder order, RowSink& sink) {
  // A union leaves the array uninitialized, which would otherwise cost more than a typical merge.
  union Storage {
    Storage() {}  // NOLINT(modernize-use-equals-default)
    DeltaArray deltas;
  } storage;
  RowPosition first = page.find_row(bounds.start);
  RowPosition end = page.find_row(bounds.end, first);
  page.prefetch_rows(first.index, end.index, order);
  const std::span<const Delta> deltas = select_deltas(list, bounds, storage.deltas);
  const bool is_ascending = order == KeyOrder::Ascending;
  for (size_t step = 0; step < deltas.size(); ++step) {
    const Delta& delta = deltas[is_ascending ? step : deltas.size() - 1 - step];
    bool should_continue = true;
    if (first.index < end.index) {
      const RowPosition position = page.find_row(delta.key, first);
      const RowPosition next = position.skip_equal_row();
      should_continue = is_ascending
                            ? page.emit_rows(std::exchange(first, next), position, order, sink)
                            : page.emit_rows(next, std::exchange(end, position), order, sink);
    }
    if (!should_continue || !emit_delta(delta, sink)) return {false, step + 1};
  }
  return {page.emit_rows(first, end, order, sink), deltas.size()};
}

uint32_t count_merged_rows(const PageView& page, const DeltaList& list, const KeyBounds& bounds) {
  RowPosition row = page.find_row(bounds.start);
  uint32_t count = page.find_row(bounds.end, row).index - row.index;
  const std::string_view bytes = list.get_bytes();
  for (const char* position = bytes.data(); position != bytes.data() + bytes.size();) {
    const Delta delta = read_delta(position);
    if (!bounds.contains(delta.key)) continue;
    count += delta.is_deletion ? 0 : 1;
    row = page.find_row(delta.key, row);
    count -= row.is_equal ? 1 : 0;
  }
  return count;
}

size_t find_covering_leaf(size_t leaf_count, auto starts_before) {
  // The start of a list takes most insertions and reads.
  if (leaf_count == 1 || !starts_before(1)) return 0;
  return find_partition_index(2, leaf_count, starts_before) - 1;
}

}  // namespace

size_t DeltaIndex::Leaf::get_memory_bytes() const {
  return sizeof(Leaf) + sizeof(Leaf*) + sizeof(PackedKey) + start_key.capacity() +
         deltas.get_memory_bytes() + (image ? cache_line_size_bytes + image_size_bytes : 0);
}

void DeltaIndex::Division::insert_leaf(size_t index, std::unique_ptr<Leaf> leaf) {
  const auto offset = static_cast<ptrdiff_t>(index);
  packed_start_keys.insert(packed_start_keys.begin() + offset,
                           round_up_to_packed_key(leaf->start_key));
  leaves.insert(leaves.begin() + offset, std::move(leaf));
}

uint32_t DeltaIndex::Division::prefetch_leaf(std::string_view key) const {
  const size_t leaf = find_leaf(round_up_to_packed_key(key));
  for (size_t index = leaf; index < std::min(leaf + prefetched_leaf_count, leaves.size());
       ++index) {
    prefetch_object(*leaves[index]);
  }
  return leaf;
}

void DeltaIndex::Division::prefetch_leaf_rows(uint32_t leaf, bool is_read) const {
  const size_t end = std::min(leaf + (is_read ? prefetched_leaf_count : 1), leaves.size());
  for (size_t index = leaf; index < end; ++index) {
    leaves[index]->deltas.prefetch_deltas();
    if (is_read && leaves[index]->image) {
      prefetch_bytes(leaves[index]->image.get(), prefetched_image_bytes);
    }
  }
}

size_t DeltaIndex::Division::find_leaf(std::string_view key) const {
  if (key.size() == packed_key_size_bytes) return find_leaf(load_packed_key(key.data()));
  return find_covering_leaf(
      leaves.size(), [&](uint32_t leaf) { return !is_key_less(key, leaves[leaf]->start_key); });
}

size_t DeltaIndex::Division::find_leaf(const PackedKey& key) const {
  return find_covering_leaf(leaves.size(),
                            [&](uint32_t leaf) { return !(key < packed_start_keys[leaf]); });
}

KeyBounds DeltaIndex::Division::get_leaf_bounds(size_t leaf) const {
  KeyBounds bounds = KeyBounds::get_unbounded();
  if (leaf > 0) bounds.start = leaves[leaf]->start_key;
  if (leaf + 1 < leaves.size()) bounds.end = leaves[leaf + 1]->start_key;
  return bounds;
}

PageView DeltaIndex::Division::get_source_page(size_t leaf, const char* base_page) const {
  if (!is_folded) return PageView(base_page);
  return PageView(leaves[leaf]->image.get());
}

size_t DeltaIndex::PageDeltas::get_memory_bytes() const {
  size_t memory_bytes = deltas.get_memory_bytes();
  if (division) {
    memory_bytes += sizeof(Division);
    for (const auto& leaf : division->leaves) memory_bytes += leaf->get_memory_bytes();
  }
  return memory_bytes;
}

DeltaIndex::Division& DeltaIndex::PageDeltas::create_division() {
  division = std::make_unique<Division>();
  division->append_leaf(std::make_unique<Leaf>(Leaf{.deltas = std::move(deltas)}));
  return *division;
}

DeltaIndex::DeltaIndex(const PageTable& table)
    : pages_(table.get_page_count()),
      row_counts_(table.get_page_count()),
      has_base_rows_(table.get_row_count(0) > 0) {
  for (uint32_t page = 0; page < row_counts_.size(); ++page) {
    row_counts_[page] = table.get_row_count(page);
  }
}

void DeltaIndex::add_delta(uint32_t page, const Delta& delta) {
  const uint32_t row_count = get_row_count(page);
  row_counts_[page] =
      estimate_flag | (delta.is_deletion ? std::max(row_count, 1U) - 1 : row_count + 1);

  PageDeltas& entry = pages_[page];
  const size_t leaf = entry.division ? entry.division->find_leaf(delta.key) : 0;
  DeltaList& list = entry.division ? entry.division->leaves[leaf]->deltas : entry.deltas;
  delta_memory_bytes_ -= list.get_memory_bytes();
  list.insert_delta(delta);
  delta_memory_bytes_ += list.get_memory_bytes();
  if (!list.is_oversized()) return;

  if (!entry.division) {
    delta_memory_bytes_ -= entry.get_memory_bytes();
    entry.create_division();
    delta_memory_bytes_ += entry.get_memory_bytes();
  }
  Leaf& lower = *entry.division->leaves[leaf];
  delta_memory_bytes_ -= lower.get_memory_bytes();
  auto upper = std::make_unique<Leaf>(Leaf{.image = lower.image,
                                           .image_size_bytes = lower.image_size_bytes,
                                           .deltas = lower.deltas.split_upper_half()});
  const char* first_delta = upper->deltas.get_bytes().data();
  upper->start_key = read_delta(first_delta).key;
  delta_memory_bytes_ += lower.get_memory_bytes() + upper->get_memory_bytes();
  entry.division->insert_leaf(leaf + 1, std::move(upper));
}

void DeltaIndex::add_deltas(const PageTable& table, std::span<const Delta> deltas) {
  std::array<uint32_t, max_group_size> pages;
  for (size_t index = 0; index < deltas.size(); ++index) {
    pages[index] = table.find_page(deltas[index].key);
    prefetch_entry(pages[index]);
    prefetch_row_count(pages[index]);
  }
  for (size_t index = 0; index < deltas.size(); ++index) prefetch_deltas(pages[index]);
  for (size_t index = 0; index < deltas.size(); ++index) prefetch_remaining_deltas(pages[index]);
  for (size_t index = 0; index < deltas.size(); ++index) add_delta(pages[index], deltas[index]);
}

void DeltaIndex::split_into(uint32_t boundary_page, DeltaIndex& target) {
  const PageDeltas& source = pages_[boundary_page];
  PageDeltas& copy = target.pages_[boundary_page];
  copy.deltas = DeltaList(source.deltas);
  if (source.division) {
    copy.division = std::make_unique<Division>(Division{source.division->is_folded});
    for (const auto& leaf : source.division->leaves) {
      copy.division->append_leaf(std::make_unique<Leaf>(*leaf));
    }
  }
  target.row_counts_ = row_counts_;
  target.delta_memory_bytes_ = copy.get_memory_bytes();
  for (uint32_t page = boundary_page + 1; page < pages_.size(); ++page) {
    const size_t memory_bytes = pages_[page].get_memory_bytes();
    delta_memory_bytes_ -= memory_bytes;
    target.delta_memory_bytes_ += memory_bytes;
    target.pages_[page] = std::move(pages_[page]);
  }
}

std::optional<Delta> DeltaIndex::find_delta(uint32_t page, std::string_view key) const {
  const PageDeltas& entry = pages_[page];
  if (!entry.division) return entry.deltas.find_delta(key);
  return entry.division->leaves[entry.division->find_leaf(key)]->deltas.find_delta(key);
}

PageView DeltaIndex::get_source_page(uint32_t page, const char* base_page,
                                     std::string_view key) const {
  const Division* division = pages_[page].division.get();
  return division ? division->get_source_page(division->find_leaf(key), base_page)
                  : PageView(base_page);
}

DeltaIndex::ScanResult DeltaIndex::scan_page(uint32_t page, const char* base_page,
                                             const KeyBounds& bounds, KeyOrder order,
                                             RowSink& sink) const {
  const Division* division = pages_[page].division.get();
  if (!division) return merge_rows(PageView(base_page), pages_[page].deltas, bounds, order, sink);
  const bool is_ascending = order == KeyOrder::Ascending;
  ScanResult result;
  // A descending index wraps around after the first leaf.
  for (size_t leaf = division->find_leaf(is_ascending ? bounds.start : bounds.end);
       leaf < division->leaves.size() && result.is_complete; leaf += is_ascending ? 1 : -1) {
    const KeyBounds leaf_bounds = division->get_leaf_bounds(leaf);
    if (is_ascending ? !is_key_less(leaf_bounds.start, bounds.end)
                     : !is_key_less(bounds.start, leaf_bounds.end)) {
      break;
    }
    const ScanResult leaf_result = scan_leaf(page, leaf, base_page, bounds, order, sink);
    result = {leaf_result.is_complete, result.merged_delta_count + leaf_result.merged_delta_count};
  }
  return result;
}

bool DeltaIndex::read_packed_rows(uint32_t page, const char* base_page, PackedKeyBounds bounds,
                                  PackedReader& reader) const {
  const Division* division = pages_[page].division.get();
  if (!division) return reader.merge_rows(PageView(base_page), pages_[page].deltas, bounds);
  const PackedKey end = bounds.end;
  for (size_t leaf = division->find_leaf(bounds.start);
       bounds.start < end && reader.get_remaining_count() > 0; ++leaf) {
    const bool is_last = leaf + 1 == division->leaves.size();
    bounds.end = is_last ? end : std::min(end, division->packed_start_keys[leaf + 1]);
    if (!reader.merge_rows(division->get_source_page(leaf, base_page),
                           division->leaves[leaf]->deltas, bounds)) {
      return false;
    }
    bounds.start = bounds.end;
  }
  return true;
}

size_t DeltaIndex::get_leaf_count(uint32_t page) const {
  return has_leaves(page) ? pages_[page].division->leaves.size() : 1;
}

DeltaIndex::ScanResult DeltaIndex::scan_leaf(uint32_t page, size_t leaf, const char* base_page,
                                             const KeyBounds& bounds, KeyOrder order,
                                             RowSink& sink) const {
  const Division* division = pages_[page].division.get();
  if (!division) return merge_rows(PageView(base_page), pages_[page].deltas, bounds, order, sink);
  const KeyBounds leaf_bounds = bounds.intersect_with(division->get_leaf_bounds(leaf));
  if (leaf_bounds.is_empty()) return {};
  return merge_rows(division->get_source_page(leaf, base_page), division->leaves[leaf]->deltas,
                    leaf_bounds, order, sink);
}

DeltaIndex::PageCount DeltaIndex::count_rows(uint32_t page, const char* base_page,
                                             const KeyBounds& bounds) const {
  const Division* division = pages_[page].division.get();
  if (!division) return {count_merged_rows(PageView(base_page), pages_[page].deltas, bounds)};
  const size_t first_leaf = division->find_leaf(bounds.start);
  const size_t last_leaf = division->find_leaf(bounds.end);
  PageCount count;
  for (size_t leaf = first_leaf; leaf <= last_leaf; ++leaf) {
    const PageView source = division->get_source_page(leaf, base_page);
    const DeltaList& deltas = division->leaves[leaf]->deltas;
    count.merged_delta_count += deltas.get_count();
    count.row_count +=
        deltas.empty() && leaf != first_leaf && leaf != last_leaf
            ? source.get_row_count()
            : count_merged_rows(source, deltas,
                                bounds.intersect_with(division->get_leaf_bounds(leaf)));
  }
  return count;
}

DeltaIndex::PageCount DeltaIndex::resolve_row_count(uint32_t page, const char* base_page) {
  if (is_row_count_exact(page)) return {row_counts_[page]};
  const PageCount count = count_rows(page, base_page, KeyBounds::get_unbounded());
  row_counts_[page] = count.row_count;
  return count;
}

DeltaIndex::CountSum DeltaIndex::sum_row_counts(uint32_t first_page, uint32_t end_page) const {
  uint32_t row_count = 0;  // A slice has far fewer than 2^32 rows.
  uint32_t flags = 0;
  for (size_t page = first_page; page < end_page; ++page) {
    row_count += row_counts_[page] & ~estimate_flag;
    flags |= row_counts_[page];
  }
  return {row_count, (flags & estimate_flag) == 0};
}

void DeltaIndex::fold_page(uint32_t page, const char* base_page) {
  PageDeltas& entry = pages_[page];
  delta_memory_bytes_ -= entry.get_memory_bytes();
  Division& division = entry.division ? *entry.division : entry.create_division();
  Division folded{.is_folded = true};
  uint32_t row_count = 0;
  PageBuilder builder([&](const BuiltPage& image) {
    auto bytes = std::make_shared_for_overwrite<char[]>(image.bytes.size());
    store_bytes(bytes.get(), image.bytes);
    folded.append_leaf(std::make_unique<Leaf>(
        Leaf{std::string(image.first_key), std::move(bytes), image.bytes.size()}));
    row_count += image.row_count;
  });
  bool follows_changed_leaf = false;
  for (size_t index = 0; index < division.leaves.size(); ++index) {
    Leaf& leaf = *division.leaves[index];
    if (leaf.image && leaf.deltas.empty() &&
        (!follows_changed_leaf || leaf.image_size_bytes >= min_kept_image_bytes)) {
      builder.finish_page();
      row_count += PageView(leaf.image.get()).get_row_count();
      // A scan reads only the start keys of its own leaf and the next one, so this can move.
      folded.append_leaf(std::move(division.leaves[index]));
      follows_changed_leaf = false;
    } else {
      scan_leaf(page, index, base_page, KeyBounds::get_unbounded(), KeyOrder::Ascending, builder);
      follows_changed_leaf = true;
    }
  }
  builder.finish_page();
  if (folded.leaves.empty()) folded.append_leaf(std::make_unique<Leaf>());
  division = std::move(folded);
  row_counts_[page] = row_count;
  delta_memory_bytes_ += entry.get_memory_bytes();
}

size_t DeltaIndex::get_memory_bytes() const {
  return pages_.size() * (sizeof(PageDeltas) + sizeof(uint32_t)) + delta_memory_bytes_;
}

}  // namespace hivegraph::slices
