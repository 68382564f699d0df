// One programme is recorded while servers, disks, recorders and the store fail. The takes, with
// their stewards, panels, trails and cutters, and the servers' logs and learners, are the real
// ones. The model is their network, clock, disks and store, and follows the order as a Recorder
// does.

#include <fmt/format.h>

#include "film/capture/duty.h"
#include "film/capture/splicer.h"
#include "film/capture/take.h"
#include "film/capture/test_feed.h"
#include "film/recording/learner.h"
#include "film/recording/test_voter.h"

namespace kvod::capture::test {
namespace {

using recording::Chunk;
using recording::Reply;
using recording::Request;
using recording::request_for;

constexpr Seconds kStep = 0.02;
constexpr BlockIndex kBlocks = 240;
constexpr int kGroup = 12;
constexpr Seconds kBlock = 0.48;  // a group
constexpr Seconds kLength = kBlocks * kBlock;
constexpr std::uint32_t kServers = 4;
constexpr std::uint32_t kRecorders = 3;
constexpr std::size_t kVoters = 3;
constexpr Seconds kAwaitDisks = 120;  // as docs/recording.md promises

enum class Faults : std::uint8_t {
  kOneAtATime,
  kOutagesOfTheServers,  // each while one recorder loses much of its feed
  kTanglesOfTheNetwork,  // one at a time, so that most leave some majority
  kAtOnceButNoDiskIsLost,
  kAtOnce,
};
// The rule that a run breaks on purpose, by what it does to the messages or the order.
enum class Broken : std::uint8_t {
  kNothing,
  kANewLogHasNoSeat,
  kASeatTakesBothWitnesses,
  kLateDisksAreAwaited,
  kAnOldTermIsRefused,
  kAnOrderNeverGoesBack,
  kAFlawedBlockDefers,
  kAnAbsentRecorderIsReplaced,
  kAGapIsMended,
  kEachHolderIsAwaited,
  kABacklogIsSpooled,
  kASpoolHasALabel,
  kAServerFetchesWhatItMissed,
};

// Its pictures, and no sound, which would take most of the time.
struct Programme {
  Programme() {
    Ear ear(make_feed(kGroup, steady_clock, {.pictures = (kBlocks + 2) * kGroup}));
    std::ranges::copy_if(ear.unheard(), std::back_inserter(pictures),
                         [](const FeedPacket& one) { return one.coded && !one.sound_track; });
    ear.hear_until(to_date(kBegins + 3));
    Format& format = *order.mutable_format();
    format = ear.cutter.survey(to_date(kBegins), kStreamKbps).value();
    format.clear_audio_tracks();
    format.clear_audio_sources();
    order.set_id(1);
    order.set_key(std::string(sizeof(Key), 'k'));
    order.set_stream_kbps(kStreamKbps);
    order.set_from_ms(format.live_since_ms());
    order.set_until_ms(format.live_since_ms() + std::lround(1000 * (kLength - kBlock / 2)));
    for (const std::uint32_t recorder : {0, 1}) {
      Order::Feed& feed = *order.add_feeds();
      feed.set_recorder(recorder);
      feed.set_url("udp://239.1.1.1:5000");
    }
    for (std::uint32_t voter = 0; voter < kVoters; ++voter) order.add_voters(voter);
  }

  std::vector<FeedPacket> pictures;
  Order order;
};

const Programme& the_programme() {
  static const Programme programme;
  return programme;
}

class Model {
 public:
  Model(std::uint64_t seed, Faults faults, Broken broken)
      : random_(seed), faults_(faults), broken_(broken) {
    for (std::uint32_t number = 0; number < kServers; ++number) {
      servers_[number].id = ServerId{number};
      servers_[number].restart();
      if (number < kVoters) servers_[number].boot_as_a_first_voter();
      addresses_[ServerId{number}] = {};
      task_.sources.push_back(ServerId{number});
    }
    for (Recorder& recorder : recorders_) recorder.id = next_id_++;
    if (faults == Faults::kOutagesOfTheServers && random_.chance(0.5)) recorders_[1].path = 4;
  }

