#include "base/codec.h"
#include "cluster/cluster_fixture.h"
#include "kv/routing/protocol.h"

namespace hivegraph::cluster {
namespace {

using RouterTest = ClusterFixture;

TEST_F(RouterTest, ResendsRefusedWriteWithUnansweredAttemptUntilItsDeadline) {
  reactor_count_ = 1;
  create_cluster(3);
  put_all_keys("old");
  size_t refusal_count = 0;
  for (TestNode& node : nodes_) {
    rpc::Endpoint& endpoint = node.node->get_endpoint(0);
    endpoint.set_message_handler(kv::message_types::request, [&](auto source, auto message) {
      const kv::ReceivedRequest received = kv::parse_request(source, message, {});
      if (!received.request.key.starts_with(kv::user_key_prefix)) return;
      if (received.request.is_retry) {
        ++refusal_count;
        kv::send_error(endpoint, received.request.responder, absl::ResourceExhaustedError("full"));
      } else {
        endpoint.send_message(source, kv::message_types::serving_stopped, encode(received.shard));
      }
    });
  }
  const Duration start_time = simulation_.get_elapsed_time();
  EXPECT_TRUE(absl::IsUnknown(put_value(0, "key", "new")));
  EXPECT_GE(simulation_.get_elapsed_time() - start_time, 5s);
  EXPECT_THAT(refusal_count, testing::AllOf(testing::Gt(10), testing::Lt(200)));
}

TEST_F(RouterTest, ResendsBulkRequestsThatAFullQueueRefuses) {
  reactor_count_ = 1;
  create_cluster(3);
  put_all_keys("value");
  Duration refusal_end_time{};
  for (TestNode& node : nodes_) {
    rpc::Endpoint& endpoint = node.node->get_endpoint(0);
    endpoint.set_message_handler(kv::message_types::request, [&](auto source, auto message) {
      const kv::Request request = kv::parse_request(source, message, {}).request;
      if (!request.key.starts_with(kv::user_key_prefix)) return;
      if (simulation_.get_elapsed_time() < refusal_end_time) {
        return kv::send_error(endpoint, request.responder, absl::ResourceExhaustedError("full"));
      }
      kv::allocate_reply(endpoint, request.responder, 0);
    });
  }
  for (const kv::RequestKind kind : {kv::RequestKind::Read, kv::RequestKind::Write}) {
    refusal_end_time = simulation_.get_elapsed_time() + 3s;
    const MonotonicTime deadline = nodes_[0].runtime->get_reactor(0).get_time() + 5s;
    const auto send_request = [&](auto on_done) {
      nodes_[0].node->get_router(0).send_request(
          "key", "", {kind, kv::Priority::Bulk, deadline},
          [on_done](const absl::StatusOr<std::string_view>& reply) { on_done(reply.status()); });
    };
    EXPECT_EQ(await_result<absl::Status>(send_request), absl::OkStatus());
  }
}

}  // namespace
}  // namespace hivegraph::cluster
