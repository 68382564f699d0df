#include "store/member/member.h"

#include <spdlog/spdlog.h>

#include <random>

#include "store/member/barrier.h"
#include "store/member/etcd_process.h"
#include "store/member/roll_call.h"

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

std::uint64_t draw_ticket() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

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
      standing_ = {.ticket = draw_ticket(), .log = read_raft_log(folder_.data())};
      const std::optional<Move> move = await_turn();
      if (!move) return;
      spdlog::info("store: starting etcd from term {}, entry {}: {}", standing_.log.end.term,
                   standing_.log.end.index, move->reason);
      prepare_data(*move);
      const Time started = Clock::now();
      const bool failed = supervise(*move);
      failures_ = failed && Clock::now() - started < kHealthyLife ? failures_ + 1 : 0;
    }
  }

 private:
  void enter(Phase phase) {
    standing_.phase = phase;
    roll_call_.announce(standing_);
  }

  std::optional<Move> await_turn() {
    if (alone())
      return Move{Move::Kind::kLead, "it is the only member", standing_.log.cluster,
                  standing_.ticket};
    std::string_view logged;
    do {
      enter(Phase::kWaiting);
      Move move = next_move(roll_call_.call(), self_);
      if (move.kind == Move::Kind::kWait) {
        if (std::exchange(logged, move.reason) != move.reason) {
          spdlog::info("store: waiting: {}", move.reason);
        }
        continue;
      }
      // Claim first and then look again, or a guard that was paused here would act on old news.
      enter(Phase::kStarting);
      if (next_move(roll_call_.call(), self_) != move) continue;
      if (move.kind != Move::Kind::kRejoin) return move;
      if (const auto cluster = pass_barrier(config_, self_, stop_)) {
        move.cluster = *cluster;
        return move;
      }
      enter(Phase::kWaiting);
    } while (rest(stop_, kPollWaiting));
    return std::nullopt;
  }

  void prepare_data(const Move& move) {
    const RaftLog& log = standing_.log;
    if (log.cluster != 0 && log.cluster != move.cluster) {
      if (!log.has_had_leader()) return set_data_aside("the store's first start was cut short");
      throw Error("{} is of another store than the one that is running; remove it to join this one",
                  folder_.data().string());
    }
    if (failures_ < kFailuresForDamage) return;
    // Only for the other moves is another member known to hold all that this data did.
    if (move.kind == Move::Kind::kLead || !fs::exists(folder_.data() / "member" / "wal")) {
      throw Error("etcd keeps failing, for the reason that it gives above");
    }
    set_data_aside("etcd keeps failing");
  }

  void set_data_aside(std::string_view reason) {
    spdlog::warn("store: {}; moving the data to {} and starting without it", reason,
                 folder_.damaged_data().string());
    fs::remove_all(folder_.damaged_data());
    fs::rename(folder_.data(), folder_.damaged_data());
    failures_ = 0;
  }

  // Returns once etcd has ended, with whether it failed.
  bool supervise(const Move& move) {
    EtcdProcess etcd(config_, self_, folder_,
                     move.cluster == 0 ? std::optional(move.partner) : std::nullopt);
    if (move.kind == Move::Kind::kLead) standing_.invites = move.partner;
    enter(Phase::kStarting);
    while (etcd.running() && !etcd_listens() && rest(stop_, kPollWaiting)) {
    }
    if (etcd.running()) enter(Phase::kRunning);
    while (etcd.running() && rest(stop_, kPollRunning)) {
      if (!alone() && should_stand_down(roll_call_.call(), self_)) {
        spdlog::warn("store: both other members have stopped; stopping too, to compare logs");
        break;
      }
    }
    standing_.invites = 0;
    enter(Phase::kStarting);
    return etcd.failed();
  }

  bool etcd_listens() {
    try {
      Connection(config_, peer_address(config_.members[self_]), stop_).exchange("/version", "", 1s);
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
};

}  // namespace

void run_member(const StoreConfig& config, std::size_t index, const fs::path& folder,
                const std::stop_token& stop) {
  const std::size_t members = config.members.size();
  if (members != kMembers && members != 1) {
    throw UsageError("a store has three members, or one for a trial, not {}", members);
  }
  ensure(index < members, "the member is one of the store's");
  Guard(config, index, folder, stop).run();
}

}  // namespace kvod::store
