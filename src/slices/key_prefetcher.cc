#include "slices/key_prefetcher.h"

#include "slices/shard_rows.h"

namespace hivegraph::slices {
namespace {

// A key's steps run this many operations after its first step, and its own operation follows.
constexpr size_t rows_delay = 2;
constexpr size_t leaf_delay = 3;
constexpr size_t leaf_rows_delay = 4;
constexpr size_t pipeline_depth = 5;

}  // namespace

void KeyPrefetcher::add_key(const ShardRows& rows, std::string_view key, bool is_read) {
  if (searches_.size() == max_key_count) prefetch_all_keys();
  const bool is_packed =
      key.size() == packed_prefix_size_bytes || key.size() == packed_key_size_bytes;
  const SliceList& slices = rows.get_slices(is_packed ? RowFamily::Packed : RowFamily::General);
  rows.prefetch_read_state();
  searches_.push_back({key, is_read, &slices});
}

// Each loop reads what the previous one has requested.
void KeyPrefetcher::find_pages() {
  const auto visit_open_slices = [this](auto visit) {
    for (Search& search : searches_) {
      if (search.open != nullptr) visit(search, *search.open);
    }
  };
  for (const Search& search : searches_) __builtin_prefetch(search.slices->data());
  for (const Search& search : searches_) {
    constexpr size_t max_slice_count = 4;
    for (size_t index = 0; index < std::min(search.slices->size(), max_slice_count); ++index) {
      (*search.slices)[index]->prefetch_read_state();
    }
  }
  for (Search& search : searches_) {
    const SliceList& slices = *search.slices;
    if (!slices.empty()) search.open = slices[find_slice(slices, search.key)]->open.get();
    if (search.open != nullptr) prefetch_object(*search.open);
  }
  visit_open_slices([](Search&, const OpenSlice& open) {
    prefetch_object(open.table);
    prefetch_object(*open.pages);
  });
  visit_open_slices(
      [](Search& search, const OpenSlice& open) { open.table.prefetch_candidates(search.key); });
  visit_open_slices([](Search& search, const OpenSlice& open) {
    search.candidates = open.prefetch_entries(search.key);
  });
  visit_open_slices([](Search& search, const OpenSlice& open) {
    search.page = open.table.find_page(search.key, search.candidates);
    search.needs_deltas =
        !search.is_read || search.key.size() < packed_prefix_size_bytes ||
        open.index.may_have_deltas(search.page, load_packed_prefix(search.key.data()));
  });
  // A prefetch that misses the TLB stalls the processor, and only nearby ones overlap with it. So
  // this short loop requests the first line of each object, and the later steps find the TLB
  // filled.
  visit_open_slices([](const Search& search, const OpenSlice& open) {
    if (search.needs_deltas) open.index.prefetch_first_delta(search.page);
    if (search.is_read) {
      open.pages->prefetch_header(search.page);
    } else {
      open.index.prefetch_row_count(search.page);
    }
  });
}

inline void KeyPrefetcher::prefetch_page(Search& search) {
  if (search.open == nullptr) return;
  if (search.needs_deltas) search.open->index.prefetch_deltas(search.page);
  if (search.is_read) search.open->pages->prefetch_directory(search.page);
}

inline void KeyPrefetcher::prefetch_rows(Search& search) {
  if (search.open == nullptr) return;
  if (search.needs_deltas) search.open->index.prefetch_remaining_deltas(search.page);
  if (search.is_read)
    PageView(search.open->pages->peek_page(search.page)).prefetch_group(search.key);
}

inline void KeyPrefetcher::prefetch_leaf(Search& search) {
  if (search.needs_deltas) search.leaf = search.open->index.prefetch_leaf(search.page, search.key);
}

inline void KeyPrefetcher::prefetch_leaf_rows(Search& search) {
  if (search.needs_deltas) {
    search.open->index.prefetch_leaf_rows(search.page, search.leaf, search.is_read);
  }
}

void KeyPrefetcher::prefetch_all_keys() {
  if (searches_.size() > 1) {
    find_pages();
    for (Search& search : searches_) prefetch_page(search);
    for (Search& search : searches_) prefetch_rows(search);
    for (Search& search : searches_) prefetch_leaf(search);
    for (Search& search : searches_) prefetch_leaf_rows(search);
  }
  searches_.clear();
}

void KeyPrefetcher::start_pipeline() {
  // A single operation has nothing to overlap with.
  if (searches_.size() == 1) searches_.clear();
  if (searches_.empty()) return;
  find_pages();
  // The steps that precede the first operation run in bursts, so that their misses overlap too.
  const auto run_steps = [this](size_t delay, auto step) {
    for (size_t index = 0; index < std::min(searches_.size(), pipeline_depth - delay); ++index) {
      step(searches_[index]);
    }
  };
  run_steps(0, prefetch_page);
  run_steps(rows_delay, prefetch_rows);
  run_steps(leaf_delay, prefetch_leaf);
  run_steps(leaf_rows_delay, prefetch_leaf_rows);
  pipeline_index_ = pipeline_depth;
}

void KeyPrefetcher::advance_pipeline() {
  const auto run_step = [this](size_t delay, auto step) {
    if (pipeline_index_ - delay < searches_.size()) step(searches_[pipeline_index_ - delay]);
  };
  run_step(leaf_rows_delay, prefetch_leaf_rows);
  run_step(leaf_delay, prefetch_leaf);
  run_step(rows_delay, prefetch_rows);
  run_step(0, prefetch_page);
  ++pipeline_index_;
}

}  // namespace hivegraph::slices
