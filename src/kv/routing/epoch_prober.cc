#include "kv/routing/epoch_prober.h"

#include <numeric>

#include "raft/timing.h"

namespace hivegraph::kv {
namespace {

constexpr rpc::MessageType probe_message_type{42};
constexpr rpc::MessageType report_message_type{43};

// A link that no read uses is probed at this interval, to learn whether it has become the faster.
constexpr Duration delay_sample_interval = 100ms;
// Reads then fall back to read rounds, which make a leader without a quorum step down.
constexpr Duration max_probe_age = 500ms;
constexpr size_t max_spare_buffer_count = 4;
constexpr size_t max_spare_buffer_size_bytes = 64 * kibibyte;

// A report repeats its probe. The epochs follow unless their sum is still `epoch_sum`: they only
// rise, so an equal sum means equal epochs.
struct [[gnu::packed]] ProbeMessage {
  uint64_t sequence;
  uint64_t epoch_sum;
  NodeIndex node_index;
};

struct HeldMessageHeader {
  EpochProber::Ticket ticket;
  EpochProber::ReleaseHandler* on_released;
  size_t size_bytes;
};

}  // namespace

Duration EpochProber::Link::get_timeout() const {
  return raft::read_fallback_delay + 2 * mean_delay;
}

EpochProber::Probe* EpochProber::Link::find_probe(uint64_t sequence) {
  const uint64_t later_count = last_sequence - sequence;
  return later_count < probes.size() ? &probes[probes.size() - 1 - later_count] : nullptr;
}

EpochProber::EpochProber(Reactor& reactor, rpc::Endpoint& endpoint, const RouteTable& routes)
    : reactor_(reactor),
      endpoint_(endpoint),
      routes_(routes),
      local_address_(endpoint.get_local_address()),
      timer_(reactor.create_timer([this] { check_probes(); })) {}

void EpochProber::start_probing(const VoteEpochs& local_epochs) {
  local_epochs_ = &local_epochs;
  endpoint_.set_message_handler(probe_message_type,
                                std::bind_front(&EpochProber::answer_probe, this));
  endpoint_.set_message_handler(report_message_type,
                                std::bind_front(&EpochProber::receive_report, this));
  endpoint_.add_peer_listener([this](NodeId node, rpc::PeerEvent event) {
    if (event != rpc::PeerEvent::Down) return;
    for (size_t index = 0; index < links_.size(); ++index) {
      if (links_[index] && routes_.get_node(index) == node) fail_link(*links_[index]);
    }
  });
}

uint64_t EpochProber::find_local_epoch(const RouteTarget& target) const {
  for (const NodeIndex node_index : target.followers) {
    if (routes_.get_node(node_index) == local_address_.node && local_epochs_ != nullptr) {
      return (*local_epochs_)[get_reactor_index(target.lane, local_epochs_->size())];
    }
  }
  return 0;
}

EpochProber::Link& EpochProber::get_link(NodeIndex node_index) {
  if (node_index >= links_.size()) links_.resize(node_index + 1);
  std::unique_ptr<Link>& link = links_[node_index];
  if (!link) {
    link = std::make_unique<Link>();
    // The random start keeps a report to this node's previous process from matching.
    link->last_sequence = reactor_.generate_random() >> 1;
  }
  return *link;
}

std::optional<EpochProber::Ticket> EpochProber::request_ticket(const RouteTarget& target,
                                                               const NodeGrid* grid) {
  const MonotonicTime now = reactor_.get_time();
  NodeIndex selected_index = no_node_index;
  Duration min_delay = Duration::max();
  for (const NodeIndex node_index : target.followers) {
    const NodeId node = routes_.get_node(node_index);
    if (node == NodeId{} || local_epochs_ == nullptr || (grid && grid->find_proxies(node)))
      continue;
    const Link& link = get_link(node_index);
    if (now >= link.next_sample_time && link.probes.empty()) request_probe(node_index);
    if (link.vote_epochs.empty() || link.estimate_delay(now) >= min_delay) continue;
    min_delay = link.estimate_delay(now);
    selected_index = node_index;
  }
  if (selected_index == no_node_index) return std::nullopt;
  request_probe(selected_index);
  const Link& link = *links_[selected_index];
  const size_t reactor_index = get_reactor_index(target.lane, link.vote_epochs.size());
  return Ticket{link.vote_epochs[reactor_index], link.last_sequence, selected_index,
                static_cast<uint16_t>(reactor_index)};
}

bool EpochProber::is_verified(const Ticket& ticket) const {
  const Link& link = *links_[ticket.node_index];
  if (link.answered_sequence < ticket.sequence) return false;
  return ticket.reactor_index < link.vote_epochs.size() &&
         link.vote_epochs[ticket.reactor_index] == ticket.vote_epoch;
}

char* EpochProber::hold_message(const Ticket& ticket, size_t size_bytes,
                                ReleaseHandler& on_released) {
  Link& link = *links_[ticket.node_index];
  Probe* probe = link.find_probe(ticket.sequence);
  if (probe == nullptr) return nullptr;
  if (probe->held_messages.empty()) {
    probe->release_time = reactor_.get_time() + link.get_timeout();
    schedule_timer(probe->release_time);
    if (!spare_buffers_.empty()) {
      probe->held_messages = std::move(spare_buffers_.back());
      spare_buffers_.pop_back();
    }
  }
  const HeldMessageHeader header{ticket, &on_released, size_bytes};
  held_size_bytes_ += sizeof(header) + size_bytes;
  char* output = probe->held_messages.extend(sizeof(header) + size_bytes);
  std::memcpy(output, &header, sizeof(header));
  return output + sizeof(header);
}

void EpochProber::request_probe(NodeIndex node_index) {
  Link& link = *links_[node_index];
  if (std::exchange(link.is_probe_due, true)) return;
  const MonotonicTime now = reactor_.get_time();
  ++link.last_sequence;
  link.probes.push_back({now});
  link.next_sample_time = now + delay_sample_interval;
  link.oldest_send_time = std::min(link.oldest_send_time, now);
  schedule_timer(now + max_probe_age);
  if (due_node_indexes_.empty()) reactor_.defer(Phase::Process, [this] { send_probes(); });
  due_node_indexes_.push_back(node_index);
}

void EpochProber::send_probes() {
  for (const NodeIndex node_index : due_node_indexes_) {
    Link& link = *links_[node_index];
    if (!std::exchange(link.is_probe_due, false)) continue;
    const ProbeMessage probe{link.last_sequence, link.epoch_sum, node_index};
    endpoint_.send_message({routes_.get_node(node_index), local_address_.lane}, probe_message_type,
                           view_bytes(probe));
  }
  due_node_indexes_.clear();
}

void EpochProber::answer_probe(rpc::Address source, std::string_view message) {
  const auto probe = ByteReader(message).read_value<ProbeMessage>();
  const VoteEpochs& epochs = *local_epochs_;
  if (std::accumulate(epochs.begin(), epochs.end(), uint64_t{0}) == probe.epoch_sum) {
    return endpoint_.send_message(source, report_message_type, view_bytes(probe));
  }
  char* output = endpoint_.allocate_message(source, report_message_type,
                                            sizeof(probe) + epochs.size() * sizeof(uint64_t));
  output = store_value(output, probe);
  for (const uint64_t epoch : epochs) output = store_value(output, epoch);
}

void EpochProber::receive_report(rpc::Address /*source*/, std::string_view message) {
  ByteReader input(message);
  const auto report = input.read_value<ProbeMessage>();
  Link* link = report.node_index < links_.size() ? links_[report.node_index].get() : nullptr;
  const Probe* probe = link == nullptr ? nullptr : link->find_probe(report.sequence);
  if (probe == nullptr) return;
  if (!input.empty()) {
    link->vote_epochs.clear();
    link->epoch_sum = 0;
    while (!input.empty()) {
      link->epoch_sum += link->vote_epochs.emplace_back(input.read_value<uint64_t>());
    }
  } else if (report.epoch_sum != link->epoch_sum) {
    return;  // It confirms other epochs than those that the link has now.
  }
  link->answered_sequence = report.sequence;
  // An unused link has few samples, so one stall must not dominate its mean.
  const Duration delay = std::min(reactor_.get_time() - probe->send_time, link->get_timeout());
  link->mean_delay += (delay - link->mean_delay) / 8;
  finish_probes(*link, report.sequence);
}

// A release handler can request tickets and hold messages.
void EpochProber::finish_probes(Link& link, uint64_t sequence) {
  while (link.find_probe(sequence) != nullptr) {
    ByteBuffer messages = std::move(link.probes.front().held_messages);
    link.probes.pop_front();
    link.oldest_send_time =
        link.probes.empty() ? MonotonicTime::max() : link.probes.front().send_time;
    release_messages(std::move(messages));
  }
}

void EpochProber::release_messages(ByteBuffer messages) {
  if (messages.empty()) return;
  held_size_bytes_ -= messages.size();
  for (ByteReader input(messages.view()); !input.empty();) {
    HeldMessageHeader header{};
    std::memcpy(&header, input.read_bytes(sizeof(header)).data(), sizeof(header));
    (*header.on_released)(input.read_bytes(header.size_bytes),
                          is_verified(header.ticket) ? header.ticket.vote_epoch : 0);
  }
  if (spare_buffers_.size() < max_spare_buffer_count &&
      messages.capacity() <= max_spare_buffer_size_bytes) {
    spare_buffers_.emplace_back(std::move(messages)).clear();
  }
}

void EpochProber::fail_link(Link& link) {
  link.vote_epochs.clear();
  link.epoch_sum = 0;
  link.is_probe_due = false;
  finish_probes(link, link.last_sequence);
}

void EpochProber::schedule_timer(MonotonicTime deadline) {
  if (deadline < timer_deadline_) timer_->schedule_at(timer_deadline_ = deadline);
}

void EpochProber::check_probes() {
  timer_deadline_ = MonotonicTime::max();
  const MonotonicTime now = reactor_.get_time();
  std::vector<Link*> silent_links;
  std::vector<ByteBuffer> overdue_messages;
  for (const std::unique_ptr<Link>& link : links_) {
    if (!link || link->probes.empty()) continue;
    if (link->oldest_send_time + max_probe_age <= now) {
      silent_links.push_back(link.get());
      continue;
    }
    schedule_timer(link->oldest_send_time + max_probe_age);
    for (Probe& probe : link->probes) {
      if (probe.release_time <= now) {
        probe.release_time = MonotonicTime::max();
        overdue_messages.push_back(std::exchange(probe.held_messages, {}));
      }
      schedule_timer(probe.release_time);
    }
  }
  for (Link* link : silent_links) fail_link(*link);
  for (ByteBuffer& messages : overdue_messages) release_messages(std::move(messages));
}

}  // namespace hivegraph::kv
