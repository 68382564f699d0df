// Several screens of one household on one film: what the viewer did later wins.
#include "client/box/test_saves.h"
#include "client/box/uplink.h"

namespace kvod::box::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(Saves, ADisplacedSessionDoesNotOverwriteTheNewOne) {
  for (Duration before_its_save = 200ms; before_its_save < 1500ms; before_its_save += 400ms) {
    const Home& old = switch_on(screen(0), 100, 10s - before_its_save);
    Home& fresh = switch_on(screen(0, 1), 2000, 4s);
    EXPECT_EQ(old.ending, CloseReason::kDisplaced);
    EXPECT_EQ(old.saves_acknowledged, old.saves.size());
    EXPECT_EQ(stored().frame, 2000);
    quit(fresh);
  }
}

TEST_F(Saves, TheLaterOfTwoThatWaitedForTheStoreWins) {
  memory().available = false;
  Home& first = switch_on(screen(0), 100);
  first.box.pause(now);
  run(20s);
  Home& second = switch_on(screen(1, 1), 2000);
  second.box.pause(now);
  memory().available = true;
  run(5s);
  EXPECT_EQ(stored().frame, second.saves.back());
}

TEST_F(Saves, ASaveThatLayInANodeNeverCountsAsNewer) {
  Home& first = switch_on(screen(0), 100);
  std::vector<Bytes> held;
  first.rewrite = [&](Bytes& datagram) {
    held.push_back(datagram);
    datagram.back() ^= 1;
  };
  first.box.pause(now);
  first.stopped = true;
  run(3s);
  const FrameIndex later = quit(switch_on(screen(1, 1), 2000));
  for (const Bytes& datagram : held) nodes[0].logic->receive(now, first.address, datagram);
  run(1s);
  EXPECT_EQ(nodes[0].status().events["save_out_of_date"], 1);
  EXPECT_EQ(stored().frame, later);
}

TEST_F(Saves, ClosingAPausedBoxIsNoLaterActButPlayingOnIs) {
  Home& idle = switch_on(screen(0), 100);
  Home& wakes = switch_on(screen(1), 500);
  idle.box.pause(now);
  wakes.box.pause(now);
  run(3s);
  const FrameIndex later = quit(switch_on(screen(2, 1), 2000));
  quit(idle);
  EXPECT_EQ(stored().frame, later);
  wakes.box.play(now);
  run(1s);
  const FrameIndex last = quit(wakes);
  EXPECT_EQ(stored().frame, last);
}

TEST_F(Saves, ABoxWhoseClockRunsWrongIsPutRight) {
  for (const double drift : {-0.05, 0.05}) {
    Home& home = homes.emplace_back(*this, screen(0));
    home.drift = drift;
    home.box.open(home.clock(), "film", 100);
    run(1s);
    home.box.pause(home.clock());
    run(60s);
    quit(switch_on(screen(1), 2000));
    home.box.jump(home.clock(), 700);
    run(1s);
    EXPECT_EQ(stored().frame, 700);
    home.box.close(home.clock());
    run(1s);
  }
}

TEST_F(Saves, ALineWithARoundTripOfSecondsStillSaves) {
  Home& home = switch_on(screen(0), 100);
  std::deque<std::pair<Time, Bytes>> queue;
  home.rewrite = [&](Bytes& datagram) {
    queue.emplace_back(now + 3s, datagram);
    datagram.back() ^= 1;
  };
  home.box.bookmark(now);
  for (const Time until = now + 12s; now < until; run(1ms)) {
    for (; !queue.empty() && queue.front().first <= now; queue.pop_front()) {
      nodes[0].logic->receive(now, home.address, queue.front().second);
    }
  }
  EXPECT_THAT(stored().bookmarks, testing::SizeIs(1));
}

TEST_F(Saves, ALineThatWasSlowOnTheWayDownLeavesNoClockBehind) {
  std::deque<std::tuple<Time, Address, Bytes>> queue;
  Home& home = watch(screen(0), 100);
  home.line_loss = [&](Address from, ByteView datagram) {
    queue.emplace_back(now + 4s, from, Bytes(datagram.begin(), datagram.end()));
    return true;
  };
  for (const Time until = now + 40s; now < until; run(1ms)) {
    for (; !queue.empty() && std::get<0>(queue.front()) <= now; queue.pop_front()) {
      home.box.receive(now, std::get<1>(queue.front()), std::get<2>(queue.front()));
    }
  }
  ASSERT_FALSE(home.nodes.empty());
  home.line_loss = {};
  run(15s);
  quit(switch_on(screen(1, 1), 5000));
  run(1100ms);
  home.box.jump(now, 700);
  run(400ms);
  EXPECT_EQ(stored().frame, 700);
}

