#include "rpc/reactor_endpoint.h"

#include "base/prefetch.h"
#include "runtime/reactor_meter.h"
#include "runtime/task.h"

namespace hivegraph::rpc {
namespace {

// A request to this reactor and its response complete within one iteration, while a longer chain
// of local messages cannot starve the sockets.
constexpr size_t max_early_delivery_count = 4;
constexpr size_t prefetch_distance_bytes = 1536;
constexpr Duration reconnect_demand_interval = 1s;
// A message sent this long before an idle session was closed cannot have been lost.
constexpr Duration max_unconfirmed_send_age = 20s;
// Limits the rate at which a sender repeats messages that its peer refuses.
constexpr Duration refusal_report_delay = 50ms;

bool requires_membership(MessageType type) {
  const auto value = static_cast<uint8_t>(type);
  return (value >= 16 && value <= 47) || (value >= 96 && value <= 127);
}

size_t get_max_backlog_size(const LocalNode& local) {
  return local.get_options().max_send_queue_size_bytes + max_frame_body_size_bytes;
}

absl::Status validate_payload_size(std::string_view payload) {
  if (payload.size() <= max_message_size_bytes) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("a call's payload must be at most {} bytes, got {}",
                                                max_message_size_bytes, payload.size()));
}

// Calls `visit` with each message of a batch from a local reactor, and with its prefix.
template <typename Prefix>
void visit_batch(std::string_view batch, auto visit) {
  size_t prefetch_offset = 0;
  for (ByteReader reader(batch); !reader.empty();) {
    // The batch is in another core's cache, and each header locates the next one.
    const size_t offset = batch.size() - reader.get_remaining().size();
    const size_t prefetch_end = std::min(offset + prefetch_distance_bytes, batch.size());
    for (; prefetch_offset < prefetch_end; prefetch_offset += cache_line_size_bytes) {
      __builtin_prefetch(batch.data() + prefetch_offset);
    }
    const auto prefix = reader.read_value<Prefix>();
    visit(prefix, read_message(reader));
  }
}

}  // namespace

ReactorEndpoint::ReactorEndpoint(LocalNode& local, PeerManager& manager, const Siblings& siblings,
                                 size_t index)
    : local_(local),
      manager_(manager),
      siblings_(siblings),
      reactor_(local.get_runtime().get_reactor(index)),
      index_(index),
      address_{local.get_options().node, static_cast<Lane>(index)},
      pacing_timer_(reactor_.create_timer([this] { schedule_flush(); })),
      local_batches_(local.get_runtime().get_reactor_count()),
      outbound_batches_(local_batches_.size()),
      calls_(reactor_, *this) {}

void ReactorEndpoint::set_message_handler(MessageType type,
                                          Callback<Address, std::string_view> handler) {
  message_handlers_[static_cast<size_t>(type)] = std::move(handler);
}

void ReactorEndpoint::set_call_handler(MessageType type,
                                       Callback<Address, std::string_view, CallResponder> handler) {
  call_handlers_[static_cast<size_t>(type)] = std::move(handler);
}

void ReactorEndpoint::add_statistics(TransportStatistics& statistics) const {
  statistics.sent_message_count += sent_message_count_.get_value();
  statistics.sent_batch_count += sent_batch_count_.get_value();
  statistics.sent_size_bytes += sent_size_bytes_.get_value();
  statistics.received_size_bytes += received_size_bytes_.get_value();
}

// Sending.

ReactorEndpoint::Peer& ReactorEndpoint::get_peer(NodeId node) {
  std::unique_ptr<Peer>& peer = peers_[node];
  if (!peer) [[unlikely]] {
    peer = std::make_unique<Peer>();
    peer->state.node = node;
  }
  return *peer;
}

