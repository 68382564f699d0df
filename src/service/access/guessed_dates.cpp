#include "service/access/guessed_dates.h"

#include <utility>

namespace kvod::access {
namespace {

constexpr std::chrono::minutes kLongestOpening{1};
// By then every box has its corrected grant, and the store has every report.
constexpr std::chrono::hours kKeptFor{12};

}  // namespace

void GuessedDates::add(Time now, const store::SessionName& name, store::Date guess) {
  // An older date was not read off this node's clock.
  if (std::chrono::abs(guess - name.began) < kLongestOpening) inherit(now, name, guess);
}

void GuessedDates::inherit(Time now, const store::SessionName& name, store::Date guess) {
  guesses_[name] = {now, guess};
  checked_at_ = kNever;
}

void GuessedDates::check(Time now, store::Date agreed) {
  if (checked_at_ != kNever) {
    if (now >= checked_at_ + kKeptFor) guesses_.clear();
    return;
  }
  checked_at_ = now;
  for (auto& [name, guess] : guesses_) {
    const auto error = agreed - guess.date - floor<store::Date::duration>(now - guess.at);
    const bool is_kept = name.began >= store::days_before(agreed, records_days_);
    guess.error = is_kept || error < kLongestOpening ? store::Date::duration() : error;
  }
}

std::optional<store::Date::duration> GuessedDates::error_of(const store::SessionName& name) const {
  const auto found = guesses_.find(name);
  return found == guesses_.end() ? store::Date::duration() : found->second.error;
}

auth::Grant redated(auth::Grant grant, store::Date::duration error) {
  grant.began += error;
  grant.opened += error;
  grant.ends += error;
  return grant;
}

store::SessionReport redated(store::SessionReport report, store::Date::duration error) {
  if (error == store::Date::duration()) return report;
  report.name.began += error;
  report.presence.opened += error;
  report.presence.arrived += error;
  report.presence.play.reset();
  for (const auto& [arrived, sent] : std::exchange(report.sent_by_stay, {})) {
    report.sent_by_stay[arrived + error] = sent;
  }
  return report;
}

}  // namespace kvod::access
