// What every SessionStore must do, whether it is the real one or the simulator's.
#include <map>
#include <numeric>

#include "real_store.h"
#include "service/store/memory_store.h"
#include "service/store/sessions/etcd_session_store.h"

namespace kvod::store {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// Each offers two nodes' clients of one store.
class InMemory {
 public:
  SessionStore& node(int index) { return index == 0 ? first_ : second_; }
  void finish(const std::function<bool()>& finished) {
    while (!finished() && !agenda_.empty()) {
      const auto task = agenda_.extract(agenda_.begin());
      task.mapped()(now_ = task.key());
    }
  }
  Date date() const { return first_.agreed_date(now_).value(); }

 private:
  Time now_{1000h};
  std::multimap<Time, io::Task> agenda_;
  MemoryStore store_{
      [this](Duration delay, io::Task task) { agenda_.emplace(now_ + delay, std::move(task)); }, 1};
  MemoryStore::Client first_{store_};
  MemoryStore::Client second_{store_};
};

class InEtcd {
 public:
  SessionStore& node(int index) { return index == 0 ? first_ : second_; }
  void finish(const std::function<bool()>& finished) { run_until(loop_, finished); }
  static Date date() { return date_now(); }

 private:
  RealStore store_{1};
  io::Loop loop_;
  EtcdSessionStore first_{store_.start_all().config(), loop_.poster()};
  EtcdSessionStore second_{store_.config(), loop_.poster()};
};

constexpr Viewing kViewing{SubscriberId{7}, TitleId{9}};

template <typename Backend>
class Contract : public testing::Test {
 protected:
  Recalled recall(int node, Viewing viewing = kViewing) {
    std::optional<Recalled> answer;
    backend_.node(node).recall(viewing, 0, [&](Time, const Recalled& r) { answer = r; });
    EXPECT_FALSE(answer) << "an answer comes later";
    backend_.finish([&] { return answer.has_value(); });
    return answer.value();
  }

  // All at once, through the nodes in turn from `node` on.
  std::vector<SaveOutcome> save_all(int node, const std::vector<Save>& saves) {
    std::vector<SaveOutcome> outcomes;
    for (const Save& save : saves) {
      backend_.node(node++ % 2).save(save, [&](Time, SaveOutcome o) { outcomes.push_back(o); });
    }
    backend_.finish([&] { return outcomes.size() == saves.size(); });
    return outcomes;
  }

  std::vector<Position> list() {
    std::optional<std::vector<Position>> listed;
    backend_.node(1).list(kViewing.subscriber, [&](Time, const auto& all) { listed = all; });
    backend_.finish([&] { return listed.has_value(); });
    return listed.value();
  }
  Date date() { return backend_.date(); }

  SaveOutcome save(int node, const Save& save) { return save_all(node, {save}).at(0); }

