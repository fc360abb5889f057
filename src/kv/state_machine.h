// The interface between a replica and the upper layer that defines its key space.
#pragma once

#include <absl/strings/cord.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "kv/descriptor.h"
#include "kv/request.h"
#include "runtime/reactor.h"
#include "storage/rows.h"

namespace hivegraph::kv {

enum class RowVisit : uint8_t {
  Continue,
  SkipPrefix,  // Omits the further rows that have the packed prefix of this one.
  Stop,
};
// The arguments are valid during the call. It must not call the shard.
using RowVisitor = std::function<RowVisit(std::string_view key, std::string_view value)>;

struct ScanOptions {
  KeyRange range;  // Clipped to the shard.
  size_t max_row_count = 1000;
  size_t max_size_bytes = mebibyte;
  // If set, rows have no values and only the accepted keys are returned. It receives the prefix of
  // packed rows in the shard that holds that prefix as a key, and must accept no key of a packed
  // row. Without it, the range must have only general rows. Runs on any thread.
  bool (*key_filter)(std::string_view key) = nullptr;
  // If set, it receives the rows of `visited_family` in key order, the limits above do not apply,
  // and the result is meaningless.
  RowVisitor visit_row;
  storage::RowFamily visited_family{};
  // Those of the request. It gets ResourceExhausted if the reactor cannot start the scan in time.
  Responder responder;
  MonotonicTime deadline = MonotonicTime::max();
};

struct ScanResult {
  std::vector<std::pair<std::string, std::string>> rows;
  std::string next_key;  // The scan covered [range.start, next_key).
};

// Counts the commands that a replica has proposed since it started serving, from one.
enum class ProposalNumber : uint64_t {};

// What a replica offers to its state machine, which it outlives.
class Shard {
 public:
  virtual ~Shard() = default;

  virtual Reactor& get_reactor() = 0;
  virtual const ShardDescriptor& get_descriptor() const = 0;
  // For a leader. It must not be called during apply_command, split or merge.
  virtual storage::RowReader& get_rows() = 0;
  // The greatest stamp of the entries applied, the current one included. Deterministic.
  virtual ClusterTime get_shard_time() const = 0;
  // During apply_command, the index of the command's entry.
  virtual raft::Index get_applying_index() const = 0;

  // Whether a recovery or a restore can have lost acknowledged writes of this shard since a command
  // last called record_loss(). Only a leader is sure to know, so it must not affect apply_command.
  virtual bool has_unrecorded_loss() const { return false; }
  virtual void record_loss() {}
  // Whether this replica was in a copied store below cluster version 5. An earlier release resumes
  // such a replica without noting a loss. This must not affect apply_command either.
  virtual bool has_presumed_loss() const { return false; }

  // The remaining calls are valid between start_serving() and stop_serving().

  // Adds a command to the next entry, which is stamped with the cluster time.
  // Commands apply in this order unless serving stops. apply_command receives `responder`.
  virtual ProposalNumber propose_command(std::string_view command, const Responder* responder) = 0;
  // If true, get_rows() shows the command's mutations. It can stay false for a short time after
  // apply_command.
  virtual bool has_applied(ProposalNumber proposal) const = 0;
  // Calls `retry` once the load of the preceding missed read has ended or, without such a read,
  // after the next entry has applied; possibly earlier, and never during apply_command. Until then
  // `size_bytes` counts toward the shard's queue of writes. It is dropped if serving stops.
  virtual void defer_write(size_t size_bytes, Callback<> retry) = 0;

  // Queues a reply and returns its payload, which the caller fills before it sends anything else.
  virtual char* allocate_reply(const Responder& responder, size_t size_bytes) = 0;
  void send_reply(const Responder& responder, std::string_view payload) {
    store_bytes(allocate_reply(responder, payload.size()), payload);
  }
  virtual void send_error(const Responder& responder, const absl::Status& error) = 0;

  // Executes the blocked reads again soon. Loads and applied entries do so unprompted.
  virtual void wake_reads() = 0;

  // Scans off the reactor. Each key is read at some time during the scan. `on_scanned` is dropped
  // if serving stops first, or if the scan is refused.
  virtual void scan_keys(ScanOptions options, Callback<ScanResult> on_scanned) = 0;

