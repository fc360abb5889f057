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

void start_broadcast(Broadcast parameters) {
  const auto broadcast = std::make_shared<Broadcast>(std::move(parameters));
  const KeyRange key_space = kv::get_key_space_range(key_space_prefix);
  broadcast->pending_range_count = std::clamp<size_t>(
      broadcast->router.get_routes().get_interval_count(), 1, max_concurrent_request_count);
  std::string start_key = key_space.start;
  for (const std::string& key : get_initial_split_keys(broadcast->pending_range_count)) {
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
