#include "server/frontend/fair_share.h"

#include <gtest/gtest.h>

#include <deque>
#include <vector>

namespace hivegraph::server {
namespace {

// Connections whose commands pass through one FIFO server and then a fixed delay.
class FairShareTest : public testing::Test {
 protected:
  static constexpr Duration time_step = 100us;
  static constexpr uint32_t cost_per_step = 10;
  static constexpr double cost_per_second = cost_per_step * (1s / time_step);

  // It sends `batch_size` commands of cost 1, and the next batch `pause` after their replies.
  struct Client {
    Client(FairShare& share, std::string name, uint32_t size, Duration interval)
        : account(share), user_name(std::move(name)), batch_size(size), pause(interval) {}

    Duration get_p99_latency() {
      std::ranges::sort(latencies);
      return latencies.at(latencies.size() * 99 / 100);
    }

    FairShare::Account account;
    std::string user_name;
    uint32_t batch_size;
    Duration pause;
    MonotonicTime batch_time;
    uint32_t waiting_count = 0;
    uint32_t unanswered_count = 0;
    std::deque<MonotonicTime> start_times;
    std::vector<Duration> latencies;
  };

  Client& add_clients(size_t count, uint32_t batch_size, Duration pause = {},
                      const std::string& user_name = "") {
    for (size_t index = 0; index < count; ++index) {
      clients_.emplace_back(*entry_share_, user_name, batch_size, pause);
    }
    return clients_.back();
  }

  Client& add_light_clients() { return add_clients(20, /*batch_size=*/1, /*pause=*/2ms); }

  // Clears the latencies first.
  void run_for(Duration duration) {
    for (Client& client : clients_) client.latencies.clear();
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += time_step) {
      for (Client& client : clients_) start_commands(client);
      for (uint32_t count = 0; count < cost_per_step && !queue_.empty(); ++count) {
        replies_.emplace_back(now_ + fixed_delay_, queue_.front());
        queue_.pop_front();
      }
      for (; !replies_.empty() && replies_.front().first <= now_; replies_.pop_front()) {
        finish_command(*replies_.front().second);
      }
    }
  }

  void start_commands(Client& client) {
    if (client.unanswered_count == 0 && now_ >= client.batch_time) {
      client.batch_time = now_;
      client.waiting_count = client.unanswered_count = client.batch_size;
    }
    for (; client.waiting_count > 0; --client.waiting_count) {
      if (client.account.is_at_limit() && client.account.must_yield(now_ - client.batch_time))
        break;
      client.account.adjust_cost(0, 1);
      client.start_times.push_back(now_);
      queue_.push_back(&client);
    }
  }

  void finish_command(Client& client) {
    client.latencies.push_back(now_ - client.batch_time);
    client.account.record_completion(
        now_, client.user_name, /*is_write=*/false,
        client.account.has_limit() ? now_ - client.start_times.front() : client.latencies.back(),
        /*cost=*/1);
    client.start_times.pop_front();
    client.account.adjust_cost(1, 0);
    if (--client.unanswered_count == 0) client.batch_time = now_ + client.pause;
  }