  // The first promise that was broken, if any.
  std::string run() {
    while (breach_.empty() && (now_ < kLength || !to_come_.empty())) {
      const bool is_due =
          are_at_once() ? random_.chance(kStep / 2) : random_.chance(kStep) && is_calm();
      if (is_due && now_ > 0 && now_ < kLength) begin_a_fault();
      take_step();
    }
    settle();
    require(are_at_once() || is_whole(), "the recording never ends");
    if (!finished_) {
      give_up_what_no_disk_has(Date::min());
      store_.set_disks_gone_ms(ms_of(moment().date));
      settle();
    }
    require(finished_.has_value(), "the recording never ends");
    if (breach_.empty() && faults_ != Faults::kAtOnce) check_the_film();
    return breach_;
  }

 private:
  struct Server : recording::Server {
    void restart() {
      boot();
      bids = {};
      shunned.clear();
      learner.emplace(id, shunned);
    }

    ServerId id{};
    recording::Bids bids;
    recording::Learner::Shunned shunned;
    std::optional<recording::Learner> learner;
    bool is_learning = false;
    std::optional<Bytes> unmounted;
    // How many faults have this effect at present.
    int down = 0;
    int full = 0;
    int cut_from_peers = 0;
  };
  // What a recorder forgets when it dies.
  struct Memory {
    std::optional<Order> order;
    std::unique_ptr<Take> take;
    Time deadline;
    std::vector<recording::Answer> answers;
    std::map<Seconds, std::size_t> able_voters;  // by the time of the roll call
    std::optional<Seconds> majority_at;          // empty once its wait for disks has run out
    std::optional<Date> listening_since;
    std::vector<std::size_t> socket;  // the numbers of the pictures in it
    std::optional<std::size_t> last_read;
    int read_in_a_row = 0;
    bool is_silent = true;
    std::deque<FeedPacket> read;
  };
  struct Recorder {
    std::uint32_t id = 0;
    Seconds path = 0;        // from the sender
    std::size_t passed = 0;  // of the pictures, heard or not
    Memory memory;
    std::deque<FeedPacket> spool;
    std::optional<std::deque<FeedPacket>> unmounted;
    int dead = 0;
    int paused = 0;
    int deaf = 0;
    int cut_from_store = 0;
    std::array<int, kServers> cut_from{};
  };
  struct Shown {
    std::size_t digest = 0;
    Cursor cursor;
    bool is_given_up = false;  // so it may be cut once more
  };

  Moment moment() const { return {Time(to_duration(now_ + 10)), to_date(kBegins + now_)}; }
  BlockIndex aired() const {
    return std::clamp(static_cast<BlockIndex>(now_ / kBlock), 0, kBlocks);
  }
  bool are_at_once() const { return faults_ >= Faults::kTanglesOfTheNetwork; }
  void require(bool holds, const std::string& otherwise) {
    if (holds || !breach_.empty()) return;
    breach_ = otherwise;
    for (const Recorder& recorder : recorders_) {
      if (!recorder.memory.take) continue;
      const TakeReport& report = recorder.memory.take->report();
      breach_ += fmt::format("; recorder:{} is at block {} [{}]", recorder.id,
                             report.counted.blocks, fmt::join(report.unable_voters, "; "));
    }
  }
  std::ptrdiff_t copies_of(BlockIndex block) const {
    return std::ranges::count_if(servers_, [&](const Server& one) { return one.log->has(block); });
  }
  bool is_whole() const { return copies_of(kBlocks - 1) > 1; }

  // A disk that is only late still has its blocks.
  void give_up_what_no_disk_has(Date aired_since) {
    std::deque<recording::Server> late;
    for (const Server& server : servers_) {
      if (server.unmounted) late.emplace_back(recording::Disk{*server.unmounted}).boot();
    }
    const Timeline timeline = timeline_of(store_);
    for (auto& [block, shown] : shown_) {
      const auto has_it = [&](const recording::Server& one) { return one.log->has(block); };
      shown.is_given_up |= air_date(timeline, timeline.first_frame(block)) >= aired_since &&
                           copies_of(block) == 0 && std::ranges::none_of(late, has_it);
    }
  }

  // A recorder that has lacked a majority for so long may cut again what it has run through.
  void end_the_wait_for_disks(Memory& memory) {
    const Seconds waited = now_ - memory.majority_at.value_or(now_);
    if (faults_ != Faults::kAtOnce || waited <= kAwaitDisks) return;
    memory.majority_at.reset();
    give_up_what_no_disk_has(memory.take->report().began);
  }