char* ReactorEndpoint::allocate_message(Address destination, MessageType type, size_t size_bytes) {
  HIVEGRAPH_CHECK(size_bytes <= max_message_size_bytes, "size_bytes must be at most {}, got {}",
                  max_message_size_bytes, size_bytes);
  const MessageHeader header{static_cast<uint32_t>(size_bytes), type, MessageKind::OneWay,
                             destination.lane};
  if (destination.node == address_.node) {
    return allocate_local_message({.node = address_.node, .lane = address_.lane}, header);
  }
  Peer& peer = get_peer(destination.node);
  if (!peer.sender_index) peer.sender_index = select_sender_index(destination.node);
  if (*peer.sender_index != index_ && !peer.state.is_down) {
    return allocate_aggregated_message(peer, {static_cast<uint32_t>(sizeof(Lane) + size_bytes),
                                              type, MessageKind::Aggregated, destination.lane});
  }
  return allocate_peer_message(peer, header, Channel::Default);
}

size_t ReactorEndpoint::select_sender_index(NodeId node) const {
  const LinkAssignment& assignment = manager_.get_link_assignment();
  if (assignment.get_peer_count() <= local_.get_options().max_unaggregated_peer_count)
    return index_;
  return assignment.select_reactor_index(node, outbound_batches_.size());
}

char* ReactorEndpoint::allocate_aggregated_message(Peer& peer, MessageHeader header) {
  peer.last_send_time = reactor_.get_time();
  schedule_flush();
  const Target target{peer.state.node, peer.state.session_id};
  char* output = outbound_batches_[*peer.sender_index].extend(sizeof(target) + sizeof(header) +
                                                              header.size_bytes);
  return store_value(store_value(store_value(output, target), header), address_.lane);
}

void ReactorEndpoint::post_outbound_batch(size_t reactor_index) {
  if (outbound_batches_[reactor_index].empty()) return;
  ReactorEndpoint& sender = *siblings_[reactor_index];
  sender.reactor_.post([&sender, batch = take_batch(outbound_batches_[reactor_index], sender)] {
    sender.backlog_size_bytes_ -= batch.size();
    sender.send_outbound_batch(batch.view());
  });
}

void ReactorEndpoint::send_outbound_batch(std::string_view batch) {
  visit_batch<Target>(batch, [this](const Target& target, const Message& message) {
    // The sibling can learn of a session before this reactor does, and must learn of the loss.
    Peer& peer = get_peer(target.node);
    if (peer.state.is_down) [[unlikely]] {
      manager_.post_task(&PeerManager::report_link_failure, target.node, target.session_id,
                         absl::UnavailableError("an aggregated message was dropped"));
      return;
    }
    store_bytes(allocate_peer_message(peer, message.header, Channel::Default), message.payload);
  });
}

char* ReactorEndpoint::allocate_payload(Address destination, MessageType type, MessageKind kind,
                                        Channel channel, size_t size_bytes) {
  const MessageHeader header{static_cast<uint32_t>(size_bytes), type, kind, destination.lane};
  if (destination.node == address_.node) {
    return allocate_local_message({.node = address_.node, .lane = address_.lane}, header);
  }
  return allocate_peer_message(get_peer(destination.node), header, channel);
}

char* ReactorEndpoint::allocate_peer_message(Peer& peer, MessageHeader header, Channel channel) {
  Outbox& outbox = peer.outboxes[static_cast<size_t>(channel)];
  outbox.has_one_way_message |=
      header.kind == MessageKind::OneWay || header.kind == MessageKind::Aggregated;
  if (header.type == urgent_message_type && peer.urgency != Urgency::Urgent) {
    peer.urgency = Urgency::Urgent;
    schedule_flush();
  }
  FrameWriter& writer = outbox.writer;
  if (!writer.has_room() && !open_frame(peer, writer)) [[unlikely]] {
    dropped_payload_.reserve(header.size_bytes + 1);
    schedule_flush();
    return dropped_payload_.data();
  }
  sent_message_count_.add_value(1);
  return writer.allocate_message(header);
}

