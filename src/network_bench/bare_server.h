// A server that does only the socket work of a request, and the pooled load that measures it.
#pragma once

#include <cstdint>

#include "bench/benchmark.h"

namespace hivegraph::bench {

// Answers every read from a loopback connection with a constant page of the standard workload's
// mean size, on the calling thread. Requests must not be pipelined. Throws on failure.
[[noreturn]] void run_bare_server(uint16_t port);

// Runs pooled page requests against bare servers: a search from `options.rate` if
// `options.searches_rate`, and otherwise a closed loop.
Report measure_bare_servers(const BenchmarkOptions& options);

}  // namespace hivegraph::bench
