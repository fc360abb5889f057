// The fixed set of edges and keys that the recorder uses and the checker assumes.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

namespace hivegraph::faults {

inline constexpr uint32_t max_node_count = 16;
// The first members of a hub are written often, with times that put them on its first page.
inline constexpr uint32_t hub_head_size = 16;

enum class ListKind : uint8_t { Out, In, Keys };

// A list of the graph, or a range of keys. Only its members are ever added to it.
struct List {
  ListKind kind = ListKind::Out;
  uint64_t vertex = 0;
  std::vector<uint32_t> members;  // Register indexes.
  std::map<uint64_t, uint32_t> members_by_neighbor;

  bool is_hub() const { return members.size() > hub_head_size; }
  std::span<const uint32_t> get_head() const {
    return {members.data(), is_hub() ? hub_head_size : members.size()};
  }
};

// An edge, whose value is its time, or the key "source/target".
struct Register {
  uint64_t source = 0;
  uint64_t target = 0;
  std::vector<uint32_t> lists;  // Of an edge: its OUT list and its IN list. Of a key: its range.

  bool is_key() const { return lists.size() == 1; }
};

struct DataSet {
  std::vector<Register> registers;
  std::vector<List> lists;

  std::vector<uint32_t> hubs;         // List indexes.
  std::vector<uint32_t> small_edges;  // Register indexes, as are the following.
  std::vector<uint32_t> keys;
  // For each node, registers whose lists only one connection uses.
  std::vector<std::vector<uint32_t>> private_registers;
};

const DataSet& get_data_set();

std::string format_key(uint64_t source, uint64_t target);
std::string describe_list(const List& list);
std::string describe_register(const Register& item);

}  // namespace hivegraph::faults
