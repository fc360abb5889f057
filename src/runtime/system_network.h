#pragma once

#include <memory>

#include "runtime/network.h"

namespace hivegraph {

class SystemReactor;
class TlsContext;

// Streams are plain TCP if `tls` is null.
std::unique_ptr<Network> create_system_network(SystemReactor& reactor, const TlsContext* tls);

}  // namespace hivegraph
