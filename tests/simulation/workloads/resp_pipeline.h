#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <deque>
#include <set>
#include <string>

#include "hivegraph/reply.h"
#include "simulated_runtime/scheduler.h"

namespace hivegraph::simulation {

// A random pipeline, and the sequential model that checks its replies.
class RespPipeline {
 public:
  // `id` selects its keys and the source of its edges.
  RespPipeline(Scheduler& scheduler, uint64_t id, size_t command_count, double echo_probability);

  std::string_view get_encoded_commands() const { return encoded_commands_; }
  bool is_finished() const { return commands_.empty(); }
  // Checks the reply to the oldest unanswered command. Only an edge write may be refused until a
  // repair, and only if `can_refuse_edge_write`.
  void check_reply(const client::Reply& reply, bool can_refuse_edge_write = false);
  // A forced recovery has begun. Each key and edge may from now on revert once to an earlier value;
  // its storage key is then added to `reverted_keys`, which must outlive this object.
  void allow_reversions(std::vector<std::string>& reverted_keys) {
    reverted_keys_ = &reverted_keys;
  }

 private:
  static constexpr size_t register_count = 3;

  enum class Action : uint8_t { Write, Delete, Get, List, Links, Echo };

  struct Command {
    Action action;
    bool is_edge;
    size_t register_index;
    std::string value;
  };

  // A key, or the properties of an edge. The empty value stands for absent.
  struct Register {
    std::string storage_key;
    std::set<std::string> values = {""};  // Those that it can have.
    std::set<std::string> earlier_values;
    bool has_reverted = false;
  };
  using Registers = std::array<Register, register_count>;

  std::vector<std::string> format_arguments(const Command& command) const;
  void check_list(const Command& command, const client::Reply& reply);
  void check_links(const client::Reply& reply);
  void check_value(Register& state, const std::string& value);
  // Returns whether `matches` accepts a possible value, if necessary after an allowed reversion.
  bool has_matching_value(Register& state, absl::FunctionRef<bool(const std::string&)> matches);
  Registers& get_registers(const Command& command) { return command.is_edge ? edges_ : keys_; }

  const uint64_t id_;
  std::deque<Command> commands_;
  std::string encoded_commands_;
  Registers keys_;
  Registers edges_;
  std::vector<std::string>* reverted_keys_ = nullptr;
};

}  // namespace hivegraph::simulation
