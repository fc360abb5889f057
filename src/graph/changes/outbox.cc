#include "graph/changes/outbox.h"

#include <algorithm>

namespace hivegraph::graph {
namespace {

// A queue keeps at most this much memory while it is empty.
constexpr size_t max_idle_capacity_bytes = 16 * kibibyte;

uint64_t get_first_sequence(std::string_view entries) {
  return load_value<uint64_t>(entries.data());
}

std::string merge_entries(std::string_view left, std::string_view right) {
  std::string merged;
  while (!left.empty() && !right.empty()) {
    std::string_view& source = get_first_sequence(left) <= get_first_sequence(right) ? left : right;
    merged.append(OutboxEntry::take_entry(source).bytes);
  }
  return merged.append(left).append(right);
}

}  // namespace

OutboxEntry OutboxEntry::take_entry(std::string_view& entries) {
  ByteReader input(entries);
  OutboxEntry entry{input.read_value<uint64_t>(), ChangeRecord::read_record(input)};
  HIVEGRAPH_CHECK(input.ok(), "malformed outbox entry in {} bytes", entries.size());
  entry.bytes = entries.substr(0, entries.size() - input.get_remaining().size());
  entries = input.get_remaining();
  return entry;
}

void Outbox::reset_queues(const KeyRange& keys, uint64_t lineage) {
  queues.clear();
  for (PartitionIndex partition = 0; partition < change_partition_count; ++partition) {
    const KeyRange sources = get_source_range(partition);
    if (!sources.overlaps(keys)) continue;
    const KeyRange common{std::max(sources.start, keys.start), std::min(sources.end, keys.end)};
    queues.push_back({{common, partition, lineage, last_sequence}});
  }
}

size_t Outbox::add_record(const ChangeRecord& record) {
  const PartitionIndex partition = is_edge_operation(record.operation)
                                       ? get_edge_partition(record.edge.source)
                                       : key_value_partition;
  auto queue = std::ranges::find(queues, partition,
                                 [](const Queue& candidate) { return candidate.range.partition; });
  // A recovery can apply a command to a part of the range that it was proposed for.
  if (queue == queues.end()) return 0;
  while (std::next(queue) != queues.end() && std::next(queue)->range.partition == partition &&
         record.get_source_key() >= queue->range.keys.end) {
    ++queue;
  }
  const size_t old_size_bytes = queue->entries.size();
  queue->entries.append(view_bytes(++last_sequence));
  record.append_to(queue->entries);
  return queue->entries.size() - old_size_bytes;
}

void Outbox::trim_queue(const OutboxTrim& trim) {
  for (auto& [range, entries] : queues) {
    if (range.keys.start != trim.start_key || range.lineage != trim.lineage) continue;
    std::string_view remaining = entries;
    while (!remaining.empty() && get_first_sequence(remaining) <= trim.last_sequence) {
      const uint64_t version = OutboxEntry::take_entry(remaining).record.version;
      range.complete_from_ms = std::max(range.complete_from_ms, get_commit_time_ms(version) + 1);
    }
    range.trimmed_sequence = std::max(range.trimmed_sequence, trim.last_sequence);
    entries.erase(0, entries.size() - remaining.size());
    if (entries.capacity() > max_idle_capacity_bytes + (16 * entries.size()))
      entries.shrink_to_fit();
  }
}

size_t Outbox::count_bytes() const {
  size_t size_bytes = 0;
  for (const Queue& queue : queues) size_bytes += queue.entries.size();
  return size_bytes;
}

Shipment Outbox::create_shipment(const Queue& queue, uint64_t resolved_time_ms,
                                 size_t max_size_bytes) const {
  Shipment shipment{{}, queue.range, last_sequence, resolved_time_ms, queue.entries};
  if (queue.entries.size() <= max_size_bytes) return shipment;
  std::string_view remaining = queue.entries;
  // The watermark would drop a record that shares its number with the last shipped one.
  do {
    shipment.last_sequence = OutboxEntry::take_entry(remaining).sequence;
  } while (!remaining.empty() && (queue.entries.size() - remaining.size() < max_size_bytes ||
                                  get_first_sequence(remaining) == shipment.last_sequence));
  shipment.entries.remove_suffix(remaining.size());
  while (!remaining.empty()) {
    const uint64_t time_ms = get_commit_time_ms(OutboxEntry::take_entry(remaining).record.version);
    shipment.resolved_time_ms = std::min(shipment.resolved_time_ms, time_ms - 1);
  }
  return shipment;
}

Outbox Outbox::split_at(std::string_view key) {
  Outbox right{.last_sequence = last_sequence};
  for (Queue& queue : std::exchange(queues, {})) {
    const KeyRange& keys = queue.range.keys;
    if (keys.end <= key || keys.start >= key) {
      (keys.end <= key ? queues : right.queues).push_back(std::move(queue));
      continue;
    }
    Queue& left_part = queues.emplace_back(queue.range);
    Queue& right_part = right.queues.emplace_back(queue.range);
    left_part.range.keys.end = right_part.range.keys.start = key;
    for (std::string_view entries = queue.entries; !entries.empty();) {
      const OutboxEntry entry = OutboxEntry::take_entry(entries);
      (entry.record.get_source_key() < key ? left_part : right_part).entries.append(entry.bytes);
    }
  }
  return right;
}

void Outbox::append_outbox(Outbox right) {
  last_sequence = std::max(last_sequence, right.last_sequence);
  for (Queue& queue : right.queues) {
    if (queues.empty() || queues.back().range.partition != queue.range.partition ||
        queues.back().range.lineage != queue.range.lineage) {
      queues.push_back(std::move(queue));
      continue;
    }
    auto& [range, entries] = queues.back();
    range.keys.end = queue.range.keys.end;
    range.trimmed_sequence = std::min(range.trimmed_sequence, queue.range.trimmed_sequence);
    range.complete_from_ms = std::max(range.complete_from_ms, queue.range.complete_from_ms);
    entries = merge_entries(entries, queue.entries);
  }
}

}  // namespace hivegraph::graph