TEST_F(Saves, ANodeWhoseSavesAreNotStoredHasAFaultUntilOneIs) {
  const auto has_fault = [&] {
    return std::ranges::count(nodes[0].status().troubles, "saves_failing", &Trouble::kind) > 0;
  };
  switch_on(screen(0), 100, 25s);
  EXPECT_FALSE(has_fault());
  store_answers = false;
  run(20s);
  for (int second = 0; second < 30; ++second) {
    run(1s);
    ASSERT_TRUE(has_fault());
  }
  store_answers = true;
  run(15s);
  EXPECT_FALSE(has_fault());
}

TEST_F(Saves, AScreenThatIsRefusedOrShowsNothingMovesNoOthersPlace) {
  Home& playing = switch_on(screen(0), 500, 3s);
  EXPECT_EQ(switch_on(screen(1, 0, 1s), std::nullopt).refusal, Refusal::kTokenExpired);
  Home& blank = watch(screen(2, 1), 2000);
  blank.line_loss = loses_film;
  run(1s);
  ASSERT_THAT(blank.nodes, testing::Not(IsEmpty()));
  EXPECT_EQ(stored().frame, 500);
  const FrameIndex last = quit(playing);
  blank.box.pause(now);
  blank.box.close(now);
  run(1s);
  EXPECT_EQ(stored(0).frame, last);
  EXPECT_EQ(stored().frame, last);
}

TEST_F(Saves, APauseBeforeTheFirstPictureGivesAPlaceToAHouseholdWithNone) {
  Home& blank = watch(screen(0), 200);
  blank.line_loss = loses_film;
  run(500ms);
  blank.box.pause(now);
  quit(blank);
  EXPECT_EQ(stored().frame, 200);
}

TEST_F(Saves, AControlCountsThoughItsScreenIsLaterFoundToBeDisplaced) {
  memory().available = false;
  Home& old = switch_on(screen(0), 100);
  switch_on(screen(0, 1), 500).box.pause(now);
  run(5s);
  old.box.jump(now, 2000);
  run(1s);
  memory().available = true;
  run(15s);
  ASSERT_EQ(old.ending, std::nullopt) << "a paused box stops nobody";
  old.box.close(now, CloseReason::kDisplaced);
  run(1s);
  EXPECT_GE(stored().frame, 2000);
}

TEST_F(Saves, ASmallerPlanTakesBackNothingThatWasPlayedBeforeIt) {
  Home& old = switch_on(screen(0), 1000);
  Home& newer = switch_on(screen(1, 1), 100);
  newer.box.pause(now);
  run(15s);
  newer.box.renew_token(
      auth::Token::issue(keys, {kViewers, auth::WallTime(24h), auth::Terms{1, 1}}).to_string());
  run(10s);
  ASSERT_EQ(old.ending, std::nullopt) << "a paused box stops nobody";
  old.box.close(now, CloseReason::kDisplaced);
  run(1s);
  EXPECT_EQ(stored(0).frame, old.saves.back());
  EXPECT_EQ(stored().frame, old.saves.back());
}

TEST_F(Saves, SavesOutrankThoseOfAnEarlierBootWithTheSameSessionNumber) {
  const Options careless = screen(0);
  Home& first = switch_on(careless, 100);
  for (const FrameIndex frame : {300, 500, 700}) {
    first.box.jump(now, frame);
    run(500ms);
  }
  first.stopped = true;
  run(10s);
  switch_on(careless, 2000);
  EXPECT_EQ(stored().frame, 2000);
}

TEST_F(Saves, ARemovalThatIsRepeatedLateLeavesTheBookmarkThatWasSetAgain) {
  Home& other = switch_on(screen(1, 1), 2000);
  Home& home = switch_on(screen(0), 100);
  home.box.pause(now);
  home.box.bookmark(now);
  const FrameIndex mark = home.saves.back();
  run(1s);
  cut_line(home);
  home.box.remove_bookmark(now, mark);
  cut_line(home, false);
  home.box.bookmark(now);
  other.box.pause(now);
  run(3s);
  EXPECT_THAT(stored().bookmarks, ElementsAre(mark));
  EXPECT_EQ(home.saves_acknowledged, home.saves.size());
}

