// A set of edges in which the list of any vertex is computed on demand, in both directions.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>

#include "bench/model/degree_sequence.h"
#include "bench/model/permutation.h"
#include "hivegraph/graph.h"

namespace hivegraph::bench {

using client::Direction;

// Generated edges have times in the five years before 2025-01-01.
inline constexpr uint64_t generated_end_time_ms = 1'735'689'600'000;

// Lists are in descending order of this type.
struct Link {
  uint64_t time_ms = 0;
  uint64_t neighbor = 0;

  auto operator<=>(const Link&) const = default;
};

// Precedes every link of a list.
inline constexpr Link list_start = {.time_ms = UINT64_MAX, .neighbor = UINT64_MAX};

enum class EdgeType : uint8_t { Follow, Like, Member };

inline constexpr std::array edge_types = {EdgeType::Follow, EdgeType::Like, EdgeType::Member};

constexpr std::string_view get_type_name(EdgeType type) {
  return std::array<std::string_view, 3>{"follow", "like", "member"}[static_cast<size_t>(type)];
}

struct Edge {
  uint64_t source = 0;
  uint64_t target = 0;
  uint64_t time_ms = 0;
  EdgeType type = EdgeType::Follow;
};

struct ListId {
  Direction direction = Direction::Out;
  uint64_t vertex = 0;
  EdgeType type = EdgeType::Follow;

  auto operator<=>(const ListId&) const = default;

  Edge get_edge(uint64_t neighbor) const {
    return direction == Direction::Out ? Edge{vertex, neighbor, 0, type}
                                       : Edge{neighbor, vertex, 0, type};
  }
};

// Returns the two lists that hold `edge`, each with its link.
inline std::array<std::pair<ListId, Link>, 2> get_list_entries(const Edge& edge) {
  return {{{{Direction::Out, edge.source, edge.type}, {edge.time_ms, edge.target}},
           {{Direction::In, edge.target, edge.type}, {edge.time_ms, edge.source}}}};
}

// The sources or the targets of an EdgeSet: ranks are assigned to the vertex indexes
// [first_index, first_index + index_count), starting at the offset `rotation`.
struct Endpoints {
  DegreeSequence degrees;
  uint64_t first_index = 0;
  uint64_t index_count = 1;
  uint64_t rotation = 0;
};

// A link with the number of its edge, which is the same in both directions.
struct NumberedLink {
  Link link;
  uint64_t edge_number = 0;
};

// A configuration model without duplicate edges: a modular permutation pairs source stubs with
// target stubs, and maps the stubs of one vertex further apart than any vertex's degree.
// Immutable, and so thread-safe.
class EdgeSet {
 public:
  // Edges are numbered from `first_edge_number`, grouped by source.
  EdgeSet(EdgeType type, Endpoints sources, Endpoints targets, uint64_t first_edge_number,
          uint64_t seed, const IdPermutation& ids);

  EdgeType get_type() const { return type_; }
  uint64_t get_edge_count() const { return sources_.to_opposite.size(); }
  Edge get_edge(uint64_t offset) const;

  // The lists that have links in this set, by descending degree.
  uint64_t get_list_count(Direction direction) const {
    return get_side(direction).degrees.get_vertex_count();
  }
  ListId get_list(Direction direction, uint64_t rank) const {
    return {direction, get_vertex(get_side(direction), rank), type_};
  }

  // In this direction, time increases with the stub, so that a list needs no sorting.
  Direction get_sorted_direction() const { return sorted_direction_; }
  StubRange get_stubs(ListId list) const;
  NumberedLink get_link(Direction direction, StubRange stubs, uint64_t offset) const;
  std::optional<uint64_t> find_edge_time(uint64_t source, uint64_t target) const;

 private:
  struct Side : Endpoints {
    ModularPermutation to_opposite{1};
  };

  const Side& get_side(Direction direction) const {
    return direction == Direction::Out ? sources_ : targets_;
  }
  uint64_t get_vertex(const Side& side, uint64_t rank) const;
  uint64_t find_vertex(const Side& side, uint64_t stub, StubRange& stubs) const;
  uint64_t compute_time(StubRange stubs, uint64_t stub) const;

  EdgeType type_;
  Side sources_;
  Side targets_;
  uint64_t first_edge_number_;
  uint64_t seed_;
  IdPermutation ids_;
  Direction sorted_direction_;
};

}  // namespace hivegraph::bench
