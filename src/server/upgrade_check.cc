#include "server/upgrade_check.h"

#include <deque>

#include "cluster/record_file.h"
#include "rpc/handshake.h"

namespace hivegraph::server {
namespace {

constexpr Duration probe_timeout = 2s;

bool has_earlier_format(const std::string& data_directory) {
  const auto identity = get_system_file_system().read_file(data_directory + "/store/identity");
  return identity.ok() &&
         ByteReader(*identity).read_value<uint32_t>() < cluster::store_format_version;
}

// Reads the greeting that a node sends on every new connection.
class GreetingProbe {
 public:
  GreetingProbe(Reactor& reactor, std::string address, Callback<absl::Status> on_done)
      : address_(std::move(address)), on_done_(std::move(on_done)) {
    reactor.get_network().connect(address_, probe_timeout, [this](auto stream) {
      if (!stream.ok()) return on_done_(absl::OkStatus());
      stream_ = *std::move(stream);
      read_greeting({reinterpret_cast<char*>(&greeting_), offsetof(rpc::Greeting, nonce)});
    });
  }

 private:
  void read_greeting(std::span<char> remainder) {
    if (remainder.empty()) return on_done_(validate_greeting());
    stream_->read_some(remainder, [this, remainder](const absl::StatusOr<size_t>& size_bytes) {
      size_bytes.ok() ? read_greeting(remainder.subspan(*size_bytes)) : on_done_(absl::OkStatus());
    });
  }

  absl::Status validate_greeting() const {
    if (greeting_.magic != rpc::Greeting{}.magic || greeting_.version >= rpc::protocol_version) {
      return absl::OkStatus();
    }
    return absl::FailedPreconditionError(fmt::format(
        "the node at {} uses peer protocol version {}, and would refuse this release's version {}. "
        "Stop every node before this upgrade; the store has not been changed",
        address_, greeting_.version, rpc::protocol_version));
  }

  std::string address_;
  Callback<absl::Status> on_done_;
  rpc::Greeting greeting_;
  std::unique_ptr<Stream> stream_;
};

}  // namespace

absl::Status check_peers_before_upgrade(const cluster::NodeOptions& options,
                                        const SystemRuntimeOptions& runtime_options) {
  size_t pending_count = options.join_addresses.size();
  if (pending_count == 0 || !has_earlier_format(options.data_directory)) return absl::OkStatus();
  ASSIGN_OR_RETURN(const auto runtime, create_system_runtime({.tls = runtime_options.tls}));
  Reactor& reactor = runtime->get_reactor(0);
  const auto timer = reactor.create_timer([&] { runtime->request_stop(absl::OkStatus()); });
  std::deque<GreetingProbe> probes;
  reactor.post([&] {
    timer->schedule_after(probe_timeout);
    for (const std::string& address : options.join_addresses) {
      probes.emplace_back(reactor, address, [&](const absl::Status& status) {
        if (!status.ok() || --pending_count == 0) runtime->request_stop(status);
      });
    }
  });
  return runtime->run();
}

}  // namespace hivegraph::server