TEST_F(Saves, AnEndingIsRecordedThoughTheStoreWasDownThroughout) {
  memory().available = false;
  switch_on(screen(0), 100, 3s).box.close(now);
  run(8s);
  memory().available = true;
  run(3s);
  ASSERT_EQ(memory().reports().size(), 1);
  EXPECT_EQ(memory().reports().begin()->second.end, store::SessionEnd::kQuit);
}

// With true, the title had the label until it was replaced.
class ForbiddenTitle : public Saves, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Replaced, ForbiddenTitle, testing::Bool());

TEST_P(ForbiddenTitle, ATokenNeitherReadsNorWritesItsPlace) {
  const FrameIndex parents = quit(switch_on(screen(0), 500));
  if (GetParam()) {
    Title old = *directory.find(access::test::kFilm);
    Title successor = old;
    successor.id = TitleId{999};
    successor.first_id = old.id;
    old.labels = {"kids"};
    old.retired = true;
    directory.put(old);
    directory.put(successor);
  }
  const auth::Terms kids{1, 4, {auth::Terms::right_to("kids")}};
  struct Child : access::test::Host, wire::Endpoint {
    Child(Cluster& cluster, const auth::Token& token)
        : Host(cluster, {0x0A050001, 1}), uplink(token, 1, *this) {
      endpoint = this;
    }
    void receive(Time /*now*/, Address from, ByteView datagram) override {
      if (const auto message = uplink.receive(from, datagram)) answer = *message;
    }
    void advance(Time /*now*/) override {}
    Time deadline() const override { return kNever; }
    Uplink uplink;
    wire::ToBox answer;
  } child(*this, auth::Token::issue(keys, {kViewers, auth::WallTime(24h), kids}));

  wire::FromBox message;
  message.mutable_recall()->set_title(raw(access::test::kFilm));
  child.uplink.send(nodes[0].address, message);
  run(200ms);
  EXPECT_EQ(child.answer.recalled().refusal_code(), wire::NOT_ALLOWED);
  EXPECT_FALSE(child.answer.recalled().has_frame());

  wire::Save& save = *message.mutable_save();
  save.set_title(raw(access::test::kFilm));
  save.set_frame(3);
  save.set_date_ms(now.time_since_epoch() / 1ms);
  save.set_sent_ms(save.date_ms());
  child.uplink.send(nodes[0].address, message);
  run(200ms);
  EXPECT_EQ(child.answer.saved().outcome(), wire::Saved::FENCED);
  EXPECT_EQ(stored().frame, parents);
}

TEST_F(Saves, ThoseThatWaitOutliveTheNextOpening) {
  Home& home = switch_on(screen(0), 100);
  cut_line(home);
  home.box.bookmark(now);
  const FrameIndex mark = home.saves.back();
  home.box.close(now);
  home.box.open(now, "no film", 0);
  run(500ms);
  cut_line(home, false);
  run(2s);
  EXPECT_TRUE(home.box.finished());
  EXPECT_EQ(home.saves_acknowledged, home.saves.size());
  EXPECT_EQ(stored().frame, mark);
  EXPECT_THAT(stored().bookmarks, ElementsAre(mark));
}

TEST_F(Saves, AShorterMasterStrandsNoPlaceOrBookmark) {
  Home& home = switch_on(screen(0), 2000);
  home.box.bookmark(now);
  const FrameIndex mark = quit(home);
  Title film = *directory.find(access::test::kFilm);
  film.timeline.extent.end = 1000;
  directory.put(film);
  home.box.list_unfinished(now);
  run(1s);
  EXPECT_EQ(home.lists.at(0).value().at(0).frame, 999);
  switch_on(screen(0), 0).box.remove_bookmark(now, mark);
  run(1s);
  EXPECT_THAT(stored().bookmarks, IsEmpty());
}

