#include "service/store/member/member.h"

#include <spdlog/spdlog.h>

#include "base/os/durable.h"
#include "base/os/entropy.h"
#include "service/store/etcd/health.h"
#include "service/store/member/audit.h"
#include "service/store/member/barrier.h"
#include "service/store/member/etcd_process.h"
#include "service/store/member/log_copy.h"
#include "service/store/member/monitor.h"
#include "service/store/member/pulse.h"
#include "service/store/member/roll_call.h"

namespace kvod::store {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Phase = Standing::Phase;

constexpr Duration kPollWaiting = 50ms;
constexpr Duration kPollRunning = 200ms;
constexpr int kFailuresForDamage = 3;  // in a row, each within kHealthyLife of the start
constexpr Duration kHealthyLife = 60s;
constexpr int kFailuresIfStuck = 2;  // from its start; each takes long to find
constexpr Duration kPatienceIfStuck = 10s;
constexpr Duration kRestIfFull = 1s;
constexpr std::string_view kDiskIsFull = "its disk is full";

std::uint64_t draw_ticket() { return os::fresh_seed() | 1; }  // 0 stands for none

// Starts etcd when the rules in rejoin.h allow, and stops it when they ask.
class Guard {
 public:
  Guard(const StoreConfig& config, std::size_t self, const fs::path& folder,
        const std::stop_source& stop)
      : self_(self),
        address_(config.members[self]),
        stop_(stop.get_token()),
        folder_(folder, config, self),
        roll_call_(config, self, folder_, stop),
        config_(roll_call_.config()) {}

  void run() {
    while (!stop_.stop_requested()) {
      try {
        run_once();
      } catch (const std::exception& failure) {
        if (!disk_is_full()) throw;
        wait_for_room(failure);
      }
    }
  }

 private:
  void run_once() {
    if (etcd_ && etcd_->stop()) etcd_.reset();
    tail_ = read_log_tail(folder_.data());
    if (tail_.log.has_had_leader()) roll_call_.belong_to(tail_.log.cluster);
    standing_ = {.ticket = draw_ticket(),
                 .log = tail_.log,
                 .failing = damaged_ || etcd_ || failures_ >= kFailuresForDamage,
                 .seated = !found_no_seat_ && !folder_.has_moved(),
                 .seal = tail_.seal(),
                 .false_starts = false_starts_};
    const std::optional<Move> move = await_turn();
    if (!move || !prepare(*move)) return;
    spdlog::info("store: starting etcd: {}", move->reason);
    last_obstacle_.clear();
    rejoining_failed_ = false;
    failing_since_ = kNever;
    roll_call_.set_patience(patience());
    if (const int failures = supervise(*move)) {
      failures_ += failures;
    } else if (false_starts_ <= standing_.false_starts) {  // with a seal it would only resume
      failures_ = 0;
      data_is_new_ = false;
      if (!alone() && !damaged_ && !etcd_) leave_seal();
    }
  }

  // A guard that exited could not say why, and its member would pass for one that is lost. It
  // begins afresh as it would after an exit, since those failures say nothing against its data.
  void wait_for_room(const std::exception& failure) {
    spdlog::error("store: {}: {}", kDiskIsFull, failure.what());
    if (etcd_ && etcd_->stop()) etcd_.reset();
    standing_.invites = 0;
    enter(Phase::kStarting);
    report_waiting(kDiskIsFull);
    failures_ = 0;
    data_is_new_ = false;
    rest(stop_, kRestIfFull);
  }

  void enter(Phase phase) {
    standing_.phase = phase;
    roll_call_.announce(standing_);
  }

  void report_waiting(std::string_view reason) {
    roll_call_.announce(
        GuardReport{.data = damaged_ ? GuardReport::Data::kDamaged : GuardReport::Data::kUnchecked,
                    .waits_for = std::string(reason),
                    .log_entries = standing_.log.has_had_leader() ? standing_.log.end.index : 0});
  }

  bool is_at_its_address() const { return config_.members[self_] == address_; }

  bool disk_is_full() const { return folder_.room_bytes() < GuardReport::kRoomForALogFile; }

