#include "rpc/transport.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "base/logging.h"
#include "simulated_runtime/simulation.h"

namespace hivegraph::rpc {
namespace {

using simulation::SimulatedRuntime;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr MessageType member_type{16};
constexpr MessageType open_type{48};
constexpr ClusterId test_cluster_id = 77;

struct ReceivedMessage {
  Address source;
  size_t reactor_index = 0;
  std::string payload;
};

// Echoes calls and records everything else.
struct TestNode {
  std::string get_address() const { return machine.host + ":7000"; }
  Endpoint& get_endpoint(size_t index = 0) const { return transport->get_endpoint(index); }

  void restart_process() {
    if (runtime && !runtime->get_stop_reason()) runtime->crash();
    transport.reset();
    runtime.reset();
    runtime = std::make_unique<SimulatedRuntime>(machine, reactor_count);
    TransportOptions options{
        .node = id,
        .cluster_id = cluster_id,
        .listen_address = get_address(),
        .peer_secret = secret,
        .supported_versions = supported_versions,
        .get_log_progress = [this] { return log; },
        .peer_records = peer_records,
        .generation = generation,
        .is_removed = [this](NodeId node) { return node == removed_node; },
        .on_store_old = [this](NodeId peer, OldStoreEvidence) { objecting_peers.push_back(peer); },
        .on_store_confirmed = [this](NodeId peer) { confirming_peers.push_back(peer); },
        .max_send_queue_size_bytes = mebibyte,
        .max_unaggregated_peer_count = max_unaggregated_peer_count};
    transport = create_transport(*runtime, std::move(options)).value();
    get_endpoint().add_peer_listener([this](NodeId, PeerEvent event) { events.push_back(event); });
    for (size_t index = 0; index < reactor_count; ++index) set_handlers(index);
  }

  void set_handlers(size_t index) {
    for (const MessageType type : {member_type, open_type}) {
      get_endpoint(index).set_message_handler(type, [this, index](Address source, auto payload) {
        messages.push_back({source, index, std::string(payload)});
      });
      get_endpoint(index).set_call_handler(type, [](Address, auto request, CallResponder respond) {
        if (request == "fail") return respond(absl::NotFoundError("reason"));
        if (request != "ignore") respond(std::string(request));
      });
    }
  }

  simulation::Machine& machine;
  NodeId id{};
  size_t reactor_count = 1;
  ClusterId cluster_id = test_cluster_id;
  std::string secret = "secret";
  VersionRange supported_versions;
  size_t max_unaggregated_peer_count = 8;
  LogProgress log;
  std::vector<PeerRecord> peer_records;
  uint64_t generation = 0;
  NodeId removed_node{};
  std::unique_ptr<SimulatedRuntime> runtime;
  std::unique_ptr<Transport> transport;

  std::vector<ReceivedMessage> messages;
  std::vector<PeerEvent> events;
  std::vector<NodeId> objecting_peers;
  std::vector<NodeId> confirming_peers;
};

class TransportTest : public testing::TestWithParam<int> {
 protected:
  TransportTest() {
    set_log_level(LogLevel::Error);
    for (TestNode& node : nodes) restart_node(node);
  }

  TestNode& add_node(size_t reactor_count) {
    const size_t number = nodes.size() + 1;
    return nodes.emplace_back(simulation.add_machine(fmt::format("node{}", number)), NodeId{number},
                              reactor_count);
  }

  void restart_node(TestNode& node) {
    if (GetParam() % 2 == 0) node.max_unaggregated_peer_count = 0;
    node.restart_process();
    for (const TestNode& peer : nodes)
      node.transport->set_peer_address(peer.id, peer.get_address());
  }

  void watch_all_peers() {
    for (const TestNode& node : nodes) {
      for (const TestNode& peer : nodes) node.get_endpoint().watch_peer(peer.id);
    }
    simulation.run_for(1s);
  }

  void watch_second_node() {
    first.get_endpoint().watch_peer(second.id);
    simulation.run_for(1s);
  }

