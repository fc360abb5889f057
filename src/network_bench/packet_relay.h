// Delays IP packets between TUN devices, for kernels without netem. Unlike with a TCP proxy, the
// endpoints' kernels observe the delay, in their acknowledgments and round-trip estimates.
#pragma once

#include <span>

#include "base/types.h"

namespace hivegraph::bench {

// `descriptors` are non-blocking TUN devices with IFF_NO_PI and IFF_VNET_HDR. After `delay`, writes
// each IPv4 packet to the descriptor whose index is the third byte of its destination address.
// Uses a thread for each device, and runs until the process ends. A failure ends the process.
void relay_packets(std::span<const int> descriptors, Duration delay);

}  // namespace hivegraph::bench
