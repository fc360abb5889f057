#include "server/users.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace hivegraph::server {
namespace {

using testing::HasSubstr;

class UsersFileTest : public testing::Test {
 protected:
  ~UsersFileTest() override { std::filesystem::remove(path_); }

  const std::string path_ = testing::TempDir() + "users-" + std::to_string(getpid());
};

TEST_F(UsersFileTest, StoresSaltedHashesInAPrivateFile) {
  ASSERT_TRUE(add_user(path_, "feed", Role::Write, "old").ok());
  ASSERT_TRUE(add_user(path_, "feed", Role::Read, "secret").ok());
  ASSERT_TRUE(add_user(path_, "operator", Role::Admin, "secret").ok());
  const UserMap users = read_users_file(path_).value();
  EXPECT_EQ(users.at("feed").role, Role::Read);
  EXPECT_TRUE(verify_password(users.at("feed"), "secret"));
  EXPECT_FALSE(verify_password(users.at("feed"), "old"));
  EXPECT_NE(users.at("feed").password_hash, users.at("operator").password_hash);
  EXPECT_EQ(std::filesystem::status(path_).permissions(), std::filesystem::perms{0600});
}

TEST_F(UsersFileTest, NamesTheLineOfAnErrorAndKeepsTheFile) {
  std::ofstream(path_) << "# comment\r\n\r\nfeed:read:plain\r\n";
  EXPECT_FALSE(add_user(path_, "other", Role::Read, "secret").ok());
  const std::string message(read_users_file(path_).status().message());
  EXPECT_THAT(message, HasSubstr(path_ + ":3:"));
  EXPECT_THAT(message, testing::Not(HasSubstr("plain")));
}

TEST_F(UsersFileTest, RejectsANameThatWouldBreakTheFormat) {
  EXPECT_TRUE(absl::IsInvalidArgument(add_user(path_, "a:admin", Role::Read, "secret")));
}

}  // namespace
}  // namespace hivegraph::server
