#include "storage_benchmark/slice_workload.h"

#include <algorithm>

#include "base/mix_bits.h"

namespace hivegraph::slices::benchmark {
namespace {

using bench::Direction;

constexpr uint64_t shard_count = reactor_count * shards_per_reactor;
constexpr uint64_t local_shard_count = replica_count * shards_per_reactor;
constexpr uint64_t shard_width = UINT64_MAX / shard_count + 1;
constexpr uint64_t epoch_operation_count = 96'000;
constexpr size_t max_added_edge_count = size_t{4} * 65'536;

Prefix create_prefix(const bench::ListId& list) {
  Prefix prefix{'g'};
  store_value(&prefix[1], __builtin_bswap64(mix_bits(list.vertex)));
  prefix[10] = static_cast<char>(list.type);
  prefix[11] = list.direction == Direction::Out ? 1 : 2;
  return prefix;
}

void add_step(Step::Kind kind, const Row& row, std::vector<Step>& steps) {
  const bool is_mutation = kind == Step::Kind::Put || kind == Step::Kind::Deletion;
  const uint64_t shard_index = get_shard_index(row.prefix);
  if (shard_index < (is_mutation ? local_shard_count : shards_per_reactor)) {
    steps.push_back({kind, static_cast<uint8_t>(shard_index), row});
  }
}

void add_write(Step::Kind kind, const bench::Edge& edge, std::vector<Step>& steps) {
  for (const auto& [list, link] : bench::get_list_entries(edge)) {
    const Row row = create_row(list, link);
    if (list.direction == Direction::Out) add_step(Step::Kind::Observation, row, steps);
    add_step(kind, row, steps);
  }
}

}  // namespace

uint64_t get_shard_index(const Prefix& prefix) { return load_big_endian(&prefix[1]) / shard_width; }

KeyRange get_shard_range(uint64_t shard_index) {
  const auto get_start = [](uint64_t index) {
    return std::string("g").append(view_bytes(__builtin_bswap64(index * shard_width)));
  };
  return {get_start(shard_index), get_start(shard_index + 1)};
}

Row create_row(const bench::ListId& list, const bench::Link& link) {
  Row row{create_prefix(list)};
  store_packed_suffix(row.suffix.data(), {~link.time_ms, ~link.neighbor});
  return row;
}

std::vector<std::vector<bench::ListId>> list_local_lists(const bench::GraphModel& model) {
  std::vector<std::pair<uint64_t, uint64_t>> vertices;
  for (uint64_t index = 0; index < model.get_account_count(); ++index) {
    const uint64_t vertex = model.get_ids().get_id(index);
    vertices.emplace_back(load_big_endian(&create_prefix({.vertex = vertex})[1]), vertex);
  }
  std::ranges::sort(vertices);
  std::vector<std::vector<bench::ListId>> lists(local_shard_count);
  for (const auto& [hash, vertex] : vertices) {
    if (hash / shard_width >= local_shard_count) break;
    for (const bench::EdgeType type : bench::edge_types) {
      for (const Direction direction : {Direction::Out, Direction::In}) {
        lists[hash / shard_width].push_back({direction, vertex, type});
      }
    }
  }
  return lists;
}

absl::StatusOr<ShardImage> build_shard(SliceDirectory& directory, const bench::GraphModel& model,
                                       uint64_t shard_index, std::span<const bench::ListId> lists,
                                       const SliceLimits& limits, uint64_t& link_count) {
  ShardBuilder builder(directory, get_shard_range(shard_index), limits);
  for (const bench::ListId& list : lists) {
    for (bench::LinkIterator links(model, list); const auto link = links.read_link();
         ++link_count) {
      RETURN_IF_ERROR(
          builder.add_row(RowFamily::Packed, create_row(list, link->link).get_key(), {}));
    }
  }
  return builder.finish(ShardId{shard_index + 1}, {}, "");
}

StepGenerator::StepGenerator(const bench::GraphModel& model, bool rotates_hot_keys)
    : model_(model),
      rotates_hot_keys_(rotates_hot_keys),
      hubs_(model.get_hub_count()),
      accounts_(model.get_account_count() - model.get_hub_count(), model.get_hub_count()),
      absent_accounts_(model.get_account_count(), bench::GraphModel::first_unused_index / 4),
      types_(bench::edge_types.size()) {
  for (const bench::EdgeSet& edge_set : model.get_regular_edge_sets()) {
    TypeLists& lists = types_[static_cast<size_t>(edge_set.get_type())];
    lists.edge_count += edge_set.get_edge_count();
    for (const Direction direction : {Direction::Out, Direction::In}) {
      const std::pair candidate(&edge_set, Population(edge_set.get_list_count(direction)));
      const auto index = static_cast<size_t>(direction);
      if (index == lists.directions.size()) lists.directions.push_back(candidate);
      if (candidate.second.order.size() > lists.directions[index].second.order.size()) {
        lists.directions[index] = candidate;
      }
    }
  }
}

void StepGenerator::generate_steps(uint64_t operation_count, std::vector<Step>& steps) {
  for (uint64_t count = operation_count * reactor_count; count > 0; --count, ++operation_count_) {
    const uint64_t choice = random_() % 10'000;
    if (choice < 7500) {
      const bench::ListId list = draw_read_list(choice < 6000 ? Direction::Out : Direction::In);
      add_step(Step::Kind::Page, {create_prefix(list)}, steps);
    } else if (choice < 8330) {
      add_hub_page(steps);
    } else if (choice < 9165) {
      add_write(Step::Kind::Put, draw_new_edge(), steps);
    } else {
      add_write(Step::Kind::Deletion, draw_removed_edge(), steps);
    }
  }
}

// `quarter` separates the hot keys of the four combinations of access and direction.
uint64_t StepGenerator::draw_index(const Population& population, uint64_t quarter) {
  const uint64_t epoch = rotates_hot_keys_ ? operation_count_ / epoch_operation_count : 0;
  const uint64_t rotation = mix_bits(epoch + 1) / 2 + quarter * population.order.size() / 4;
  return population.first_index +
         population.order.map_value(population.ranks.draw_rank(random_) + rotation);
}

bench::EdgeType StepGenerator::draw_type() {
  uint64_t edge_number = random_() % model_.get_removable_edge_count();
  size_t index = 0;
  while (edge_number >= types_[index].edge_count) edge_number -= types_[index++].edge_count;
  return bench::edge_types[index];
}

bench::ListId StepGenerator::draw_read_list(Direction direction) {
  const bench::EdgeType type = draw_type();
  const auto quarter = static_cast<uint64_t>(direction);
  if (random_() % 5 == 0) {
    return {direction, model_.get_ids().get_id(draw_index(absent_accounts_, quarter)), type};
  }
  const auto& [edge_set, population] = types_[static_cast<size_t>(type)].directions[quarter];
  return edge_set->get_list(direction, draw_index(population, quarter));
}

// With stable skew, which hubs this reactor leads would decide its load, so it draws them
// uniformly.
void StepGenerator::add_hub_page(std::vector<Step>& steps) {
  const uint64_t index = rotates_hot_keys_ ? draw_index(hubs_, 1) : random_() % hubs_.order.size();
  add_step(random_() % 10 == 0 ? Step::Kind::ContinuedPage : Step::Kind::Page,
           {create_prefix({Direction::In, model_.get_ids().get_id(index)})}, steps);
}

bench::Edge StepGenerator::draw_new_edge() {
  const uint64_t choice = random_() % 4;
  const Direction direction = choice < 3 ? Direction::In : Direction::Out;
  const uint64_t index =
      choice < 2 && !rotates_hot_keys_
          ? random_() % hubs_.order.size()
          : draw_index(choice < 2 ? hubs_ : accounts_, 2 + static_cast<int>(direction));
  const bench::ListId list{direction, model_.get_ids().get_id(index),
                           choice < 2 ? bench::EdgeType::Follow : draw_type()};
  bench::Edge edge = list.get_edge(model_.get_ids().get_id(random_() % model_.get_account_count()));
  edge.time_ms = bench::generated_end_time_ms + operation_count_ / 500;
  if (added_edges_.size() < max_added_edge_count) {
    added_edges_.push_back(edge);
  } else {
    added_edges_[random_() % max_added_edge_count] = edge;
  }
  return edge;
}

bench::Edge StepGenerator::draw_removed_edge() {
  if (added_edges_.empty() || random_() % 2 == 0) {
    return model_.get_edge(random_() % model_.get_removable_edge_count());
  }
  std::swap(added_edges_[random_() % added_edges_.size()], added_edges_.back());
  const bench::Edge edge = added_edges_.back();
  added_edges_.pop_back();
  return edge;
}

}  // namespace hivegraph::slices::benchmark
