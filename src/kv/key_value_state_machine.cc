#include "kv/key_value_state_machine.h"

#include <absl/container/btree_map.h>
#include <xxhash.h>

#include "base/codec.h"
#include "kv/unapplied_keys.h"

namespace hivegraph::kv {
namespace {

constexpr Duration idle_check_interval = 500ms;
// This many outcomes take too little memory to justify a log entry.
constexpr size_t max_idle_outcome_count = 64;

KeyValueAction choose_action(const KeyValueWrite& write, std::string_view stored_value) {
  using enum KeyValueAction;
  switch (write.operation) {
    case KeyValueOperation::Put:
      return Put;
    case KeyValueOperation::PutIfAbsent:
      return stored_value.empty() ? Put : Reject;
    case KeyValueOperation::CompareAndSwap:
      return !stored_value.empty() &&
                     stored_value.substr(value_marker_size_bytes) == write.expected_value
                 ? Put
                 : Reject;
    case KeyValueOperation::Delete:
      return stored_value.empty() ? Reject : Delete;
  }
  fail_check(__FILE__, __LINE__, "unknown key-value operation {}",
             static_cast<int>(write.operation));
}

class KeyValueStateMachine final : public StateMachine {
 public:
  explicit KeyValueStateMachine(Shard& shard) : shard_(shard) {}

  void apply_command(std::string_view bytes, const Responder* responder,
                     storage::MutationBatch& batch) override {
    const auto [header, key, stored_value] = KeyValueCommand::parse_command(bytes);
    if (changed_keys_) changed_keys_->release_memory();
    if (header.action == KeyValueAction::RecordLoss) return record_loss(header.nonce);
    const ClusterTime shard_time = shard_.get_shard_time();
    outcomes_.erase(outcomes_.begin(), outcomes_.lower_bound({shard_time, 0}));
    was_pruned_ = true;
    if (header.action == KeyValueAction::ExpireOutcomes) return;
    if (header.expiry < shard_time) {
      if (responder) shard_.send_error(*responder, absl::UnavailableError("the deadline passed"));
      return;
    }
    const auto [outcome, is_new] = outcomes_.try_emplace({header.expiry, header.nonce},
                                                         header.action != KeyValueAction::Reject);
    if (is_new && outcome->second) {
      const bool is_deletion = header.action == KeyValueAction::Delete;
      batch.add_mutation({storage::RowFamily::General, is_deletion, key, stored_value});
    }
    if (responder) shard_.send_reply(*responder, encode(outcome->second));
    schedule_idle_check();
  }

  absl::Cord save_state() override { return absl::Cord(encode(outcomes_)); }
  void load_state(std::string_view state) override { outcomes_ = decode_trusted<Outcomes>(state); }

  // Outcomes do not record their keys, so both halves keep all of them until they expire.
  void split(std::string_view /*key*/, StateMachine& right) override {
    static_cast<KeyValueStateMachine&>(right).outcomes_ = outcomes_;
  }

  void merge(StateMachine& right) override {
    outcomes_.merge(static_cast<KeyValueStateMachine&>(right).outcomes_);
  }

  void start_serving() override {
    changed_keys_.emplace(shard_);
    idle_timer_ = shard_.get_reactor().create_timer([this] { expire_idle_outcomes(); });
    schedule_idle_check();
    proposed_loss_id_.reset();
    if (!shard_.has_unrecorded_loss()) return;
    const uint64_t id = proposed_loss_id_.emplace(shard_.get_reactor().generate_random());
    shard_.propose_command(
        KeyValueCommand::format_command({.action = KeyValueAction::RecordLoss, .nonce = id}),
        nullptr);
  }

  void stop_serving() override {
    idle_timer_.reset();
    changed_keys_.reset();
  }

  Progress execute_read(const Request& request) override {
    const auto read =
        request.payload.empty() ? KeyValueRead{} : decode_trusted<KeyValueRead>(request.payload);
    if (read.lists_losses) return read_losses(request);
    if (read.limit != 0) {
      start_scan(request, read);
      return Progress::Done;
    }
    const std::optional<std::string_view> value = shard_.get_rows().find_row(request.key);
    if (!value) return Progress::Blocked;
    if (!value->empty() && value->size() - value_marker_size_bytes > read.credit_bytes) {
      shard_.send_error(request.responder, create_credit_error());
    } else {
      shard_.send_reply(request.responder, *value);
    }
    return Progress::Done;
  }

