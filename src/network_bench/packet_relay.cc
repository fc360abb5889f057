#include "network_bench/packet_relay.h"

#include <poll.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <thread>
#include <vector>

#include "bench/driver/operation.h"
#include "network_bench/system_call.h"

namespace hivegraph::bench {
namespace {

constexpr size_t ip_header_offset = 10;  // After struct virtio_net_hdr.
constexpr size_t zone_index_offset = ip_header_offset + 18;
constexpr size_t max_packet_size = ip_header_offset + UINT16_MAX;

struct DelayedPacket {
  Clock::time_point delivery_time;
  std::vector<uint8_t> bytes;
};

void deliver_packet(std::span<const uint8_t> bytes, std::span<const int> descriptors) {
  const bool is_ipv4 = bytes.size() > zone_index_offset && bytes[ip_header_offset] >> 4 == 4;
  if (!is_ipv4 || bytes[zone_index_offset] >= descriptors.size()) return;
  check_system_call(write(descriptors[bytes[zone_index_offset]], bytes.data(), bytes.size()),
                    "write");
}

void wait_for_input(int descriptor, Duration timeout) {
  pollfd request{.fd = descriptor, .events = POLLIN};
  const timespec time{.tv_sec = timeout / 1s, .tv_nsec = timeout % 1s / 1ns};
  ppoll(&request, 1, &time, nullptr);
}

[[noreturn]] void relay_device(int source, std::span<const int> descriptors, Duration delay) {
  prctl(PR_SET_TIMERSLACK, 1);
  std::deque<DelayedPacket> packets;
  std::vector<uint8_t> buffer(max_packet_size);
  while (true) {
    while (!packets.empty() && packets.front().delivery_time <= Clock::now()) {
      deliver_packet(packets.front().bytes, descriptors);
      packets.pop_front();
    }
    const ssize_t size_bytes = read(source, buffer.data(), buffer.size());
    if (size_bytes < 0 && errno == EAGAIN) {
      const Duration timeout = packets.empty() ? 1s : packets.front().delivery_time - Clock::now();
      wait_for_input(source, std::max<Duration>(timeout, 0ns));
    } else {
      const auto end = buffer.begin() + check_system_call(size_bytes, "read");
      packets.push_back({Clock::now() + delay, {buffer.begin(), end}});
    }
  }
}

}  // namespace

void relay_packets(std::span<const int> descriptors, Duration delay) {
  std::vector<std::jthread> threads;
  for (const int source : descriptors)
    threads.emplace_back(relay_device, source, descriptors, delay);
}

}  // namespace hivegraph::bench
