#include "peer_bench/sorted_set_store.h"

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "bulk/client_pool.h"
#include "peer_bench/sorted_set_layout.h"

namespace hivegraph::bench {
namespace {

client::Client connect_to_shard(client::ClientOptions options, size_t shard_index) {
  options.addresses = {options.addresses[shard_index]};
  return client::Client(std::move(options));
}

class SortedSetSink final : public EdgeSink {
 public:
  explicit SortedSetSink(const SortedSetOptions& options) : wait_command_(options.wait_command) {
    for (size_t index = 0; index < options.connection.addresses.size(); ++index) {
      clients_.push_back(connect_to_shard(options.connection, index));
    }
  }

  // Sends one transaction to each shard, with one ZADD for each list.
  void write_edges(std::span<const Edge> edges) override {
    std::vector<std::map<std::string, client::Command>> shard_adds(clients_.size());
    for (const Edge& edge : edges) {
      for (const auto& [list, link] : get_list_entries(edge)) {
        const std::string key = encode_set_key(list);
        client::Command& add = shard_adds[get_shard_index(list, clients_.size())][key];
        if (add.empty()) add = {"ZADD", key, "NX"};
        add.insert(add.end(), {std::to_string(encode_score(link)), encode_member(link.neighbor)});
      }
    }
    for (size_t index = 0; index < clients_.size(); ++index) {
      std::vector<client::Command> commands = {{"MULTI"}};
      for (auto& [key, add] : shard_adds[index]) commands.push_back(std::move(add));
      commands.push_back({"EXEC"});
      const std::vector<client::Reply> replies = bulk::execute_all(clients_[index], commands);
      for (const client::Reply& reply : replies.back().get_array()) reply.throw_if_error();
    }
    for (client::Client& client : clients_) {
      while (has_timed_out(client.execute(wait_command_))) {
      }
    }
  }

 private:
  client::Command wait_command_;
  std::vector<client::Client> clients_;
};

class SortedSetStore final : public Store {
 public:
  explicit SortedSetStore(SortedSetOptions options)
      : options_(std::move(options)), client_(connect_to_shard(options_.connection, 0)) {}

  std::unique_ptr<StoreSession> open_session(SessionContext context) override {
    return open_sorted_set_session(std::move(context), options_);
  }

  std::unique_ptr<EdgeSink> open_sink() override {
    return std::make_unique<SortedSetSink>(options_);
  }

  std::optional<std::string> read_value(const std::string& key) override {
    const client::Reply reply = client_.execute({"GET", key});
    return reply.type == client::ReplyType::Null ? std::nullopt : std::optional(reply.text);
  }

  void write_value(const std::string& key, const std::string& value) override {
    client_.execute({"SET", key, value});
  }

 private:
  SortedSetOptions options_;
  client::Client client_;
};

}  // namespace

bool has_timed_out(const client::Reply& wait_reply) {
  return wait_reply.type == client::ReplyType::Integer
             ? wait_reply.integer == 0
             : std::ranges::any_of(wait_reply.elements, has_timed_out);
}

std::unique_ptr<Store> open_sorted_set_store(SortedSetOptions options) {
  // These stores have no request deadline, and stall for long during a load.
  options.connection.reply_timeout = 120s;
  return std::make_unique<SortedSetStore>(std::move(options));
}

}  // namespace hivegraph::bench
