#include "cluster/recovery/source_reader.h"

#include "cluster/message_types.h"
#include "cluster/recovery/detached_entries.h"
#include "kv/persistence/replica_extractor.h"
#include "storage/key_ranges.h"

namespace hivegraph::cluster {
namespace {

// Needs no cluster version: it is sent only to a node that has answered the survey of survivors.
constexpr PeerMethod<SourceReader::RowRequest, kv::SuppliedRows> supply_method{
    message_types::supply_damaged_rows, 10min};
constexpr size_t max_response_size_bytes = 8 * mebibyte;
// The rows are held in memory. The lists with further damage come whole from other replicas.
constexpr size_t max_supplied_size_bytes = 64 * mebibyte;

// The result is disjoint and in key order.
std::vector<KeyRange> list_damaged_ranges(const storage::Engine& engine, const KeyRange& range) {
  std::vector<KeyRange> intact_ranges = {range};
  for (const KeyRange& damaged : engine.get_damaged_ranges()) {
    storage::subtract_range(intact_ranges, damaged);
  }
  std::vector<KeyRange> damaged_ranges = {range};
  for (const KeyRange& intact : intact_ranges) storage::subtract_range(damaged_ranges, intact);
  return damaged_ranges;
}

}  // namespace

SourceReader::SourceReader(NodeContext& context, PeerClient& peer_client, NodeFiles& node_files,
                           ReactorStores& stores, Executor& executor)
    : context_(context),
      peer_client_(peer_client),
      node_files_(node_files),
      stores_(stores),
      executor_(executor) {
  peer_client.set_handler(supply_method, [this](NodeId, RowRequest request) {
    return supply_rows(std::move(request));
  });
}

ResultTask<kv::RetiredStore> SourceReader::open_retired_store(std::string path) {
  if (!open_paths_.insert(path).second) {
    co_return absl::AlreadyExistsError(fmt::format("another `shard recover` is reading {}", path));
  }
  using Result = absl::StatusOr<kv::RetiredStore>;
  Result store = co_await run_job(executor_, context_.reactor, [&]() -> Result {
    // Opening a missing engine would create one.
    RETURN_IF_ERROR(node_files_.file_system.list_directory(path + "/engine").status());
    ASSIGN_OR_RETURN(const std::shared_ptr<storage::Engine> engine,
                     context_.options.open_engine(path + "/engine"));
    return kv::read_retired_replicas(context_.runtime, engine, get_retired_log_options(path),
                                     path + "/changes");
  });
  if (!store.ok()) open_paths_.erase(path);
  co_return store;
}

storage::LogOptions SourceReader::get_retired_log_options(const std::string& path) const {
  storage::LogOptions log_options = context_.options.log;
  log_options.directory = path + "/log";
  return log_options;
}

Task<> SourceReader::close_retired_store(std::string path, kv::RetiredStore store) {
  co_await run_job(executor_, context_.reactor, [&store] {
    const kv::RetiredStore closed_store = std::move(store);
    return std::monostate();
  });
  open_paths_.erase(path);
}

Task<kv::RetiredStore> SourceReader::read_current_store(const ReplaySource& source) {
  const size_t index = get_reactor_index(source.lane, context_.runtime.get_reactor_count());
  co_await switch_to(context_.runtime.get_reactor(index));
  kv::RetiredStore store =
      co_await stores_.node_store.get_store(index).create_replica_snapshot(source.range);
  co_await switch_to(context_.reactor);
  co_return store;
}

ResultTask<std::vector<kv::LoggedEntry>> SourceReader::fetch_logs(const ReplaySource& source) {
  std::vector<kv::LoggedEntry> entries;
  for (const auto& [shard, node] : source.log_locations) {
    // Most entries are on every node. Of each, a copy that knows its previous term stays.
    const auto add_entry = [&entries, sorted_count = entries.size()](kv::LoggedEntry logged) {
      const std::span sorted_entries(entries.data(), sorted_count);
      const auto copy =
          std::ranges::lower_bound(sorted_entries, logged.get_key(), {}, &kv::LoggedEntry::get_key);
      if (copy == sorted_entries.end() || copy->get_key() != logged.get_key()) {
        entries.push_back(std::move(logged));
      } else if (copy->previous_term == 0) {
        copy->previous_term = logged.previous_term;
      }
    };
    const kv::EntryKey previous_key{
        shard, source.first_log_indexes.contains(shard) ? source.first_log_indexes.at(shard) : 0};
    CO_RETURN_IF_ERROR(co_await fetch_entries(peer_client_, node, previous_key, add_entry));
    std::ranges::sort(entries, {}, &kv::LoggedEntry::get_key);
  }
  co_return entries;
}

ResultTask<std::vector<kv::SuppliedRows>> SourceReader::fetch_damaged_rows(
    const kv::RetiredStore& store, const std::vector<ReplaySource>& other_sources) {
  const kv::ReplicaExtractor extractor(context_.reactor, executor_, context_.options.store, store);
  std::vector<kv::SuppliedRows> supplied_rows;
  size_t size_bytes = 0;
  for (const kv::ReplayOrigin& origin : extractor.list_origins()) {
    CO_RETURN_IF_ERROR(co_await extractor.find_damage(origin.descriptor.range));
    RowRequest request{origin, list_damaged_ranges(*store.engine, origin.descriptor.range)};
    // A source can supply only later positions than its own, so none asks an earlier element.
    for (auto next = other_sources.begin(); next != other_sources.end() &&
                                            !request.ranges.empty() &&
                                            size_bytes < max_supplied_size_bytes;) {
      request.source = *next;
      request.other_sources.assign(std::next(next), other_sources.end());
      // The source keeps its store open while it asks the others.
      std::erase_if(request.other_sources, [&](const ReplaySource& other) {
        return !other.range.overlaps(next->range) ||
               (other.node == next->node && other.retired_store == next->retired_store);
      });
      CO_ASSIGN_OR_RETURN(kv::SuppliedRows rows,
                          co_await peer_client_.call_peer(next->node, supply_method, request));
      for (const KeyRange& range : rows.ranges) storage::subtract_range(request.ranges, range);
      const size_t response_size_bytes = encode(rows).size();
      if (response_size_bytes < max_response_size_bytes) ++next;
      size_bytes += response_size_bytes;
      supplied_rows.push_back(std::move(rows));
    }
  }
  co_return supplied_rows;
}

ResultTask<kv::SuppliedRows> SourceReader::supply_rows(RowRequest request) {
  const std::string& path = request.source.retired_store;
  kv::RetiredStore store;
  if (path.empty()) {
    store = co_await read_current_store(request.source);
  } else {
    CO_ASSIGN_OR_RETURN(store, co_await open_retired_store(path));
  }
  absl::StatusOr<kv::SuppliedRows> rows = co_await reproduce_rows(request, store);
  co_await close_retired_store(path, std::move(store));
  co_return rows;
}

ResultTask<kv::SuppliedRows> SourceReader::reproduce_rows(const RowRequest& request,
                                                          kv::RetiredStore& store) {
  CO_ASSIGN_OR_RETURN(auto entries, co_await fetch_logs(request.source));
  co_await run_job(executor_, context_.reactor, [&] {
    store = store.select_replicas(request.source.range, std::move(entries));
    return std::monostate();
  });
  CO_ASSIGN_OR_RETURN(const auto supplied_rows,
                      co_await fetch_damaged_rows(store, request.other_sources));
  const kv::ReplicaExtractor extractor(context_.reactor, executor_, context_.options.store, store);
  co_return co_await extractor.reproduce_rows(request.target, request.ranges, supplied_rows,
                                              max_response_size_bytes);
}

}  // namespace hivegraph::cluster