  absl::StatusOr<std::string> call_second_node(const std::string& request,
                                               MessageType type = open_type,
                                               Channel channel = Channel::Default) {
    std::optional<absl::StatusOr<std::string>> result;
    first.get_endpoint(1).call({second.id, Lane{2}}, type, request, 5s, channel,
                               [&](const auto& response) { result.emplace(response); });
    EXPECT_FALSE(result);
    EXPECT_TRUE(simulation.run_until([&] { return result.has_value(); }));
    return result.value();
  }

  absl::StatusOr<PeerIdentity> identify_peer(const std::string& address) {
    std::optional<absl::StatusOr<PeerIdentity>> result;
    first.transport->identify_peer(address, first.runtime->get_reactor(1),
                                   [&](const auto& identity) { result = identity; });
    EXPECT_TRUE(simulation.run_until([&] { return result.has_value(); }, 5s));
    return result.value();
  }

  // Each payload is a number that increases over the whole test.
  void send_random_messages(uint64_t message_count) {
    for (uint64_t index = 0; index < message_count; ++index) {
      const TestNode& source = nodes[simulation.draw_below(nodes.size())];
      const Address destination{nodes[simulation.draw_below(nodes.size())].id,
                                static_cast<Lane>(simulation.draw_below(12))};
      source.get_endpoint(simulation.draw_below(source.reactor_count))
          .send_message(destination, member_type, view_bytes(++last_sequence));
      if (simulation.draw_boolean(0.2)) simulation.run_for(simulation.draw_delay({0us, 300us}));
    }
  }

  // Returns the number of received messages.
  size_t expect_ordered_delivery() const {
    size_t message_count = 0;
    for (const TestNode& node : nodes) {
      std::map<std::pair<Address, size_t>, uint64_t> last_sequences;
      for (const ReceivedMessage& message : node.messages) {
        const auto sequence = load_value<uint64_t>(message.payload.data());
        uint64_t& previous = last_sequences[{message.source, message.reactor_index}];
        EXPECT_LT(std::exchange(previous, sequence), sequence);
      }
      message_count += node.messages.size();
    }
    return message_count;
  }

  void expect_events_on_both_nodes(const std::vector<PeerEvent>& expected) const {
    EXPECT_EQ(first.events, expected);
    EXPECT_EQ(second.events, expected);
  }

