// What a viewing's grant outlasts, what ends it, and which screens count as playing.
#include <gtest/gtest-spi.h>

#include "base/core/inventory.h"
#include "client/box/test_household.h"

namespace kvod::box::test {
namespace {

using access::test::kFilm;
using store::SessionEnd;

class Viewing : public Household {
 protected:
  Options for_a_player(std::size_t node, auth::Terms terms = {}) {
    Options its = options(node);
    its.token = token(std::move(terms), token_life);
    its.owner_proves_play = its.owner_names_place = true;
    return its;
  }
  void play_for(Home& player, Duration length) {
    for (const Time until = now + length; now < until; run(1s)) player.box.player_plays(now);
  }
  // Returns the first copy of its grant, as a URL would keep it.
  std::string play_and_close(CloseReason reason) {
    Home& player = watch(for_a_player(0));
    play_for(player, 4s);
    player.box.close(now, reason);
    run(1s);
    return player.grants.at(0);
  }
  std::string play_and_close_unheard() {
    Home& player = watch(for_a_player(0));
    play_for(player, 4s);
    for (access::test::Server& server : servers) server.stopped = true;
    run(10s);
    player.box.close(now);
    run(10s);
    for (access::test::Server& server : servers) server.stopped = false;
    run(10s);
    return player.grants.at(0);
  }
  std::string die_and_go_on_to_a_film_of_server_1() {
    directory.inventories[ServerId{0}] = std::make_shared<Inventory>(Inventory{.films = {kFilm}});
    directory.inventories[ServerId{1}] =
        std::make_shared<Inventory>(Inventory{.films = {TitleId{8}}});
    Home& dead = switch_on(0);
    dead.stopped = true;
    run(70s);
    Options its = options(1);
    its.token = token({});
    Home& next = open_another_film(its);
    run(3s);
    EXPECT_TRUE(plays(next));
    next.box.close(now);
    run(70s);
    return dead.grants.back();
  }
  // The same viewing has just been opened at another node. Returns both sessions' grants.
  std::pair<std::string, std::string> say_goodbye_after(Opening opening) {
    Home& earlier = watch(for_a_player(0));
    play_for(earlier, 4s);
    Home& later = homes.emplace_back(*this, for_a_player(1));
    later.box.reopen(now, {kFilm, earlier.grants.at(0)}, 120, opening);
    run(500ms);
    EXPECT_EQ(earlier.ending, std::nullopt);
    earlier.box.close(now);
    run(10s);
    later.box.close(now, CloseReason::kSuspended);
    run(1s);
    return {earlier.grants.at(0), later.grants.back()};
  }
  Home& come_back(const std::string& grant, Opening opening = Opening::kReconnect) {
    Home& player = homes.emplace_back(*this, for_a_player(1));
    player.box.reopen(now, {kFilm, grant}, 120, opening);
    run(3s);
    return player;
  }
  // As far as any clock can tell, with every process held up meanwhile.
  void wait(Duration length) {
    now += length;
    run(5s);
  }