  // A member that is moved away exits, so that its supervisor starts it with the new cluster file.
  Roll call_roll() {
    const bool was_here = roll_call_.knows_its_store() && is_at_its_address();
    Roll roll = roll_call_.call();
    if (was_here && !is_at_its_address()) {
      throw Error("this member has been moved to {}", config_.members[self_].to_string());
    }
    return roll;
  }

  Move consider() {
    const Roll roll = call_roll();
    if (etcd_) return {.reason = "its last etcd has yet to end, as its disk hangs"};
    // Each try to rejoin makes the others change leader, so none is made that must fail.
    if (both_others_run(roll, self_) && disk_is_full()) return {.reason = kDiskIsFull};
    if (is_at_its_address()) return next_move(roll, self_, rejoining_failed_);
    return {.reason =
                "the store has this member at another address than the cluster file: "
                "mend the file, or move it with `kvod store replace`"};
  }

  std::optional<Move> await_turn() {
    if (alone()) {
      if (etcd_) return std::nullopt;
      return Move{Move::Kind::kLead, "it is the only member", standing_.log.cluster,
                  standing_.ticket};
    }
    std::string_view logged;
    do {
      if (etcd_ && !etcd_->running()) break;
      enter(Phase::kWaiting);
      const Move move = consider();
      if (move.kind == Move::Kind::kWait) {
        if (std::exchange(logged, move.reason) != move.reason) {
          spdlog::info("store: waiting: {}", move.reason);
          report_waiting(move.reason);
        }
        continue;
      }
      // Claim first and then look again, or a guard that was paused here would act on old news.
      enter(Phase::kStarting);
      if (consider() == move) return move;
      enter(Phase::kWaiting);
    } while (rest(stop_, kPollWaiting));
    return std::nullopt;
  }

  // Does all that `move` asks before etcd starts. Returns false if it is not to start after all.
  bool prepare(const Move& move) {
    report_waiting("it is catching up");
    const Time began = Clock::now();
    try {
      if (move.kind == Move::Kind::kRejoin) {
        rejoin();
      } else if (move.kind == Move::Kind::kResume) {
        redeem_seal(move.source);
      } else if (move.kind == Move::Kind::kCopy) {
        copy_longest_log(move);
        return false;
      } else if (discard_bad_data(move.kind, move.cluster)) {
        return move.cluster == 0;  // else it was chosen for a log that it no longer has
      }
      return true;
    } catch (const NoSeat&) {
      found_no_seat_ = true;
      return false;
    } catch (const Unanswered& failure) {
      rejoining_failed_ = move.kind == Move::Kind::kRejoin;
      failing_since_ = std::min(failing_since_, began);
      roll_call_.set_patience(patience());
      if (std::exchange(last_obstacle_, failure.what()) != failure.what()) {
        spdlog::info("store: cannot catch up yet: {}", last_obstacle_);
      }
      rest(stop_, kPollRunning);
      return false;
    }
  }

  void rejoin() {
    const Source leader = pass_barrier(config_, self_, patience(), stop_);
    found_no_seat_ = false;
    if (tail_.log.cluster == leader.log.cluster && tail_.member() != leader.seat) {
      folder_.set_data_aside("it is from before this member moved");
      damaged_ = false;
      failures_ = 0;
    } else {
      discard_bad_data(Move::Kind::kRejoin, leader.log.cluster);
    }
    try {
      LogCopy(config_, self_, folder_, leader, stop_).install();
    } catch (const BrokenLog&) {
      swap_leader(config_, self_, patience(),
                  stop_);  // so that the next try is with the other's log
      throw;
    }
    swap_leader(config_, self_, patience(), stop_);
    const Roll roll = call_roll();
    for (const std::size_t other : others(self_)) roll_call_.leave_seal(roll, other, "");
  }

