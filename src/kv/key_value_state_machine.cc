#include "kv/key_value_state_machine.h"

#include <absl/container/btree_map.h>

#include "base/codec.h"

namespace hivegraph::kv {
namespace {

constexpr Duration idle_check_interval = 500ms;
// This many outcomes take too little memory to justify a log entry.
constexpr size_t max_idle_outcome_count = 64;

bool is_condition_met(const KeyValueWrite& write, std::string_view stored_value) {
  switch (write.operation) {
    case KeyValueOperation::Put:
      return true;
    case KeyValueOperation::PutIfAbsent:
      return stored_value.empty();
    case KeyValueOperation::CompareAndSwap:
      return !stored_value.empty() &&
             stored_value.substr(value_marker_size_bytes) == write.expected_value;
    case KeyValueOperation::Delete:
      return !stored_value.empty();
    case KeyValueOperation::RecordLoss:
      break;
  }
  fail_check(__FILE__, __LINE__, "unknown key-value operation {}",
             static_cast<int>(write.operation));
}

class KeyValueStateMachine final : public StateMachine {
 public:
  explicit KeyValueStateMachine(Shard& shard) : shard_(shard) {}

  void prefetch_commands(std::span<const std::string_view> commands) override {
    for (const std::string_view bytes : commands) {
      const auto command = decode_trusted<KeyValueCommand>(bytes);
      if (command.expiry != ClusterTime()) shard_.get_data().find(command.write.key);
    }
  }

  Progress apply_command(std::string_view bytes, const Responder* responder) override {
    const auto command = decode_trusted<KeyValueCommand>(bytes);
    if (command.write.operation == KeyValueOperation::RecordLoss) {
      outcomes_.erase(find_first_loss(), outcomes_.end());
      outcomes_[{loss_expiry, command.nonce}] = true;
      if (proposed_loss_id_ == command.nonce) proposed_loss_id_.reset();
      shard_.record_loss();
      return Progress::Done;
    }
    const ClusterTime shard_time = shard_.get_shard_time();
    const bool is_expired = command.expiry < shard_time;
    const std::optional<std::string_view> stored_value =
        is_expired ? "" : shard_.get_data().find(command.write.key);
    if (!stored_value) return Progress::Blocked;

    outcomes_.erase(outcomes_.begin(), outcomes_.lower_bound({shard_time, 0}));
    was_pruned_ = true;
    if (is_expired) {
      if (responder) shard_.send_error(*responder, absl::UnavailableError("the deadline passed"));
      return Progress::Done;
    }
    const auto [outcome, is_new] = outcomes_.try_emplace(
        {command.expiry, command.nonce}, is_condition_met(command.write, *stored_value));
    if (is_new && outcome->second) store_write(command.write);
    if (responder) shard_.send_reply(*responder, encode(outcome->second));
    schedule_idle_check();
    return Progress::Done;
  }

  absl::Cord save_state() override { return absl::Cord(encode(outcomes_)); }
  void load_state(std::string_view state) override { outcomes_ = decode_trusted<Outcomes>(state); }

  // Outcomes do not record their keys, so both halves keep all of them until they expire.
  Progress split(std::string_view /*key*/, StateMachine& right) override {
    static_cast<KeyValueStateMachine&>(right).outcomes_ = outcomes_;
    return Progress::Done;
  }

  Progress merge(StateMachine& right) override {
    outcomes_.merge(static_cast<KeyValueStateMachine&>(right).outcomes_);
    return Progress::Done;
  }

  void start_serving() override {
    idle_timer_ = shard_.get_reactor().create_timer([this] { expire_idle_outcomes(); });
    schedule_idle_check();
    proposed_loss_id_.reset();
    if (!shard_.has_unrecorded_loss()) return;
    const KeyValueCommand command{
        .nonce = proposed_loss_id_.emplace(shard_.get_reactor().generate_random()),
        .write = {KeyValueOperation::RecordLoss, shard_.get_descriptor().range.start}};
    shard_.propose_command(encode(command), nullptr);
  }

  void stop_serving() override { idle_timer_.reset(); }

