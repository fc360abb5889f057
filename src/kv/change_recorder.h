// What a state machine of this layer needs from the change stream, which an upper layer implements.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "kv/key_value_commands.h"
#include "kv/state_machine.h"

namespace hivegraph::kv {

// Starts the requests and commands of the change stream. Those of no state machine start like this.
inline constexpr std::string_view change_message_marker = "\xff\xff\xff\xff";

inline bool is_change_message(std::string_view bytes) {
  return bytes.starts_with(change_message_marker);
}

// A part of one replica's state machine, which passes it the messages with the marker.
class ChangeRecorder {
 public:
  virtual ~ChangeRecorder() = default;

  // For a leader: whether a write that it proposes now must have the field CommitTime, and with it
  // Origin and PreviousValue where they apply.
  virtual bool needs_commit_time() const = 0;
  virtual uint64_t get_wall_time_ms() const = 0;  // For that field.
  // For a leader: returns ResourceExhausted while too many records await their shipment.
  virtual absl::Status admit_write(bool is_removal) const = 0;

  // During apply, for a command with a commit time that has taken effect.
  virtual void record_write(const KeyValueCommand& command) = 0;
  // During apply, with Shard::record_loss(). `loss_id` is random.
  virtual void record_loss(uint64_t loss_id) = 0;

  // See StateMachine for the remaining calls. The saved state of an unused stream is empty.
  virtual void apply_command(std::string_view command, const Responder* responder,
                             storage::MutationBatch& batch) = 0;
  virtual std::string save_state() const = 0;
  virtual void load_state(std::string_view bytes) = 0;
  virtual void split(std::string_view key, ChangeRecorder& right) = 0;
  virtual void merge(ChangeRecorder& right) = 0;
  virtual void start_serving() = 0;
  virtual void stop_serving() = 0;
  virtual Progress execute_read(const Request& request) = 0;
  virtual void receive_write(const Request& request) = 0;
};

}  // namespace hivegraph::kv
