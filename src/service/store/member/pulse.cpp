#include "service/store/member/pulse.h"

#include <algorithm>

#include "service/store/etcd/connection.h"
#include "service/store/member/audit.h"
#include "service/store/member/rejoin.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenBeats = 2s;
constexpr Duration kAfterAMissedBeat = 500ms;
constexpr Duration kLongestBeat = 4s;  // a guard that was paused holds that against nobody
// No restart helps a disk that hangs for a while, so one that has worked is given long.
constexpr Duration kPatienceOnceItHasWorked = 2min;
constexpr Duration kPatienceWithoutAQuorum = 1min;
constexpr Duration kSilenceForAStall = 4s;
// etcd applies nothing while it loads or hashes its database.
constexpr Duration kStallForEachByte = 100ns;
constexpr Duration kPatienceForEachByte = 250ns;

enum class Beat : std::uint8_t { kApplied, kNoLeader, kMissed };

Beat feel(const StoreConfig& config, std::size_t member, Duration silent,
          const std::stop_token& stop) {
  try {
    write_through(config, member, patience_after(silent), stop);
    return Beat::kApplied;
  } catch (const Error& failure) {
    return std::string_view(failure.what()).ends_with("no leader") ? Beat::kNoLeader
                                                                   : Beat::kMissed;
  }
}

}  // namespace

Pulse::Pulse(const StoreConfig& config, std::size_t self, const MemberFolder& folder,
             Duration patience)
    : folder_(folder),
      patience_(patience),
      thread_([this, config, self](const std::stop_token& stop) {
        if (config.members.size() == kMembers) run(config, self, stop);
      }) {}

void Pulse::run(const StoreConfig& config, std::size_t self, const std::stop_token& stop) {
  Duration silent{};
  Duration at_fault{};
  Duration idle{};
  MemberFolder::Database last_seen;
  Time last_beat = std::chrono::steady_clock::now();
  do {
    const Beat beat = feel(config.current(), self, silent, stop);
    const auto applies = [&](std::size_t other) {
      return feel(config.current(), other, 0s, stop) == Beat::kApplied;
    };
    // One that knows no leader is cut off, which no restart would mend.
    const bool own_fault =
        beat == Beat::kMissed && (!listens_ || std::ranges::any_of(others(self), applies));
    const Time now = std::chrono::steady_clock::now();
    const Duration passed = std::min<Duration>(now - std::exchange(last_beat, now), kLongestBeat);
    const MemberFolder::Database database = folder_.database();
    const bool catches_up = std::exchange(last_seen, database).written != database.written;

    has_applied_ = has_applied_ || beat == Beat::kApplied;
    silent = beat == Beat::kApplied ? 0s : silent + passed;
    if (own_fault) at_fault += passed;
    if (beat != Beat::kMissed || catches_up) at_fault = 0s;
    idle = listens_ && beat != Beat::kApplied && !own_fault && !catches_up ? idle + passed : 0s;
    idle_ = idle > (has_applied_ ? kPatienceWithoutAQuorum : patience_) +
                       database.bytes * kPatienceForEachByte;
    stalled_ = has_applied_ && silent > kSilenceForAStall + database.bytes * kStallForEachByte;
    stuck_ = at_fault > (has_applied_ ? kPatienceOnceItHasWorked : patience_) +
                            database.bytes * kPatienceForEachByte;
  } while (rest(stop, silent == 0s ? kBetweenBeats : kAfterAMissedBeat));
}

}  // namespace kvod::store
