#include "cluster/cluster_fixture.h"
#include "kv/routing/protocol.h"

namespace hivegraph::cluster {
namespace {

// Replaces the stores of a cluster with ones that answer at once, except for one with a low rate.
class RouterCongestionTest : public ClusterFixture {
 protected:
  static constexpr Duration send_interval = 1ms;

  RouterCongestionTest() {
    reactor_count_ = 1;
    create_cluster(3);
    put_all_keys("value");
    router_ = &nodes_[0].node->get_router(0);
    reactor_ = &nodes_[0].runtime->get_reactor(0);
    for (int byte = 0; byte < 256; ++byte) {
      const std::string key{kv::user_key_prefix, static_cast<char>(byte)};
      const NodeId leader = router_->get_routes().find_target(key).leader;
      if (slow_key_.empty() || leader == slow_node_) {
        slow_key_ = key;
        slow_node_ = leader;
      } else {
        healthy_key_ = key;
      }
    }
  }

  void replace_stores() {
    for (TestNode& node : nodes_) {
      rpc::Endpoint& endpoint = node.node->get_endpoint(0);
      endpoint.set_message_handler(kv::message_types::request, [&](auto source, auto message) {
        const kv::Request request = kv::parse_request(source, message, {}).request;
        if (!request.key.starts_with(kv::user_key_prefix)) return;
        if (request.key == slow_key_) {
          slow_queue_.emplace_back(&endpoint, request.responder);
        } else {
          kv::allocate_reply(endpoint, request.responder, 0);
        }
      });
    }
  }

  // Offers `request_count` reads of each key in each `send_interval`.
  void run_for(Duration duration, int request_count) {
    max_latency_ = {};
    reply_count_ = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += send_interval) {
      for (int index = 0; index < request_count; ++index) {
        offer_read(slow_key_);
        offer_read(healthy_key_);
      }
      if (!slow_queue_.empty() && elapsed % service_interval_ == 0ns) {
        kv::allocate_reply(*slow_queue_.front().first, slow_queue_.front().second, 0);
        slow_queue_.pop_front();
        ++reply_count_;
      }
      simulation_.run_for(send_interval);
    }
  }

  void offer_read(const std::string& key) {
    const double share = router_->watch_congestion(/*is_lagging=*/true)
                             ? router_->get_admitted_share(key, kv::RequestKind::Read)
                             : 1;
    if (static_cast<double>(reactor_->generate_random()) > share * 0x1p64) {
      ++refusal_counts_[key];
      return;
    }
    router_->send_request(key, "", {.deadline = reactor_->get_time() + 5s},
                          [this, &key, start_time = reactor_->get_time()](const auto& reply) {
                            if (!reply.ok()) {
                              EXPECT_TRUE(absl::IsResourceExhausted(reply.status()));
                              ++refusal_counts_[key];
                            }
                            max_latency_ =
                                std::max(max_latency_, reactor_->get_time() - start_time);
                          });
  }

  kv::Router* router_ = nullptr;
  Reactor* reactor_ = nullptr;
  NodeId slow_node_{};
  std::string slow_key_;
  std::string healthy_key_;
  std::deque<std::pair<rpc::Endpoint*, kv::Responder>> slow_queue_;
  std::map<std::string, size_t> refusal_counts_;
  Duration service_interval_ = send_interval;  // Of the slow store.
  Duration max_latency_{};
  size_t reply_count_ = 0;
};

TEST_F(RouterCongestionTest, FailsTheReadsOfALeaderThatAnswersLateAndAdmitsItNoWrite) {
  replace_stores();
  service_interval_ = 500ms;
  run_for(1s, /*request_count=*/1);
  run_for(2s, /*request_count=*/1);
  EXPECT_LT(max_latency_, 60ms);
  EXPECT_EQ(refusal_counts_[healthy_key_], 0);
  EXPECT_LT(router_->get_admitted_share(slow_key_, kv::RequestKind::Write), 1e-4);
}

TEST_F(RouterCongestionTest, RefusesOnlyTheExcessOfASlowLeader) {
  ASSERT_FALSE(healthy_key_.empty());
  replace_stores();
  run_for(2s, /*request_count=*/3);
  run_for(2s, /*request_count=*/3);
  EXPECT_LT(max_latency_, 40ms);
  EXPECT_GT(reply_count_, 1500);
  EXPECT_EQ(refusal_counts_[healthy_key_], 0);

  run_for(2s, /*request_count=*/0);
  EXPECT_EQ(router_->get_admitted_share(slow_key_, kv::RequestKind::Read), 1);
}

}  // namespace
}  // namespace hivegraph::cluster
