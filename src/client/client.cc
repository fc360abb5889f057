#include "hivegraph/client.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <optional>
#include <thread>
#include <utility>

#include "client/connection.h"
#include "client/resp.h"

namespace hivegraph::client {
namespace {

using Clock = std::chrono::steady_clock;

// The cluster settles an unacknowledged write within this time.
constexpr std::chrono::seconds settlement_timeout{10};

// Exponential backoff whose timeout counts from the first failure.
class Backoff {
 public:
  // Returns false, without sleeping, once `timeout` has passed.
  bool wait_before_retry(std::chrono::milliseconds timeout) {
    if (!deadline_) deadline_ = Clock::now() + timeout;
    if (Clock::now() >= *deadline_) return false;
    std::this_thread::sleep_for(delay_);
    delay_ = std::min(2 * delay_, std::chrono::milliseconds(500));
    return true;
  }

  void extend_timeout(std::chrono::milliseconds duration) {
    if (deadline_) *deadline_ += duration;
  }

 private:
  std::optional<Clock::time_point> deadline_;
  std::chrono::milliseconds delay_{5};
};

bool has_error(const Reply& reply, ErrorCode code) {
  return reply.type == ReplyType::Error && parse_error_code(reply.text) == code;
}

bool is_refusal(const Reply& reply) {
  return has_error(reply, ErrorCode::Unavailable) || has_error(reply, ErrorCode::Overloaded);
}

bool is_node_failure(const Reply& reply) {
  return has_error(reply, ErrorCode::Unavailable) || has_error(reply, ErrorCode::Indeterminate);
}

bool should_retry(const Reply& reply, Retry retry) {
  return (retry != Retry::Never && is_refusal(reply)) ||
         (retry == Retry::Always && has_error(reply, ErrorCode::Indeterminate));
}

Reply create_error_reply(std::string_view prefix, std::string_view message) {
  return {.type = ReplyType::Error, .text = fmt::format("{} {}", prefix, message)};
}

// A refused retry does not prove that an earlier attempt with an unknown outcome was not applied.
void record_attempt(Reply attempt, Reply& reply) {
  if (has_error(reply, ErrorCode::Indeterminate) &&
      (is_refusal(attempt) || has_error(attempt, ErrorCode::Full) ||
       has_error(attempt, ErrorCode::AccessDenied))) {
    reply = create_error_reply("INDETERMINATE retry failed:", attempt.text);
  } else {
    reply = std::move(attempt);
  }
}

// Waits for one reply even without credentials, because a paused process still accepts connections.
void authenticate(Connection& connection, const ClientOptions& options) {
  std::string request;
  append_command(
      options.user.empty() ? Command{"PING"} : Command{"AUTH", options.user, options.password},
      request);
  connection.send_requests(std::move(request));
  connection.receive_reply(options.connect_timeout).throw_if_error();
}

void check_cluster_id(Connection& connection, const std::string& address,
                      const ClientOptions& options) {
  if (options.cluster_id.empty()) return;
  std::string request;
  append_command(Command{"INFO"}, request);
  connection.send_requests(std::move(request));
  const Reply info = connection.receive_reply(options.connect_timeout);
  info.throw_if_error();
  if (info.text.find(fmt::format("\ncluster_id:{}\r", options.cluster_id)) == std::string::npos) {
    throw Error(ErrorCode::Unreachable,
                fmt::format("{}: the node is not in cluster {}", address, options.cluster_id));
  }
}

}  // namespace

Client::Client(ClientOptions options) : options_(std::move(options)) {
  if (options_.addresses.empty()) {
    throw Error(ErrorCode::InvalidRequest, "addresses must not be empty");
  }
}

Client::Client(Client&& other) noexcept = default;
Client& Client::operator=(Client&& other) noexcept = default;
Client::~Client() = default;

Client Client::clone_with_options(ClientOptions options) const {
  Client client(std::move(options));
  client.has_connected_ = has_connected_;
  return client;
}

Reply Client::execute(const Command& command, Retry retry) {
  Reply reply = std::move(execute_pipeline({&command, 1}, retry).front());
  reply.throw_if_error();
  return reply;
}

std::vector<Reply> Client::execute_pipeline(std::span<const Command> commands, Retry retry) {
  return execute_with_retries(commands, retry, [] {});
}

std::vector<Reply> Client::execute_with_retries(std::span<const Command> commands, Retry retry,
                                                const std::function<void()>& before_retry) {
  std::vector<Reply> replies(commands.size());
  std::vector<size_t> pending_indexes(commands.size());
  std::iota(pending_indexes.begin(), pending_indexes.end(), 0);
  Backoff backoff;
  while (!pending_indexes.empty()) {
    exchange(commands, pending_indexes, replies);
    backoff.extend_timeout(std::exchange(confirmed_wait_time_, {}));
    // This node may be the one that is partitioned from the majority.
    const auto is_failure = [&](size_t index) { return is_node_failure(replies[index]); };
    if (connection_ && std::ranges::any_of(pending_indexes, is_failure)) select_next_address();
    const auto is_finished = [&](size_t index) { return !should_retry(replies[index], retry); };
    if (std::erase_if(pending_indexes, is_finished) > 0) backoff = {};
    if (pending_indexes.empty() || !backoff.wait_before_retry(options_.retry_timeout)) break;
    retry_count_ += pending_indexes.size();
    before_retry();
  }
  return replies;
}

void Client::wait_for_unanswered_writes() const { std::this_thread::sleep_until(settlement_time_); }

void Client::exchange(std::span<const Command> commands, std::span<const size_t> indexes,
                      std::vector<Reply>& replies) {
  std::string requests;
  for (const size_t index : indexes) {
    if (commands[index].empty()) throw Error(ErrorCode::InvalidRequest, "command is empty");
    append_command(commands[index], requests);
  }
  bool was_sent = false;
  try {
    if (!connection_ || !connection_->is_open()) connect();
    was_sent = true;
    connection_->send_requests(std::move(requests));
    for (; !indexes.empty(); indexes = indexes.subspan(1)) {
      record_attempt(receive_reply(), replies[indexes.front()]);
    }
  } catch (const Error& error) {
    select_next_address();
    const bool has_unknown_outcome = std::ranges::any_of(
        indexes, [&](size_t index) { return has_error(replies[index], ErrorCode::Indeterminate); });
    const bool is_transient = error.get_code() == ErrorCode::Unreachable && has_connected_;
    if (!is_transient && !has_unknown_outcome) throw;
    if (was_sent) settlement_time_ = Clock::now() + settlement_timeout;
    const Reply failure =
        create_error_reply(was_sent ? "INDETERMINATE" : "UNAVAILABLE", error.what());
    for (const size_t index : indexes) record_attempt(failure, replies[index]);
  } catch (...) {
    // The next command would otherwise receive an outstanding reply.
    connection_.reset();
    if (was_sent) settlement_time_ = Clock::now() + settlement_timeout;
    throw;
  }
}

Reply Client::receive_reply() {
  while (options_.should_keep_waiting && !connection_->wait_for_input(options_.reply_timeout)) {
    if (!options_.should_keep_waiting(get_address())) {
      throw Error(ErrorCode::Unreachable, fmt::format("{}: Connection timed out", get_address()));
    }
    confirmed_wait_time_ += options_.reply_timeout;
  }
  Reply reply = connection_->receive_reply(options_.reply_timeout);
  confirmed_wait_time_ = {};  // The wait for an error reply counts toward the retry timeout.
  return reply;
}

void Client::connect() {
  std::vector<std::string> failures;
  size_t untrusted_count = 0;
  connection_.reset();
  while (failures.size() < options_.addresses.size()) {
    try {
      connection_ = open_connection(options_.addresses[address_index_], options_);
      authenticate(*connection_, options_);
      check_cluster_id(*connection_, get_address(), options_);
      has_connected_ = true;
      return;
    } catch (const Error& error) {
      const ErrorCode code = error.get_code();
      const bool is_address_outdated =
          (code == ErrorCode::Protocol || code == ErrorCode::InvalidRequest) && has_connected_ &&
          !options_.cluster_id.empty();
      // Unlike the password, a certificate belongs to one node. A node that refuses the password
      // does not report its `cluster_id`, so it can belong to another cluster.
      if (code == ErrorCode::AccessDenied && (!connection_ || !options_.cluster_id.empty())) {
        ++untrusted_count;
      } else if (code != ErrorCode::Unreachable && code != ErrorCode::Overloaded &&
                 !is_address_outdated) {
        throw;
      }
      failures.emplace_back(error.what());
      select_next_address();
    }
  }
  // The node that was trusted before can return.
  const bool is_denied = has_connected_ ? untrusted_count == failures.size() : untrusted_count > 0;
  throw Error(is_denied ? ErrorCode::AccessDenied : ErrorCode::Unreachable,
              fmt::format("cannot connect to {}", fmt::join(failures, "; ")));
}

void Client::select_next_address() {
  connection_.reset();
  address_index_ = (address_index_ + 1) % options_.addresses.size();
}

}  // namespace hivegraph::client
