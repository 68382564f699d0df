#include <algorithm>
#include <cmath>

#include "lab/check/demand.h"
#include "lab/check/evidence.h"
#include "lab/check/findings.h"
#include "lab/check/fullness.h"
#include "lab/check/hub_links.h"

namespace kvod::lab {
namespace {

using history::Outage;

constexpr double kStreamsToStart = 3;
// As shares of what a cluster may fill. Traffic lags leases, so less than all of it counts as full.
constexpr double kFull = 0.85;
constexpr double kFarFromFull = 0.7;
constexpr int kStrainRemembered = 3;  // seconds: a node goes by its last few

bool contains(const std::vector<int>& numbers, int number) {
  return std::ranges::find(numbers, number) != numbers.end();
}

// Whether film cannot pass through the node. One that is cut off from its peers or the store works.
bool stops_film(const Outage& outage) {
  if (outage.kind == name_of(FaultKind::kFlash)) return false;
  if (!outage.cut_from) return true;
  return outage.target.role == Role::kServer
             ? outage.cut_from == Role::kAccess
             : outage.cut_from == Role::kServer || outage.cut_from == Role::kBoxes;
}

// A copy that was wiped is out until it has been refilled, though its server is back before.
Seconds film_back_at(const Outage& outage, const Suspicion& suspicion) {
  const auto refill = outage.refilled.find(suspicion.title_id.value_or(0));
  return refill == outage.refilled.end() ? outage.until : refill->second;
}

class Judge {
 public:
  Judge(const Evidence& evidence, const std::optional<history::Facts>& facts)
      : evidence_(evidence),
        facts_(facts),
        outages_(history::outages_of(evidence.faults)),
        newcomers_(evidence.newcomers) {
    std::ranges::sort(newcomers_, {},
                      [](const Admission& one) { return std::pair(one.t, one.viewer); });
    if (facts) fullness_.emplace(evidence, *facts, outages_);
    if (facts) hub_links_.emplace(evidence, *facts, outages_);
  }

  // What to add to the violation's text if it stands.
  std::optional<std::string> uphold(const Suspicion& suspicion) const {
    switch (suspicion.test) {
      case Suspicion::Test::kUnlessExcused:
        if (const auto second = hub_links_ ? hub_links_->find_idle_room(suspicion) : std::nullopt) {
          return fmt::format(", though its hub's narrowed link had room for it at {} s", *second);
        }
        return excused(suspicion) ? std::nullopt : std::optional<std::string>("");
      case Suspicion::Test::kIfFailureOutlasts:
        return outlasted_failure(suspicion);
      case Suspicion::Test::kIfAfterFailure:
        return blame(suspicion, suspicion.violation.t - kSetbackWindow, suspicion.until);
      case Suspicion::Test::kIfRoomWasFree:
        return idle_room(suspicion);
      case Suspicion::Test::kUnlessFull:
        return needless_wait(suspicion);
      case Suspicion::Test::kIfFarFromFull:
        return needless_refusal(suspicion);
      case Suspicion::Test::kIfTimeWasFree:
        return needless_refusal_as_busy(suspicion);
      case Suspicion::Test::kIfOnFlash:
        if (!hub_links_ || !hub_links_->is_spared_by_all(suspicion)) return std::nullopt;
        return ", though its film was on flash";
      case Suspicion::Test::kIfNewcomerAdmitted:
        break;
    }
    return queue_jumper(suspicion);
  }

 private:
  // Null if the history does not say, and then any server may have the film.
  const std::vector<int>* holders_of(const std::string& title) const {
    if (!facts_) return nullptr;
    const auto found = facts_->holders.find(title);
    return found == facts_->holders.end() ? nullptr : &found->second;
  }

  bool holds(int server, const std::string& title) const {
    const std::vector<int>* holders = holders_of(title);
    return holders == nullptr || contains(*holders, server);
  }

  // Empty if the history does not say.
  std::optional<bool> was_sending(const Outage& outage, const Suspicion& suspicion) const {
    std::optional<bool> sending;
    for (auto second = static_cast<int>(std::floor(outage.from - history::kSendingBefore));
         second < outage.from + history::kSendingAfter && suspicion.title_id; ++second) {
      const Reading* reading = evidence_.reading(outage.target, second);
      if (reading == nullptr || !reading->titles) continue;
      if (std::ranges::count(*reading->titles, *suspicion.title_id) > 0) return true;
      sending = false;
    }
    return sending;
  }

