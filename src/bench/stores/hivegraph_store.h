// The load driver's adapter for a Hivegraph cluster.
#pragma once

#include <memory>

#include "bench/driver/store.h"
#include "hivegraph/client.h"

namespace hivegraph::bench {

// Connections are spread evenly over the addresses, and operations over the open connections,
// unless `access` is routed. Server CPU time covers those addresses.
std::unique_ptr<Store> open_hivegraph_store(client::ClientOptions options,
                                            AccessOptions access = {});

// Returns options whose client starts at the address with `index`, modulo their count.
client::ClientOptions rotate_addresses(client::ClientOptions options, size_t index);

}  // namespace hivegraph::bench
