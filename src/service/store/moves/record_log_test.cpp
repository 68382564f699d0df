// A seeded model of the cursor over records. The real issuer, reader and mover run over groups in
// memory, and anything may happen between any two of their requests.
#include "service/store/subscribers/record_log.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include <deque>

#include "service/store/etcd/connection.h"
#include "service/store/etcd/under_deed.h"
#include "service/store/moves/mover.h"
#include "service/store/moves/test_group.h"
#include "service/store/sessions/pack.h"
#include "service/store/subscribers/log_reader.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kGroupsWithLogs = 3;
constexpr Date kFirstHour{500'000h};

class Billing {
 public:
  struct Counts {
    int corrections = 0;
    int moves = 0;
    int cursors_lost = 0;
    int stale_answers = 0;
    int packed = 0;
  };

  // One household has more than a page of records, which an earlier release has packed.
  Billing(std::uint64_t seed, Counts& counts) : random_(seed), counts_(counts) {
    for (int i = 0; i < 5; ++i) subscribers_.push_back(SubscriberId{random_.next() >> 1});
    Entries old;
    for (std::uint64_t number = 1; number <= 110 + random_.below(40); ++number) {
      const SessionReport report{.name = {subscribers_[0], number, kFirstHour},
                                 .end = SessionEnd::kEnd};
      truth_[report.name].hear(report);
      old[keys::of(report.name)] = encode(report);
    }
    const std::string pack = keys::pack_of(old.begin()->first);
    groups_[0] = TestGroup(Entries{{pack, close_pack(pack, old)}});
  }

  void run() {
    for (int step = 0; step < 120; ++step) {
      if (random_.chance(0.005)) restore();
      if (random_.chance(0.02)) back_up();
      happen();
    }
    is_at_peace_ = true;
    now_ += 1h;
    move();
    issue();
    while (read(50) == 50) {
    }
    for (const auto& [name, truth] : truth_) {
      const std::vector<Bill::Issue>& given = given_[name];
      ASSERT_FALSE(given.empty());
      EXPECT_EQ(given.back().figures, truth.statements.back());
      EXPECT_EQ(given.back().version, stored(name).issues.back().version);
      EXPECT_EQ(given.size(), stored(name).issues.size());
    }
    for (const TestGroup& group : groups_) expect_no_trace_of_the_forgotten(group.now());
  }

 private:
  struct Truth {
    void hear(const SessionReport& report) {
      bill.merge(report);
      statements.push_back(bill.statement());
    }

    Bill bill;  // it is never issued
    std::vector<SessionReport> statements;
  };

  class Link final : public GroupLink {
   public:
    Link(Billing& world, std::uint32_t group, std::optional<Deed> deed = {})
        : world_(world), group_(group), deed_(std::move(deed)) {}

    kv::TransactionResult commit(kv::Transaction& request) override {
      world_.interrupt();
      if (deed_) put_under_deed(request, *deed_);
      if (world_.is_unlucky(0.05)) world_.late_.emplace_back(group_, request);
      if (world_.is_unlucky(0.05)) world_.groups_[group_].commit(request);
      if (world_.is_unlucky(0.01)) throw Unanswered("the node was killed");
      return settle(request, world_.groups_[group_].commit(request));
    }
    kv::TransactionResult look_up(kv::Transaction& reads) override {
      world_.interrupt();
      if (deed_) put_under_deed(reads, *deed_);
      const TestGroup& data = world_.groups_[group_];
      std::size_t state = data.states().size() - 1;
      if (deed_ && world_.is_unlucky(0.1)) {
        state -= std::min<std::size_t>(state, world_.random_.below(10));
        ++world_.counts_.stale_answers;
      }
      return settle(reads, data.look_up(reads, state));
    }

   private:
    kv::TransactionResult settle(const kv::Transaction& request, kv::TransactionResult answer) {
      if (deed_) settle_under_deed(request, answer, *deed_);
      return answer;
    }

    Billing& world_;
    std::uint32_t group_;
    std::optional<Deed> deed_;
  };

  bool is_unlucky(double chance) { return !is_at_peace_ && random_.chance(chance); }

  void interrupt() {
    if (depth_ < 3 && is_unlucky(0.15)) happen();
  }

  void happen() {
    ++depth_;
    const double draw = random_.unit();
    try {
      if (draw < 0.4) {
        report();
      } else if (draw < 0.5) {
        now_ += std::chrono::seconds(random_.below(120));
      } else if (draw < 0.7) {
        issue();
      } else if (draw < 0.85) {
        if (depth_ == 1) read(1 + random_.below(40));
      } else if (draw < 0.9) {
        pack();
      } else if (draw < 0.96) {
        deliver_a_late_request();
      } else if (draw < 0.99) {
        move();
      } else {
        forget();
      }
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): whoever failed is run again later
    }
    --depth_;
  }

  Deed deed_of(std::uint32_t group) const {
    const Entries& all = groups_[group].now();
    const auto found = all.find(std::string(kDeedKey));
    if (found == all.end()) return decode_deed("", group, group == 0 ? 1 : kGroupsWithLogs);
    return decode_deed(found->second, group, kGroupsWithLogs);
  }

  std::uint32_t group_of(int slice) const {
    for (std::uint32_t group = 0; group < kGroupsWithLogs; ++group) {
      if (deed_of(group).serves(slice)) return group;
    }
    throw Unanswered("the slice is moving");
  }

  Entries records_in(std::uint32_t group) const {
    std::vector<Entry> entries;
    for (const auto& [key, value] : groups_[group].now()) {
      if (key.starts_with(keys::kRecords)) entries.push_back({key, value});
    }
    return unpacked(entries);
  }

  Bill stored(const SessionName& name) const {
    const std::string value = records_in(group_of(slice_of(name.subscriber)))[keys::of(name)];
    return value.empty() ? Bill{} : decode_bill(value);
  }

  void write(std::uint32_t group, const Entries& changes) {
    kv::Transaction request;
    for (const auto& [key, value] : changes) {
      kv::add_write(*request.mutable_success(), {key, value});
    }
    put_under_deed(request, deed_of(group));
    groups_[group].commit(request);
  }

  // Of a session that is new, goes on, ends, is lost or has turned up again.
  void report() {
    const SubscriberId subscriber = subscribers_[random_.below(subscribers_.size())];
    SessionReport report{.name = {subscriber, 1 + random_.below(4), kFirstHour}};
    report.age = now_ - kFirstHour - std::chrono::seconds(random_.below(3) * 100);
    report.age = std::max(report.age, 0ms);
    report.received = report.age / 2;
    report.end = std::array{SessionEnd::kNotYet, SessionEnd::kNotYet, SessionEnd::kLost,
                            SessionEnd::kQuit}[random_.below(4)];
    Bill bill = stored(report.name);
    bill.merge(report);
    write(group_of(slice_of(subscriber)), {{keys::of(report.name), encode(bill)}});
    truth_[report.name].hear(report);
  }

  // Packs are gone through only until all that came with a move or a restore have been.
  void issue() {
    const int arrivals = arrivals_;
    bool has_all_packs = true;
    for (std::uint32_t group = 0; group < kGroupsWithLogs; ++group) {
      Link link(*this, group, deed_of(group));
      Issuer issuer(link, deed_of(group), now_, random_.next());
      issuer.take_loose(folder_);
      issuer.finish();
      if (arrivals == arrivals_issued_) continue;
      issuer.take_packs(folder_);
      has_all_packs &= issuer.finish();
    }
    if (has_all_packs && !is_moving_) arrivals_issued_ = arrivals;
  }

  void pack() {
    const int slice = slice_of(subscribers_.at(random_.below(subscribers_.size())));
    const std::uint32_t group = group_of(slice);
    Link link(*this, group, deed_of(group));
    const Issuer issuer(link, deed_of(group), now_, random_.next());
    rewrite(slice, [&](const Bill& bill) {
      counts_.packed += issuer.is_settled(bill) ? 1 : 0;
      return Bundle::Fate{encode(bill), issuer.is_settled(bill)};
    });
  }

  // At one instant, as the conditions of a Bundle see to.
  void rewrite(int slice, const std::function<Bundle::Fate(const Bill&)>& decide) {
    const std::uint32_t group = group_of(slice);
    const std::string pack = fmt::format("{}{}{:02x}", folder_, keys::kPackMark, slice);
    Entries all = groups_[group].now();
    Entries packed = open_pack({pack, all[pack]});
    Entries changes;
    for (const auto& [key, value] : records_in(group)) {
      if (slice_of_key(key) != slice) continue;
      const Bundle::Fate fate = decide(decode_bill(value));
      if (fate.value.empty()) packed.erase(key);
      if (fate.cold) packed[key] = fate.value;
      if (all.contains(key) && (fate.cold || fate.value.empty())) changes[key] = "";
    }
    changes[pack] = packed.empty() ? "" : close_pack(pack, packed);
    write(group, changes);
  }

  void forget() {
    if (subscribers_.size() < 3) return;
    const SubscriberId subscriber = subscribers_.back();
    rewrite(slice_of(subscriber), [&](const Bill& bill) {
      return Bundle::Fate{bill.total().name.subscriber == subscriber ? "" : encode(bill)};
    });
    subscribers_.pop_back();
    forgotten_.push_back(subscriber);
    std::erase_if(truth_, [&](const auto& each) { return each.first.subscriber == subscriber; });
    backup_.reset();
    strike(subscriber);
  }

  void strike(SubscriberId subscriber) {
    const std::uint32_t group = group_of(slice_of(subscriber));
    Link link(*this, group, deed_of(group));
    strike_from_log(link, slice_of(subscriber),
                    [&](const SessionName& name) { return name.subscriber == subscriber; });
  }

  void expect_no_trace_of_the_forgotten(const Entries& group) {
    for (const auto& [key, value] : group) {
      if (!key.starts_with(keys::kLogPages)) continue;
      for (const SessionName& name : decode_log_page(value)) {
        EXPECT_THAT(forgotten_, testing::Not(testing::Contains(name.subscriber)));
      }
    }
  }

  void deliver_a_late_request() {
    if (late_.empty()) return;
    const auto& [group, request] = late_[random_.below(late_.size())];
    groups_[group].commit(request);
  }

  void move() {
    if (std::exchange(is_moving_, true)) return;
    const absl::Cleanup done = [this, before = deed_of(1).held() | deed_of(2).held()] {
      is_moving_ = false;
      if (before != (deed_of(1).held() | deed_of(2).held())) ++arrivals_;
    };
    std::deque<Link> links;
    std::map<std::uint32_t, GroupLink*> pointers;
    for (std::uint32_t group = 0; group < kGroupsWithLogs; ++group) {
      pointers[group] = &links.emplace_back(*this, group);
    }
    Mover mover(pointers, kGroupsWithLogs, random_.next(), {.slices = 50, .keys = 20});
    if (!is_at_peace_ && mover.move_next()) ++counts_.moves;
    mover.finish();
    if (is_at_peace_) std::ranges::for_each(forgotten_, std::bind_front(&Billing::strike, this));
  }

  void back_up() {
    Entries records;
    for (std::uint32_t group = 0; group < kGroupsWithLogs; ++group) {
      const Deed deed = deed_of(group);
      if (deed.departure) return;
      for (const auto& [key, value] : groups_[group].now()) {
        if (key.starts_with(keys::kRecords) && deed.serves_key(key)) records[key] = value;
      }
    }
    backup_ = {records, truth_};
  }

  void restore() {
    if (!backup_) return;
    groups_ = {TestGroup(backup_->first), TestGroup(), TestGroup()};
    truth_ = backup_->second;
    late_.clear();
    was_restored_ = true;
    ++arrivals_;
  }

  // A page's answer may be lost, and is then asked for again by the same cursor.
  std::size_t read(std::size_t limit) try {
    const InEverySlice in_every_slice = [this](const auto& work) {
      for (Slices left = ~Slices(); left.any();) {
        int first = 0;
        while (!left[first]) ++first;
        const Deed deed = deed_of(group_of(first));
        Slices slices;
        for (int slice = 0; slice < kSlices; ++slice) {
          slices[slice] = left[slice] && deed.serves(slice);
        }
        try {
          Link link(*this, deed.group, deed);
          work(link, slices);
          left &= ~slices;
        } catch (const Moved&) {
          continue;
        }
      }
    };
    const auto [issues, cursor] = read_issued(in_every_slice, cursor_, limit, kFirstHour);
    EXPECT_LE(issues.size(), limit);
    if (is_unlucky(0.1)) return limit;
    EXPECT_FALSE(was_restored_ && !given_.empty()) << "a cursor has outlasted its log";
    was_restored_ = false;
    cursor_ = cursor;
    for (const Bill::Issue& issue : issues) take(issue);
    return issues.size();
  } catch (const CursorLost&) {
    EXPECT_TRUE(was_restored_);
    ++counts_.cursors_lost;
    cursor_.clear();
    given_.clear();
    return limit;
  }

  void take(const Bill::Issue& issue) {
    const SessionReport& figures = issue.figures.value();
    std::vector<Bill::Issue>& given = given_[figures.name];
    if (const auto truth = truth_.find(figures.name); truth != truth_.end()) {
      EXPECT_THAT(truth->second.statements, testing::Contains(figures));
    }
    if (!given.empty()) {
      EXPECT_EQ(issue.version, given.back().version + 1);
      EXPECT_NE(figures, given.back().figures);
      ++counts_.corrections;
    }
    given.push_back(issue);
  }

  Random random_;
  Counts& counts_;
  const std::string folder_ = keys::records_in(std::chrono::floor<std::chrono::hours>(kFirstHour));
  Date now_ = kFirstHour;
  std::array<TestGroup, kGroupsWithLogs> groups_;
  std::vector<std::pair<std::uint32_t, kv::Transaction>> late_;
  std::vector<SubscriberId> subscribers_;
  std::vector<SubscriberId> forgotten_;
  std::map<SessionName, Truth> truth_;
  std::optional<std::pair<Entries, std::map<SessionName, Truth>>> backup_;
  int depth_ = 0;
  int arrivals_ = 1;  // of packs
  int arrivals_issued_ = 0;
  bool is_moving_ = false;
  bool is_at_peace_ = false;

  std::string cursor_;
  std::map<SessionName, std::vector<Bill::Issue>> given_;
  bool was_restored_ = false;  // since the cursor was given
};

