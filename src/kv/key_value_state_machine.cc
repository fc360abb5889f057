#include "kv/key_value_state_machine.h"

#include <absl/container/btree_map.h>

#include "base/codec.h"
#include "kv/unapplied_keys.h"

namespace hivegraph::kv {
namespace {

constexpr Duration idle_check_interval = 500ms;
// This many outcomes take too little memory to justify a log entry.
constexpr size_t max_idle_outcome_count = 64;
// A leader copies a longer unapplied value only for a contended key. A comparison waits for a value
// that it has not copied.
constexpr size_t max_unapplied_value_bytes = kibibyte;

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
    case KeyValueOperation::Announce:
      return Announce;
  }
  fail_check(__FILE__, __LINE__, "unknown key-value operation {}",
             static_cast<int>(write.operation));
}

std::string format_write(const KeyValueRequest& request, KeyValueAction action) {
  return KeyValueCommand::format_command(
      {.action = action, .expiry = request.expiry, .nonce = request.nonce}, request.write.key,
      request.write.value);
}

// The leader evaluates a condition against the latest write of its key, even if that is unapplied.
// It knows which requests are duplicates, but not whether that write will expire first. So the
// command names the write as its predecessor, and apply refuses it unless that took effect.
class KeyValueStateMachine final : public StateMachine {
 public:
  KeyValueStateMachine(Shard& shard, std::unique_ptr<ChangeRecorder> changes)
      : shard_(shard), changes_(std::move(changes)) {}

  void apply_command(std::string_view bytes, const Responder* responder,
                     storage::MutationBatch& batch) override {
    if (is_change_message(bytes)) return changes_->apply_command(bytes, responder, batch);
    const auto command = KeyValueCommand::parse_command(bytes);
    const auto& [header, key, stored_value, predecessor, fields] = command;
    if (unapplied_) {
      unapplied_->keys.release_memory();
      unapplied_->requests.release_memory();
    }
    if (unapplied_ && stored_value.size() > max_unapplied_value_bytes) release_value(header, key);
    if (header.action == KeyValueAction::RecordLoss) return record_loss(header.nonce);
    const ClusterTime shard_time = shard_.get_shard_time();
    outcomes_.erase(outcomes_.begin(), outcomes_.lower_bound({shard_time, 0}));
    was_pruned_ = true;
    if (header.action == KeyValueAction::ExpireOutcomes) return;
    auto outcome = outcomes_.lower_bound({header.expiry, header.nonce});
    if (outcome == outcomes_.end() || outcome->first != std::pair(header.expiry, header.nonce)) {
      if (header.expiry < shard_time) {
        return refuse_write(header, key, responder, absl::UnavailableError("the deadline passed"));
      }
      if (header.action == KeyValueAction::Repeat ||
          (predecessor && !has_taken_effect(*predecessor))) {
        // The router sends it again.
        return refuse_write(
            header, key, responder,
            absl::ResourceExhaustedError("an earlier write of the key has expired"));
      }
      outcome = outcomes_.insert(
          outcome, {{header.expiry, header.nonce}, header.action != KeyValueAction::Reject});
      if (outcome->second && fields.wall_time_ms) changes_->record_write(command);
      if (outcome->second && header.action != KeyValueAction::Announce) {
        const bool is_deletion = header.action == KeyValueAction::Delete;
        batch.add_mutation({storage::RowFamily::General, is_deletion, key, stored_value});
      }
    }
    if (responder) shard_.send_reply(*responder, encode(outcome->second));
    schedule_idle_check();
  }

  absl::Cord save_state() override {
    return absl::Cord(encode(outcomes_) + (changes_ ? changes_->save_state() : ""));
  }

  void load_state(std::string_view state) override {
    ByteReader input(state);
    read_encoded(input, outcomes_);
    HIVEGRAPH_CHECK(input.ok() && (changes_ || input.empty()),
                    "malformed key-value state of {} bytes", state.size());
    if (changes_) changes_->load_state(input.get_remaining());
  }

  // Outcomes do not record their keys, so both halves keep all of them until they expire.
  void split(std::string_view key, StateMachine& right) override {
    auto& other = static_cast<KeyValueStateMachine&>(right);
    other.outcomes_ = outcomes_;
    if (changes_) changes_->split(key, *other.changes_);
  }

