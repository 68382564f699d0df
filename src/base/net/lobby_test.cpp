#include "base/net/lobby.h"

#include <gmock/gmock.h>

#include <list>

namespace kvod::net {
namespace {

using ::testing::ElementsAre;

class LobbyTest : public ::testing::Test {
 protected:
  void enter(Lobby::Host host, char name) {
    places.emplace_back(lobby, host, [this, name] { evicted.push_back(name); });
  }

  Lobby lobby{3};
  std::list<Lobby::Place> places;
  std::vector<char> evicted;
};

TEST_F(LobbyTest, AHostThatFloodsItEvictsOnlyItsOwn) {
  enter(1, 'a');
  for (const char name : {'w', 'x', 'y', 'z'}) enter(2, name);
  enter(3, 'b');
  EXPECT_THAT(evicted, ElementsAre('w', 'x', 'y'));
  EXPECT_EQ(lobby.size(), 3);
}

TEST_F(LobbyTest, AmongEqualsTheOldestGoes) {
  for (const char name : {'c', 'a', 'd', 'b', 'e'}) enter(name, name);
  EXPECT_THAT(evicted, ElementsAre('c', 'a'));
}

TEST_F(LobbyTest, LeavingMakesRoomEvenAfterAnEviction) {
  for (const char name : {'a', 'b', 'c', 'd'}) enter(1, name);
  places.clear();
  EXPECT_EQ(lobby.size(), 0);
  for (const char name : {'e', 'f', 'g'}) enter(1, name);
  EXPECT_THAT(evicted, ElementsAre('a'));
}

}  // namespace
}  // namespace kvod::net
