#include "server/frontend/conflict_table.h"

#include <gmock/gmock.h>

#include <list>
#include <random>

namespace hivegraph::server {
namespace {

struct TestRequest : ClaimSet {
  std::array<Claim, 2> claims;
  bool is_granted = false;
};

bool have_conflict(const TestRequest& left, const TestRequest& right) {
  const auto are_compatible = [](const Claim& first, const Claim& second) {
    return first.resource != second.resource ||
           (first.mode == second.mode && first.mode != ClaimMode::Exclusive);
  };
  return !std::ranges::equal(left.claims, right.claims, are_compatible);
}

TEST(ConflictTableTest, GrantsExactlyTheRequestsWithoutAnEarlierConflict) {
  std::mt19937 random(1);
  const auto draw_claim = [&](uint64_t first_resource) {
    return Claim{first_resource + (random() % 4), static_cast<ClaimMode>(random() % 3)};
  };
  ConflictTable table;
  std::list<TestRequest> requests;
  for (int step = 0; step < 20'000 || !requests.empty(); ++step) {
    if (step < 20'000 && requests.size() <= random() % 16) {
      TestRequest& request = requests.emplace_back();
      request.claims = {draw_claim(0), draw_claim(4)};
      request.is_granted = table.acquire_claims(request, {request.claims[0], request.claims[1]});
    } else if (const auto request = std::next(requests.begin(), random() % requests.size());
               request->is_granted) {
      std::vector<ClaimSet*> unblocked;
      table.release_claims(*request, unblocked);
      requests.erase(request);
      for (ClaimSet* owner : unblocked) static_cast<TestRequest*>(owner)->is_granted = true;
    }
    for (auto request = requests.begin(); request != requests.end(); ++request) {
      const auto blocks = [&](const TestRequest& other) { return have_conflict(other, *request); };
      ASSERT_EQ(request->is_granted, std::none_of(requests.begin(), request, blocks)) << step;
    }
  }
  EXPECT_EQ(table.get_resource_count(), 0);
}

TEST(ConflictTableTest, KeepsEveryClaimWhileItGrowsAndShrinks) {
  std::mt19937_64 random(2);
  ConflictTable table;
  std::vector<std::array<ClaimSet, 2>> pairs(50'000);
  for (auto& [holder, waiter] : pairs) {
    const Claim claim{random(), ClaimMode::Exclusive};
    ASSERT_TRUE(table.acquire_claims(holder, {claim}));
    ASSERT_FALSE(table.acquire_claims(waiter, {claim}));
  }
  for (auto& [holder, waiter] : pairs) {
    std::vector<ClaimSet*> unblocked;
    table.release_claims(holder, unblocked);
    table.release_claims(waiter, unblocked);
    ASSERT_THAT(unblocked, testing::ElementsAre(&waiter));
  }
  EXPECT_EQ(table.get_resource_count(), 0);
}

}  // namespace
}  // namespace hivegraph::server
