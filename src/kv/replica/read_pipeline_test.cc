// Reads that wait for loads.
#include "kv/testing/appending_state_machine.h"
#include "kv/testing/node_store_fixture.h"

namespace hivegraph::kv {
namespace {

constexpr std::string_view list_prefix = "k-list-00001";
constexpr uint64_t link_count = 100'000;

// A write with the payload N puts every Nth link of one list. A read counts the list.
class CountingStateMachine final : public AppendingStateMachine {
 public:
  CountingStateMachine(Shard& shard, std::vector<uint64_t>& resumed_counts)
      : AppendingStateMachine(shard), shard_(shard), resumed_counts_(resumed_counts) {}

  void receive_write(const Request& request) override {
    shard_.propose_command(request.payload, &request.responder);
  }
  void apply_command(std::string_view command, const Responder* responder,
                     storage::MutationBatch& batch) override {
    for (uint64_t link = 0; link < link_count; link += load_value<uint64_t>(command.data())) {
      batch.put_row(storage::RowFamily::Packed, fmt::format("{}{:014}", list_prefix, link));
    }
    if (responder) shard_.send_reply(*responder, command);
  }
  Progress execute_read(const Request& request) override {
    resumed_counts_.push_back(request.count_cursor->row_count);
    const std::optional<uint64_t> count = shard_.get_rows().continue_count(
        {list_prefix, "00000000000000", "99999999999999"}, *request.count_cursor);
    if (!count) return Progress::Blocked;
    shard_.send_reply(request.responder, view_bytes(*count));
    return Progress::Done;
  }

 private:
  Shard& shard_;
  std::vector<uint64_t>& resumed_counts_;
};

TEST_F(NodeStoreTest, CountKeepsItsProgressAcrossLoadsAndTheNextReadStartsAnew) {
  std::vector<uint64_t> resumed_counts;
  options_.slice_store.min_delta_budget_bytes = mebibyte;
  options_.slice_store.prefetches_pages = false;
  options_.key_spaces[user_key_prefix] = [&](Shard& shard) {
    return std::make_unique<CountingStateMachine>(shard, resumed_counts);
  };
  start_cluster();
  const auto send_request = [&](RequestKind kind, uint64_t payload) {
    return *wait_for_result<uint64_t>([&](TestNode& client, MonotonicTime deadline, auto on_done) {
      client.get_store().get_router().send_request(
          "k", view_bytes(payload), {.kind = kind, .deadline = deadline},
          [on_done](const auto& reply) {
            on_done(reply.ok() ? load_value<uint64_t>(reply->data()) : 0);
          });
    });
  };
  ASSERT_EQ(send_request(RequestKind::Write, 1), 1U);
  simulation_.run_for(2 * options_.checkpoint_interval);
  restart_servers();
  // Every page now has deltas, and none is cached.
  ASSERT_EQ(send_request(RequestKind::Write, 100), 100U);

  EXPECT_EQ(send_request(RequestKind::Read, 0), link_count);
  EXPECT_TRUE(std::ranges::is_sorted(resumed_counts));
  EXPECT_GT(resumed_counts.back(), link_count / 2);
  resumed_counts.clear();
  EXPECT_EQ(send_request(RequestKind::Read, 0), link_count);
  EXPECT_EQ(resumed_counts, std::vector<uint64_t>{0});
}

}  // namespace
}  // namespace hivegraph::kv
