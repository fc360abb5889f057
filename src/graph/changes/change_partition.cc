#include "graph/changes/change_partition.h"

#include <algorithm>
#include <numeric>

#include "base/mix_bits.h"
#include "graph/changes/outbox.h"

namespace hivegraph::graph {
namespace {

// A segment that fills slowly is stored after this time, so that it can expire.
constexpr Duration max_open_segment_age = 5s;
// Several times the interval at which the age advances.
constexpr Duration max_age_step = 2s;
// A record is dropped at most twice this time after it has expired.
constexpr Duration max_grace_period = 15s;
constexpr uint64_t max_deletions_per_command = 1024;
// Bounds the time that a read takes on its reactor if it skips most records.
constexpr size_t max_scanned_bytes = mebibyte;
constexpr uint64_t max_read_ahead_segment_count = 8;
constexpr size_t typical_record_size_bytes = 40;
constexpr size_t typical_segment_size_bytes = 32 * kibibyte;

bool is_selected(const PartitionRead& read, const ChangeRecord& record) {
  return get_commit_time_ms(record.version) >= read.min_time_ms &&
         (!read.type || !is_edge_operation(record.operation) || record.edge.type == *read.type);
}

// Adds the selected ones of `records` to `page`. Returns false if it has stopped before their end.
bool copy_records(const PartitionRead& read, std::string_view records, PartitionPage& page) {
  for (ByteReader input(records); !input.empty();) {
    const std::string_view remaining = input.get_remaining();
    const ChangeRecord record = ChangeRecord::read_record(input);
    if (!input.ok()) {
      page.status = PartitionStatus::Invalid;
      return false;
    }
    const size_t size_bytes = remaining.size() - input.get_remaining().size();
    if (is_selected(read, record)) {
      if (page.record_count == read.max_record_count || page.records.size() >= read.max_size_bytes)
        return false;
      page.records.append(remaining.substr(0, size_bytes));
      ++page.record_count;
    }
    page.next_position.offset_bytes += size_bytes;
  }
  return true;
}

}  // namespace

PartitionPosition ChangePartition::get_end() const {
  return {state_.open_segment, state_.open_header.offset_bytes + state_.open_records.size()};
}

void ChangePartition::start_recording(uint64_t epoch, ClusterTime now) {
  stop_recording();
  state_.epoch = epoch;
  state_.sources[get_source_range(state_.index).start] = {.update_time = now};
}

void ChangePartition::stop_recording() {
  drop_all_records();
  state_.sources.clear();
  state_.complete_from_ms = state_.open_header.max_time_ms = 0;
}

void ChangePartition::start_epoch(uint64_t cause) {
  state_.epoch = mix_bits(mix_bits(state_.epoch) + cause + 1);
  drop_all_records();
}

void ChangePartition::drop_all_records() {
  state_.start = state_.next_start = state_.unexpired_start = get_end();
  state_.open_records = std::string();
  state_.open_header.offset_bytes = state_.start.offset_bytes;
  state_.open_header.resolved_time_ms = 0;
  state_.complete_from_ms = std::max(state_.complete_from_ms, state_.open_header.max_time_ms + 1);
}

std::pair<ChangePartition::Sources::iterator, ChangePartition::Sources::iterator>
ChangePartition::divide_sources(const KeyRange& keys) {
  Sources& sources = state_.sources;
  const auto add_boundary = [&](const std::string& key) {
    const Source source = std::prev(sources.upper_bound(key))->second;
    sources.try_emplace(key, source);
  };
  add_boundary(keys.start);
  if (keys.end < get_source_range(state_.index).end) add_boundary(keys.end);
  return {sources.lower_bound(keys.start), sources.lower_bound(keys.end)};
}

// The shipment continues what the partition has if it is of the same history, and if the outbox has
// trimmed only what the partition holds. Otherwise one of the two has lost writes. A delayed
// shipment of a superseded history then starts an epoch too, and so does the next one of the
// current history, which ends cursors needlessly but never hides a gap.
void ChangePartition::adopt_lineage(const SourceRange& range, Source& source) {
  if (source.lineage == range.lineage && source.last_sequence >= range.trimmed_sequence) return;
  // No cursor exists before each source has shipped.
  if (source.lineage) start_epoch(range.lineage);
  source = {range.lineage, range.trimmed_sequence};
  state_.complete_from_ms = std::max(state_.complete_from_ms, range.complete_from_ms);
}

void ChangePartition::apply_shipment(const Shipment& shipment, size_t segment_size_bytes,
                                     ClusterTime now, storage::MutationBatch& batch) {
  advance_age(now, batch);
  const auto [first, end] = divide_sources(shipment.range.keys);
  uint64_t max_watermark = 0;
  for (auto source = first; source != end; ++source) {
    adopt_lineage(shipment.range, source->second);
    max_watermark = std::max(max_watermark, source->second.last_sequence);
  }
  const auto is_duplicate = [&](const OutboxEntry& entry) {
    if (entry.sequence > max_watermark) return false;
    const auto next_source = state_.sources.upper_bound(entry.record.get_source_key());
    return next_source == state_.sources.begin() ||
           entry.sequence <= std::prev(next_source)->second.last_sequence;
  };
  SegmentHeader& header = state_.open_header;
  for (std::string_view entries = shipment.entries; !entries.empty();) {
    const OutboxEntry entry = OutboxEntry::take_entry(entries);
    if (is_duplicate(entry)) continue;
    if (state_.open_records.empty()) {
      state_.first_append_age = state_.age;
      header.resolved_time_ms = compute_resolved_time_ms();
    }
    state_.open_records.append(entry.get_record_bytes());
    header.max_time_ms = std::max(header.max_time_ms, get_commit_time_ms(entry.record.version));
    header.last_append_age = state_.age;
    if (state_.open_records.size() >= segment_size_bytes) close_segment(batch);
  }

  std::optional<Source> previous;
  for (auto element = first;
       element != state_.sources.end() && element->first < shipment.range.keys.end;) {
    Source& source = element->second;
    source.last_sequence = std::max(source.last_sequence, shipment.last_sequence);
    source.resolved_time_ms = std::max(source.resolved_time_ms, shipment.resolved_time_ms);
    source.update_time = now;
    // The boundary of a merged shard goes.
    element = std::exchange(previous, source) == source ? state_.sources.erase(element)
                                                        : std::next(element);
  }
}

void ChangePartition::advance_age(ClusterTime now, storage::MutationBatch& batch) {
  state_.age +=
      std::clamp<Duration>(now - std::exchange(state_.age_update_time, now), 0s, max_age_step);
  if (!state_.open_records.empty() &&
      state_.age - state_.first_append_age >= max_open_segment_age) {
    close_segment(batch);
  }
}

void ChangePartition::close_segment(storage::MutationBatch& batch) {
  const std::string row = std::string(view_bytes(state_.open_header)).append(state_.open_records);
  batch.put_row(storage::RowFamily::General, get_segment_key(state_.index, state_.open_segment),
                row);
  state_.open_header.offset_bytes = get_end().offset_bytes;
  ++state_.open_segment;
  state_.open_records = std::string();
}

void ChangePartition::expire_records(const ExpireCommand& command, storage::MutationBatch& batch) {
  if (command.position.segment > state_.unexpired_start.segment &&
      command.position.segment <= state_.open_segment) {
    state_.unexpired_start = command.position;
    state_.complete_from_ms = std::max(state_.complete_from_ms, command.max_time_ms + 1);
  }
  for (uint64_t count = 0; count < max_deletions_per_command && has_dropped_rows(); ++count) {
    batch.delete_row(storage::RowFamily::General,
                     get_segment_key(state_.index, state_.first_stored_segment++));
  }
}

void ChangePartition::drop_expired_records(const ChangeRetention& retention) {
  const Duration grace_period =
      std::min<Duration>(std::chrono::seconds(retention.seconds), max_grace_period);
  if (state_.age - state_.next_start_age >= grace_period ||
      state_.unexpired_start.offset_bytes - state_.next_start.offset_bytes >
          retention.get_grace_bytes()) {
    state_.start = std::exchange(state_.next_start, state_.unexpired_start);
    state_.next_start_age = state_.age;
  }
  const auto is_too_large = [&] {
    return get_end().offset_bytes - state_.start.offset_bytes >
           retention.get_partition_limit_bytes();
  };
  if (is_too_large()) state_.start = std::exchange(state_.next_start, state_.unexpired_start);
  if (is_too_large()) state_.start = state_.unexpired_start;
}

uint64_t ChangePartition::compute_resolved_time_ms() const {
  uint64_t time_ms = UINT64_MAX;
  for (const auto& [key, source] : state_.sources) {
    time_ms = std::min(time_ms, source.resolved_time_ms);
  }
  return time_ms;
}

std::optional<ChangePartition::Segment> ChangePartition::load_segment(
    uint64_t number, storage::RowReader& rows) const {
  if (number == state_.open_segment) return Segment{state_.open_header, state_.open_records};
  const std::optional<std::string_view> row = rows.find_row(get_segment_key(state_.index, number));
  if (!row) return std::nullopt;
  // Only a recovery loses rows, and it starts an epoch before any read.
  HIVEGRAPH_CHECK(row->size() > sizeof(SegmentHeader), "partition {} lacks segment {}",
                  state_.index, number);
  return Segment{load_value<SegmentHeader>(row->data()), row->substr(sizeof(SegmentHeader))};
}

std::optional<LocateReply> ChangePartition::locate_start(const LocateRequest& request,
                                                         storage::RowReader& rows) const {
  const auto has_shipped = [](const auto& element) { return element.second.lineage.has_value(); };
  if (!std::ranges::all_of(state_.sources, has_shipped))
    return LocateReply{PartitionStatus::Starting};
  LocateReply reply{PartitionStatus::Ready,
                    state_.epoch,
                    request.start == CursorStart::Now ? get_end() : state_.unexpired_start,
                    compute_resolved_time_ms(),
                    state_.complete_from_ms,
                    get_end().offset_bytes - state_.start.offset_bytes};
  if (request.start != CursorStart::Time) return reply;
  if (request.time_ms < state_.complete_from_ms) {
    reply.status = PartitionStatus::Expired;
    return reply;
  }
  reply.last_segment = state_.open_segment;
  if (request.epoch == state_.epoch && request.position.segment <= state_.open_segment) {
    if (request.position.segment > reply.position.segment) reply.position = request.position;
    reply.last_segment = std::min(reply.last_segment, request.last_segment);
  }
  // Skips the segments whose records are all earlier. A miss ends this part of the search, because
  // the cache need not hold all of its rows together.
  while (reply.position.segment < reply.last_segment) {
    const uint64_t middle = std::midpoint(reply.position.segment, reply.last_segment);
    const std::optional<Segment> segment = load_segment(middle, rows);
    if (!segment)
      return reply.status == PartitionStatus::Searching ? std::optional(reply) : std::nullopt;
    reply.status = PartitionStatus::Searching;
    if (segment->header.max_time_ms < request.time_ms) {
      reply.position = {middle + 1, segment->get_end_offset()};
    } else {
      reply.last_segment = middle;
    }
  }
  reply.status = PartitionStatus::Ready;
  return reply;
}

PartitionStatus ChangePartition::validate_position(const PartitionRead& read) const {
  if (read.epoch != state_.epoch) return PartitionStatus::Interrupted;
  if (read.position.offset_bytes < state_.start.offset_bytes) return PartitionStatus::Expired;
  return read.position.segment > state_.open_segment ? PartitionStatus::Invalid
                                                     : PartitionStatus::Ready;
}

// The miss of `segment` comes last, because the blocked read waits for the last load.
void ChangePartition::start_later_loads(uint64_t segment, size_t size_bytes,
                                        storage::RowReader& rows) const {
  const uint64_t count = std::min({size_bytes / typical_segment_size_bytes,
                                   max_read_ahead_segment_count, state_.open_segment - segment});
  for (uint64_t later = segment + count; later > segment; --later) load_segment(later, rows);
  if (count > 0) load_segment(segment, rows);
}

std::optional<PartitionPage> ChangePartition::read_page(const PartitionRead& read,
                                                        storage::RowReader& rows) const {
  PartitionPage page{validate_position(read), read.position, /*has_more=*/true};
  if (page.status != PartitionStatus::Ready) return page;
  PartitionPosition& position = page.next_position;
  // A position at the end of a dropped segment needs none of its records.
  position.segment = std::max(position.segment, state_.start.segment);
  const auto count_scanned_bytes = [&] {
    return position.offset_bytes - read.position.offset_bytes;
  };
  while (page.has_more && count_scanned_bytes() < max_scanned_bytes) {
    const std::optional<Segment> segment = load_segment(position.segment, rows);
    if (!segment) {
      start_later_loads(position.segment, read.max_record_count * typical_record_size_bytes, rows);
      if (count_scanned_bytes() == 0) return std::nullopt;
      break;
    }
    const uint64_t skipped_bytes = position.offset_bytes - segment->header.offset_bytes;
    if (skipped_bytes > segment->records.size()) return PartitionPage{PartitionStatus::Invalid};
    page.resolved_time_ms = segment->header.resolved_time_ms;
    if (count_scanned_bytes() == 0) page.initial_resolved_time_ms = page.resolved_time_ms;
    if (!copy_records(read, segment->records.substr(skipped_bytes), page)) break;
    page.has_more = position.segment < state_.open_segment;
    if (page.has_more) ++position.segment;
  }
  if (!page.has_more) page.resolved_time_ms = compute_resolved_time_ms();
  return page;
}

}  // namespace hivegraph::graph
