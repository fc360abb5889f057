#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "bench/stores/resp_connection.h"
#include "peer_bench/sorted_set_layout.h"
#include "peer_bench/sorted_set_store.h"

namespace hivegraph::bench {
namespace {

// A continued page starts at the previous page's last score, and skips up to this many links.
constexpr size_t max_tie_count = 8;
// The wait blocks a connection, so a second one carries the next transaction.
constexpr size_t writers_per_shard = 2;
constexpr int64_t failed_write = -1;

// Reads have connections of their own, so that they never queue behind a durability wait.
// In a pool, any idle connection takes one page, or one update together with its wait.
class SortedSetSession final : public StoreSession {
 public:
  SortedSetSession(SessionContext context, const SortedSetOptions& options)
      : context_(std::move(context)), options_(options) {
    for (const std::string& address : options.connection.addresses) {
      const auto connect = [&](RespConnection::ReplyHandler on_reply) {
        return &connections_.emplace_back(context_.reactor, address, options.connection,
                                          std::move(on_reply));
      };
      Shard& shard = shards_.emplace_back();
      if (context_.is_pooled) {
        shard.writers.resize(
            std::max<size_t>(1, context_.connection_count / options.connection.addresses.size()));
        for (Writer& writer : shard.writers) {
          writer.connection = connect(std::bind_front(&SortedSetSession::handle_pooled_reply, this,
                                                      std::ref(shard), std::ref(writer)));
          shard.idle_writers.push_back(&writer);
        }
        continue;
      }
      shard.reader = connect(std::bind_front(&SortedSetSession::handle_page, this));
      shard.writers.resize(writers_per_shard);
      for (Writer& writer : shard.writers) {
        writer.connection = connect([this, &writer](Operation*, std::string_view reply) {
          handle_write_reply(writer, reply);
        });
      }
    }
  }

  bool is_ready() const override {
    return std::ranges::all_of(connections_, &RespConnection::has_finished_first_attempt);
  }

  void submit_operation(Operation& operation) override {
    HIVEGRAPH_CHECK(operation.kind != OperationKind::Raw, "only Hivegraph executes raw commands");
    if (operation.kind == OperationKind::Page) {
      Shard& shard = get_shard(operation.list);
      if (context_.is_pooled) return shard.waiting_requests.push_back({.operation = &operation});
      return queue_page(operation, *shard.reader);
    }
    for (const auto& [list, link] : get_list_entries(operation.edge)) {
      Shard& shard = get_shard(list);
      const LinkWrite write{&operation, list, link};
      context_.is_pooled ? shard.waiting_requests.push_back(write)
                         : shard.queued_writes.push_back(write);
    }
  }

  void flush_operations() override {
    const int64_t batch_number = Clock::now().time_since_epoch() / options_.batch_interval;
    for (Shard& shard : shards_) {
      if (context_.is_pooled) {
        send_waiting_requests(shard);
        continue;
      }
      shard.reader->flush_commands();
      if (shard.batch_number != batch_number && send_transaction(shard)) {
        shard.batch_number = batch_number;
      }
    }
    // The driver does not flush while it has nothing new to send.
    flush_timer_->schedule_after(options_.batch_interval / 4);
  }

 private:
  // One of the two sorted-set updates of a write.
  struct LinkWrite {
    Operation* operation;
    ListId list;
    Link link;
    int64_t result = failed_write;
  };

  struct Writer {
    RespConnection* connection = nullptr;
    std::vector<LinkWrite> transaction;
    bool is_idle = true;  // In a pool.
  };

  struct Shard {
    RespConnection* reader = nullptr;
    std::vector<Writer> writers;
    std::vector<LinkWrite> queued_writes;
    int64_t batch_number = 0;
    // Of a pool, whose writers carry pages too. A page's request has only its operation.
    std::deque<Writer*> idle_writers;
    std::deque<LinkWrite> waiting_requests;
  };

  Shard& get_shard(ListId list) { return shards_[get_shard_index(list, shards_.size())]; }

  void send_waiting_requests(Shard& shard) {
    while (!shard.waiting_requests.empty() && !shard.idle_writers.empty()) {
      const LinkWrite request = shard.waiting_requests.front();
      shard.waiting_requests.pop_front();
      Writer& writer = *shard.idle_writers.front();
      shard.idle_writers.pop_front();
      writer.is_idle = false;
      if (request.operation->kind == OperationKind::Page) {
        queue_page(*request.operation, *writer.connection);
        writer.connection->flush_commands();
      } else {
        writer.transaction = {request};
        send_writes(writer);
      }
      release_if_idle(shard, writer);
    }
  }

  void handle_pooled_reply(Shard& shard, Writer& writer, Operation* page, std::string_view reply) {
    page != nullptr ? handle_page(page, reply) : handle_write_reply(writer, reply);
    release_if_idle(shard, writer);
  }

  static void release_if_idle(Shard& shard, Writer& writer) {
    if (writer.connection->get_pending_count() == 0 && !std::exchange(writer.is_idle, true)) {
      shard.idle_writers.push_back(&writer);
    }
  }

