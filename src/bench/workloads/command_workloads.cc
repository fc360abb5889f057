// The closed-loop workloads, which time one command at a time on data of their own.
#include <fmt/core.h>

#include <algorithm>

#include "bench/workloads/script.h"
#include "bench/workloads/workloads.h"

namespace hivegraph::bench {
namespace {

using client::Command;
using client::Reply;
using std::to_string;

constexpr uint64_t list_size = 20;
constexpr size_t payload_size = 100;

Command build_edge_command(const char* name, const Edge& edge) {
  return {name, std::string(workload_edge_type), to_string(edge.source), to_string(edge.target)};
}

Command append_arguments(Command command, const Command& arguments) {
  command.insert(command.end(), arguments.begin(), arguments.end());
  return command;
}

Command build_add_command(const Edge& edge) {
  return append_arguments(build_edge_command("EDGE.ADD", edge), {"TIME", to_string(edge.time_ms)});
}

auto expect_string(const std::string& expected) {
  return [=](uint64_t, const Reply& reply) { return reply.get_string() == expected; };
}

// Creates sources of 20 edges each, whose first target is one hub, and removes them at the end.
class CommandTimer {
 public:
  CommandTimer(WorkloadRunner& runner, size_t pipeline_depth, uint64_t edge_count)
      : runner_(runner),
        pipeline_depth_(pipeline_depth),
        source_count_(std::max<uint64_t>(edge_count / list_size, page_limit)),
        edge_count_(source_count_ * list_size),
        ids_(runner.create_seed()) {}

  void time_edge_commands(const std::string& properties) {
    suffix_ = properties.empty() ? "" : " with properties";
    const auto build_add = [&](uint64_t index) {
      const Command command = build_add_command(get_edge(index));
      return properties.empty() ? command : append_arguments(command, {"PROPS", properties});
    };
    const auto create_builder = [this](const char* name) {
      return [this, name](uint64_t index) { return build_edge_command(name, get_edge(index)); };
    };
    const auto is_right_edge = [&](uint64_t index, const Reply& reply) {
      return reply.get_element(0).get_unsigned() == get_edge(index).time_ms &&
             reply.get_element(1).get_string() == properties;
    };
    time_script("EDGE.ADD", {build_add, expect_integer(1), edge_count_});
    time_script("EDGE.ADD existing", {build_add, expect_integer(0)});
    time_script("EDGE.GET", {create_builder("EDGE.GET"), is_right_edge});
    for (const bool is_hub : {false, true}) {
      time_pages(is_hub, {"WITHPROPS"});
      if (properties.empty()) time_list_commands(is_hub);
    }
    time_script("EDGE.REMOVE", {create_builder("EDGE.REMOVE"), expect_integer(1), edge_count_});
  }

  void time_other_commands() {
    const std::string value(payload_size, 'v');
    const auto get_key = [&](uint64_t index) {
      return fmt::format("bench:{}:{}", ids_.get_id(get_source_index(index)), index % list_size);
    };
    const auto create_builder = [&](const char* name, const Command& arguments) {
      return [=](uint64_t index) { return append_arguments({name, get_key(index)}, arguments); };
    };
    const auto build_scan = [&](uint64_t index) {
      const std::string prefix = fmt::format("bench:{}", ids_.get_id(index % source_count_));
      return Command{"KV.SCAN", prefix + ":", prefix + ";", "100"};
    };
    const auto is_full_scan = [](uint64_t, const Reply& reply) {
      return reply.get_array().size() == 2 * list_size;
    };
    time_script("KV.PUT", {create_builder("KV.PUT", {value}), expect_string("OK"), edge_count_});
    time_script("KV.GET", {create_builder("KV.GET", {}), expect_string(value)});
    time_script("KV.CAS", {create_builder("KV.CAS", {value, value}), expect_integer(1)});
    time_script("KV.SCAN", {build_scan, is_full_scan});
    time_script("KV.DELETE", {create_builder("KV.DELETE", {}), expect_integer(1), edge_count_});
    time_script("PING", {[](uint64_t) { return Command{"PING"}; }, expect_string("PONG")});
    time_script("EDGE.TYPES", {[](uint64_t) { return Command{"EDGE.TYPES"}; }, has_elements});
  }

 private:
  static bool has_elements(uint64_t /*index*/, const Reply& reply) {
    return !reply.get_array().empty();
  }

  uint64_t get_source_index(uint64_t edge_index) const {
    return edge_index % edge_count_ / list_size;
  }

  Edge get_edge(uint64_t index) const {
    index %= edge_count_;
    const uint64_t target_offset = index % list_size == 0 ? 0 : 1 + index % source_count_;
    return {.source = ids_.get_id(get_source_index(index)),
            .target = ids_.get_id(source_count_ + target_offset),
            .time_ms = generated_end_time_ms - edge_count_ + index};
  }

  // The list is the hub's, or that of the source with `index`.
  Command build_list_command(const char* name, bool is_hub, uint64_t index) const {
    const Edge edge = get_edge(index * list_size);
    return {name, std::string(workload_edge_type), is_hub ? "IN" : "OUT",
            to_string(is_hub ? edge.target : edge.source)};
  }

