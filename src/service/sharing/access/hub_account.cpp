#include "service/sharing/access/hub_account.h"

#include <absl/container/inlined_vector.h>

namespace kvod::sharing {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTellAgainAfter = 100ms;
// A node has forgotten by then the boxes that left it without a word.
constexpr Duration kCountedTwiceFor = 5s;
constexpr Rate kNothing = from_streams(1e-6);

}  // namespace

void HubAccount::follow_limits() {
  absl::erase_if(peers_, [this](const auto& entry) {
    return std::ranges::count(limits_.peers, entry.first) == 0;
  });
  for (const AccessId id : limits_.peers) peers_.try_emplace(id);
  domains_.clear();
  for (const auto& [id, peer] : peers_) domains_[limits_.domains.of(id)].push_back(id);
  std::size_t most = 1;
  for (const auto& [domain, peers] : domains_) {
    most = std::max(most, peers.size() + (domain == limits_.domains.of(limits_.id) ? 1 : 0));
  }
  left_for_each_lost_ = static_cast<double>(peers_.size() + 1 - most) / static_cast<double>(most);
  page_.keep_only(limits_.peers);
  count_guests();
}

void HubAccount::count_guests() {
  at_peers_.clear();
  for (const auto& [id, peer] : page_.reports()) {
    for (const auto& [home, streams] : peer.guests) at_peers_[home] += streams;
  }
}

void HubAccount::hear(const Occupancy& peer, Time now) {
  const auto found = peers_.find(peer.node);
  if (found == peers_.end()) {
    absl::erase_if(strangers_, [now](const auto& one) { return one.second + kSilentAfter <= now; });
    strangers_[peer.node] = now;
    return;
  }
  // It may have only just started, and know nothing of this node.
  if (now - 2 * kTellEvery > page_.heard_at(peer.node)) tell_soon(now);
  table_.hear(peer, now);
  found->second.on_flash.read(peer.on_flash);
  count_guests();
}

bool HubAccount::hears(AccessId peer, Time now) const {
  if (peers_.contains(peer)) return page_.hears(peer, now);
  const auto found = strangers_.find(peer);
  return found != strangers_.end() && now - kSilentAfter < found->second;
}

// The few that have time would lose it at once, if all the others' boxes came.
bool HubAccount::most_peers(Time now, bool (*test)(const Occupancy&)) const {
  int heard = 0;
  int passed = 0;
  for (const auto& [id, peer] : page_.reports()) {
    if (!hears(id, now)) continue;
    ++heard;
    if (test(peer)) ++passed;
  }
  return passed > 0 && 2 * passed >= heard;
}

bool HubAccount::peers_have_time(Time now) const {
  return most_peers(now, [](const Occupancy& peer) { return !peer.short_of_time; });
}

bool HubAccount::peers_take_newcomers(Time now) const {
  return most_peers(now, [](const Occupancy& peer) { return !peer.door_shut; });
}

Rate HubAccount::away_from(AccessId home, const Occupancy& own) const {
  const auto among = [home](const std::map<AccessId, Rate>& guests) {
    const auto found = guests.find(home);
    return found == guests.end() ? Rate{} : found->second;
  };
  return among(own.guests) + among(at_peers_);
}

Rate HubAccount::part_of_a_failure() const {
  Rate most;
  for (const auto& [domain, peers] : domains_) {
    if (domain == limits_.domains.of(limits_.id)) continue;
    Rate exposure;
    for (const AccessId peer : peers) {
      const auto report = page_.reports().find(peer);
      if (report != page_.reports().end()) exposure += report->second.exposure;
    }
    most = std::max(most, exposure / static_cast<double>(peers_.size() + 1 - peers.size()));
  }
  return most;
}

const Occupancy& HubAccount::last_of(AccessId peer, const Occupancy& own) const {
  const auto found = page_.reports().find(peer);
  return found == page_.reports().end() ? own : found->second;
}

void HubAccount::follow_overlap(AccessId home, Rate at_home, const Occupancy& own, Time now) {
  Overlap& overlap = overlaps_.try_emplace(home, Overlap{.empty_at = now}).first->second;
  const Rate away = away_from(home, own);
  const Rate left = std::max(Rate{}, away - std::exchange(overlap.away, away));
  const Rate found_out = std::max(Rate{}, std::exchange(overlap.at_home, at_home) - at_home);
  if (left > kNothing) overlap.grew_at = now;
  if (at_home < kNothing) overlap.empty_at = now;
  const bool possible =
      now < overlap.grew_at + kCountedTwiceFor && now >= overlap.empty_at + kCountedTwiceFor;
  overlap.streams =
      possible ? std::clamp(overlap.streams + left - found_out, Rate{}, at_home) : Rate{};
}