  // No receipt may outlive the next start of etcd, or it would vouch for a disk that was rolled
  // back to this one. So a seal is left with one member only, and resuming uses it up. Rejoining
  // voids both others', and comparing logs needs both to have stopped, which forgets them.
  void leave_seal() {
    const Roll roll = call_roll();
    std::array witnesses = others(self_);
    // One that is stalled may soon stop, and forget.
    if (const auto first = probe_members(config_)[witnesses[0]].guard; first && first->stalled) {
      std::ranges::reverse(witnesses);
    }
    const auto* witness = std::ranges::find_if(witnesses, [&](std::size_t other) {
      return roll[other] && roll[other]->phase == Phase::kRunning;
    });
    if (witness == witnesses.end()) return;
    const LogTail tail = read_log_tail(folder_.data());
    if (tail.file.empty() || tail.log.end.index < last_commit_) return;  // changed under etcd
    os::sync(tail.file);
    try {
      roll_call_.leave_seal(roll, *witness, tail.seal());
    } catch (const Unanswered& failure) {
      spdlog::warn("store: nobody can vouch for this disk: {}", failure.what());
    }
  }

  void redeem_seal(std::size_t witness) {
    const Roll roll = call_roll();
    if (!roll[witness] || roll[witness]->receipts[self_].seal != standing_.seal) {
      throw Unanswered("member {} no longer vouches for this disk", witness);
    }
    roll_call_.leave_seal(roll, witness, "");
  }

  void copy_longest_log(const Move& move) {
    const auto unchanged_source = [&] {
      const std::optional<Standing> source = call_roll()[move.source];
      if (!source || source->ticket != move.partner) throw Unanswered("the longest log has gone");
      return Source{.member = move.source, .runs = false, .log = source->log};
    };
    const Source source = unchanged_source();
    discard_bad_data(move.kind, move.cluster);
    LogCopy copy(config_, self_, folder_, source, stop_);
    unchanged_source();  // or the files might be from two different disks
    copy.install();
  }

  // Returns whether there was any.
  bool discard_bad_data(Move::Kind kind, std::uint64_t cluster) {
    const RaftLog& log = standing_.log;
    if (log.cluster != 0 && log.cluster != cluster) {
      if (log.has_had_leader()) {
        throw Error(
            "{} is of another store than the one that is running; remove it to join this one",
            folder_.data().string());
      }
      folder_.set_data_aside("the store's first start was cut short");
      return true;
    }
    if (!standing_.failing) return false;
    if (damaged_) {
      if (kind != Move::Kind::kRejoin) return false;  // its log is sound, and is needed
      folder_.set_data_aside("its database differs from the others'");
      damaged_ = standing_.failing = false;
      standing_.log = {};
      return true;
    }
    // The data may be sound. Only past the barrier do both others hold all that it does.
    if (kind != Move::Kind::kRejoin || data_is_new_ || !fs::exists(folder_.data() / "member/wal")) {
      throw Error("etcd keeps failing, for the reason that it gives above");
    }
    folder_.set_data_aside("etcd keeps failing");
    failures_ = 0;
    data_is_new_ = true;
    return true;
  }

  // Returns once etcd has ended, with how many failures that counts as.
  int supervise(const Move& move) {
    const bool founds = move.kind != Move::Kind::kRejoin && move.cluster == 0;
    check_etcd_version();  // the package may have been upgraded since the guard started
    folder_.write_credentials();
    folder_.make_data_folders();
    roll_call_.announce(GuardReport{});
    const Time started = Clock::now();
    EtcdProcess& etcd =
        etcd_.emplace(config_, self_, folder_, founds ? std::optional(move.partner) : std::nullopt);
    // It may only be slow, so each try is given longer.
    Pulse pulse(config_, self_, folder_,
                kPatienceIfStuck * ((failures_ == 0 ? 1 : 2) + false_starts_));
    if (move.kind == Move::Kind::kLead) standing_.invites = move.partner;
    enter(Phase::kStarting);
    while (etcd.running() && !pulse.is_stuck() && !etcd_listens() && rest(stop_, kPollWaiting)) {
    }
    folder_.adopt_database();
    if (!tail_.log.has_had_leader()) roll_call_.belong_to(read_raft_log(folder_.data()).cluster);
    if (etcd.running() && !pulse.is_stuck()) {
      pulse.note_that_it_listens();
      enter(Phase::kRunning);
      watch(etcd, pulse);
    }
    roll_call_.announce(GuardReport{});
    roll_call_.announce_stall(false);
    standing_.invites = 0;
    enter(Phase::kStarting);
    if (pulse.has_applied()) false_starts_ = 0;
    int failures = etcd.failed() && Clock::now() - started < kHealthyLife ? 1 : 0;
    if (pulse.is_stuck()) {
      spdlog::error("store: etcd applies no writes; stopping it");
      failures = pulse.has_applied() ? 0 : kFailuresIfStuck;
    }
    if (etcd.stop()) etcd_.reset();
    return failures;
  }

