#include "runtime/tcp_statistics.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace hivegraph {
namespace {

// All fields are zero if the call fails.
tcp_info read_tcp_info(int descriptor) {
  tcp_info info{};
  socklen_t size_bytes = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size_bytes);
  return info;
}

}  // namespace

Duration read_min_round_trip_time(int descriptor) {
  const uint32_t time_us = read_tcp_info(descriptor).tcpi_min_rtt;
  return std::chrono::microseconds(time_us == UINT32_MAX ? 0 : time_us);
}

Duration read_receive_idle_time(int descriptor) {
  const tcp_info info = read_tcp_info(descriptor);
  return std::chrono::milliseconds(std::min(info.tcpi_last_data_recv, info.tcpi_last_ack_recv));
}

bool is_retransmitting(int descriptor) {
  const tcp_info info = read_tcp_info(descriptor);
  return info.tcpi_retransmits > 0 || info.tcpi_probes > 1;
}

}  // namespace hivegraph
