#include "service/sharing/access/hub_account.h"

namespace kvod::sharing {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTellEvery = 500ms;
constexpr Duration kTellAgainAfter = 100ms;
// Until then the room for a dead peer's viewers is kept for those who have yet to land.
constexpr Duration kSilentAfter = 3s;
// A node has forgotten by then the boxes that left it without a word.
constexpr Duration kCountedTwiceFor = 5s;
// Viewers who shared a stream no longer do once they are spread over many peers, and each starts
// there with the largest repair lease. A node may take on this much more than it sends.
constexpr double kLostSharing = 0.3;
// A guest's start, spread over the seconds in which it must land, as a multiple of its session's
// work. One of a crowd needs it too.
constexpr double kLanding = 1.5;
// Newcomers leave this share of the processors' time to controls.
constexpr double kTimeForControls = 0.1;
// Lasting work leaves this share to starts, except while a failure's guests land.
constexpr double kTimeForStarts = 0.07;
constexpr Rate kNothing = from_streams(1e-6);

}  // namespace

Rate HubAccount::fair_room(Rate capacity, std::size_t peers) {
  if (peers == 0) return {};
  const auto others = static_cast<double>(peers);
  const double swell = 1 + kLostSharing * (others - 1) / others;
  return capacity * swell / (others + swell);
}

void HubAccount::follow_limits() {
  absl::erase_if(peers_, [this](const auto& entry) {
    return std::ranges::count(limits_.peers, entry.first) == 0;
  });
  for (const AccessId id : limits_.peers) peers_.try_emplace(id);
}

void HubAccount::hear(const Occupancy& peer, Time now) {
  const auto found = peers_.find(peer.node);
  if (found == peers_.end()) {
    absl::erase_if(strangers_, [now](const auto& one) { return one.second + kSilentAfter <= now; });
    strangers_[peer.node] = now;
    return;
  }
  Peer& known = found->second;
  // It may have only just started, and know nothing of this node.
  if (!known.told || now - 2 * kTellEvery > known.heard_at) tell_soon(now);
  known.told = peer;
  known.heard_at = now;
  known.on_flash.read(peer.on_flash);
}

bool HubAccount::hears(AccessId peer, Time now) const {
  if (const auto found = peers_.find(peer); found != peers_.end()) {
    return found->second.told && now - kSilentAfter < found->second.heard_at;
  }
  const auto found = strangers_.find(peer);
  return found != strangers_.end() && now - kSilentAfter < found->second;
}

// The few that have time would lose it at once, if all the others' boxes came.
bool HubAccount::peers_have_time(Time now) const {
  int heard = 0;
  int with_time = 0;
  for (const auto& [id, peer] : peers_) {
    if (!peer.told || !hears(id, now)) continue;
    ++heard;
    if (!peer.told->short_of_time) ++with_time;
  }
  return with_time > 0 && 2 * with_time >= heard;
}

