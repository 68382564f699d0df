// Every opening ends in an admission, or in a code that firmware can act on.
#include "client/box/test_field.h"
#include "protocol/wire/rejection.h"

namespace kvod::box::test {
namespace {

std::string token(const auth::Keys& keys, Duration expires) {
  const auth::WallTime when(std::chrono::duration_cast<std::chrono::seconds>(expires));
  return auth::Token::issue(keys, {SubscriberId{99}, when}).to_string();
}

TEST_F(Field, ATokenThatIsNoGoodIsRefusedAtOnce) {
  const auto outcome = [&](std::string token) {
    Options with_token = options();
    with_token.token = std::move(token);
    Home& home = watch(with_token);
    run(100ms);
    EXPECT_TRUE(home.box.finished());
    return home.refusal;
  };
  EXPECT_EQ(outcome(token(keys, -1h)), Refusal::kTokenExpired);
  EXPECT_EQ(outcome(token(keys, -100h)), Refusal::kTokenExpired);
  EXPECT_EQ(outcome(token(auth::Keys::from_seed(2), 1h)), Refusal::kTokenRejected);
  EXPECT_EQ(nodes[0].status().events["token_expired"], 1);
  EXPECT_EQ(nodes[0].status().events["rejected_key"], 1);
}

TEST_F(Field, ANodeThatMissedAFilmsProtectionIsNotBelievedBesideOneThatKnows) {
  nodes[0].own_directory = directory;
  nodes[0].start();
  Title title = *directory.find(access::test::kFilm);
  title.protection.emplace();
  directory.put(title);
  run(1s);
  for (Node& node : nodes) node.reach_store(false);
  run(15s);
  Options of_an_app = options();
  const auth::Claim claim{
      .subscriber = SubscriberId{99}, .expires = auth::WallTime(24h), .terms = auth::Terms{1, 1}};
  ASSERT_FALSE(claim.guards_film());
  of_an_app.token = auth::Token::issue(keys, claim).to_string();
  const Home& home = watch(of_an_app);
  run(20s);
  EXPECT_EQ(home.refusal, Refusal::kNotAllowed);
  EXPECT_TRUE(home.frames.empty());
}

TEST_F(Field, NodesThatAllMissedAFilmsProtectionLearnOfItFromItsServers) {
  for (Node& node : nodes) {
    node.own_directory = directory;
    node.start();
  }
  Title title = *directory.find(access::test::kFilm);
  title.protection.emplace();
  title.protection_set_at = 1s;
  directory.put(title);
  run(1s);
  for (Node& node : nodes) node.reach_store(false);
  run(15s);
  const auto watch_with = [this](std::uint64_t subscriber, const auth::Terms& terms) -> Home& {
    Options its = options();
    const auth::Claim claim{SubscriberId{subscriber}, auth::WallTime(24h), terms};
    its.token = auth::Token::issue(keys, claim).to_string();
    return watch(its);
  };
  const Home& app = watch_with(97, {});
  const Home& gateway = watch_with(98, {.is_gateways = true});
  const Home& set_top = watch_with(99, {.rights = {auth::Terms::kBoxMark}});
  run(20s);
  for (const Home* home : {&app, &gateway}) {
    EXPECT_EQ(home->refusal, Refusal::kNotAllowed);
    EXPECT_TRUE(home->frames.empty());
  }
  EXPECT_FALSE(set_top.frames.empty());
}

TEST_F(Field, AServerThatMissedTheEndOfAProtectionIsNotBelieved) {
  Title title = *directory.find(access::test::kFilm);
  title.protection_set_at = 2s;
  directory.put(title);
  for (Node& node : nodes) {
    node.own_directory = directory;
    node.start();
  }
  title.protection.emplace();
  title.protection_set_at = 1s;
  directory.put(title);
  run(5s);
  Options of_an_app = options();
  of_an_app.token = auth::Token::issue(keys, {SubscriberId{99}, auth::WallTime(24h)}).to_string();
  const Home& home = watch(of_an_app);
  run(5s);
  EXPECT_FALSE(home.frames.empty());
}

TEST_F(Field, ABoxOfAnotherVersionIsToldSoAndCounted) {
  Home& home = homes.emplace_back(*this, options());
  home.rewrite = [](Bytes& datagram) { datagram[0] = 7; };
  home.box.open(now, "film", 0);
  watch(options());
  run(200ms);
  EXPECT_EQ(home.refusal, Refusal::kWrongVersion);
  EXPECT_EQ(nodes[0].status().boxes.by_version, (std::map<int, std::size_t>{{3, 1}, {7, 1}}));
}

TEST(Rejection, KeepsItsLayoutForGood) {
  const Bytes asked{9, 3, 0, 0, 0, 0, 0, 0, 0, 0, 11, 12, 13, 14, 15, 16, 17, 18};
  ASSERT_TRUE(wire::Rejection::may_answer(asked));
  const auto answer = wire::Rejection::of(asked, wire::Rejection::Cause::kVersion).bytes();
  EXPECT_THAT(answer,
              testing::ElementsAre(0, 3, 1, wire::kVersion, 11, 12, 13, 14, 15, 16, 17, 18));
  EXPECT_FALSE(wire::Rejection::may_answer(answer));
}

TEST_F(Field, OneNodesRejectionOrAMadeUpOneRefusesNobody) {
  Options both = options();
  both.access_nodes.push_back(nodes[1].address);
  Home& home = homes.emplace_back(*this, both);
  bool first = true;
  home.rewrite = [&](Bytes& datagram) { datagram[0] += std::exchange(first, false) ? 1 : 0; };
  home.box.open(now, "film", 0);
  home.box.receive(now, nodes[1].address, wire::Rejection{wire::Rejection::Cause::kKey}.bytes());
  run(1s);
  EXPECT_EQ(home.refusal, std::nullopt);
  EXPECT_TRUE(home.unharmed());
}

TEST_F(Field, AnOpeningThatNobodyAnswersIsGivenUp) {
  Home& unheard = watch(options());
  unheard.line_loss = loses_all;
  Home& missing = homes.emplace_back(*this, options());
  missing.box.open(now, "no such film", 0);
  run(14s);
  EXPECT_EQ(missing.refusal, Refusal::kNoSuchTitle);
  EXPECT_EQ(unheard.refusal, std::nullopt);
  run(2s);
  EXPECT_EQ(unheard.refusal, Refusal::kNoAnswer);
}

TEST_F(Field, AViewerWhoseNodesFailBeforeTheFirstPictureIsToldAndThenPlays) {
  for (const auto decoder : {std::optional<Decoder>(), std::optional(Decoder{})}) {
    Options its = options();
    its.decoder = decoder;
    Home& home = watch(its, 500);
    home.line_loss = [&](Address, ByteView datagram) {
      return is_film(datagram) || !home.nodes.empty();
    };
    run(15s);
    ASSERT_FALSE(home.nodes.empty());
    EXPECT_EQ(home.interruptions, 1);
    EXPECT_EQ(home.box.position(now), 500);
    home.line_loss = {};
    run(5s);
    ASSERT_TRUE(home.unharmed());
    EXPECT_EQ(home.frames.front().second, 500);
    EXPECT_TRUE(home.effects.at(0).automatic);
    home.box.pause(now);
    EXPECT_GE(home.effects.back().frame, 500);
  }
}

TEST_F(Field, WithNoStoreAResumeIsGivenUpButAnOpeningAtAFramePlays) {
  store_answers = false;
  Home& resuming = watch(options(), std::nullopt);
  Home& starting = watch(options());
  run(16s);
  EXPECT_EQ(resuming.refusal, Refusal::kStoreDown);
  EXPECT_TRUE(starting.unharmed());
}

TEST_F(Field, AResumeThatItsHomeRefusesDoesNotEnterByAnotherNode) {
  add_node("", 3);
  run(2s);
  watch(options(3), 9000);
  run(1s);
  Home& late = watch(options(3), std::nullopt);
  run(2s);
  EXPECT_EQ(late.refusal, Refusal::kNoRoom);
}

// Each box opens a millisecond after the last, so that the change meets one at every step.
TEST_F(Field, AnOpeningAtTheInstantOfAReplacementPlaysOneMasterOrTheOther) {
  for (int age = 0; age < 6; ++age) {
    watch(options(), 500);
    watch(options(), std::nullopt);
    run(1ms);
  }
  Title title = *directory.find("film");
  title.retired = true;
  directory.put(title);
  directory.put({.id = TitleId{8},
                 .name = "film",
                 .timeline = kTimeline,
                 .key = title.key,
                 .first_id = title.id});
  run(3s);
  for (const Home& home : homes) {
    EXPECT_EQ(home.refusal, std::nullopt);
    EXPECT_TRUE(home.unharmed());
  }
  EXPECT_EQ(homes[10].frames.at(0).second, 500);
  EXPECT_EQ(homes.back().box.title()->id, TitleId{8});
}

TEST_F(Field, AnOpeningAtTheInstantOfARetirementIsRefused) {
  Home& home = watch(options(), std::nullopt);
  Title title = *directory.find("film");
  title.retired = true;
  directory.put(title);
  run(1s);
  EXPECT_EQ(home.refusal, Refusal::kNoSuchTitle);
}

TEST_F(Field, ASessionBeginsOnlyInTheLicenceWindowAndMayFinishAfterIt) {
  Title title = *directory.find("film");
  title.window = {auth::WallTime(2s), auth::WallTime(4s)};
  directory.put(title);
  const auto open_and_wait = [&]() -> Home& {
    Home& home = watch(options());
    run(2s);
    return home;
  };
  const Home& early = open_and_wait();
  const Home& in_time = open_and_wait();
  const Home& late = open_and_wait();
  nodes[0].stopped = true;
  run(6s);
  EXPECT_EQ(early.refusal, Refusal::kNotAllowed);
  EXPECT_EQ(late.refusal, Refusal::kNotAllowed);
  EXPECT_EQ(in_time.moves(), 1);
  EXPECT_EQ(in_time.box.state(), State::kPlaying);
}

TEST_F(Field, ABoxThatAsksForNoDescriptionIsHeldToTheWindowToo) {
  Title title = *directory.find("film");
  title.window.closes = auth::WallTime(0s);
  directory.put(title);
  nodes[0].stopped = true;
  node_host.stopped = false;
  directory.access_nodes[AccessId{0}] = {node_host.address, access::test::kBeaconGroup};
  EXPECT_EQ(viewer(1, 0, 2s).status.refusal(),
            "the licence for this title ended at 1970-01-01 00:00:00 UTC");
}

}  // namespace
}  // namespace kvod::box::test
