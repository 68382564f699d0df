// What a token opens, and how blocks, labels and keys end a session.
#include "base/core/error.h"
#include "client/box/test_household.h"

namespace kvod::box::test {
namespace {

using access::test::kFilm;
using store::SessionEnd;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Optional;

TEST_F(Household, ATokenOpensOnlyTheFilmsAndLabelsThatItNames) {
  label_film({"basic", "kids"});
  EXPECT_EQ(switch_on(0, allowing({"premium", "another film"})).refusal, Refusal::kNotAllowed);
  EXPECT_THAT(records(), IsEmpty());
  EXPECT_TRUE(plays(switch_on(0, allowing({"premium", "kids"}))));
  EXPECT_TRUE(plays(switch_on(1, allowing({"film:studio/1"}))));
}

TEST_F(Household, NoNameOrIdPassesForALabelNorALabelForAnId) {
  label_film({"adult", "film:other"});
  for (const char* right : {"film", "film:film", "studio/1", "film:adult", "film:other"}) {
    EXPECT_EQ(switch_on(0, allowing({right})).refusal, Refusal::kNotAllowed) << right;
  }
}

TEST_F(Household, ARentalOutlastsARenameAndANewId) {
  const Home& home = switch_on(0, allowing({"film:studio/1"}));
  Title film = *directory.find(access::test::kFilm);
  film.name = "renamed";
  film.aliases = {std::exchange(film.film_id, "studio/2")};
  directory.put(film);
  run(5s);
  EXPECT_TRUE(plays(home));
  film.aliases.clear();
  directory.put(film);
  run(3s);
  EXPECT_EQ(home.ending, CloseReason::kNotAllowed);
}

TEST_F(Household, ATokenWithTheMostRightsPlaysOnALossyLine) {
  std::vector<std::string> names(auth::Terms::kMostRights, "other");
  names.back() = "film:studio/1";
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

TEST_F(Household, APlayingBoxTakesANewTokenAndSurvivesABadOne) {
  Home& home = switch_on(0, allowing({"film:studio/1"}));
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

TEST_F(Household, ARenewalThatCrossesTheOldKeysWithdrawalLeavesATrueRecord) {
  auth::rotate(keys.billing);
  Node& node = add_node("apart");
  run(500ms);
  Options its = options(3);
  const auth::Claim claim{kFamily, auth::WallTime(24h)};
  its.token = auth::Token::issue(keys.billing.previous.value(), claim).to_string();
  Home& home = watch(its);
  run(3s);
  home.line_loss = loses_all;
  node.logic->drop_previous_billing_key(now);
  while (node.status().sessions > 0) run(10ms);
  home.box.renew_token(auth::Token::issue(keys, claim).to_string());
  home.line_loss = {};
  run(10s);
  ASSERT_EQ(home.box.state(), State::kPlaying);
  home.box.close(now);
  run(3s);
  EXPECT_EQ(records().at(0).end, SessionEnd::kQuit);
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

TEST_F(Household, AGoodTokenIsNotLostBesideABadOne) {
  const std::string bad =
      auth::Token::issue(auth::Keys::from_seed(2), {kFamily, auth::WallTime(48h)}).to_string();
  Home& home = switch_on(0, allowing({"film:studio/1", "old"}));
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
