#include "graph/bulk/shard_pass.h"

#include <absl/container/flat_hash_set.h>

#include "graph/bulk/bulk_client.h"
#include "graph/bulk/row_batch.h"
#include "runtime/core_scheduler.h"

namespace hivegraph::graph {
namespace {

using kv::RowVisit;
using storage::RowFamily;

// A request ends once it has collected this much to write, or has visited this many rows.
constexpr size_t max_written_bytes = 256 * kibibyte;
constexpr size_t max_visited_row_count = size_t{256} * 1024;
// Seeking past a list costs about as much as visiting this many of its rows.
constexpr size_t max_ignored_row_count = 32;
// Lookups yield the reactor after this many.
constexpr size_t lookup_group_size = 256;

Link get_row_link(std::string_view key) { return load_suffix(&key[section_key_size_bytes]); }

// The writes that finish forward lists, in the order in which they must apply.
struct ListChanges {
  void add_duplicate(uint64_t source_hash, Link link) {
    reverse_deletions.add_link(Direction::In, hash_vertex(link.neighbor),
                               {link.time_ms, invert_vertex_hash(source_hash)});
    forward_deletions.add_link(Direction::Out, source_hash, link);
    ++duplicate_count;
  }
  // Moves the duplicates out of `links`, which descend, and sorts the others as an index does.
  void remove_duplicates(uint64_t source_hash, std::vector<Link>& links) {
    std::ranges::sort(links, [](Link left, Link right) {
      return std::tie(right.neighbor, left.time_ms) < std::tie(left.neighbor, right.time_ms);
    });
    size_t count = 0;
    for (const Link link : links) {
      if (count > 0 && links[count - 1].neighbor == link.neighbor) {
        add_duplicate(source_hash, link);
      } else {
        links[count++] = link;
      }
    }
    links.resize(count);
  }
  size_t get_size_bytes() const {
    return index_entries.get_bytes().size() + reverse_deletions.get_bytes().size();
  }

  RowBatchBuilder index_entries;
  RowBatchBuilder reverse_deletions;
  RowBatchBuilder forward_deletions;
  uint64_t edge_count = 0;
  uint64_t duplicate_count = 0;
};

// Receives the packed rows of one type in a range, and finishes its short forward lists.
class ListFinisher {
 public:
  ListFinisher(const GraphOptions& options, KeyRange range, StepReply& reply)
      : options_(options), range_(std::move(range)), reply_(reply) {}

  // Call it before the first row of each section of any type. Returns whether it needs the rows.
  bool start_section(const Section& section, bool has_type) {
    const bool follows_index = section_ == section.get_sibling(SectionKind::Index);
    finish_list();
    section_ = section;
    if (!has_type || section.get_kind() != SectionKind::Forward) return false;
    has_index_ = follows_index;
    return is_list_undivided(range_, section) || report_long_list();
  }
  // Returns whether it needs the following links of the section.
  bool add_link(Link link) {
    links_.push_back(link);
    return links_.size() <= get_max_short_list_size(options_) || report_long_list();
  }
  void finish_list() {
    if (links_.empty()) return;
    const uint64_t source_hash = section_.get_vertex_hash();
    const size_t min_indexed_count = options_.min_indexed_link_count;
    if (has_index_ || links_.size() >= min_indexed_count || has_duplicates()) {
      changes.remove_duplicates(source_hash, links_);
    }
    // A list with a part of its index, from an interrupted step, needs the rest.
    if (has_index_ || links_.size() >= min_indexed_count) {
      for (const Link link : links_)
        changes.index_entries.add_row(RowKind::Index, source_hash, link);
    }
    changes.edge_count += links_.size();
    links_.clear();
  }

  ListChanges changes;

 private:
  bool report_long_list() {
    reply_.long_list_hashes.push_back(section_.get_vertex_hash());
    links_.clear();
    return false;
  }
  bool has_duplicates() {
    if (links_.size() == 1) return false;
    targets_.erase(targets_.begin(), targets_.end());
    return !std::ranges::all_of(links_,
                                [&](Link link) { return targets_.insert(link.neighbor).second; });
  }

