#include "server/cgroup_limits.h"

#include <gmock/gmock.h>

#include <fstream>
#include <map>

#include "runtime/temporary_directory.h"

namespace hivegraph::server {
namespace {

using testing::FieldsAre;

CgroupLimits read_mock_limits(const std::string& membership,
                              const std::map<std::string, std::string>& files) {
  const TemporaryDirectory directory;
  std::ofstream(directory.get_path("membership")) << membership;
  for (const auto& [name, content] : files) {
    const std::filesystem::path path = directory.get_path("mount/" + name);
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << content << '\n';
  }
  return read_cgroup_limits(directory.get_path("membership"), directory.get_path("mount"));
}

TEST(CgroupLimitsTest, TakesLowestLimitsOfNestedVersion2Groups) {
  EXPECT_THAT(read_mock_limits("0::/a/b\n", {{"a/memory.max", "1000"},
                                             {"a/b/memory.max", "max"},
                                             {"a/other/memory.max", "10"},
                                             {"a/cpu.max", "800000 100000"},
                                             {"a/b/cpu.max", "250000 100000"}}),
              FieldsAre(1000, 2));
}

TEST(CgroupLimitsTest, ReadsVersion1GroupAtItsPathOrAtTheMountRoot) {
  EXPECT_THAT(read_mock_limits("4:memory:/docker/a\n2:cpu,cpuacct:/b\n0::/\n",
                               {{"memory/memory.limit_in_bytes", "1000"},
                                {"cpu/cpu.cfs_quota_us", "-1"},
                                {"cpu/cpu.cfs_period_us", "100000"},
                                {"cpu/b/cpu.cfs_quota_us", "300000"},
                                {"cpu/b/cpu.cfs_period_us", "100000"}}),
              FieldsAre(1000, 3));
}

TEST(CgroupLimitsTest, ReportsNoLimitsForUnlimitedGroup) {
  EXPECT_THAT(read_mock_limits("0::/\n", {{"memory.max", "max"}, {"cpu.max", "max 100000"}}),
              FieldsAre(SIZE_MAX, SIZE_MAX));
}

}  // namespace
}  // namespace hivegraph::server