NodeReport HubAccount::report_of(AccessId id, const Occupancy& node, const Occupancy& own) const {
  const auto overlap = overlaps_.find(id);
  const Rate twice =
      overlap == overlaps_.end() ? Rate{} : std::min(overlap->second.streams, node.exposure);
  const Rate missing = id == limits_.id ? page_.missing_from_here() : page_.missing_from(id);
  return {&node, std::max(node.absent, away_from(id, own) - twice) + missing,
          limits_.domains.of(id)};
}

Slack HubAccount::slack(const Occupancy& own, Priority priority) const {
  absl::InlinedVector<NodeReport, 16> peers;
  for (const auto& [domain, ids] : domains_) {
    for (const AccessId id : ids) peers.push_back(report_of(id, last_of(id, own), own));
  }
  return slack_of({report_of(limits_.id, own, own), peers, lost_, left_for_each_lost_}, priority);
}

// All the nodes spend from the same slack, and learn of each other's spending late. So between two
// words each takes only a part of it, or else a single request.
double HubAccount::part_among(std::size_t peers) {
  return peers == 0 ? 1 : 0.5 / static_cast<double>(peers + 1);
}

Rate HubAccount::ration(const Occupancy& own) const {
  const Slack left = slack(own, Priority::kControl);
  return part() * std::min(left.least_on_links(), left.time.least());
}

HubAccount::Verdict HubAccount::judge(const Occupancy& before, const Occupancy& after,
                                      Priority priority, Time now) {
  const Slack was = slack(before, priority);
  const Slack left = slack(after, priority);
  // A new measure of the processors is nothing that this node has taken.
  told_.processors = before.processors;
  const Slack told = peers_.empty() ? was : slack(told_, priority);
  Verdict verdict = Verdict::kFits;
  const auto test = [&](Rate at_last_word, Rate so_far, Rate then) {
    if (then >= so_far - kNothing) return;
    if (then < -kNothing) verdict = Verdict::kFull;
    if (verdict == Verdict::kFull) return;
    const Rate spent = at_last_word - then;
    const bool first = so_far >= at_last_word - kNothing;
    if (spent > part() * at_last_word && !first) verdict = Verdict::kNotYet;
    if (spent > part() * at_last_word / 2) tell_soon(now);
  };
  const auto test_budget = [&](BudgetSlack Slack::* budget) {
    const auto [t, w, l] = std::tie(told.*budget, was.*budget, left.*budget);
    if (l.here < std::min(w.here, Rate{}) - kNothing) verdict = Verdict::kFull;
    test(t.if_this_fails, w.if_this_fails, l.if_this_fails);
    test(t.if_peer_fails, w.if_peer_fails, l.if_peer_fails);
  };
  test_budget(&Slack::link);
  test(told.if_none_share, was.if_none_share, left.if_none_share);
  // A newcomer's processor time has been judged at the door, where a refusal costs less.
  if (verdict == Verdict::kFull || priority == Priority::kNewcomer) return verdict;
  test_budget(&Slack::time);
  if (verdict != Verdict::kFull) return verdict;
  const bool fits_here = left.time.here >= std::min(was.time.here, Rate{}) - kNothing;
  return fits_here ? Verdict::kNoTimeForAFailure : Verdict::kNoTime;
}

double HubAccount::without_flash_elsewhere(TitleId title) const {
  if (peers_.empty()) return 1;
  const auto lacking = std::ranges::count_if(
      peers_, [title](const auto& entry) { return !entry.second.on_flash.has(title); });
  return static_cast<double>(lacking) / static_cast<double>(peers_.size());
}

void HubAccount::tell_soon(Time now) {
  tell_at_ = std::min(tell_at_, std::max(now, told_at_ + kTellAgainAfter));
}

Occupancy HubAccount::review(const Occupancy& own, Time now) {
  Rate capacity = own.capacity;
  Rate unheard;
  follow_overlap(limits_.id, own.exposure, own, now);
  page_.review(now);
  for (auto& [id, peer] : peers_) {
    if (now >= table_.listens_since()) peer.awaited_since = std::min(peer.awaited_since, now);
    if (now - kSilentAfter >= peer.awaited_since) page_.presume_silent(id, own);
  }
  count_guests();
  for (const auto& [id, peer] : peers_) {
    const Occupancy& last = last_of(id, own);
    (page_.reports().contains(id) ? capacity : unheard) += last.capacity;
    had_ = std::max(had_, last.hub_had);
    follow_overlap(id, last.exposure, own, now);
  }
  // As for a newcomer, since guests who count for nothing now will go home.
  const bool is_sound = slack(own, Priority::kNewcomer).least_on_links() >= Rate{};
  had_ = is_sound ? capacity : std::max(had_, capacity);
  lost_ = std::max(Rate{}, had_ - capacity - unheard);

  told_ = own;
  told_at_ = now;
  tell_at_ = now + kTellEvery;
  Occupancy report = own;
  report.hub_had = had_;
  report.turnout = page_.own_turnout();
  report.life = table_.life();
  return report;
}

}  // namespace kvod::sharing