bool ReactorEndpoint::open_frame(Peer& peer, FrameWriter& writer) {
  if (peer.state.is_down) request_reconnect(peer);
  if (peer.state.is_down || peer.has_overflowed) return false;
  if (writer.has_open_frame()) writer.close_frame(local_.create_stamp(reactor_));
  if (const size_t limit_bytes = local_.get_options().max_send_queue_size_bytes;
      writer.get_size() > limit_bytes && writer.measure_ordinary_frames() > limit_bytes) {
    peer.has_overflowed = true;
    manager_.post_task(&PeerManager::reset_peer, peer.state.node,
                       absl::UnavailableError(fmt::format("the send queue overflowed at {} bytes",
                                                          writer.get_size())));
    return false;
  }
  writer.open_frame();
  schedule_peer_flush(peer);
  return true;
}

void ReactorEndpoint::call(Address destination, MessageType type, std::string_view request,
                           Duration timeout, Channel channel,
                           Callback<CallTable::Response> on_response) {
  const absl::Status status = is_peer_down(destination.node)
                                  ? CallTable::create_peer_down_error(destination.node)
                                  : validate_payload_size(request);
  if (!status.ok()) {
    reactor_.post(
        [status, on_response = std::move(on_response)]() mutable { on_response(status); });
    return;
  }
  const uint64_t call_id = calls_.add_call(destination.node, timeout, std::move(on_response));
  send_call_message(destination, type, MessageKind::Request, {call_id, channel == Channel::Bulk},
                    request);
}

void ReactorEndpoint::send_call_message(Address destination, MessageType type, MessageKind kind,
                                        CallHeader header, std::string_view payload) {
  const Channel channel = header.is_bulk ? Channel::Bulk : Channel::Default;
  char* output =
      allocate_payload(destination, type, kind, channel, sizeof(header) + payload.size());
  store_bytes(store_value(output, header), payload);
}

void ReactorEndpoint::schedule_flush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  reactor_.defer(Phase::Flush, [this] { flush_output(); });
}

void ReactorEndpoint::schedule_peer_flush(Peer& peer) {
  if (std::exchange(peer.is_flush_pending, true)) return;
  peers_to_flush_.push_back(&peer);
  schedule_flush();
}

void ReactorEndpoint::flush_output() {
  is_flush_scheduled_ = false;
  early_delivery_count_ = 0;
  dropped_payload_ = {};
  for (size_t index = 0; index < local_batches_.size(); ++index) {
    post_local_batch(index);
    post_outbound_batch(index);
  }
  if (!peers_to_flush_.empty()) flush_due_peers();
}

void ReactorEndpoint::flush_due_peers() {
  const MonotonicTime now = reactor_.get_time();
  const SenderStamp stamp = local_.create_stamp(reactor_);
  MonotonicTime next_send_time = MonotonicTime::max();
  Duration poll_interval = Duration::max();
  std::erase_if(peers_to_flush_, [&](Peer* peer) {
    if (const MonotonicTime time = peer->pacer.get_next_send_time(peer->urgency); time > now) {
      next_send_time = std::min(next_send_time, time);
      poll_interval = std::min(poll_interval, peer->pacer.get_poll_interval());
      return false;
    }
    peer->is_flush_pending = false;
    peer->urgency = Urgency::Normal;
    peer->last_send_time = now;
    for (size_t index = 0; index < channel_count; ++index) flush_outbox(*peer, index, stamp);
    return true;
  });
  if (peers_to_flush_.empty()) return pacing_timer_->cancel();
  pacing_timer_->schedule_at(next_send_time);
  reactor_.extend_iteration(std::min(next_send_time - now, poll_interval));
}

