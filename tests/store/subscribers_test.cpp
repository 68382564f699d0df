// What is kept of subscribers, and for how long.
#include "service/store/subscribers/subscribers.h"

#include "real_store.h"
#include "service/store/backup/backup.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"
#include "service/store/sessions/etcd_session_store.h"
#include "service/store/sessions/households.h"
#include "service/store/subscribers/expiry.h"

namespace kvod::store {
namespace {

using std::chrono::days;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr SubscriberId kAnn{0x7};
constexpr SubscriberId kBob{0x70};

class Keeping : public testing::Test {
 protected:
  void add_record(SubscriberId subscriber, std::uint64_t number, std::chrono::milliseconds ago,
                  std::chrono::milliseconds length = 1s, SessionEnd end = SessionEnd::kQuit) {
    const SessionReport record{.name = {subscriber, number, now_ - ago}, .age = length, .end = end};
    client_.commit({put(keys::of(record.name), encode(record))});
  }
  void add_viewing(SubscriberId subscriber, std::uint64_t title, const ViewingRecord& record) {
    client_.commit({put(keys::of(Viewing{subscriber, TitleId{title}}), encode(record))});
  }
  static std::vector<std::uint64_t> listed(Subscribers& from,
                                           const Subscribers::Filter& filter = {}) {
    std::vector<std::uint64_t> numbers;
    from.visit_records(filter, [&](const auto& record) { numbers.push_back(record.name.number); });
    return numbers;
  }
  int count(std::string_view prefix) {
    int keys = 0;
    client_.scan(prefix, 0, [&](const Entry&) { ++keys; });
    return keys;
  }

  RealStore store_{1};
  Client client_{store_.start_all().config(), kPatience};
  Subscribers subscribers_{store_.config()};
  Date now_ = date_now();
};

TEST_F(Keeping, ListsFinishedSessionsBySubscriberAndByTheirEnd) {
  add_record(kAnn, 1, days(40));
  add_record(kBob, 2, days(30));
  add_record(kAnn, 3, 30h, 29h);
  add_record(kBob, 4, 5h);
  add_record(kAnn, 5, 1h, 1min, SessionEnd::kNotYet);  // it died with its node
  add_record(kAnn, 6, 30min, 29min, SessionEnd::kNotYet);
  add_record(kBob, 7, -5h);  // by a wrong clock
  EXPECT_THAT(listed(subscribers_), ElementsAre(2, 3, 4, 5, 7));
  EXPECT_THAT(listed(subscribers_, {kAnn}), ElementsAre(3, 5));
  EXPECT_THAT(listed(subscribers_, {.ended_since = now_ - 2h}), ElementsAre(3, 5, 7));
}

TEST_F(Keeping, ForgetsAllOfOneSubscriberButABlock) {
  for (const SubscriberId subscriber : {kAnn, kBob}) {
    for (const auto ago : {days(400), days(3), days(-1)}) {
      add_record(subscriber, raw(subscriber), ago);
    }
    add_viewing(subscriber, 1, {.frame = 5});
  }
  subscribers_.block(kAnn);
  const Subscribers::Forgotten forgotten = subscribers_.forget(kAnn);
  EXPECT_EQ(forgotten.records, 3);
  EXPECT_EQ(forgotten.viewings, 1);
  EXPECT_EQ(count(keys::kRecords), 3);
  EXPECT_EQ(count(keys::kViewings), 1);
  EXPECT_THAT(listed(subscribers_, {kAnn}), IsEmpty());
  EXPECT_TRUE(subscribers_.read(kAnn).blocked_since);
  EXPECT_EQ(count(keys::kStopList), 1);
}

TEST_F(Keeping, ALateReportBringsBackNoRecordThatWasForgotten) {
  io::Loop loop;
  EtcdSessionStore node(store_.config(), loop.poster());
  const auto report = [&](SubscriberId subscriber, std::uint64_t number, Date began) {
    bool answered = false;
    node.report({.name = {subscriber, number, began}, .end = SessionEnd::kLost},
                [&](Time) { answered = true; });
    run_until(loop, [&] { return answered; });
  };
  report(kAnn, 1, now_ - 1h);
  subscribers_.forget(kAnn);
  report(kAnn, 1, now_ - 1h);
  report(kBob, 2, now_ - 1h);
  report(kAnn, 3, date_now() + 1s);
  EXPECT_THAT(listed(subscribers_), ElementsAre(2, 3));
}

TEST_F(Keeping, ABackupHoldsRecordsAndBlocks) {
  add_record(kAnn, 1, days(3));
  subscribers_.block(kBob);
  back_up(store_.config(), store_.scratch("backup"));
  RealStore fresh(1);
  restore(fresh.start_all().config(), store_.scratch("backup"), {});
  Subscribers restored(fresh.config());
  EXPECT_THAT(listed(restored), ElementsAre(1));
  EXPECT_EQ(restored.read(kBob).blocked_since, subscribers_.read(kBob).blocked_since);
}

TEST_F(Keeping, OldRecordsSeatsAndPositionsExpireButBookmarksStay) {
  add_record(kAnn, 1, days(11));
  add_record(kAnn, 2, days(9));
  expire_records(client_, now_ - days(10));
  EXPECT_THAT(listed(subscribers_), ElementsAre(2));

  const Household left{{{.until = now_ - 1s, .displaced = true}}};
  client_.commit(write_household(kAnn, {}, left));
  ASSERT_EQ(count(keys::kStopList), 1);
  expire_seats(client_, now_);
  EXPECT_EQ(count(keys::kHouseholds) + count(keys::kStopList), 0);

  const auto today = std::chrono::floor<std::chrono::seconds>(now_);
  add_viewing(kAnn, 1, {.frame = 5, .saved_at = today - days(11)});
  add_viewing(kAnn, 2, {.frame = 5, .saved_at = today - days(11), .bookmarks = {3}});
  add_viewing(kAnn, 3, {.frame = 5, .saved_at = today - days(9)});
  add_viewing(kAnn, 4, {.frame = 5});  // of the first release, which kept no dates
  for (int slice = 0; slice < keys::kSlices; ++slice) {
    expire_positions(client_, slice, now_ - days(10), now_);
  }
  const std::map<TitleId, ViewingRecord> kept = subscribers_.read(kAnn).viewings;
  EXPECT_FALSE(kept.contains(TitleId{1}));
  EXPECT_EQ(kept.at(TitleId{2}).frame, std::nullopt);
  EXPECT_THAT(kept.at(TitleId{2}).bookmarks, ElementsAre(3));
  EXPECT_EQ(kept.at(TitleId{3}).frame, 5);
  EXPECT_EQ(kept.at(TitleId{4}).saved_at, today);
}

TEST_F(Keeping, OneMembersClockExpiresNothing) {
  EXPECT_EQ(agree_on_date(client_, 3, 0, now_ + days(3650)), Date{});
  EXPECT_EQ(agree_on_date(client_, 3, 1, now_), now_);
  EXPECT_EQ(agree_on_date(client_, 3, 0, now_ + days(3650)), now_);
}

}  // namespace
}  // namespace kvod::store