  Duration token_life = 1000h;
};

TEST_F(Viewing, OutlastsALicenceARetirementARenameAndItsToken) {
  token_life = 1min;
  const std::string grant = play_and_close(CloseReason::kSuspended);
  set_licensed(false);
  Title film = *directory.find(kFilm);
  film.retired = true;
  film.name = "renamed";
  directory.put(film);
  Home& stranger = homes.emplace_back(*this, options());
  stranger.box.reopen(now, {kFilm, grant}, 120);
  run(3s);
  EXPECT_EQ(stranger.refusal, Refusal::kNoSuchTitle);
  wait(11h);
  const Home& player = come_back(grant);
  ASSERT_TRUE(plays(player));
  EXPECT_EQ(player.frames.front().second, 120);
}

TEST_F(Viewing, OutlastsItsClusterKeyOnlyIfTheStoreHoldsIt) {
  const std::string grant = play_and_close(CloseReason::kSuspended);
  auth::Grant made_up = auth::Grant::read(grant).value();
  ++made_up.viewing;
  const std::string forged = auth::GrantSigner(keys).sign(made_up, {kFamily, 1});
  set_licensed(false);
  change_cluster_key();
  run(2s);
  EXPECT_TRUE(plays(come_back(grant)));
  Home& forger = homes.emplace_back(*this, for_a_player(1, {1, 2}));
  forger.box.reopen(now, {kFilm, forged}, 0);
  run(3s);
  EXPECT_EQ(forger.refusal, Refusal::kNotAllowed);
}

TEST_F(Viewing, GoesOnWhileTheStoreIsSilent) {
  const std::string grant = play_and_close(CloseReason::kSuspended);
  set_licensed(false);
  store_answers = false;
  EXPECT_TRUE(plays(come_back(grant)));
}

TEST_F(Viewing, ThatWasClosedIsNotLetBackInWhileTheStoreIsSilent) {
  const std::string grant = play_and_close(CloseReason::kQuit);
  set_licensed(false);
  store_answers = false;
  const Home& player = come_back(grant);
  EXPECT_THAT(player.frames, testing::IsEmpty());
  store_answers = true;
  run(2s);
  EXPECT_EQ(player.refusal, Refusal::kGrantEnded);
}

TEST_F(Viewing, OfADroppedKeyWaitsForASilentStore) {
  const std::string grant = play_and_close(CloseReason::kSuspended);
  set_licensed(false);
  change_cluster_key();
  run(2s);
  store_answers = false;
  const Home& player = come_back(grant);
  store_answers = true;
  run(3s);
  EXPECT_TRUE(plays(player));
}

TEST_F(Viewing, EndsAtACloseButNotWhenAPlayerReachesTheEnd) {
  const std::string closed = play_and_close(CloseReason::kQuit);
  EXPECT_EQ(come_back(closed).refusal, Refusal::kGrantEnded);
  set_licensed(false);
  EXPECT_EQ(come_back(closed, Opening::kChosen).refusal, Refusal::kNotAllowed);
  set_licensed(true);
  const std::string finished = play_and_close(CloseReason::kEnd);
  set_licensed(false);
  EXPECT_TRUE(plays(come_back(finished)));
}

TEST_F(Viewing, EndsWhenItsViewerLeavesAfterTheEnd) {
  for (const Duration later : {0s, 60s}) {
    const std::string grant = play_and_close(CloseReason::kEnd);
    Home& player = homes.back();
    run(later);
    player.box.close(now);
    run(1s);
    EXPECT_TRUE(player.box.finished());
    EXPECT_EQ(come_back(grant).refusal, Refusal::kGrantEnded);
  }
}

TEST_F(Viewing, ThatCameBackAndFinishedIsFinishedForAllOnceItsViewerLeaves) {
  for (const CloseReason reason : {CloseReason::kQuit, CloseReason::kSuspended}) {
    Home& first = watch(for_a_player(0));
    play_for(first, 2s);
    first.box.reached({100}, now);
    first.box.close(now, CloseReason::kSuspended);
    Home& second = come_back(first.grants.at(0));
    play_for(second, 2s);
    second.box.reached({kTimeline.extent.last(), true}, now);
    second.box.close(now, CloseReason::kEnd);
    run(10s);
    second.box.viewer_leaves();
    second.box.close(now, reason);
    run(1s);
    Home& other = switch_on(2, auth::Terms{1, 2}, std::nullopt);
    EXPECT_EQ(other.frames.at(0).second, 0) << static_cast<int>(reason);
    other.box.close(now);
    run(1s);
  }
}

TEST_F(Viewing, ThatWasDisplacedStaysSoAfterAChangeOfTheClusterKey) {
  const std::string grant = play_and_close(CloseReason::kSuspended);
  change_cluster_key();
  run(2s);
  const Home& television = switch_on(1);
  EXPECT_EQ(come_back(grant).refusal, Refusal::kDisplaced);
  EXPECT_TRUE(plays(television));
}

TEST_F(Viewing, AloneLetsInABoxThatTakesNoNewcomer) {
  Options its = for_a_player(1);
  its.takes_no_newcomer = true;
  Home& newcomer = homes.emplace_back(*this, its);
  newcomer.box.open(now, "film", 0);
  run(5s);
  EXPECT_EQ(newcomer.refusal, Refusal::kNoRoom);
  play_and_close(CloseReason::kSuspended);
  ++its.seed;
  Home& returning = homes.emplace_back(*this, its);
  returning.box.open(now, "film", 0);
  run(5s);
  EXPECT_TRUE(plays(returning));
}

TEST_F(Viewing, EndsAtACloseThatAServerMissed) {
  Home& home = switch_on(0);
  servers[1].stopped = true;
  run(3s);
  home.box.close(now);
  run(1s);
  servers[1].stopped = false;
  run(5s);
  set_licensed(false);
  EXPECT_EQ(switch_on(0).refusal, Refusal::kNotAllowed);
  EXPECT_EQ(switch_on(1, {}, std::nullopt).refusal, Refusal::kNotAllowed);
}

TEST_F(Viewing, OfADeadBoxEndsWhenItsOwnScreenGoesOnToAnotherFilm) {
  const auto watch_another_film_on = [this](std::uint8_t screen) {
    Options its = options(1);
    its.token = token(auth::Terms{screen, 2});
    Home& home = open_another_film(its);
    run(3s);
    home.box.close(now);
    run(1s);
  };
  const auth::Terms television{0, 2};
  switch_on(0, television).stopped = true;
  set_licensed(false);
  watch_another_film_on(1);
  Home& rebooted = switch_on(0, television, std::nullopt);
  EXPECT_TRUE(plays(rebooted));
  rebooted.stopped = true;
  run(30s);
  watch_another_film_on(0);
  EXPECT_EQ(switch_on(2, television).refusal, Refusal::kNotAllowed);
  EXPECT_EQ(switch_on(0, television, std::nullopt).refusal, Refusal::kNotAllowed);
  EXPECT_EQ(come_back(rebooted.grants.back()).refusal, Refusal::kDisplaced);
}

TEST_F(Viewing, EndsAtABlockOrAForgetThatItNeverHeardOf) {
  store::Orders& orders = memory().stop_list.orders[kFamily];
  for (const bool forgets : {false, true}) {
    set_licensed(true);
    const std::string grant = play_and_close(CloseReason::kSuspended);
    const store::Date date(floor<std::chrono::milliseconds>(now.time_since_epoch()));
    orders.decide(!forgets, date);
    orders.decide(false, date);
    if (forgets) orders.forgotten = date;
    set_licensed(false);
    run(1s);
    EXPECT_EQ(come_back(grant).refusal, Refusal::kGrantEnded);
    EXPECT_EQ(switch_on(2).refusal, Refusal::kNotAllowed);
    EXPECT_EQ(switch_on(2, {}, std::nullopt).refusal, Refusal::kNotAllowed);
  }
}

TEST_F(Viewing, BeforeAMisdatedBlockEndsAndOneAfterItGoesOn) {
  const auto today = [this] {
    return store::Date(floor<std::chrono::milliseconds>(now.time_since_epoch()));
  };
  wait(2h);
  for (const auto error : {-1h, 1h}) {
    const std::string before = play_and_close(CloseReason::kSuspended);
    memory().stop_list.orders[kFamily].decide(true, today() + error);
    run(10s);
    memory().stop_list.orders[kFamily].decide(false, today());
    run(1s);
    EXPECT_EQ(come_back(before).refusal, Refusal::kGrantEnded);
    Home& after = come_back(play_and_close(CloseReason::kSuspended));
    EXPECT_TRUE(plays(after));
    after.box.close(now);
  }
}

TEST_F(Viewing, ThatComesBackUnaskedTakesNoScreenAndStaysDisplaced) {
  const std::string grant = play_and_close(CloseReason::kSuspended);
  const Home& television = switch_on(2, auth::Terms{1, 1});
  Home& player = come_back(grant);
  play_for(player, 3s);
  EXPECT_EQ(player.ending, CloseReason::kDisplaced);
  EXPECT_EQ(come_back(grant).refusal, Refusal::kDisplaced);
  EXPECT_TRUE(plays(television));
}

TEST_F(Viewing, IsNotEndedByItsOwnEarlierSession) {
  Home& earlier = watch(for_a_player(0));
  play_for(earlier, 4s);
  set_licensed(false);
  Home& later = come_back(earlier.grants.at(0));
  play_for(later, 4s);
  ASSERT_EQ(earlier.ending, CloseReason::kDisplaced);
  later.box.close(now, CloseReason::kSuspended);
  run(1s);
  EXPECT_TRUE(plays(come_back(earlier.grants.at(0))));
}

TEST_F(Viewing, IsNotEndedByALookAtAnotherGateway) {
  Home& earlier = watch(for_a_player(1));
  play_for(earlier, 4s);
  come_back(earlier.grants.at(0));
  ASSERT_EQ(earlier.ending, CloseReason::kDisplaced);
  EXPECT_TRUE(plays(come_back(earlier.grants.at(0))));
}

TEST_F(Viewing, EndsAtAGoodbyeJustAfterALookAtAnotherGateway) {
  const auto [earlier, look] = say_goodbye_after(Opening::kReconnect);
  set_licensed(false);
  EXPECT_EQ(come_back(earlier).refusal, Refusal::kGrantEnded);
  EXPECT_EQ(come_back(look).refusal, Refusal::kGrantEnded);
}

TEST_F(Viewing, ThatItsViewerOpensAgainOutlastsALateGoodbye) {
  const std::string later = say_goodbye_after(Opening::kChosen).second;
  set_licensed(false);
  EXPECT_TRUE(plays(come_back(later)));
}

TEST_F(Viewing, EndsAtAGoodbyeAfterALookThoughTheStoreIsThenSilent) {
  const std::string grant = say_goodbye_after(Opening::kReconnect).first;
  set_licensed(false);
  store_answers = false;
  EXPECT_FALSE(plays(come_back(grant)));
}

// A stop that was slow to be stored dates the end from before the box's picture.
TEST_F(Viewing, OfALiveEditionIsFinishedThoughItsBoxHadPassedTheEnd) {
  wait(1h);
  Title film = *directory.find(kFilm);
  film.timeline.extent.live_since = to_date(to_seconds(now) - 600);
  film.timeline.extent.is_planned = true;
  directory.put(film);
  const Home& home = switch_on(0, {}, 1200, 5s);
  ASSERT_TRUE(plays(home));
  film.timeline.extent.end = 1200;
  film.timeline.extent.is_planned = false;
  directory.put(film);
  run(10s);
  EXPECT_EQ(home.ending, CloseReason::kEnd);
  ASSERT_EQ(records().size(), 1);
  EXPECT_EQ(records()[0].end, SessionEnd::kEnd);
}

TEST_F(Viewing, IsMadeNoLongerByReboots) {
  switch_on(0).stopped = true;
  set_licensed(false);
  const std::array<std::optional<FrameIndex>, 2> starts{std::nullopt, 0};
  for (const auto start : starts) {
    wait(5h);
    Home& rebooted = switch_on(1, {}, start);
    EXPECT_TRUE(plays(rebooted));
    rebooted.stopped = true;
  }
  wait(2h);
  for (const auto start : starts) EXPECT_EQ(switch_on(2, {}, start).refusal, Refusal::kNotAllowed);
}

TEST_F(Viewing, IsExtendedWhileANewcomerWouldBeAdmittedAndThenEndsAloud) {
  Home& home = switch_on(0);  // its token lasts 24 hours
  home.box.pause(now);
  run(1s);
  for (int hour = 0; hour < 30; ++hour) wait(1h);
  EXPECT_EQ(home.box.state(), State::kPaused);
  const auto left = auth::Grant::read(home.grants.back()).value().ends.time_since_epoch();
  wait(left - now.time_since_epoch() - 10s);
  EXPECT_EQ(home.box.state(), State::kPaused);
  run(8s);
  EXPECT_LT(now, Time(24h + auth::Grant::kLasts));
  EXPECT_EQ(home.ending, CloseReason::kGrantEnded);
  EXPECT_EQ(home.saves_acknowledged, home.saves.size());
  EXPECT_EQ(records().at(0).end, SessionEnd::kNotAllowed);
}

TEST_F(Viewing, APlayerThatIsPausedOrGoneStopsNobodyUntilItPlaysAgain) {
  const Home& oldest = switch_on(0, auth::Terms{0, 2});
  Home& player = watch(for_a_player(1, {1, 2}));
  play_for(player, 4s);
  const Home& third = switch_on(2, auth::Terms{2, 2}, 0, 30s);
  EXPECT_TRUE(plays(oldest));
  play_for(player, 3s);
  EXPECT_EQ(oldest.ending, CloseReason::kDisplaced);
  EXPECT_TRUE(plays(third));
}

TEST_F(Viewing, PlayersThatFetchInFitsStillFillTheirHousehold) {
  const Home& oldest = switch_on(0, auth::Terms{0, 2});
  const std::array players{&watch(for_a_player(1, {1, 2})), &watch(for_a_player(2, {2, 2}))};
  for (int fit = 0; fit < 5; ++fit) {
    run(4s);
    players[fit % 2]->box.player_plays(now);
  }
  EXPECT_EQ(oldest.ending, CloseReason::kDisplaced);
}

TEST_F(Viewing, APausedBoxStopsNobodyUntilItPlaysAgain) {
  const Home& oldest = switch_on(0, auth::Terms{0, 2});
  Home& paused = switch_on(1, auth::Terms{1, 2});
  paused.box.pause(now);
  run(200ms);
  switch_on(2, auth::Terms{2, 2}, 0, 70s);
  EXPECT_TRUE(plays(oldest));
  paused.box.play(now);
  run(2s);
  EXPECT_EQ(oldest.ending, CloseReason::kDisplaced);
}

TEST_F(Viewing, ANewTokenWithFewerScreensTakesEffectAtOnce) {
  const Home& older = switch_on(0, auth::Terms{0, 2});
  switch_on(1, auth::Terms{1, 2}, 0, 15s).box.renew_token(token(auth::Terms{1, 1}));
  run(3s);
  EXPECT_EQ(older.ending, CloseReason::kDisplaced);
}

TEST_F(Viewing, ThatTheClusterHoldsUpIsOlderThanAScreenThatBeganMeanwhile) {
  nodes[0].stopped = true;
  const Time asked = now;
  Home& held_up = watch(for_a_player(0, {0, 1}));
  run(8s);
  const Home& later = switch_on(1, auth::Terms{1, 1}, 0, 1s);
  nodes[0].start();
  nodes[0].stopped = false;
  play_for(held_up, 15s);
  EXPECT_TRUE(plays(later));
  EXPECT_EQ(held_up.ending, CloseReason::kDisplaced);
  const store::SessionReport record = records().at(0);
  EXPECT_EQ(record.screen, 0);
  EXPECT_GE(record.name.began.time_since_epoch(), asked.time_since_epoch());
  EXPECT_GT(record.date().time_since_epoch(), (asked + 9s).time_since_epoch());
}

TEST_F(Viewing, OfASetTopBoxThatTheClusterHoldsUpStopsNoLaterScreen) {
  nodes[0].stopped = true;
  switch_on(0, auth::Terms{0, 1}, 0, 8s);
  const Home& later = switch_on(1, auth::Terms{1, 1}, 0, 1s);
  nodes[0].start();
  nodes[0].stopped = false;
  run(15s);
  EXPECT_TRUE(plays(later));
}

TEST_F(Viewing, ExpectedToFailAfterAShortOutageYieldsToAScreenThatHasPlayedSince) {
  for (const bool plays_meanwhile : {true, false}) {
    const auto use_another = [&] { switch_on(1, auth::Terms{1, 3}, 20'000, 3s).box.close(now); };
    if (!plays_meanwhile) use_another();
    run(1s);
    Home& home = switch_on(0, auth::Terms{0, 3}, 100, 3s);
    home.line_loss = [](Address, ByteView) { return true; };
    const Time ends = now + 9s;
    run(5s);
    if (plays_meanwhile) use_another();
    run(ends - now);
    home.line_loss = {};
    run(25s);
    EXPECT_EQ(home.interruptions, 0);
    Home& third = switch_on(2, auth::Terms{1, 3}, std::nullopt);
    const bool has_yielded = third.frames.at(0).second >= 20'000;
    if (plays_meanwhile) {
      EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_yielded), "has_yielded");
    } else {
      EXPECT_FALSE(has_yielded);
    }
    for (Home* each : {&home, &third}) each->box.close(now);
  }
}

TEST_F(Viewing, OfAGatewayIsBilledForWhatItsPlayerTookThoughItsBoxesRanAhead) {
  const auto take = [&](Home& player) {
    run(500ms);
    player.box.delivered(50);
    play_for(player, 12s);
    player.box.close(now, CloseReason::kSuspended);
    run(1s);
  };
  Home& first = watch(for_a_player(0, {.is_gateways = true}));
  take(first);
  Home& second = homes.emplace_back(*this, for_a_player(1, {.is_gateways = true}));
  second.box.reopen(now, {kFilm, first.grants.at(0)}, 50, Opening::kReconnect);
  take(second);
  ASSERT_EQ(records().size(), 1);
  EXPECT_EQ(records()[0].sent(), 4s);
}

TEST_F(Viewing, ItsRecordCountsNoSecondTwiceThoughItsNodeWasCutOff) {
  for (Duration cut = 300ms; cut < 5s; cut += 400ms) {
    Home& home = switch_on(0);
    home.box.pause(now);
    run(10s);
    home.box.play(now);
    run(2s);
    nodes[0].stopped = true;
    nodes[0].rewrite = [](Bytes& datagram) { datagram.assign(1, 0); };
    for (const Time until = now + cut; now < until; run(1ms)) nodes[0].endpoint->advance(now);
    nodes[0].rewrite = [](Bytes&) {};
    nodes[0].stopped = false;
    run(20s);
    home.box.close(now);
    run(10s);
    EXPECT_NEAR(to_seconds(records().back().sent()), seen_by(home), 1) << to_seconds(cut);
  }
}

TEST_F(Viewing, APlayersRecordHasOnlyWhatIsKnown) {
  Home& looker = watch(for_a_player(0));
  run(3s);
  looker.box.close(now);
  run(5s);
  EXPECT_THAT(records(), testing::IsEmpty());

  play_and_close(CloseReason::kSuspended);
  EXPECT_EQ(records().at(0).watched, std::nullopt);
  EXPECT_EQ(records().at(0).stalls, std::nullopt);
  EXPECT_NEAR(to_seconds(records().at(0).sent()), 4, 0.2);

  Home& reporting = watch(for_a_player(0));
  play_for(reporting, 4s);
  reporting.box.player_reported({.frames_watched = 50, .stalls = 5});
  reporting.box.close(now);
  run(1s);
  EXPECT_EQ(records().at(1).watched, 2s);
  EXPECT_EQ(records().at(1).stalls, 5);
}

TEST_F(Viewing, HasOneRecordThoughItsPlayerComesBackAtOtherNodes) {
  const std::string grant = play_and_close(CloseReason::kSuspended);
  const store::SessionName name = records().at(0).name;
  for (const CloseReason reason : {CloseReason::kSuspended, CloseReason::kQuit}) {
    Home& player = come_back(grant);
    play_for(player, 4s);
    EXPECT_FALSE(records().at(0).is_final());
    player.box.player_reported({.frames_watched = 100, .stalls = 1});
    player.box.close(now, reason);
    run(1s);
  }
  ASSERT_EQ(records().size(), 1);
  EXPECT_EQ(records()[0].name, name);
  EXPECT_EQ(records()[0].watched, 8s);
  EXPECT_EQ(records()[0].stalls, 2);
  EXPECT_NEAR(to_seconds(records()[0].sent()), 4 + 2 * 7, 1);
  EXPECT_EQ(records()[0].end, SessionEnd::kQuit);
}

TEST_F(Viewing, ThatNeverPlayedEndsAtItsCloseOrSoonAfterAndLeavesNoRecord) {
  for (const CloseReason reason :
       {CloseReason::kSuspended, CloseReason::kQuit, CloseReason::kDisplaced}) {
    set_licensed(true);
    Home& player = watch(for_a_player(0));
    run(1s);
    player.box.close(now, reason);
    run(1s);
    set_licensed(false);
    if (reason == CloseReason::kSuspended) wait(2min);
    EXPECT_TRUE(come_back(player.grants.at(0)).refusal) << static_cast<int>(reason);
  }
  EXPECT_TRUE(records().empty());
}

// A gateway's player with a good token comes back to a film that has been protected meanwhile.
class ViewingBeforeAProtection : public Viewing {
 protected:
  Home& come_back_after_it(const std::string& grant) {
    Title film = *directory.find(kFilm);
    film.protection.emplace();
    film.protection_set_at = auth::Grant::read(grant).value().opened.time_since_epoch() + lead;
    directory.put(film);
    wait(70s);
    Home& player = homes.emplace_back(*this, for_a_player(1, {.is_gateways = true}));
    player.box.reopen(now, {kFilm, grant}, 120, Opening::kReconnect);
    run(3s);
    return player;
  }
  std::string open_and_never_play() {
    Home& player = watch(for_a_player(0));
    run(3s);
    player.box.close(now, CloseReason::kSuspended);
    run(1s);
    return player.grants.at(0);
  }

