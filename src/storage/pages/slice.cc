#include "storage/pages/slice.h"

#include <algorithm>
#include <deque>

#include "base/types.h"
#include "storage/patch.h"

namespace hivegraph::storage {
namespace {

constexpr size_t max_readahead_bytes = 256 * kibibyte;

void apply_stored_patch(std::string_view key, std::string_view patch, std::string& value) {
  HIVEGRAPH_CHECK(apply_patch(patch, value), "the patch of key {:?} does not fit its value", key);
}

class RunCursor {
 public:
  RunCursor(const Run& run, size_t age_rank) : age_rank(age_rank), run_(run) {}

  absl::Status seek_key(std::string_view key) {
    next_page_index_ = run_.find_page(key);
    is_valid = key <= run_.get_index().last_key;
    if (is_valid) RETURN_IF_ERROR(advance_row());
    while (is_valid && row.key < key) RETURN_IF_ERROR(advance_row());
    return absl::OkStatus();
  }

  absl::Status advance_row() {
    if (page_.empty()) {
      is_valid = next_page_index_ < run_.get_index().pages.size();
      if (!is_valid) return absl::OkStatus();
      ASSIGN_OR_RETURN(const std::string_view page,
                       run_.read_page(next_page_index_++, readahead_bytes_, window_));
      readahead_bytes_ = std::min(readahead_bytes_ + (4 * page.size()), max_readahead_bytes);
      page_ = ByteReader(page);
    }
    row = read_row(page_);
    return absl::OkStatus();
  }

  Row row;
  bool is_valid = false;
  const size_t age_rank;

