#pragma once

#include "runtime/system_reactor.h"

#include <boost/asio/ip/address.hpp>

#include <map>
#include <string>

namespace hivegraph {

// Resolves the host names of one reactor. Each name that is being resolved has a thread of its own,
// so a slow lookup delays neither another name nor the end of the process. Nothing is cached.
class HostResolver final : public CallbackOwner {
 public:
  using Result = absl::StatusOr<std::vector<boost::asio::ip::address>>;

  explicit HostResolver(SystemReactor& reactor);

  // Shares a lookup of `host` that is in progress. `on_resolved` never runs inside this call.
  void resolve_host(const std::string& host, Callback<const Result&> on_resolved);

  void discard_callbacks() override;

 private:
  // Shared with the threads, which can outlive the reactor.
  struct ReactorReference {
    std::mutex mutex;
    Reactor* reactor = nullptr;  // Null once the runtime has stopped.
  };

  void finish_lookup(const std::string& host, const Result& result);

  const std::shared_ptr<ReactorReference> reference_ = std::make_shared<ReactorReference>();
  std::map<std::string, std::vector<Callback<const Result&>>> waiters_;  // By host.
};

}  // namespace hivegraph