  void check_the_film() {
    const auto has_all = [&](std::uint32_t voter) {
      return servers_[voter].log->chosen().size() == kBlocks;
    };
    const auto have_all = [&] {
      return are_at_once() || std::ranges::all_of(store_.voters(), has_all);
    };
    // The slowest learner fetches five blocks a second.
    for (const Seconds end = now_ + kLength; now_ < end && !have_all();) take_step();
    require(have_all(), "a voter lacks a block");
    for (BlockIndex block = 0; block < kBlocks; ++block) {
      const Cursor& taken = finished_->at(block);
      const auto last =
          static_cast<std::uint64_t>(the_programme().pictures[(block + 1) * kGroup - 1].coded->pts);
      const bool has_its_pictures = taken.pictures_size() == kGroup && taken.last_pts() == last;
      require(has_its_pictures || (are_at_once() && !heard_.contains(block)),
              fmt::format("a block is lost: {}", block));
      require(copies_of(block) > 1, "a block has one copy");
      require(are_at_once() || !shown_[block].cursor.blank(),
              fmt::format("the live edition has a gap: {}", block));
    }
  }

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

  // Until nothing has moved for longer than any of a recorder's waits.
  void settle() {
    constexpr Seconds kLongestWait = 130;
    std::size_t shown = 0;
    do {
      shown = shown_.size();
      for (const Seconds end = now_ + kLongestWait; now_ < end && !finished_ && breach_.empty();) {
        take_step();
      }
    } while (shown_.size() > shown);
  }

  void take_step() {
    now_ += kStep;
    while (!to_come_.empty() && to_come_.begin()->first <= now_) {
      to_come_.extract(to_come_.begin()).mapped()();
      last_change_ = now_;
    }
    while (!on_the_wire_.empty() && on_the_wire_.begin()->first <= now_) {
      on_the_wire_.extract(on_the_wire_.begin()).mapped()();
    }
    const std::vector<FeedPacket>& pictures = the_programme().pictures;
    for (Recorder& recorder : recorders_) {
      const Date sent = after(moment().date, -recorder.path);
      for (; recorder.passed < pictures.size() && pictures[recorder.passed].arrival <= sent;
           ++recorder.passed) {
        if (recorder.memory.listening_since && recorder.deaf == 0) {
          recorder.memory.socket.push_back(recorder.passed);
        }
      }
    }
    for (Server& server : servers_) learn(server);
    for (Recorder& recorder : recorders_) {
      if (recorder.dead > 0 || recorder.paused > 0) continue;
      const bool is_due = now_ < 0 || random_.chance(4 * kStep);
      if (recorder.cut_from_store == 0 && is_due) follow_the_store(recorder);
      if (recorder.memory.listening_since) listen(recorder);
      if (recorder.memory.take) drive(recorder);
    }
  }