  const GraphOptions& options_;
  const KeyRange range_;
  StepReply& reply_;
  Section section_ = Section::from_key("");
  bool has_index_ = false;
  std::vector<Link> links_;
  absl::flat_hash_set<VertexId> targets_;
};

// One request. Each of its waits is dropped, which destroys it, if the replica stops serving.
class ShardPass {
 public:
  ShardPass(ShardState& state, ReactorContext& context, SplitPolicy& split_policy,
            const Lifetime& lifetime, const kv::Request& request)
      : state_(state),
        context_(context),
        split_policy_(split_policy),
        lifetime_(lifetime),
        key_(request.key),
        payload_(request.payload),
        responder_(request.responder),
        deadline_(request.deadline) {}

  static Task<> serve_request(ShardPass pass) {
    const absl::StatusOr<std::string> reply = co_await pass.execute_request();
    kv::Shard& shard = pass.state_.shard;
    reply.ok() ? shard.send_reply(pass.responder_, *reply)
               : shard.send_error(pass.responder_, reply.status());
  }

 private:
  Task<absl::StatusOr<std::string>> execute_request() {
    const BulkMessageKind kind = get_bulk_message_kind(payload_);
    if (kind == BulkMessageKind::LookUpIndex) {
      co_return encode(co_await look_up_index(parse_bulk_message<IndexRequest>(payload_)));
    }
    if (kind == BulkMessageKind::FinishLongList) {
      const auto request = parse_bulk_message<LongListRequest>(payload_);
      CO_RETURN_IF_ERROR(set_fence(request.type, request.fence));
      co_return co_await finish_long_list(request.source_hash, request.oldest);
    }
    const auto request = parse_bulk_message<PassRequest>(payload_);
    StepReply reply = describe_shard(state_, request.type);
    reply.next_key = std::min(reply.next_key, request.end_key);
    if (request.kind == PassKind::FindEdge) {
      type_ = request.type;
      co_await find_edge(reply);
      co_return encode(reply);
    }
    CO_RETURN_IF_ERROR(set_fence(request.type, request.fence));
    if (request.kind == PassKind::FinishLists) CO_RETURN_IF_ERROR(co_await finish_lists(reply));
    if (request.kind == PassKind::Purge) CO_RETURN_IF_ERROR(co_await purge_rows(reply));
    if (request.kind == PassKind::MoveProperties) {
      CO_RETURN_IF_ERROR(co_await move_properties(reply));
    }
    co_return encode(reply);
  }

  absl::Status set_fence(EdgeType type, const BulkFence& fence) {
    type_ = type;
    fence_ = fence;
    return state_.bulk.check_fence(type, fence);
  }

  // The rows of the change stream have a kind that no section has.
  bool has_type(const Section& section) const {
    return section.get_type() == type_ && section.get_kind() <= SectionKind::Reverse;
  }

  template <typename T>
  Task<T> await_while_serving(Task<T> task) {
    co_return co_await await_callback<T>([&](auto on_done) {
      spawn_task(std::move(task), lifetime_.guard_callback(std::move(on_done)));
    });
  }

  Task<> wait_for_load() {
    co_await await_callback(
        [&](auto on_loaded) { state_.shard.defer_write(0, std::move(on_loaded)); });
  }

  // Calls `read` for each index below `count`, and again after a load while it returns false.
  Task<> read_each(size_t count, absl::FunctionRef<bool(size_t)> read) {
    Reactor& reactor = context_.reactor;
    for (size_t index = 0; index < count;) {
      const MonotonicTime now = reactor.get_time();
      const MonotonicTime resume_time =
          reactor.get_scheduler().get_resume_time(WorkClass::Bulk, now);
      co_await await_callback([&](auto on_due) {
        run_after(reactor, std::max(resume_time, now) - now,
                  lifetime_.guard_callback(std::move(on_due)));
      });
      const size_t end = std::min(index + lookup_group_size, count);
      while (true) {
        const Duration start_time = reactor.read_thread_cpu_time();
        while (index < end && read(index)) ++index;
        reactor.get_scheduler().add_usage(WorkClass::Bulk,
                                          reactor.read_thread_cpu_time() - start_time);
        if (index == end) break;
        co_await wait_for_load();
      }
    }
  }

