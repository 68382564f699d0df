// One programme is recorded while servers, disks, recorders and the store fail. The logs,
// proposals, seats, bids, turns and changes to the order are the real ones. The model stands in for
// the threads and sockets of Take, Steward, Panel and Learner, and makes one of their calls at each
// step.

#include <gmock/gmock.h>

#include <deque>

#include "base/core/random.h"
#include "film/capture/cut/format.h"
#include "film/capture/duty.h"
#include "film/capture/turn.h"
#include "film/recording/look.h"
#include "film/recording/test_voter.h"

namespace kvod::capture {
namespace {

using recording::Chunk;
using recording::LostVotes;
using recording::Proposal;
using recording::Reply;
using recording::Request;
using recording::request_for;
using recording::Roll;

constexpr Seconds kStep = 0.02;
constexpr Seconds kBlock = 0.5;
constexpr BlockIndex kBlocks = 240;
constexpr std::uint32_t kServers = 4;
constexpr std::uint32_t kRecorders = 3;
constexpr std::size_t kVoters = 3;
const Date kStart = to_date(1'800'000'000);

enum class Faults : std::uint8_t {
  kOneAtATime,
  kOutagesOfTheServers,  // each while one recorder loses much of its feed
  kAtOnce,
};
// The rule that a run breaks on purpose.
enum class Broken : std::uint8_t {
  kNothing,
  kANewLogHasNoSeat,
  kASeatTakesBothWitnesses,
  kLateDisksAreAwaited,
  kAnOldTermIsRefused,
  kAnOrderNeverGoesBack,
  kAFlawedBlockDefers,
  kAnAbsentRecorderIsReplaced,
};

class Model {
 public:
  Model(std::uint64_t seed, Faults faults, Broken broken)
      : random_(seed), faults_(faults), broken_(broken) {
    store_.set_from_ms(ms_of(kStart));
    store_.set_until_ms(ms_of(after(kStart, kBlocks * kBlock)));
    store_.mutable_format();
    for (const std::uint32_t recorder : {0, 1}) {
      Order::Feed& feed = *store_.add_feeds();
      feed.set_recorder(recorder);
      feed.set_url("udp://239.1.1.1:5000");
    }
    for (Server& server : servers_) server.boot();
    for (std::uint32_t voter = 0; voter < kVoters; ++voter) {
      servers_[voter].boot_as_a_first_voter();
      store_.add_voters(voter);
    }
    backup_ = store_;
    for (Recorder& recorder : recorders_) recorder = {.id = next_id_++, .memory = {store_}};
  }

  // The first promise that was broken, if any.
  std::string run() {
    while (now_ < kBlocks * kBlock || !to_come_.empty()) {
      const bool is_due = faults_ == Faults::kAtOnce ? random_.chance(kStep / 2)
                                                     : random_.chance(kStep) && is_calm();
      if (is_due && now_ < kBlocks * kBlock) begin_a_fault();
      take_step();
    }
    settle();
    if (faults_ == Faults::kAtOnce && !is_whole()) {
      std::erase_if(shown_, [&](const auto& each) { return copies_of(each.first) == 0; });
      lost_votes_ = LostVotes::kGivenUp;
      settle();
    }
    require(is_whole(), "the recording never ends");
    for (BlockIndex block = 0; block < kBlocks && faults_ != Faults::kAtOnce; ++block) {
      require(copies_of(block) > 1 && !shown_[block].blank(), "a block is lost");
    }
    return breach_;
  }

 private:
  struct Server : recording::Server {
    recording::Bids bids;
    std::optional<Bytes> unmounted;
    // How many faults have this effect at present.
    int down = 0;
    int full = 0;
    int cut_from_peers = 0;
  };
  // What a recorder forgets when it dies.
  struct Memory {
    Order order;
    std::set<BlockIndex> heard;
    BlockIndex block = 0;
    recording::Cursor cursor;
    std::optional<Seconds> ready_at;
    Deference deference;
    std::optional<Proposal> proposal;
    std::map<std::uint32_t, Seconds> absent_since;
    std::deque<std::function<void()>> writing;
    std::deque<std::function<void()>> stewarding;
  };
  struct Recorder {
    std::uint32_t id = 0;
    Memory memory;
    int dead = 0;
    int paused = 0;
    int deaf = 0;
    int cut_from_store = 0;
    std::array<int, kServers> cut_from{};
  };

  Date date() const { return after(kStart, now_); }
  BlockIndex aired() const { return std::min(kBlocks, static_cast<BlockIndex>(now_ / kBlock)); }
  void require(bool holds, const char* otherwise) {
    if (!holds && breach_.empty()) breach_ = otherwise;
  }
  std::ptrdiff_t copies_of(BlockIndex block) const {
    return std::ranges::count_if(servers_, [&](const Server& one) { return one.log->has(block); });
  }
  bool is_whole() const { return copies_of(kBlocks - 1) > 1; }

  // As when `kvod status` passes.
  bool is_calm() {
    const auto is_able = [&](std::uint32_t voter) {
      Request call = request_for(Request::ROLL_CALL, std::max(0, aired() - 4));
      call.set_term(store_.term());
      return ask(servers_[voter], call).value_or(Reply()).verdict() == Reply::GRANTED &&
             servers_[voter].log->chosen().size() + 3 >= aired();
    };
    return now_ > last_change_ + 4 && to_come_.empty() &&
           std::ranges::all_of(store_.voters(), is_able);
  }

  void settle() {
    std::size_t shown = 0;
    do {
      shown = shown_.size();
      for (const Seconds end = now_ + 15; now_ < end;) take_step();
    } while (shown_.size() > shown);
  }

  void take_step() {
    const BlockIndex before = aired();
    now_ += kStep;
    while (!to_come_.empty() && to_come_.begin()->first <= now_) {
      to_come_.extract(to_come_.begin()).mapped()();
      last_change_ = now_;
    }
    for (Server& server : servers_) learn(server, servers_[random_.below(kServers)]);
    for (Recorder& recorder : recorders_) {
      Memory& memory = recorder.memory;
      const bool is_named = names(memory.order, recorder.id);
      if (recorder.dead > 0) continue;
      if (aired() > before && is_named && recorder.deaf == 0) memory.heard.insert(before);
      if (recorder.paused > 0) continue;
      if (recorder.cut_from_store == 0 && random_.chance(4 * kStep)) follow_the_store(recorder);
      if (!is_named) continue;
      if (memory.writing.empty() && random_.chance(0.5)) look(recorder);
      if (memory.stewarding.empty() && random_.chance(kStep)) call_roll(recorder);
      for (auto* calls : {&memory.writing, &memory.stewarding}) {
        if (calls->empty()) continue;
        const std::function<void()> call = std::move(calls->front());
        calls->pop_front();
        call();
      }
    }
  }

  void hold(int& count, Seconds length) {
    ++count;
    to_come_.emplace(now_ + length, [&count] { --count; });
  }
  void kill(Server& server, Seconds length) {
    server.boot();
    server.bids = {};
    hold(server.down, length);
  }
  void kill(Recorder& recorder, Seconds length) {
    recorder.memory = {};
    hold(recorder.dead, length);
  }
  void swap_disk(Server& server, Bytes bytes, Seconds length) {
    server.disk.bytes = std::move(bytes);
    kill(server, length);
  }
  void mount_late(Server& server, Seconds length) {
    if (server.unmounted) return;
    server.unmounted = server.disk.bytes;
    swap_disk(server, {}, kStep);
    to_come_.emplace(now_ + length, [&server] {  // as Recordings::scan does
      recording::Server hidden{.disk = {server.disk.bytes}};
      hidden.boot();
      server.disk.bytes = std::exchange(server.unmounted, std::nullopt).value();
      server.boot();
      if (hidden.log->is_seated()) server.log->unseat();
      for (BlockIndex block = 0; block < kBlocks; ++block) {
        if (const auto chunk = hidden.log->read(block)) server.log->answer(lesson(block, *chunk));
      }
    });
  }

  void begin_a_fault() {
    const std::uint32_t number = random_.below(kServers);
    Server& server = servers_[number];
    Recorder& recorder = recorders_[random_.below(kRecorders)];
    const Seconds length = random_.between(0.1, random_.chance(0.3) ? 20 : 4);
    if (faults_ == Faults::kOutagesOfTheServers) {
      for (Server& each : servers_) kill(each, length);
      for (int dropout = 0; dropout < 4; ++dropout) {
        to_come_.emplace(now_ + random_.between(0, length), [&] { hold(recorder.deaf, 3); });
      }
      return;
    }
    std::vector<std::function<void()>> faults{[&] { kill(server, length); },
                                              [&] { hold(server.full, length); },
                                              [&] { swap_disk(server, {}, length); },
                                              [&] { mount_late(server, length); },
                                              [&] { kill(recorder, length); },
                                              [&] { hold(recorder.paused, length); },
                                              [&] { hold(recorder.deaf, length); },
                                              [&] { hold(recorder.cut_from[number], 2 * length); },
                                              [&] { hold(recorder.cut_from_store, 2 * length); },
                                              [&] { store_ = backup_; },
                                              [&] {
                                                kill(recorder, length);
                                                recorder.id = next_id_++;
                                              }};
    if (faults_ == Faults::kOneAtATime) {
      // Beside other faults an old disk can change a block: see Seat.ExpectedToFail*.
      faults.emplace_back([&] {
        const ByteView older =
            ByteView(server.disk.bytes).first(random_.below(server.disk.bytes.size() + 1));
        swap_disk(server, {older.begin(), older.end()}, length);
      });
    } else {
      faults.emplace_back([&] { cut_the_power(length); });
      faults.emplace_back([&] { split_the_network(length + 4); });
    }
    // With every kind at once, most runs would soon be waiting for the operator, and try nothing.
    const std::size_t kind = random_.below(faults.size());
    if (faults_ == Faults::kAtOnce && (kinds_ >> kind & 1) == 0) return;
    faults[kind]();
    last_change_ = now_;
  }

  void cut_the_power(Seconds length) {
    for (Server& server : servers_) mount_late(server, random_.between(0.1, length));
    for (Recorder& recorder : recorders_) kill(recorder, kStep);
  }

  // The store is on the first side.
  void split_the_network(Seconds length) {
    const std::uint64_t sides = random_.next();
    for (Server& server : servers_) hold(server.cut_from_peers, length);
    for (Recorder& recorder : recorders_) {
      const std::uint64_t side = random_.below(2);
      if (side == 1) hold(recorder.cut_from_store, 3 * length);
      for (std::uint32_t server = 0; server < kServers; ++server) {
        if ((sides >> server & 1) != side) hold(recorder.cut_from[server], length);
      }
    }
  }

  static Request lesson(BlockIndex block, const Chunk& chunk) {
    Request request = request_for(Request::TEACH, block);
    *request.mutable_chunk() = chunk;
    return request;
  }

  std::optional<Reply> ask(Server& server, Request request) try {
    const bool needs_room = request.has_chunk() || request.kind() == Request::ROLL_CALL ||
                            request.kind() == Request::UNSEAT;
    if (server.down > 0 || (server.full > 0 && needs_room)) return std::nullopt;
    if (broken_ == Broken::kANewLogHasNoSeat && server.disk.bytes.empty()) {
      server.boot_as_a_first_voter();
    }
    if (broken_ == Broken::kAnOldTermIsRefused) request.set_term(0);
    Reply reply = server.log->answer(request);
    if (request.has_bid()) server.bids.answer(request, Time(to_duration(now_)), reply);
    if (const std::optional<Chunk> chunk = server.log->read(request.block())) {
      const recording::Cursor& first =
          shown_.try_emplace(request.block(), chunk->cursor()).first->second;
      require(first.offset() == chunk->cursor().offset(), "a block that was shown has changed");
    }
    return reply;
  } catch (const Error&) {
    return std::nullopt;
  }

  std::optional<Reply> ask(const Recorder& recorder, const Order& order, std::uint32_t server,
                           Request request) {
    request.set_term(order.term());
    return recorder.cut_from[server] > 0 ? std::nullopt : ask(servers_[server], std::move(request));
  }

  void learn(Server& server, Server& peer) {
    BlockSet lacking = peer.log->chosen();
    lacking.erase(server.log->chosen());
    if (lacking.empty() || peer.down > 0 || server.cut_from_peers > 0) return;
    const BlockIndex block = lacking.hull().from;
    ask(server, lesson(block, peer.log->read(block).value()));
  }

  void follow_the_store(Recorder& recorder) {
    if (broken_ != Broken::kAnOrderNeverGoesBack) {
      merge(recorder.memory.order, store_);
      const auto reply = ask(servers_[random_.below(kServers)], request_for(Request::RECALL, 0));
      if (Order noted; reply && noted.ParseFromString(reply->chunk().note())) merge(noted, store_);
    }
    std::set<std::uint32_t> absent;
    for (const Order::Feed& feed : store_.feeds()) absent.insert(feed.recorder());
    for (const Recorder& other : recorders_) {
      if (other.dead == 0 && other.cut_from_store == 0) absent.erase(other.id);
    }
    if (!absent.empty() && broken_ != Broken::kAnAbsentRecorderIsReplaced) {
      deal_again(store_, recorder.id, [](const FeedUrl&) { return true; }, absent, date());
    }
    recorder.memory.order = store_;
    if (!names(store_, recorder.id)) recorder.memory = {store_};
  }

  void look(Recorder& recorder) {
    Memory& memory = recorder.memory;
    if (memory.block >= aired()) return;
    const Heard own = memory.heard.contains(memory.block) ? Heard::kAll : Heard::kNothing;
    Request request = request_for(Request::LOOK, memory.block);
    recording::Bid bid;
    bid.set_recorder(recorder.id);
    bid.set_whole(own == Heard::kAll);
    bid.set_joined_late(lost_votes_ == LostVotes::kMayReturn &&
                        (memory.heard.empty() || memory.block < *memory.heard.begin()));
    if (memory.deference.may_bid()) *request.mutable_bid() = bid;
    recording::Look look(kVoters);
    const std::size_t first = random_.below(kVoters);
    for (std::size_t place = first; place < first + kVoters; ++place) {
      const auto reply = ask(recorder, memory.order,
                             memory.order.voters(static_cast<int>(place % kVoters)), request);
      if (reply && look.hear(*reply)) break;
    }
    const recording::Sighting& seen = look.sighting();
    const bool holds_back = memory.deference.holds_back(memory.block, bid, seen.outcome, date());
    if (seen.cursor || seen.chosen_until > memory.block + (memory.proposal ? 1 : 2)) {
      go_on(memory, seen.cursor.value_or(memory.cursor));
      memory.block = std::max(memory.block, seen.chosen_until - 2);
      return;
    }
    const Seconds since_its_end = now_ - (memory.block + 1) * kBlock;
    memory.ready_at = memory.ready_at.value_or(since_its_end);
    const Turn turn{memory.cursor.writer() == recorder.id, heard_of(memory.cursor), own};
    if (holds_back && broken_ != Broken::kAFlawedBlockDefers) return;
    if (since_its_end < turn.comes_at(*memory.ready_at)) return;
    Chunk chunk;
    chunk.mutable_cursor()->set_offset(random_.next());
    chunk.mutable_cursor()->set_writer(recorder.id);
    chunk.mutable_cursor()->set_blank(own == Heard::kNothing);
    const std::uint64_t beaten = memory.proposal ? memory.proposal->highest_ballot() : 0;
    memory.proposal.emplace(memory.block, kVoters, Proposal::ballot_after(beaten, random_.next()),
                            chunk, memory.deference.judge_old_logs(bid.joined_late(), date()));
    put_to_the_vote(recorder, memory.order);
  }

  static void go_on(Memory& memory, recording::Cursor cursor) {
    ++memory.block;
    memory.cursor = std::move(cursor);
    memory.ready_at.reset();
    memory.proposal.reset();
  }

  void put_to_the_vote(Recorder& recorder, const Order& order) {
    const std::size_t first = random_.below(kVoters);
    for (std::size_t place = first; place < first + kVoters; ++place) {
      recorder.memory.writing.emplace_back(
          [this, &recorder, order, voter = static_cast<int>(place % kVoters)] {
            Memory& memory = recorder.memory;
            Proposal& proposal = memory.proposal.value();
            const auto reply = ask(recorder, order, order.voters(voter), proposal.request());
            if (!proposal.hear(voter, proposal.request().kind(), reply.value_or(Reply()))) return;
            memory.writing.clear();
            if (proposal.state() == Proposal::State::kOpen) put_to_the_vote(recorder, order);
            if (proposal.state() == Proposal::State::kChosen) {
              go_on(memory, proposal.chunk().cursor());
            }
          });
    }
  }

  void call_roll(Recorder& recorder) {
    struct Round {
      Order order;
      Request call;
      std::array<Roll, 2> rolls;
    };
    Memory& memory = recorder.memory;
    const auto round =
        std::make_shared<Round>(Round{memory.order, request_for(Request::ROLL_CALL, memory.block)});
    round->call.mutable_chunk()->set_note(memory.order.SerializeAsString());
    for (Roll& roll : round->rolls) {
      for (const std::uint32_t voter : memory.order.voters()) {
        memory.stewarding.emplace_back([this, &recorder, &roll, round, voter] {
          roll.push_back(ask(recorder, round->order, voter, round->call));
        });
      }
    }
    for (int voter = 0; voter < memory.order.voters_size(); ++voter) {
      memory.stewarding.emplace_back([this, &recorder, round, voter] {
        auto [first, later] = round->rolls;
        const std::uint32_t server = round->order.voters(voter);
        if (broken_ == Broken::kASeatTakesBothWitnesses) {
          later[(voter + 1) % kVoters] = later[(voter + 2) % kVoters];
        }
        const LostVotes lost =
            broken_ == Broken::kLateDisksAreAwaited ? LostVotes::kGivenUp : lost_votes_;
        if (const auto seat = seat_for(voter, first, later, round->call.block(), lost)) {
          ask(recorder, round->order, server, *seat);
        }
        auto& absent_since = recorder.memory.absent_since;
        if (first[voter]) {
          absent_since.erase(server);
        } else if (now_ > absent_since.try_emplace(server, now_).first->second + 3 &&
                   recording::count_able(first) >= recording::majority_of(kVoters)) {
          replace(recorder, round->order, server);
        }
      });
    }
  }

  void replace(const Recorder& recorder, const Order& order, std::uint32_t absent) {
    for (std::uint32_t spare = 0; spare < kServers && recorder.cut_from_store == 0; ++spare) {
      if (std::ranges::count(order.voters(), spare) == 0 &&
          ask(recorder, order, spare, request_for(Request::UNSEAT, 0))) {
        hand_over_vote(store_, order, ServerId{absent}, ServerId{spare}, random_.next());
      }
    }
  }

  Random random_;
  std::uint64_t kinds_ = random_.next();  // of fault, a bit each
  Faults faults_;
  Broken broken_;
  Seconds now_ = 0;
  Seconds last_change_ = 0;
  std::multimap<Seconds, std::function<void()>> to_come_;
  Order store_;
  Order backup_;
  LostVotes lost_votes_ = LostVotes::kMayReturn;
  std::array<Server, kServers> servers_;
  std::array<Recorder, kRecorders> recorders_;
  std::uint32_t next_id_ = 0;
  std::map<BlockIndex, recording::Cursor> shown_;
  std::string breach_;
};

// Empty if no seed breaks a promise.
std::string first_breach(Faults faults, Broken broken) {
  const std::uint64_t seeds = faults == Faults::kAtOnce ? 250 : 50;
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    const std::string breach = Model(seed, faults, broken).run();
    if (!breach.empty()) return fmt::format("{}, with seed {}", breach, seed);
  }
  return "";
}

TEST(RecordingModel, OneFailureAtATimeLosesNoBlock) {
  EXPECT_EQ(first_breach(Faults::kOneAtATime, Broken::kNothing), "");
}

TEST(RecordingModel, RecordersThatCatchUpLoseNoBlockThatEitherHeard) {
  EXPECT_EQ(first_breach(Faults::kOutagesOfTheServers, Broken::kNothing), "");
}

TEST(RecordingModel, FailuresAtOnceChangeNoBlockAndItStillEnds) {
  EXPECT_EQ(first_breach(Faults::kAtOnce, Broken::kNothing), "");
}

struct Sabotage {
  Broken rule;
  Faults faults;
  const char* harm;
};
class EachRule : public testing::TestWithParam<int> {};
constexpr std::array kSabotages{
    Sabotage{Broken::kANewLogHasNoSeat, Faults::kAtOnce, "has changed"},
    Sabotage{Broken::kASeatTakesBothWitnesses, Faults::kAtOnce, "has changed"},
    Sabotage{Broken::kLateDisksAreAwaited, Faults::kAtOnce, "has changed"},
    Sabotage{Broken::kAnOldTermIsRefused, Faults::kAtOnce, "has changed"},
    Sabotage{Broken::kAnOrderNeverGoesBack, Faults::kOneAtATime, "never ends"},
    Sabotage{Broken::kAFlawedBlockDefers, Faults::kOutagesOfTheServers, "is lost"},
    Sabotage{Broken::kAnAbsentRecorderIsReplaced, Faults::kOneAtATime, "never ends"}};

TEST_P(EachRule, DoesHarmWhenItIsBroken) {
  const Sabotage& sabotage = kSabotages.at(GetParam());
  EXPECT_THAT(first_breach(sabotage.faults, sabotage.rule), testing::HasSubstr(sabotage.harm));
}
INSTANTIATE_TEST_SUITE_P(RecordingModel, EachRule, testing::Range(0, int{kSabotages.size()}));

}  // namespace
}  // namespace kvod::capture