Rate HubAccount::away_from(AccessId home, const Occupancy& own) const {
  const auto guests_at = [home](const Occupancy& node) {
    const auto found = node.guests.find(home);
    return found == node.guests.end() ? Rate{} : found->second;
  };
  Rate streams = guests_at(own);
  for (const auto& [id, peer] : peers_) streams += peer.told ? guests_at(*peer.told) : Rate{};
  return streams;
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

HubAccount::Entry HubAccount::entry_of(AccessId id, const Occupancy& node, const Occupancy& own,
                                       Priority priority) const {
  const auto time_for = [&node](double share, Rate sessions, Rate streams, Rate exposure) {
    return Share{share * node.processors, sessions + streams, (1 + kLanding) * sessions + exposure};
  };
  if (priority != Priority::kNewcomer) {
    return {{node.capacity, node.streams, node.exposure},
            time_for(1, node.sessions, node.streams, node.exposure)};
  }
  const Rate away = away_from(id, own);
  const auto overlap = overlaps_.find(id);
  const Rate twice =
      overlap == overlaps_.end() ? Rate{} : std::min(overlap->second.streams, node.exposure);
  const Rate to_return = std::max(node.absent, away - twice);
  const double sharing = own.exposure > own.streams ? own.streams / own.exposure : 1;
  const Rate exposure = node.exposure + to_return + node.scattering;
  const Rate streams = node.streams + sharing * to_return + node.paused;
  const Rate sessions = node.sessions + to_streams(to_return) * capacity::kSessionWork;
  return {{node.capacity, streams + node.pool, exposure + node.paused},
          time_for(1 - kTimeForControls, sessions, streams, exposure + node.paused),
          exposure + node.pool};
}

HubAccount::Slack HubAccount::slack(const Occupancy& own, Priority priority) const {
  const bool newcomer = priority == Priority::kNewcomer;
  const Entry self = entry_of(limits_.id, own, own, priority);
  Slack slack;
  slack.of.fill(Rate::unlimited());
  slack.of[kTimeHere] = self.time.free() - own.guests_work - kTimeForStarts * own.processors;
  // A node with no peer must be able to take its own viewers back after a restart. Nor has it any
  // room for a peer's viewers that repair could take.
  if (peers_.empty()) {
    slack.of[kThisFails] = self.link.capacity - self.link.exposure - (newcomer ? own.pool : Rate{});
    if (newcomer) slack.of[kPeerFails] = self.link.free() - own.repair;
    return slack;
  }

  const auto unshared_room = [this](const Entry& node) {
    return static_cast<double>(peers_.size()) * fair_room(node.link.capacity, peers_.size()) -
           node.unshared;
  };
  // What the peers have free, and the most that the hub would lose with any one of them.
  struct Others {
    Rate free;
    Rate dearest;

    void add(const Share& node) {
      const Rate has = std::max(Rate{}, node.free());
      free += has;
      dearest = std::max(dearest, node.exposure + has);
    }
  };
  Others link{.free = newcomer ? Rate{} : lost_};
  Others time{.free = !newcomer && lost_ > Rate{} ? capacity::kAmpleProcessors : Rate{}};
  Rate unshared = unshared_room(self);
  for (const auto& [id, peer] : peers_) {
    const Entry node = entry_of(id, peer.told ? *peer.told : own, own, priority);
    link.add(node.link);
    time.add(node.time);
    unshared += unshared_room(node);
  }
  slack.of[kThisFails] = link.free - self.link.exposure;
  slack.of[kPeerFails] = link.free + self.link.free() - link.dearest;
  if (newcomer) slack.of[kNoneShares] = unshared;
  slack.of[kTimeIfThisFails] = time.free - self.time.exposure;
  slack.of[kTimeIfPeerFails] = time.free + self.time.free() - time.dearest;
  return slack;
}

bool HubAccount::has_time_for_newcomers(const Occupancy& own) const {
  const Slack left = slack(own, Priority::kNewcomer);
  return std::min({left.of[kTimeIfThisFails], left.of[kTimeIfPeerFails], left.of[kTimeHere]}) >
         Rate{};
}

// All the nodes spend from the same slack, and learn of each other's spending late. So between two
// words each takes only a part of it, or else a single request.
double HubAccount::part() const {
  return peers_.empty() ? 1 : 0.5 / static_cast<double>(peers_.size() + 1);
}

Rate HubAccount::ration(const Occupancy& own) const {
  return part() * slack(own, Priority::kControl).least();
}

HubAccount::Verdict HubAccount::judge(const Occupancy& before, const Occupancy& after,
                                      Priority priority, Time now) {
  const Slack was = slack(before, priority);
  const Slack left = slack(after, priority);
  // A new measure of the processors is nothing that this node has taken.
  told_.processors = before.processors;
  const Slack told = peers_.empty() ? was : slack(told_, priority);
  Verdict verdict = Verdict::kFits;
  // A newcomer's processor time has been judged at the door, where a refusal costs less.
  const std::size_t tests = priority == Priority::kNewcomer ? kTimeIfThisFails : kTests;
  for (std::size_t test = 0; test < tests; ++test) {
    if (left.of[test] >= was.of[test] - kNothing) continue;
    if (left.of[test] < -kNothing) return Verdict::kFull;
    if (test == kTimeHere) continue;  // no peer spends from it
    const Rate spent = told.of[test] - left.of[test];
    const bool first = was.of[test] >= told.of[test] - kNothing;
    if (spent > part() * told.of[test] && !first) verdict = Verdict::kNotYet;
    if (spent > part() * told.of[test] / 2) tell_soon(now);
  }
  return verdict;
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

void HubAccount::review(const Occupancy& own, Time now) {
  Rate capacity = own.capacity;
  Rate unheard;
  follow_overlap(limits_.id, own.exposure, own, now);
  for (auto& [id, peer] : peers_) {
    if (listens_ && !peer.heard_at) peer.heard_at = now;
    if (peer.heard_at && now >= *peer.heard_at + kSilentAfter) {
      const Occupancy& last = peer.told ? *peer.told : own;
      peer.told = {.node = id, .capacity = last.capacity, .processors = last.processors};
    }
    (peer.told ? capacity : unheard) += (peer.told ? *peer.told : own).capacity;
    if (peer.told) had_ = std::max(had_, peer.told->hub_had);
    follow_overlap(id, (peer.told ? *peer.told : own).exposure, own, now);
  }
  // As for a newcomer, since guests who count for nothing now will go home.
  const Slack left = slack(own, Priority::kNewcomer);
  const bool is_sound =
      std::min({left.of[kThisFails], left.of[kPeerFails], left.of[kNoneShares]}) >= Rate{};
  had_ = is_sound ? capacity : std::max(had_, capacity);
  lost_ = std::max(Rate{}, had_ - capacity - unheard);

  told_ = own;
  told_at_ = now;
  tell_at_ = now + kTellEvery;
}

}  // namespace kvod::sharing