  // Visits the rows of `family` from the request's key to `end_key`.
  Task<> scan_rows(RowFamily family, const std::string& end_key, kv::RowVisitor visit) {
    co_await await_callback<kv::ScanResult>([&](auto on_scanned) {
      state_.shard.scan_keys({.range = {key_, end_key},
                              .visit_row = std::move(visit),
                              .visited_family = family,
                              .responder = responder_,
                              .deadline = deadline_},
                             std::move(on_scanned));
    });
  }

  // Scans packed rows up to `end_key`. It passes each section to `start_section`, and its links to
  // `add_link` for as long as both return true. It lowers `end_key` to the start of a list once it
  // has visited many rows or `is_full` returns true. It notes the type's lists that are not short.
  Task<> scan_lists(std::string& end_key, auto start_section, auto add_link, auto is_full) {
    const size_t candidate_count =
        std::min<size_t>(max_ignored_row_count, state_.options.split_link_count);
    Section section = Section::from_key("");
    bool is_needed = false;
    size_t row_count = 0;
    size_t ignored_count = 0;
    size_t section_row_count = 0;
    co_await scan_rows(RowFamily::Packed, end_key, [&](std::string_view key, std::string_view) {
      ++row_count;
      if (std::memcmp(key.data(), section.get_start_key().data(), section_key_size_bytes) != 0) {
        const Section previous = std::exchange(section, Section::from_key(key));
        const Section first = section.get_sibling(SectionKind::Index);
        if (row_count > 1 && first != previous.get_sibling(SectionKind::Index) &&
            (row_count > max_visited_row_count || is_full())) {
          end_key = first.get_start_key();
          return RowVisit::Stop;
        }
        is_needed = start_section(section);
        ignored_count = section_row_count = 0;
      }
      if (++section_row_count == candidate_count && has_type(section)) {
        split_candidates_.push_back(section);
      }
      is_needed = is_needed && add_link(get_row_link(key));
      return is_needed || ++ignored_count < max_ignored_row_count ? RowVisit::Continue
                                                                  : RowVisit::SkipPrefix;
    });
  }

  // Takes the task's arguments by value, because it can outlive this object.
  static Task<absl::Status> send_rows(BulkClient client, RowsCommand command, std::string batch) {
    command.batch = batch;
    co_return co_await client.write_rows(command);
  }
  Task<absl::Status> write_rows(const RowBatchBuilder& rows, bool is_deletion) {
    if (rows.empty()) co_return absl::OkStatus();
    co_return co_await await_while_serving(send_rows(BulkClient(context_, deadline_),
                                                     {type_, fence_, is_deletion},
                                                     std::string(rows.get_bytes())));
  }
  Task<absl::Status> write_changes(const ListChanges& changes) {
    CO_RETURN_IF_ERROR(co_await write_rows(changes.index_entries, /*is_deletion=*/false));
    CO_RETURN_IF_ERROR(co_await write_rows(changes.reverse_deletions, /*is_deletion=*/true));
    co_return co_await write_rows(changes.forward_deletions, /*is_deletion=*/true);
  }

  Task<> find_edge(StepReply& reply) {
    const auto start_section = [&](const Section& section) {
      reply.has_edges |= has_type(section);
      return false;
    };
    co_await scan_lists(
        reply.next_key, start_section, [](Link) { return false; }, [&] { return reply.has_edges; });
  }

  Task<absl::Status> finish_lists(StepReply& reply) {
    ListFinisher finisher(state_.options, {key_, reply.next_key}, reply);
    co_await scan_lists(
        reply.next_key,
        [&](const Section& section) { return finisher.start_section(section, has_type(section)); },
        [&](Link link) { return finisher.add_link(link); },
        [&] { return finisher.changes.get_size_bytes() >= max_written_bytes; });
    finisher.finish_list();
    co_await read_each(split_candidates_.size(), [&](size_t index) {
      const Section& section = split_candidates_[index];
      const auto link_count = SectionRows(state_.shard.get_rows(), section).estimate_link_count();
      if (link_count > state_.options.split_link_count) split_policy_.add_candidate(section);
      return link_count.has_value();
    });
    reply.edge_count = finisher.changes.edge_count;
    reply.duplicate_count = finisher.changes.duplicate_count;
    co_return co_await write_changes(finisher.changes);
  }

