#include "client/gateway/pressure.h"

#include <gtest/gtest.h>

#include <fstream>

namespace kvod::gateway {
namespace {

using namespace std::chrono_literals;

double after_a_while(Pressure::Times each_second) {
  Pressure pressure;
  double share = 0;
  for (int n = 1; n <= 20; ++n) {
    share = pressure.sample(
        Time(n * 1s),
        {{"light", {n * 10ms}}, {"heavy", {n * each_second.running, n * each_second.waiting}}}, 4);
  }
  return share;
}

TEST(Pressure, FollowsTheBusiestThreadAndItsWaitsIfItRunsMuch) {
  EXPECT_NEAR(after_a_while({500ms, 400ms}), 0.9, 0.01);
  EXPECT_NEAR(after_a_while({50ms, 850ms}), 0.2, 0.01);
}

TEST(Pressure, ThreadsThatTogetherFillTheirOneCoreAreFull) {
  Pressure pressure;
  double share = 0;
  for (int n = 1; n <= 20; ++n) {
    Pressure::Demand demand;
    for (const char name : std::string("abcdefgh")) demand[{name}] = {n * 125ms, n * 875ms};
    share = pressure.sample(Time(n * 1s), demand, 1);
  }
  EXPECT_NEAR(share, 1, 0.01);
}

TEST(Pressure, OneSpikeIsNotMuch) {
  Pressure pressure;
  pressure.sample(Time(1s), {{"only", {50s}}}, 4);
  EXPECT_LT(pressure.sample(Time(2s), {{"only", {51s}}}, 4), 0.5);
}

TEST(Pressure, ALinkIsBusyForAsLongAsItsBytesTake) {
  const std::filesystem::path link = testing::TempDir() + "link-" + std::to_string(::getpid());
  std::filesystem::create_directories(link / "statistics");
  std::ofstream(link / "statistics/tx_bytes") << "2500000000\n";
  for (const auto& [speed, busy] : {std::pair{"10000\n", 2s}, {"-1\n", 0s}}) {
    std::ofstream(link / "speed") << speed;
    EXPECT_EQ(Pressure::read_link(link).running, busy);
  }
  std::filesystem::remove_all(link);
}

TEST(Pressure, ReadsThisProcess) { EXPECT_FALSE(os::ThreadClocks().read({}).empty()); }

}  // namespace
}  // namespace kvod::gateway