  // A holder may also fail between granting a stream to a viewer who is starting and sending it.
  bool concerns(const Outage& outage, const Suspicion& suspicion) const {
    if (outage.target.role == Role::kAccess) return contains(suspicion.nodes, outage.target.index);
    if (outage.target.role != Role::kServer) return false;
    const bool holder = holds(outage.target.index, suspicion.title);
    const bool starting = std::abs(suspicion.last_effect - outage.from) < kSettling;
    return was_sending(outage, suspicion).value_or(holder) || (holder && starting);
  }

  bool same_hub(int node, int other) const {
    return !facts_ || facts_->cluster.hub_of(node) == facts_->cluster.hub_of(other);
  }

  std::size_t size_of_hub(int node) const {
    if (!facts_) return std::ranges::count(evidence_.nodes, Role::kAccess, &NodeName::role);
    return lab::size_of_hub(facts_->cluster, facts_->cluster.hub_of(node));
  }

  // Whether their loss is one failure, which copies must be spread to outlast.
  bool are_of_one_site(const std::set<int>& servers) const {
    if (!facts_ || facts_->cluster.sites < 2) return false;
    std::set<std::optional<int>> sites;
    for (const int server : servers) sites.insert(facts_->cluster.site_of({Role::kServer, server}));
    return sites.size() == 1;
  }

  bool no_path_at(Seconds t, const Suspicion& suspicion) const {
    std::set<int> servers;
    std::set<int> access_nodes;
    for (const Outage& outage : outages_) {
      if (t < outage.from || t >= film_back_at(outage, suspicion) || !stops_film(outage)) continue;
      if (hub_links_ && hub_links_->spares(outage, suspicion, t) && !suspicion.nodes.empty() &&
          outage.target.index == suspicion.nodes.back()) {
        continue;
      }
      const auto [role, index] = outage.target;
      if (role == Role::kAccess && !suspicion.nodes.empty() &&
          same_hub(index, suspicion.nodes.back())) {
        access_nodes.insert(index);
      }
      if (role == Role::kServer && holds(index, suspicion.title)) servers.insert(index);
    }
    const std::vector<int>* holders = holders_of(suspicion.title);
    const std::size_t copies = holders != nullptr ? holders->size() : Title::kUsualCopies;
    return (servers.size() >= copies && !are_of_one_site(servers)) ||
           (!access_nodes.empty() && access_nodes.size() >= size_of_hub(suspicion.nodes.back()));
  }

  // A path can only be lost when an outage begins. Its return gets the same grace as a failure.
  bool had_no_path(const Suspicion& suspicion, Seconds from, Seconds until) const {
    from -= kFailoverLimit;
    return no_path_at(from, suspicion) || std::ranges::any_of(outages_, [&](const Outage& outage) {
             return outage.from >= from && outage.from <= until &&
                    no_path_at(outage.from, suspicion);
           });
  }

  // The outages are in order, so those that overlap pass the excuse on from one to the next.
  bool excused(const Suspicion& suspicion) const {
    Seconds excused_until = suspicion.violation.t;
    for (const Outage& outage : outages_) {
      if (!concerns(outage, suspicion) || outage.from > excused_until + kSlack) continue;
      if (outage.from + kFailoverLimit >= suspicion.until) return true;
      excused_until = std::max(excused_until, outage.from + kFailoverLimit);
    }
    return had_no_path(suspicion, suspicion.until, suspicion.until);
  }

  // The last failure in that time that concerns the viewer.
  std::optional<std::string> blame(const Suspicion& suspicion, Seconds from, Seconds until) const {
    for (auto outage = outages_.rbegin(); outage != outages_.rend(); ++outage) {
      if (outage->from < from || outage->from > until || !concerns(*outage, suspicion)) continue;
      return fmt::format(", after the {} of {} at {:.3f} s", outage->kind,
                         outage->target.to_string(), outage->from);
    }
    return std::nullopt;
  }

  // A second failure, or the loss of every path, may cost more time.
  std::optional<std::string> outlasted_failure(const Suspicion& suspicion) const {
    const Seconds from = suspicion.violation.t;
    const Seconds last_chance = suspicion.until - kFailoverLimit - kSlack;
    if (had_no_path(suspicion, from, suspicion.until) ||
        blame(suspicion, last_chance, suspicion.until)) {
      return std::nullopt;
    }
    return blame(suspicion, from - kFailoverLimit, last_chance);
  }

  // A node that does not say how much room it has is judged by how much it was sending.
  bool was_full(int node, int second) const {
    const Reading* reading = evidence_.reading({Role::kAccess, node}, second);
    if (reading != nullptr && reading->room) return reading->room < kStreamsToStart;
    return evidence_.nearly_full.contains({node, second});
  }