  std::chrono::seconds lead = 30s;
};

TEST_F(ViewingBeforeAProtection, GoesOnIfItIsOpen) {
  EXPECT_TRUE(plays(come_back_after_it(play_and_close(CloseReason::kSuspended))));
}

TEST_F(ViewingBeforeAProtection, IsOverOnceItsScreenHasGoneOnToAnotherFilm) {
  const std::string grant = die_and_go_on_to_a_film_of_server_1();
  EXPECT_NE(come_back_after_it(grant).refusal, std::nullopt);
}

// An open bug: servers that have lost a node may have missed its close, so none can vouch for it.
TEST_F(ViewingBeforeAProtection, ExpectedToFailGoesOnThoughTheStoreAndANodeAreDown) {
  const std::string grant = play_and_close(CloseReason::kSuspended);
  for (Node& node : nodes) node.reach_store(false);
  nodes[0].stopped = true;
  const bool goes_on = plays(come_back_after_it(grant));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(goes_on), "goes_on");
}

TEST_F(ViewingBeforeAProtection, IsOverIfItNeverPlayed) {
  EXPECT_NE(come_back_after_it(open_and_never_play()).refusal, std::nullopt);
}

TEST_F(ViewingBeforeAProtection, IsTheOnlyKindThatLapsesUnderAGoodToken) {
  lead = -1s;
  EXPECT_TRUE(plays(come_back_after_it(open_and_never_play())));
}

TEST_F(Viewing, ThatIsOlderThanTheStoreOutlastsItsLicenceAndEveryNode) {
  const std::string grant = play_and_close(CloseReason::kSuspended);
  set_licensed(false);
  wait(2min);
  memory().viewings().clear();
  memory().stop_list.store_made = store::Date(floor<store::Date::duration>(now.time_since_epoch()));
  restart_all();
  run(5s);
  EXPECT_TRUE(plays(come_back(grant)));
}

TEST_F(Viewing, ThatIsNewerThanARestoredBackupOutlastsItsLicence) {
  Home& player = watch(for_a_player(1));
  play_for(player, 4s);
  player.box.delivered(25);
  player.box.close(now, CloseReason::kSuspended);
  run(1s);
  set_licensed(false);
  wait(2min);
  memory().viewings().clear();
  EXPECT_TRUE(plays(come_back(player.grants.at(0))));
}

TEST_F(Viewing, ThatCameBackButNeverPlayedEndsToo) {
  Home& player = watch(for_a_player(0));
  run(1s);
  player.box.close(now, CloseReason::kSuspended);
  come_back(player.grants.at(0)).box.close(now, CloseReason::kSuspended);
  run(1s);
  set_licensed(false);
  wait(2min);
  EXPECT_TRUE(come_back(player.grants.at(0)).refusal);
}

TEST_F(Viewing, ThatTookItsFirstFilmOnlyAfterComingBackOutlastsItsToken) {
  token_life = 30s;
  Home& first = watch(for_a_player(0));
  run(1s);
  first.box.close(now, CloseReason::kSuspended);
  Home& second = come_back(first.grants.at(0));
  second.box.delivered(25);
  second.box.close(now, CloseReason::kSuspended);
  run(1s);
  wait(2min);
  EXPECT_TRUE(plays(come_back(first.grants.at(0))));
}

TEST_F(Viewing, OfAnAppThatRestartedAfterItsLicenceHasTimeToBegin) {
  play_and_close(CloseReason::kSuspended);
  set_licensed(false);
  wait(2min);
  Home& restarted = watch(for_a_player(0));
  run(2s);
  restarted.box.close(now, CloseReason::kSuspended);
  run(20s);
  EXPECT_TRUE(plays(come_back(restarted.grants.at(0))));
}

TEST_F(Viewing, ThatKeepsComingBackButNeverPlaysEndsToo) {
  token_life = 30s;
  Home* player = &watch(for_a_player(0));
  run(1s);
  for (int returns = 0; returns < 4 && !player->refusal; ++returns) {
    player->box.close(now, CloseReason::kSuspended);
    run(40s);
    player = &come_back(player->grants.back(), Opening::kChosen);
  }
  EXPECT_TRUE(player->refusal);
}

TEST_F(Viewing, WhoseCloseNoServerHeardStaysShutWhileTheStoreIsSilent) {
  const std::string grant = play_and_close_unheard();
  set_licensed(false);
  store_answers = false;
  Home& returning = come_back(grant);
  EXPECT_FALSE(plays(returning));
  returning.stopped = true;
  EXPECT_FALSE(plays(switch_on(2)));
}

TEST_F(Viewing, WhoseScreenWentOnToAFilmOfOtherServersStaysShutWhileTheStoreIsSilent) {
  const std::string grant = die_and_go_on_to_a_film_of_server_1();
  set_licensed(false);
  store_answers = false;
  EXPECT_FALSE(plays(come_back(grant)));
}

TEST_F(Viewing, WhoseScreenWentOnStaysShutThoughThoseServersAreDownToo) {
  const std::string grant = die_and_go_on_to_a_film_of_server_1();
  servers[1].stopped = true;
  run(5s);
  set_licensed(false);
  store_answers = false;
  EXPECT_FALSE(plays(come_back(grant)));
}

// An open bug: a server that has restarted answers as one does that never saw the screen.
TEST_F(Viewing, ExpectedToFailWhoseScreenWentOnStaysShutThoughThoseServersHaveRestarted) {
  const std::string grant = die_and_go_on_to_a_film_of_server_1();
  servers[1].stopped = true;
  servers.emplace_back(*this, ServerId{1});
  run(10s);
  set_licensed(false);
  store_answers = false;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(plays(come_back(grant))), "plays");
}