  FairShare share_;
  FairShare remote_share_;
  FairShare* entry_share_ = &share_;  // Of the clients that are added next.
  std::deque<Client> clients_;
  std::deque<Client*> queue_;
  std::deque<std::pair<MonotonicTime, Client*>> replies_;
  Duration fixed_delay_ = 1ms;
  MonotonicTime now_{100s};
};

TEST_F(FairShareTest, GivesAHeavyClientTheSpareCapacityAndNoLongQueue) {
  Client& light = add_light_clients();
  run_for(2s);
  Client& heavy = add_clients(1, /*batch_size=*/5000);  // It would queue for 50 ms.
  run_for(1s);
  run_for(5s);
  EXPECT_LT(light.get_p99_latency(), 10ms);
  EXPECT_GT(heavy.latencies.size(), 0.8 * 5 * cost_per_second);
}

TEST_F(FairShareTest, ProtectsTheLightClientsOfAnotherReactor) {
  Client& light = add_light_clients();
  run_for(2s);
  remote_share_.set_cluster_cost(share_.get_light_cost(now_));
  entry_share_ = &remote_share_;
  Client& heavy = add_clients(1, /*batch_size=*/5000);
  run_for(1s);
  run_for(5s);
  EXPECT_LT(light.get_p99_latency(), 10ms);
  EXPECT_GT(heavy.latencies.size(), 0.8 * 5 * cost_per_second);
  EXPECT_EQ(remote_share_.get_light_cost(now_), 0);

  remote_share_.set_cluster_cost(0);
  run_for(1s);
  EXPECT_FALSE(heavy.account.has_limit());
}

TEST_F(FairShareTest, DoesNotJudgeEstablishedConnectionsByThoseOfOtherReactors) {
  share_.set_cluster_cost(1);
  add_clients(4, /*batch_size=*/20);
  run_for(2s);
  for (Client& client : clients_) client.batch_size = 500;  // As when their node becomes slow.
  run_for(20s);
  for (const Client& client : clients_) EXPECT_FALSE(client.account.has_limit());
}

TEST_F(FairShareTest, TreatsManyConnectionsOfAHeavyClientAsOne) {
  Client& light = add_light_clients();
  run_for(2s);
  add_clients(30, /*batch_size=*/256);
  run_for(1s);
  run_for(5s);
  EXPECT_LT(light.get_p99_latency(), 10ms);
}

TEST_F(FairShareTest, SharesEquallyAmongUsersWhateverTheirConnectionCount) {
  add_light_clients();
  run_for(2s);
  Client& single = add_clients(1, /*batch_size=*/500, {}, "first");
  Client& one_of_four = add_clients(4, /*batch_size=*/500, {}, "second");
  run_for(1s);
  run_for(5s);
  EXPECT_NEAR(1.0 * single.latencies.size() / one_of_four.latencies.size(), 4, 1);
}

TEST_F(FairShareTest, ProtectsALightUserFromOneWithFarMoreConnections) {
  Client& light = add_clients(2, /*batch_size=*/1, /*pause=*/1ms, "light");
  run_for(2s);
  add_clients(20, /*batch_size=*/256, {}, "heavy");
  run_for(2s);
  run_for(5s);
  EXPECT_LT(light.get_p99_latency(), 10ms);
}

TEST_F(FairShareTest, LimitsNoneOfEqualClientsBesideAMonitor) {
  add_clients(1, /*batch_size=*/1, /*pause=*/100ms, "monitor");
  add_clients(16, /*batch_size=*/1000);
  for (int count = 0; count < 50; ++count) {
    run_for(100ms);
    for (const Client& client : clients_) ASSERT_FALSE(client.account.is_at_limit());
  }
}

TEST_F(FairShareTest, DoesNotLimitAClientThatIsAlone) {
  Client& heavy = add_clients(1, /*batch_size=*/5000);
  run_for(2s);
  EXPECT_FALSE(heavy.account.is_at_limit());
  EXPECT_GT(heavy.latencies.size(), 0.95 * 2 * cost_per_second);
}

TEST_F(FairShareTest, OpensTheWindowOnASlowNetwork) {
  fixed_delay_ = 40ms;
  add_light_clients();
  run_for(10s);
  Client& heavy = add_clients(1, /*batch_size=*/2000);
  run_for(5s);
  run_for(2s);
  EXPECT_LT(heavy.get_p99_latency(), 100ms);
}

TEST_F(FairShareTest, FinishesALongPipelineWellBeforeItsDeadline) {
  add_light_clients();
  run_for(2s);
  Client& heavy = add_clients(1, /*batch_size=*/50'000);
  fixed_delay_ = 50ms;  // The smallest window would need 40 s.
  run_for(3s);
  EXPECT_GE(heavy.latencies.size(), heavy.batch_size);
}

TEST_F(FairShareTest, DoesNotLimitAnExemptConnection) {
  add_light_clients();
  Client& heavy = add_clients(1, /*batch_size=*/5000);
  run_for(2s);
  heavy.account.exempt_from_limit(now_);
  run_for(2s);
  EXPECT_EQ(heavy.waiting_count, 0);
}

}  // namespace
}  // namespace hivegraph::server