  void time_pages(bool is_hub, const Command& options) {
    const auto build_page = [&](uint64_t index) {
      return append_arguments(build_list_command("EDGE.PAGE", is_hub, index), options);
    };
    const auto is_right_page = [&](uint64_t index, const Reply& reply) {
      std::vector<uint64_t> expected(is_hub ? page_limit : list_size);
      for (uint64_t age = 1; age <= expected.size(); ++age) {
        expected[age - 1] = is_hub ? ids_.get_id(source_count_ - age)
                                   : get_edge((index + 1) * list_size - age).target;
      }
      return decode_neighbors(reply) == expected;
    };
    time_script(fmt::format("EDGE.PAGE{}{}", options.empty() ? "" : " " + options.front(),
                            is_hub ? " hub" : ""),
                {build_page, is_right_page});
  }

  void time_neighbor_checks(bool is_hub) {
    const auto build_check = [&](uint64_t index) {
      Command command = build_list_command("EDGE.EXISTS", is_hub, index);
      for (uint64_t offset = index * list_size; offset < (index + 1) * list_size; ++offset) {
        command.push_back(
            to_string(is_hub ? get_edge(offset * list_size).source : get_edge(offset).target));
      }
      return command;
    };
    const auto are_all_present = [](uint64_t, const Reply& reply) {
      return std::ranges::count(reply.get_array(), 1, &Reply::integer) == list_size;
    };
    time_script(fmt::format("EDGE.EXISTS of {}{}", list_size, is_hub ? " hub" : ""),
                {build_check, are_all_present});
  }

  void time_list_commands(bool is_hub) {
    for (const Command& options : {Command{}, Command{"WITHTIMES"}, Command{"PACKED"}}) {
      time_pages(is_hub, options);
    }
    const auto time_command = [&](const char* name, const auto& get_arguments,
                                  const auto& is_right_reply) {
      const auto build_command = [&](uint64_t index) {
        return append_arguments(build_list_command(name, is_hub, index), get_arguments(index));
      };
      time_script(std::string(name) + (is_hub ? " hub" : ""), {build_command, is_right_reply});
    };
    const auto get_no_arguments = [](uint64_t) { return Command{}; };
    const auto get_cursor_count = [](uint64_t) { return Command{"16"}; };
    const auto get_neighbor = [&](uint64_t index) {
      const Edge edge = get_edge(index * list_size);
      return Command{to_string(is_hub ? edge.source : edge.target)};
    };
    time_command("EDGE.EXISTS", get_neighbor, [](uint64_t, const Reply& reply) {
      return reply.get_element(0).get_integer() == 1;
    });
    time_neighbor_checks(is_hub);
    time_command("EDGE.DEGREE", get_no_arguments,
                 expect_integer(is_hub ? source_count_ : list_size));
    time_command("EDGE.CURSORS", get_cursor_count, has_elements);
    time_command("EDGE.LOCATE", get_no_arguments, has_elements);
  }

  void time_script(const std::string& name, const Script& script) {
    const std::string run_name = fmt::format("{}{}, depth {}", name, suffix_, pipeline_depth_);
    const double seconds =
        script.command_count ? unlimited_seconds : runner_.get_options().step_seconds;
    runner_.get_report().metrics[run_name] =
        run_script(runner_, script, runner_.create_closed_loop(run_name, pipeline_depth_, seconds))
            .get_throughput();
  }

  WorkloadRunner& runner_;
  size_t pipeline_depth_;
  uint64_t source_count_;
  uint64_t edge_count_;
  IdPermutation ids_;
  std::string suffix_;
};

}  // namespace

void run_commands(WorkloadRunner& runner) {
  const BenchmarkOptions& options = runner.get_options();
  for (const size_t depth : {size_t{1}, options.pipeline_depth}) {
    // Without pipelining, each write waits for its own syncs.
    const uint64_t edge_count = depth == 1 ? options.edge_count / 10 : options.edge_count;
    CommandTimer(runner, depth, edge_count).time_edge_commands("");
    CommandTimer(runner, depth, edge_count).time_edge_commands(std::string(payload_size, 'p'));
    CommandTimer(runner, depth, edge_count).time_other_commands();
  }
}

// Adds the `follow` edges of a new graph in a scattered order.
void run_add_load(WorkloadRunner& runner) {
  const BenchmarkOptions& options = runner.get_options();
  const GraphModel model({.seed = runner.create_seed(), .scale = options.graph.scale});
  const ModularPermutation order(model.get_removable_edge_count());
  const auto build_add = [&](uint64_t index) {
    return build_add_command(model.get_edge(order.map_value(index)));
  };
  const RunOptions run =
      runner.create_closed_loop("add-load", options.pipeline_depth, options.duration_seconds);
  runner.get_report().metrics["adds_per_second"] =
      run_script(runner, {build_add, expect_integer(1), order.size()}, run).get_throughput();
}

}  // namespace hivegraph::bench