 private:
  const Run& run_;
  size_t next_page_index_ = 0;
  size_t readahead_bytes_ = 0;
  FileWindow window_;
  ByteReader page_{{}};
};

bool precedes(const RunCursor* left, const RunCursor* right) {
  const int order = left->row.key.compare(right->row.key);
  return order != 0 ? order < 0 : left->age_rank < right->age_rank;
}

// Keeps `cursors` sorted. The base usually stays first, which takes one comparison.
absl::Status advance_first(std::vector<RunCursor*>& cursors) {
  RETURN_IF_ERROR(cursors[0]->advance_row());
  if (!cursors[0]->is_valid) {
    cursors.erase(cursors.begin());
  } else if (cursors.size() > 1 && precedes(cursors[1], cursors[0])) {
    std::rotate(cursors.begin(), cursors.begin() + 1,
                std::upper_bound(cursors.begin() + 2, cursors.end(), cursors[0], precedes));
  }
  return absl::OkStatus();
}

}  // namespace

uint64_t Slice::estimate_base_bytes() const {
  if (runs.empty()) return 0;
  const Run& base = *runs.front();
  if (range.contains(base.get_first_key(0)) && range.contains(base.get_index().last_key))
    return base.get_size_bytes();
  return base.get_size_bytes() * (base.find_page(range.end) - base.find_page(range.start)) /
         base.get_index().pages.size();
}

uint64_t Slice::estimate_delta_bytes() const {
  if (runs.empty()) return 0;
  const uint64_t row_size_bytes = runs[0]->get_size_bytes() / runs[0]->get_index().row_count;
  uint64_t size_bytes = 0;
  for (const RunPointer& run : runs) {
    size_bytes += run->get_size_bytes() + (run->get_index().deletion_count * row_size_bytes);
  }
  return size_bytes - estimate_base_bytes();
}

SliceMap::SliceMap() : slices_{std::make_shared<Slice>(KeyRange{"", std::string(end_key)})} {}

size_t SliceMap::find_index(std::string_view key) const {
  const auto is_before = [&](const SlicePointer& slice) { return slice->range.start <= key; };
  return std::ranges::partition_point(slices_, is_before) - slices_.begin() - 1;
}

Slice& SliceMap::copy_slice(size_t index) {
  const auto copy = std::make_shared<Slice>(*slices_[index]);
  slices_[index] = copy;
  return *copy;
}

size_t SliceMap::split_at(const std::string& key) {
  const size_t index = find_index(key);
  const SlicePointer parent = slices_[index];
  if (parent->range.start == key) return index;
  if (parent->range.end <= key) return index + 1;
  const auto create_half = [&](const KeyRange& range) {
    const auto half = std::make_shared<Slice>(range, parent->runs);
    std::erase_if(half->runs, [&](const RunPointer& run) {
      return run->get_index().last_key < range.start || run->get_first_key(0) >= range.end;
    });
    return half;
  };
  slices_[index] = create_half({key, parent->range.end});
  slices_.insert(slices_.begin() + index, create_half({parent->range.start, key}));
  return index + 1;
}

void SliceMap::delete_range(const KeyRange& range) {
  size_t first = split_at(range.start);
  size_t end = split_at(range.end);
  if (first == end) return;
  while (first > 0 && slices_[first - 1]->runs.empty()) --first;
  while (end < slices_.size() && slices_[end]->runs.empty()) ++end;
  slices_[first] =
      std::make_shared<Slice>(KeyRange{slices_[first]->range.start, slices_[end - 1]->range.end});
  slices_.erase(slices_.begin() + first + 1, slices_.begin() + end);
}

void SliceMap::add_run(const RunPointer& run, uint64_t min_base_bytes) {
  const std::string& last_key = run->get_index().last_key;
  if (run->get_size_bytes() >= min_base_bytes && find_slice(last_key)->runs.empty())
    split_at(last_key + '\0');
  const size_t last_index = find_index(last_key);
  for (size_t index = find_index(run->get_first_key(0)); index <= last_index; ++index) {
    copy_slice(index).runs.push_back(run);
  }
}

void SliceMap::replace_runs(const Slice& input, size_t first_run_index,
                            const std::vector<RunPointer>& outputs) {
  const size_t index = find_index(input.range.start);
  if (slices_[index]->range != input.range ||
      std::ranges::mismatch(input.runs, slices_[index]->runs).in1 != input.runs.end()) {
    return;
  }
  std::vector<RunPointer>& runs = copy_slice(index).runs;
  const auto position =
      runs.erase(runs.begin() + first_run_index, runs.begin() + input.runs.size());
  runs.insert(position, outputs.begin(), outputs.end());
  if (runs.empty()) return delete_range(input.range);
  for (size_t output = 1; output < outputs.size(); ++output)
    split_at(std::string(outputs[output]->get_first_key(0)));
}

absl::StatusOr<bool> merge_runs(std::span<const RunPointer> runs, const KeyRange& range,
                                absl::FunctionRef<bool(const Row&)> visit) {
  std::deque<RunCursor> storage;
  std::vector<RunCursor*> cursors;
  for (const RunPointer& run : runs) {
    if (run->get_first_key(0) >= range.end) continue;
    RunCursor& cursor = storage.emplace_back(*run, storage.size());
    RETURN_IF_ERROR(cursor.seek_key(range.start));
    if (cursor.is_valid) cursors.push_back(&cursor);
  }
  std::ranges::sort(cursors, precedes);
  std::string key;
  std::string value;
  while (!cursors.empty() && cursors[0]->row.key < range.end) {
    if (cursors.size() == 1 || cursors[1]->row.key != cursors[0]->row.key) {
      if (!visit(cursors[0]->row)) return false;
      RETURN_IF_ERROR(advance_first(cursors));
      continue;
    }
    key = cursors[0]->row.key;
    value.clear();
    bool is_patch = true;
    while (!cursors.empty() && cursors[0]->row.key == key) {
      const Row& row = cursors[0]->row;
      if (!row.is_patch) {
        value = row.value;
        is_patch = false;
      } else if (is_patch) {
        value += row.value;
      } else {
        apply_stored_patch(key, row.value, value);
      }
      RETURN_IF_ERROR(advance_first(cursors));
    }
    if (!visit({key, value, is_patch})) return false;
  }
  return true;
}

std::string_view resolve_value(const Row& row, std::string& buffer) {
  if (!row.is_patch) return row.value;
  buffer.clear();
  apply_stored_patch(row.key, row.value, buffer);
  return buffer;
}

SliceLookup::SliceLookup(SlicePointer slice, std::string_view key)
    : slice_(std::move(slice)),
      key_(key),
      hash_(hash_bytes(key)),
      remaining_run_count_(slice_->runs.size()) {
  for (const RunPointer& run : slice_->runs) run->prefetch_filter(hash_);
}

std::optional<SliceLookup::PageId> SliceLookup::find_missing_page() {
  while (remaining_run_count_ > 0) {
    const Run& run = *slice_->runs[--remaining_run_count_];
    if (!run.may_contain(hash_)) continue;
    const size_t page_index = run.find_page(key_);
    const std::string_view page = run.find_resident_page(page_index);
    if (page.empty()) return PageId{&run, page_index, remaining_run_count_ > 0};
    add_page(page);
  }
  return std::nullopt;
}

void SliceLookup::add_page(std::string_view page) {
  for (ByteReader rows(page); !rows.empty();) {
    const Row row = read_row(rows);
    if (row.key != key_) continue;
    if (row.is_patch) {
      patch_.insert(0, row.value);
    } else {
      base_value_ = row.value;
      remaining_run_count_ = 0;
    }
    return;
  }
}

std::string_view SliceLookup::get_value() {
  if (patch_.empty()) return base_value_;
  patched_value_ = base_value_;
  apply_stored_patch(key_, patch_, patched_value_);
  return patched_value_;
}

}  // namespace hivegraph::storage
