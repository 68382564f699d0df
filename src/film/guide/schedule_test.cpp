#include "film/guide/schedule.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/core/random.h"
#include "film/capture/cut/format.h"
#include "film/capture/orders.h"
#include "film/guide/outlook.h"

namespace kvod::guide {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::int64_t kMinute = 60'000;
constexpr std::int64_t kNoon = 1'801'396'800'000;  // 31 January 2027, in UTC

Listing listing(const std::string& title, std::int64_t from, std::int64_t until) {
  Listing made;
  made.set_title(title);
  made.set_starts_ms(kNoon + from * kMinute);
  made.set_ends_ms(kNoon + until * kMinute);
  return made;
}

// A store of one channel's orders, and recorders that begin and finish them.
class Schedule : public testing::Test {
 protected:
  Schedule() {
    channel.set_name("One");
    channel.set_zone("UTC");
    channel.mutable_terms()->set_keep_days(7);
    channel.mutable_terms()->set_pad_before_s(60);
    channel.mutable_terms()->set_pad_after_s(120);
    channel.add_feeds()->set_url("udp://239.1.1.1:5000");
  }

  Date date() const { return capture::date_of_ms(now); }
  std::vector<Order> unfinished() const {
    std::vector<Order> found;
    for (const auto& [id, order] : orders) {
      if (!order.has_finished_ms()) found.push_back(order);
    }
    return found;
  }

  // Returns how many orders have changed. A recorder's old copy must not undo any change.
  std::size_t store(const Changes& changes) {
    for (const Order& order : changes.amended) {
      Order remembered = orders.at(order.id());
      capture::merge(order, remembered);
      EXPECT_EQ(remembered.SerializeAsString(), order.SerializeAsString());
      capture::merge(orders.at(order.id()), remembered);
      EXPECT_EQ(remembered.SerializeAsString(), order.SerializeAsString());
      orders[order.id()] = order;
    }
    for (Order order : changes.added) {
      EXPECT_LT(order.from_ms(), order.until_ms());
      order.set_id(orders.size() + 1);
      if (channel.terms().protect()) order.set_protection("a key");
      orders[order.id()] = order;
    }
    return changes.added.size() + changes.amended.size();
  }
  std::size_t load(const std::vector<Listing>& listings) {
    return store(apply_guide(channel, listings, unfinished(), catalog, date()));
  }

  void wait_until(std::int64_t minute) {
    now = kNoon + minute * kMinute;
    for (auto& [id, order] : orders) {
      if (capture::is_called_off(order) || order.from_ms() > now) continue;
      order.mutable_format()->set_frames_per_block(12);
      order.mutable_format()->set_rate_num(25);
      order.mutable_format()->set_rate_den(1);
      order.mutable_format()->set_live_since_ms(order.from_ms());
      catalog.names.insert(order.name());
      catalog.film_ids.insert(order.film_id());
      if (order.until_ms() <= now) order.set_finished_ms(now);
    }
  }

  // Each with its recording's minutes.
  std::vector<std::string> standing() const {
    std::multimap<std::int64_t, std::string> by_start;
    for (const auto& [id, order] : orders) {
      if (capture::is_called_off(order)) continue;
      by_start.emplace(
          order.from_ms(),
          fmt::format("{} {} {}..{}", order.name(), order.film_id().substr(13),
                      (order.from_ms() - kNoon) / kMinute, (order.until_ms() - kNoon) / kMinute));
    }
    std::vector<std::string> lines;
    for (const auto& [start, line] : by_start) lines.push_back(line);
    return lines;
  }

