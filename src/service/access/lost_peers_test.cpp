#include "service/access/lost_peers.h"

#include <gmock/gmock.h>

namespace kvod::access {
namespace {

using namespace std::chrono_literals;

constexpr AccessId kPeer{7};
constexpr Time kNow{1h};

TEST(LostPeers, ItTakesMostOfTheServersAndNoneCountsTwice) {
  LostPeers lost;
  for (const int server : {0, 1, 1}) lost.hear(kNow, ServerId(server), kPeer, 4);
  lost.hear(kNow, ServerId{2}, AccessId{8}, 4);
  EXPECT_THAT(lost.list(kNow), testing::IsEmpty());
  lost.hear(kNow + 100ms, ServerId{2}, kPeer, 4);
  EXPECT_THAT(lost.list(kNow + 100ms), testing::ElementsAre(kPeer));
  EXPECT_FALSE(lost.has(kNow + 2s, kPeer));
}

TEST(LostPeers, LinksThatFallLongApartDoNotAddUp) {
  LostPeers lost;
  for (const int server : {0, 1, 2}) {
    lost.hear(kNow + server * 2s, ServerId(server), kPeer, 3);
    EXPECT_FALSE(lost.has(kNow + server * 2s, kPeer));
  }
}

}  // namespace
}  // namespace kvod::access
