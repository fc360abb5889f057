// The subcommands of CLUSTER by which Redis Cluster clients discover the nodes. Every node appears
// as a primary without replicas. Slots are only hints, so no command is ever redirected.
#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include <boost/crc.hpp>

#include "base/address.h"
#include "graph/vertex_routes.h"
#include "server/commands/commands.h"
#include "server/services.h"

namespace hivegraph::server {
namespace {

using graph::SlotRange;

struct Member {
  std::string id;
  HostAndPort address;  // Its advertised client address.
  uint16_t peer_port = 0;
  bool is_live = false;
  std::vector<SlotRange> slots;
};

struct Topology {
  NodeId local_node{};
  absl::btree_map<NodeId, Member> members;
  std::vector<SlotRange> slots;

  uint32_t count_available_slots() const {
    uint32_t count = 0;
    for (const SlotRange& range : slots) {
      if (range.is_available) count += range.last_slot - range.first_slot + 1;
    }
    return count;
  }
};

// Some clients require the 40 hexadecimal digits of Redis.
std::string format_node_id(NodeId node) { return fmt::format("{:040x}", format_as(node)); }

rpc::Endpoint& get_endpoint(const Services& services) {
  return services.node.get_endpoint(services.reactor.get_index());
}

// Redis hashes the text inside the first pair of braces, unless it is empty.
uint32_t compute_key_slot(std::string_view key) {
  const size_t start = key.find('{');
  const size_t end = key.find('}', start);
  if (end != std::string_view::npos && end > start + 1)
    key = key.substr(start + 1, end - start - 1);
  boost::crc_optimal<16, 0x1021> crc;  // CRC-16/XMODEM.
  crc.process_bytes(key.data(), key.size());
  return crc.checksum() % graph::slot_count;
}

// The members are copied first, because the view can change while the slots are listed.
Task<Topology> read_topology(const Services& services) {
  rpc::Endpoint& endpoint = get_endpoint(services);
  Topology topology{.local_node = endpoint.get_local_address().node};
  for (const cluster::NodeRecord& node : services.get_view().nodes) {
    const std::optional<HostAndPort> address = split_address(node.client_address);
    if (node.state == cluster::NodeState::Removed || !address) continue;
    topology.members[node.id] = {
        .id = format_node_id(node.id),
        .address = *address,
        .peer_port = split_address(node.peer_address).value_or(HostAndPort{}).port,
        .is_live = node.id == topology.local_node || !endpoint.is_peer_down(node.id)};
  }
  // A removed node, or one whose view does not have it yet, reports no slot.
  if (!topology.members.contains(topology.local_node)) co_return topology;
  const auto is_live = [&topology](NodeId node) {
    const auto member = topology.members.find(node);
    return member != topology.members.end() && member->second.is_live;
  };
  topology.slots = co_await graph::list_slot_ranges(
      services.reactor, services.node.get_router(services.reactor.get_index()), is_live,
      topology.local_node);
  for (const SlotRange& range : topology.slots) topology.members[range.node].slots.push_back(range);
  co_return topology;
}

void write_slots(ReplyWriter& writer, const Topology& topology) {
  writer.write_array_header(topology.slots.size());
  for (const SlotRange& range : topology.slots) {
    const Member& member = topology.members.at(range.node);
    writer.write_array_header(3);
    writer.write_integer(range.first_slot);
    writer.write_integer(range.last_slot);
    writer.write_array_header(3);
    writer.write_bulk_string(member.address.host);
    writer.write_integer(member.address.port);
    writer.write_bulk_string(member.id);
  }
}

void write_shards(ReplyWriter& writer, const Topology& topology) {
  writer.write_array_header(topology.members.size());
  for (const auto& [node, member] : topology.members) {
    writer.write_map_header(2);
    writer.write_bulk_string("slots");
    writer.write_array_header(2 * member.slots.size());
    for (const SlotRange& range : member.slots) {
      writer.write_integer(range.first_slot);
      writer.write_integer(range.last_slot);
    }
    writer.write_bulk_string("nodes");
    writer.write_array_header(1);
    writer.write_map_header(7);
    const char* host = member.address.host.c_str();
    for (const char* text : {"id", member.id.c_str(), "endpoint", host, "ip", host, "role",
                             "master", "health", member.is_live ? "online" : "fail", "port"}) {
      writer.write_bulk_string(text);
    }
    writer.write_integer(member.address.port);  // A node has one client port, with or without TLS.
    writer.write_bulk_string("replication-offset");
    writer.write_integer(0);
  }
}

void write_nodes(ReplyWriter& writer, const Topology& topology) {
  std::string text;
  for (const auto& [node, member] : topology.members) {
    text += fmt::format("{} {}:{}@{} {}master{} - 0 0 0 {}connected", member.id,
                        member.address.host, member.address.port, member.peer_port,
                        node == topology.local_node ? "myself," : "", member.is_live ? "" : ",fail",
                        member.is_live ? "" : "dis");
    for (const SlotRange& range : member.slots) {
      text += fmt::format(" {}", range.first_slot);
      if (range.last_slot != range.first_slot) text += fmt::format("-{}", range.last_slot);
    }
    text += '\n';
  }
  writer.write_bulk_string(text);
}

// A client that reads `fail` sends nothing, so one unavailable shard must not cause it.
void write_info(ReplyWriter& writer, const Topology& topology) {
  const uint32_t available_count = topology.count_available_slots();
  const auto has_slots = [](const auto& entry) { return !entry.second.slots.empty(); };
  writer.write_bulk_string(
      fmt::format("cluster_state:{}\r\ncluster_slots_assigned:{}\r\ncluster_slots_ok:{}\r\n"
                  "cluster_slots_pfail:0\r\ncluster_slots_fail:{}\r\ncluster_known_nodes:{}\r\n"
                  "cluster_size:{}\r\ncluster_current_epoch:0\r\ncluster_my_epoch:0\r\n",
                  available_count == 0 ? "fail" : "ok", graph::slot_count, available_count,
                  graph::slot_count - available_count, topology.members.size(),
                  std::ranges::count_if(topology.members, has_slots)));
}

using TopologyWriter = void (*)(ReplyWriter&, const Topology&);

void reply_with_topology(Request& request, ArgumentReader& arguments, TopologyWriter write_reply) {
  if (!arguments.empty()) return arguments.reject_option();
  if (!require_cluster(request)) return;
  spawn_task(
      read_topology(request.get_services()), [&request, write_reply](const Topology& topology) {
        // An isolated node would claim every slot, and draw the clients away from the majority.
        if (write_reply != write_info && topology.count_available_slots() == 0) {
          return request.fail(ErrorKind::Unavailable, "this node reaches the majority of no shard");
        }
        request.complete([&](ReplyWriter& writer) { write_reply(writer, topology); });
      });
}

}  // namespace

void describe_cluster(Request& request, ArgumentReader& arguments) {
  if (arguments.consume_keyword("SLOTS")) {
    reply_with_topology(request, arguments, write_slots);
  } else if (arguments.consume_keyword("SHARDS")) {
    reply_with_topology(request, arguments, write_shards);
  } else if (arguments.consume_keyword("NODES")) {
    reply_with_topology(request, arguments, write_nodes);
  } else if (arguments.consume_keyword("INFO")) {
    reply_with_topology(request, arguments, write_info);
  } else if (arguments.consume_keyword("MYID")) {
    if (!arguments.empty()) return arguments.reject_option();
    request.complete_with_string(
        format_node_id(get_endpoint(request.get_services()).get_local_address().node));
  } else if (arguments.consume_keyword("KEYSLOT")) {
    const uint32_t slot = compute_key_slot(arguments.read_string("key"));
    if (arguments.ok())
      request.complete([slot](ReplyWriter& writer) { writer.write_integer(slot); });
  } else {
    reject_subcommand(arguments);
  }
}

}  // namespace hivegraph::server