TEST_F(Saves, SessionsThatSatThroughARestoreSaveOn) {
  const auto backup = memory().viewings();
  Home& paused = switch_on(screen(0), 100);
  for (const FrameIndex frame : {300, 500, 700}) {
    paused.box.jump(now, frame);
    run(500ms);
  }
  paused.box.pause(now);
  run(3s);
  memory().viewings() = backup;
  const FrameIndex earlier = quit(paused);
  EXPECT_EQ(stored().frame, earlier);

  Home& playing = switch_on(screen(1, 1), 2000);
  EXPECT_EQ(stored().frame, 2000);
  memory().viewings() = backup;
  run(10s);
  EXPECT_EQ(stored().frame, playing.saves.back());
}

TEST_F(Saves, ARebootedBoxGoesOnFromItsOwnPlaceAndIsToldOfTheOthers) {
  Home& tv = switch_on(screen(0), 2000);
  tv.stopped = true;
  run(3s);
  const FrameIndex phones = quit(switch_on(screen(1, 1), 100));
  Home& rebooted = switch_on(screen(0), std::nullopt);
  EXPECT_EQ(rebooted.frames.front().second, 2000);
  ASSERT_EQ(rebooted.recalls.at(0).others.size(), 1);
  EXPECT_EQ(rebooted.recalls[0].others[0].screen, 1);
  EXPECT_EQ(rebooted.recalls[0].others[0].place, Place{phones});
  const FrameIndex last = quit(rebooted);
  EXPECT_EQ(switch_on(screen(1), std::nullopt).frames.front().second, last);
}

TEST_F(Saves, AReconnectionGoesOnFromItsOwnPlaceThoughItsSessionClosed) {
  Home& page = switch_on(screen(0), 2000);
  const FrameIndex own = quit(page);
  quit(switch_on(screen(1, 1), 100));
  page.frames.clear();
  page.box.open(now, "film", std::nullopt, Opening::kReconnect);
  run(1s);
  EXPECT_EQ(page.frames.front().second, own);
}

TEST_F(Saves, ABoxThatOpenedAtAFrameCanAskForTheBookmarksLater) {
  Home& first = switch_on(screen(0), 2000);
  first.box.bookmark(now);
  const FrameIndex mark = quit(first);
  memory().available = false;
  Home& second = switch_on(screen(1), 0);
  second.box.recall(now);
  run(20s);
  memory().available = true;
  run(2s);
  ASSERT_EQ(second.recalls.size(), 1);
  EXPECT_THAT(second.recalls[0].bookmarks, ElementsAre(mark));
  EXPECT_TRUE(second.unharmed());
}

TEST_F(Saves, PlacesAndBookmarksKeepTheirScenesInAnEditionThatIsCutDifferently) {
  Home& home = switch_on(screen(0), 2000);
  home.box.bookmark(now);
  const FrameIndex mark = quit(home);
  Title film = *directory.find(access::test::kFilm);
  film.place_shift = -250;
  directory.put(film);
  Home& later = switch_on(screen(0), std::nullopt);
  EXPECT_EQ(later.frames.front().second, mark - 250);
  EXPECT_THAT(later.bookmarks, ElementsAre(mark - 250));
  later.box.remove_bookmark(now, mark - 250);
  const FrameIndex last = quit(later);
  EXPECT_EQ(stored().frame, last + 250);
  EXPECT_THAT(stored().bookmarks, IsEmpty());
}

TEST_F(Saves, APauseGoesToTheTargetOfASeekThatWaits) {
  for (const bool behind_a_decoder : {false, true}) {
    Options its = screen(0);
    if (behind_a_decoder) its.decoder = Decoder{};
    Home& home = switch_on(its, 100);
    home.line_loss = loses_film;
    home.box.jump(now, 5000);
    run(200ms);
    home.box.pause(now);
    ASSERT_EQ(home.effects.size(), 2);
    EXPECT_EQ(home.effects[0].kind, CommandKind::kSeek);
    EXPECT_EQ(home.effects[1].frame, 5000);
    EXPECT_EQ(home.box.state(), State::kPaused);
    EXPECT_EQ(home.box.position(now), 5000);
    EXPECT_EQ(stored().frame, 5000);

    home.line_loss = {};
    home.frames.clear();
    home.box.play(now);
    run(1s);
    EXPECT_EQ(home.frames.front().second, 5000);
    quit(home);
  }
}

TEST_F(Saves, AScanIsSavedAsItGoes) {
  Home& home = switch_on(screen(0), 100);
  home.box.scan(now, 4);
  run(11s);
  EXPECT_GT(stored().frame, 1000);
}

}  // namespace
}  // namespace kvod::box::test
