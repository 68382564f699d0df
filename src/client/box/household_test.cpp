// Rights, screens and viewing records, with real boxes on several nodes.
#include "base/core/error.h"
#include "client/box/test_field.h"

namespace kvod::box::test {
namespace {

using access::test::kFilm;
using store::SessionEnd;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Optional;
using testing::SizeIs;

constexpr SubscriberId kFamily{1000};

class Household : public Field {
 protected:
  std::string token(std::optional<auth::Terms> terms, Duration life = 24h) const {
    const auth::WallTime expires(std::chrono::floor<std::chrono::seconds>(life));
    return auth::Token::issue(keys, {kFamily, expires, std::move(terms)}).to_string();
  }
  static auth::Terms allowing(const std::vector<std::string>& names) {
    auth::Terms terms;
    for (const std::string& name : names) terms.rights.push_back(auth::Terms::right_to(name));
    return terms;
  }
  Home& switch_on(std::size_t node, std::optional<auth::Terms> terms = {},
                  std::optional<FrameIndex> frame = 0, Duration wait = 2s) {
    Options its = options(node);
    its.token = token(std::move(terms));
    Home& home = watch(its, frame);
    run(wait);
    return home;
  }
  void label_film(std::vector<std::string> labels) {
    Title film = *directory.find(kFilm);
    film.labels = std::move(labels);
    directory.put(film);
  }
  std::vector<store::SessionReport> records() {
    std::vector<store::SessionReport> all;
    for (const auto& [name, record] : memory().reports()) all.push_back(record);
    std::ranges::sort(all, {}, [](const auto& record) { return record.name.began; });
    return all;
  }
  std::size_t sessions() const {
    std::size_t count = 0;
    for (const Node& one : nodes) count += one.stopped ? 0 : one.status().sessions;
    return count;
  }
  static bool plays(const Home& home) {
    return home.box.state() == State::kPlaying && home.unharmed();
  }
  static Seconds seen_by(const Home& home) { return kTimeline.time_of(std::ssize(home.frames)); }
};

TEST_F(Household, ATokenOpensOnlyTheTitlesAndLabelsThatItNames) {
  label_film({"basic", "kids"});
  EXPECT_EQ(switch_on(0, allowing({"premium", "another film"})).refusal, Refusal::kNotAllowed);
  EXPECT_THAT(records(), IsEmpty());
  EXPECT_TRUE(plays(switch_on(0, allowing({"premium", "kids"}))));
  EXPECT_TRUE(plays(switch_on(1, allowing({"film"}))));
}

TEST_F(Household, ATokenWithTheMostRightsPlaysOnALossyLine) {
  std::vector<std::string> names(auth::Terms::kMostRights, "other");
  names.back() = "film";
  Home& home = switch_on(0, allowing(names));
  home.line_loss = loses(0.1);
  run(20s);
  EXPECT_TRUE(plays(home));
  EXPECT_GT(home.box.counters().fetches, 0);
}

TEST_F(Household, ASessionEndsWhenItsTitleLosesTheLabel) {
  label_film({"kids"});
  const Home& home = switch_on(0, allowing({"kids"}));
  label_film({"adults"});
  run(3s);
  EXPECT_EQ(home.ending, CloseReason::kNotAllowed);
  EXPECT_EQ(records().at(0).end, SessionEnd::kNotAllowed);
}

TEST_F(Household, ABlockEndsEverySessionKeepsThePlaceAndRefusesMore) {
  const Home& playing = switch_on(0, auth::Terms{0, 2});
  Home& paused = switch_on(1, auth::Terms{1, 2});
  const Home& neighbor = watch(options(0));
  paused.box.pause(now);
  memory().stop_list.orders[kFamily].decide(true, {});
  run(3s);
  EXPECT_EQ(playing.ending, CloseReason::kBlocked);
  EXPECT_EQ(paused.ending, CloseReason::kBlocked);
  EXPECT_EQ(records().at(0).end, SessionEnd::kBlocked);
  EXPECT_EQ(switch_on(2).refusal, Refusal::kBlocked);
  EXPECT_TRUE(plays(neighbor));

  memory().stop_list.orders[kFamily].decide(false, {});
  EXPECT_GT(switch_on(2, {}, std::nullopt).frames.at(0).second, 25);
}

TEST_F(Household, ABlockedBoxThatDoesNotListenIsServedNoMore) {
  Home& home = switch_on(0);
  home.line_loss = [](Address, ByteView datagram) {
    return wire::kind_of(datagram) == wire::Kind::kSession;
  };
  memory().stop_list.orders[kFamily].decide(true, {});
  run(3s);
  const std::uint64_t packets = home.film_packets;
  run(10s);
  EXPECT_EQ(sessions(), 0);
  EXPECT_EQ(home.film_packets, packets);
}

TEST_F(Household, OneScreenPlaysAtOneNodeOnly) {
  for (const std::size_t next_node : {1, 0}) {
    const Home& older = switch_on(0);
    const Home& newer = switch_on(next_node, {}, 500, 4s);
    EXPECT_EQ(older.ending, CloseReason::kDisplaced);
    EXPECT_TRUE(plays(newer));
    EXPECT_EQ(sessions(), 1);
  }
}

TEST_F(Household, OneScreenTooManyDisplacesTheOldestEvenIfItHasMovedOrPaused) {
  Home& oldest = switch_on(0, auth::Terms{0, 2});
  const Home& second = switch_on(1, auth::Terms{1, 2});
  nodes[0].stopped = true;
  run(5s);
  ASSERT_TRUE(plays(oldest));
  oldest.box.pause(now);
  const Home& third = switch_on(1, auth::Terms{2, 2}, 0, 4s);
  EXPECT_EQ(oldest.ending, CloseReason::kDisplaced);
  EXPECT_TRUE(plays(second));
  EXPECT_TRUE(plays(third));
  EXPECT_EQ(records().at(0).end, SessionEnd::kDisplaced);
}

TEST_F(Household, AScreenThatHasQuitOrLostPowerFreesItsPlace) {
  const Home& oldest = switch_on(0, auth::Terms{0, 2});
  switch_on(1, auth::Terms{1, 2}).box.close(now);
  run(200ms);
  switch_on(2, auth::Terms{2, 2}).stopped = true;
  run(5s);
  EXPECT_TRUE(plays(switch_on(1, auth::Terms{3, 2}, 0, 4s)));
  EXPECT_TRUE(plays(oldest));
}

TEST_F(Household, WithNoStoreAllPlayAndTheLimitHoldsOnceItIsBack) {
  store_answers = false;
  const Home& older = switch_on(0);
  const Home& newer = switch_on(1, {}, 0, 20s);
  EXPECT_TRUE(plays(older));
  Home& brief = watch(options(2));
  run(5s);
  brief.box.close(now);
  run(10s);

  store_answers = true;
  run(10s);
  EXPECT_EQ(older.ending, CloseReason::kDisplaced);
  EXPECT_TRUE(plays(newer));
  ASSERT_THAT(records(), SizeIs(3));
  EXPECT_NEAR(to_seconds(records()[2].watched), seen_by(brief), 2);
}

TEST_F(Household, TheLimitHoldsEvenIfTheOlderSessionIsReportedLast) {
  nodes[0].reach_store(false);
  const Home& older = switch_on(0);
  const Home& newer = switch_on(1);
  nodes[0].reach_store(true);
  run(7s);
  EXPECT_EQ(older.ending, CloseReason::kDisplaced);
  EXPECT_TRUE(plays(newer));
}

TEST_F(Household, ASessionHasOneRecordThoughTwoNodesDieUnderIt) {
  Home& home = switch_on(0, auth::Terms{3, 1}, 0, 10s);
  nodes[0].stopped = true;
  run(10s);
  home.box.pause(now);
  run(10s);
  home.box.scan(now, 8);
  run(3s);
  const std::size_t before_the_scan_ended = home.frames.size();
  nodes[raw(home.nodes.back())].stopped = true;
  home.box.close(now);
  run(5s);
  ASSERT_THAT(records(), SizeIs(1));
  const store::SessionReport record = records()[0];
  EXPECT_EQ(record.end, SessionEnd::kQuit);
  EXPECT_EQ(record.screen, 3);
  EXPECT_EQ(record.title, "film");
  EXPECT_NEAR(to_seconds(record.watched), 20, 1);
  EXPECT_GT(before_the_scan_ended, record.watched / 40ms) << "a scan's pictures are not watching";
  EXPECT_NEAR(to_seconds(record.age), 33, 1.5);
}

TEST_F(Household, ABoxThatLosesPowerIsRecordedToWithinSeconds) {
  Home& home = switch_on(0, {}, 0, 25s);
  home.stopped = true;
  run(5s);
  ASSERT_THAT(records(), SizeIs(1));
  EXPECT_EQ(records()[0].end, SessionEnd::kLost);
  EXPECT_NEAR(to_seconds(records()[0].watched), seen_by(home), 2.5);
}

TEST_F(Household, ASessionThatHasMovedIsNotTakenForFinished) {
  const Home& home = switch_on(0);
  nodes[0].logic->drain(now);
  run(15s);
  ASSERT_EQ(home.moves(), 1);
  ASSERT_THAT(records(), SizeIs(1));
  EXPECT_EQ(records()[0].end, SessionEnd::kNotYet);
}

TEST_F(Household, PlacesAndBookmarksFollowItFromScreenToScreen) {
  Home& first = switch_on(0, auth::Terms{0, 2}, 1000);
  const FrameIndex removed = first.box.position(now);
  first.box.bookmark(now);
  run(1s);
  const FrameIndex kept = first.box.position(now);
  first.box.bookmark(now);
  first.box.remove_bookmark(now, removed);
  first.box.close(now);
  run(1s);
  Home& second = switch_on(1, auth::Terms{1, 2}, std::nullopt);
  EXPECT_EQ(second.frames.at(0).second, kept);
  EXPECT_THAT(second.bookmarks, ElementsAre(kept));
}

TEST_F(Household, ListsWhatIsUnfinishedAndAllowed) {
  Home& home = switch_on(0, {}, 1000);
  home.box.close(now);
  run(1s);
  home.box.list_unfinished(now);
  Home& child = switch_on(1, allowing({"kids"}));
  child.box.list_unfinished(now);
  run(1s);
  ASSERT_THAT(home.lists, ElementsAre(Optional(SizeIs(1))));
  EXPECT_EQ(home.lists[0]->at(0).title, "film");
  EXPECT_EQ(home.lists[0]->at(0).frame, home.saves.back());
  EXPECT_THAT(child.lists, ElementsAre(Optional(IsEmpty())));

  store_answers = false;
  home.box.list_unfinished(now);
  run(16s);
  EXPECT_FALSE(home.lists.at(1).has_value());
}

TEST_F(Household, APlayingBoxTakesANewTokenAndSurvivesABadOne) {
  Home& home = switch_on(0, allowing({"film"}));
  const auth::Claim claim{kFamily, auth::WallTime(48h)};
  home.box.renew_token(auth::Token::issue(auth::Keys::from_seed(2), claim).to_string());
  run(5s);
  EXPECT_EQ(home.tokens_rejected, 1);
  EXPECT_THROW(home.box.renew_token(token(auth::Terms{1, 2})), Error);

  label_film({"kids"});
  home.box.renew_token(token(allowing({"kids"}), 48h));
  run(10s);
  EXPECT_TRUE(plays(home));
  EXPECT_EQ(home.moves(), 0);
  label_film({});
  run(3s);
  EXPECT_EQ(home.ending, CloseReason::kNotAllowed) << "the new token is the one that counts";
}

TEST_F(Household, ATokenOfANewBillingKeyIsTakenThoughItsClaimIsTheSame) {
  auth::rotate(keys.billing);
  Node& node = add_node("apart");
  run(500ms);
  Options its = options(3);
  const auth::Claim claim{kFamily, auth::WallTime(24h)};
  its.token = auth::Token::issue(keys.billing.previous.value(), claim).to_string();
  Home& renewed = watch(its);
  its.token =
      auth::Token::issue(*keys.billing.previous, {SubscriberId{7}, claim.expires}).to_string();
  const Home& left_behind = watch(its);
  run(3s);
  renewed.box.renew_token(auth::Token::issue(keys, claim).to_string());
  run(3s);
  node.logic->drop_previous_billing_key(now);
  run(20s);
  EXPECT_TRUE(plays(renewed));
  EXPECT_EQ(left_behind.ending, CloseReason::kTokenRejected);
  EXPECT_TRUE(left_behind.box.finished());
  EXPECT_EQ(left_behind.lost_frames, 0);
  EXPECT_THAT(records(), testing::Contains(
                             testing::Field(&store::SessionReport::end, SessionEnd::kNotAllowed)));
}

TEST_F(Household, ABoxWhoseTokenEveryNodeRejectsSaysSo) {
  const Home& home = switch_on(0);
  auth::rotate(keys.billing);
  keys.billing.previous.reset();
  for (Node& node : nodes) node.start();
  run(15s);
  EXPECT_EQ(home.ending, CloseReason::kTokenRejected);
}

TEST_F(Household, ABoxWhoseTokenIsRejectedSaysSoThoughANodeIsDead) {
  const Home& home = switch_on(0);
  auth::rotate(keys.billing);
  keys.billing.previous.reset();
  for (Node& node : nodes) node.start();
  nodes[2].stopped = true;
  run(45s);
  EXPECT_EQ(home.ending, CloseReason::kTokenRejected);
}

TEST_F(Household, ARenewalThatHasExpiredIsRejectedAloud) {
  Home& home = switch_on(0);
  home.box.renew_token(token({}, -72h));
  run(15s);
  EXPECT_EQ(home.tokens_rejected, 1);
  home.box.close(now);
  run(1s);
  EXPECT_EQ(records().at(0).end, SessionEnd::kQuit);
}

TEST_F(Household, AnExpiredTokenIsToldOfNoFilms) {
  switch_on(0, {}, 1000).box.close(now);
  run(1s);
  Options its = options();
  its.token = token({}, -1h);
  Home& home = homes.emplace_back(*this, its);
  home.box.list_unfinished(now);
  run(1s);
  EXPECT_THAT(home.lists, ElementsAre(Optional(IsEmpty())));
}

TEST_F(Household, AReplacedTitleHasTheLabelsOfItsSuccessor) {
  label_film({"kids"});
  const Home& home = switch_on(0, allowing({"kids"}));
  Title old = *directory.find(kFilm);
  Title successor = old;
  old.retired = true;
  successor.id = TitleId{999};
  successor.first_id = kFilm;
  directory.put(old);
  directory.put(successor);
  run(3s);
  ASSERT_TRUE(plays(home));
  successor.labels = {};
  directory.put(successor);
  run(3s);
  EXPECT_EQ(home.ending, CloseReason::kNotAllowed);
}

TEST_F(Household, ForgettingEndsASessionThatWasOutOfTouchButNoLaterOne) {
  Home& home = switch_on(0);
  home.stopped = true;
  memory().stop_list.orders[kFamily].forgotten = records().at(0).name.began + 1s;
  run(30s);
  home.stopped = false;
  run(5s);
  EXPECT_EQ(home.ending, CloseReason::kBlocked);
  EXPECT_TRUE(plays(switch_on(0)));
}

TEST_F(Household, ANodeThatIsCutFromTheStoreLetsNobodyPastABlock) {
  const Home& playing = switch_on(0, auth::Terms{0, 2});
  Home& paused = switch_on(0, auth::Terms{1, 2});
  const Home& neighbor = watch(options(0));
  paused.box.pause(now);
  run(2s);
  nodes[0].reach_store(false);
  run(5s);
  memory().stop_list.orders[kFamily].decide(true, {});
  run(3s);
  EXPECT_EQ(playing.ending, CloseReason::kBlocked);
  EXPECT_EQ(paused.ending, CloseReason::kBlocked);
  EXPECT_EQ(switch_on(0).refusal, Refusal::kBlocked);
  EXPECT_TRUE(plays(neighbor));
  EXPECT_EQ(neighbor.moves(), 0);
}

TEST_F(Household, ItsLimitHoldsAtANodeThatIsCutFromTheStore) {
  const Home& older = switch_on(0);
  nodes[0].reach_store(false);
  run(12min);
  const Home& newer = switch_on(0, {}, 0, 5s);
  EXPECT_EQ(older.ending, CloseReason::kDisplaced);
  EXPECT_TRUE(plays(newer));
}

TEST_F(Household, AScreenThatQuitWhileTheStoreWasDownDisplacesNobody) {
  const Home& oldest = switch_on(0, auth::Terms{0, 2});
  Home& second = switch_on(1, auth::Terms{1, 2}, 0, 10s);
  for (Node& node : nodes) node.reach_store(false);
  second.stopped = true;
  run(6s);
  const Home& third = switch_on(2, auth::Terms{2, 2}, 0, 5s);
  nodes[0].reach_store(true);
  nodes[2].reach_store(true);
  run(2s);
  nodes[1].reach_store(true);
  run(20s);
  EXPECT_TRUE(plays(oldest));
  EXPECT_TRUE(plays(third));
}

TEST_F(Household, ANodeIsDrainedOnlyOnceItsLastReportsAreStored) {
  Home& home = switch_on(0);
  home.stopped = true;
  memory().commit_delay = 300ms;
  nodes[0].logic->drain(now);
  for (const Time until = now + 20s; now < until && !nodes[0].status().drained;) run(10ms);
  EXPECT_TRUE(nodes[0].status().drained);
  EXPECT_EQ(records().at(0).end, SessionEnd::kLost);
}

TEST_F(Household, ANodeThatReadsALastWordLateDoesNotMoveTheRecordsEnd) {
  Home& home = switch_on(0, {}, 0, 10s);
  store_answers = false;
  home.box.close(now);
  run(3s);
  store_answers = true;
  run(5s);
  EXPECT_EQ(records().at(0).end, SessionEnd::kQuit);
  EXPECT_NEAR(to_seconds(records().at(0).age), 10, 0.1);
}

TEST_F(Household, AGoodTokenIsNotLostBesideABadOne) {
  const std::string bad =
      auth::Token::issue(auth::Keys::from_seed(2), {kFamily, auth::WallTime(48h)}).to_string();
  Home& home = switch_on(0, allowing({"film", "old"}));
  for (const bool bad_first : {true, false}) {
    const std::string label = bad_first ? "first" : "second";
    const std::string good = token(allowing({label, "old"}));
    label_film({"old"});
    home.box.renew_token(bad_first ? bad : good);
    if (bad_first) home.box.skip(now, 1);
    home.box.renew_token(bad_first ? good : bad);
    run(5s);
    label_film({label});
    run(5s);
    EXPECT_EQ(home.ending, std::nullopt) << label;
  }
}

TEST_F(Household, ABoxThatRebootsAtAnotherNodeIsRecordedAsLost) {
  switch_on(0, {}, 0, 10s).stopped = true;
  switch_on(1, {}, std::nullopt, 10s);
  EXPECT_EQ(records().at(0).end, SessionEnd::kLost);
}

TEST_F(Household, OnlyABoxThatWasWatchingGetsIntoATitleThatHasGoneOffView) {
  const Title on_view = *directory.find(kFilm);
  Title retired = on_view;
  retired.retired = true;
  Title ended = on_view;
  ended.window.closes = auth::WallTime(1s);
  for (const auto& [title, refusal] :
       {std::pair(retired, Refusal::kNoSuchTitle), std::pair(ended, Refusal::kNotAllowed)}) {
    directory.put(on_view);
    Home& before = switch_on(0, {}, 1000);
    directory.put(title);
    before.stopped = true;
    Home& rebooted = switch_on(0, {}, std::nullopt);
    EXPECT_TRUE(plays(rebooted));
    const Home& resuming = watch(options(1), std::nullopt);
    const Home& starting = watch(options(1));
    rebooted.box.close(now);
    run(2s);
    EXPECT_EQ(resuming.refusal, refusal);
    EXPECT_EQ(starting.refusal, refusal);
    EXPECT_EQ(switch_on(0, {}, std::nullopt).refusal, refusal) << "it has closed since";
  }
}

TEST_F(Household, TheViewerOfATitleThatIsPurgedIsToldSo) {
  const Home& home = switch_on(0);
  directory.erase(kFilm);
  directory.purged.insert(kFilm);
  run(5s);
  EXPECT_EQ(home.ending, CloseReason::kTitleErased);
  EXPECT_EQ(sessions(), 0);
  EXPECT_EQ(records().at(0).end, SessionEnd::kNotAllowed);
}

TEST_F(Household, ItsLimitHoldsSoonAfterAStoreThatWasSlowToAnswer) {
  memory().commit_delay = 2s;
  const Home& older = switch_on(0, auth::Terms{0, 1});
  switch_on(1, auth::Terms{1, 1}, 0, 3s);
  memory().commit_delay = 20ms;
  run(12s);
  EXPECT_EQ(older.ending, CloseReason::kDisplaced);
}

TEST_F(Household, ANodeThatHasMissedAnUnblockAdoptsItsViewer) {
  memory().stop_list.orders[kFamily].decide(true, {});
  for (const int node : {1, 2}) nodes[node].reach_store(false);
  run(1s);
  memory().stop_list.orders[kFamily].decide(false, {});
  const Home& home = switch_on(0, {}, 0, 5s);
  nodes[0].stopped = true;
  run(10s);
  EXPECT_TRUE(plays(home));
}

TEST_F(Household, ANodeThatHasMissedAnUnblockRefusesNoResume) {
  memory().stop_list.orders[kFamily].decide(true, {});
  for (const int node : {1, 2}) nodes[node].reach_store(false);
  run(1s);
  memory().stop_list.orders[kFamily].decide(false, {});
  store_answers = false;  // for long enough that the box asks the others too
  const Home& home = switch_on(0, {}, std::nullopt, 2s);
  store_answers = true;
  run(5s);
  EXPECT_TRUE(plays(home));
}

TEST_F(Household, WithNoStoreTheNodeThatHasHeardOfABlockIsBelieved) {
  nodes[0].reach_store(false);
  run(1s);
  memory().stop_list.orders[kFamily].decide(true, {});
  memory().available = false;
  run(1s);
  EXPECT_EQ(switch_on(0).refusal, Refusal::kBlocked);
}

TEST_F(Household, ABoxThatDiesAtACutNodeFreesItsPlaceAndOneThatLivesKeepsIt) {
  const Home& oldest = switch_on(1, auth::Terms{0, 2});
  Home& dying = switch_on(0, auth::Terms{1, 2});
  nodes[0].reach_store(false);
  run(8s);
  dying.stopped = true;
  run(8s);
  switch_on(0, auth::Terms{2, 2}, 0, 90s);
  EXPECT_TRUE(plays(oldest));
  nodes[0].reach_store(true);
  run(10s);
  EXPECT_EQ(records().at(2).end, SessionEnd::kNotYet);
}

TEST_F(Household, ARetiredTitleIsNotJudgedByTheOneThatItReplaced) {
  Title film = *directory.find(kFilm);
  film.first_id = TitleId{999};
  film.labels = {"kids"};
  Title old = film;
  old.id = film.first_id;
  old.labels = {};
  old.retired = true;
  directory.put(film);
  const Home& home = switch_on(0, allowing({"kids"}));
  film.retired = true;
  directory.erase(kFilm);  // as a node that has restarted reads them
  directory.put(old);
  directory.put(film);
  run(5s);
  EXPECT_TRUE(plays(home));
}

}  // namespace
}  // namespace kvod::box::test