void ReactorEndpoint::flush_outbox(Peer& peer, size_t channel_index, const SenderStamp& stamp) {
  Outbox& outbox = peer.outboxes[channel_index];
  const size_t size_bytes = outbox.writer.get_size();
  if (size_bytes == 0) return;
  const MonotonicTime now = reactor_.get_time();
  // A transfer's backlog says nothing about the delay of the other channel.
  const bool is_timed =
      outbox.connection && static_cast<Channel>(channel_index) == Channel::Default;
  if (outbox.writer.has_open_frame()) {
    outbox.writer.close_frame(stamp,
                              is_timed ? peer.pacer.create_timestamps(now) : LinkTimestamps{});
  }

  if (outbox.connection) {
    if (!outbox.connection->write_frames(outbox.writer.get_frames())) return;
    // Requests that use a link within a zone also cross a longer one, or wait for others that do.
    const Duration round_trip_time = outbox.connection->get_round_trip_time(now);
    peer.pacer.record_batch(now, round_trip_time,
                            longest_round_trip_.add_sample(now, round_trip_time) / 2);
    if (std::exchange(outbox.has_one_way_message, false)) outbox.connection->record_one_way_batch();
    sent_batch_count_.add_value(1);
    sent_size_bytes_.add_value(size_bytes);
    return;
  }
  if (std::exchange(outbox.is_requested, true)) return;
  if (peer.state.session_id == 0) {
    manager_.post_task(&PeerManager::request_session, peer.state.node);
  } else {
    manager_.post_task(&PeerManager::request_link, peer.state.node, peer.state.session_id,
                       LinkId{address_.lane, static_cast<uint16_t>(channel_index)});
  }
}

// Messages between the reactors of this node.

char* ReactorEndpoint::allocate_local_message(const Origin& origin, MessageHeader header) {
  const size_t reactor_index = get_reactor_index(header.lane, local_batches_.size());
  if (reactor_index == index_) schedule_early_delivery();
  schedule_flush();
  char* output =
      local_batches_[reactor_index].extend(sizeof(origin) + sizeof(header) + header.size_bytes);
  return store_value(store_value(output, origin), header);
}

void ReactorEndpoint::schedule_early_delivery() {
  if (is_early_delivery_scheduled_ || early_delivery_count_ == max_early_delivery_count) return;
  is_early_delivery_scheduled_ = true;
  ++early_delivery_count_;
  reactor_.defer(Phase::Process, [this] { deliver_early(); });
}

// Keeps the rest of this iteration out of the latency of received and self-addressed messages.
void ReactorEndpoint::deliver_early() {
  is_early_delivery_scheduled_ = false;
  if (std::exchange(has_messages_to_forward_, false)) {
    for (size_t index = 0; index < local_batches_.size(); ++index) {
      if (index != index_) post_local_batch(index);
    }
  }
  // A batch must not overtake an earlier one that is still in the reactor's queue.
  if (posted_own_batch_count_ > 0) return;
  std::swap(delivered_batch_, local_batches_[index_]);
  dispatch_local_batch(delivered_batch_.view());
  delivered_batch_.clear();
  if (delivered_batch_.capacity() > max_retained_capacity_bytes) delivered_batch_ = {};
}

ByteBuffer ReactorEndpoint::take_batch(ByteBuffer& next_batch, ReactorEndpoint& target) {
  ByteBuffer batch = std::exchange(next_batch, {});
  next_batch.reserve(std::min(std::bit_ceil(batch.size() * 3 / 2), target_frame_size_bytes));
  const size_t backlog_size_bytes = target.backlog_size_bytes_ += batch.size();
  has_seen_backlog_ |= backlog_size_bytes > get_max_backlog_size(local_);
  return batch;
}

void ReactorEndpoint::post_local_batch(size_t reactor_index) {
  if (local_batches_[reactor_index].empty()) return;
  ReactorEndpoint& target = *siblings_[reactor_index];
  if (&target == this) ++posted_own_batch_count_;
  target.reactor_.post([this, &target, batch = take_batch(local_batches_[reactor_index], target)] {
    if (&target == this) --posted_own_batch_count_;
    target.backlog_size_bytes_ -= batch.size();
    target.dispatch_local_batch(batch.view());
  });
}

absl::Status ReactorEndpoint::check_sibling_backlogs() {
  for (const auto& sibling : siblings_) {
    if (const size_t size_bytes = sibling->backlog_size_bytes_;
        size_bytes > get_max_backlog_size(local_)) {
      return absl::UnavailableError(
          fmt::format("local reactor {} has {} undelivered bytes", sibling->index_, size_bytes));
    }
  }
  has_seen_backlog_ = false;
  return absl::OkStatus();
}