  void hold(int& count, Seconds length) {
    ++count;
    to_come_.emplace(now_ + length, [&count] { --count; });
  }
  void kill(Server& server, Seconds length) {
    server.restart();
    hold(server.down, length);
  }
  void kill(Recorder& recorder, Seconds length) {
    recorder.memory = {};
    if (broken_ == Broken::kABacklogIsSpooled) recorder.spool.clear();
    if (!recorder.spool.empty()) {
      recorder.spool.push_back({.arrival = recorder.spool.back().arrival});
    }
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

  // It is restarted once its disk is mounted, which hides what it has spooled meanwhile.
  void mount_late(Recorder& recorder, Seconds length) {
    if (recorder.unmounted) return;
    kill(recorder, kStep);
    recorder.unmounted = std::exchange(recorder.spool, {});
    to_come_.emplace(now_ + length, [this, &recorder] {
      kill(recorder, kStep);
      recorder.spool = std::exchange(recorder.unmounted, std::nullopt).value();
    });
  }

  void begin_a_fault() {
    const std::uint32_t number = random_.below(kServers);
    Server& server = servers_[number];
    Recorder& recorder = recorders_[random_.below(kRecorders)];
    const Seconds length = random_.between(0.1, random_.chance(0.3) ? 20 : 4);
    if (faults_ == Faults::kTanglesOfTheNetwork) {
      if (to_come_.empty()) tangle_the_network(length + 20);
      return;
    }
    if (faults_ == Faults::kOutagesOfTheServers) {
      for (Server& each : servers_) kill(each, length);
      for (int dropout = 0; dropout < 4; ++dropout) {
        to_come_.emplace(now_ + random_.between(0, length), [&] { hold(recorder.deaf, 3); });
      }
      return;
    }
    std::vector<std::function<void()>> faults{[&] { kill(server, length); },
                                              [&] { hold(server.full, length); },
                                              [&] { mount_late(server, length); },
                                              [&] { kill(recorder, length); },
                                              [&] { hold(recorder.paused, length); },
                                              [&] { hold(recorder.deaf, length); },
                                              [&] { hold(recorder.cut_from[number], 2 * length); },
                                              [&] { hold(recorder.cut_from_store, 2 * length); },
                                              [&] { store_ = the_programme().order; },
                                              [&] { mount_late(recorder, 2 * length); }};
    if (faults_ != Faults::kAtOnceButNoDiskIsLost) {
      faults.emplace_back([&] { swap_disk(server, {}, length); });
      faults.emplace_back([&] {
        kill(recorder, length);
        recorder.id = next_id_++;
        recorder.spool.clear();
        if (recorder.unmounted) recorder.unmounted->clear();
      });
    }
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
      faults.emplace_back([&] { tangle_the_network(length + 20); });
    }
    // With every kind at once, most runs would soon be waiting for the operator, and try nothing.
    const std::size_t kind = random_.below(faults.size());
    if (are_at_once() && (kinds_ >> kind & 1) == 0) return;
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

  // Each recorder loses one server throughout, and others by turns. Disks are late meanwhile.
  void tangle_the_network(Seconds length) {
    const Seconds apart = std::min(length, random_.between(0, 2 * length));
    for (Server& server : servers_) hold(server.cut_from_peers, apart);
    for (Recorder& recorder : recorders_) {
      if (random_.chance(0.5)) hold(recorder.cut_from_store, length);
      hold(recorder.cut_from[random_.below(kVoters)], length);
      for (Seconds at = random_.between(0, 20); at < length; at += random_.between(2, 8)) {
        to_come_.emplace(now_ + at, [this, &recorder] {
          hold(recorder.cut_from[random_.below(kServers)], random_.between(1, 8));
        });
      }
    }
    to_come_.emplace(now_ + random_.between(0, length), [this] {
      mount_late(servers_[random_.below(kVoters)], random_.between(1, 20));
    });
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
    if (broken_ == Broken::kAFlawedBlockDefers) request.clear_bid();
    if (broken_ == Broken::kAGapIsMended && request.kind() == Request::MEND) {
      request.set_block(kBlocks);
    }
    const bool was_chosen = server.log->has(request.block());
    Reply reply = server.log->answer(request);
    if (request.has_bid()) server.bids.answer(request, moment().time, reply);
    if (!was_chosen && server.log->has(request.block())) show(server, request.block());
    return reply;
  } catch (const Error&) {
    return std::nullopt;
  }

  void show(Server& server, BlockIndex block) {
    const Chunk chunk = server.log->read(block).value();
    const Shown shown{std::hash<std::string>()(chunk.play().datagrams()), chunk.cursor()};
    if (!shown_.contains(block) || shown_[block].is_given_up) shown_[block] = shown;
    require(shown_[block].digest == shown.digest,
            fmt::format("a block that was shown has changed: {}", block));
  }

  // A server that is down refuses at once, and one that is cut off says nothing.
  void send(Recorder& recorder, const recording::Call& call) {
    const auto transit = [this] { return random_.between(0, random_.chance(0.02) ? 0.3 : kStep); };
    const Seconds sent = now_;
    on_the_wire_.emplace(now_ + transit(), [=, this, &recorder] {
      const bool is_cut = recorder.cut_from[raw(call.server)] > 0;
      recording::Answer answer{call.number};
      if (!is_cut) answer.reply = ask(servers_[raw(call.server)], *call.request);
      if (broken_ == Broken::kASeatTakesBothWitnesses && !answer.reply &&
          call.request->kind() == Request::ROLL_CALL) {
        answer.reply.emplace().set_votes_from(0);
      }
      if (call.request->kind() == Request::ROLL_CALL && answer.reply &&
          answer.reply->verdict() == Reply::GRANTED &&
          ++recorder.memory.able_voters[sent] > kVoters / 2) {
        recorder.memory.majority_at = sent;
      }
      const Seconds wait = is_cut ? to_seconds(recording::kVotersPatience) : transit() - kStep;
      on_the_wire_.emplace(now_ + wait,
                           [&recorder, answer] { recorder.memory.answers.push_back(answer); });
    });
  }

  void learn(Server& server) {
    const auto [time, date] = moment();
    if (server.down > 0 || broken_ == Broken::kAServerFetchesWhatItMissed) return;
    if (server.is_learning ? !random_.chance(learners_pace_) : time < server.learner->deadline()) {
      return;
    }
    // A fetch that finds nothing is quick.
    while (const auto question = server.learner->advance(time, date, task_, *server.log)) {
      const bool is_own = question->server == server.id;
      const bool is_cut = server.cut_from_peers > 0 && !is_own;
      server.learner->hear(
          time, is_cut ? std::nullopt : ask(servers_[raw(question->server)], question->request));
      server.is_learning = is_own;
      if (is_own) return;
    }
    server.is_learning = false;
  }

  // As a Listener does. What has waited in the socket is dated when it is read.
  void listen(Recorder& recorder) {
    Memory& memory = recorder.memory;
    const auto keep = [&](FeedPacket packet) {
      packet.arrival = moment().date;
      packet.reception.listening_since = *memory.listening_since;
      recorder.spool.push_back(memory.read.emplace_back(std::move(packet)));
    };
    const std::vector<FeedPacket>& pictures = the_programme().pictures;
    for (const std::size_t number : std::exchange(memory.socket, {})) {
      FeedPacket picture = pictures[number];
      const bool follows = memory.last_read == number - 1;
      if (memory.last_read && !follows) picture.loss = Loss::kBefore;
      memory.read_in_a_row = follows ? memory.read_in_a_row + 1 : 1;
      if (number % kGroup == kGroup - 1 && memory.read_in_a_row >= kGroup && !recorder.unmounted) {
        heard_.insert(static_cast<BlockIndex>(number / kGroup));
      }
      memory.last_read = number;
      memory.is_silent = false;
      keep(std::move(picture));
    }
    if (!memory.is_silent &&
        moment().date >
            after(pictures[*memory.last_read].arrival, recorder.path) + FeedReader::kSilence) {
      memory.is_silent = true;
      keep({});
    }
  }

  // As a TakeDriver does.
  void drive(Recorder& recorder) {
    constexpr std::chrono::seconds kLeadIn{10};
    Memory& memory = recorder.memory;
    Take& take = *memory.take;
    const Moment now = moment();
    end_the_wait_for_disks(memory);
    for (const recording::Answer& answer : std::exchange(memory.answers, {})) {
      take.hear(now.time, answer);
      memory.deadline = now.time;
    }
    while (memory.deadline <= now.time) {
      if (take.takes_feed()) {
        for (FeedPacket& packet : std::exchange(memory.read, {})) take.hear(std::move(packet));
        const bool is_needed = take.needs_the_feed(now.date);
        if (is_needed != memory.listening_since.has_value()) {
          memory.listening_since = is_needed ? std::optional(now.date) : std::nullopt;
        }
        take.set_listening(is_needed);
      }
      const Take::Wants wants = take.advance(now);
      for (const recording::Call& call : wants.calls) send(recorder, call);
      while (wants.stored_until && !recorder.spool.empty() &&
             recorder.spool.front().arrival < *wants.stored_until - kLeadIn) {
        recorder.spool.pop_front();
      }
      if (wants.replacement) replace(recorder, *wants.replacement);
      memory.deadline = wants.deadline;
    }
  }

  void replace(const Recorder& recorder, const Steward::Absentee& absentee) {
    Request unseat = request_for(Request::UNSEAT, 0);
    unseat.set_term(absentee.order.term());
    for (std::uint32_t spare = 0; spare < kServers && recorder.cut_from_store == 0; ++spare) {
      if (std::ranges::count(absentee.order.voters(), spare) == 0 &&
          recorder.cut_from[spare] == 0 && ask(servers_[spare], unseat)) {
        hand_over_vote(store_, absentee.order, absentee.voter, ServerId{spare}, random_.next());
      }
    }
  }

  void recall_the_order(const Memory& memory) {
    if (memory.order) merge(*memory.order, store_);
    const auto reply = ask(servers_[random_.below(kServers)], request_for(Request::RECALL, 0));
    if (Order noted; reply && noted.ParseFromString(reply->chunk().note())) merge(noted, store_);
  }

  void follow_the_store(Recorder& recorder) {
    Memory& memory = recorder.memory;
    const Moment now = moment();
    if (broken_ != Broken::kAnOrderNeverGoesBack) recall_the_order(memory);
    std::set<std::uint32_t> absent = holders_of(store_);
    for (const Recorder& other : recorders_) {
      if (other.dead == 0 && other.cut_from_store == 0) absent.erase(other.id);
    }
    TakeReport::Figures figures =
        memory.take
            ? memory.take->report().figures_at(now.date)
            : TakeReport::Figures{.may_hold_more = !memory.order && !recorder.spool.empty()};
    if (memory.take && broken_ != Broken::kASpoolHasALabel && !recorder.unmounted) {
      figures.account.spool = 1;
    }
    note_account(store_, recorder.id, figures.account);
    if (!absent.empty() && broken_ != Broken::kAnAbsentRecorderIsReplaced) {
      deal_again(store_, recorder.id, [](const FeedUrl&) { return true; }, absent, now.date);
    }
    if (stage_of(store_, now.date) == Stage::kFinishing) store_.set_stopped(true);
    if (figures.is_whole && !finished_ &&
        (awaited_holders(store_, absent).empty() || broken_ == Broken::kEachHolderIsAwaited)) {
      finish();
    }

    Order order = memory.order.emplace(store_);
    if (broken_ == Broken::kLateDisksAreAwaited) order.set_disks_gone_ms(2 * order.until_ms());
    if (!needs_a_take(order, recorder.id, now.date, figures.may_hold_more)) {
      memory = {.order = store_};
    } else if (memory.take) {
      memory.take->amend(order, addresses_);
    } else {
      memory.take = std::make_unique<Take>(now, recorder.id, order, addresses_, random_.next());
      memory.majority_at = now_;
      for (const FeedPacket& packet : recorder.spool) memory.take->hear(packet);
    }
  }

  // As a Replay does, at the first moment that it may: the chunks of any server, and the voters'
  // mends.
  void finish() {
    const auto is_away = [](const Server& one) { return one.down > 0 || one.unmounted; };
    if (std::ranges::any_of(servers_, is_away)) return;
    const auto look = [&](BlockIndex block) {
      recording::Versions found;
      for (Server& server : servers_) {
        const Reply reply = server.log->answer(request_for(Request::LOOK, block));
        if (reply.verdict() == Reply::CHOSEN) found.live = reply.chunk().cursor();
        if (reply.has_mend() && std::ranges::count(store_.voters(), raw(server.id)) > 0 &&
            (!found.mend || has_more(reply.mend().cursor(), *found.mend))) {
          found.mend = reply.mend().cursor();
        }
      }
      return found;
    };
    Splicer splicer(kBlocks, look);
    finished_.emplace();
    for (BlockIndex block = 0; block < kBlocks; ++block) {
      const recording::Versions found = look(block);
      const bool takes_the_mend = found.is_mended() && splicer.takes_the_mend(block);
      finished_->push_back((takes_the_mend ? found.mend : found.live).value_or(Cursor()));
    }
  }

  Random random_;
  std::uint64_t kinds_ = random_.next();  // of fault, a bit each
  Faults faults_;
  Broken broken_;
  Seconds now_ = -2;
  Seconds last_change_ = 0;
  std::multimap<Seconds, std::function<void()>> to_come_;
  std::multimap<Seconds, std::function<void()>> on_the_wire_;
  Order store_ = the_programme().order;
  ServerAddresses addresses_;
  recording::Learner::Task task_{timeline_of(store_)};
  std::array<Server, kServers> servers_;
  std::array<Recorder, kRecorders> recorders_;
  std::uint32_t next_id_ = 0;
  double learners_pace_ = random_.between(0.1, 1);  // chunks in a step
  std::set<BlockIndex> heard_;                      // whole, by some recorder
  std::map<BlockIndex, Shown> shown_;
  std::optional<std::vector<Cursor>> finished_;
  std::string breach_;
};

constexpr int kSeedsInAShare = 25;

// Empty if no seed breaks a promise.
std::string first_breach(Faults faults, Broken broken, int first_share, int shares = 1) {
  for (int seed = first_share * kSeedsInAShare + 1; seed <= (first_share + shares) * kSeedsInAShare;
       ++seed) {
    const std::string breach = Model(seed, faults, broken).run();
    if (!breach.empty()) return fmt::format("{}, with seed {}", breach, seed);
  }
  return "";
}

// Short enough for the sanitizers.
TEST(RecordingModel, OneRunOfEachKindKeepsItsPromises) {
  for (const Faults faults : {Faults::kOneAtATime, Faults::kOutagesOfTheServers, Faults::kAtOnce}) {
    EXPECT_EQ(Model(1, faults, Broken::kNothing).run(), "");
  }
}

class InTurn : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(RecordingModel, InTurn, testing::Range(0, 2));

TEST_P(InTurn, OneFailureAtATimeLosesNoPicture) {
  EXPECT_EQ(first_breach(Faults::kOneAtATime, Broken::kNothing, GetParam()), "");
}

TEST_P(InTurn, RecordersThatCatchUpLoseNoPictureThatEitherHeard) {
  EXPECT_EQ(first_breach(Faults::kOutagesOfTheServers, Broken::kNothing, GetParam()), "");
}

TEST_P(InTurn, FailuresAtOnceLoseNoBlockThatWasHeardWhileTheDisksLast) {
  EXPECT_EQ(first_breach(Faults::kAtOnceButNoDiskIsLost, Broken::kNothing, GetParam()), "");
}

TEST_P(InTurn, TanglesOfTheNetworkChangeNoBlockAndLoseNoneThatWasHeard) {
  EXPECT_EQ(first_breach(Faults::kTanglesOfTheNetwork, Broken::kNothing, GetParam()), "");
}

class AtOnce : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(RecordingModel, AtOnce, testing::Range(0, 10));

TEST_P(AtOnce, FailuresChangeNoBlockAndItStillEnds) {
  EXPECT_EQ(first_breach(Faults::kAtOnce, Broken::kNothing, GetParam()), "");
}

struct Sabotage {
  Broken rule;
  Faults faults;
  const char* harm;
};
class EachRule : public testing::TestWithParam<int> {};
constexpr std::array kSabotages{
    Sabotage{Broken::kANewLogHasNoSeat, Faults::kAtOnce, "has changed"},
    Sabotage{Broken::kASeatTakesBothWitnesses, Faults::kTanglesOfTheNetwork, "has changed"},
    Sabotage{Broken::kLateDisksAreAwaited, Faults::kAtOnce, "has changed"},
    Sabotage{Broken::kAnOldTermIsRefused, Faults::kTanglesOfTheNetwork, "has changed"},
    Sabotage{Broken::kAnOrderNeverGoesBack, Faults::kAtOnce, "never ends"},
    Sabotage{Broken::kAFlawedBlockDefers, Faults::kOutagesOfTheServers, "has a gap"},
    Sabotage{Broken::kAnAbsentRecorderIsReplaced, Faults::kOneAtATime, "never ends|is lost"},
    Sabotage{Broken::kAGapIsMended, Faults::kAtOnceButNoDiskIsLost, "is lost"},
    Sabotage{Broken::kEachHolderIsAwaited, Faults::kAtOnceButNoDiskIsLost, "is lost"},
    Sabotage{Broken::kABacklogIsSpooled, Faults::kAtOnceButNoDiskIsLost, "is lost"},
    Sabotage{Broken::kASpoolHasALabel, Faults::kAtOnceButNoDiskIsLost, "is lost"},
    Sabotage{Broken::kAServerFetchesWhatItMissed, Faults::kOneAtATime, "lacks a block"}};

TEST_P(EachRule, DoesHarmWhenItIsBroken) {
  const Sabotage& sabotage = kSabotages.at(GetParam());
  EXPECT_THAT(first_breach(sabotage.faults, sabotage.rule, 0, 10),
              testing::ContainsRegex(sabotage.harm));
}
INSTANTIATE_TEST_SUITE_P(RecordingModel, EachRule, testing::Range(0, int{kSabotages.size()}));

}  // namespace
}  // namespace kvod::capture::test