  void receive_write(const Request& request) override {
    if (const auto wait_stage = propose_write(request.payload, request.responder)) {
      defer_write(std::string(request.payload), request.responder, *wait_stage);
    }
  }

  bool has_independent_keys() const override { return true; }

  ClusterTime get_expiry(std::string_view bytes) const override {
    const auto header = load_value<KeyValueHeader>(bytes.data());
    return header.action <= KeyValueAction::Reject ? header.expiry : ClusterTime::max();
  }

 private:
  using Outcomes = absl::btree_map<std::pair<ClusterTime, uint64_t>, bool>;

  struct ChangedKey {
    bool has_waiter = false;  // A conditional write waits for the change.
  };

  // A loss is kept as an outcome that never expires.
  static constexpr ClusterTime loss_expiry = ClusterTime::max();

  Outcomes::iterator find_first_loss() { return outcomes_.lower_bound({loss_expiry, 0}); }

  void record_loss(uint64_t id) {
    outcomes_.erase(find_first_loss(), outcomes_.end());
    outcomes_[{loss_expiry, id}] = true;
    if (proposed_loss_id_ == id) proposed_loss_id_.reset();
    shard_.record_loss();
  }

  // Returns what the write must wait for, if anything. A condition is evaluated only once the
  // earlier changes of its key have applied: any of them can still turn out to be a duplicate, or
  // to have expired.
  std::optional<trace::Stage> propose_write(std::string_view payload, const Responder& responder) {
    const auto request = decode_trusted<KeyValueRequest>(payload);
    const uint64_t key_hash = XXH3_64bits(request.write.key.data(), request.write.key.size());
    if (ChangedKey* changed = changed_keys_->find_value(key_hash)) {
      // Later puts queue behind a waiter, which they would otherwise starve.
      changed->has_waiter |= request.write.operation != KeyValueOperation::Put;
      if (changed->has_waiter) return trace::Stage::Conflict;
    }
    const std::optional<std::string> command = observe_write(request, shard_.get_rows());
    if (!command) return trace::Stage::Load;
    const ProposalNumber proposal = shard_.propose_command(*command, &responder);
    if (load_value<KeyValueAction>(command->data()) != KeyValueAction::Reject) {
      changed_keys_->add_proposal(key_hash, proposal);
    }
    return std::nullopt;
  }

  void defer_write(std::string payload, const Responder& responder, trace::Stage wait_stage) {
    const size_t size_bytes = payload.size();
    shard_.defer_write(
        size_bytes, [this, payload = std::move(payload), sender = responder, wait_stage]() mutable {
          sender.trace.end_stage(wait_stage, shard_.get_reactor().get_time());
          if (const auto stage = propose_write(payload, sender))
            defer_write(std::move(payload), sender, *stage);
        });
  }

  void schedule_idle_check() {
    if (idle_timer_ && outcomes_.size() > max_idle_outcome_count && !idle_timer_->is_scheduled()) {
      idle_timer_->schedule_after(idle_check_interval);
    }
  }

  // Only a command removes outcomes, so an idle shard needs one.
  void expire_idle_outcomes() {
    if (!std::exchange(was_pruned_, false) && outcomes_.size() > max_idle_outcome_count) {
      shard_.propose_command(
          KeyValueCommand::format_command({.action = KeyValueAction::ExpireOutcomes}), nullptr);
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
  // Likewise. By the hash of the key, because a collision only delays a write.
  std::optional<UnappliedKeys<uint64_t, ChangedKey>> changed_keys_;
  bool was_pruned_ = false;  // Since the last idle check.
};

}  // namespace

std::optional<std::string> observe_write(const KeyValueRequest& request, storage::RowReader& rows) {
  const KeyValueWrite& write = request.write;
  const std::optional<std::string_view> stored_value =
      write.operation == KeyValueOperation::Put ? "" : rows.find_row(write.key);
  if (!stored_value) return std::nullopt;
  const KeyValueHeader header{.action = choose_action(write, *stored_value),
                              .expiry = request.expiry,
                              .nonce = request.nonce};
  return KeyValueCommand::format_command(header, write.key, write.value);
}

std::unique_ptr<StateMachine> create_key_value_state_machine(Shard& shard) {
  return std::make_unique<KeyValueStateMachine>(shard);
}

}  // namespace hivegraph::kv