void ReactorEndpoint::dispatch_local_batch(std::string_view batch) {
  uint64_t open_session_id = 0;
  visit_batch<Origin>(batch, [&](const Origin& origin, const Message& message) {
    if (origin.session_id != 0 && origin.session_id != open_session_id) {
      // No message of a session may follow its Down event.
      if (get_peer(origin.node).state.session_id != origin.session_id) return;
      open_session_id = origin.session_id;
    }
    dispatch_message(origin, message);
  });
}

// Receiving.

void ReactorEndpoint::adopt_link(Link link) {
  Peer& peer = get_peer(link.node);
  if (peer.state.session_id != link.session_id) return;
  Outbox& outbox = peer.outboxes[link.id.channel_index];
  const Origin origin{link.node, link.session_id, link.id.lane};
  Connection::Handlers handlers;
  handlers.on_frame = [this, origin, &peer](const Frame& frame) {
    // The pacer measures the link on which this reactor sends.
    if (origin.lane == address_.lane) {
      // The wait for a busy reactor is no queue of the network, and pacing would only add to it.
      const MonotonicTime now = reactor_.get_time();
      peer.pacer.record_received_timestamps(now - reactor_meter.estimate_input_wait(now),
                                            frame.timestamps);
    }
    return receive_frame(origin, frame);
  };
  handlers.on_writable = [this, &peer, &outbox] {
    if (outbox.writer.get_size() > 0) schedule_peer_flush(peer);
  };
  handlers.on_failed = [this, origin](const absl::Status& reason) {
    manager_.post_task(&PeerManager::report_link_failure, origin.node, origin.session_id, reason);
  };
  peer.connections.push_back(std::make_unique<Connection>(
      std::move(link.stream), std::move(link.counters), std::move(handlers)));
  if (link.id.lane != address_.lane) return;
  outbox.connection = peer.connections.back().get();
  schedule_peer_flush(peer);
}

absl::Status ReactorEndpoint::receive_frame(Origin origin, const Frame& frame) {
  RETURN_IF_ERROR(local_.observe_stamp(reactor_, frame.stamp));
  if (has_seen_backlog_) RETURN_IF_ERROR(check_sibling_backlogs());
  received_size_bytes_.add_value(sizeof(FrameHeader) + frame.body.size());
  origin.is_member =
      frame.stamp.cluster_id != 0 && frame.stamp.cluster_id == local_.get_cluster_id();
  for (ByteReader body(frame.body); !body.empty();) {
    const Message message = read_message(body);
    if (!body.ok()) return absl::DataLossError("a message extends beyond its frame");
    if (get_reactor_index(message.header.lane, local_batches_.size()) == index_) {
      dispatch_message(origin, message);
    } else {
      store_bytes(allocate_local_message(origin, message.header), message.payload);
      has_messages_to_forward_ = true;
    }
  }
  if (has_messages_to_forward_) schedule_early_delivery();
  return absl::OkStatus();
}

void ReactorEndpoint::dispatch_message(Origin origin, Message message) {
  if (message.header.kind == MessageKind::Aggregated) {
    ByteReader reader(message.payload);
    origin.lane = reader.read_value<Lane>();
    if (!reader.ok()) return;
    message.header.kind = MessageKind::OneWay;
    message.payload = reader.get_remaining();
  }
  const Address source{origin.node, origin.lane};
  const MessageType type = message.header.type;
  const bool is_permitted = origin.is_member || !requires_membership(type);
  if (message.header.kind == MessageKind::Refusal) {
    handle_refusal(source.node);
  } else if (message.header.kind != MessageKind::OneWay) {
    dispatch_call_message(source, message, is_permitted);
  } else if (!is_permitted) {
    allocate_payload(source, type, MessageKind::Refusal, Channel::Default, 0);
  } else if (auto& handler = message_handlers_[static_cast<size_t>(type)]) {
    handler(source, message.payload);
  }
}

