#include "server/server_options.h"

#include <gmock/gmock.h>

#include "server/memory_budget.h"

namespace hivegraph::server {
namespace {

using testing::HasSubstr;

std::string get_resolution_error(ServerOptions options) {
  options.node.data_directory = "data";
  return std::string(resolve_options(options).message());
}

TEST(ServerOptionsTest, RequiresCredentialsBeyondLoopback) {
  EXPECT_EQ(get_resolution_error({}), "");
  EXPECT_THAT(get_resolution_error({.listen_address = "0.0.0.0:1"}), HasSubstr("--users-file"));
  EXPECT_THAT(get_resolution_error({.http_listen_address = "[::]:1"}), HasSubstr("--users-file"));
  EXPECT_THAT(get_resolution_error({.node = {.peer_listen_address = "0.0.0.0:1"}}),
              HasSubstr("--peer-secret-file"));
}

TEST(ServerOptionsTest, RequiresPeerSecretWithUsersOnLoopback) {
  EXPECT_THAT(get_resolution_error({.users_path = "users"}), HasSubstr("--peer-secret-file"));
}

TEST(ServerOptionsTest, NamesTheInvalidOption) {
  EXPECT_THAT(get_resolution_error({.listen_address = "7400"}), HasSubstr("--listen"));
  EXPECT_THAT(get_resolution_error({.reactor_count = 32, .memory_mib = 128}),
              HasSubstr("--memory-mib"));
  EXPECT_THAT(get_resolution_error({.tls = {.ca_path = "ca.pem"}}), HasSubstr("--tls-cert"));
}

TEST(ServerOptionsTest, AdvertisesTheGivenHostWithEachPort) {
  ServerOptions options{
      .advertised_host = "node1",
      .node = {.data_directory = "data", .peer_listen_address = "127.0.0.1:7500"}};
  ASSERT_TRUE(resolve_options(options).ok());
  EXPECT_EQ(options.node.client_address, "node1:7400");
  EXPECT_EQ(options.node.peer_address, "node1:7500");
}

TEST(MemoryBudgetTest, StaysWithinTheLimitAndFavorsTheCache) {
  for (const size_t memory_mib : {128, 1024, 65536}) {
    const MemoryBudget budget = divide_memory(memory_mib, /*reactor_count=*/2, /*uses_tls=*/false);
    const size_t other_bytes = budget.raft_log_bytes + budget.transport_bytes + budget.client_bytes;
    EXPECT_LT(budget.store_bytes + other_bytes, memory_mib * mebibyte);
    EXPECT_GT(budget.store_bytes, other_bytes);
    EXPECT_GE(budget.max_connection_count, 10'000);
  }
}

}  // namespace
}  // namespace hivegraph::server
