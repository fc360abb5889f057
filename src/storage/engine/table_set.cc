#include "storage/engine/table_set.h"

#include <algorithm>

namespace hivegraph::storage {

std::string_view ResidentBlocks::find_block(BlockHandle handle) const {
  if (handle.offset < offset_ || handle.get_end_offset() > offset_ + bytes_.size()) return {};
  return {bytes_.data() + (handle.offset - offset_), handle.size_bytes};
}

std::string_view Table::find_filter_block(std::string_view key) const {
  if (!filter_blocks) return {};
  return filter_blocks->find_block(metadata->filter.find_partition(key));
}

TableSet::TableSet(std::vector<Table> tables)
    : tables_(std::move(tables)), segment_start_keys_(1), segment_candidates_(1) {
  std::vector<Candidate> candidates;
  for (const Table& table : tables_) {
    if (table.index_blocks) indexes_by_path_[table.path] = table.index_blocks.get();
    const bool is_filter_sufficient = table.metadata && table.metadata->range_deletions.empty() &&
                                      table.metadata->filter.get_handles().size() == 1;
    candidates.push_back({BloomFilter(is_filter_sufficient ? table.find_filter_block("") : ""),
                          &table, is_filter_sufficient});
  }
  std::ranges::sort(candidates, {}, [](const Candidate& candidate) -> std::string_view {
    return candidate.table->smallest_key;
  });
  for (const Candidate& candidate : candidates) {
    const std::string_view start_key = candidate.table->smallest_key;
    const auto has_ended = [&](const Candidate& other) {
      return other.table->largest_key < start_key;
    };
    if (std::ranges::any_of(segment_candidates_.back(), has_ended)) {
      segment_start_keys_.push_back(start_key);
      segment_candidates_.push_back(segment_candidates_.back());
      std::erase_if(segment_candidates_.back(), has_ended);
    }
    std::vector<Candidate>& segment = segment_candidates_.back();
    segment.insert(std::ranges::upper_bound(segment, candidate.table, {}, &Candidate::table),
                   candidate);
  }
}

std::string_view TableSet::find_index_block(std::string_view path, BlockHandle handle) const {
  const auto index = indexes_by_path_.find(path);
  return index == indexes_by_path_.end() ? "" : index->second->find_block(handle);
}

TableSet::Cursor::Cursor(const TableSet& tables, std::string_view key)
    : key_(key), hash_(BloomFilter::hash_key(key)) {
  const auto& start_keys = tables.segment_start_keys_;
  remaining_candidates_ =
      tables
          .segment_candidates_[std::ranges::upper_bound(start_keys, key) - start_keys.begin() - 1];
  for (const auto& [filter, table, is_filter_sufficient] : remaining_candidates_) {
    if (is_filter_sufficient) {
      filter.prefetch_line(hash_);
    } else {
      BloomFilter::prefetch_block(filter_blocks_.emplace_back(table->find_filter_block(key)),
                                  hash_);
    }
  }
}

const Table* TableSet::Cursor::find_next_table() {
  while (!remaining_candidates_.empty()) {
    const auto& [filter, table, is_filter_sufficient] = remaining_candidates_.front();
    remaining_candidates_ = remaining_candidates_.subspan(1);
    const std::string_view block = is_filter_sufficient ? "" : filter_blocks_[next_filter_index_++];
    if (!filter.may_contain(hash_) || key_ < table->smallest_key || key_ > table->largest_key) {
      continue;
    }
    const bool has_rows = !table->metadata || !table->metadata->index.get_handles().empty();
    has_filter_match_ = has_rows && BloomFilter(block).may_contain(hash_);
    if (has_filter_match_) return table;
    // A range deletion matters only if an older table can hold the key.
    if (table->metadata->find_deletion_sequence(key_)) {
      return Cursor(*this).find_next_table() != nullptr ? table : nullptr;
    }
  }
  return nullptr;
}

}  // namespace hivegraph::storage
