// Orders the pipelined requests that use the same resource.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <initializer_list>
#include <vector>

namespace hivegraph::server {

// Claims of one resource are compatible if their modes are equal and not Exclusive.
enum class ClaimMode : uint8_t { Read, Write, Exclusive };

struct Claim {
  uint64_t resource = 0;  // A hash. A collision only adds an unnecessary wait.
  ClaimMode mode = ClaimMode::Read;
};

// The claims of one request. It must not move while it holds or awaits them.
class ClaimSet {
 public:
  bool has_claims() const { return node_count_ != 0; }

 private:
  friend class ConflictTable;

  struct Node {
    Claim claim;
    ClaimSet* owner = nullptr;
    Node* next_waiter = nullptr;
  };

  std::array<Node, 3> nodes_;
  uint8_t node_count_ = 0;
  uint8_t waiting_count_ = 0;
};

// Grants the claims of each resource in the order of their arrival, which precludes deadlock. Each
// operation takes constant time for each claim that it grants or releases. Not thread-safe.
class ConflictTable {
 public:
  // Requests up to three claims, on distinct resources of `scope`. Returns whether all are granted.
  bool acquire_claims(ClaimSet& owner, uint64_t scope, std::initializer_list<Claim> claims);

  // Releases granted claims, and appends each set whose last claim is now granted to `unblocked`.
  void release_claims(ClaimSet& owner, std::vector<ClaimSet*>& unblocked);

  // Loads what release_claims() will need into the processor's cache.
  void prefetch_claims(const ClaimSet& owner) const;

  size_t get_resource_count() const { return resources_.size(); }

 private:
  struct Resource {
    ClaimSet::Node* first_waiter = nullptr;
    ClaimSet::Node* last_waiter = nullptr;
    uint32_t holder_count = 0;
    ClaimMode mode = ClaimMode::Read;

    bool try_grant(ClaimMode requested_mode);
  };

  absl::flat_hash_map<uint64_t, Resource> resources_;
};

}  // namespace hivegraph::server
