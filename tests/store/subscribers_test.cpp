// What is kept of subscribers, and for how long.
#include "service/store/subscribers/subscribers.h"

#include "film/capture/finish.h"
#include "real_store.h"
#include "savers.h"
#include "service/store/backup/backup.h"
#include "service/store/catalog/catalog.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"
#include "service/store/sessions/etcd_session_store.h"
#include "service/store/sessions/households.h"
#include "service/store/sessions/pack.h"
#include "service/store/sessions/stored_orders.h"
#include "service/store/subscribers/expiry.h"
#include "service/store/subscribers/issuing.h"
#include "service/store/subscribers/log_reader.h"
#include "service/store/subscribers/record_ranges.h"
#include "service/store/test_viewing.h"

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
  Router router_{store_.config(), kPatience};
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

TEST_F(Keeping, FindsASessionOfAnyLengthByItsEndAndPassesOverHoursThatWereOverBefore) {
  add_record(kAnn, 1, days(20));
  add_record(kAnn, 2, days(10), days(9));
  add_record(kBob, 3, days(8));
  const Subscribers::Filter lately{.ended_since = now_ - days(2)};
  EXPECT_THAT(listed(subscribers_, lately), ElementsAre(2));
  pack_records(client_, {}, now_ - days(3));
  add_record(kBob, 3, days(8), days(7));  // it has turned up again
  EXPECT_THAT(listed(subscribers_, lately), ElementsAre(2, 3));
  pack_records(client_, {}, now_);
  EXPECT_THAT(listed(subscribers_, lately), ElementsAre(2, 3));
  EXPECT_THAT(listed(subscribers_, {kAnn, lately.ended_since}), ElementsAre(2));
  EXPECT_THAT(find_record_ranges(router_, {}, now_ + 1h), IsEmpty());
}

TEST_F(Keeping, ACursorFindsWhatWasPackedOrRestoredAndItsLogKeepsNoNameTooLong) {
  std::string cursor;
  const auto read_on = [&](Subscribers& from) {
    const IssuedRecords page = from.read_issued(cursor, 100);
    cursor = page.cursor;
    std::multiset<std::uint64_t> numbers;
    for (const Bill::Issue& issue : page.issues) numbers.insert(issue.figures.value().name.number);
    return numbers;
  };
  hold_own_deed(client_, store_.config());
  add_record(kAnn, 1, days(3));
  add_record(kBob, 2, days(2));
  add_record(kAnn, 3, 1min, 50s, SessionEnd::kNotYet);
  pack_records(client_, {}, now_);
  EXPECT_THAT(read_on(subscribers_), ElementsAre(1, 2));
  issue_records(client_, {}, now_);
  EXPECT_THAT(read_on(subscribers_), IsEmpty());
  issue_records(client_, {}, now_ + 3min);
  EXPECT_THAT(read_on(subscribers_), ElementsAre(3));

  const std::filesystem::path file = store_.scratch("backup");
  back_up(store_.config(), file);
  RealStore second{1};
  Client client(second.start_all().config(), kPatience);
  hold_own_deed(client, second.config());
  issue_records(client, {}, now_);  // it finds no packs
  restore(second.config(), file);
  issue_records(client, {}, now_ + 3min);
  Subscribers restored(second.config());
  EXPECT_THROW(read_on(restored), CursorLost);
  cursor.clear();
  EXPECT_THAT(read_on(restored), ElementsAre(1, 2, 3));

  EXPECT_EQ(count(keys::kLogPages), 2);
  subscribers_.forget(kAnn);
  EXPECT_EQ(count(keys::kLogPages), 1);
  expire_log(client_, slice_of(kBob), now_ - days(1));
  EXPECT_EQ(count(keys::kLogPages), 0);
}

