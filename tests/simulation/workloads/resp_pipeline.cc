#include "simulation/workloads/resp_pipeline.h"

#include "client/resp.h"
#include "graph/layout/keys.h"
#include "kv/key_value_service.h"
#include "simulation/coverage.h"
#include "simulation/scenario.h"

namespace hivegraph::simulation {

using client::Reply;
using client::ReplyType;

constexpr graph::EdgeType like_type{1};

RespPipeline::RespPipeline(Scheduler& scheduler, uint64_t id, size_t command_count,
                           double echo_probability)
    : id_(id) {
  using enum Action;
  for (size_t index = 0; index < register_count; ++index) {
    keys_[index].storage_key = fmt::format("{}resp{}:{}", kv::user_key_prefix, id, index);
    const graph::EdgeId edge{like_type, graph::VertexId{id}, graph::VertexId{index}};
    edges_[index].storage_key = graph::get_properties_key(edge).view();
  }
  // Only such pages overtake writes.
  const bool reads_only_links = scheduler.draw_boolean(0.3);
  for (size_t index = 0; index < command_count; ++index) {
    Action action = scheduler.draw_boolean(echo_probability)
                        ? Echo
                        : draw_choice(scheduler, {Write, Write, Delete, Get, Get, List});
    if (reads_only_links && (action == Get || action == List)) action = Links;
    // The largest stored value exceeds the initial credit of a read.
    const size_t size_bytes = action == Echo ? scheduler.draw_below(60'000)
                                             : draw_choice<size_t>(scheduler, {1, 1, 100, 2100});
    commands_.push_back({action, scheduler.draw_boolean(0.5), scheduler.draw_below(register_count),
                         action == Delete ? "" : fmt::format("{:.<{}}", index, size_bytes)});
    client::append_command(format_arguments(commands_.back()), encoded_commands_);
  }
}

std::vector<std::string> RespPipeline::format_arguments(const Command& command) const {
  const std::string source = fmt::to_string(id_);
  const std::string target = fmt::to_string(command.register_index);
  const std::string prefix = fmt::format("resp{}:", id_);
  using Arguments = std::vector<std::string>;
  switch (command.action) {
    case Action::Write:
      return command.is_edge ? Arguments{"EDGE.ADD", "like", source, target, "PROPS", command.value}
                             : Arguments{"KV.PUT", prefix + target, command.value};
    case Action::Delete:
      return command.is_edge ? Arguments{"EDGE.REMOVE", "like", source, target}
                             : Arguments{"KV.DELETE", prefix + target};
    case Action::Get:
      return command.is_edge ? Arguments{"EDGE.GET", "like", source, target}
                             : Arguments{"KV.GET", prefix + target};
    case Action::List:
      return command.is_edge
                 ? Arguments{"EDGE.PAGE", "like", "OUT", source, "LIMIT", "10", "WITHPROPS"}
                 : Arguments{"KV.SCAN", prefix, prefix + "z", "10"};
    case Action::Links:
      return {"EDGE.PAGE", "like", "OUT", source};
    case Action::Echo:
      break;
  }
  return {"ECHO", command.value};
}

void RespPipeline::check_reply(const Reply& reply, bool can_refuse_edge_write) {
  HIVEGRAPH_CHECK(!is_finished(), "pipeline {} has more replies than commands", id_);
  const Command command = std::move(commands_.front());
  commands_.pop_front();
  Register& state = get_registers(command)[command.register_index];
  const bool is_write = command.action == Action::Write || command.action == Action::Delete;
  if (reply.type == ReplyType::Error) {
    if (is_write && reply.text.starts_with("INDETERMINATE")) {
      state.values.insert(command.value);
    } else {
      HIVEGRAPH_CHECK(reply.text.starts_with("UNAVAILABLE") ||
                          reply.text.starts_with("OVERLOADED") ||
                          (is_write && command.is_edge && can_refuse_edge_write &&
                           reply.text.ends_with("`hivegraph verify --repair` has run")) ||
                          (reply.text.starts_with("FULL") && command.action == Action::Write),
                      "pipeline {} got the error '{}'", id_, reply.text);
    }
    count_event<"RESP error replies">();
  } else if (is_write) {
    if (reply.type == ReplyType::Integer) {
      const bool was_absent = (reply.integer == 1) == (command.action == Action::Write);
      HIVEGRAPH_CHECK(
          has_matching_value(state,
                             [&](const std::string& value) { return value.empty() == was_absent; }),
          "a write of pipeline {} returned {}", id_, reply.integer);
    }
    state.earlier_values.merge(std::exchange(state.values, {command.value}));
    count_event<"RESP writes">();
  } else if (command.action == Action::List) {
    check_list(command, reply);
  } else if (command.action == Action::Links) {
    check_links(reply);
  } else if (command.action == Action::Echo) {
    Register echo{.values = {command.value}};
    check_value(echo, reply.get_string());
  } else {
    check_value(state, reply.type == ReplyType::Array ? reply.get_element(1).text : reply.text);
  }
}

void RespPipeline::check_list(const Command& command, const Reply& reply) {
  std::array<std::string, register_count> values;
  if (command.is_edge) {
    for (const Reply& link : reply.get_element(1).get_array()) {
      values.at(link.get_element(0).get_unsigned()) = link.get_element(1).get_string();
    }
  } else {
    for (size_t index = 0; index < reply.get_array().size(); index += 2) {
      values.at(reply.get_element(index).text.back() - '0') = reply.get_element(index + 1).text;
    }
  }
  for (size_t index = 0; index < register_count; ++index) {
    check_value(get_registers(command)[index], values[index]);
  }
}

void RespPipeline::check_links(const Reply& reply) {
  std::array<int, register_count> link_counts{};
  for (const Reply& link : reply.get_element(1).get_array()) ++link_counts.at(link.get_unsigned());
  for (size_t index = 0; index < register_count; ++index) {
    const auto matches = [&](const std::string& value) {
      return link_counts[index] == (value.empty() ? 0 : 1);
    };
    HIVEGRAPH_CHECK(has_matching_value(edges_[index], matches),
                    "a page of pipeline {} has {} links to {}", id_, link_counts[index], index);
  }
  count_event<"RESP pages without properties">();
}

bool RespPipeline::has_matching_value(Register& state,
                                      absl::FunctionRef<bool(const std::string&)> matches) {
  if (std::ranges::any_of(state.values, matches)) return true;
  if (!reverted_keys_ || state.has_reverted || std::ranges::none_of(state.earlier_values, matches))
    return false;
  state.has_reverted = true;
  state.values = state.earlier_values;
  std::erase_if(state.values, std::not_fn(matches));
  reverted_keys_->push_back(state.storage_key);
  return true;
}

void RespPipeline::check_value(Register& state, const std::string& value) {
  HIVEGRAPH_CHECK(
      has_matching_value(state, [&](const std::string& other) { return other == value; }),
      "pipeline {} read '{:.8}', expected '{:.8}'", id_, value, *state.values.rbegin());
  count_event<"RESP reads">();
}

}  // namespace hivegraph::simulation
