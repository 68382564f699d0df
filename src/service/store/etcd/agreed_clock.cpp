#include "service/store/etcd/agreed_clock.h"

#include <spdlog/spdlog.h>

#include "service/store/etcd/connection.h"
#include "service/store/etcd/requests.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeToTellDate = 1s;
constexpr Duration kAskDateEvery = 10s;
constexpr Duration kAskDateAgain = 100ms;  // while saves wait for it
constexpr Duration kClocksAgree = 1s;

Duration steady_now() { return std::chrono::steady_clock::now().time_since_epoch(); }

// The member read its clock between the question and the answer. What was known before stands if it
// fits that, so a slow answer spoils nothing.
void ask_offsets(const StoreConfig& config, Address guard, const std::stop_token& stop,
                 std::optional<ClockOffset>& its_own, std::optional<ClockOffset>& remembered) {
  const Duration asked = steady_now();
  const Json answer = parse_answer(
      Connection::get_by_kept(config, guard, AgreedClock::kPath, kTimeToTellDate, stop));
  const Duration answered = steady_now();
  const auto update = [&](std::optional<ClockOffset>& known, const Json& told) {
    const std::chrono::milliseconds date(told.get<std::int64_t>());
    if (!known || *known <= date - answered || *known > date + 1ms - asked) known = date - answered;
  };
  update(its_own, answer.at("ms"));
  if (answer.contains("agreed_ms")) update(remembered, answer.at("agreed_ms"));
}

std::vector<ClockOffset> sorted_offsets(std::span<const std::optional<ClockOffset>> offsets) {
  std::vector<ClockOffset> known;
  for (const std::optional<ClockOffset>& offset : offsets) {
    if (offset) known.push_back(*offset);
  }
  std::ranges::sort(known);
  return known;
}

bool is_a_majority(std::span<const std::optional<ClockOffset>> members) {
  return 2 * std::count(members.begin(), members.end(), std::nullopt) < std::ssize(members);
}

}  // namespace

std::optional<ClockOffset> agree_on_offset(std::span<const std::optional<ClockOffset>> members,
                                           std::optional<ClockOffset> own) {
  std::vector<ClockOffset> known = sorted_offsets(members);
  if (known.empty()) return std::nullopt;
  const bool agree = known.size() > 1 && known.back() - known.front() < kClocksAgree;
  if (known.size() == members.size() || (agree && !own)) return known[known.size() / 2];
  if (!own) return std::nullopt;
  if (known.size() == 1) {
    return std::chrono::abs(known[0] - *own) < kClocksAgree ? std::optional(known[0])
                                                            : std::nullopt;
  }
  known.insert(std::ranges::upper_bound(known, *own), *own);
  return known[known.size() / 2];
}

ClockOffset stand_in_for_a_member(std::span<const std::optional<ClockOffset>> remembered,
                                  ClockOffset own) {
  const std::vector<ClockOffset> known = sorted_offsets(remembered);
  return !known.empty() && known.back() - known.front() < kClocksAgree ? known.front() : own;
}

AgreedClock::AgreedClock(const StoreConfig& config, OwnClock own_clock)
    : thread_([=, this](const std::stop_token& stop) { keep_asking(stop, config, own_clock); }) {}

std::optional<Date> AgreedClock::date(Time now) const {
  const std::scoped_lock lock(mutex_);
  if (!offset_) return std::nullopt;
  return Date(std::chrono::floor<Date::duration>(now.time_since_epoch() + *offset_));
}

std::string AgreedClock::tell() const {
  Json answer{{"ms", date_now().time_since_epoch().count()}};
  if (const std::optional<Date> agreed = date(std::chrono::steady_clock::now())) {
    answer["agreed_ms"] = agreed->time_since_epoch().count();
  }
  return answer.dump();
}

void AgreedClock::keep_asking(const std::stop_token& stop, const StoreConfig& config,
                              OwnClock own_clock) {
  std::vector<std::optional<ClockOffset>> members(config.members.size());
  std::vector<std::optional<ClockOffset>> remembered(members.size());
  std::optional<ClockOffset> agreed;
  do {
    for (std::size_t member = 0; member < members.size(); ++member) {
      try {
        const Address guard = guard_address(config.current().members[member]);
        ask_offsets(config, guard, stop, members[member], remembered[member]);
      } catch (const std::exception& error) {
        spdlog::debug("store: member {} does not tell the date: {}", member, error.what());
      }
      // This machine may be a member's, so its clock counts only once every member has been asked.
      std::optional<ClockOffset> own;
      if (own_clock == OwnClock::kVotes && member + 1 == members.size()) {
        own = std::chrono::system_clock::now().time_since_epoch() - steady_now();
        // A lone member's memory must not confirm its own clock.
        if (is_a_majority(members)) own = stand_in_for_a_member(remembered, *own);
      }
      if (const auto latest = agree_on_offset(members, own)) agreed = latest;
      const std::scoped_lock lock(mutex_);
      offset_ = agreed;
    }
  } while (rest(stop, agreed && is_a_majority(members) ? kAskDateEvery : kAskDateAgain));
}

std::optional<Date> ask_date(const StoreConfig& config, Duration patience, OwnClock own_clock) {
  const AgreedClock clock(config, own_clock);
  const Time give_up = std::chrono::steady_clock::now() + patience;
  for (Time now; (now = std::chrono::steady_clock::now()) < give_up; rest({}, 2ms)) {
    if (const std::optional<Date> date = clock.date(now)) return date;
  }
  return std::nullopt;
}

}  // namespace kvod::store
