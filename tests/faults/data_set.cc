#include "faults/data_set.h"

#include <fmt/core.h>

#include <utility>

namespace hivegraph::faults {
namespace {

constexpr uint64_t small_vertex_count = 256;
constexpr uint64_t small_list_size = 6;
constexpr uint64_t key_range_count = 32;
constexpr uint64_t hub_size = 4000;
constexpr uint64_t out_hub = UINT64_MAX;
constexpr uint64_t in_hub = UINT64_MAX - 1;
constexpr uint64_t first_private_vertex = 1000;
constexpr uint64_t first_hub_neighbor = 1'000'000;

class Builder {
 public:
  DataSet build_data_set() && {
    for (uint64_t source = 0; source < small_vertex_count; ++source) {
      for (uint64_t offset = 0; offset < small_list_size; ++offset) {
        data_.small_edges.push_back(add_edge(source, (source + offset) % small_vertex_count));
        if (source < key_range_count) data_.keys.push_back(add_key(source, offset));
      }
    }
    add_edge(out_hub, in_hub);
    for (uint64_t index = 1; index < hub_size; ++index) {
      add_edge(out_hub, first_hub_neighbor + index);
      add_edge(first_hub_neighbor + index, in_hub);
    }
    data_.hubs = {list_indexes_.at({ListKind::Out, out_hub}),
                  list_indexes_.at({ListKind::In, in_hub})};
    for (uint64_t node = 0; node < max_node_count; ++node) {
      const uint64_t vertex = first_private_vertex + 3 * node;
      data_.private_registers.push_back({add_edge(vertex, vertex + 1), add_edge(vertex, vertex + 2),
                                         add_edge(vertex + 1, vertex + 2), add_key(vertex, 0)});
    }
    return std::move(data_);
  }

 private:
  uint32_t add_edge(uint64_t source, uint64_t target) {
    data_.registers.push_back({source, target});
    add_last_register(ListKind::Out, source, target);
    return add_last_register(ListKind::In, target, source);
  }

  uint32_t add_key(uint64_t source, uint64_t target) {
    data_.registers.push_back({source, target});
    return add_last_register(ListKind::Keys, source, target);
  }

  // Makes the last register a member of a list, and returns the register's index.
  uint32_t add_last_register(ListKind kind, uint64_t vertex, uint64_t neighbor) {
    const auto [entry, is_new] = list_indexes_.try_emplace({kind, vertex}, data_.lists.size());
    if (is_new) data_.lists.push_back({kind, vertex});
    const auto register_index = static_cast<uint32_t>(data_.registers.size() - 1);
    data_.lists[entry->second].members.push_back(register_index);
    data_.lists[entry->second].members_by_neighbor[neighbor] = register_index;
    data_.registers.back().lists.push_back(entry->second);
    return register_index;
  }

  DataSet data_;
  std::map<std::pair<ListKind, uint64_t>, uint32_t> list_indexes_;
};

}  // namespace

const DataSet& get_data_set() {
  static const DataSet data_set = Builder().build_data_set();
  return data_set;
}

std::string format_key(uint64_t source, uint64_t target) {
  return fmt::format("{}/{}", source, target);
}

std::string describe_list(const List& list) {
  if (list.kind == ListKind::Keys) return fmt::format("keys {}/*", list.vertex);
  return fmt::format("list {} {}", list.kind == ListKind::Out ? "OUT" : "IN", list.vertex);
}

std::string describe_register(const Register& item) {
  return item.is_key() ? "key " + format_key(item.source, item.target)
                       : fmt::format("edge {} -> {}", item.source, item.target);
}

}  // namespace hivegraph::faults
