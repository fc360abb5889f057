#pragma once

#include <fmt/format.h>

#include <optional>

#include "kv/state_machine.h"

namespace hivegraph::kv {

// A command is a key, and appends the size of the key's value to that value.
class AppendingStateMachine final : public StateMachine {
 public:
  static inline size_t serving_start_count = 0;

  explicit AppendingStateMachine(Shard& shard) : shard_(shard) {}

  void start_serving() override { ++serving_start_count; }

  Progress apply_command(std::string_view key, const Responder* responder) override {
    ShardData& data = shard_.get_data();
    const std::optional<size_t> size_bytes = data.read_keys([&] {
      const auto value = data.find(key);
      return value ? std::optional(value->size()) : std::nullopt;
    });
    if (!size_bytes) return Progress::Blocked;
    const std::string suffix = fmt::format("{:100}", *size_bytes);
    data.write_keys([&] { return !data.splice(key, *size_bytes, 0, suffix).empty(); });
    if (responder != nullptr) shard_.send_reply(*responder, "");
    return Progress::Done;
  }
  bool supports_effects() const override { return true; }
  void receive_write(const Request& request) override {
    shard_.propose_command(request.key, &request.responder);
  }

  void prefetch_commands(std::span<const std::string_view> /*commands*/) override {}
  absl::Cord save_state() override { return {}; }
  void load_state(std::string_view /*state*/) override {}
  Progress split(std::string_view /*key*/, StateMachine& /*right*/) override {
    return Progress::Done;
  }
  Progress merge(StateMachine& /*right*/) override { return Progress::Done; }
  Progress execute_read(const Request& /*request*/) override { return Progress::Done; }

 private:
  Shard& shard_;
};

}  // namespace hivegraph::kv
