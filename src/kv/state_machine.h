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
#include "kv/shard_data.h"

namespace hivegraph::kv {

struct ScanOptions {
  KeyRange range;  // Clipped to the shard.
  size_t max_row_count = 1000;
  size_t max_size_bytes = mebibyte;
  // If set, rows have no values and only the accepted keys are returned. Runs on any thread.
  bool (*key_filter)(std::string_view key) = nullptr;
  // Those of the request. It gets ResourceExhausted if the reactor cannot start the scan in time.
  Responder responder;
  MonotonicTime deadline = MonotonicTime::max();
};

struct ScanResult {
  std::vector<std::pair<std::string, std::string>> rows;
  std::string next_key;  // The scan covered [range.start, next_key).
};

// What a replica offers to its state machine, which it outlives.
class Shard {
 public:
  virtual ~Shard() = default;

  virtual Reactor& get_reactor() = 0;
  virtual const ShardDescriptor& get_descriptor() const = 0;
  virtual ShardData& get_data() = 0;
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
  virtual void propose_command(std::string_view command, const Responder* responder) = 0;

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

// Blocked means that the call changed nothing and must be repeated later. Other than for a read,
// the only valid reason is that ShardData::find returned nullopt. A blocked apply_command may have
// applied a prefix of its command if save_state() records how much.
enum class [[nodiscard]] Progress : uint8_t { Done, Blocked };

// The logic of one replica. Its replicated state is the shard's keys plus whatever save_state()
// returns, and must be a deterministic function of the applied commands. Runs on one reactor.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Starts the loads that `commands` will need. Can be called when their entry is appended.
  virtual void prefetch_commands(std::span<const std::string_view> commands) = 0;
  // Hints that overlap the CPU cache misses of several shards' small entries, which are about to be
  // applied. The first appends the keys that `commands` will use to `keys`, each with its length.
  // The second can read the memory that the first has requested. Neither starts a load.
  virtual void begin_memory_prefetch(std::span<const std::string_view> /*commands*/,
                                     ByteBuffer& /*keys*/) {}
  virtual void finish_memory_prefetch(std::span<const std::string_view> /*commands*/) {}
  // apply_command follows for each of `commands` in order, until one blocks. The span is valid
  // until then.
  virtual void begin_commands(std::span<const std::string_view> commands) {
    prefetch_commands(commands);
  }

  // `responder` is the proposer's if this replica has served ever since the proposal, or else null.
  virtual Progress apply_command(std::string_view command, const Responder* responder) = 0;

  // How many steps of the blocked command have been applied.
  virtual uint32_t get_applied_step_count() const { return 0; }
  // For a recovery: from now on, a command blocks once that count is `step_count`.
  virtual void set_step_limit(uint32_t /*step_count*/) {}
  // For a recovery whose log ends in the blocked command: its applied steps stay, and the next
  // command starts at its first step.
  virtual void abandon_command() {}
  // Whether the effect of a command on one key never depends on another key. A recovery can then
  // replay a log exactly without some of the keys that it writes. Otherwise it stops there.
  virtual bool has_independent_keys() const { return false; }
  // Whether the shard can have lost writes that an operator must reconcile with other shards.
  virtual bool needs_repair() const { return false; }

  // Whether apply_command follows the rules of ShardData::read_keys().
  virtual bool supports_effects() const { return false; }

  // The replicated state that is held in memory, for checkpoints and snapshots. save_state() runs
  // on the reactor, so large states should share immutable chunks with the result.
  virtual absl::Cord save_state() = 0;
  // Called at most once, on a new state machine.
  virtual void load_state(std::string_view state) = 0;

  // Moves the state of the keys from `key` on to `right`, a new state machine of the same type.
  // Keys of both halves are accessible through this shard, whose range shrinks afterwards.
  virtual Progress split(std::string_view key, StateMachine& right) = 0;
  // Absorbs the following shard. Keys of both are accessible through this shard, whose range grows
  // afterwards.
  virtual Progress merge(StateMachine& right) = 0;

  // A replica serves while it leads and has applied all entries of earlier leaders. Serving also
  // stops before a split, a merge or a leader transfer is proposed, so the range is constant while
  // serving and each command applies to the range that it was proposed for. When serving stops, the
  // routers resend every unanswered request: drop all responders and other leader-only state.
  virtual void start_serving() {}
  virtual void stop_serving() {}

  // Replies now or later. The state includes every write committed before the read was sent.
  virtual Progress execute_read(const Request& request) = 0;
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
