// Orders the pipelined requests that use the same resource.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <initializer_list>
#include <list>
#include <span>
#include <vector>

#include "server/frontend/overtaken_writes.h"

namespace hivegraph::server {

// Claims of one resource are compatible if their modes are equal and not Exclusive.
enum class ClaimMode : uint8_t { Read, Write, Exclusive };

struct Claim {
  // A hash, of which the low 44 bits are used. A collision only adds an unnecessary wait.
  uint64_t resource = 0;
  ClaimMode mode = ClaimMode::Read;
  // Such a Read can be granted before such a Write that arrived earlier; see OvertakenWrites. The
  // Read must be its owner's only claim, and must be released without waiting for the Write.
  bool is_reorderable = false;
};

// The claims of one request. It must not move while it awaits them.
class ClaimSet {
 public:
  bool has_claims() const { return resource_count_ != 0; }

 private:
  friend class ConflictTable;

  std::array<uint64_t, 3> resources_{};
  uint8_t resource_count_ = 0;
  bool has_extra_resources_ = false;  // See ConflictTable::extra_resources_.
  uint8_t waiting_count_ = 0;
};

// Grants the claims of each resource in the order of their arrival, which precludes deadlock.
// Reorderable reads and writes that would take turns are instead granted as all reads and then all
// writes. Each operation takes constant time for each claim that it grants or releases. Not
// thread-safe.
//
// Each connection has its own table. Every request passes through it twice, so it is kept small
// enough to be prefetched whole: eight bytes for each claimed resource, with linear probing.
class ConflictTable {
 public:
  // Requests claims on distinct resources. Returns whether all are granted.
  bool acquire_claims(ClaimSet& owner, std::span<const Claim> claims);
  bool acquire_claims(ClaimSet& owner, std::initializer_list<Claim> claims) {
    return acquire_claims(owner, std::span(claims));
  }

  // Releases granted claims, and appends each set whose last claim is now granted to `unblocked`.
  void release_claims(ClaimSet& owner, std::vector<ClaimSet*>& unblocked);

  // Loads the table into the processor's cache, unless `request_count` new requests would use too
  // little of it.
  void prefetch_slots(size_t request_count) const;
  // Loads what release_claims() will need into the processor's cache.
  void prefetch_claims(const ClaimSet& owner) const;

  OvertakenWrites& get_overtaken_writes() { return overtaken_writes_; }
  size_t get_resource_count() const { return resource_count_; }

 private:
  static constexpr size_t min_slot_count = 8;
  static constexpr int resource_bit_count = 44;
  static constexpr int holder_bit_count = 17;

  struct Slot {
    uint64_t resource : resource_bit_count;
    uint64_t holder_count : holder_bit_count;  // Zero in an empty slot.
    ClaimMode mode : 2;
    bool has_waiters : 1;

    bool try_grant(ClaimMode requested_mode);
  };

  struct Waiter {
    ClaimSet* owner;
    ClaimMode mode;
    bool is_reorderable;
  };

  size_t get_home_index(uint64_t resource) const;
  // Returns the slot of `resource`, or the empty one that it would take.
  Slot& find_slot(uint64_t resource);
  void erase_slot(size_t index);
  void resize_slots(size_t slot_count);
  void move_reads_to_front(std::list<Waiter>& queue);
  void grant_waiters(Slot& slot, std::vector<ClaimSet*>& unblocked);

  std::vector<Slot> slots_ = std::vector<Slot>(min_slot_count);  // Its size is a power of two.
  size_t resource_count_ = 0;
  absl::flat_hash_map<uint64_t, std::list<Waiter>> waiters_;  // By resource.
  // Those that do not fit into their ClaimSet, which only a guarded write has.
  absl::flat_hash_map<const ClaimSet*, std::vector<uint64_t>> extra_resources_;
  OvertakenWrites overtaken_writes_;
};

}  // namespace hivegraph::server