  // A cursor is the last member and then its score. Other pages do not pay for scores.
  void queue_page(Operation& operation, RespConnection& connection) {
    const std::string key = encode_set_key(operation.list);
    const DecimalText last_rank(page_limit - 1);
    if (!connection.is_open()) {
      context_.on_completed(operation, {.error = "DISCONNECTED"});
    } else if (!operation.cursor.empty()) {
      connection.queue_command(
          &operation, {"ZRANGEBYSCORE", key, operation.cursor.substr(sizeof(uint64_t)), "+inf",
                       "WITHSCORES", "LIMIT", "0", DecimalText(page_limit + max_tie_count)});
    } else if (operation.needs_cursor || operation.needs_times) {
      connection.queue_command(&operation, {"ZRANGE", key, "0", last_rank, "WITHSCORES"});
    } else {
      connection.queue_command(&operation, {"ZRANGE", key, "0", last_rank});
    }
  }

  void handle_page(Operation* operation, std::string_view reply) {
    client::RespReader reader(reply);
    client::RespToken header;
    reader.read_token(header);
    const bool has_scores = operation->needs_cursor || operation->needs_times;
    Outcome outcome{.error = header.text, .integer = header.integer / (has_scores ? 2 : 1)};
    if (operation->needs_neighbors) {
      const std::string_view previous = operation->cursor;
      client::RespToken member;
      client::RespToken score;
      times_ms_.clear();
      for (neighbors_.clear(); neighbors_.size() < page_limit && !reader.get_remaining().empty();) {
        reader.read_token(member);
        if (has_scores) reader.read_token(score);
        const bool is_repeated = !previous.empty() &&
                                 score.text == previous.substr(sizeof(uint64_t)) &&
                                 member.text <= previous.substr(0, sizeof(uint64_t));
        if (is_repeated) continue;
        neighbors_.push_back(decode_member(member.text));
        if (operation->needs_times) times_ms_.push_back(decode_time_ms(score.text));
      }
      outcome.integer = std::ssize(neighbors_);
      outcome.neighbors = neighbors_;
      outcome.times_ms = times_ms_;
      outcome.cursor = cursor_.assign(member.text).append(score.text);
    }
    outcome.is_last_page = std::cmp_less(outcome.integer, page_limit);
    context_.on_completed(*operation, outcome);
  }

  // Returns false if the writes must wait for a connection.
  bool send_transaction(Shard& shard) {
    if (shard.queued_writes.empty()) return true;
    const auto writer = std::ranges::find_if(
        shard.writers, [](const Writer& candidate) { return candidate.transaction.empty(); });
    if (writer == shard.writers.end()) return false;
    writer->transaction.swap(shard.queued_writes);
    send_writes(*writer);
    return true;
  }

  void send_writes(Writer& writer) {
    RespConnection& connection = *writer.connection;
    if (!connection.is_open()) return complete_transaction(writer, /*is_durable=*/false);
    if (!context_.is_pooled) connection.queue_command(nullptr, {"MULTI"});
    for (const LinkWrite& write : writer.transaction) {
      const std::string key = encode_set_key(write.list);
      const std::string member = encode_member(write.link.neighbor);
      if (write.operation->kind == OperationKind::Add) {
        const DecimalText score(encode_score(write.link));
        connection.queue_command(nullptr, {"ZADD", key, "NX", score, member});
      } else {
        connection.queue_command(nullptr, {"ZREM", key, member});
      }
    }
    if (!context_.is_pooled) connection.queue_command(nullptr, {"EXEC"});
    send_wait(connection);
  }

  void send_wait(RespConnection& connection) const {
    const client::Command& wait = options_.wait_command;
    connection.queue_command(nullptr, std::vector<std::string_view>(wait.begin(), wait.end()));
    connection.flush_commands();
  }

  // The last two replies of a transaction are those of EXEC, or of its only update, and of the
  // wait.
  void handle_write_reply(Writer& writer, std::string_view reply) {
    if (writer.connection->get_pending_count() == 0) {
      if (has_timed_out(client::decode_reply(reply))) return send_wait(*writer.connection);
      complete_transaction(writer, /*is_durable=*/!reply.starts_with('-'));
    } else if (writer.connection->get_pending_count() == 1) {
      const client::Reply results = client::decode_reply(reply);
      for (size_t index = 0; const client::Reply& result : context_.is_pooled
                                                               ? std::span(&results, 1)
                                                               : std::span(results.elements)) {
        writer.transaction.at(index++).result =
            result.type == client::ReplyType::Integer ? result.integer : failed_write;
      }
    }
  }

  void complete_transaction(Writer& writer, bool is_durable) {
    for (const LinkWrite& write : std::exchange(writer.transaction, {})) {
      int64_t result = is_durable ? write.result : failed_write;
      const auto [entry, is_first] = first_results_.try_emplace(write.operation, result);
      if (is_first) continue;
      result = std::min(result, entry->second);
      first_results_.erase(entry);
      context_.on_completed(*write.operation,
                            {.error = result == failed_write ? "FAILED" : "", .integer = result});
    }
  }

  SessionContext context_;
  const SortedSetOptions& options_;
  std::deque<RespConnection> connections_;
  std::deque<Shard> shards_;
  absl::flat_hash_map<Operation*, int64_t> first_results_;
  std::vector<uint64_t> neighbors_;
  std::vector<uint64_t> times_ms_;
  std::string cursor_;
  std::unique_ptr<Timer> flush_timer_ =
      context_.reactor.create_timer([this] { flush_operations(); });
};

}  // namespace

std::unique_ptr<StoreSession> open_sorted_set_session(SessionContext context,
                                                      const SortedSetOptions& options) {
  return std::make_unique<SortedSetSession>(std::move(context), options);
}

}  // namespace hivegraph::bench
