#pragma once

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
  // Checks the reply to the oldest unanswered command.
  void check_reply(const client::Reply& reply);

 private:
  static constexpr size_t register_count = 3;

  enum class Action : uint8_t { Write, Delete, Get, List, Echo };

  struct Command {
    Action action;
    bool is_edge;
    size_t register_index;
    std::string value;
  };

  // The values that a key, or the properties of an edge, can have. Empty stands for absent.
  using Register = std::set<std::string>;
  using Registers = std::array<Register, register_count>;

  std::vector<std::string> format_arguments(const Command& command) const;
  void check_list(const Command& command, const client::Reply& reply);
  void check_value(const Register& values, const std::string& value) const;
  Registers& get_registers(const Command& command) { return command.is_edge ? edges_ : keys_; }

  const uint64_t id_;
  std::deque<Command> commands_;
  std::string encoded_commands_;
  Registers keys_;
  Registers edges_;
};

}  // namespace hivegraph::simulation