  void merge(StateMachine& right) override {
    auto& other = static_cast<KeyValueStateMachine&>(right);
    outcomes_.merge(other.outcomes_);
    if (changes_) changes_->merge(*other.changes_);
  }

  void start_serving() override {
    unapplied_.emplace(shard_);
    idle_timer_ = shard_.get_reactor().create_timer([this] { expire_idle_outcomes(); });
    schedule_idle_check();
    proposed_loss_id_.reset();
    if (shard_.has_unrecorded_loss()) {
      const uint64_t id = proposed_loss_id_.emplace(shard_.get_reactor().generate_random());
      shard_.propose_command(
          KeyValueCommand::format_command({.action = KeyValueAction::RecordLoss, .nonce = id}),
          nullptr);
    }
    if (changes_) changes_->start_serving();
  }

  void stop_serving() override {
    if (changes_) changes_->stop_serving();
    idle_timer_.reset();
    unapplied_.reset();
  }

  Progress execute_read(const Request& request) override {
    if (is_change_message(request.payload)) return changes_->execute_read(request);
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
    if (is_change_message(request.payload)) return changes_->receive_write(request);
    if (refuse_if_outbox_is_full(request)) return;
    if (const auto wait_stage =
            propose_write(request.payload, request.responder, /*is_contended=*/false)) {
      defer_write(std::string(request.payload), request.responder, *wait_stage);
    }
  }

  bool has_independent_keys() const override { return true; }

  ClusterTime get_expiry(std::string_view bytes) const override {
    if (is_change_message(bytes)) return ClusterTime::max();
    const auto header = load_value<KeyValueHeader>(bytes.data());
    return header.action <= KeyValueAction::Reject ? header.expiry : ClusterTime::max();
  }

 private:
  using Outcomes = absl::btree_map<std::pair<ClusterTime, uint64_t>, bool>;

  // The latest unapplied put or deletion of a key.
  struct ChangedKey {
    KeyValueRequestId request;
    std::string stored_value;  // Only its marker if `is_value_omitted`.
    bool is_value_omitted = false;
    // All later writes wait for it. Otherwise puts would starve a waiting comparison, or each write
    // would name a predecessor that is bound to be refused.
    bool is_blocking = false;
  };

  struct UnappliedWrites {
    explicit UnappliedWrites(const Shard& shard) : keys(shard), requests(shard) {}

    UnappliedKeys<std::string, ChangedKey> keys;
    UnappliedKeys<std::pair<Duration::rep, uint64_t>, bool> requests;  // Of puts and deletions.
  };

  // A loss is kept as an outcome that never expires.
  static constexpr ClusterTime loss_expiry = ClusterTime::max();

  Outcomes::iterator find_first_loss() { return outcomes_.lower_bound({loss_expiry, 0}); }

  void record_loss(uint64_t id) {
    outcomes_.erase(find_first_loss(), outcomes_.end());
    outcomes_[{loss_expiry, id}] = true;
    if (proposed_loss_id_ == id) proposed_loss_id_.reset();
    shard_.record_loss();
    if (changes_) changes_->record_loss(id);
  }

  bool needs_commit_time() const { return changes_ && changes_->needs_commit_time(); }

  bool refuse_if_outbox_is_full(const Request& request) {
    // Refusing a retry would leave its outcome unknown.
    if (!needs_commit_time() || request.is_retry) return false;
    const KeyValueOperation operation =
        decode_trusted<KeyValueRequest>(request.payload).write.operation;
    const absl::Status status = changes_->admit_write(operation == KeyValueOperation::Delete);
    if (!status.ok()) shard_.send_error(request.responder, status);
    return !status.ok();
  }

  // The entry of `key` can outlast its write, so a long value is freed at once.
  void release_value(const KeyValueHeader& header, std::string_view key) {
    ChangedKey* changed = unapplied_->keys.find_value(std::string(key));
    if (changed == nullptr || changed->request.nonce != header.nonce) return;
    changed->stored_value.resize(std::min(changed->stored_value.size(), value_marker_size_bytes));
    changed->stored_value.shrink_to_fit();
    changed->is_value_omitted = true;
  }

  bool has_taken_effect(const KeyValueRequestId& request) const {
    const auto outcome = outcomes_.find({request.expiry, request.nonce});
    return outcome != outcomes_.end() && outcome->second;
  }

