#include "server/commands/destination_admission.h"

#include "graph/layout/keys.h"
#include "server/services.h"

namespace hivegraph::server {
namespace {

using graph::SectionKind;

// find_share(get_share) is called only under overload, because it builds and looks up keys.
bool admit_request(Request& request, const auto& find_share) {
  const SheddingState state = request.get_shedding_state();
  if (state == SheddingState::Off) [[likely]]
    return true;
  Reactor& reactor = request.get_services().reactor;
  kv::Router& router = request.get_services().node.get_router(reactor.get_index());
  if (!router.watch_congestion(state == SheddingState::Lagging)) return true;
  const auto kind =
      request.get_command()->is_write() ? kv::RequestKind::Write : kv::RequestKind::Read;
  const double share =
      find_share([&](std::string_view key) { return router.get_admitted_share(key, kind); });
  if (share == 1 || static_cast<double>(reactor.generate_random()) < share * 0x1p64) return true;
  request.refuse_for_destination();
  return false;
}

}  // namespace

bool admit_list_read(Request& request, const graph::ListId& list, graph::Link start) {
  return admit_request(request, [&](const auto& get_share) {
    return get_share(graph::Section(list).get_position_key(start).view());
  });
}

bool admit_edge_read(Request& request, const graph::EdgeId& edge) {
  return admit_request(request, [&](const auto& get_share) {
    return get_share(get_edge_key(edge, /*time_ms=*/0, SectionKind::Index).view());
  });
}

bool admit_edge_write(Request& request, const graph::EdgeId& edge, uint64_t time_ms) {
  return admit_request(request, [&](const auto& get_share) {
    return std::min(get_share(get_edge_key(edge, time_ms, SectionKind::Index).view()),
                    get_share(get_edge_key(edge, time_ms, SectionKind::Reverse).view()));
  });
}

bool admit_key_access(Request& request, std::string_view user_key) {
  return admit_request(request, [&](const auto& get_share) {
    return get_share(kv::user_key_prefix + std::string(user_key));
  });
}

}  // namespace hivegraph::server