  Channel channel;
  std::map<std::uint64_t, Order> orders;
  Taken catalog;
  std::int64_t now = kNoon - 10 * kMinute;
};

TEST_F(Schedule, PadsEachProgrammeAndRecordsHolesInHours) {
  const std::vector guide{listing("News", 0, 30), listing("News", 32, 40),
                          listing("Film", 150, 200)};
  EXPECT_EQ(load(guide), 6);
  EXPECT_THAT(standing(), ElementsAre("News (One, 2027-01-31 12:00) 120000Z -1..32",
                                      "News (One, 2027-01-31 12:32) 123200Z 31..42",
                                      "One (2027-01-31 12:40) 124000Z-unlisted 39..62",
                                      "One (2027-01-31 13:00) 130000Z-unlisted 59..122",
                                      "One (2027-01-31 14:00) 140000Z-unlisted 119..152",
                                      "Film (One, 2027-01-31 14:30) 143000Z 149..202"));
  for (int minute = -9; minute < 210; ++minute) {
    wait_until(minute);
    ASSERT_EQ(load(guide), 0) << minute;
  }
}

TEST_F(Schedule, ExtendsWhatIsOnTheAirAndMovesTheRestWithTheirIds) {
  load({listing("Match", 0, 90), listing("News", 90, 120), listing("Quiz", 120, 150)});
  wait_until(80);
  load({listing("Match", 0, 120), listing("News", 120, 150), listing("Quiz", 150, 180)});
  EXPECT_THAT(standing(), ElementsAre("Match (One, 2027-01-31 12:00) 120000Z -1..122",
                                      "News (One, 2027-01-31 14:00) 133000Z 119..152",
                                      "Quiz (One, 2027-01-31 14:30) 140000Z 149..182"));
  EXPECT_EQ(title_of(orders.at(1)).airing->ends, capture::date_of_ms(kNoon + 120 * kMinute));
}

TEST_F(Schedule, LeavesWhatLiesOutsideAGuideThoughItHasTheSameName) {
  load({listing("News", 0, 60), listing("News", 60, 120)});
  EXPECT_EQ(load({listing("News", 120, 180)}), 1);
  EXPECT_EQ(load({listing("Sport", 60, 120)}), 1);
  EXPECT_THAT(standing(),
              ElementsAre(HasSubstr("News"), "Sport (One, 2027-01-31 13:00) 130000Z 59..122",
                          HasSubstr("News")));
}

TEST_F(Schedule, RecordsNothingInPlaceOfWhatTheOperatorHasCalledOff) {
  const std::vector guide{listing("News", 0, 30), listing("Match", 30, 90),
                          listing("Quiz", 90, 99)};
  load(guide);
  orders.at(2).set_call_off(Order::FINAL);
  EXPECT_EQ(load(guide), 0);
  load({listing("News", 0, 60), listing("Match", 60, 120), listing("Quiz", 120, 129)});
  EXPECT_EQ(load({}), 0);
  EXPECT_THAT(standing(), ElementsAre(HasSubstr("-1..62"), HasSubstr("119..131")));
}

TEST_F(Schedule, RecordsNoMoreOfWhatTheOperatorHasStoppedOnTheAir) {
  const std::vector guide{listing("Match", 0, 90), listing("Quiz", 90, 99)};
  load(guide);
  wait_until(20);
  orders.at(1).set_stopped(true);
  orders.at(1).set_until_ms(now + 2000);
  for (const int minute : {20, 30}) {
    wait_until(minute);
    EXPECT_EQ(load(guide), 0);
    EXPECT_EQ(load({}), 0);
  }
  load({listing("Match", 5, 120), listing("Quiz", 120, 129)});
  EXPECT_THAT(standing(), ElementsAre(HasSubstr("-1..20"), HasSubstr("119..131")));
}

TEST_F(Schedule, TakesNoPaddingForTheRestOfAStoppedProgramme) {
  const std::vector guide{listing("News", 0, 10), listing("Match", 10, 90),
                          listing("Quiz", 90, 99)};
  load(guide);
  wait_until(10);
  orders.at(2).set_stopped(true);
  orders.at(2).set_until_ms(now + 2000);
  wait_until(11);
  EXPECT_EQ(load(guide), 0);
  EXPECT_EQ(load({}), 0);
}

TEST_F(Schedule, RecordsAShortHoleIfNothingIsThereToPadIt) {
  wait_until(30);
  load({listing("News", 0, 29), listing("Quiz", 32, 40)});
  EXPECT_THAT(standing(), ElementsAre(HasSubstr("unlisted 30..34"), HasSubstr("Quiz")));
}

TEST_F(Schedule, GivesNewTermsToAllThatHasYetToBegin) {
  load({listing("News", 0, 30), listing("Quiz", 30, 60)});
  wait_until(5);
  channel.mutable_terms()->set_protect(true);
  EXPECT_EQ(load({}), 2);
  EXPECT_EQ(orders.at(3).film_id(), orders.at(2).film_id());
  EXPECT_EQ(orders.at(3).name(), orders.at(2).name());
  EXPECT_EQ(load({}), 0);
  store(withdraw_all(unfinished(), date()));
  EXPECT_THAT(standing(), ElementsAre(HasSubstr("News")));
}

TEST_F(Schedule, KeepsTermsThatOnlyItsOrdersRememberAfterARestore) {
  const std::vector guide{listing("News", 0, 30), listing("Quiz", 30, 60)};
  load({guide[0]});
  const Channel backed_up = channel;
  channel.mutable_terms()->set_protect(true);
  channel.mutable_terms()->set_given_ms(now);
  load(guide);
  channel = backed_up;
  learn_from_orders(channel, unfinished());
  EXPECT_TRUE(channel.terms().protect());
  EXPECT_EQ(store(order_past_the_guide(channel, date())), 0);
  EXPECT_EQ(load(guide), 0);
}

TEST_F(Schedule, LeavesNoDoubleIfACorrectionBreaksOffAndIsGivenAgain) {
  load({listing("News", 0, 30), listing("Quiz", 30, 60)});
  channel.mutable_terms()->set_protect(true);
  store({.added = apply_guide(channel, {}, unfinished(), catalog, date()).added});
  EXPECT_EQ(load({}), 2);
  EXPECT_THAT(standing(), ElementsAre(HasSubstr("12:00) 1"), HasSubstr("12:30) 1")));
  EXPECT_TRUE(capture::is_called_off(orders.at(1)));
}

TEST_F(Schedule, GoesOnInHoursOnceTheGuideHasRunOutAndNotBeforeItHasOne) {
  EXPECT_EQ(store(order_past_the_guide(channel, date())), 0);
  load({listing("Film", 0, 90)});
  EXPECT_EQ(store(order_past_the_guide(channel, date())), 0);
  wait_until(31);
  EXPECT_EQ(store(order_past_the_guide(channel, date())), 1);
  load({listing("Quiz", 100, 120)});
  EXPECT_THAT(standing(),
              ElementsAre(HasSubstr("Film"), HasSubstr("unlisted 89..102"), HasSubstr("Quiz")));
}

TEST_F(Schedule, NamesFitAndTellTheHourThatComesTwice) {
  EXPECT_LE(name_of(channel, listing(std::string(200, 'a'), 0, 1)).size(), 184);
  channel.set_zone("Europe/London");
  constexpr std::int64_t kClocksGoBack = (273 * 24 - 11) * 60;  // 31 October, 01:00 in UTC
  EXPECT_EQ(name_of(channel, listing("News", kClocksGoBack - 30, 0)),
            "News (One, 2027-10-31 01:30 BST)");
  EXPECT_EQ(name_of(channel, listing("News", kClocksGoBack + 30, 0)),
            "News (One, 2027-10-31 01:30 GMT)");
}

class ScheduleOfManyGuides : public Schedule, public testing::WithParamInterface<int> {};

TEST_P(ScheduleOfManyGuides, RecordsEveryMinuteAndEveryProgrammeUnderANameAndAnIdOfItsOwn) {
  Random random(GetParam());
  const auto draw = [&](int from, int until) {
    return from + static_cast<int>(random.below(until - from));
  };
  load({listing("Opening", 0, 10)});
  constexpr int kMinutes = 600;
  for (int minute = 0; minute < kMinutes; ++minute) {
    wait_until(minute);
    store(order_past_the_guide(channel, date()));
    if (draw(0, 20) > 0) continue;
    std::vector<Listing> guide;
    for (int start = minute / 5 * 5 + 5 * draw(-12, 12), left = draw(1, 12); left > 0; --left) {
      const int end = start + 5 * draw(1, 9);
      guide.push_back(listing(fmt::format("Show {}", draw(0, 3)), start, end));
      start = std::max(start + 5, end + (draw(0, 4) == 0 ? 5 * draw(-1, 20) : 0));
    }
    load(guide);
    const std::vector<std::string> once = standing();
    EXPECT_EQ(load(guide), 0) << minute;
    ASSERT_EQ(standing(), once);
    for (const Listing& wanted : guide) {
      if (wanted.starts_ms() <= now + 2 * kMinute) continue;
      EXPECT_TRUE(std::ranges::any_of(unfinished(), [&](const Order& order) {
        const Listing& has = order.programme();
        return !capture::is_called_off(order) && has.title() == wanted.title() &&
               has.starts_ms() == wanted.starts_ms() && has.ends_ms() == wanted.ends_ms() &&
               order.from_ms() <= wanted.starts_ms() && order.until_ms() >= wanted.ends_ms();
      })) << minute;
    }
  }
  std::vector<int> recordings(kMinutes);
  std::set<std::string> names;
  std::set<std::string> ids;
  for (const auto& [id, order] : orders) {
    if (capture::is_called_off(order)) continue;
    EXPECT_TRUE(names.insert(order.name()).second) << order.name();
    EXPECT_TRUE(ids.insert(order.film_id()).second) << order.film_id();
    for (int minute = 0; minute < kMinutes; ++minute) {
      const std::int64_t moment = kNoon + minute * kMinute;
      recordings[minute] += order.from_ms() <= moment && moment + kMinute <= order.until_ms();
    }
  }
  EXPECT_THAT(recordings, testing::Each(testing::Gt(0)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ScheduleOfManyGuides, testing::Range(0, 100));

TEST_F(Schedule, WarnsADayBeforeTheGuideRunsOutAndBeforeTheDisksDo) {
  channel.set_stream_kbps(6000);
  load({listing("First", 0, 10), listing("Last", 25 * 60, 26 * 60)});
  EXPECT_THAT(warnings_about({&channel, 1}, 2e12, date()), IsEmpty());
  EXPECT_THAT(warnings_about({&channel, 1}, 1e12, date()), ElementsAre(HasSubstr("in 112 hours")));
  wait_until(6 * 24 * 60);
  EXPECT_THAT(warnings_about({&channel, 1}, 1e12, date()),
              ElementsAre(HasSubstr("a day left for One")));
}

}  // namespace
}  // namespace kvod::guide
