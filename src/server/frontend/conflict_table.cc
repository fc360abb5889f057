#include "server/frontend/conflict_table.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/prefetch.h"
#include "base/sparse_table.h"

namespace hivegraph::server {
namespace {

constexpr uint64_t golden_ratio = 0x9E3779B97F4A7C15;
// Bounds the work that the writes add to each page.
constexpr size_t max_overtaken_write_count = 64;

}  // namespace

bool ConflictTable::Slot::try_grant(ClaimMode requested_mode) {
  if (holder_count != 0 && (mode != requested_mode || mode == ClaimMode::Exclusive ||
                            holder_count == (1 << holder_bit_count) - 1)) {
    return false;
  }
  mode = requested_mode;
  ++holder_count;
  return true;
}

bool ConflictTable::acquire_claims(ClaimSet& owner, std::span<const Claim> claims) {
  if (resource_count_ > slots_.size() / 3) resize_slots(slots_.size() * 2);
  for (const Claim& claim : claims) {
    const uint64_t resource = claim.resource & ((uint64_t{1} << resource_bit_count) - 1);
    if (owner.resource_count_ < owner.resources_.size()) [[likely]] {
      owner.resources_.at(owner.resource_count_++) = resource;
    } else {
      owner.has_extra_resources_ = true;
      extra_resources_[&owner].push_back(resource);
    }
    Slot& slot = find_slot(resource);
    if (slot.holder_count == 0) {
      slot = {.resource = resource, .holder_count = 1, .mode = claim.mode};
      ++resource_count_;
    } else if (slot.has_waiters || !slot.try_grant(claim.mode)) {
      slot.has_waiters = true;
      waiters_[resource].push_back({&owner, claim.mode, claim.is_reorderable});
      ++owner.waiting_count_;
    }
  }
  return owner.waiting_count_ == 0;
}

void ConflictTable::prefetch_slots(size_t request_count) const {
  // Sequential lines load about this much faster than a request's own cache miss.
  constexpr size_t max_bytes_per_request = 8 * cache_line_size_bytes;
  const size_t size_bytes = slots_.size() * sizeof(Slot);
  if (size_bytes <= request_count * max_bytes_per_request)
    prefetch_bytes(slots_.data(), size_bytes);
}

void ConflictTable::prefetch_claims(const ClaimSet& owner) const {
  for (const uint64_t resource : std::span(owner.resources_).first(owner.resource_count_)) {
    __builtin_prefetch(&slots_[get_home_index(resource)]);
  }
}

void ConflictTable::release_claims(ClaimSet& owner, std::vector<ClaimSet*>& unblocked) {
  overtaken_writes_.remove_request(owner);
  const auto release_resource = [&](uint64_t resource) {
    Slot& slot = find_slot(resource);
    --slot.holder_count;
    if (slot.has_waiters) grant_waiters(slot, unblocked);
    if (slot.holder_count == 0) erase_slot(&slot - slots_.data());
  };
  const size_t count = std::exchange(owner.resource_count_, 0);
  std::ranges::for_each(std::span(owner.resources_).first(count), release_resource);
  if (std::exchange(owner.has_extra_resources_, false)) [[unlikely]] {
    std::ranges::for_each(extra_resources_.extract(&owner).mapped(), release_resource);
    shrink_if_sparse(extra_resources_);
  }
  if (slots_.size() > min_slot_count && resource_count_ < slots_.size() / 16) {
    resize_slots(slots_.size() / 2);
  }
}

// Reordering gains nothing unless a read is between two writes. An overtaken write stops being
// reorderable, so it waits for only one group of later reads.
void ConflictTable::move_reads_to_front(std::list<Waiter>& queue) {
  auto end = queue.begin();
  size_t write_count = 0;
  bool has_later_read = false;
  bool has_alternation = false;
  for (; end != queue.end() && end->is_reorderable; ++end) {
    if (end->mode == ClaimMode::Read) {
      has_later_read = write_count != 0;
    } else if (write_count == max_overtaken_write_count) {
      break;
    } else {
      has_alternation = has_later_read;
      ++write_count;
    }
  }
  if (!has_alternation) return;
  OvertakenWrites::Position position{std::make_shared<WriteRound>(write_count)};
  std::list<Waiter> reads;
  for (auto next = queue.begin(); next != end;) {
    const auto waiter = next++;
    waiter->is_reorderable = false;
    if (waiter->mode == ClaimMode::Read) {
      if (position.earlier_write_count != 0) overtaken_writes_.add_read(*waiter->owner, position);
      reads.splice(reads.end(), queue, waiter);
    } else {
      overtaken_writes_.add_write(*waiter->owner, position);
      ++position.earlier_write_count;
    }
  }
  queue.splice(queue.begin(), reads);
}

void ConflictTable::grant_waiters(Slot& slot, std::vector<ClaimSet*>& unblocked) {
  const auto entry = waiters_.find(uint64_t{slot.resource});
  std::list<Waiter>& queue = entry->second;
  if (slot.holder_count == 0) move_reads_to_front(queue);
  for (; !queue.empty() && slot.try_grant(queue.front().mode); queue.pop_front()) {
    if (--queue.front().owner->waiting_count_ == 0) unblocked.push_back(queue.front().owner);
  }
  slot.has_waiters = !queue.empty();
  if (slot.has_waiters) return;
  waiters_.erase(entry);
  shrink_if_sparse(waiters_);
}

size_t ConflictTable::get_home_index(uint64_t resource) const {
  return ((resource * golden_ratio) >> 32) & (slots_.size() - 1);
}

ConflictTable::Slot& ConflictTable::find_slot(uint64_t resource) {
  size_t index = get_home_index(resource);
  while (slots_[index].holder_count != 0 && slots_[index].resource != resource) {
    index = (index + 1) & (slots_.size() - 1);
  }
  return slots_[index];
}

// Moves back the following slots whose probe sequence passes through the emptied one.
void ConflictTable::erase_slot(size_t index) {
  const size_t mask = slots_.size() - 1;
  for (size_t next = (index + 1) & mask; slots_[next].holder_count != 0; next = (next + 1) & mask) {
    if (((next - get_home_index(slots_[next].resource)) & mask) < ((next - index) & mask)) continue;
    slots_[std::exchange(index, next)] = slots_[next];
  }
  slots_[index] = {};
  --resource_count_;
}

void ConflictTable::resize_slots(size_t slot_count) {
  for (const Slot slot : std::exchange(slots_, std::vector<Slot>(slot_count))) {
    if (slot.holder_count != 0) find_slot(slot.resource) = slot;
  }
}

}  // namespace hivegraph::server
