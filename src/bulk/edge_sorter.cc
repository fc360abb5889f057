#include "bulk/edge_sorter.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <queue>

#include "base/mix_bits.h"

namespace hivegraph::bulk {

EdgeSorter::SortKey EdgeSorter::make_sort_key(const EdgeRecord& record, size_t position) {
  return {mix_bits(record.edge.source), record.edge.target, position};
}

void EdgeSorter::add_record(const EdgeRecord& record) {
  if (records_.size() >= run_size_bytes_) write_run();
  keys_.push_back(make_sort_key(record, records_.size()));
  append_edge_record(record, records_);
}

void EdgeSorter::drain_buffer(absl::FunctionRef<bool(const EdgeRecord&)> visit) {
  boost::sort::pdqsort_branchless(keys_.begin(), keys_.end());
  for (const SortKey& key : keys_) {
    ByteReader reader(records_.view().substr(key.position));
    if (!visit(read_edge_record(reader))) break;
  }
  keys_.clear();
  records_.clear();
}

void EdgeSorter::release_memory() {
  records_ = {};
  keys_ = std::vector<SortKey>();
}

void EdgeSorter::write_run() {
  SpillQueue& run = runs_.emplace_back(file_);
  drain_buffer([&](const EdgeRecord& record) {
    run.push_record(record);
    return true;
  });
}

void EdgeSorter::drain_records(absl::FunctionRef<bool(const EdgeRecord&)> visit) {
  if (runs_.empty()) return drain_buffer(visit);
  write_run();
  std::deque<SpillQueue> runs = std::exchange(runs_, {});
  std::vector<EdgeRecord> heads(runs.size());
  std::priority_queue<SortKey, std::vector<SortKey>, std::greater<>> heap;
  const auto advance_run = [&](size_t index) {
    const std::optional<EdgeRecord> record = runs[index].pop_record();
    if (record) heap.push(make_sort_key(heads[index] = *record, index));
  };
  for (size_t index = 0; index < runs.size(); ++index) advance_run(index);
  while (!heap.empty() && visit(heads[heap.top().position])) {
    const size_t index = heap.top().position;
    heap.pop();
    advance_run(index);
  }
}

}  // namespace hivegraph::bulk
