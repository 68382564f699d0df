#include "base/os/resources.h"

#include <gtest/gtest.h>

#include <cmath>
#include <fstream>
#include <map>

#include "base/os/test_support.h"

namespace kvod::os {
namespace {

GroupLimits limits_of(const std::string& groups, const std::map<std::string, std::string>& files) {
  const testing::TemporaryFolder root;
  const auto write = [](const std::filesystem::path& file, const std::string& text) {
    create_directories(file.parent_path());
    std::ofstream(file) << text << '\n';
  };
  write(root / "proc/self/cgroup", groups);
  for (const auto& [name, text] : files) write(root / "sys/fs/cgroup" / name, text);
  return GroupLimits::read(root.path());
}

TEST(GroupLimits, AreTheTightestOfAGroupAndThoseAboveIt) {
  const GroupLimits limits = limits_of("0::/a:b/c", {{"a:b/cpu.max", "15000 100000"},
                                                     {"a:b/memory.max", "max"},
                                                     {"a:b/c/cpu.max", "200000 100000"},
                                                     {"a:b/c/memory.max", "1073741824"},
                                                     {"other/memory.max", "1"}});
  EXPECT_DOUBLE_EQ(limits.cores, 0.15);
  EXPECT_EQ(limits.memory_bytes, 1 << 30);
}

TEST(GroupLimits, AreFoundInAContainerThatSeesOnlyItsOwnGroupsOfVersionOne) {
  const GroupLimits limits = limits_of("5:cpuset:/x\n4:memory:/x\n3:cpu,cpuacct:/x\n0::/",
                                       {{"cpu,cpuacct/cpu.cfs_quota_us", "125000"},
                                        {"cpu,cpuacct/cpu.cfs_period_us", "50000"},
                                        {"memory/memory.limit_in_bytes", "4096"}});
  EXPECT_EQ(limits.cores, 2.5);
  EXPECT_EQ(limits.memory_bytes, 4096);
}

TEST(GroupLimits, AreNoneWhereNoneIsSetOrCanBeRead) {
  for (const char* text : {"max 100000", "-1", "0 0", "", "nan", "1e999"}) {
    const GroupLimits limits = limits_of("1:cpu:/\n0::/\nbroken", {{"cpu.max", text},
                                                                   {"memory.max", text},
                                                                   {"cpu/cpu.cfs_quota_us", text},
                                                                   {"cpu/cpu.cfs_period_us", "9"}});
    EXPECT_TRUE(std::isinf(limits.cores)) << text;
    EXPECT_TRUE(std::isinf(limits.memory_bytes)) << text;
  }
}

}  // namespace
}  // namespace kvod::os