  Progress execute_read(const Request& request) override {
    const auto read =
        request.payload.empty() ? KeyValueRead{} : decode_trusted<KeyValueRead>(request.payload);
    if (read.lists_losses) return read_losses(request);
    if (read.limit != 0) {
      start_scan(request, read);
      return Progress::Done;
    }
    const std::optional<std::string_view> value = shard_.get_data().find(request.key);
    if (!value) return Progress::Blocked;
    if (!value->empty() && value->size() - value_marker_size_bytes > read.credit_bytes) {
      shard_.send_error(request.responder, create_credit_error());
    } else {
      shard_.send_reply(request.responder, *value);
    }
    return Progress::Done;
  }

  void receive_write(const Request& request) override {
    shard_.propose_command(request.payload, &request.responder);
  }

  bool has_independent_keys() const override { return true; }

  ClusterTime get_expiry(std::string_view bytes) const override {
    const auto command = decode_trusted<KeyValueCommand>(bytes);
    return command.write.operation == KeyValueOperation::RecordLoss ? loss_expiry : command.expiry;
  }

 private:
  using Outcomes = absl::btree_map<std::pair<ClusterTime, uint64_t>, bool>;

  // A loss is kept as an outcome that never expires, which earlier releases also save, split and
  // merge.
  static constexpr ClusterTime loss_expiry = ClusterTime::max();

  Outcomes::iterator find_first_loss() { return outcomes_.lower_bound({loss_expiry, 0}); }

  void schedule_idle_check() {
    if (idle_timer_ && outcomes_.size() > max_idle_outcome_count && !idle_timer_->is_scheduled()) {
      idle_timer_->schedule_after(idle_check_interval);
    }
  }

  // Only a command removes outcomes, so an idle shard needs one. In every release, a command whose
  // expiry is zero has no other effect.
  void expire_idle_outcomes() {
    if (!std::exchange(was_pruned_, false) && outcomes_.size() > max_idle_outcome_count) {
      const KeyValueCommand command{
          .write = {KeyValueOperation::Delete, shard_.get_descriptor().range.start}};
      shard_.propose_command(encode(command), nullptr);
    }
    schedule_idle_check();
  }

  Progress read_losses(const Request& request) {
    if (proposed_loss_id_) return Progress::Blocked;
    KeyValueLossPage page{.next_key = shard_.get_descriptor().range.end};
    for (auto loss = find_first_loss(); loss != outcomes_.end(); ++loss) {
      page.loss_ids.insert(loss->first.second);
    }
    shard_.send_reply(request.responder, encode(page));
    return Progress::Done;
  }

  void store_write(const KeyValueWrite& write) {
    std::string value;
    if (write.operation != KeyValueOperation::Delete) {
      value.append(value_marker_size_bytes, '\0').append(write.value);
    }
    shard_.get_data().put(write.key, value);
  }

  void start_scan(const Request& request, const KeyValueRead& read) {
    ScanOptions options{{std::string(request.key), std::string(read.end)}, read.limit};
    options.responder = request.responder;
    options.deadline = request.deadline;
    if (read.credit_bytes < options.max_size_bytes) options.max_size_bytes = read.credit_bytes + 1;
    shard_.scan_keys(std::move(options),
                     [this, responder = request.responder,
                      credit_bytes = read.credit_bytes](const ScanResult& result) {
                       size_t size_bytes = 0;
                       for (const auto& [key, value] : result.rows)
                         size_bytes += key.size() + value.size();
                       if (size_bytes > credit_bytes)
                         return shard_.send_error(responder, create_credit_error());
                       shard_.send_reply(responder, encode(result));
                     });
  }

  Shard& shard_;
  Outcomes outcomes_;
  std::optional<uint64_t> proposed_loss_id_;  // Until its command has applied.
  std::unique_ptr<Timer> idle_timer_;         // Only while serving.
  bool was_pruned_ = false;                   // Since the last idle check.
};

}  // namespace

std::unique_ptr<StateMachine> create_key_value_state_machine(Shard& shard) {
  return std::make_unique<KeyValueStateMachine>(shard);
}

}  // namespace hivegraph::kv