TEST_F(Viewing, ThatWasFinishedElsewhereIsOverForWhoeverWantsItOnlyIfOpen) {
  for (const bool finishes : {false, true}) {
    const std::string grant = play_and_close(CloseReason::kSuspended);
    Home& elsewhere = watch(for_a_player(2));
    play_for(elsewhere, 2s);
    elsewhere.box.reached({100, finishes}, now);
    elsewhere.box.close(now, finishes ? CloseReason::kEnd : CloseReason::kSuspended);
    run(1s);
    Home& player = homes.emplace_back(*this, for_a_player(1));
    player.box.reopen(now, {kFilm, grant, true}, 120);
    run(3s);
    EXPECT_NE(plays(player), finishes);
    player.box.close(now);
    run(1s);
  }
}

TEST_F(Viewing, ThatPlayedOnlyWhileTheStoreWasDownOutlastsItsLicenceUnlessItWasClosed) {
  for (const CloseReason reason : {CloseReason::kSuspended, CloseReason::kQuit}) {
    set_licensed(true);
    memory().available = false;
    Home& player = watch(for_a_player(0));
    play_for(player, 4s);
    player.box.close(now, reason);
    run(15s);
    memory().available = true;
    run(5s);
    set_licensed(false);
    wait(2min);
    EXPECT_EQ(come_back(player.grants.at(0)).refusal.has_value(), reason == CloseReason::kQuit);
  }
}

}  // namespace
}  // namespace kvod::box::test
