#include "bench/model/edge_set.h"

#include <utility>

namespace hivegraph::bench {

EdgeSet::EdgeSet(EdgeType type, Endpoints sources, Endpoints targets, uint64_t first_edge_number,
                 uint64_t seed, const IdPermutation& ids)
    : type_(type),
      sources_{std::move(sources)},
      targets_{std::move(targets)},
      first_edge_number_(first_edge_number),
      seed_(seed),
      ids_(ids),
      sorted_direction_(sources_.index_count == 1 ? Direction::Out : Direction::In) {
  const uint64_t edge_count = sources_.degrees.get_stub_count();
  // The edges of a single list are numbered oldest first, as a real list grows.
  const bool is_single_list = sources_.index_count == 1 || targets_.index_count == 1;
  targets_.to_opposite = is_single_list
                             ? ModularPermutation::create_identity(edge_count)
                             : ModularPermutation(edge_count, targets_.degrees.get_max_degree(),
                                                  sources_.degrees.get_max_degree());
  sources_.to_opposite = targets_.to_opposite.get_inverse();
}

Edge EdgeSet::get_edge(uint64_t offset) const {
  StubRange stubs;
  const uint64_t source = find_vertex(sources_, offset, stubs);
  const Link link = get_link(Direction::Out, stubs, offset - stubs.first).link;
  return {.source = source, .target = link.neighbor, .time_ms = link.time_ms, .type = type_};
}

StubRange EdgeSet::get_stubs(ListId list) const {
  const Side& side = get_side(list.direction);
  const uint64_t offset = ids_.get_index(list.vertex) - side.first_index;
  if (offset >= side.index_count) return {};
  return side.degrees.get_stubs((offset + side.index_count - side.rotation) % side.index_count);
}

NumberedLink EdgeSet::get_link(Direction direction, StubRange stubs, uint64_t offset) const {
  const bool is_out = direction == Direction::Out;
  const uint64_t stub = stubs.first + offset;
  const uint64_t opposite_stub = get_side(direction).to_opposite.map_value(stub);
  StubRange opposite_stubs;
  const uint64_t neighbor =
      find_vertex(is_out ? targets_ : sources_, opposite_stub, opposite_stubs);
  const uint64_t time_ms = direction == sorted_direction_
                               ? compute_time(stubs, stub)
                               : compute_time(opposite_stubs, opposite_stub);
  return {.link = {.time_ms = time_ms, .neighbor = neighbor},
          .edge_number = first_edge_number_ + (is_out ? stub : opposite_stub)};
}

std::optional<uint64_t> EdgeSet::find_edge_time(uint64_t source, uint64_t target) const {
  StubRange longer = get_stubs({Direction::In, target});
  if (longer.count == 0) return std::nullopt;
  StubRange shorter = get_stubs({Direction::Out, source});
  const Direction direction = shorter.count <= longer.count ? Direction::Out : Direction::In;
  if (direction == Direction::In) std::swap(shorter, longer);
  const ModularPermutation& to_opposite = get_side(direction).to_opposite;
  uint64_t opposite_stub = to_opposite.map_value(shorter.first);
  for (uint64_t offset = 0; offset < shorter.count; ++offset) {
    if (longer.contains(opposite_stub)) return get_link(direction, shorter, offset).link.time_ms;
    opposite_stub = to_opposite.get_next_image(opposite_stub);
  }
  return std::nullopt;
}

uint64_t EdgeSet::find_vertex(const Side& side, uint64_t stub, StubRange& stubs) const {
  return get_vertex(side, side.degrees.find_rank(stub, stubs));
}

uint64_t EdgeSet::get_vertex(const Side& side, uint64_t rank) const {
  return ids_.get_id(side.first_index + (rank + side.rotation) % side.index_count);
}

// Each stub of a list has its own interval of the time span, and a random time within it.
uint64_t EdgeSet::compute_time(StubRange stubs, uint64_t stub) const {
  const uint64_t interval_ms = generated_time_span_ms / stubs.count;
  return generated_end_time_ms - generated_time_span_ms + (stub - stubs.first) * interval_ms +
         hash_integer(first_edge_number_ + stub, seed_) % interval_ms;
}

}  // namespace hivegraph::bench