  // A history does not say what a command waited for. It is taken to be its access node if that
  // was full, and otherwise its film's servers, which only a film that has no others must also
  // need. A wait during an outage is not for capacity.
  std::optional<std::string> queue_jumper(const Suspicion& suspicion) const {
    if (suspicion.nodes.empty()) return std::nullopt;
    const Seconds from = suspicion.violation.t;
    const int node = suspicion.nodes.back();
    const std::vector<int>* holders = holders_of(suspicion.title);
    for (auto newcomer =
             std::ranges::upper_bound(newcomers_, from + kQueueLimit, {}, &Admission::t);
         newcomer != newcomers_.end() && newcomer->t < suspicion.until; ++newcomer) {
      if (had_no_path(suspicion, from, newcomer->t) ||
          blame(suspicion, newcomer->t - kQueueLimit - kFailoverLimit, newcomer->t)) {
        continue;
      }
      const bool for_group = group_fullness(suspicion, static_cast<int>(newcomer->t)) >= kFull;
      if (for_group && newcomer->service_group != suspicion.service_group) continue;
      const std::vector<int>* theirs = holders_of(newcomer->title);
      const bool for_node = holders == nullptr || theirs == nullptr || for_group ||
                            was_full(node, static_cast<int>(newcomer->t));
      if (for_node ? newcomer->node == node : std::ranges::is_permutation(*holders, *theirs)) {
        return fmt::format(", yet viewer {} was admitted at {:.3f} s", newcomer->viewer,
                           newcomer->t);
      }
    }
    return std::nullopt;
  }

  // Whether, as that second ended, the viewer's node and a holder of the film could each have
  // booked a play, its repair and its start. Nothing is known to be free at a node that is failing.
  bool had_room(const Suspicion& suspicion, int second) const {
    const auto has_room = [&](NodeName node) {
      const Reading* reading = evidence_.reading(node, second);
      return reading != nullptr && reading->room >= kStreamsToStart &&
             std::ranges::none_of(outages_, [&](const Outage& outage) {
               return outage.target == node && outage.from <= second + 1 &&
                      second < outage.until + kFailoverLimit;
             });
    };
    const std::vector<int>* holders = holders_of(suspicion.title);
    return holders != nullptr && group_fullness(suspicion, second) < kFull &&
           std::ranges::all_of(
               suspicion.nodes, [&](int node) { return has_room({Role::kAccess, node}); }) &&
           std::ranges::any_of(
               *holders, [&](int server) { return has_room({Role::kServer, server}); });
  }

  static Fullness::For who_asks(const Suspicion& suspicion) {
    const bool was_refused = suspicion.test == Suspicion::Test::kIfFarFromFull ||
                             suspicion.test == Suspicion::Test::kIfTimeWasFree;
    return was_refused ? Fullness::For::kNewcomer : Fullness::For::kCommand;
  }

  double group_fullness(const Suspicion& suspicion, int second) const {
    if (!suspicion.service_group || !fullness_) return 0;
    return fullness_->of_service_group(who_asks(suspicion), second, *suspicion.service_group);
  }

  double fullness(const Suspicion& suspicion, int node, int second) const {
    const std::vector<int>* holders = holders_of(suspicion.title);
    if (holders == nullptr) return Fullness::kUnknown;
    const bool refilling = std::ranges::any_of(outages_, [&](const Outage& outage) {
      return outage.until <= second && second < film_back_at(outage, suspicion);
    });
    if (refilling) return Fullness::kUnknown;
    return std::max(fullness_->at(who_asks(suspicion), second, node, *holders,
                                  facts_->rate_of(suspicion.title)),
                    group_fullness(suspicion, second));
  }

  std::optional<std::string> needless_wait(const Suspicion& suspicion) const {
    int seconds = 0;
    for (auto second = static_cast<int>(suspicion.violation.t); second < suspicion.until;
         ++second) {
      const auto is_full = [&](int node) { return fullness(suspicion, node, second) >= kFull; };
      seconds += std::ranges::any_of(suspicion.nodes, is_full) ? 0 : 1;
    }
    if (seconds < kLongestWait) return std::nullopt;
    return fmt::format(", though for {} s neither its hub nor its servers were full", seconds);
  }

  // A history does not say which node refused, so all must have had room. After a failure the room
  // for the next is kept first.
  std::optional<std::string> needless_refusal(const Suspicion& suspicion) const {
    // The readings that it looks at reach that far, and a fault in them spoils them.
    const Seconds read_until = suspicion.until + 2;
    if (!facts_ || (!outages_.empty() && outages_.front().from <= read_until)) return {};
    double most = 0;
    for (auto second = static_cast<int>(suspicion.violation.t); second <= suspicion.until + 1;
         ++second) {
      for (int node = 0; node < facts_->cluster.access_nodes; ++node) {
        most = std::max(most, fullness(suspicion, node, second));
      }
    }
    if (most >= kFarFromFull) return std::nullopt;
    return fmt::format(", though no hub and none of its servers were over {:.0f}% full",
                       100 * most);
  }