  // Asks for a split that makes `key` the start of a new shard. Ignored while another change of the
  // shard is in progress or a follower lags, so repeat it for as long as it is needed.
  virtual void request_split(std::string_view key) = 0;
};

// Blocked means that the call must be repeated later.
enum class [[nodiscard]] Progress : uint8_t { Done, Blocked };

// The logic of one replica. Its replicated state is the shard's rows plus whatever save_state()
// returns, and must be a deterministic function of the applied commands. Runs on one reactor.
//
// Apply never reads a row and never blocks. A leader reads what a write depends on before it
// proposes the write, and logs that observation in the command. See docs/architecture.md.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // A hint that `commands` will be applied soon. It starts their accesses to the state in memory.
  // Unless `row_keys` is null, it appends the keys of the first packed rows that they can change,
  // each with its length.
  virtual void prefetch_commands(std::span<const std::string_view> /*commands*/,
                                 ByteBuffer* /*row_keys*/) {}

  // Appends the command's changes of rows to `batch`. `responder` is the proposer's if this replica
  // has served ever since the proposal, or else null.
  virtual void apply_command(std::string_view command, const Responder* responder,
                             storage::MutationBatch& batch) = 0;

  // Whether the effect of a command on one key never depends on another key. A recovery can then
  // replay a log exactly without some of the keys that it writes. Otherwise it stops there.
  virtual bool has_independent_keys() const { return false; }
  // Whether the shard can have lost writes that an operator must reconcile with other shards.
  virtual bool needs_repair() const { return false; }

  // The replicated state that is held in memory, for checkpoints and snapshots. save_state() runs
  // on the reactor, so large states should share immutable chunks with the result.
  virtual absl::Cord save_state() = 0;
  // Called at most once, on a new state machine.
  virtual void load_state(std::string_view state) = 0;

  // Returns the command that must directly precede a split at `key`, after all commands proposed so
  // far. It is empty if there is none, and nullopt after a read of `rows` has missed.
  virtual std::optional<std::string> prepare_split(std::string_view /*key*/,
                                                   storage::RowReader& /*rows*/) {
    return "";
  }
  // Moves the state of the keys from `key` on to `right`, a new state machine of the same type. The
  // range of this shard shrinks afterwards.
  virtual void split(std::string_view key, StateMachine& right) = 0;
  // Absorbs the following shard. The range of this shard grows afterwards.
  virtual void merge(StateMachine& right) = 0;

  // A replica serves while it leads and has applied all earlier proposals, of any leader. It also
  // stops before a split, a merge or a leader transfer is proposed, so the range is constant while
  // serving and each command applies to the range that it was proposed for. When serving stops, the
  // routers resend every unanswered request: drop all responders and other leader-only state.
  virtual void start_serving() {}
  virtual void stop_serving() {}

  // Replies now or later. The state includes every write committed before the read was sent.
  virtual Progress execute_read(const Request& request) = 0;
  // A hint that execute_read() follows soon. It starts the accesses to the state in memory.
  virtual void prefetch_read(const Request& /*request*/) const {}
  // A hint that receive_write() follows soon. It can append the prefix of the packed rows that the
  // write will read first, with its length.
  virtual void prefetch_write(const Request& /*request*/, ByteBuffer& /*prefixes*/) {}
  // Replies now or later. Leadership is unconfirmed, so the state may be stale.
  virtual void receive_write(const Request& request) = 0;
  // Returns the time after which `command` must not take effect. From then on, reads wait for it.
  virtual ClusterTime get_expiry(std::string_view /*command*/) const { return ClusterTime::max(); }

  // Returns the keys that are unusable without those of `range`, and those themselves. Its bounds
  // must be permitted split keys.
  virtual KeyRange get_dependent_range(const KeyRange& range) const { return range; }

  // Split policy. Returns the permitted split key nearest to `key`, which halves the shard's size
  // or load. A result that is not strictly inside the range cancels the split. Commands already
  // proposed apply before the split, so split() must accept the key in any later state.
  virtual std::string choose_split_key(std::string_view key) { return std::string(key); }
  // Returns true to postpone the splits by size, by load and by request_split(). It must become
  // false within seconds. split() can still be called.
  virtual bool should_defer_split() const { return false; }
  // Merge policy. Two adjacent shards merge only if their total size is below the limit of each.
  virtual size_t get_merge_limit_bytes(size_t default_limit_bytes) { return default_limit_bytes; }
};

// Starts loading the members of `machine` into the CPU cache, without reading any of them.
inline void prefetch_state_machine(const StateMachine& machine) {
  constexpr size_t typical_size_bytes = 12 * cache_line_size_bytes;
  prefetch_bytes(&machine, typical_size_bytes);
}

// Called on the shard's reactor. The state machine must not use `shard` in its destructor.
using StateMachineFactory = std::function<std::unique_ptr<StateMachine>(Shard& shard)>;

}  // namespace hivegraph::kv
