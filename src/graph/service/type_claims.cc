#include "graph/service/type_claims.h"

#include <xxhash.h>

#include <memory>

#include "base/codec.h"
#include "graph/graph_node.h"
#include "graph/write_messages.h"

namespace hivegraph::graph {
namespace {

constexpr size_t max_concurrent_request_count = 1024;

// Sends one ClaimType command to every shard.
struct Broadcast {
  kv::Router& router;
  WriteHeader header;
  MonotonicTime deadline;
  ResultCallback<bool> on_done;  // Receives whether no shard has another name.
  size_t pending_range_count = 0;
  absl::StatusOr<bool> result = true;
};

void send_to_range(const std::shared_ptr<Broadcast>& broadcast, const KeyRange& range) {
  const auto on_reply = [broadcast,
                         end_key = range.end](const absl::StatusOr<std::string_view>& bytes) {
    const auto reply = bytes.ok() ? decode<TypeClaimReply>(*bytes) : bytes.status();
    if (!reply.ok()) {
      // A claim alone creates no type, so even its unknown outcome is a certain failure.
      broadcast->result = absl::UnavailableError(reply.status().message());
    } else if (reply->has_other_name) {
      broadcast->result = false;
    } else if (reply->next_key < end_key) {
      return send_to_range(broadcast, {reply->next_key, end_key});
    }
    if (--broadcast->pending_range_count == 0) broadcast->on_done(broadcast->result);
  };
  broadcast->router.send_request(
      range.start, view_bytes(broadcast->header),
      {kv::RequestKind::Write, kv::Priority::Interactive, broadcast->deadline}, on_reply);
}

// Divides `key_space` into ranges with equally many known shards. Equal ranges of vertex hashes
// would put all sub-partitions of a hub into one.
std::vector<std::string> select_range_boundaries(const kv::RouteTable& routes,
                                                 const KeyRange& key_space) {
  std::vector<std::string> keys;
  const std::vector<kv::SharedRoute> known_routes = routes.list_overlapping_routes(key_space);
  const size_t stride = (known_routes.size() / max_concurrent_request_count) + 1;
  for (size_t index = stride; index < known_routes.size(); index += stride) {
    if (!known_routes[index]) continue;
    const std::string& key = known_routes[index]->descriptor.range.start;
    if (key > (keys.empty() ? key_space.start : keys.back())) keys.push_back(key);
  }
  return keys;
}

void start_broadcast(Broadcast parameters) {
  const auto broadcast = std::make_shared<Broadcast>(std::move(parameters));
  const KeyRange key_space = kv::get_key_space_range(key_space_prefix);
  const auto boundaries = select_range_boundaries(broadcast->router.get_routes(), key_space);
  broadcast->pending_range_count = boundaries.size() + 1;
  std::string start_key = key_space.start;
  for (const std::string& key : boundaries) {
    send_to_range(broadcast, {std::exchange(start_key, key), key});
  }
  send_to_range(broadcast, {start_key, key_space.end});
}

}  // namespace

// The comparison comes first. A shard that has lost its record would otherwise take the new name,
// and then refuse the one whose edges the other shards hold.
void claim_type_in_all_shards(kv::Router& router, EdgeType type, std::string_view name,
                              MonotonicTime deadline, ResultCallback<bool> on_done) {
  WriteHeader header{
      .step = WriteStep::ClaimType, .type = type, .version = XXH64(name.data(), name.size(), 0)};
  auto on_compared = [&router, header, deadline,
                      on_done = std::move(on_done)](const absl::StatusOr<bool>& is_free) mutable {
    if (!is_free.value_or(false)) return on_done(is_free);
    header.is_add = 1;
    start_broadcast({router, header, deadline, std::move(on_done)});
  };
  start_broadcast({router, header, deadline, std::move(on_compared)});
}

}  // namespace hivegraph::graph
