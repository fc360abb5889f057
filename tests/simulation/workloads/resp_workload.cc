#include "simulation/workloads/resp_workload.h"

#include "client/resp.h"

namespace hivegraph::simulation {
namespace {

// A node that has lost power resets no connection.
constexpr Duration reply_timeout = 8s;

struct RespClient {
  void start_read() {
    stream->read_some(buffer, [this](absl::StatusOr<size_t> size_bytes) {
      is_closed = !size_bytes.ok();
      if (is_closed) return;
      input.append(buffer.data(), *size_bytes);
      check_replies();
      start_read();
    });
  }

  void check_replies() {
    for (size_t size_bytes = 0;; input.erase(0, size_bytes)) {
      const client::ParseResult result = framer.find_reply(input, size_bytes);
      HIVEGRAPH_CHECK(result != client::ParseResult::Malformed, "a reply is malformed");
      if (result == client::ParseResult::Incomplete) return;
      const client::Reply reply = client::decode_reply({input.data(), size_bytes});
      HIVEGRAPH_CHECK(!must_succeed || reply.type != client::ReplyType::Error,
                      "a command failed on a repaired cluster: {}", reply.text);
      pipeline.check_reply(reply, cluster.can_refuse_edge_write(start_time));
    }
  }

  const SimulatedCluster& cluster;
  RespPipeline pipeline;
  bool must_succeed;
  Duration start_time = cluster.get_elapsed_time();
  bool is_closed = false;
  std::vector<char> buffer = std::vector<char>(16 * kibibyte);
  std::string input;
  client::ReplyFramer framer;
  std::unique_ptr<Stream> stream;
};

}  // namespace

void RespWorkload::begin_forced_recovery() {
  for (RespPipeline* pipeline : pipelines_at_loss_) pipeline->allow_reversions(reverted_keys_);
}

Task<> RespWorkload::run_connection(bool must_succeed) {
  const bool is_slow = !must_succeed && cluster_.draw_boolean(0.3);
  const size_t command_count = is_slow ? 60 : draw_choice<size_t>(cluster_, {1, 10, 30, 140});
  RespClient client{
      cluster_, {cluster_, ++connection_count_, command_count, is_slow ? 0.7 : 0.05}, must_succeed};
  open_pipelines_.push_back(&client.pipeline);
  runtime_.get_reactor(0).get_network().connect(
      cluster_.draw_node().get_client_address(), 1s, [&client](auto stream) {
        client.is_closed = !stream.ok();
        if (client.is_closed) return;
        client.stream = *std::move(stream);
        client.stream->write_all(client.pipeline.get_encoded_commands(), [](absl::Status) {});
      });
  while (!client.stream && !client.is_closed) co_await cluster_.sleep_for({1ms, 10ms});
  if (is_slow) co_await cluster_.sleep_for({0s, 7s});
  if (client.stream) client.start_read();
  const bool disconnects_early = !must_succeed && cluster_.draw_boolean(0.1);
  const Duration timeout = must_succeed ? 60s : reply_timeout;
  const Duration end_time = cluster_.get_elapsed_time() + (disconnects_early ? 10ms : timeout);
  while (!client.pipeline.is_finished() && !client.is_closed &&
         cluster_.get_elapsed_time() < end_time) {
    co_await cluster_.sleep_for({10ms, 50ms});
  }
  open_pipelines_.remove(&client.pipeline);
  pipelines_at_loss_.remove(&client.pipeline);
  const bool is_finished = client.pipeline.is_finished();
  HIVEGRAPH_CHECK(is_finished || !must_succeed, "a pipeline did not finish on a repaired cluster");
  count_event<"RESP pipelines of slow readers">(is_finished && is_slow);
  count_event<"RESP pipelines abandoned">(!is_finished && disconnects_early);
}

}  // namespace hivegraph::simulation
