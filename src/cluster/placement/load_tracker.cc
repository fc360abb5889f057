#include "cluster/placement/load_tracker.h"

#include <xxhash.h>

#include "base/containers.h"
#include "cluster/shard_client.h"
#include "cluster/shard_operations.h"
#include "kv/transfer_weight.h"

namespace hivegraph::cluster {
namespace {

// How long the outcome of a completed action can take to reach the local replica.
constexpr Duration propagation_timeout = 1s;
// A shard pauses while its new leader applies its backlog, so a node that is catching up takes no
// leaders. See journal/failover.md.
constexpr uint64_t max_unapplied_size_bytes = 128 * kibibyte;
constexpr Duration min_caught_up_duration = 1s;
// A measurement takes microseconds for each replica, so reservations adjust a recent one.
constexpr Duration measurement_lifetime_per_replica = 500us;

}  // namespace

LoadTracker::LoadTracker(NodeContext& context, PeerClient& peer_client, ReactorStores& stores,
                         const NodeCondition& condition)
    : context_(context), peer_client_(peer_client), stores_(stores), condition_(condition) {
  peer_client.set_handler(report_load_method, [this](NodeId, uint64_t fingerprint) {
    return report_load(fingerprint);
  });
  peer_client.set_handler(reserve_method, std::bind_front(&LoadTracker::reserve_capacity, this));
  peer_client.set_handler(release_method, std::bind_front(&LoadTracker::release_capacity, this));
}

Task<std::vector<kv::ShardStatus>> LoadTracker::measure_load() {
  std::vector<kv::ShardStatus> replicas = co_await stores_.list_local_replicas();
  absl::erase_if(grants_, [this](const auto& entry) {
    return entry.second.expiry_time < context_.reactor.get_time() ||
           peer_client_.endpoint.is_peer_down(entry.second.owner);
  });
  load_ = {.reactor_count = context_.self.reactor_count,
           .disk_headroom = context_.disk_headroom,
           .is_slow = context_.slowness != Slowness::None};
  fingerprint_.reset();
  has_measured_ = true;
  measurement_expiry_ =
      context_.reactor.get_time() + measurement_lifetime_per_replica * std::ssize(replicas);
  auto previous_factors = std::exchange(load_factors_, {});
  for (const kv::ShardStatus& replica : replicas) {
    const ShardId shard = replica.route.descriptor.id;
    if (replica.route.leader == context_.self.id || grants_.contains(shard)) {
      load_factors_.insert(previous_factors.extract(shard));
    }
    add_replica(replica);
    if (replica.is_recovering || replica.unapplied_size_bytes > max_unapplied_size_bytes) {
      catch_up_time_ = context_.reactor.get_time();
    }
  }
  for (const auto& [shard, grant] : grants_) {
    load_.add_role(grant.reservation.weight, grant.reservation.role);
  }
  load_.peers.erase(context_.self.id);
  for (const NodeId peer : load_.peers)
    load_.is_disturbed |= peer_client_.endpoint.is_peer_down(peer);
  co_return replicas;
}

void LoadTracker::add_replica(const kv::ShardStatus& replica) {
  const kv::ShardDescriptor& shard = replica.route.descriptor;
  const std::vector<NodeId> voters = list_voters(shard);
  const NodeId self = context_.self.id;
  if (!contains(voters, self)) return;
  ShardWeight weight = compute_shard_weight(shard, context_.options.key_space_policies);
  if (const auto filter = load_factors_.find(shard.id); filter != load_factors_.end()) {
    weight.load_factor = filter->second.get_factor();
  }
  const bool is_reserved = grants_.contains(shard.id);
  load_.add_role(weight, {.is_voter = !is_reserved,
                          .is_leader = !is_reserved && replica.route.leader == self,
                          .is_first_voter = voters.front() == self});
  load_.get_group(weight).requests_per_second += static_cast<uint64_t>(replica.requests_per_second);
  load_.size_bytes += replica.size_bytes;
  load_.peers.insert(voters.begin(), voters.end());
  load_.is_disturbed |= weight.is_hashed && weight.load_factor > 1;
}

int LoadTracker::update_load_factor(ShardId shard, double ratio) {
  LoadFactorFilter& filter = load_factors_.try_emplace(shard).first->second;
  filter.add_sample(ratio, context_.reactor.get_time(), context_.options.load_balance_duration);
  return filter.get_factor();
}

uint64_t LoadTracker::get_fingerprint() {
  if (!fingerprint_) {
    const std::string bytes = encode(load_);
    fingerprint_ = XXH64(bytes.data(), bytes.size(), 0);
  }
  return *fingerprint_;
}

ResultTask<LoadReport> LoadTracker::report_load(uint64_t known_fingerprint) {
  if (context_.phase == NodePhase::Draining) {
    co_return absl::FailedPreconditionError("the node is stopping");
  }
  if (!has_measured_ || context_.phase == NodePhase::Starting) {
    co_return absl::UnavailableError("the node is starting");
  }
  LoadReport report{.fingerprint = get_fingerprint(), .is_stopping = context_.is_stopping};
  if (report.fingerprint != known_fingerprint) report.load = load_;
  co_return report;
}

absl::Status LoadTracker::check_capacity(const Reservation& reservation) const {
  if (reservation.role.is_leader &&
      context_.reactor.get_time() < catch_up_time_ + min_caught_up_duration) {
    return absl::ResourceExhaustedError("the node is catching up");
  }
  // Warming and serving leaders would take the processor time of the repair.
  if (reservation.role.is_leader && std::ranges::any_of(grants_, [](const auto& entry) {
        return entry.second.reservation.is_repair;
      })) {
    return absl::ResourceExhaustedError("the node is rebuilding replicas");
  }
  if (context_.is_stopping && (reservation.role.is_leader || reservation.needs_snapshot)) {
    return absl::ResourceExhaustedError("the node is stopping");
  }
  if (!reservation.needs_snapshot) return absl::OkStatus();
  RETURN_IF_ERROR(check_disk_space(reservation));
  if (reservation.is_space_only) return absl::OkStatus();
  const auto get_reactor = [this](const Reservation& other) {
    return get_reactor_index(other.weight.lane, context_.self.reactor_count);
  };
  size_t incoming_weight = 0;
  for (const auto& [shard, grant] : grants_) {
    if (grant.reservation.needs_snapshot && !grant.has_succeeded &&
        get_reactor(grant.reservation) == get_reactor(reservation)) {
      incoming_weight += kv::get_transfer_weight(grant.reservation.size_bytes);
    }
  }
  if (context_.is_serving && incoming_weight < kv::max_incoming_transfer_weight) {
    return absl::OkStatus();
  }
  return absl::ResourceExhaustedError("the node cannot receive another replica now");
}

// All incoming replicas together must fit. A completed one counts until its grant expires, by when
// the headroom has been measured again.
absl::Status LoadTracker::check_disk_space(const Reservation& reservation) const {
  uint64_t incoming_bytes = reservation.size_bytes;
  for (const auto& [shard, grant] : grants_) {
    if (grant.reservation.needs_snapshot) incoming_bytes += grant.reservation.size_bytes;
  }
  const DiskHeadroom& headroom = context_.disk_headroom;
  const uint64_t limit_bytes = reservation.is_repair ? headroom.repair_bytes : headroom.move_bytes;
  if (incoming_bytes < limit_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("the node is short of disk space: {} incoming bytes, and a headroom of {}",
                  incoming_bytes, limit_bytes));
}

StatusTask LoadTracker::pace_leader_transfer(LeaderOffer offer) {
  double pending_fraction = 0;
  for (const auto& [shard, grant] : grants_) {
    if (!grant.has_succeeded)
      pending_fraction += grant.reservation.leader_offer.compute_load_fraction();
  }
  CO_ASSIGN_OR_RETURN(const Duration delay,
                      leader_intake_.schedule_transfer(offer, condition_.pressure, pending_fraction,
                                                       context_.reactor.get_time()));
  if (delay > 0s) co_await sleep_for(context_.reactor, delay);
  co_return absl::OkStatus();
}

ResultTask<GroupLoad> LoadTracker::reserve_capacity(NodeId owner, Reservation reservation) {
  if (const NodeId target = std::exchange(reservation.forward_to, {}); target != NodeId{}) {
    co_return co_await peer_client_.call_peer(target, reserve_method, reservation);
  }
  if (const auto earlier = grants_.find(reservation.shard);
      reservation.is_space_only && earlier != grants_.end() && !context_.is_stopping &&
      earlier->second.reservation.needs_snapshot && !earlier->second.has_succeeded) {
    earlier->second.other_owners.push_back(owner);
    earlier->second.expiry_time =
        context_.reactor.get_time() + get_replica_change_timeout(reservation.size_bytes);
    co_return load_.get_group(reservation.weight);
  }
  cancel_grant(reservation.shard);
  CO_RETURN_IF_ERROR(check_capacity(reservation));  // Saves the measurement.
  if (reservation.role.is_leader) {
    CO_RETURN_IF_ERROR(co_await pace_leader_transfer(reservation.leader_offer));
  }
  if (context_.reactor.get_time() >= measurement_expiry_) co_await measure_load();
  CO_RETURN_IF_ERROR(check_capacity(reservation));
  const GroupLoad load = compute_certain_load(reservation);
  const MonotonicTime expiry_time =
      context_.reactor.get_time() + get_replica_change_timeout(reservation.size_bytes);
  Grant& grant = grants_[reservation.shard];
  grant = {std::move(reservation), owner, expiry_time};
  apply_grant(grant, 1);
  co_return load;
}

// A reserved move can still be refused. If it counted as done, its target would look like a source,
// and the moves that corrected this error would cause further ones without end.
GroupLoad LoadTracker::compute_certain_load(const Reservation& reservation) {
  GroupLoad load = load_.get_group(reservation.weight);
  const bool is_addition = reservation.needs_snapshot;
  if (!is_addition && reservation.role.is_voter) return load;  // A leader transfer.
  for (const auto& [shard, grant] : grants_) {
    const Reservation& other = grant.reservation;
    const bool is_opposite = is_addition ? !other.role.is_voter : other.needs_snapshot;
    if (!is_opposite || grant.has_succeeded || other.is_space_only ||
        other.weight.group != reservation.weight.group)
      continue;
    load.replicas[get_reactor_index(other.weight.lane, load.replicas.size())] +=
        (is_addition ? 1 : -1) * other.weight.replica_weight;
  }
  return load;
}

void LoadTracker::apply_grant(const Grant& grant, int sign) {
  const Reservation& reservation = grant.reservation;
  if (reservation.is_space_only) return;
  const ReplicaRole previous_role{.is_voter = !reservation.needs_snapshot,
                                  .is_leader = grant.owner == context_.self.id};
  load_.add_role(reservation.weight, previous_role, -sign);
  load_.add_role(reservation.weight, reservation.role, sign);
  fingerprint_.reset();
}

void LoadTracker::cancel_grant(ShardId shard) {
  const auto entry = grants_.extract(shard);
  if (entry && !entry.mapped().has_succeeded) apply_grant(entry.mapped(), -1);
}

ResultTask<std::monostate> LoadTracker::release_capacity(NodeId owner, ReservationRelease release) {
  if (const NodeId target = std::exchange(release.forward_to, {}); target != NodeId{}) {
    co_return co_await peer_client_.call_peer(target, release_method, release);
  }
  const auto grant = grants_.find(release.shard);
  if (grant == grants_.end()) co_return std::monostate();
  std::vector<NodeId>& other_owners = grant->second.other_owners;
  if (const auto other = std::ranges::find(other_owners, owner); other != other_owners.end()) {
    std::swap(*other, grant->second.owner);
  }
  if (grant->second.owner != owner) co_return std::monostate();
  if (release.has_succeeded) {
    grant->second.has_succeeded = true;
    grant->second.expiry_time = context_.reactor.get_time() + propagation_timeout;
  } else if (!other_owners.empty()) {
    grant->second.owner = other_owners.back();
    other_owners.pop_back();
  } else {
    cancel_grant(release.shard);
  }
  co_return std::monostate();
}

}  // namespace hivegraph::cluster
