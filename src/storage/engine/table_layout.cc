#include "storage/engine/table_layout.h"

#include <algorithm>
#include <cmath>

namespace hivegraph::storage {
namespace {

void add_table(RunStack& stack, TableInfo table) {
  auto run = std::ranges::lower_bound(stack.runs, table.level, {}, &SortedRun::level);
  if (run == stack.runs.end() || run->level != table.level) {
    run = stack.runs.insert(run, {.level = table.level});
  }
  run->size_bytes += table.size_bytes;
  run->dead_bytes += table.dead_bytes;
  run->is_being_compacted |= table.is_being_compacted;
  run->tables.push_back(std::move(table));
}

}  // namespace

size_t find_partition_index(const Boundaries& boundaries, std::string_view key) {
  return std::ranges::upper_bound(boundaries, key, std::less()) - boundaries.begin();
}

const SortedRun& RunStack::get_base_run() const {
  return *std::ranges::max_element(runs, {}, &SortedRun::size_bytes);
}

uint64_t RunStack::get_garbage_bytes() const {
  uint64_t size_bytes = 0;
  for (const SortedRun& run : runs) size_bytes += run.size_bytes;
  return size_bytes - get_live_bytes();
}

uint64_t RunStack::get_new_row_bytes() const {
  const int base_level = get_base_run().level;
  uint64_t size_bytes = 0;
  for (const SortedRun& run : runs) {
    for (const TableInfo& table : run.tables) {
      if (table.has_only_new_rows && run.level != base_level) size_bytes += table.size_bytes;
    }
  }
  return size_bytes;
}

TableLayout build_layout(std::vector<TableInfo> tables, const Boundaries& boundaries) {
  std::ranges::sort(tables, {}, &TableInfo::smallest_key);
  TableLayout layout;
  // Of the last stack's partitions.
  size_t start_index = 0;
  size_t end_index = 0;
  for (TableInfo& table : tables) {
    if (table.level == 0) {
      layout.level_zero_tables.push_back(std::move(table));
      continue;
    }
    const size_t index = find_partition_index(boundaries, table.smallest_key);
    if (index >= end_index) {
      layout.stacks.emplace_back();
      start_index = index;
    }
    end_index = std::max(end_index, find_partition_index(boundaries, table.largest_key) + 1);
    layout.stacks.back().partition_count = end_index - start_index;
    add_table(layout.stacks.back(), std::move(table));
  }
  return layout;
}

uint64_t choose_partition_size_bytes(uint64_t database_size_bytes, size_t max_partition_count,
                                     uint64_t min_size_bytes) {
  const auto geometric_mean_bytes = static_cast<uint64_t>(
      std::sqrt(static_cast<double>(database_size_bytes) * static_cast<double>(min_size_bytes)));
  return std::max(
      {min_size_bytes, geometric_mean_bytes, database_size_bytes / max_partition_count});
}

Boundaries adjust_boundaries(const TableLayout& layout, const Boundaries& previous,
                             uint64_t partition_size_bytes) {
  std::vector<const TableInfo*> tables;
  std::vector<uint64_t> remaining_bytes(previous.size() + 1);  // By previous partition.
  for (const RunStack& stack : layout.stacks) {
    for (const TableInfo& table : stack.get_base_run().tables) {
      tables.push_back(&table);
      remaining_bytes[find_partition_index(previous, table.smallest_key)] += table.size_bytes;
    }
  }
  Boundaries boundaries;
  uint64_t size_bytes = 0;  // Since the last boundary.
  size_t last_index = 0;
  for (const TableInfo* table : tables) {
    const size_t index = find_partition_index(previous, table->smallest_key);
    if (index != last_index && size_bytes >= partition_size_bytes / 3) {
      boundaries.push_back(previous[index - 1]);
      size_bytes = 0;
    } else if (std::min(size_bytes, remaining_bytes[index]) >= partition_size_bytes / 3 * 2) {
      boundaries.push_back(table->smallest_key);
      size_bytes = 0;
    }
    last_index = index;
    size_bytes += table->size_bytes;
    remaining_bytes[index] -= table->size_bytes;
  }
  return boundaries;
}

}  // namespace hivegraph::storage
