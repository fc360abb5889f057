#include "cluster/name_registry.h"
#include "graph/changes/change_service.h"
#include "server/commands/client_deadline.h"
#include "server/commands/cluster_change.h"
#include "server/commands/commands.h"
#include "server/services.h"

namespace hivegraph::server {
namespace {

// Adds the type to the change stream, and calls `on_recorded` unless that fails `request`.
void record_type(Request& request, const std::string& name, Callback<> on_recorded) {
  const auto options = ClientDeadline().limit_request(request);
  if (!options) return;
  request.get_services().graph.get_changes().record_type(
      name, *options,
      [&request, on_recorded = std::move(on_recorded)](const absl::Status& status) mutable {
        status.ok() ? on_recorded() : request.complete_with_status(status);
      });
}

// Creates the type with the first ID from `id` on that neither the registry nor a shard has given
// to another name.
void create_with_free_id(Request& request, const std::string& name, cluster::NameId id) {
  while (request.get_services().get_view().find_name_index(id))
    id = cluster::get_next_hashed_id(id);
  const auto on_claimed = [&request, name, id](const absl::StatusOr<bool>& is_claimed) {
    if (!is_claimed.ok()) return request.complete_with_status(is_claimed.status());
    if (!*is_claimed) return create_with_free_id(request, name, cluster::get_next_hashed_id(id));
    // The record comes first, so that a failure in between cannot leave a type without one.
    record_type(request, name, [&request, name, id] {
      request.get_services().get_administration().create_name_with_id(
          name, id, request.make_status_completion());
    });
  };
  request.get_services().graph.claim_type(graph::EdgeType{id}, name, request.get_deadline(),
                                          on_claimed);
}

// No shard knows the names of the types whose IDs are indexes, so only an operator can supply one.
void create_with_index(Request& request, const std::string& name, cluster::NameId index) {
  const bool is_new = !request.get_services().get_view().find_name(name);
  const auto on_created = [&request, name, index, is_new](const absl::Status& status) {
    if (!status.ok() || request.get_services().get_view().find_name(name) == index) {
      if (!status.ok() || !is_new) return request.complete_with_status(status);
      return record_type(request, name,
                         [&request] { request.complete_with_status(absl::OkStatus()); });
    }
    request.fail(ErrorKind::Invalid,
                 fmt::format("type '{}' exists, and its ID is not INDEX {}", name, index));
  };
  request.get_services().get_administration().create_name_with_id(name, index, on_created);
}

}  // namespace

void create_type(Request& request, ArgumentReader& arguments) {
  if (!require_cluster_time(request)) return;
  const std::string name(arguments.read_string("name"));
  std::optional<cluster::NameId> index;
  if (arguments.consume_keyword("INDEX")) {
    index = arguments.read_integer("INDEX", 0, cluster::max_name_count - 1);
  }
  if (!arguments.empty()) arguments.reject_option();
  if (!arguments.ok()) return;
  if (const absl::Status status = validate_identifier("type name", name); !status.ok()) {
    return request.complete_with_status(status);
  }
  if (!require_cluster(request)) return;
  const cluster::ClusterView& view = request.get_services().get_view();
  if (index) {
    create_with_index(request, name, *index);
  } else if (!view.find_name(name) && view.names.size() < cluster::max_name_count) {
    create_with_free_id(request, name, cluster::hash_name(name));
  } else {
    request.get_services().get_administration().create_name(name, request.make_status_completion());
  }
}

}  // namespace hivegraph::server