  // Only a node's own threads count. What its neighbors use of shared cores excuses nothing.
  bool lacked_time(NodeName node, const Suspicion& suspicion) const {
    double strain = 0;
    bool said_so = false;
    for (int second = static_cast<int>(suspicion.violation.t) - kStrainRemembered;
         second <= suspicion.until + 1; ++second) {
      const Reading* reading = evidence_.reading(node, second);
      if (reading == nullptr) continue;
      strain = std::max(strain, reading->strain);
      said_so |= reading->lacks_time && second + 2 >= suspicion.violation.t;
    }
    // An access node says so only once its door is shut, and this newcomer had passed that.
    if (node.role == Role::kAccess) return strain >= kFull;
    // A server keeps time for its part of a failure's streams.
    const int servers = facts_->cluster.servers;
    return said_so &&
           strain * servers / std::max(1, servers - servers_lost_at_once(facts_->cluster)) >= kFull;
  }

  // One holder with time is enough for a newcomer. A history does not say which access node
  // refused, so a whole hub must have lacked time.
  std::optional<std::string> needless_refusal_as_busy(const Suspicion& suspicion) const {
    const std::vector<int>* holders = holders_of(suspicion.title);
    std::optional<std::string> grounds = needless_refusal(suspicion);
    if (!grounds || holders == nullptr) return grounds;
    const auto holder = std::ranges::find_if_not(
        *holders, [&](int server) { return lacked_time({Role::kServer, server}, suspicion); });
    if (holder == holders->end()) return std::nullopt;
    std::map<int, bool> hub_had_time;
    for (int node = 0; node < facts_->cluster.access_nodes; ++node) {
      hub_had_time[facts_->cluster.hub_of(node)] |= !lacked_time({Role::kAccess, node}, suspicion);
    }
    if (!std::ranges::all_of(hub_had_time, [](const auto& hub) { return hub.second; })) return {};
    return fmt::format("{}, and server:{} had time", *grounds, *holder);
  }

  std::optional<std::string> idle_room(const Suspicion& suspicion) const {
    int in_a_row = 0;
    for (auto second = static_cast<int>(std::ceil(suspicion.violation.t));
         second + 1 < suspicion.until; ++second) {
      const bool failing_over = blame(suspicion, second - kFailoverLimit, second + 1).has_value();
      const auto is_roomy = [&](int node) {
        return fullness(suspicion, node, second) < kFarFromFull;
      };
      const bool room =
          had_room(suspicion, second) || std::ranges::all_of(suspicion.nodes, is_roomy);
      in_a_row = !failing_over && room ? in_a_row + 1 : 0;
      if (in_a_row == kIdleRoomLimit) {
        return fmt::format(", though its node and a server had room from {} s to {} s",
                           second + 2 - in_a_row, second + 1);
      }
    }
    return std::nullopt;
  }

  const Evidence& evidence_;
  const std::optional<history::Facts>& facts_;
  std::vector<Outage> outages_;
  std::vector<Admission> newcomers_;
  std::optional<Fullness> fullness_;
  std::optional<HubLinks> hub_links_;
};

std::string why_too_light(const Evidence& evidence, const std::optional<history::Facts>& facts) {
  if (!evidence.last_frame_at) return "no viewer was presented any frame";
  if (facts && *evidence.last_frame_at < facts->measure_from) {
    return "no frame was presented in the measured period";
  }
  if (facts && evidence.viewers < facts->seats) {
    return fmt::format("the history has {} viewers, of at least {}", evidence.viewers,
                       facts->seats);
  }
  return {};
}

}  // namespace

void weigh(const Evidence& evidence, const std::optional<history::Facts>& facts, Verdict& verdict) {
  if (evidence.suspicions.empty()) return;
  const Judge judge(evidence, facts);
  for (const Suspicion& suspicion : evidence.suspicions) {
    if (const std::optional<std::string> grounds = judge.uphold(suspicion)) {
      Violation violation = suspicion.violation;
      violation.what += *grounds;
      verdict.add(std::move(violation));
    }
  }
}

Verdict judge(const Evidence& evidence, const std::optional<history::Facts>& facts) {
  Verdict verdict = evidence.verdict;
  for (std::size_t promise = 0; promise < raw(Promise::kBudget); ++promise) {
    verdict.mark_checked(static_cast<Promise>(promise));
  }
  weigh(evidence, facts, verdict);
  if (facts && !facts->has_other_viewers) check_sharing(evidence, *facts, verdict);
  verdict.too_light = why_too_light(evidence, facts);
  return verdict;
}

}  // namespace kvod::lab