  void refuse_write(const KeyValueHeader& header, std::string_view key, const Responder* responder,
                    const absl::Status& error) {
    if (responder) shard_.send_error(*responder, error);
    if (!unapplied_ || header.action == KeyValueAction::Repeat) return;
    if (ChangedKey* changed = unapplied_->keys.find_value(std::string(key)))
      changed->is_blocking = true;
  }

  // Returns what the write must wait for, if anything.
  std::optional<trace::Stage> propose_write(std::string_view payload, const Responder& responder,
                                            bool is_contended) {
    const auto request = decode_trusted<KeyValueRequest>(payload);
    const KeyValueWrite& write = request.write;
    const std::pair request_id(request.expiry.time_since_epoch().count(), request.nonce);
    if (request.expiry < shard_.get_shard_time() ||
        unapplied_->requests.find_value(request_id) != nullptr ||
        outcomes_.contains({request.expiry, request.nonce})) {
      shard_.propose_command(format_write(request, KeyValueAction::Repeat), &responder);
      return std::nullopt;
    }
    const std::string key(write.key);
    std::optional<std::string> command;
    if (write.operation == KeyValueOperation::Announce) {
      command = format_write(request, KeyValueAction::Announce);
    } else if (ChangedKey* changed = unapplied_->keys.find_value(key)) {
      changed->is_blocking |=
          changed->is_value_omitted && write.operation == KeyValueOperation::CompareAndSwap;
      if (changed->is_blocking) return trace::Stage::Conflict;
      is_contended = true;
      command = format_write(request, choose_action(write, changed->stored_value));
      if (write.operation != KeyValueOperation::Put) {
        KeyValueCommand::append_predecessor(*command, changed->request);
      }
    } else {
      command = observe_write(request, shard_.get_rows());
      if (!command) return trace::Stage::Load;
    }
    if (needs_commit_time()) {
      KeyValueCommand::append_change_fields(*command, request.origin, changes_->get_wall_time_ms());
    }
    const ProposalNumber proposal = shard_.propose_command(*command, &responder);
    const KeyValueCommand proposed = KeyValueCommand::parse_command(*command);
    if (proposed.header.action > KeyValueAction::Delete) return std::nullopt;
    const bool is_omitted =
        !is_contended && proposed.stored_value.size() > max_unapplied_value_bytes;
    unapplied_->requests.add_proposal(request_id, proposal);
    unapplied_->keys.add_proposal(key, proposal) = {
        {request.expiry, request.nonce},
        std::string(
            proposed.stored_value.substr(0, is_omitted ? value_marker_size_bytes : SIZE_MAX)),
        is_omitted};
    return std::nullopt;
  }

  void defer_write(std::string payload, const Responder& responder, trace::Stage wait_stage) {
    const size_t size_bytes = payload.size();
    shard_.defer_write(size_bytes, [this, payload = std::move(payload), sender = responder,
                                    wait_stage]() mutable {
      sender.trace.end_stage(wait_stage, shard_.get_reactor().get_time());
      if (const auto stage = propose_write(payload, sender, wait_stage == trace::Stage::Conflict))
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
  const std::unique_ptr<ChangeRecorder> changes_;  // Can be null.
  Outcomes outcomes_;
  std::optional<uint64_t> proposed_loss_id_;  // Until its command has applied.
  std::unique_ptr<Timer> idle_timer_;         // Only while serving.
  std::optional<UnappliedWrites> unapplied_;  // Likewise.
  bool was_pruned_ = false;                   // Since the last idle check.
};

}  // namespace

std::optional<std::string> observe_write(const KeyValueRequest& request, storage::RowReader& rows) {
  const KeyValueWrite& write = request.write;
  const std::optional<std::string_view> stored_value =
      write.operation == KeyValueOperation::Put ? "" : rows.find_row(write.key);
  if (!stored_value) return std::nullopt;
  return format_write(request, choose_action(write, *stored_value));
}

std::unique_ptr<StateMachine> create_key_value_state_machine(Shard& shard) {
  return create_recording_state_machine(shard, nullptr);
}

std::unique_ptr<StateMachine> create_recording_state_machine(
    Shard& shard, std::unique_ptr<ChangeRecorder> changes) {
  return std::make_unique<KeyValueStateMachine>(shard, std::move(changes));
}

}  // namespace hivegraph::kv
