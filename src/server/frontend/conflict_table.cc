#include "server/frontend/conflict_table.h"

#include <span>
#include <utility>

namespace hivegraph::server {

bool ConflictTable::Resource::try_grant(ClaimMode requested_mode) {
  if (holder_count != 0 && (mode != requested_mode || mode == ClaimMode::Exclusive)) return false;
  mode = requested_mode;
  ++holder_count;
  return true;
}

bool ConflictTable::acquire_claims(ClaimSet& owner, uint64_t scope,
                                   std::initializer_list<Claim> claims) {
  for (const Claim& claim : claims) {
    ClaimSet::Node& node = owner.nodes_.at(owner.node_count_++);
    node = {.claim = {claim.resource ^ scope, claim.mode}, .owner = &owner};
    Resource& resource = resources_[node.claim.resource];
    if (resource.first_waiter == nullptr && resource.try_grant(claim.mode)) continue;
    (resource.first_waiter ? resource.last_waiter->next_waiter : resource.first_waiter) = &node;
    resource.last_waiter = &node;
    ++owner.waiting_count_;
  }
  return owner.waiting_count_ == 0;
}

void ConflictTable::prefetch_claims(const ClaimSet& owner) const {
  for (const auto& node : std::span(owner.nodes_).first(owner.node_count_)) {
    resources_.prefetch(node.claim.resource);
  }
}

void ConflictTable::release_claims(ClaimSet& owner, std::vector<ClaimSet*>& unblocked) {
  for (const auto& node : std::span(owner.nodes_).first(std::exchange(owner.node_count_, 0))) {
    const auto entry = resources_.find(node.claim.resource);
    Resource& resource = entry->second;
    --resource.holder_count;
    ClaimSet::Node*& waiter = resource.first_waiter;
    for (; waiter && resource.try_grant(waiter->claim.mode); waiter = waiter->next_waiter) {
      if (--waiter->owner->waiting_count_ == 0) unblocked.push_back(waiter->owner);
    }
    if (resource.holder_count == 0) resources_.erase(entry);
  }
}

}  // namespace hivegraph::server
