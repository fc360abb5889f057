#include "cluster/initial_layout.h"

#include <gmock/gmock.h>

#include <array>
#include <set>

#include "cluster/shard_operations.h"

namespace hivegraph::cluster {
namespace {

using testing::_;
using testing::Each;
using testing::Pair;

struct LayoutSummary {
  std::map<std::pair<NodeId, size_t>, size_t> leader_counts;  // By reactor.
  std::map<std::pair<NodeId, size_t>, size_t> replica_counts;
  std::map<NodeId, std::set<NodeId>> peers;  // Each includes the node itself.
};

// Also checks the failure domains. `domain_sizes` has the node count of each.
LayoutSummary summarize_layout(const std::vector<size_t>& domain_sizes, uint32_t replication_factor,
                               const std::vector<uint32_t>& reactor_counts) {
  std::vector<NodeRecord> nodes;
  for (size_t domain = 0; domain < domain_sizes.size(); ++domain) {
    for (size_t count = 0; count < domain_sizes[domain]; ++count) {
      nodes.push_back({.id = NodeId{nodes.size()},
                       .failure_domain = std::to_string(domain),
                       .reactor_count = reactor_counts[nodes.size() % reactor_counts.size()]});
    }
  }
  NodeOptions options;
  options.store.key_spaces['g'] = nullptr;
  options.key_space_policies['g'].get_initial_split_keys = [](size_t shard_count) {
    return std::vector<std::string>(shard_count - 1, "g");
  };

  LayoutSummary summary;
  for (const kv::Route& route : create_initial_layout(nodes, replication_factor, options)) {
    const std::vector<NodeId> voters = list_voters(route.descriptor);
    std::set<std::string> domains;
    for (const NodeId voter : voters) {
      const NodeRecord& node = nodes[format_as(voter)];
      const std::pair reactor(voter, get_reactor_index(route.descriptor.lane, node.reactor_count));
      summary.leader_counts[reactor] += voter == voters.front() ? 1 : 0;
      ++summary.replica_counts[reactor];
      summary.peers[voter].insert(voters.begin(), voters.end());
      domains.insert(node.failure_domain);
    }
    EXPECT_EQ(domains.size(), replication_factor);
  }
  return summary;
}

TEST(InitialLayoutTest, BalancesEveryReactorExactlyWithFewPeers) {
  for (const uint32_t replication_factor : {1, 3, 5}) {
    for (const size_t domain_count : {replication_factor, replication_factor + 1, 250U}) {
      for (const size_t domain_size : {1, 4}) {
        const LayoutSummary summary =
            summarize_layout(std::vector(domain_count, domain_size), replication_factor, {3});
        EXPECT_EQ(summary.leader_counts.size(), domain_count * domain_size * 3);
        EXPECT_THAT(summary.leader_counts, Each(Pair(_, 2)));
        EXPECT_THAT(summary.replica_counts, Each(Pair(_, 2 * replication_factor)));
        const size_t max_count = domain_size == 1 ? 2 * (replication_factor - 1) : max_peer_count;
        EXPECT_THAT(summary.peers, Each(Pair(_, testing::SizeIs(testing::Le(max_count + 1)))));
      }
    }
  }
}

TEST(InitialLayoutTest, SpreadsTheShardsOfANodeOverManyPeersInThreeDomains) {
  for (const auto [domain_size, reactor_count, peer_count] :
       {std::array<uint32_t, 3>{2, 1, 4}, {2, 2, 4}, {3, 2, 4}, {8, 8, 10}, {100, 8, 12}}) {
    const LayoutSummary summary =
        summarize_layout(std::vector<size_t>(3, domain_size), 3, {reactor_count});
    EXPECT_THAT(summary.peers, Each(Pair(_, testing::SizeIs(peer_count + 1)))) << domain_size;
    EXPECT_THAT(summary.replica_counts, Each(Pair(_, 6))) << domain_size;
  }
}

TEST(InitialLayoutTest, BalancesLeadersWithUnequalDomainsAndReactorCounts) {
  EXPECT_THAT(summarize_layout({5, 1, 2}, 3, {2, 3, 8}).leader_counts, Each(Pair(_, 2)));
}

}  // namespace
}  // namespace hivegraph::cluster
