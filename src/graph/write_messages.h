// The write requests of the edge protocol, and their replies. A change needs a new peer protocol
// version. The leader logs each request as a command of shard/commands.h.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/types.h"
#include "graph/conditions.h"
#include "graph/layout/keys.h"
#include "kv/routing/route_table.h"

namespace hivegraph::graph {

enum class WriteStep : uint8_t {
  Begin,    // At the index entry: decides the write and, if it changes the edge, logs an intent.
  Prepare,  // At a forward link that is not in the shard of the index entry: logs an intent.
  Commit,   // At the reverse link: the commit point.
  Query,    // At the reverse link: reports the outcome of an expired write.
  Confirm,  // Finalizes the intents of a version as committed.
  Abort,    // Finalizes the intent of a version as not committed, and undoes its change.
  // Finalizes the intent of a restore that was Refused, and undoes its change. The repair succeeds.
  CancelRestore,
  // Finalizes the intent of an expired repair whose forward link may be unprepared. Its change
  // stays, because an earlier leader can have acknowledged it, but a waiting sender must repeat the
  // repair.
  ExpireRepair,
  // Ends the loss whose ID is `version`. The reply is empty.
  EndRepair,
  // Compares the name that the shard has for `type` with the one whose hash is `version`. With
  // `is_add`, also records it if there is none. The reply is an encoded TypeClaimReply.
  ClaimType,
  // At the reverse link: refuses the write unless it has committed. It ends a conditional intent
  // whose check is unknown, and follows a Refused prepare, because an earlier one can have been
  // admitted before the forward link's shard lost writes.
  Veto,
  // Finalizes the intent of a client's write that the reverse link has Refused, and undoes it.
  Refuse,
};

inline constexpr WriteStep last_write_step = WriteStep::Refuse;

struct TypeClaimReply {
  bool has_other_name = false;
  std::string next_key;  // The end of the shard.
};

// Returns the section whose shard executes `step` when it is sent as a request.
constexpr SectionKind get_step_section(WriteStep step) {
  if (step == WriteStep::Begin) return SectionKind::Index;
  const bool is_reverse =
      step == WriteStep::Commit || step == WriteStep::Query || step == WriteStep::Veto;
  return is_reverse ? SectionKind::Reverse : SectionKind::Forward;
}

// The reply to a write is kv::Request::is_retry, as one byte, and an outcome for each edge.
enum class Outcome : uint8_t {
  Pending,     // Not in replies: the write has an intent.
  Applied,     // By this request or by a duplicate of it.
  Unchanged,   // The edge or link was in the requested state.
  Aborted,     // The write has expired and did not commit.
  Expired,     // This request was not applied, and any record of a duplicate is gone.
  Busy,        // Not applied: the edge has an intent, or a queried write has not expired.
  Stalled,     // Not applied: the shard of a link does not answer, or memory is short.
  WrongShard,  // Not applied: the sender's route for this edge is stale.
  // Not applied: a copy of the edge has an unrepaired loss, or the reverse link of a restore is
  // absent. After a Prepare, Commit or Veto, no duplicate applies either.
  Refused,
  // The write has expired and its reverse link is not in the requested state, but the range of that
  // link can have committed the write and lost it.
  Lost,
  // Like Unchanged for an expired write, but the range can have lost the link's earlier change.
  UnchangedAfterLoss,
  // Not applied, and no duplicate will be: a condition is false. See make_rejection().
  FirstRejection = 32,
  LastRejection = FirstRejection + edge_condition_index,
};

inline Outcome make_rejection(size_t condition_index) {
  return static_cast<Outcome>(static_cast<size_t>(Outcome::FirstRejection) + condition_index);
}

// Returns the index of the false condition, or nullopt if `outcome` is no rejection.
inline std::optional<size_t> parse_rejection(Outcome outcome) {
  if (outcome < Outcome::FirstRejection) return std::nullopt;
  return static_cast<size_t>(outcome) - static_cast<size_t>(Outcome::FirstRejection);
}

struct WriteHeader {
  WriteStep step{};
  uint8_t is_add : 1 = 0;
  uint8_t is_repair : 1 = 0;  // For Begin, `is_add` then says whether the reverse link was seen.
  uint8_t has_properties : 1 = 0;
  uint8_t is_restore : 1 = 0;  // See IntentRecord.
  // The add or removal of a repair. Such a removal applies only to an edge with its record's time.
  uint8_t overrides_loss : 1 = 0;
  uint8_t has_origin : 1 = 0;      // Only a Begin can have one.
  uint8_t has_conditions : 1 = 0;  // Only for a Begin of one edge.
  uint8_t is_veto : 1 = 0;         // A Prepare that is Refused unless a duplicate has applied.
  EdgeType type{};
  uint32_t edge_count = 0;
  // For Begin, `sender` and `version` + EdgeRecord::ordinal are the request ID of an edge.
  uint64_t sender = 0;
  uint64_t version = 0;
  ClusterTime expiry;

  // A range with an unrepaired loss refuses no write of a repair.
  bool is_client_write() const { return is_repair == 0 && is_restore == 0 && overrides_loss == 0; }
};

struct EdgeRecord {
  VertexId source{};
  VertexId target{};
  uint64_t time_ms : 48 = 0;
  uint64_t ordinal : 16 = 0;

  EdgeId get_edge(EdgeType type) const { return {type, source, target}; }
  Link get_forward_link() const { return {time_ms, target}; }
  Link get_reverse_link() const { return {time_ms, source}; }
  Key get_key(EdgeType type, SectionKind kind) const {
    return get_edge_key(get_edge(type), time_ms, kind);
  }
};

// A view of a header, its edge records, the origin after its 8-bit size, the conditions as a
// string, and the properties. The header says whether there is an origin, and whether there are
// conditions.
class WriteCommand {
 public:
  explicit WriteCommand(std::string_view bytes)
      : header_(load_value<WriteHeader>(bytes.data())), body_(bytes.substr(sizeof(WriteHeader))) {
    HIVEGRAPH_CHECK(header_.step <= last_write_step, "unknown write step {}",
                    static_cast<int>(header_.step));
  }

  const WriteHeader& get_header() const { return header_; }
  EdgeRecord get_record(size_t index) const {
    return load_value<EdgeRecord>(&body_[index * sizeof(EdgeRecord)]);
  }
  std::string_view get_origin() const {
    const std::string_view suffix = get_suffix();
    return header_.has_origin != 0 ? suffix.substr(1, static_cast<uint8_t>(suffix.front())) : "";
  }
  std::string_view get_conditions() const {
    return header_.has_conditions != 0 ? ByteReader(skip_origin()).read_string() : "";
  }
  std::string_view get_properties() const {
    ByteReader suffix(skip_origin());
    if (header_.has_conditions != 0) suffix.read_string();
    return suffix.get_remaining();
  }

 private:
  std::string_view get_suffix() const {
    return body_.substr(header_.edge_count * sizeof(EdgeRecord));
  }
  std::string_view skip_origin() const {
    return get_suffix().substr(header_.has_origin + get_origin().size());
  }

  WriteHeader header_;
  std::string_view body_;
};

// Groups `elements`, in order, by the shard to which `routes` assign `get_key(element)`.
template <typename Elements, typename GetKey>
auto group_by_shard(const kv::RouteTable& routes, const Elements& elements, GetKey get_key) {
  absl::btree_map<ShardId, std::vector<typename Elements::value_type>> groups;
  for (const auto& element : elements) {
    groups[routes.find_target(get_key(element).view()).shard].push_back(element);
  }
  return groups;
}

}  // namespace hivegraph::graph
