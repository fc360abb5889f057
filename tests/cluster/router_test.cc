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

}  // namespace
}  // namespace hivegraph::cluster
