#include "runtime/tcp_statistics.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace hivegraph {

Duration read_min_round_trip_time(int descriptor) {
  tcp_info info{};
  socklen_t size_bytes = sizeof(info);
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size_bytes) != 0 ||
      info.tcpi_min_rtt == UINT32_MAX) {
    return {};
  }
  return std::chrono::microseconds(info.tcpi_min_rtt);
}

}  // namespace hivegraph
