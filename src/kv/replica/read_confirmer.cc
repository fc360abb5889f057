#include "kv/replica/read_confirmer.h"

#include "base/containers.h"
#include "kv/rebalancing/leader.h"

namespace hivegraph::kv {
namespace {

// A link that no read uses is probed at this interval, to learn whether it has become the faster.
constexpr Duration delay_sample_interval = 100ms;
// Reads then fall back to read rounds, which make a leader without a quorum step down.
constexpr Duration max_probe_age = 500ms;
constexpr size_t max_spare_queue_size_bytes = 64 * kibibyte;

// A probe, and with `vote_epoch` its report.
struct ProbeMessage {
  uint64_t sequence : 48;
  uint64_t lane : 16;  // Of the link.
  uint64_t vote_epoch;
};

}  // namespace

// The random starts distinguish the epochs and the reports of a node's earlier processes.
ReadConfirmer::ReadConfirmer(Reactor& reactor, rpc::Endpoint& endpoint, storage::Cache& cache,
                             size_t max_size_bytes, Callback<const ReceivedRequest&> on_unconfirmed)
    : reactor_(reactor),
      endpoint_(endpoint),
      cache_(cache),
      max_size_bytes_(max_size_bytes),
      on_unconfirmed_(std::move(on_unconfirmed)),
      vote_epoch_((reactor.generate_random() >> 1) + 1),
      probe_sequence_(vote_epoch_ >> 16),
      timer_(reactor.create_timer([this] { check_probes(); })) {
  endpoint.set_message_handler(message_types::epoch_probe,
                               std::bind_front(&ReadConfirmer::answer_probe, this));
  endpoint.set_message_handler(message_types::epoch_report,
                               std::bind_front(&ReadConfirmer::receive_report, this));
  endpoint.add_peer_listener([this](NodeId node, rpc::PeerEvent event) {
    if (event == rpc::PeerEvent::Down) fail_links(node);
  });
}

void ReadConfirmer::add_witness(Replica& replica, rpc::Address source, uint64_t vote_epoch) {
  Link& link = links_[source];
  link.address = source;
  link.vote_epoch = vote_epoch;
  Group& group = groups_[replica.get_name().shard];
  group.replica = &replica;
  group.leader = replica.get_leader();
  group.machine = &replica.get_state_machine();
  const Link* first_link = group.witnesses[0].link;
  const size_t index = first_link == nullptr || first_link->address.node == source.node ? 0 : 1;
  group.witnesses[index] = {&link, vote_epoch};
}

bool ReadConfirmer::add_read(const ReceivedRequest& received) {
  const auto entry = groups_.find(received.shard);
  if (entry == groups_.end() || size_bytes_ > max_size_bytes_) return false;
  Group& group = entry->second;
  const MonotonicTime now = received.arrival_time;
  if (!std::ranges::all_of(group.witnesses, &Witness::is_current) && now >= group.next_renewal_time)
      [[unlikely]] {
    group.next_renewal_time = now + max_probe_age;
    return false;
  }
  Link* link = select_link(group, now);
  if (link) queue_read(*link, received);
  return link != nullptr;
}

ReadConfirmer::Link* ReadConfirmer::select_link(const Group& group, MonotonicTime now) {
  Link* selected = nullptr;
  for (const Witness& witness : group.witnesses) {
    if (!witness.is_current()) continue;
    Link& link = *witness.link;
    if (now >= link.next_sample_time && link.probes.empty()) request_probe(link);
    if (!selected || link.estimate_delay(now) < selected->estimate_delay(now)) selected = &link;
  }
  return selected;
}

void ReadConfirmer::queue_read(Link& link, const ReceivedRequest& received) {
  size_bytes_ -= link.new_reads.get_size_bytes();
  link.new_reads.push_request(received);
  size_bytes_ += link.new_reads.get_size_bytes();
  request_probe(link);
}

void ReadConfirmer::request_probe(Link& link) {
  if (std::exchange(link.is_probe_due, true)) return;
  if (due_links_.empty()) reactor_.defer(Phase::Process, [this] { send_probes(); });
  due_links_.push_back(&link);
}

void ReadConfirmer::send_probes() {
  const MonotonicTime now = reactor_.get_time();
  for (Link* link : due_links_) {
    const MonotonicTime deadline = now + std::min(link->get_timeout(), max_probe_age);
    link->is_probe_due = false;
    link->next_sample_time = now + delay_sample_interval;
    link->oldest_send_time = std::min(link->oldest_send_time, now);
    link->probes.push_back({++probe_sequence_, now, deadline,
                            std::exchange(link->new_reads, std::move(spare_queue_))});
    const ProbeMessage probe{probe_sequence_, static_cast<uint16_t>(link->address.lane), 0};
    endpoint_.send_message(link->address, message_types::epoch_probe, view_bytes(probe));
    schedule_timer(deadline);
  }
  due_links_.clear();
}

void ReadConfirmer::answer_probe(rpc::Address source, std::string_view message) {
  auto report = ByteReader(message).read_value<ProbeMessage>();
  report.vote_epoch = vote_epoch_;
  endpoint_.send_message(source, message_types::epoch_report, view_bytes(report));
}

void ReadConfirmer::receive_report(rpc::Address source, std::string_view message) {
  const auto report = ByteReader(message).read_value<ProbeMessage>();
  const auto entry = links_.find({source.node, static_cast<Lane>(report.lane)});
  if (entry == links_.end()) return;
  Link& link = entry->second;
  const auto is_answered = [&](const Probe& probe) { return probe.sequence == report.sequence; };
  if (std::ranges::none_of(link.probes, is_answered)) return;
  link.vote_epoch = report.vote_epoch;
  for (; !link.probes.empty() && link.probes.front().sequence <= report.sequence;
       link.probes.pop_front()) {
    Probe& probe = link.probes.front();
    link.record_delay(reactor_.get_time() - probe.send_time);
    size_bytes_ -= probe.reads.get_size_bytes();
    execute_reads(probe.reads, {&link, report.vote_epoch});
    if (probe.reads.get_size_bytes() <= max_spare_queue_size_bytes) {
      probe.reads.clear();
      spare_queue_ = std::move(probe.reads);
    }
  }
  link.oldest_send_time =
      link.probes.empty() ? MonotonicTime::max() : link.probes.front().send_time;
}

void ReadConfirmer::execute_reads(const RequestQueue& reads, const Witness& witness) {
  const auto find_confirmed_group = [&](ShardId shard) {
    const auto entry = groups_.find(shard);
    const bool is_confirmed = entry != groups_.end() && contains(entry->second.witnesses, witness);
    return is_confirmed ? &entry->second : nullptr;
  };
  reads.visit_request_groups([&](std::span<ReceivedRequest> requests, auto keys) {
    for (const ReceivedRequest& received : requests) {
      if (const Group* group = find_confirmed_group(received.shard)) {
        group->replica->prefetch_read_state();
        group->leader->prefetch_read_state();
        prefetch_state_machine(*group->machine);
      }
    }
    cache_.prefetch(keys);
    for (ReceivedRequest& received : requests) {
      const Group* group = find_confirmed_group(received.shard);
      if (!group || !group->leader->execute_confirmed_read(received)) on_unconfirmed_(received);
    }
  });
}

void ReadConfirmer::schedule_timer(MonotonicTime deadline) {
  if (deadline < timer_deadline_) timer_->schedule_at(timer_deadline_ = deadline);
}

void ReadConfirmer::check_probes() {
  timer_deadline_ = MonotonicTime::max();
  const MonotonicTime now = reactor_.get_time();
  for (auto& [address, link] : links_) {
    if (link.oldest_send_time <= now - max_probe_age) fail_links(address.node);
    for (Probe& probe : link.probes) {
      if (probe.deadline <= now) move_overdue_reads(link, probe);
      schedule_timer(probe.deadline);
    }
  }
}

void ReadConfirmer::move_overdue_reads(Link& link, Probe& probe) {
  const MonotonicTime now = reactor_.get_time();
  const Duration age = now - probe.send_time;
  probe.deadline = probe.send_time + std::min(2 * age, max_probe_age);
  size_bytes_ -= probe.reads.get_size_bytes();
  probe.reads.drain_requests([&](const ReceivedRequest& received) {
    const auto entry = groups_.find(received.shard);
    if (entry == groups_.end()) return on_unconfirmed_(received);
    const auto& witnesses = entry->second.witnesses;
    const Witness& other = witnesses[witnesses[0].link == &link ? 1 : 0];
    if (!other.is_current()) return on_unconfirmed_(received);
    if (other.link->estimate_delay(now) < age / 2) return queue_read(*other.link, received);
    probe.reads.push_request(received);
  });
  size_bytes_ += probe.reads.get_size_bytes();
}

void ReadConfirmer::fail_links(NodeId node) {
  const auto release_reads = [this](RequestQueue& reads) {
    size_bytes_ -= reads.get_size_bytes();
    reads.drain_requests(std::ref(on_unconfirmed_));
  };
  for (auto entry = links_.lower_bound({node}); entry != links_.end() && entry->first.node == node;
       ++entry) {
    Link& link = entry->second;
    link.vote_epoch = 0;
    link.oldest_send_time = MonotonicTime::max();
    for (Probe& probe : std::exchange(link.probes, {})) release_reads(probe.reads);
    release_reads(link.new_reads);
  }
}

}  // namespace hivegraph::kv
