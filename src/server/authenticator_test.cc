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

TEST(AuthenticatorTest, NeitherDelaysNorRefusesALoginBehindUnknownNames) {
  constexpr int unknown_name_count = 1100;
  simulation::Simulation simulation(1);
  simulation::SimulatedRuntime runtime(simulation.add_machine("server"));
  Authenticator authenticator(
      runtime, {{"app", create_user(Role::Write, "correct", /*iteration_count=*/1)}});
  int rejected_count = 0;
  for (int index = 0; index < unknown_name_count; ++index) {
    authenticator.authenticate_user(fmt::format("unknown{}", index), "correct",
                                    runtime.get_reactor(0), [&](const absl::StatusOr<Role>& role) {
                                      EXPECT_EQ(role.value_or(Role::None), Role::None);
                                      rejected_count += role.ok() ? 1 : 0;
                                    });
  }
  std::optional<absl::StatusOr<Role>> role;
  authenticator.authenticate_user("app", "correct", runtime.get_reactor(0),
                                  [&](const absl::StatusOr<Role>& result) { role = result; });
  ASSERT_TRUE(simulation.run_until([&] { return role.has_value() || rejected_count >= 3; }));
  EXPECT_EQ(role, absl::StatusOr<Role>(Role::Write));
}

}  // namespace
}  // namespace hivegraph::server
