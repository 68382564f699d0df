#include "service/sharing/access/feeds.h"

#include <gmock/gmock.h>

namespace kvod::sharing {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

// A node's feeds of one film, which three servers hold.
class Ordering : public testing::Test, AccessEffects {
 protected:
  bool order(bool hurried) {
    return feeds.order(film,
                       {.use = Use::kLead,
                        .priority = Priority::kFailover,
                        .hurried = hurried,
                        .phase = Phase::passing(0, now),
                        .blocks = film.all()},
                       now);
  }

  void bring_up(std::initializer_list<int> numbers) {
    for (const int number : numbers) servers.up(ServerId(number), now);
  }

  // Who is asked for a feed that each denies, if server 2 loses film.
  std::vector<int> asked_beside_a_lossy_server(Denied::Reason reason, bool hurried) {
    bring_up({0, 1, 2});
    servers.set_trust(ServerId{2}, false);
    order(hurried);
    while (!film.feeds.empty()) feeds.denied(film, {film.feeds.front().id, reason}, now);
    return std::exchange(asked, {});
  }

  Time now{1h};
  Servers servers{*this};
  Feeds feeds{servers, *this};
  Film film{.id = TitleId{1}, .timeline = {.extent = {.end = 25 * 900}}, .rate = kOneStream};
  std::vector<int> asked;

 private:
  void send(ServerId server, const ToServer& /*message*/) override { asked.push_back(raw(server)); }
  std::vector<ServerId> holders(TitleId /*title*/) const override {
    return {ServerId{0}, ServerId{1}, ServerId{2}};
  }
  void granted(Time /*now*/, ViewerId /*viewer*/, std::uint32_t /*command*/) override {}
  void refused(Time /*now*/, ViewerId /*viewer*/, std::string_view /*reason*/) override {}
  void crowded_out(Time /*now*/, ViewerId /*viewer*/) override {}
};

TEST_F(Ordering, IsSpreadOverHoldersWhoseLinksComeUpOneByOne) {
  bring_up({1});
  EXPECT_FALSE(order(true));
  EXPECT_THAT(asked, IsEmpty());
  now += 4ms;
  bring_up({0, 2});
  for (int feed = 0; feed < 3; ++feed) order(true);
  EXPECT_THAT(asked, UnorderedElementsAre(0, 1, 2));
}

TEST_F(Ordering, WaitsOnlyAMomentForHoldersThatStayDown) {
  bring_up({1});
  now += 100ms;
  order(true);
  EXPECT_THAT(asked, ElementsAre(1));
}

TEST_F(Ordering, APictureThatCanWaitDoesNotGoToALossyServerWhileSoundOnesAreOnlyBusy) {
  EXPECT_THAT(asked_beside_a_lossy_server(Denied::Reason::kBusy, false),
              UnorderedElementsAre(0, 1));
}

TEST_F(Ordering, ALossyServerIsBetterThanNone) {
  EXPECT_THAT(asked_beside_a_lossy_server(Denied::Reason::kFull, false),
              UnorderedElementsAre(0, 1, 2));
  EXPECT_THAT(asked_beside_a_lossy_server(Denied::Reason::kBusy, true),
              UnorderedElementsAre(0, 1, 2));
}

TEST_F(Ordering, AWantOfTimeIsNotTakenForAFullServer) {
  bring_up({0, 1, 2});
  const auto is_turned_away = [this](Rate room_at_the_third) {
    servers.note(ServerId{2}, {.for_newcomers = room_at_the_third}, now);
    order(true);
    for (;;) {
      const Feed& feed = film.feeds.front();
      const bool has_time = feed.server == ServerId{2} && room_at_the_third > Rate{};
      const auto reason = has_time ? Denied::Reason::kBusy : Denied::Reason::kNoTime;
      if (const auto lost = feeds.denied(film, {feed.id, reason}, now)) {
        return lost->met_full_server;
      }
    }
  };
  EXPECT_FALSE(is_turned_away(from_streams(50)));
  EXPECT_FALSE(is_turned_away(Rate{}));
}

}  // namespace
}  // namespace kvod::sharing
