#include "runtime/host_resolver.h"

#include <boost/asio/ip/tcp.hpp>

#include <thread>

#include "runtime/thread_scheduling.h"

namespace hivegraph {
namespace {

HostResolver::Result look_up_host(const std::string& host) {
  boost::asio::io_context context;
  boost::system::error_code error;
  const auto entries = boost::asio::ip::tcp::resolver(context).resolve(host, "", error);
  if (error) return absl::UnavailableError(error.message());
  std::vector<boost::asio::ip::address> addresses;
  for (const auto& entry : entries) addresses.push_back(entry.endpoint().address());
  return addresses;
}

}  // namespace

HostResolver::HostResolver(SystemReactor& reactor) {
  reference_->reactor = &reactor;
  reactor.add_callback_owner(*this);
}

void HostResolver::resolve_host(const std::string& host, Callback<const Result&> on_resolved) {
  auto& waiters = waiters_[host];
  waiters.push_back(std::move(on_resolved));
  if (waiters.size() > 1) return;
  const auto post_result = [this, host, reference = reference_](const Result& result) {
    const std::scoped_lock lock(reference->mutex);
    if (!reference->reactor) return;
    reference->reactor->post([this, host, result] { finish_lookup(host, result); });
  };
  try {
    std::thread([host, post_result] {
      set_up_executor_thread("resolver");
      post_result(look_up_host(host));
    }).detach();
  } catch (const std::system_error& error) {
    post_result(absl::UnavailableError(fmt::format("cannot start a lookup: {}", error.what())));
  }
}

void HostResolver::finish_lookup(const std::string& host, const Result& result) {
  const auto entry = waiters_.extract(host);
  for (auto& on_resolved : entry.mapped()) on_resolved(result);
}

void HostResolver::discard_callbacks() {
  const auto discarded = std::exchange(waiters_, {});
  const std::scoped_lock lock(reference_->mutex);
  reference_->reactor = nullptr;
}

}  // namespace hivegraph
