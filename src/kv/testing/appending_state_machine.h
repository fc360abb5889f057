#pragma once

#include "kv/key_value_service.h"
#include "kv/store_options.h"

namespace hivegraph::kv {

// A command is a key, and puts a packed row with that key.
class AppendingStateMachine : public StateMachine {
 public:
  static inline size_t serving_start_count = 0;

  explicit AppendingStateMachine(Shard& shard) : shard_(shard) {}

  void start_serving() override { ++serving_start_count; }

  void apply_command(std::string_view key, const Responder* responder,
                     storage::MutationBatch& batch) override {
    batch.put_row(storage::RowFamily::Packed, key);
    if (responder) shard_.send_reply(*responder, view_bytes(shard_.get_applying_index()));
  }
  void receive_write(const Request& request) override {
    shard_.propose_command(request.key, &request.responder);
  }
  Progress execute_read(const Request& request) override {
    shard_.send_reply(request.responder, view_bytes(request.read_index));
    return Progress::Done;
  }

  absl::Cord save_state() override { return {}; }
  void load_state(std::string_view /*state*/) override {}
  void split(std::string_view /*key*/, StateMachine& /*right*/) override {}
  void merge(StateMachine& /*right*/) override {}

 private:
  Shard& shard_;
};

// Gives the KV key space that class.
inline void use_appending_state_machine(StoreOptions& options) {
  options.key_spaces[user_key_prefix] = [](Shard& shard) {
    return std::make_unique<AppendingStateMachine>(shard);
  };
}

}  // namespace hivegraph::kv
