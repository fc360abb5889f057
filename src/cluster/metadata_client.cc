#include "cluster/metadata_client.h"

#include "cluster/metadata_state_machine.h"
#include "cluster/name_registry.h"
#include "kv/replica/forced_recovery.h"

namespace hivegraph::cluster {
namespace {

constexpr Duration update_timeout = 4s;
constexpr Duration refresh_timeout = 1950ms;  // A caller waits for at most two reads.
constexpr Duration publish_interval = 10ms;
constexpr Duration publish_retry_interval = 500ms;

}  // namespace

MetadataClient::MetadataClient(NodeContext& context, ReactorStores& stores, MetadataCache& cache)
    : context_(context), stores_(stores), cache_(cache) {
  for (size_t index = 0; index < context.runtime.get_reactor_count(); ++index) {
    stores.node_store.get_store(index).set_route_listener([this](const kv::Route& route) {
      context_.reactor.post([this, route] { enqueue_route(route); });
    });
  }
}

ResultTask<std::string> MetadataClient::route_request(kv::RequestKind kind, std::string payload,
                                                      MonotonicTime deadline) {
  co_return co_await await_callback<absl::StatusOr<std::string>>([&](auto on_response) {
    stores_.get_router().send_request(
        metadata_key, payload,
        {.kind = kind, .priority = kv::Priority::Critical, .deadline = deadline},
        std::move(on_response));
  });
}

// The shard starts empty. Until it has been written, every member's cache holds exactly the initial
// metadata, so whichever member finds it empty fills it.
ResultTask<std::string> MetadataClient::send_request(kv::RequestKind kind, std::string payload,
                                                     MonotonicTime deadline) {
  absl::StatusOr<std::string> response = co_await route_request(kind, payload, deadline);
  if (!absl::IsNotFound(response.status())) co_return response;
  response = co_await route_request(kv::RequestKind::Write,
                                    encode(cache_.get_metadata().export_update()), deadline);
  CO_RETURN_IF_ERROR(response.status());
  co_return co_await route_request(kind, std::move(payload), deadline);
}

StatusTask MetadataClient::send_update(MetadataUpdate update) {
  const MonotonicTime deadline = context_.reactor.get_time() + update_timeout;
  const auto response = co_await send_request(kv::RequestKind::Write, encode(update), deadline);
  CO_RETURN_IF_ERROR(response.status());
  const absl::Status status = co_await read_changes(deadline);
  // The code of a failed read would claim that the update was not applied.
  co_return status.ok() ? status : absl::UnknownError(status.message());
}

StatusTask MetadataClient::read_changes(MonotonicTime deadline) {
  while (true) {
    const uint64_t previous_fingerprint = get_cached_name_fingerprint();
    const auto response = co_await send_request(
        kv::RequestKind::Read, encode(cache_.get_metadata().get_version()), deadline);
    if (!response.ok()) co_return absl::UnavailableError(response.status().message());
    const auto page = decode_trusted<ChangePage>(*response);
    cache_.apply_changes(page);
    if (page.has_more) continue;
    const uint64_t fingerprint = get_cached_name_fingerprint();
    if (page.name_fingerprint.value_or(fingerprint) == fingerprint) {
      confirmed_name_fingerprint_ = fingerprint;
      co_return absl::OkStatus();
    }
    // Only names that the cache had before the read prove that the shard was rolled back.
    if (fingerprint == previous_fingerprint) {
      CO_RETURN_IF_ERROR(co_await restore_cached_names(deadline));
    }
  }
}

uint64_t MetadataClient::get_cached_name_fingerprint() const {
  return compute_name_fingerprint(cache_.get_metadata().get_settings());
}

bool MetadataClient::has_unconfirmed_names() const {
  return confirmed_name_fingerprint_ != get_cached_name_fingerprint();
}

// The cache's version can hide the shard's changes, so the shard also renumbers them.
StatusTask MetadataClient::restore_cached_names(MonotonicTime deadline) {
  const Metadata& metadata = cache_.get_metadata();
  const MetadataUpdate update{.settings = metadata.get_settings(),
                              .renumber_after_version = metadata.get_version()};
  const auto response = co_await send_request(kv::RequestKind::Write, encode(update), deadline);
  co_return response.ok() ? absl::OkStatus() : absl::UnavailableError(response.status().message());
}

StatusTask MetadataClient::refresh_cache() {
  co_return co_await await_callback<absl::Status>([this](auto on_refreshed) {
    refresh_waiters_.emplace_back(std::move(on_refreshed));
    if (!is_refreshing_) spawn_task(run_refreshes());
  });
}

Task<> MetadataClient::run_refreshes() {
  is_refreshing_ = true;
  while (!refresh_waiters_.empty()) {
    auto waiters = std::exchange(refresh_waiters_, {});
    const absl::Status status =
        co_await read_changes(context_.reactor.get_time() + refresh_timeout);
    for (Callback<absl::Status>& waiter : waiters) waiter(status);
  }
  is_refreshing_ = false;
}

// A change of leader alone is not published: routers learn it from a redirect.
void MetadataClient::enqueue_route(const kv::Route& route) {
  // The cache can have a route of a lost history that the metadata shard lacks.
  const bool is_needed = route.leader == NodeId{}
                             ? context_.is_serving && route.descriptor.epoch != kv::unassigned_epoch
                             : !cache_.get_metadata().includes_descriptor(route.descriptor);
  if (!is_needed) return;
  kv::Route& queued_route = unpublished_routes_[route.descriptor.id];
  if (route.is_newer_than(queued_route)) queued_route = route;
  if (!is_publishing_) spawn_task(publish_routes());
}

Task<> MetadataClient::publish_routes() {
  is_publishing_ = true;
  while (!unpublished_routes_.empty()) {
    auto routes = std::exchange(unpublished_routes_, {});
    MetadataUpdate update;
    for (const auto& [shard, route] : routes) update.routes.push_back(route);
    const absl::Status status = co_await send_update(std::move(update));
    if (!status.ok()) {
      for (const auto& [shard, route] : routes) enqueue_route(route);
    }
    co_await sleep_for(context_.reactor, status.ok() ? publish_interval : publish_retry_interval);
  }
  is_publishing_ = false;
}

}  // namespace hivegraph::cluster
