#include "film/capture/attendance.h"

#include "film/capture/feed/clock.h"

namespace kvod::capture {
namespace {

constexpr Seconds kTimeToSignIn = 3;

// No title has such a name.
std::string claim_of(std::uint32_t recorder) { return fmt::format("\trecorder {}", recorder); }

}  // namespace

std::set<std::uint32_t> Attendance::find_absent(Orders& stored, std::set<std::uint32_t> named) {
  if (!own_ || !own_->is_ours()) own_.emplace(site_.cluster.store, claim_of(site_.recorder));
  named.erase(site_.recorder);
  std::vector<std::string> claims(named.size());
  std::ranges::transform(named, claims.begin(), claim_of);
  const std::set<std::string> claimed = stored.claimed_of(claims);
  std::erase_if(named, [&](std::uint32_t each) { return claimed.contains(claim_of(each)); });
  std::erase_if(missed_since_, [&](const auto& each) { return !named.contains(each.first); });
  const Date now = site_.date();
  std::set<std::uint32_t> absent;
  for (const std::uint32_t recorder : named) {
    const Date since = missed_since_.try_emplace(recorder, now).first->second;
    if (now > after(since, kTimeToSignIn)) absent.insert(recorder);
  }
  return absent;
}

}  // namespace kvod::capture