void ReactorEndpoint::dispatch_call_message(Address source, const Message& message,
                                            bool is_permitted) {
  ByteReader reader(message.payload);
  auto header = reader.read_value<CallHeader>();
  if (!reader.ok()) return;
  const std::string_view payload = reader.get_remaining();
  if (message.header.kind == MessageKind::Response) {
    const absl::Status status(header.status_code, {payload.data(), payload.size()});
    calls_.complete_call(header.call_id, status.ok() ? CallTable::Response(payload) : status);
    return;
  }

  const MessageType type = message.header.type;
  auto respond = [this, source, type, header](const absl::StatusOr<std::string>& response) mutable {
    const absl::Status status =
        response.ok() ? validate_payload_size(*response) : response.status();
    header.status_code = status.code();
    const std::string error_message(status.message());
    send_call_message(source, type, MessageKind::Response, header,
                      status.ok() ? *response : error_message);
  };
  auto& handler = call_handlers_[static_cast<size_t>(type)];
  if (is_permitted && handler) return handler(source, payload, respond);
  respond(absl::UnavailableError(fmt::format("node {} does not yet accept calls of type {}",
                                             address_.node, static_cast<int>(type))));
}

// Peer state.

// The loss is reported without a reset, which would also fail the calls by which a node joins.
void ReactorEndpoint::handle_refusal(NodeId node) {
  if (std::exchange(get_peer(node).is_refusal_pending, true)) return;
  run_after(reactor_, refusal_report_delay, [this, node] {
    Peer& peer = get_peer(node);
    peer.is_refusal_pending = false;
    if (peer.state.is_down) return;
    // The peer sees no Down event, so the messages that the listeners send must not be dropped.
    peer.is_reporting_refusal = true;
    notify_listeners(node, PeerEvent::Down);
    peer.is_reporting_refusal = false;
    notify_listeners(node, PeerEvent::Up);
  });
}

void ReactorEndpoint::apply_peer_state(PeerState state) {
  Peer& peer = get_peer(state.node);
  if (state.session_id == 0 && !state.is_down) {
    if (!peer.is_flush_pending &&
        peer.last_send_time < reactor_.get_time() - max_unconfirmed_send_age) {
      peers_.erase(state.node);
      return;
    }
    // A message raced with the closing of an idle session.
    state.is_down = true;
    request_reconnect(peer);
  }

  const bool was_down = std::exchange(peer.state, state).is_down;
  if (state.is_down) {
    peer.outboxes = {};
    peer.connections.clear();
    peer.sender_index.reset();
    peer.pacer = {};
    peer.has_overflowed = false;
    if (!was_down) notify_listeners(state.node, PeerEvent::Down);
    calls_.fail_calls(state.node);
    return;
  }
  for (Outbox& outbox : peer.outboxes) outbox.is_requested = false;
  schedule_peer_flush(peer);
  if (was_down) notify_listeners(state.node, PeerEvent::Up);
}

bool ReactorEndpoint::is_peer_down(NodeId node) {
  const auto entry = peers_.find(node);
  if (entry == peers_.end()) return false;
  if (!entry->second->state.is_down) return entry->second->is_reporting_refusal;
  request_reconnect(*entry->second);
  return true;
}

void ReactorEndpoint::request_reconnect(Peer& peer) {
  if (reactor_.get_time() < peer.next_demand_time) return;
  peer.next_demand_time = reactor_.get_time() + reconnect_demand_interval;
  manager_.post_task(&PeerManager::request_session, peer.state.node);
}

void ReactorEndpoint::watch_peer(NodeId node) {
  if (node == address_.node) return;
  if (++watch_counts_[node] == 1) manager_.post_task(&PeerManager::add_watches, node, 1);
}

void ReactorEndpoint::unwatch_peer(NodeId node) {
  if (node == address_.node) return;
  const auto entry = watch_counts_.find(node);
  HIVEGRAPH_CHECK(entry != watch_counts_.end(), "node {} is not watched", node);
  if (--entry->second > 0) return;
  watch_counts_.erase(entry);
  manager_.post_task(&PeerManager::add_watches, node, -1);
}

void ReactorEndpoint::add_peer_listener(Callback<NodeId, PeerEvent> listener) {
  listeners_.push_back(std::move(listener));
}

void ReactorEndpoint::notify_listeners(NodeId node, PeerEvent event) {
  for (auto& listener : listeners_) listener(node, event);
}

}  // namespace hivegraph::rpc
