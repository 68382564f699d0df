// Half-failed nodes and links, on more seeds than the one in each scenario's file.

#include <gmock/gmock.h>

#include "lab/simulate/simulate.h"
#include "lab/simulate/test_support.h"

namespace kvod::lab::simulate {
namespace {

class GreySeed : public testing::TestWithParam<int> {
 protected:
  static void expect_promises_kept(const std::string& file) {
    const Scratch scratch;
    Scenario scenario =
        load_scenario(std::filesystem::path(KVOD_SOURCE_DIR) / "tests/scenarios/old-bugs" / file);
    scenario.seed = GetParam();
    const Report report = simulate(scenario, scratch.path());
    EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
  }
};

TEST_P(GreySeed, ANarrowLinkFailsItsTrial) {
  expect_promises_kept("narrow-link-passes-its-trial.toml");
}

INSTANTIATE_TEST_SUITE_P(Each, GreySeed, testing::Range(1, 7));

}  // namespace
}  // namespace kvod::lab::simulate