  simulation::Simulation simulation{static_cast<uint64_t>(GetParam())};
  std::deque<TestNode> nodes;
  TestNode& first = add_node(/*reactor_count=*/2);
  TestNode& second = add_node(/*reactor_count=*/3);
  TestNode& third = add_node(/*reactor_count=*/1);
  uint64_t last_sequence = 0;
};

TEST_P(TransportTest, DeliversEveryMessageInOrderWhenNodesConnectAtOnce) {
  send_random_messages(3000);
  simulation.run_for(1s);
  EXPECT_EQ(expect_ordered_delivery(), 3000);
  expect_events_on_both_nodes({});
}

TEST_P(TransportTest, KeepsOrderAcrossResetsAndRecovers) {
  for (int round = 0; round < 30; ++round) {
    send_random_messages(simulation.draw_below(200));
    simulation.get_network().reset_connections("node2", round % 2 == 0 ? "node1" : "node3");
    simulation.run_for(simulation.draw_delay({0ms, 150ms}));
  }
  simulation.run_for(500ms);
  const size_t earlier_count = expect_ordered_delivery();
  send_random_messages(500);
  simulation.run_for(100ms);
  EXPECT_EQ(expect_ordered_delivery(), earlier_count + 500);
}

TEST_P(TransportTest, RoutesByLaneAndReportsSource) {
  second.get_endpoint(2).send_message({first.id, Lane{5}}, member_type, "");
  simulation.run_for(100ms);
  ASSERT_EQ(first.messages.size(), 1);
  EXPECT_EQ(first.messages[0].source, (Address{second.id, Lane{2}}));
  EXPECT_EQ(first.messages[0].reactor_index, 1);
}

TEST_P(TransportTest, AggregatedMessagesKeepTheirSources) {
  watch_second_node();
  for (size_t index = 0; index < second.reactor_count; ++index) {
    Endpoint& endpoint = second.get_endpoint(index);
    *endpoint.allocate_message({first.id, Lane{1}}, member_type, 1) = 'x';
    simulation.run_for(100ms);
    ASSERT_EQ(first.messages.size(), index + 1);
    EXPECT_EQ(first.messages[index].source, endpoint.get_local_address());
    EXPECT_EQ(first.messages[index].reactor_index, 1);
    EXPECT_EQ(first.messages[index].payload, "x");
  }
}

TEST_P(TransportTest, SendsFewerBatchesOnASlowNetwork) {
  simulation.get_network().set_delay({1ms, 1ms});
  watch_second_node();
  for (int index = 0; index < 2000; ++index) {
    first.get_endpoint().send_message({second.id, Lane{0}}, member_type, "");
    simulation.run_for(100us);
  }
  simulation.run_for(20ms);
  EXPECT_EQ(second.messages.size(), 2000);
  EXPECT_LT(first.transport->get_statistics().sent_batch_count, 450);
}

TEST_P(TransportTest, CallReturnsResponseErrorOrTimeout) {
  EXPECT_EQ(call_second_node("echo").value(), "echo");
  EXPECT_EQ(call_second_node("fail").status(), absl::NotFoundError("reason"));
  EXPECT_TRUE(absl::IsUnavailable(call_second_node("ignore").status()));
  expect_events_on_both_nodes({});
}

TEST_P(TransportTest, BulkCallCarriesLargestPayload) {
  const std::string request(max_message_size_bytes, 'x');
  EXPECT_TRUE(call_second_node(request, open_type, Channel::Bulk).value() == request);
  EXPECT_TRUE(absl::IsInvalidArgument(call_second_node(request + "x").status()));
}

TEST_P(TransportTest, ReportsCrashAtOnceAndRestartSoon) {
  watch_second_node();
  second.runtime->crash();
  simulation.run_for(10ms);
  EXPECT_THAT(first.events, ElementsAre(PeerEvent::Down));
  EXPECT_TRUE(absl::IsUnavailable(call_second_node("echo").status()));
  simulation.run_for(30s);
  restart_node(second);
  simulation.run_for(150ms);
  EXPECT_THAT(first.events, ElementsAre(PeerEvent::Down, PeerEvent::Up));
}

TEST_P(TransportTest, BothNodesSeeOneWayPartition) {
  watch_second_node();
  simulation.get_network().set_link_blocked("node1", "node2", true);
  simulation.run_for(1200ms);
  expect_events_on_both_nodes({PeerEvent::Down});
  simulation.run_for(10s);
  simulation.get_network().heal_partitions();
  simulation.run_for(1500ms);
  expect_events_on_both_nodes({PeerEvent::Down, PeerEvent::Up});
}

TEST_P(TransportTest, DetectsPausedPeerAfterSendingOnQuietSession) {
  ASSERT_TRUE(call_second_node("echo").ok());
  simulation.run_for(40s);
  second.runtime->pause();
  first.get_endpoint(1).send_message({second.id}, member_type, "");
  simulation.run_for(1300ms);
  EXPECT_THAT(first.events, ElementsAre(PeerEvent::Down));
}

TEST_P(TransportTest, SharedPauseIsNotSilence) {
  watch_all_peers();
  for (const TestNode& node : nodes) node.runtime->pause();
  simulation.run_for(20s);
  for (const TestNode& node : nodes) node.runtime->resume();
  simulation.run_for(30s);
  expect_events_on_both_nodes({});
}

TEST_P(TransportTest, ClosesIdleSessionWithoutEvents) {
  ASSERT_TRUE(call_second_node("echo").ok());
  EXPECT_EQ(first.transport->get_statistics().connected_peer_count, 1);
  simulation.run_for(62s);
  EXPECT_EQ(first.transport->get_statistics().connected_peer_count, 0);
  EXPECT_TRUE(call_second_node("echo").ok());
  expect_events_on_both_nodes({});
}

TEST_P(TransportTest, MessageDuringIdleCloseIsDeliveredOrReportedLost) {
  ASSERT_TRUE(call_second_node("echo").ok());
  ASSERT_TRUE(simulation.run_until(
      [&] { return second.transport->get_statistics().connected_peer_count == 0; }, 70s));
  first.get_endpoint().send_message({second.id}, member_type, "");
  simulation.run_for(500ms);
  EXPECT_TRUE(second.messages.size() == 1 || !first.events.empty());
  EXPECT_FALSE(first.get_endpoint().is_peer_down(second.id));
}

TEST_P(TransportTest, SendQueueOverflowResetsSession) {
  watch_second_node();
  for (int index = 0; index < 3; ++index) {
    first.get_endpoint().send_message({second.id}, member_type, std::string(mebibyte, 'x'));
  }
  simulation.run_for(500ms);
  expect_events_on_both_nodes({PeerEvent::Down, PeerEvent::Up});
}

TEST_P(TransportTest, MessagesAboveTheOrdinarySizeDoNotOverflowTheSendQueue) {
  watch_second_node();
  for (const size_t size_bytes : {max_ordinary_message_size_bytes + 1, kibibyte}) {
    first.get_endpoint().send_message({second.id}, member_type, std::string(size_bytes, 'x'));
  }
  simulation.run_for(500ms);
  expect_events_on_both_nodes({});
  EXPECT_EQ(second.messages.size(), 2);
}

TEST_P(TransportTest, StalledLogShowsAsDownUntilItProgresses) {
  watch_second_node();
  second.log.end_position = 1;
  simulation.run_for(1800ms);
  EXPECT_THAT(first.events, IsEmpty());
  simulation.run_for(400ms);
  EXPECT_THAT(first.events, ElementsAre(PeerEvent::Down));
  simulation.run_for(10s);
  second.log.durable_position = 1;
  simulation.run_for(300ms);
  expect_events_on_both_nodes({PeerEvent::Down, PeerEvent::Up});
}

TEST_P(TransportTest, PersistentlySlowLogsStopDisconnecting) {
  watch_all_peers();
  for (uint64_t position = 0; position < 10; ++position) {
    if (position == 4) first.events.clear();
    for (TestNode& node : nodes) node.log = {position, position + 1};
    simulation.run_for(5s);
  }
  EXPECT_THAT(first.events, IsEmpty());
  EXPECT_TRUE(call_second_node("echo").ok());
}

TEST_P(TransportTest, OldStoreIsReportedAndIsolated) {
  watch_second_node();
  second.log = {100, 100};
  ASSERT_TRUE(call_second_node("echo").ok());
  second.runtime->crash();
  simulation.run_for(10ms);
  first.peer_records = first.transport->get_peer_records();
  restart_node(first);

  second.log = {99, 99};
  second.confirming_peers.clear();
  restart_node(second);
  second.get_endpoint().send_message({first.id}, open_type, "");
  watch_second_node();
  EXPECT_FALSE(call_second_node("echo").ok());
  EXPECT_THAT(first.messages, IsEmpty());
  EXPECT_THAT(second.objecting_peers, ElementsAre(first.id));
  EXPECT_THAT(second.confirming_peers, IsEmpty());

  second.log = {100, 100};
  restart_node(second);
  simulation.run_for(200ms);
  EXPECT_TRUE(call_second_node("echo").ok());
  EXPECT_THAT(second.confirming_peers, ElementsAre(first.id));
}

TEST_P(TransportTest, OldStoreConnectsInALaterGenerationOnly) {
  watch_second_node();
  second.log = {100, 100};
  ASSERT_TRUE(call_second_node("echo").ok());
  second.log = {50, 50};
  second.generation = 1;
  restart_node(second);
  simulation.run_for(1s);
  EXPECT_TRUE(call_second_node("echo").ok());
  EXPECT_THAT(second.objecting_peers, IsEmpty());

  second.log = {200, 200};
  second.generation = 0;
  restart_node(second);
  simulation.run_for(1s);
  EXPECT_FALSE(call_second_node("echo").ok());
  EXPECT_THAT(second.objecting_peers, ElementsAre(first.id));
}

TEST_P(TransportTest, DetectsRollbackThatKeepsTheProcess) {
  watch_second_node();
  second.log = {100, 100};
  ASSERT_TRUE(call_second_node("echo").ok());
  // A reverted virtual machine has stale TCP sequence numbers, so its connections fail.
  simulation.get_network().set_link_blocked("node2", "node1", true);
  second.log = {50, 50};
  simulation.run_for(2s);
  simulation.get_network().heal_partitions();
  simulation.run_for(4s);
  EXPECT_FALSE(call_second_node("echo").ok());
  EXPECT_THAT(second.objecting_peers, ElementsAre(first.id));
}

TEST_P(TransportTest, IgnoresRecordsOfARemovedNodeIfEitherSideKnowsOfTheRemoval) {
  watch_second_node();
  second.log = {100, 100};
  ASSERT_TRUE(call_second_node("echo").ok());
  second.log = {50, 50};
  for (TestNode* informed : {&second, &first}) {
    informed->removed_node = first.id;
    second.confirming_peers.clear();
    restart_node(second);
    simulation.run_for(2s);
    EXPECT_THAT(second.objecting_peers, IsEmpty());
    EXPECT_THAT(second.confirming_peers, ElementsAre(first.id));
    informed->removed_node = {};
  }
}

TEST_P(TransportTest, AcceptsCopyOfANodeOnlyAfterTheOriginalHasStopped) {
  watch_second_node();
  TestNode& copy = add_node(1);
  copy.id = second.id;
  copy.generation = 1;
  copy.peer_records = {{.node = first.id, .generation = 5}};
  const auto start_copy = [&] {
    copy.restart_process();
    copy.transport->set_peer_address(first.id, first.get_address());
    copy.get_endpoint().watch_peer(first.id);
    simulation.run_for(5s);
    copy.get_endpoint().send_message({first.id}, open_type, "from the copy");
    simulation.run_for(1s);
  };
  start_copy();
  EXPECT_THAT(first.messages, IsEmpty());
  EXPECT_THAT(first.events, IsEmpty());
  EXPECT_THAT(first.objecting_peers, IsEmpty());
  EXPECT_THAT(second.objecting_peers, IsEmpty());

  second.runtime->crash();
  copy.peer_records.clear();
  start_copy();
  EXPECT_EQ(first.messages.size(), 1);
}

TEST_P(TransportTest, AnotherNodeAtAddressLeavesPeerDown) {
  watch_second_node();
  const NodeId previous_id = std::exchange(second.id, NodeId{99});
  restart_node(second);
  simulation.run_for(1s);
  EXPECT_TRUE(first.get_endpoint().is_peer_down(previous_id));
  EXPECT_EQ(identify_peer(second.get_address()).value().node, second.id);
  EXPECT_TRUE(call_second_node("echo").ok());
}

TEST_P(TransportTest, IdentificationDistinguishesRefusals) {
  second.secret = "another secret";
  third.cluster_id = test_cluster_id + 1;
  restart_node(second);
  restart_node(third);
  EXPECT_EQ(identify_peer(first.get_address()).value().node, first.id);
  EXPECT_TRUE(absl::IsPermissionDenied(identify_peer(second.get_address()).status()));
  EXPECT_TRUE(absl::IsFailedPrecondition(identify_peer(third.get_address()).status()));
  EXPECT_TRUE(absl::IsUnavailable(identify_peer("node2:1").status()));
  EXPECT_FALSE(call_second_node("echo").ok());
}

TEST_P(TransportTest, ConnectsOnlyIfVersionRangesOverlap) {
  first.supported_versions = {2, 3};
  second.supported_versions = {3, 4};
  third.supported_versions = {4, 5};
  for (TestNode& node : nodes) restart_node(node);
  EXPECT_TRUE(call_second_node("echo").ok());
  EXPECT_THAT(identify_peer(third.get_address()).status().ToString(),
              HasSubstr("it supports cluster versions 4 to 5, and this node 2 to 3"));
}

TEST_P(TransportTest, RefusesNodeThatDoesNotSupportTheClusterVersion) {
  first.supported_versions = {2, 3};
  second.supported_versions = third.supported_versions = {3, 4};
  for (TestNode& node : nodes) restart_node(node);
  second.transport->set_cluster_version(4);
  EXPECT_THAT(identify_peer(second.get_address()).status().ToString(),
              HasSubstr("version is 4, but node node1:7000 supports versions 2 to 3; run a newer"));
  EXPECT_FALSE(call_second_node("echo").ok());
  first.transport->set_cluster_version(2);
  EXPECT_THAT(
      identify_peer(third.get_address()).status().ToString(),
      HasSubstr("version is 2, but node node3:7000 supports versions 3 to 4; run an older"));
}

TEST_P(TransportTest, RefusesOtherProtocolsAndVersions) {
  std::string greeting;
  std::unique_ptr<Stream> connection;
  const auto send_greeting = [&](std::unique_ptr<Stream> stream) {
    connection = std::move(stream);
    connection->write_all(greeting, [](const absl::Status&) {});
  };
  const auto listener =
      second.runtime->get_reactor(0).get_network().listen("node2:1", send_greeting);

  greeting = std::string(100, 'x');
  EXPECT_THAT(identify_peer("node2:1").status().ToString(), HasSubstr("not use the peer protocol"));
  greeting = std::string("HIVEGRAPH\r\n\0\x02", 13) + std::string(100, '\0');
  EXPECT_THAT(identify_peer("node2:1").status().ToString(),
              HasSubstr("must be 4, got 2; upgrade that node"));
  greeting = std::string("HIVEGRAPH\r\n\0\x09", 13) + std::string(100, '\0');
  EXPECT_THAT(identify_peer("node2:1").status().ToString(),
              HasSubstr("must be 4, got 9; upgrade this node"));
  greeting[12] = 1;
  EXPECT_THAT(identify_peer("node2:1").status().ToString(), HasSubstr("got 1; upgrade that node"));
}

TEST_P(TransportTest, MemberMessagesFlowOnlyAfterJoining) {
  second.cluster_id = 0;
  restart_node(second);
  first.get_endpoint().send_message({second.id}, member_type, "");
  EXPECT_TRUE(call_second_node("echo", open_type).ok());
  EXPECT_TRUE(absl::IsUnavailable(call_second_node("echo", member_type).status()));
  simulation.run_for(100ms);
  EXPECT_THAT(second.messages, IsEmpty());
  EXPECT_THAT(first.events, ElementsAre(PeerEvent::Down, PeerEvent::Up));

  second.transport->set_cluster_id(test_cluster_id);
  EXPECT_TRUE(call_second_node("echo", member_type).ok());
}

TEST_P(TransportTest, ForgottenPeerIsNotContacted) {
  watch_second_node();
  second.runtime->crash();
  first.transport->forget_peer(second.id);
  simulation.run_for(10ms);
  restart_node(second);
  simulation.run_for(70s);
  EXPECT_THAT(first.events, ElementsAre(PeerEvent::Down));
  EXPECT_THAT(first.transport->get_peer_records(), IsEmpty());
}

TEST_P(TransportTest, ClusterTimeSpreadsWithoutRunningAhead) {
  second.get_endpoint(2).observe_cluster_time(ClusterTime(1000h));
  watch_all_peers();
  simulation.run_for(9s);
  EXPECT_LE(first.get_endpoint(1).get_cluster_time(), ClusterTime(1000h + 10s));
  EXPECT_GE(first.get_endpoint(1).get_cluster_time(), ClusterTime(1000h + 9990ms));
}

TEST_P(TransportTest, OnlyNodeWithWrongClockRateStops) {
  first.machine.clock.set_rate(1.03);
  second.machine.clock.set_rate(GetParam() % 2 == 0 ? 1.2 : 0.85);
  watch_all_peers();
  simulation.run_for(20s);
  ASSERT_TRUE(second.runtime->get_stop_reason());
  EXPECT_TRUE(absl::IsInternal(*second.runtime->get_stop_reason()));
  simulation.run_for(30s);
  EXPECT_FALSE(first.runtime->get_stop_reason() || third.runtime->get_stop_reason());
}

TEST_P(TransportTest, GrowingNetworkDelayStopsNoNode) {
  watch_all_peers();
  for (Duration delay = 15ms; delay < 4s; delay += 15ms) {
    simulation.run_for(100ms);
    simulation.get_network().set_delay({delay, delay});
  }
  EXPECT_THAT(first.events, testing::Not(testing::Contains(PeerEvent::Down)));
  for (const auto* node : {&first, &second, &third}) EXPECT_FALSE(node->runtime->get_stop_reason());
}

INSTANTIATE_TEST_SUITE_P(Seeds, TransportTest, testing::Range(0, 8));

}  // namespace
}  // namespace hivegraph::rpc
