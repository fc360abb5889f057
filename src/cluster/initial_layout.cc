#include "cluster/initial_layout.h"

#include <algorithm>
#include <map>
#include <optional>
#include <tuple>

namespace hivegraph::cluster {
namespace {

// Leaves room for the peers that repairs and moves add.
constexpr size_t max_initial_peer_count = max_peer_count * 3 / 4;

// Arranges the nodes in a ring, grouped by failure domain. A shard's followers are at multiples of
// the largest domain's size from its leader, so a node has few peers at any cluster size.
//
// In as many domains as replicas, that alone would divide the nodes into disjoint groups. Two nodes
// would then take all leaders of a lost one, and send its whole rebuild. Among domains of equal
// size, the followers are therefore also shifted within their domains, by one of a few distances.
// Each step and shift permutes the nodes, which keeps the balance exact.
class LayoutBuilder {
 public:
  LayoutBuilder(std::vector<NodeRecord> nodes, uint32_t replication_factor)
      : nodes_(std::move(nodes)),
        replication_factor_(replication_factor),
        follower_counts_(nodes_.size()) {
    std::ranges::sort(nodes_, {}, [](const NodeRecord& node) {
      return std::tie(node.failure_domain, node.peer_address);
    });
    std::map<std::string, size_t> domain_sizes;
    for (const NodeRecord& node : nodes_) {
      stride_ = std::max(stride_, ++domain_sizes[node.failure_domain]);
      reactor_count_ += node.reactor_count;
    }
    if (stride_ * domain_sizes.size() == nodes_.size() && replication_factor > 1) {
      const size_t peers_per_shift = 2 * size_t{replication_factor - 1};
      shift_count_ = std::min(stride_ - 1, max_initial_peer_count / peers_per_shift);
    }
  }

  void add_unsplit_key_space(char prefix) {
    add_shard(kv::get_key_space_range(prefix), unsplit_count_++ % nodes_.size(), stride_, 0);
  }

  void add_split_key_space(char prefix, const KeySpacePolicy& policy) {
    const KeyRange range = kv::get_key_space_range(prefix);
    const size_t shard_count = initial_shards_per_reactor * reactor_count_;
    std::vector<std::string> bounds = policy.get_initial_split_keys(shard_count);
    HIVEGRAPH_CHECK(bounds.size() + 1 == shard_count, "{} split keys for {} shards", bounds.size(),
                    shard_count);
    bounds.insert(bounds.begin(), range.start);
    bounds.push_back(range.end);

    auto bound = bounds.begin();
    for (size_t round = 0; round < initial_shards_per_reactor; ++round) {
      // Alternating directions make the shards of a failed reactor fail over to different nodes.
      const bool is_forward = round % 2 == 0;
      const size_t step = is_forward ? stride_ : nodes_.size() - stride_;
      for (size_t leader = 0; leader < nodes_.size(); ++leader) {
        // Consecutive shards have consecutive lanes, and so cover each reactor once.
        for (size_t count = 0; count < nodes_[leader].reactor_count; ++count, ++bound) {
          const size_t shift = shift_count_ == 0 ? 0 : 1 + ((count + round) % shift_count_);
          add_shard({bound[0], bound[1]}, leader, step, is_forward ? shift : stride_ - shift);
        }
      }
    }
  }

  std::vector<kv::Route> take_routes() { return std::move(routes_); }

 private:
  size_t choose_member(size_t preferred_index, const std::vector<size_t>& members) const {
    const auto is_permitted = [&](size_t index) {
      return std::ranges::none_of(members, [&](size_t member) {
        return nodes_[member].failure_domain == nodes_[index].failure_domain;
      });
    };
    const bool has_oversized_domain = stride_ * replication_factor_ > nodes_.size();
    if (members.empty() || !has_oversized_domain) return preferred_index;
    std::optional<size_t> best;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (is_permitted(index) && (!best || follower_counts_[index] < follower_counts_[*best])) {
        best = index;
      }
    }
    HIVEGRAPH_CHECK(best, "fewer than {} failure domains", replication_factor_);
    return *best;
  }

  void add_shard(KeyRange range, size_t leader, size_t step, size_t shift) {
    raft::Configuration configuration{.version = 1};
    std::vector<size_t> members;
    for (uint32_t rank = 0; rank < replication_factor_; ++rank) {
      const size_t index = (leader + rank * step) % nodes_.size();
      const size_t shifted_index = index - (index % stride_) + ((index + rank * shift) % stride_);
      const size_t member = choose_member(shifted_index, members);
      members.push_back(member);
      if (rank > 0) ++follower_counts_[member];
      configuration.last_replica_id = ReplicaId{rank + 1};
      configuration.members.push_back({.peer = {configuration.last_replica_id, nodes_[member].id}});
    }
    routes_.push_back({.descriptor = {.id = ShardId{routes_.size() + 1},
                                      .range = std::move(range),
                                      .epoch = 1,
                                      .lane = static_cast<Lane>(routes_.size()),
                                      .configuration = std::move(configuration)},
                       .leader = nodes_[leader].id});
  }

  std::vector<NodeRecord> nodes_;
  uint32_t replication_factor_;
  std::vector<size_t> follower_counts_;
  size_t stride_ = 0;
  size_t shift_count_ = 0;  // Zero unless the domains have equal sizes above one.
  size_t reactor_count_ = 0;
  size_t unsplit_count_ = 0;
  std::vector<kv::Route> routes_;
};

}  // namespace

std::vector<kv::Route> create_initial_layout(std::vector<NodeRecord> nodes,
                                             uint32_t replication_factor,
                                             const NodeOptions& options) {
  LayoutBuilder builder(std::move(nodes), replication_factor);
  for (const auto& [prefix, factory] : options.store.key_spaces) {
    const auto policy = options.key_space_policies.find(prefix);
    if (policy != options.key_space_policies.end() && policy->second.get_initial_split_keys) {
      builder.add_split_key_space(prefix, policy->second);
    } else {
      builder.add_unsplit_key_space(prefix);
    }
  }
  return builder.take_routes();
}

}  // namespace hivegraph::cluster