  Backend backend_;
};

// Session n does all that it does n milliseconds after 1970.
Save position(std::uint64_t session, std::uint64_t sequence, FrameIndex frame) {
  const Date date{std::chrono::milliseconds(session)};
  return {kViewing, session, date, sequence, Save::Kind::kPosition, frame, date};
}
Save bookmark(std::uint64_t session, FrameIndex frame) {
  Save save = position(session, 1, frame);
  save.kind = Save::Kind::kBookmark;
  return save;
}

using Backends = testing::Types<InMemory, InEtcd>;
TYPED_TEST_SUITE(Contract, Backends);

TYPED_TEST(Contract, ResumesOnAnotherNodeFromWhatWasSaved) {
  const Recalled first = this->recall(0);
  EXPECT_EQ(first.places.frame(), std::nullopt);
  EXPECT_FALSE(first.grant);
  Save opening = position(1, 1, 0);
  opening.grant = StoredGrant{.viewing = 1};
  EXPECT_EQ(this->save(0, opening), SaveOutcome::kCommitted);
  EXPECT_EQ(this->save(0, bookmark(1, 40)), SaveOutcome::kCommitted);

  const Recalled second = this->recall(1);
  EXPECT_EQ(second.places.frame(), 0);
  EXPECT_THAT(second.bookmarks, ElementsAre(40));
  EXPECT_TRUE(second.grant.value().is_open());

  Save closing = position(2, 1, 77);
  closing.parting = Parting::kClosed;
  closing.grant = StoredGrant{.viewing = 1, .end = SessionEnd::kQuit};
  const Date before = closing.date = this->date();
  this->save(1, closing);
  EXPECT_FALSE(this->recall(0).grant.value().is_open());
  EXPECT_THAT(this->list().at(0).places.summary()->reached,
              testing::AllOf(testing::Gt(before - 2s), testing::Lt(this->date() + 1s)));

  for (const Viewing other :
       {Viewing{SubscriberId{8}, TitleId{9}}, {SubscriberId{7}, TitleId{1}}}) {
    const Recalled unrelated = this->recall(0, other);
    EXPECT_EQ(unrelated.places.frame(), std::nullopt);
    EXPECT_THAT(unrelated.bookmarks, IsEmpty());
  }
}

TYPED_TEST(Contract, ALateSaveDoesNotUndoANewerOne) {
  this->save(1, position(1, 5, 500));
  EXPECT_EQ(this->save(0, position(1, 4, 900)), SaveOutcome::kCommitted);
  EXPECT_EQ(this->recall(0).places.frame(), 500);

  std::vector<Save> racing;
  for (int sequence = 60; sequence > 5; --sequence) {
    racing.push_back(position(1, sequence, sequence));
  }
  EXPECT_THAT(this->save_all(0, racing), Each(SaveOutcome::kCommitted));
  EXPECT_EQ(this->recall(1).places.frame(), 60);
}

TYPED_TEST(Contract, WhatWasDoneLaterOvertakesAnOldSessionOnEveryNode) {
  this->save(0, position(1, 8, 80));
  EXPECT_EQ(this->save(1, position(2, 1, 10)), SaveOutcome::kCommitted);
  // Node 0 has seen nothing of the new session, and this save alone would change nothing.
  EXPECT_EQ(this->save(0, position(1, 8, 80)), SaveOutcome::kSuperseded);
  EXPECT_EQ(this->save(0, position(1, 9, 90)), SaveOutcome::kSuperseded);
  EXPECT_EQ(this->recall(1).places.frame(), 10);
}

TYPED_TEST(Contract, ARecallTakesNothingFromTheSessionThatPlays) {
  this->save(0, position(1, 1, 10));
  this->recall(1);
  EXPECT_EQ(this->save(0, position(1, 2, 20)), SaveOutcome::kCommitted);
  EXPECT_EQ(this->recall(1).places.frame(), 20);
}

TYPED_TEST(Contract, BookmarksStayWithinTheirBound) {
  std::vector<Save> saves;
  for (FrameIndex frame = kMaxBookmarks + 10; frame > 0; --frame) {
    saves.push_back(bookmark(1, frame));
  }
  const std::vector<SaveOutcome> outcomes = this->save_all(0, saves);
  EXPECT_EQ(std::ranges::count(outcomes, SaveOutcome::kCommitted), kMaxBookmarks);
  EXPECT_EQ(std::ranges::count(outcomes, SaveOutcome::kTooManyBookmarks), 10);

  const Recalled recalled = this->recall(1);
  ASSERT_THAT(recalled.bookmarks, SizeIs(kMaxBookmarks));
  EXPECT_TRUE(std::ranges::is_sorted(recalled.bookmarks));
  EXPECT_EQ(recalled.places.frame(), std::nullopt);
  EXPECT_EQ(this->save(0, bookmark(2, recalled.bookmarks[3])), SaveOutcome::kCommitted);
}

TYPED_TEST(Contract, ListsASubscribersPositionsAndNobodyElses) {
  for (const Viewing viewing : {kViewing, {SubscriberId{0x70}, TitleId{9}}}) {
    this->save(0, {.viewing = viewing, .frame = 55});
  }
  EXPECT_THAT(this->list(), ElementsAre(testing::Field(&Position::places,
                                                       testing::Property(&Places::frame, 55))));
}

TYPED_TEST(Contract, EveryNodeHearsWhoIsDisplaced) {
  const SessionName older{kViewing.subscriber, 1, Date(1s)};
  const SessionName newer{kViewing.subscriber, 2, Date(2s)};
  this->backend_.node(0).report({.name = older}, [](Time) {});
  this->backend_.node(1).report({.name = newer, .screen = 1}, [](Time) {});
  const StopList& its_list = this->backend_.node(1).stop_list();
  this->backend_.finish([&] { return its_list.roll_call_for(newer, {}).has_value(); });
  EXPECT_FALSE(its_list.displaces(older));
  // A slow store may find an answer stale.
  for (int tries = 0; tries < 10 && !its_list.displaces(older); ++tries) {
    bool heard = false;
    const Presence playing{.play = Play{newer.began, this->date()}};
    this->backend_.node(1).report({.name = newer, .screen = 1, .presence = playing},
                                  [&](Time) { heard = true; });
    this->backend_.finish([&] { return heard; });
  }
  for (const int node : {0, 1}) {
    const StopList& list = this->backend_.node(node).stop_list();
    this->backend_.finish([&] { return list.displaces(older); });
    EXPECT_FALSE(list.displaces(newer));
  }
}

}  // namespace
}  // namespace kvod::store