  // A want of descriptors looks like a stall too, and may pass.
  void mend_credentials() const {
    try {
      folder_.write_credentials();
    } catch (const Error& failure) {
      if (disk_is_full()) throw;
      spdlog::debug("store: cannot mend etcd's credentials yet: {}", failure.what());
    }
  }

  // Returns when etcd has ended, or is to be stopped.
  void watch(EtcdProcess& etcd, const Pulse& pulse) {
    const Monitor monitor(self_, folder_, roll_call_, damaged_);
    while (etcd.running() && !pulse.is_stuck() && rest(stop_, kPollRunning)) {
      folder_.keep_level();
      if (alone()) continue;
      roll_call_.announce_stall(pulse.is_stalled());
      if (pulse.is_stalled()) mend_credentials();
      const Roll roll = call_roll();
      last_commit_ = std::max(last_commit_, monitor.last_commit());
      damaged_ |= monitor.found_damage();
      if (damaged_ && both_others_run(roll, self_)) return;
      // A member may claim its start and use up its seal while the roll is called, so look again.
      if (should_stand_down(roll, self_) && should_stand_down(call_roll(), self_)) {
        spdlog::warn("store: both other members have stopped; stopping too, to compare logs");
        if (!pulse.has_applied()) ++false_starts_;
        return;
      }
      if (pulse.is_idle() && another_pair_could_start(roll, self_)) {
        spdlog::warn("store: no write has been applied; stopping, so that another pair may start");
        ++false_starts_;
        return;
      }
    }
  }

  bool etcd_listens() {
    try {
      Connection(config_, peer_address(config_.members[self_]), stop_).get("/version", 1s);
      return true;
    } catch (const Unanswered&) {
      return false;
    }
  }

  // Catching up takes a dozen requests, and begins again if any one is late.
  Duration patience() const {
    const Time now = Clock::now();
    return patience_after(now - std::min(failing_since_, now));
  }

  bool alone() const { return config_.members.size() == 1; }

  std::size_t self_;
  Address address_;  // as the cluster file has it
  std::stop_token stop_;
  MemberFolder folder_;
  RollCall roll_call_;
  const StoreConfig& config_;
  std::optional<EtcdProcess> etcd_;  // between runs, only one that was killed and has yet to end
  LogTail tail_;                     // before etcd started
  Standing standing_;
  std::uint64_t last_commit_ = 0;
  std::string last_obstacle_;    // logged once
  Time failing_since_ = kNever;  // the first of the tries in a row to catch up that failed
  bool found_no_seat_ = false;
  bool rejoining_failed_ = false;
  int failures_ = 0;
  int false_starts_ = 0;
  bool damaged_ = false;      // an audit found its database so
  bool data_is_new_ = false;  // so that damage is not why etcd fails
};

}  // namespace

void run_member(const StoreConfig& config, std::size_t index, const fs::path& folder,
                const std::stop_token& stop) {
  const std::size_t members = config.members.size();
  if (members != kMembers && members != 1) {
    throw UsageError("a store has three members, or one for a trial, not {}", members);
  }
  ensure(index < members, "the member is one of the store's");
  check_etcd_version();
  std::stop_source asked;
  const std::stop_callback pass_on(stop, [&] { asked.request_stop(); });
  Guard(config, index, folder, asked).run();
}

}  // namespace kvod::store