TEST_F(Keeping, AnOlderBackupBringsBackNobodyWhoWasForgottenHoweverLongAgo) {
  for (const SubscriberId subscriber : {kAnn, kBob}) add_record(subscriber, raw(subscriber), 1h);
  const std::filesystem::path file = store_.scratch("backup");
  back_up(store_.config(), file);
  subscribers_.forget(kAnn);
  expire_orders(client_, router_, now_ + days(8));
  const auto [hash, tombstone] = *read_tombstones(router_).begin();

  // An access node gives its orders back to a new store, before the restore or after.
  for (const bool node_is_first : {true, false}) {
    RealStore fresh{1};
    Client client(fresh.start_all().config(), kPatience);
    Subscribers restored(fresh.config());
    if (node_is_first) merge_orders(client, hash, {.tombstone = tombstone});
    restore(fresh.config(), file);
    if (!node_is_first) {
      merge_orders(client, hash, {.tombstone = tombstone});
      await([&] { return listed(restored).size() == 1; });
    }
    EXPECT_THAT(listed(restored), ElementsAre(raw(kBob)));
  }
}

class Retired : public Keeping {
 protected:
  Retired() { edition_.retired_at = now_.time_since_epoch(); }

  StoredGrant open() const {
    return {.ends = now_ + 11h, .session_began = now_ - 1h, .edition = edition_.id};
  }
  void hold(SubscriberId subscriber, const StoredGrant& grant) {
    add_viewing(subscriber, raw(edition_.viewings_id()), {.grants = {{0, grant}}});
  }
  std::optional<SubscriberId> viewer(SubscriberId likely = {}) {
    const auto found = subscribers_.find_viewers({&edition_}, likely);
    return found.empty() ? std::nullopt : std::optional(found.at(edition_.id));
  }

  Title edition_{.id = TitleId{5}, .retired = true};
};

TEST_F(Retired, AnEditionHasAViewerWhileAGrantForItIsOpen) {
  const auto viewer_with = [&](auto StoredGrant::* field, auto value) {
    StoredGrant grant = open();
    grant.*field = value;
    hold(kAnn, grant);
    return viewer();
  };
  EXPECT_EQ(viewer_with(&StoredGrant::edition, edition_.id), kAnn);
  EXPECT_EQ(viewer_with(&StoredGrant::edition, TitleId{}), kAnn) << "as 4.0.0 stored it";
  EXPECT_EQ(viewer_with(&StoredGrant::edition, TitleId{6}), std::nullopt);
  EXPECT_EQ(viewer_with(&StoredGrant::end, SessionEnd::kQuit), std::nullopt);
  EXPECT_EQ(viewer_with(&StoredGrant::ends, now_ - 1min), std::nullopt);
  EXPECT_EQ(viewer_with(&StoredGrant::ends, now_ + 1000h), std::nullopt) << "it is misdated";
  hold(kAnn, open());
  edition_.retired_at -= 12h + 1min;
  EXPECT_EQ(viewer(), std::nullopt);
}

TEST_F(Retired, ABlockOrAnotherFilmOnItsScreenEndsAViewing) {
  hold(kAnn, open());
  hold(kBob, open());
  for (const SubscriberId likely : {kAnn, kBob}) EXPECT_EQ(viewer(likely), likely);
  subscribers_.block(kAnn);
  EXPECT_EQ(viewer(kAnn), kBob);
  ViewingRecord next;
  next.places.merge({.began = now_ - 2min, .reached = now_ - 1min});
  add_viewing(kBob, 9, next);
  EXPECT_EQ(viewer(kBob), std::nullopt);
}

// The operator had put it back on view, until a moment ago.
TEST_F(Retired, ALiveEditionWaitsForItsViewersHoweverLongAgoItsRecordingWasFinished) {
  Catalog catalog(store_.config(), kPatience);
  const Title live = make_title(1, "Final");
  const Title whole = make_title(2, "Final");
  catalog.publish(live);
  catalog.announce(whole.id, live.film_id);
  catalog.introduce(whole.id, live.film_key(),
                    [&](Film& film) { film.publish(Edition::of(whole, 0)); });
  capture::Order order;
  order.set_id(raw(live.id));
  order.set_finished_ms((now_ - 20h).time_since_epoch().count());
  client_.commit({put(capture::Orders::key_of(order.id()), versioned(order))});
  bool has_viewers = true;
  const capture::Site site{.cluster = {store_.config()},
                           .is_still_needed = [&](const Title&) { return has_viewers; },
                           .agreed_date = [this] { return now_; }};
  capture::expire(order, site);
  EXPECT_TRUE(catalog.find(live.id));
  has_viewers = false;
  capture::expire(order, site);
  EXPECT_FALSE(catalog.find(live.id));
}

