#pragma once

#include <fmt/format.h>
#include <xxhash.h>

#include <optional>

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

// Stores a mutation by appending the size of its key's value to that value, which needs a load.
class AppendingFormat final : public PackedRowFormat {
 public:
  // With `is_blocked`, no load ever ends. A split needs the value of `split_input_key`, if its
  // shard has that key.
  explicit AppendingFormat(bool is_blocked, std::string split_input_key = "")
      : is_blocked_(is_blocked), split_input_key_(std::move(split_input_key)) {}

  bool store_mutation(const StoredShard& shard, const storage::Mutation& mutation) const override {
    const auto value = is_blocked_ ? std::nullopt : shard.data.find(mutation.key);
    if (value)
      shard.data.splice(mutation.key, value->size(), 0, fmt::format("{:100}", value->size()));
    return value.has_value();
  }
  ValueHasher get_value_hasher() const override {
    return
        [](std::string_view value) -> uint64_t { return XXH3_64bits(value.data(), value.size()); };
  }

  std::optional<size_t> read_rows(const StoredShard& /*shard*/,
                                  const storage::PackedRange& /*range*/,
                                  storage::KeyOrder /*order*/, size_t /*limit*/,
                                  ByteBuffer& /*output*/) const override {
    return 0;
  }
  std::optional<uint64_t> count_rows(const StoredShard& /*shard*/,
                                     const storage::PackedRange& /*range*/) const override {
    return 0;
  }
  std::optional<std::vector<storage::RowSample>> sample_rows(const StoredShard& /*shard*/,
                                                             const storage::PackedRange& /*range*/,
                                                             size_t /*max_count*/) const override {
    return std::vector<storage::RowSample>();
  }
  void load_row(const StoredShard& /*shard*/, std::string_view /*key*/) const override {}
  bool add_boundary(const StoredShard& shard, std::string_view /*key*/) const override {
    return !is_blocked_ &&
           (!shard.range.contains(split_input_key_) || shard.data.find(split_input_key_));
  }
  bool remove_boundary(const StoredShard& /*left*/,
                       const KeyRange& /*right_range*/) const override {
    return !is_blocked_;
  }

 private:
  bool is_blocked_;
  std::string split_input_key_;
};

// Gives the KV key space these two classes.
inline void use_appending_state_machine(StoreOptions& options, bool is_blocked = false) {
  options.key_spaces[user_key_prefix] = [](Shard& shard) {
    return std::make_unique<AppendingStateMachine>(shard);
  };
  options.packed_row_formats[user_key_prefix] = std::make_shared<AppendingFormat>(is_blocked);
}

}  // namespace hivegraph::kv
