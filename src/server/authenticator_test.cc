#include "server/authenticator.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "simulated_runtime/simulation.h"

namespace hivegraph::server {
namespace {

TEST(AuthenticatorTest, DoesNotQueueALoginBehindTheWrongPasswordsOfAnotherUser) {
  constexpr int wrong_password_count = 200;
  simulation::Simulation simulation(1);
  simulation::SimulatedRuntime runtime(simulation.add_machine("server"));
  const User user = create_user(Role::Write, "correct", /*iteration_count=*/1);
  Authenticator authenticator(runtime, {{"app", user}, {"operator", user}});
  std::vector<Role> roles;
  const auto log_in = [&](std::string_view name, std::string_view password) {
    authenticator.authenticate_user(
        name, password, runtime.get_reactor(0),
        [&](absl::StatusOr<Role> role) { roles.push_back(role.value()); });
  };
  for (int index = 0; index < wrong_password_count; ++index) log_in("app", fmt::to_string(index));
  log_in("operator", "correct");
  ASSERT_TRUE(simulation.run_until([&] { return roles.size() > wrong_password_count; }));
  EXPECT_LT(std::ranges::find(roles, Role::Write) - roles.begin(), 3);
  EXPECT_EQ(std::ranges::count(roles, Role::None), wrong_password_count);
}

}  // namespace
}  // namespace hivegraph::server