TEST_F(Keeping, ForgetsAllOfOneSubscriberButABlock) {
  for (const SubscriberId subscriber : {kAnn, kBob}) {
    for (const auto ago : {days(400), days(3), days(-1)}) {
      add_record(subscriber, raw(subscriber), ago);
    }
    add_viewing(subscriber, 1, viewing_at(5));
  }
  subscribers_.block(kAnn);
  const Forgotten forgotten = subscribers_.forget(kAnn);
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

TEST_F(Keeping, ALateCopyOfAnOrderDoesNotUndoTheNext) {
  for (const bool block : {true, false, true, false}) {
    // The request has been made, and takes effect only after the operator's next one.
    bool overtaken = false;
    change_orders(client_, kAnn, [&](Orders& orders) {
      if (std::exchange(overtaken, true)) return;
      orders.decide(block, now_);
      block ? subscribers_.unblock(kAnn) : subscribers_.block(kAnn);
    });
    EXPECT_EQ(subscribers_.read(kAnn).blocked_since.has_value(), !block);
  }
}

TEST_F(Keeping, ABlockOfTheLastReleaseHolds) {
  client_.commit({put(keys::under(keys::kOrders, kAnn), encode(now_))});
  EXPECT_EQ(subscribers_.read(kAnn).blocked_since, now_);
}

TEST_F(Keeping, TheNumberOfOneWhoWasForgottenGoesAfterAWeek) {
  subscribers_.block(kBob);
  subscribers_.unblock(kAnn);
  std::this_thread::sleep_for(2ms);
  for (const SubscriberId subscriber : {kAnn, kBob}) subscribers_.forget(subscriber);
  expire_orders(client_, router_, now_ + days(6));
  EXPECT_EQ(count(keys::kForgotten) + count(keys::kStopList), 4);
  expire_orders(client_, router_, now_ + days(8));
  EXPECT_EQ(count(keys::kForgotten), 0);
  EXPECT_EQ(read_tombstones(router_).size(), 2);
  EXPECT_EQ(count(keys::kStopList), 3);
  EXPECT_FALSE(client_.read(keys::under(keys::kOrders, kAnn)));
  EXPECT_TRUE(subscribers_.read(kBob).blocked_since);
}

TEST_F(Keeping, AnOrderToForgetErasesTheOldPartOfAViewingThatHasBeenUsedSince) {
  ViewingRecord record;
  for (const auto& [session, ago] : {std::pair{1, 3h}, {2, 1h}}) {
    const Date date = now_ - ago;
    for (const Save::Kind kind : {Save::Kind::kPosition, Save::Kind::kBookmark}) {
      record.save({{}, std::uint64_t(session), date, 1, kind, 100 * session, date}, date);
    }
  }
  add_viewing(kAnn, 1, record);
  merge_orders(client_, kAnn, {.forgotten = now_ - 2h});
  await([&] { return subscribers_.read(kAnn).viewings.at(TitleId{1}) != record; });
  const ViewingRecord left = subscribers_.read(kAnn).viewings.at(TitleId{1});
  EXPECT_EQ(left.places.frame(), 200);
  EXPECT_THAT(left.bookmarks, ElementsAre(200));
}

TEST_F(Keeping, AnOrderThatCannotBeReadHoldsUpNoOther) {
  subscribers_.block(kAnn);
  const std::string key = keys::under(keys::kOrders, kAnn);
  Entries remembered;
  io::Loop loop;
  {
    const StopListFollower first(store_.config(), loop.poster(),
                                 {.write = [&](Entries known) { remembered = std::move(known); }});
    run_until(loop, [&] { return first.get().blocks(kAnn); });
  }
  std::string damaged = remembered.at(key);
  damaged.back() ^= 1;
  client_.commit({put(key, damaged)});
  subscribers_.block(kBob);
  const StopListFollower again(store_.config(), loop.poster(),
                               {.read = [&] { return remembered; }});
  run_until(loop, [&] { return again.get().blocks(kBob); });
  EXPECT_TRUE(again.get().blocks(kAnn));
}

TEST_F(Keeping, AResumeIsGivenNothingThatWaitsToBeForgotten) {
  add_viewing(kAnn, 1, viewing_at(5, {}, {7}));
  client_.commit({put(keys::under(keys::kOrders, kAnn), encode(Orders{.forgotten = now_}))});
  io::Loop loop;
  EtcdSessionStore node(store_.config(), loop.poster());
  run_until(loop, [&] { return !node.stop_list().stale; });
  std::optional<Recalled> recalled;
  node.recall({kAnn, TitleId{1}}, 0, [&](Time, const Recalled& found) { recalled = found; });
  run_until(loop, [&] { return recalled.has_value(); });
  EXPECT_EQ(recalled.value().places.frame(), std::nullopt);
  EXPECT_THAT(recalled.value_or(Recalled{}).bookmarks, IsEmpty());
}

TEST_F(Keeping, AnOrderToForgetErasesWhatARestoreBringsBackInWhateverOrderTheyCome) {
  const auto today = std::chrono::floor<std::chrono::seconds>(now_);
  for (const SubscriberId subscriber : {kAnn, kBob}) {
    add_record(subscriber, 1, days(3));
    add_viewing(subscriber, 1, viewing_at(5, today - days(3)));
  }
  add_record(kBob, 2, 1h);
  add_viewing(kBob, 2, viewing_at(5, today));
  const Orders forget{.forgotten = now_ - days(1)};
  // The backup is made between the order and the erasure.
  client_.commit({put(keys::under(keys::kOrders, kAnn), encode(forget))});
  back_up(store_.config(), store_.scratch("backup"));
  RealStore fresh(1);
  restore(fresh.start_all().config(), store_.scratch("backup"), {});
  Subscribers restored(fresh.config());
  EXPECT_THAT(restored.read(kAnn).viewings, IsEmpty());

  // A node that was off gives back the other order only now.
  Client node(fresh.config(), kPatience);
  merge_orders(node, kBob, forget);
  await([&] { return listed(restored).size() == 1; });
  EXPECT_THAT(listed(restored), ElementsAre(2));
  EXPECT_THAT(restored.read(kBob).viewings, ElementsAre(testing::Key(TitleId{2})));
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

  const Household left{{{.until = now_ - 1s, .state = Household::State::kDisplaced}}};
  client_.commit(write_household(kAnn, {}, left));
  ASSERT_EQ(count(keys::kStopList), 1);
  expire_seats(client_, now_);
  EXPECT_EQ(count(keys::kHouseholds) + count(keys::kStopList), 0);

  const auto today = std::chrono::floor<std::chrono::seconds>(now_);
  add_viewing(kAnn, 1, viewing_at(5, today - days(11)));
  add_viewing(kAnn, 2, viewing_at(5, today - days(11), {3}));
  add_viewing(kAnn, 3, viewing_at(5, today - days(9)));
  add_viewing(kAnn, 4, viewing_at(5));  // of the first release, which kept no dates
  for (int slice = 0; slice < keys::kSlices; ++slice) {
    tidy_viewings(client_, slice, {.positions_days = 10}, now_);
  }
  const std::map<TitleId, ViewingRecord> kept = subscribers_.read(kAnn).viewings;
  EXPECT_FALSE(kept.contains(TitleId{1}));
  EXPECT_EQ(kept.at(TitleId{2}).places.frame(), std::nullopt);
  EXPECT_THAT(kept.at(TitleId{2}).bookmarks, ElementsAre(3));
  EXPECT_EQ(kept.at(TitleId{3}).places.frame(), 5);
  EXPECT_EQ(kept.at(TitleId{4}).places.summary()->saved, now_);
}

class Packed : public Keeping {
 protected:
  void pack(Retention keep = {}, Date::duration later = {}) {
    for (const SubscriberId subscriber : {kAnn, kBob}) {
      const std::string slice = keys::viewings_of(subscriber).substr(keys::kViewings.size(), 2);
      tidy_viewings(client_, std::stoi(slice, nullptr, 16), keep, now_ + later);
    }
    pack_records(client_, keep, now_ + later);
  }
  template <typename Result, typename Ask>
  Result answer_to(Ask ask) {
    std::optional<Result> answer;
    ask([&](Time, const Result& result) { answer = result; });
    run_until(loop_, [&] { return answer.has_value(); });
    return *answer;
  }
  Recalled recall(std::uint64_t title) {
    return answer_to<Recalled>([&](auto done) { node_.recall({kAnn, TitleId{title}}, 0, done); });
  }
  // All that a session does, it does at its beginning.
  SaveOutcome save(std::uint64_t title, Date began, FrameIndex frame) {
    const Save save{.viewing = {kAnn, TitleId{title}},
                    .began = began,
                    .sequence = static_cast<std::uint64_t>(frame),
                    .frame = frame,
                    .date = began};
    return answer_to<SaveOutcome>([&](auto done) { node_.save(save, done); });
  }

  std::chrono::sys_seconds today_ = std::chrono::floor<std::chrono::seconds>(now_);
  ViewingRecord old_ = viewing_at(5, today_ - days(9), {3});
  io::Loop loop_;
  EtcdSessionStore node_{store_.config(), loop_.poster()};
};

TEST_F(Packed, ColdViewingsTakeOneKeyAndAreReadAsBefore) {
  std::vector<Json> puts;
  for (std::uint64_t title = 1; title <= 450; ++title) {
    puts.push_back(put(keys::of(Viewing{kAnn, TitleId{title}}), encode(old_)));
  }
  client_.commit(puts);
  add_viewing(kAnn, 451, viewing_at(6, today_));
  const auto before = subscribers_.read(kAnn).viewings;
  pack();
  EXPECT_EQ(count(keys::kViewings), 2);
  EXPECT_EQ(subscribers_.read(kAnn).viewings, before);
  EXPECT_EQ(answer_to<std::vector<Position>>([&](auto done) { node_.list(kAnn, done); }).size(),
            451);
  EXPECT_EQ(recall(7).places.frame(), 5);
  EXPECT_EQ(recall(999).places.frame(), std::nullopt);
  EXPECT_EQ(count(keys::kViewings), 2);
}

TEST_F(Packed, ASessionGoesOnAfterItsViewingWasPacked) {
  add_viewing(kAnn, 1, old_);
  for (const FrameIndex frame : {10, 20}) {
    pack({}, days(1));
    ASSERT_FALSE(client_.read(keys::of(Viewing{kAnn, TitleId{1}})));
    EXPECT_EQ(save(1, now_, frame), SaveOutcome::kCommitted);
    EXPECT_EQ(save(1, now_ - 1h, 99), SaveOutcome::kSuperseded);
    EXPECT_EQ(subscribers_.read(kAnn).viewings.at(TitleId{1}).places.frame(), frame);
  }
  EXPECT_THAT(recall(1).bookmarks, ElementsAre(3));
}

TEST_F(Packed, ASessionFromBeforeAnErasureSavesNothingEvenBesideANewOne) {
  save(1, now_ - 1h, 10);
  subscribers_.forget(kAnn);
  EXPECT_EQ(save(1, now_ - 1h, 20), SaveOutcome::kBarred);
  EXPECT_EQ(count(keys::kViewings), 0);
  EXPECT_EQ(save(1, date_now() + 1s, 30), SaveOutcome::kCommitted);
  EXPECT_EQ(save(1, now_ - 1h, 40), SaveOutcome::kBarred);
  EXPECT_EQ(recall(1).places.frame(), 30);
}

TEST_F(Packed, NoSaveIsLostToAPackerThatNeverRests) {
  Savers savers(store_.config(), {.boxes = 2 * raw(kBob)});
  const std::jthread packer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) pack();
  });
  for (int round = 0; round < 3; ++round) savers.await_reboots();
  EXPECT_EQ(savers.take_tally().lost, 0);
}

