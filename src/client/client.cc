#include "hivegraph/client.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <numeric>
#include <optional>
#include <thread>
#include <utility>

#include "client/connection.h"
#include "client/info.h"
#include "client/resp.h"

namespace hivegraph::client {
namespace {

using Clock = std::chrono::steady_clock;

// A write's DEADLINE is this long after it is sent. The node allows 5 s from the arrival, so only a
// write that takes another 5 s to arrive loses time.
constexpr std::chrono::seconds settlement_timeout{10};
// Bounds the effect of a step of the node's clock.
constexpr std::chrono::seconds max_clock_sample_age{10};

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
       has_error(attempt, ErrorCode::AccessDenied) || has_error(attempt, ErrorCode::Rejected))) {
    reply = create_error_reply("INDETERMINATE retry failed:", attempt.text);
  } else {
    reply = std::move(attempt);
  }
}

Reply execute_once(Connection& connection, const Command& command,
                   std::chrono::milliseconds timeout) {
  std::string request;
  append_command(command, request);
  connection.send_requests(std::move(request));
  Reply reply = connection.receive_reply(timeout);
  reply.throw_if_error();
  return reply;
}

// False for a write that lacks an argument, because the option would take its position.
bool accepts_deadline(const Command& command) {
  static constexpr auto min_sizes =
      std::to_array<std::pair<std::string_view, size_t>>({{"EDGE.ADD", 4},
                                                          {"EDGE.REMOVE", 4},
                                                          {"EDGE.ADDMANY", 3},
                                                          {"EDGE.REPAIR", 5},
                                                          {"KV.PUT", 3},
                                                          {"KV.DELETE", 2},
                                                          {"KV.CAS", 4}});
  return std::ranges::any_of(min_sizes, [&](const auto& entry) {
    return command.size() >= entry.second &&
           std::ranges::equal(command[0], entry.first, {},
                              [](unsigned char byte) { return std::toupper(byte); });
  });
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
  if (options.cluster_id.empty()) options.cluster_id = options_.cluster_id;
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
  for (const size_t index : indexes) {
    if (commands[index].empty()) throw Error(ErrorCode::InvalidRequest, "command is empty");
  }
  bool was_sent = false;
  try {
    if (!connection_ || !connection_->is_open()) {
      connect();
    } else if (is_node_joining_) {
      check_cluster_id();
    }
    std::string requests = encode_commands(commands, indexes);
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

std::string Client::encode_commands(std::span<const Command> commands,
                                    std::span<const size_t> indexes) {
  std::string requests;
  Command deadline_option;
  for (const size_t index : indexes) {
    const bool is_write = options_.sends_deadlines && accepts_deadline(commands[index]);
    if (is_write && deadline_option.empty()) {
      deadline_option = {"DEADLINE",
                         std::to_string((estimate_node_time() + settlement_timeout).count())};
    }
    append_command(commands[index], requests, std::span(deadline_option).first(is_write ? 2 : 0));
  }
  return requests;
}

// The estimate is never ahead, because the node read its clock before its reply arrived.
std::chrono::milliseconds Client::estimate_node_time() {
  using std::chrono::milliseconds;
  if (!clock_sample_ || Clock::now() - clock_sample_->local_time > max_clock_sample_age) {
    const Reply time = execute_once(*connection_, {"TIME"}, options_.reply_timeout);
    clock_sample_ = {milliseconds((time.get_element(0).get_unsigned() * 1000) +
                                  (time.get_element(1).get_unsigned() / 1000)),
                     Clock::now()};
  }
  return clock_sample_->unix_time + floor<milliseconds>(Clock::now() - clock_sample_->local_time);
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
  clock_sample_.reset();
  connection_.reset();
  while (failures.size() < options_.addresses.size()) {
    try {
      connection_ = open_connection(options_.addresses[address_index_], options_);
      if (!options_.user.empty()) {
        execute_once(*connection_, {"AUTH", options_.user, options_.password},
                     options_.connect_timeout);
      }
      if (!options_.name.empty()) {
        execute_once(*connection_, {"CLIENT", "SETNAME", options_.name}, options_.connect_timeout);
      }
      check_cluster_id();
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

// The reply also shows that the node runs, because a paused process still accepts connections.
void Client::check_cluster_id() {
  const Reply info = execute_once(*connection_, {"INFO", "cluster"}, options_.connect_timeout);
  // Other RESP servers, which the benchmarks use, have no ID.
  const std::string cluster_id = find_info_field(info.text, "cluster_id").value_or("");
  is_node_joining_ = cluster_id == "0";
  if (options_.cluster_id.empty()) {
    if (!is_node_joining_) options_.cluster_id = cluster_id;
  } else if (cluster_id != options_.cluster_id) {
    throw Error(ErrorCode::Unreachable, fmt::format("{}: the node is not in cluster {}",
                                                    get_address(), options_.cluster_id));
  }
}

void Client::select_next_address() {
  connection_.reset();
  address_index_ = (address_index_ + 1) % options_.addresses.size();
}

}  // namespace hivegraph::client
