#include "operate/daemon/network_troubles.h"

#include <gmock/gmock.h>

namespace kvod::daemon {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Sample = NetworkTroubles::Sample;

class NetworkTroublesTest : public testing::Test {
 protected:
  // Returns the kinds of fault after that, beside 10,000 datagrams a second each way.
  std::vector<std::string> run(int seconds, const std::function<void()>& each_second = [] {}) {
    for (int second = 0; second < seconds; ++second) {
      sample.udp.datagrams_sent += 10'000;
      sample.udp.datagrams_received += 10'000;
      each_second();
      network.add(sample);
    }
    std::vector<std::string> faults;
    for (const Trouble& trouble : network.troubles()) {
      if (trouble.grade == Trouble::Grade::kFault) faults.push_back(trouble.kind);
    }
    return faults;
  }

  Sample sample;
  NetworkTroubles network;
};

TEST_F(NetworkTroublesTest, ABurstOfLossIsToldButIsNoFaultAndIsSoonForgotten) {
  sample.udp.send_drops = sample.udp.receive_overflows = 5000;
  EXPECT_THAT(run(3), IsEmpty());
  EXPECT_EQ(network.troubles().size(), 2);
  run(10);
  EXPECT_THAT(network.troubles(), IsEmpty());
}

TEST_F(NetworkTroublesTest, LastingLossIsAFaultIfItIsMuch) {
  sample.udp.last_send_drop = {{0x0A000001, 7}, ENETUNREACH};
  EXPECT_THAT(run(20, [&] { sample.udp.send_drops += 10; }), IsEmpty());
  EXPECT_THAT(run(4, [&] { sample.udp.send_drops += 1000; }), ElementsAre("sends_refused"));
  run(11);
  EXPECT_THAT(run(4, [&] { sample.udp.receive_overflows += 1000; }), ElementsAre("reads_lost"));
}

TEST_F(NetworkTroublesTest, AFewForbiddenMulticastsAreAFaultWithItsReason) {
  sample.udp.last_send_drop = {{0xEF800100, 7431}, EPERM};
  ASSERT_THAT(run(4, [&] { sample.udp.send_drops += 10; }), ElementsAre("sends_refused"));
  EXPECT_THAT(network.troubles()[0].sentence,
              HasSubstr("239.128.1.0:7431: Operation not permitted"));
}

}  // namespace
}  // namespace kvod::daemon