TEST_F(Packed, AnExpiredPositionDoesNotUncoverAnOlderOne) {
  old_.bookmarks.clear();
  for (const std::uint64_t title : {1, 2}) add_viewing(kAnn, title, old_);
  pack();
  save(1, now_, 10);
  pack({.positions_days = 10}, days(11));
  EXPECT_EQ(count(keys::kViewings), 0);
}

TEST_F(Packed, WhatDoesNotFitStaysLoose) {
  old_.bookmarks.assign(kMaxBookmarks, FrameIndex{1} << 60);
  for (std::uint64_t title = 1; title <= 200; ++title) add_viewing(kAnn, title, old_);
  pack();
  EXPECT_LE(client_.read(keys::pack_of(keys::viewings_of(kAnn))).value().value.size(),
            Bundle::kMostBytes);
  EXPECT_EQ(subscribers_.read(kAnn).viewings.size(), 200);
}

TEST_F(Packed, RecordsAreListedMergedForgottenAndExpired) {
  for (std::uint64_t number = 0; number < 600; ++number) {
    add_record(SubscriberId{number % 300}, number, days(3));
  }
  add_record(kAnn, 600, 1h);
  add_viewing(kAnn, 1, old_);
  const std::vector<std::uint64_t> all = listed(subscribers_);
  pack();
  EXPECT_LT(count(keys::kRecords), keys::kSlices);
  EXPECT_EQ(listed(subscribers_), all);

  bool answered = false;
  node_.report({.name = {kAnn, 7, now_ - days(3)}, .watched = 9s}, [&](Time) { answered = true; });
  run_until(loop_, [&] { return answered; });
  EXPECT_THAT(listed(subscribers_, {kAnn}), testing::UnorderedElementsAre(7, 307, 600));

  EXPECT_EQ(subscribers_.forget(kAnn).records, 3);
  EXPECT_EQ(listed(subscribers_).size(), 598);
  EXPECT_EQ(count(keys::kViewings), 0);
  expire_records(client_, now_ - days(2));
  EXPECT_EQ(count(keys::kRecords), 0);
}

TEST_F(Packed, ARestoreKeepsBothItsOwnPacksAndThoseThatTheStoreHasBegun) {
  for (const std::uint64_t title : {1, 2}) add_viewing(kAnn, title, old_);
  add_record(kAnn, 1, days(3));
  pack();
  save(1, now_, 10);
  EXPECT_EQ(back_up(store_.config(), store_.scratch("backup")).positions, 2);
  const auto viewings = subscribers_.read(kAnn).viewings;

  client_.commit({erase(keys_under(keys::kViewings)), erase(keys_under(keys::kRecords))});
  add_record(kAnn, 2, days(3));
  pack();
  restore(store_.config(), store_.scratch("backup"), {});
  EXPECT_THAT(listed(subscribers_), ElementsAre(1, 2));
  EXPECT_EQ(subscribers_.read(kAnn).viewings, viewings);
}

TEST_F(Keeping, OneMembersClockExpiresNothing) {
  EXPECT_EQ(agree_on_date(client_, 3, 0, now_ + days(3650)), Date{});
  EXPECT_EQ(agree_on_date(client_, 3, 1, now_), now_);
  EXPECT_EQ(agree_on_date(client_, 3, 0, now_ + days(3650)), now_);
}

}  // namespace
}  // namespace kvod::store
