// Each scenario under tests/scenarios once broke a promise. It must now keep them all, and meet any
// limits that targets.toml there has for it.

#include <gmock/gmock.h>

#include "base/config/table.h"
#include "lab/report/targets.h"
#include "lab/simulate/simulate.h"
#include "lab/simulate/test_support.h"

namespace kvod::lab::simulate {
namespace {

const std::filesystem::path kFolder = std::filesystem::path(KVOD_SOURCE_DIR) / "tests/scenarios";

std::vector<std::string> files_in(const char* folder) {
  std::vector<std::string> files;
  for (const auto& file : history::files_in(kFolder / folder, ".toml")) {
    files.push_back(file.lexically_relative(kFolder));
  }
  return files;
}

std::string name_of_case(const testing::TestParamInfo<std::string>& info) {
  std::string name = std::filesystem::path(info.param).stem();
  std::ranges::replace(name, '-', '_');
  return name;
}

class Case : public testing::TestWithParam<std::string> {};

TEST_P(Case, KeepsThePromises) {
  const Scratch scratch;
  const Scenario scenario = load_scenario(kFolder / GetParam());
  const Report report = simulate(scenario, scratch.path());
  EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();

  if (!config::parse_file(kFolder / "targets.toml").contains(scenario.name)) return;
  write_report(scratch.path(), report);
  const TargetResults results = compare_with_targets(scratch.path(), kFolder / "targets.toml");
  EXPECT_TRUE(results.met) << results.text;
}

// The seed decides how the messages of a node's threads cross.
TEST(Lanes, KeepThePromisesAndReplay) {
  std::vector<std::string> histories;
  for (const char* lanes : {"cluster.lanes=3", "cluster.lanes=3", "cluster.lanes=1"}) {
    const Scratch scratch;
    const Scenario scenario = load_scenario(kFolder / "hard/lossy-failover.toml", {lanes});
    const Report report = simulate(scenario, scratch.path());
    EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
    histories.push_back(scratch.history_text());
  }
  EXPECT_TRUE(histories[0] == histories[1]);
  EXPECT_FALSE(histories[0] == histories[2]);
}

TEST(Lanes, SendAllThatAFullNodeHasLeased) {
  const Scratch scratch;
  const Scenario scenario = load_scenario(kFolder / "hard/cold-start.toml", {"cluster.lanes=3"});
  const Report report = simulate(scenario, scratch.path());
  EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
}

INSTANTIATE_TEST_SUITE_P(OldBugs, Case, testing::ValuesIn(files_in("old-bugs")), name_of_case);
INSTANTIATE_TEST_SUITE_P(Hard, Case, testing::ValuesIn(files_in("hard")), name_of_case);

}  // namespace
}  // namespace kvod::lab::simulate
