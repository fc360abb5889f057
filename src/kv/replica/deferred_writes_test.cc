// The admission of writes beside those that wait for a load.
#include "kv/testing/appending_state_machine.h"
#include "kv/testing/node_store_fixture.h"

namespace hivegraph::kv {
namespace {

// A write with a payload waits for good.
class DeferringStateMachine final : public AppendingStateMachine {
 public:
  explicit DeferringStateMachine(Shard& shard) : AppendingStateMachine(shard), shard_(shard) {}

  void receive_write(const Request& request) override {
    if (request.payload.empty()) return AppendingStateMachine::receive_write(request);
    defer_write(request.payload.size());
  }

 private:
  void defer_write(size_t size_bytes) {
    shard_.defer_write(size_bytes, [this, size_bytes] { defer_write(size_bytes); });
  }

  Shard& shard_;
};

TEST_F(NodeStoreTest, OnlyDeferredInteractiveWritesRefuseInteractiveWrites) {
  options_.raft_log_size_bytes = 4 * mebibyte;  // The queue limit is 256 KiB.
  use_appending_state_machine(options_);
  options_.key_spaces[user_key_prefix] = [](Shard& shard) {
    return std::make_unique<DeferringStateMachine>(shard);
  };
  start_cluster();
  simulation_.run_for(1s);
  const auto send_write = [&](Priority priority, size_t size_bytes) {
    return wait_for_result<bool>([&](TestNode& client, MonotonicTime deadline, auto on_done) {
             client.get_store().get_router().send_request(
                 "k", std::string(size_bytes, 'p'),
                 {RequestKind::Write, priority, deadline - 4600ms}, [on_done](const auto& reply) {
                   on_done(reply.ok() ? absl::StatusOr<bool>(true) : reply.status());
                 });
           })
        .status();
  };
  EXPECT_FALSE(send_write(Priority::Critical, 300 * kibibyte).ok());
  EXPECT_EQ(send_write(Priority::Interactive, 0), absl::OkStatus());
  EXPECT_FALSE(send_write(Priority::Interactive, 200 * kibibyte).ok());
  EXPECT_EQ(send_write(Priority::Interactive, 0),
            absl::OkStatus());  // Repeats the deferred writes.
  EXPECT_FALSE(send_write(Priority::Interactive, 100 * kibibyte).ok());
  EXPECT_TRUE(absl::IsResourceExhausted(send_write(Priority::Interactive, 0)));
}

}  // namespace
}  // namespace hivegraph::kv
