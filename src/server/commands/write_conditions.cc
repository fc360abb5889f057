#include "server/commands/write_conditions.h"

#include <fmt/format.h>

#include <memory>

namespace hivegraph::server {
namespace {

using graph::EdgeCondition;

std::string_view get_keyword(bool must_exist) { return must_exist ? "IF" : "UNLESS"; }

}  // namespace

bool ConditionOptions::consume_add_option(ArgumentReader& arguments, const EdgeName& edge) {
  if (arguments.consume_keyword("NX")) {
    set_edge_condition(arguments, EdgeCondition::Absent);
  } else if (arguments.consume_keyword("XX")) {
    set_edge_condition(arguments, EdgeCondition::Present);
  } else if (arguments.consume_keyword("IF")) {
    read_guard(arguments, edge, /*must_exist=*/true);
  } else if (arguments.consume_keyword("UNLESS")) {
    read_guard(arguments, edge, /*must_exist=*/false);
  } else if (arguments.consume_keyword("MAXDEGREE")) {
    if (conditions_.max_degree) arguments.set_error("MAXDEGREE must not be repeated");
    conditions_.max_degree = arguments.read_integer("MAXDEGREE", 0, graph::max_degree_limit);
  } else {
    return false;
  }
  if (conditions_.edge == EdgeCondition::Present && conditions_.needs_check()) {
    arguments.set_error(fmt::format(
        "XX excludes {}, which applies only to creating an edge",
        conditions_.max_degree ? "MAXDEGREE" : get_keyword(conditions_.guards[0].must_exist)));
  }
  return true;
}

bool ConditionOptions::consume_remove_option(ArgumentReader& arguments) {
  if (!arguments.consume_keyword("IFTIME")) return false;
  if (!empty()) arguments.set_error("IFTIME must not be repeated");
  conditions_.edge = EdgeCondition::SameTime;
  expected_time_ms_ = arguments.read_integer("IFTIME", 0, graph::max_time_ms);
  return true;
}

void ConditionOptions::set_edge_condition(ArgumentReader& arguments, EdgeCondition condition) {
  if (conditions_.edge != EdgeCondition::None && conditions_.edge != condition) {
    arguments.set_error("NX and XX exclude each other");
  }
  conditions_.edge = condition;
}

void ConditionOptions::read_guard(ArgumentReader& arguments, const EdgeName& edge,
                                  bool must_exist) {
  const std::string_view keyword = get_keyword(must_exist);
  if (arguments.size() < 3) {
    return arguments.set_error(fmt::format("{} needs a type, a source and a target", keyword));
  }
  const EdgeName name{arguments.read_string("type"),
                      read_vertex(arguments, must_exist ? "source of IF" : "source of UNLESS"),
                      read_vertex(arguments, must_exist ? "target of IF" : "target of UNLESS")};
  const auto reject_guard = [&](std::string_view reason) {
    arguments.set_error(fmt::format("{} {} {} {} {}", keyword, quote_argument(name.type),
                                    name.source, name.target, reason));
  };
  if (name == edge) return reject_guard("names the written edge; use NX or XX for that");
  for (size_t index = 0; index < guard_types_.size(); ++index) {
    const graph::Guard& other = conditions_.guards[index];
    if (name != EdgeName{guard_types_[index], other.edge.source, other.edge.target}) continue;
    if (other.must_exist != must_exist) {
      reject_guard(fmt::format("contradicts {} on the same edge", get_keyword(other.must_exist)));
    }
    return;
  }
  if (guard_types_.size() == graph::max_guard_count) {
    return reject_guard(fmt::format("exceeds the limit of {} guards", graph::max_guard_count));
  }
  conditions_.guards.push_back({{.source = name.source, .target = name.target}, must_exist});
  guard_types_.emplace_back(name.type);
}

std::optional<graph::EdgeId> ConditionOptions::claim_edges(Request& request,
                                                           const ArgumentReader& arguments,
                                                           const EdgeName& edge) {
  if (empty()) [[likely]]
    return claim_edge_for_write(request, arguments, edge, /*is_reorderable=*/true);
  absl::InlinedVector<EdgeName, graph::max_guard_count> names;
  for (size_t index = 0; index < guard_types_.size(); ++index) {
    const graph::EdgeId& guard = conditions_.guards[index].edge;
    names.push_back({guard_types_[index], guard.source, guard.target});
  }
  const std::optional<graph::EdgeId> id = claim_edge_for_conditional_write(
      request, arguments, edge, names, /*reads_degree=*/conditions_.max_degree.has_value());
  if (!id) return std::nullopt;
  for (size_t index = 0; index < guard_types_.size(); ++index) {
    const auto type = resolve_type(request, arguments, guard_types_[index]);
    if (!type) return std::nullopt;
    conditions_.guards[index].edge.type = *type;
  }
  return id;
}

graph::ResultCallback<bool> ConditionOptions::make_completion(Request& request) const {
  return [&request, options = std::make_unique<ConditionOptions>(*this)](
             const absl::StatusOr<bool>& has_changed) {
    if (const auto index = graph::find_rejected_condition(has_changed.status())) {
      return request.fail(ErrorKind::Rejected, options->describe_rejection(*index));
    }
    request.make_integer_completion()(has_changed);
  };
}

std::string ConditionOptions::describe_rejection(size_t condition_index) const {
  if (condition_index == graph::degree_condition_index) {
    return fmt::format("MAXDEGREE {}: the list is full", conditions_.max_degree.value_or(0));
  }
  if (condition_index == graph::edge_condition_index) {
    if (conditions_.edge == EdgeCondition::Present) return "XX: the edge is absent";
    return fmt::format("IFTIME {}: the edge is absent or has another time", expected_time_ms_);
  }
  const auto& [edge, must_exist] = conditions_.guards.at(condition_index);
  return fmt::format("{} {} {} {}: that edge is {}", get_keyword(must_exist),
                     guard_types_.at(condition_index), edge.source, edge.target,
                     must_exist ? "absent" : "present");
}

}  // namespace hivegraph::server
