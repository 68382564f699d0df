#include "service/store/member/member.h"

#include <spdlog/spdlog.h>

#include "base/os/entropy.h"
#include "service/store/member/barrier.h"
#include "service/store/member/etcd_process.h"
#include "service/store/member/log_copy.h"
#include "service/store/member/monitor.h"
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

std::uint64_t draw_ticket() { return os::fresh_seed() | 1; }  // 0 stands for none

// Starts etcd when the rules in rejoin.h allow, and stops it when they ask.
class Guard {
 public:
  Guard(const StoreConfig& config, std::size_t self, const fs::path& folder, std::stop_token stop)
      : config_(config),
        self_(self),
        stop_(std::move(stop)),
        folder_(folder, config, self),
        roll_call_(config, self, folder_, stop_) {}

  void run() {
    while (!stop_.stop_requested()) {
      standing_ = {.ticket = draw_ticket(),
                   .log = read_raft_log(folder_.data()),
                   .failing = damaged_ || failures_ >= kFailuresForDamage};
      const std::optional<Move> move = await_turn();
      if (!move || !prepare(*move)) continue;
      spdlog::info("store: starting etcd: {}", move->reason);
      const Time started = Clock::now();
      if (supervise(*move) && Clock::now() - started < kHealthyLife) {
        ++failures_;
      } else {
        failures_ = 0;
        data_is_new_ = false;
      }
    }
  }

 private:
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

  std::optional<Move> await_turn() {
    if (alone()) {
      return Move{Move::Kind::kLead, "it is the only member", standing_.log.cluster,
                  standing_.ticket};
    }
    std::string_view logged;
    do {
      enter(Phase::kWaiting);
      const Move move = next_move(roll_call_.call(), self_);
      if (move.kind == Move::Kind::kWait) {
        if (std::exchange(logged, move.reason) != move.reason) {
          spdlog::info("store: waiting: {}", move.reason);
          report_waiting(move.reason);
        }
        continue;
      }
      // Claim first and then look again, or a guard that was paused here would act on old news.
      enter(Phase::kStarting);
      if (next_move(roll_call_.call(), self_) == move) return move;
      enter(Phase::kWaiting);
    } while (rest(stop_, kPollWaiting));
    return std::nullopt;
  }

  // Does all that `move` asks before etcd starts. Returns false if it is not to start after all.
  bool prepare(const Move& move) {
    report_waiting("it is catching up");
    try {
      if (move.kind == Move::Kind::kRejoin) {
        rejoin();
      } else if (move.kind == Move::Kind::kCopy) {
        copy_longest_log(move);
        return false;
      } else if (discard_bad_data(move.kind, move.cluster)) {
        return move.cluster == 0;  // else it was chosen for a log that it no longer has
      }
      return true;
    } catch (const Unanswered& failure) {
      spdlog::info("store: cannot catch up yet: {}", failure.what());
      rest(stop_, kPollRunning);
      return false;
    }
  }

  void rejoin() {
    const Source leader = pass_barrier(config_, self_, stop_);
    discard_bad_data(Move::Kind::kRejoin, leader.log.cluster);
    LogCopy(config_, self_, folder_, leader, stop_).install();
    swap_leader(config_, self_, stop_);
  }

  void copy_longest_log(const Move& move) {
    const auto unchanged_source = [&] {
      const std::optional<Standing> source = roll_call_.call()[move.source];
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

  // Returns once etcd has ended, with whether it failed.
  bool supervise(const Move& move) {
    const bool founds = move.kind != Move::Kind::kRejoin && move.cluster == 0;
    folder_.make_data_folders();
    roll_call_.announce(GuardReport{});
    EtcdProcess etcd(config_, self_, folder_, founds ? std::optional(move.partner) : std::nullopt);
    if (move.kind == Move::Kind::kLead) standing_.invites = move.partner;
    enter(Phase::kStarting);
    while (etcd.running() && !etcd_listens() && rest(stop_, kPollWaiting)) {
    }
    folder_.sync_database_name();
    if (etcd.running()) enter(Phase::kRunning);
    watch(etcd);
    roll_call_.announce(GuardReport{});
    standing_.invites = 0;
    enter(Phase::kStarting);
    return etcd.failed();
  }

  // Returns when etcd has ended, or is to be stopped.
  void watch(EtcdProcess& etcd) {
    const Monitor monitor(config_, self_,
                          [this](const GuardReport& report) { roll_call_.announce(report); });
    while (etcd.running() && rest(stop_, kPollRunning)) {
      if (alone()) continue;
      const Roll roll = roll_call_.call();
      damaged_ |= monitor.found_damage();
      if (damaged_ && both_others_run(roll, self_)) return;
      if (should_stand_down(roll, self_)) {
        spdlog::warn("store: both other members have stopped; stopping too, to compare logs");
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

  bool alone() const { return config_.members.size() == 1; }

  const StoreConfig& config_;
  std::size_t self_;
  std::stop_token stop_;
  MemberFolder folder_;
  RollCall roll_call_;
  Standing standing_;
  int failures_ = 0;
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
  Guard(config, index, folder, stop).run();
}

}  // namespace kvod::store