TEST(RecordLog, GivesEachVersionOnceThroughMovesPackingAndRestores) {
  Billing::Counts counts;
  for (std::uint64_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Billing(seed, counts).run();
  }
  EXPECT_GT(counts.corrections, 1000);
  EXPECT_GT(counts.moves, 100);
  EXPECT_GT(counts.cursors_lost, 5);
  EXPECT_GT(counts.stale_answers, 1000);
  EXPECT_GT(counts.packed, 1000);
}

TEST(RecordLog, RefusesACursorThatIsChangedAnywhere) {
  class Empty final : public GroupLink {
    kv::TransactionResult commit(kv::Transaction& request) override {
      return TestGroup().commit(request);
    }
    kv::TransactionResult look_up(kv::Transaction& reads) override { return commit(reads); }
  } link;
  const InEverySlice store = [&](const auto& work) { work(link, ~Slices()); };
  const std::string cursor = read_issued(store, "", 1, {}).cursor;
  EXPECT_EQ(read_issued(store, cursor, 1, {}).cursor, cursor);
  for (std::size_t at = 1; at + 1 < cursor.size(); ++at) {
    EXPECT_THROW(read_issued(store, cursor.substr(0, at), 1, {}), UsageError);
    std::string changed = cursor;
    changed[at] = changed[at] == 'z' ? 'A' : 'z';
    EXPECT_THROW(read_issued(store, changed, 1, {}), UsageError);
  }
}

}  // namespace
}  // namespace kvod::store
