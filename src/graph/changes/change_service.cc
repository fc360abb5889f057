#include "graph/changes/change_service.h"

#include <algorithm>
#include <numeric>

#include "graph/bulk/bulk_service.h"
#include "kv/key_value_service.h"

namespace hivegraph::graph {
namespace {

constexpr Duration start_poll_interval = 20ms;
constexpr Duration record_poll_interval = 40ms;
constexpr Duration poll_timeout = 4s;
// A cursor from now skips the earlier changes that reach their partitions within this time.
constexpr Duration max_resolution_wait = 1500ms;
constexpr Duration max_skip_duration = 1s;
// A wait ends once it has skipped this much, because the following read skips it again.
constexpr uint64_t max_skipped_bytes = 256 * kibibyte;
constexpr size_t max_concurrent_request_count = 1024;

absl::Status convert_status(PartitionStatus status) {
  switch (status) {
    case PartitionStatus::Ready:
      return absl::OkStatus();
    case PartitionStatus::Disabled:
      return absl::NotFoundError("the change stream was stopped after cursor was created");
    case PartitionStatus::Expired:
      return absl::NotFoundError("the retention has dropped changes that follow cursor");
    case PartitionStatus::Interrupted:
      return absl::NotFoundError(
          "cursor precedes a recovery, a restore or a restart of the change stream");
    default:
      return absl::InvalidArgumentError("cursor names no position of the change stream");
  }
}

absl::Status create_partial_retention_error(const absl::Status& cause) {
  return absl::UnknownError(
      fmt::format("some shards may lack the retention, so repeat the command: {}",
                  std::string(cause.message())));
}

// Divides the keys of all sources into ranges with equally many known shards.
std::vector<KeyRange> divide_source_keys(const kv::RouteTable& routes) {
  std::vector<KeyRange> ranges;
  for (const char prefix : {key_space_prefix, kv::user_key_prefix}) {
    const KeyRange key_space = kv::get_key_space_range(prefix);
    ranges.push_back(key_space);
    const std::vector<kv::SharedRoute> known_routes = routes.list_overlapping_routes(key_space);
    const size_t stride = (known_routes.size() / max_concurrent_request_count) + 1;
    for (size_t index = stride; index < known_routes.size(); index += stride) {
      if (!known_routes[index]) continue;
      const std::string& key = known_routes[index]->descriptor.range.start;
      if (key <= ranges.back().start) continue;
      ranges.back().end = key;
      ranges.push_back({key, key_space.end});
    }
  }
  return ranges;
}

std::vector<size_t> list_part_indexes(const ChangeCursor& cursor) {
  std::vector<size_t> indexes(cursor.parts.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

void append_records(std::string bytes, ChangePage& page) {
  const auto& buffer = page.buffers.emplace_back(std::make_unique<std::string>(std::move(bytes)));
  for (ByteReader input(*buffer); !input.empty();) {
    page.records.push_back(ChangeRecord::read_record(input));
  }
}

}  // namespace

Task<ChangeService::Replies> ChangeService::send_requests(std::vector<Request> requests,
                                                          kv::RequestKind kind,
                                                          MonotonicTime deadline) {
  struct Progress {
    Replies replies;
    size_t pending_count = 0;
    Callback<Replies> on_done;
  };
  co_return co_await await_callback<Replies>([&](auto on_done) {
    const auto progress = std::make_shared<Progress>(std::vector<std::string>(requests.size()),
                                                     requests.size(), std::move(on_done));
    for (size_t index = 0; index < requests.size(); ++index) {
      context_.router.send_request(
          requests[index].key, requests[index].payload, {kind, kv::Priority::Interactive, deadline},
          [progress, index](const absl::StatusOr<std::string_view>& reply) {
            Replies& replies = progress->replies;
            if (replies.ok() && reply.ok()) (*replies)[index] = *reply;
            if (replies.ok() && !reply.ok()) replies = reply.status();
            if (--progress->pending_count == 0) progress->on_done(std::move(replies));
          });
    }
  });
}

// A reply covers the keys of its shard at that time, and each later shard of those keys inherits
// its retention or a greater one. So splits and merges cannot hide a key from this walk.
Task<absl::StatusOr<ChangeStreamStatus>> ChangeService::exchange_retention(
    ChangeRetention retention, kv::RequestKind kind, MonotonicTime deadline) {
  const std::string payload =
      format_change_message(ChangeMessageKind::Configure, ConfigureCommand{retention});
  std::vector<KeyRange> ranges = divide_source_keys(context_.router.get_routes());
  ChangeStreamStatus status{retention};
  while (!ranges.empty()) {
    std::vector<Request> requests;
    requests.reserve(ranges.size());
    for (const KeyRange& range : ranges) requests.push_back({range.start, payload});
    CO_ASSIGN_OR_RETURN(const auto replies,
                        co_await send_requests(std::move(requests), kind, deadline));
    for (size_t index = 0; index < ranges.size(); ++index) {
      auto reply = decode_trusted<ConfigureReply>(replies[index]);
      status.retention = std::max(status.retention, reply.retention);
      status.latest_time_ms = std::max(status.latest_time_ms, reply.latest_time_ms);
      ranges[index].start = std::move(reply.next_key);
    }
    std::erase_if(ranges, [](const KeyRange& range) { return range.start >= range.end; });
  }
  co_return status;
}

// Recording generations are odd, so the next one of any shard is a stop. The other shards learn the
// greatest one from their shipments and their partitions.
Task<> ChangeService::stop_range(KeyRange range, MonotonicTime deadline) {
  for (ChangeRetention stop; range.start < range.end;) {
    const bool is_write = stop != ChangeRetention{};
    std::vector<Request> request = {
        {range.start, format_change_message(ChangeMessageKind::Configure, ConfigureCommand{stop})}};
    const auto replies = co_await send_requests(
        std::move(request), is_write ? kv::RequestKind::Write : kv::RequestKind::Read, deadline);
    if (!replies.ok()) co_return;
    auto reply = decode_trusted<ConfigureReply>(replies->front());
    if (reply.retention.is_enabled() && !is_write) {
      stop = {reply.retention.generation + 1, reply.retention.revision + 1};
    } else {
      stop = {};
      range.start = std::move(reply.next_key);
    }
  }
}

Task<> ChangeService::stop_available_shards(MonotonicTime deadline) {
  const std::vector<KeyRange> ranges = divide_source_keys(context_.router.get_routes());
  co_await await_callback([&](auto on_done) {
    const auto progress =
        std::make_shared<std::pair<size_t, Callback<>>>(ranges.size(), std::move(on_done));
    for (const KeyRange& range : ranges) {
      spawn_task(stop_range(range, deadline), [progress] {
        if (--progress->first == 0) progress->second();
      });
    }
  });
}

// Every shard is read first, because any one can have lost its latest retention in a recovery.
Task<absl::Status> ChangeService::set_retention(uint64_t seconds, uint64_t max_bytes,
                                                MonotonicTime deadline) {
  const MonotonicTime read_deadline =
      seconds > 0 ? deadline : deadline - ((deadline - context_.reactor.get_time()) / 2);
  const auto old_status = co_await exchange_retention({}, kv::RequestKind::Read, read_deadline);
  if (!old_status.ok()) {
    if (seconds > 0) co_return old_status.status();
    co_await stop_available_shards(deadline);
    co_return create_partial_retention_error(old_status.status());
  }
  // A run that begins after this check finds the retention before it opens its type, and aborts.
  if (seconds > 0) {
    CO_RETURN_IF_ERROR(co_await BulkService(context_).check_no_run(
        "writes no change records; complete or abort it first", deadline));
  }
  const ChangeRetention& old = old_status->retention;
  const ChangeRetention retention{old.generation + (old.is_enabled() == (seconds > 0) ? 0 : 1),
                                  old.revision + 1, seconds, max_bytes,
                                  context_.options.change_segment_bytes};
  const auto latest = co_await exchange_retention(retention, kv::RequestKind::Write, deadline);
  absl::Status status = latest.status();
  if (status.ok() && latest->retention.is_enabled()) {
    const CursorRequest request{.includes_key_value_partition = true};
    status = (co_await locate_starts(request, deadline)).status();
  }
  // FailedPrecondition means that a concurrent call has stopped the stream, after this one.
  if (status.ok() || absl::IsFailedPrecondition(status)) co_return absl::OkStatus();
  co_return create_partial_retention_error(status);
}

Task<absl::StatusOr<ChangeStreamStatus>> ChangeService::fetch_status(MonotonicTime deadline) {
  CO_ASSIGN_OR_RETURN(ChangeStreamStatus status,
                      co_await exchange_retention({}, kv::RequestKind::Read, deadline));
  if (!status.retention.is_enabled()) co_return status;
  const CursorRequest request{.includes_key_value_partition = true};
  CO_ASSIGN_OR_RETURN(const auto replies, co_await locate_starts(request, deadline));
  status.resolved_time_ms = UINT64_MAX;
  for (const LocateReply& reply : replies) {
    status.retained_bytes += reply.retained_bytes;
    status.complete_from_ms = std::max(status.complete_from_ms, reply.complete_from_ms);
    status.resolved_time_ms = std::min(status.resolved_time_ms, reply.resolved_time_ms);
  }
  co_return status;
}

Task<absl::StatusOr<std::vector<LocateReply>>> ChangeService::locate_starts(
    CursorRequest request, MonotonicTime deadline) {
  const PartitionIndex partition_count =
      request.includes_key_value_partition ? change_partition_count : edge_partition_count;
  std::vector<LocateReply> starts(partition_count);
  while (true) {
    std::vector<Request> requests;
    for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
      const LocateReply& last = starts[partition];
      const LocateRequest locate{partition,  request.start, request.time_ms,
                                 last.epoch, last.position, last.last_segment};
      requests.push_back({get_storage_range(partition).start,
                          format_change_message(ChangeMessageKind::Locate, locate)});
    }
    CO_ASSIGN_OR_RETURN(
        const auto replies,
        co_await send_requests(std::move(requests), kv::RequestKind::Read, deadline));
    std::ranges::transform(replies, starts.begin(), decode_trusted<LocateReply>);
    const auto count_partitions = [&](PartitionStatus status) {
      return std::ranges::count(starts, status, &LocateReply::status);
    };
    if (count_partitions(PartitionStatus::Ready) == partition_count) co_return starts;
    if (count_partitions(PartitionStatus::Disabled) == partition_count) {
      co_return absl::FailedPreconditionError(
          "the cluster records no changes; set a retention with CHANGES.RETAIN");
    }
    if (count_partitions(PartitionStatus::Expired) > 0) {
      co_return absl::NotFoundError(fmt::format(
          "FROM {} precedes the retained changes, which are complete from {}", request.time_ms,
          std::ranges::max(starts, {}, &LocateReply::complete_from_ms).complete_from_ms));
    }
    if (count_partitions(PartitionStatus::Searching) > 0) continue;
    if (context_.reactor.get_time() + (2 * start_poll_interval) >= deadline) {
      co_return absl::UnavailableError(
          "some shards have not started to record changes; if this lasts, repeat CHANGES.RETAIN");
    }
    co_await sleep_for(context_.reactor, start_poll_interval);
  }
}

// A partition's end precedes the records of all writes that start later, whatever the clocks say.
// The wait for the resolved time only keeps the changes of finished writes from following it too.
Task<absl::StatusOr<std::vector<ChangeCursor>>> ChangeService::create_cursors(
    CursorRequest request, MonotonicTime deadline) {
  Reactor& reactor = context_.reactor;
  const uint64_t now_ms = reactor.get_wall_time().time_since_epoch() / 1ms;
  const MonotonicTime wait_end_time =
      reactor.get_time() + std::min(max_resolution_wait, (deadline - reactor.get_time()) / 2);
  const auto is_resolved = [&](const LocateReply& start) {
    return request.start != CursorStart::Now || start.resolved_time_ms >= now_ms;
  };
  std::vector<LocateReply> starts;
  while (true) {
    CO_ASSIGN_OR_RETURN(starts, co_await locate_starts(request, deadline));
    if (std::ranges::all_of(starts, is_resolved) || reactor.get_time() >= wait_end_time) break;
    co_await sleep_for(reactor, start_poll_interval);
  }
  std::vector<ChangeCursor> cursors(
      std::min<size_t>(request.max_cursor_count, edge_partition_count),
      {.min_time_ms = request.start == CursorStart::Time ? request.time_ms : 0});
  for (size_t index = 0; index < starts.size(); ++index) {
    cursors[index % cursors.size()].parts.push_back(
        {static_cast<PartitionIndex>(index), starts[index].epoch, starts[index].position});
  }
  co_return cursors;
}

Task<absl::StatusOr<std::vector<PartitionPage>>> ChangeService::read_partitions(
    ChangeRead read, std::vector<size_t> indexes, MonotonicTime deadline) {
  std::vector<Request> requests;
  for (const size_t index : indexes) {
    const auto& [partition, epoch, position] = read.cursor.parts[index];
    requests.push_back({get_storage_range(partition).start,
                        format_change_message(ChangeMessageKind::Read,
                                              PartitionRead{partition, epoch, position, read.limit,
                                                            read.max_size_bytes,
                                                            read.cursor.min_time_ms, read.type})});
  }
  CO_ASSIGN_OR_RETURN(const auto replies,
                      co_await send_requests(std::move(requests), kv::RequestKind::Read, deadline));
  std::vector<PartitionPage> pages;
  for (const std::string& reply : replies) {
    CO_RETURN_IF_ERROR(
        convert_status(pages.emplace_back(decode_trusted<PartitionPage>(reply)).status));
  }
  co_return pages;
}

// Each round divides what is left of the limits among the partitions that have more records.
Task<absl::StatusOr<ChangePage>> ChangeService::read_changes(ChangeRead read,
                                                             MonotonicTime deadline) {
  ChangePage page{read.cursor};
  std::vector<ChangeCursor::Part>& parts = page.next_cursor.parts;
  std::vector<uint64_t> resolved_times_ms(parts.size());
  const MonotonicTime skip_end_time = context_.reactor.get_time() + max_skip_duration;
  size_t size_bytes = 0;
  size_t last_served_index = parts.size() - 1;
  const auto is_full = [&] {
    return page.records.size() >= read.limit || size_bytes >= read.max_size_bytes;
  };
  for (std::vector<size_t> indexes = list_part_indexes(read.cursor);
       !indexes.empty() && !is_full();) {
    const auto divide = [&](uint64_t total) {
      return std::max<uint64_t>(total / indexes.size(), 1);
    };
    ChangeRead round{page.next_cursor, divide(read.limit - page.records.size()),
                     divide(read.max_size_bytes - size_bytes), read.type};
    CO_ASSIGN_OR_RETURN(auto results,
                        co_await read_partitions(std::move(round), indexes, deadline));
    auto result = results.begin();
    for (const size_t index : std::exchange(indexes, {})) {
      PartitionPage& part = *result++;
      const bool is_discarded = part.record_count > 0 && is_full();
      resolved_times_ms[index] =
          std::max(resolved_times_ms[index],
                   is_discarded ? part.initial_resolved_time_ms : part.resolved_time_ms);
      if (is_discarded) continue;
      parts[index].position = part.next_position;
      // Skipping continues only for an empty page, which a consumer takes for the end.
      const bool keeps_skipping =
          page.records.empty() && context_.reactor.get_time() < skip_end_time;
      if (part.has_more && (part.record_count > 0 || keeps_skipping)) indexes.push_back(index);
      if (part.record_count == 0) continue;
      last_served_index = index;
      size_bytes += part.records.size();
      append_records(std::move(part.records), page);
    }
  }
  page.next_cursor.resolved_time_ms =
      std::max(read.cursor.resolved_time_ms, std::ranges::min(resolved_times_ms));
  // With a small limit, the first partitions would otherwise starve the others.
  std::ranges::rotate(parts, parts.begin() + static_cast<ptrdiff_t>(last_served_index) + 1);
  std::ranges::sort(page.records, {}, &ChangeRecord::version);
  co_return page;
}

void ChangeService::record_type(std::string_view name, const kv::WriteOptions& options,
                                Callback<const absl::Status&> on_done) {
  spawn_task(
      announce_record({ChangeOperation::CreateType}, ChangeDetails{.key = name}.encode_details(),
                      options.deadline, std::string(options.origin)),
      std::move(on_done));
}

void ChangeService::record_purge(VertexId vertex, std::string_view filters,
                                 const kv::WriteOptions& options,
                                 Callback<const absl::Status&> on_done) {
  spawn_task(announce_record({.operation = ChangeOperation::Purge, .edge = {.source = vertex}},
                             ChangeDetails{.value = filters}.encode_details(), options.deadline,
                             std::string(options.origin)),
             std::move(on_done));
}

// The first shard of keys records it like a write, once. Without a retention, the caller needs only
// the shard of the record's source.
Task<absl::Status> ChangeService::announce_record(ChangeRecord record, std::string details,
                                                  kv::WriteDeadline deadline, std::string origin) {
  std::vector<Request> probe = {
      {std::string(Section(record.edge.get_forward_list()).get_start_key()),
       format_change_message(ChangeMessageKind::Configure, ConfigureCommand{})}};
  CO_ASSIGN_OR_RETURN(
      const auto replies,
      co_await send_requests(std::move(probe), kv::RequestKind::Read,
                             deadline.get_time(context_.reactor.get_time(), context_.endpoint)));
  if (!decode_trusted<ConfigureReply>(replies.front()).retention.is_enabled())
    co_return absl::OkStatus();
  std::string bytes;
  record.details = details;
  record.append_to(bytes);
  kv::KeyValueService key_values(context_.reactor, context_.endpoint, context_.router);
  const auto result = co_await await_callback<absl::StatusOr<bool>>([&](auto on_done) {
    key_values.write_value({.operation = kv::KeyValueOperation::Announce, .value = bytes},
                           {deadline, origin}, std::move(on_done));
  });
  co_return result.status();
}

std::vector<size_t> ChangeService::start_polls(const ChangeCursor& cursor) {
  const MonotonicTime now = context_.reactor.get_time();
  std::vector<size_t> indexes;
  for (size_t index = 0; index < cursor.parts.size(); ++index) {
    const ChangeCursor::Part& part = cursor.parts[index];
    Poll& poll = last_polls_.at(part.partition);
    if (poll.part != part) poll = {part};
    if (!poll.has_news && now < poll.end_time) continue;
    poll.end_time = now + record_poll_interval;
    indexes.push_back(index);
  }
  return indexes;
}

Task<> ChangeService::wait_for_changes(ChangeRead read, MonotonicTime end_time,
                                       std::function<bool()> is_cancelled) {
  Reactor& reactor = context_.reactor;
  read.limit = 0;
  for (uint64_t skipped_bytes = 0; reactor.get_time() < end_time && !is_cancelled();) {
    if (const std::vector<size_t> indexes = start_polls(read.cursor); !indexes.empty()) {
      const auto pages = co_await read_partitions(read, indexes, reactor.get_time() + poll_timeout);
      for (size_t index = 0; index < indexes.size(); ++index) {
        ChangeCursor::Part& part = read.cursor.parts[indexes[index]];
        const PartitionPage* page = pages.ok() ? &(*pages)[index] : nullptr;
        if (Poll& poll = last_polls_.at(part.partition); poll.part == part) {
          poll.has_news = page == nullptr || page->has_more || page->next_position != part.position;
        }
        if (page == nullptr) continue;
        skipped_bytes += page->next_position.offset_bytes - part.position.offset_bytes;
        part.position = page->next_position;
      }
      if (!pages.ok() || std::ranges::any_of(*pages, &PartitionPage::has_more) ||
          skipped_bytes >= max_skipped_bytes) {
        co_return;
      }
    }
    co_await sleep_for(
        reactor, std::clamp<Duration>(end_time - reactor.get_time(), 0s, record_poll_interval));
  }
}

}  // namespace hivegraph::graph