  // Pages go from the oldest link up, so a target's first index entry is its final one.
  Task<absl::StatusOr<std::string>> finish_long_list(uint64_t source_hash, Link oldest) {
    const Section section(source_hash, type_, SectionKind::Forward);
    const size_t page_size = get_max_short_list_size(state_.options);
    std::vector<Link> links;
    co_await read_each(1, [&](size_t) {
      return SectionRows(state_.shard.get_rows(), section)
          .read_links({.oldest = oldest}, ScanOrder::Ascending, page_size, links);
    });
    const std::optional<Link> newest =
        links.size() == page_size
            ? links.back()
            : section.parse_position_key(state_.shard.get_descriptor().range.start);
    ListChanges changes;
    changes.remove_duplicates(source_hash, links);
    IndexRequest lookup{type_, source_hash};
    for (const Link link : links) lookup.targets.push_back(link.neighbor);
    CO_ASSIGN_OR_RETURN(const auto times_ms, co_await await_while_serving(fetch_index_times(
                                                 BulkClient(context_, deadline_), lookup)));
    for (size_t index = 0; index < links.size(); ++index) {
      if (times_ms[index].value_or(links[index].time_ms) != links[index].time_ms) {
        changes.add_duplicate(source_hash, links[index]);
        continue;
      }
      ++changes.edge_count;
      if (!times_ms[index])
        changes.index_entries.add_row(RowKind::Index, source_hash, links[index]);
    }
    CO_RETURN_IF_ERROR(co_await write_changes(changes));
    co_return encode(LongListReply{newest ? std::optional(get_successor(*newest)) : std::nullopt,
                                   changes.edge_count, changes.duplicate_count});
  }

  using IndexTimes = std::vector<std::optional<uint64_t>>;

  static Task<absl::StatusOr<IndexTimes>> fetch_index_times(BulkClient client,
                                                            IndexRequest request) {
    const Section index(request.source_hash, request.type, SectionKind::Index);
    IndexTimes times_ms;
    for (std::vector<VertexId>& targets = request.targets; !targets.empty();) {
      const std::string key(get_row_key(index, {.neighbor = targets.front()}).view());
      CO_ASSIGN_OR_RETURN(const IndexTimes part, co_await client.call_shard<IndexTimes>(
                                                     key, BulkMessageKind::LookUpIndex, request));
      times_ms.insert(times_ms.end(), part.begin(), part.end());
      targets.erase(targets.begin(), targets.begin() + std::ssize(part));
    }
    co_return times_ms;
  }

  Task<IndexTimes> look_up_index(IndexRequest request) {
    const Section index(request.source_hash, request.type, SectionKind::Index);
    const std::string& end_key = state_.shard.get_descriptor().range.end;
    const auto end = std::ranges::partition_point(request.targets, [&](VertexId target) {
      return get_row_key(index, {.neighbor = target}).view() < end_key;
    });
    IndexTimes times_ms(end - request.targets.begin());
    std::vector<Link> entries;
    co_await read_each(times_ms.size(), [&](size_t target_index) {
      const Link position{.neighbor = request.targets[target_index]};
      entries.clear();
      const bool is_loaded =
          SectionRows(state_.shard.get_rows(), index)
              .read_links({position, position}, ScanOrder::Descending, 1, entries);
      if (!entries.empty()) times_ms[target_index] = entries.front().time_ms;
      return is_loaded;
    });
    co_return times_ms;
  }

