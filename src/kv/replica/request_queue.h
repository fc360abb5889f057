#pragma once

#include <boost/container/static_vector.hpp>

#include <span>

#include "base/bytes.h"
#include "kv/routing/protocol.h"

namespace hivegraph::kv {

// Copies of received requests in one buffer, in arrival order.
class RequestQueue {
 public:
  bool empty() const { return buffer_.empty(); }
  size_t get_size_bytes() const { return buffer_.size(); }
  void clear() { buffer_.clear(); }

  void push_request(const ReceivedRequest& received) {
    store_record(buffer_.extend(get_record_size_bytes(received)), received);
  }

  // A record is the copy of one request.
  static size_t get_record_size_bytes(const ReceivedRequest& received) {
    return sizeof(Envelope) + received.message.size() +
           received.request.responder.trace.get_encoded_size_bytes();
  }

  static ReceivedRequest read_record(ByteReader& input) {
    const auto envelope = input.read_value<Envelope>();
    ReceivedRequest received =
        parse_request({envelope.node, envelope.lane}, input.read_bytes(envelope.size_bytes),
                      MonotonicTime(Duration(envelope.arrival_time_ns)));
    received.request.responder.trace.decode(input, NodeId{});
    return received;
  }

  static void store_record(char* output, const ReceivedRequest& received) {
    const rpc::Address& source = received.request.responder.address;
    output =
        store_value(output, Envelope{source.node, received.arrival_time.time_since_epoch().count(),
                                     static_cast<uint32_t>(received.message.size()), source.lane});
    received.request.responder.trace.encode(store_bytes(output, received.message));
  }

  // `visit` must not change this queue.
  void visit_requests(const auto& visit) const {
    for (ByteReader reader(buffer_.view()); !reader.empty();) visit(read_record(reader));
  }

  // Passes `visit` as many requests at a time as are worth prefetching together.
  void visit_request_groups(const auto& visit) const {
    constexpr size_t group_size = 32;
    boost::container::static_vector<ReceivedRequest, group_size> requests;
    const auto visit_group = [&] {
      visit(std::span(requests.data(), requests.size()));
      requests.clear();
    };
    for (ByteReader reader(buffer_.view()); !reader.empty();) {
      requests.emplace_back(NextRecord{reader});
      if (requests.size() == group_size) visit_group();
    }
    if (!requests.empty()) visit_group();
  }

  // Empties the queue first, so `visit` may push requests again.
  void drain_requests(const auto& visit) { std::exchange(*this, {}).visit_requests(visit); }

 private:
  // Parses a record in place. A copy would wait for the stores that have just built it.
  struct NextRecord {
    explicit operator ReceivedRequest() const { return read_record(input); }

    ByteReader& input;
  };

  struct Envelope {
    NodeId node;
    int64_t arrival_time_ns;
    uint32_t size_bytes;
    Lane lane;
    uint16_t reserved;
  };

  ByteBuffer buffer_;
};

}  // namespace hivegraph::kv
