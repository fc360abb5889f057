#include "server/commands/edge_arguments.h"

#include <xxhash.h>

#include "server/commands/commands.h"
#include "server/services.h"

namespace hivegraph::server {
namespace {

using graph::Direction;
using graph::VertexId;

// The low two bits are `kind`, which keeps the three resources of a write distinct. The type's name
// is hashed, because a request is ordered before its type is resolved.
uint64_t hash_resource(std::string_view type, std::array<VertexId, 2> vertices, uint64_t kind) {
  const uint64_t seed = XXH3_64bits(type.data(), type.size());
  return (XXH3_64bits_withSeed(vertices.data(), sizeof(vertices), seed) << 2) | kind;
}

uint64_t hash_list(const ListName& list) {
  return hash_resource(list.type, {list.vertex}, static_cast<uint64_t>(list.direction));
}

uint64_t hash_edge(const EdgeName& edge) {
  return hash_resource(edge.type, {edge.source, edge.target}, 2);
}

std::array<Claim, 3> get_write_claims(const EdgeName& edge, ClaimMode forward_list_mode,
                                      bool is_reorderable) {
  return {{{hash_edge(edge), ClaimMode::Exclusive},
           {hash_list({edge.type, Direction::Out, edge.source}), forward_list_mode, is_reorderable},
           {hash_list({edge.type, Direction::In, edge.target}), ClaimMode::Write, is_reorderable}}};
}

// The type may have been created through another node, so the view is refreshed once.
[[gnu::cold]] void handle_unknown_type(Request& request, std::string_view name) {
  if (!require_cluster(request)) return;
  if (request.test_and_set_retried()) {
    return request.fail(ErrorKind::Invalid, "unknown edge type " + quote_argument(name));
  }
  request.retain_arguments();
  const MonotonicTime deadline =
      request.get_command()->is_refusable() ? request.get_deadline() : MonotonicTime::max();
  refresh_edge_types(request.get_services(), deadline, [&request](absl::Status status) {
    if (status.ok()) return request.run_handler();
    request.fail(ErrorKind::Unavailable,
                 "cannot look up the edge type: " + std::string(status.message()));
  });
}

std::optional<graph::EdgeId> claim_edge(Request& request, const ArgumentReader& arguments,
                                        const EdgeName& edge, std::span<const Claim> claims) {
  if (!arguments.ok() || !request.acquire_claims(claims)) return std::nullopt;
  const auto type = resolve_type(request, arguments, edge.type);
  if (!type) return std::nullopt;
  const graph::EdgeId id{*type, edge.source, edge.target};
  request.set_subject(id);
  return id;
}

}  // namespace

void refresh_edge_types(Services& services, MonotonicTime deadline,
                        Callback<absl::Status> on_done) {
  struct Refresh {
    Callback<absl::Status> on_done;
    std::unique_ptr<Timer> timer;  // Null once `on_done` has run.
  };
  const auto refresh = std::make_shared<Refresh>();
  refresh->on_done = std::move(on_done);
  refresh->timer = services.reactor.create_timer([&state = *refresh] {
    state.on_done(absl::UnavailableError("the metadata shard did not answer before the deadline"));
    state.timer.reset();
  });
  if (deadline != MonotonicTime::max()) refresh->timer->schedule_at(deadline);
  services.get_administration().refresh_view([refresh](absl::Status status) {
    if (std::exchange(refresh->timer, nullptr)) refresh->on_done(std::move(status));
  });
}

VertexId read_vertex(ArgumentReader& arguments, std::string_view name) {
  const std::string_view text = arguments.read_string(name);
  std::string_view digits = text;
  // Without a closing brace this removes nothing, and the opening one is then not a digit.
  if (text.starts_with('{')) digits.remove_prefix(text.find('}') + 1);
  uint64_t vertex = 0;
  if (!parse_decimal(digits, vertex)) [[unlikely]] {
    arguments.set_error(fmt::format("{} must be an integer in [0, {}], got {}", name, UINT64_MAX,
                                    quote_argument(text)));
  }
  return VertexId{vertex};
}

Direction read_direction(ArgumentReader& arguments) {
  if (arguments.consume_keyword("OUT")) return Direction::Out;
  if (!arguments.consume_keyword("IN")) {
    arguments.set_error("direction must be OUT or IN, got " +
                        quote_argument(arguments.read_string("direction")));
  }
  return Direction::In;
}

EdgeName read_edge_name(ArgumentReader& arguments) {
  return {arguments.read_string("type"), read_vertex(arguments, "source"),
          read_vertex(arguments, "target")};
}

ListName read_list_name(ArgumentReader& arguments) {
  return {arguments.read_string("type"), read_direction(arguments),
          read_vertex(arguments, "vertex")};
}

std::optional<graph::EdgeType> resolve_type(Request& request, const ArgumentReader& arguments,
                                            std::string_view name) {
  if (!arguments.ok()) return std::nullopt;
  if (const auto id = request.get_services().get_view().find_name(name)) {
    return graph::EdgeType{*id};
  }
  handle_unknown_type(request, name);
  return std::nullopt;
}

std::optional<graph::EdgeId> claim_edge_for_write(Request& request, const ArgumentReader& arguments,
                                                  const EdgeName& edge, bool is_reorderable) {
  return claim_edge(request, arguments, edge,
                    get_write_claims(edge, ClaimMode::Write, is_reorderable));
}

// No page overtakes such a write, because a rejection does not tell the state of its edge.
std::optional<graph::EdgeId> claim_edge_for_conditional_write(Request& request,
                                                              const ArgumentReader& arguments,
                                                              const EdgeName& edge,
                                                              std::span<const EdgeName> guards,
                                                              bool reads_degree) {
  const std::array own_claims = get_write_claims(
      edge, reads_degree ? ClaimMode::Exclusive : ClaimMode::Write, /*is_reorderable=*/false);
  std::vector<Claim> claims(own_claims.begin(), own_claims.end());
  for (const EdgeName& guard : guards) claims.push_back({hash_edge(guard), ClaimMode::Read});
  return claim_edge(request, arguments, edge, claims);
}

std::optional<graph::EdgeId> claim_edge_for_read(Request& request, const ArgumentReader& arguments,
                                                 const EdgeName& edge) {
  return claim_edge(request, arguments, edge, std::array{Claim{hash_edge(edge), ClaimMode::Read}});
}

std::optional<graph::ListId> claim_list_for_read(Request& request, const ArgumentReader& arguments,
                                                 const ListName& list, bool is_reorderable) {
  if (!arguments.ok() ||
      !request.acquire_claims({{hash_list(list), ClaimMode::Read, is_reorderable}})) {
    return std::nullopt;
  }
  const auto type = resolve_type(request, arguments, list.type);
  if (!type) return std::nullopt;
  const graph::ListId id{*type, list.direction, list.vertex};
  request.set_subject(id);
  return id;
}

std::optional<std::array<graph::ListId, 2>> claim_lists_for_read(Request& request,
                                                                 const ArgumentReader& arguments,
                                                                 const ListName& first,
                                                                 const ListName& second) {
  if (!arguments.ok()) return std::nullopt;
  if (hash_list(first) != hash_list(second) &&
      !request.acquire_claims(
          {{hash_list(first), ClaimMode::Read}, {hash_list(second), ClaimMode::Read}})) {
    return std::nullopt;
  }
  // A request acquires claims only once, so this claims `first` only if the lists are equal.
  const auto first_list = claim_list_for_read(request, arguments, first);
  if (!first_list) return std::nullopt;
  const auto second_type = resolve_type(request, arguments, second.type);
  if (!second_type) return std::nullopt;
  return std::array{*first_list, graph::ListId{*second_type, second.direction, second.vertex}};
}

}  // namespace hivegraph::server