  // Collects the rows of the type in `family` up to `end_key`, which it lowers if they are many.
  Task<> collect_rows(RowFamily family, std::string& end_key, auto add_row) {
    size_t row_count = 0;
    size_t size_bytes = 0;
    co_await scan_rows(family, end_key, [&](std::string_view key, std::string_view value) {
      const Section section = Section::from_key(key);
      // The rows of the change stream have other keys than positions.
      if (section.get_kind() > SectionKind::Reverse) return RowVisit::SkipPrefix;
      if (++row_count > max_visited_row_count || size_bytes >= max_written_bytes) {
        end_key = key.substr(0, position_key_size_bytes);
        return RowVisit::Stop;
      }
      if (!has_type(section)) return RowVisit::SkipPrefix;
      size_bytes += add_row(section, get_row_link(key), value);
      return RowVisit::Continue;
    });
  }

  // The duplicates are gone, so staged properties belong to the edge exactly if their link exists.
  Task<absl::Status> move_properties(StepReply& reply) {
    if (!state_.property_types.contains(type_)) co_return absl::OkStatus();
    std::vector<std::tuple<Section, Link, std::string>> staged_rows;
    co_await collect_rows(RowFamily::General, reply.next_key,
                          [&](const Section& section, Link link, std::string_view value) -> size_t {
                            if (section.get_kind() != SectionKind::Forward) return 0;
                            staged_rows.emplace_back(section, link, value);
                            return link_size_bytes + value.size();
                          });
    RowBatchBuilder puts;
    RowBatchBuilder deletions;
    co_await read_each(staged_rows.size(), [&](size_t index) {
      const auto& [section, link, value] = staged_rows[index];
      const std::optional<bool> has_link =
          SectionRows(state_.shard.get_rows(), section).has_links({link, link});
      if (!has_link) return false;
      if (*has_link) puts.add_properties(section.get_vertex_hash(), link, value);
      deletions.add_row(RowKind::StagedProperties, section.get_vertex_hash(), link);
      return true;
    });
    CO_RETURN_IF_ERROR(co_await write_rows(puts, /*is_deletion=*/false));
    co_return co_await write_rows(deletions, /*is_deletion=*/true);
  }

  // The second scan can end earlier than the first, whose further rows are then gone already.
  Task<absl::Status> purge_rows(StepReply& reply) {
    RowBatchBuilder deletions;
    for (const RowFamily family : {RowFamily::Packed, RowFamily::General}) {
      const bool is_packed = family == RowFamily::Packed;
      co_await collect_rows(family, reply.next_key, [&](const Section& section, Link link, auto) {
        RowKind kind = RowKind::Reverse;
        if (section.get_kind() == SectionKind::Index) {
          kind = is_packed ? RowKind::Index : RowKind::Properties;
        } else if (section.get_kind() == SectionKind::Forward) {
          kind = is_packed ? RowKind::Forward : RowKind::StagedProperties;
        }
        deletions.add_row(kind, section.get_vertex_hash(), link);
        return link_size_bytes;
      });
    }
    co_return co_await write_rows(deletions, /*is_deletion=*/true);
  }

  ShardState& state_;
  ReactorContext& context_;
  SplitPolicy& split_policy_;
  const Lifetime& lifetime_;
  std::string key_;
  std::string payload_;
  kv::Responder responder_;
  MonotonicTime deadline_;
  EdgeType type_{};
  BulkFence fence_;
  std::vector<Section> split_candidates_;
};

}  // namespace

StepReply describe_shard(const ShardState& state, EdgeType type) {
  const auto has_type = [type](const Intent* intent) { return intent->edge.type == type; };
  return {.next_key = state.shard.get_descriptor().range.end,
          .has_intents = std::ranges::any_of(state.intents.list_intents(), has_type),
          .needs_repair = state.loss_set.needs_repair() || state.shard.has_unrecorded_loss(),
          .records_changes = state.changes.get_retention().is_enabled()};
}

void start_shard_pass(ShardState& state, ReactorContext& context, SplitPolicy& split_policy,
                      const Lifetime& lifetime, const kv::Request& request) {
  spawn_task(ShardPass::serve_request({state, context, split_policy, lifetime, request}));
}

}  // namespace hivegraph::graph
