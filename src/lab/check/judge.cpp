#include <algorithm>
#include <cmath>

#include "lab/check/evidence.h"
#include "lab/check/findings.h"
#include "lab/history/outage.h"

namespace kvod::lab {
namespace {

using history::Outage;

bool contains(const std::vector<int>& numbers, int number) {
  return std::ranges::find(numbers, number) != numbers.end();
}

// Whether film cannot pass through the node. One that is cut off from its peers or the store works.
bool stops_film(const Outage& outage) {
  if (!outage.cut_from) return true;
  return outage.target.role == Role::kServer
             ? outage.cut_from == Role::kAccess
             : outage.cut_from == Role::kServer || outage.cut_from == Role::kBoxes;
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
  }

  // What to add to the violation's text if it stands.
  std::optional<std::string> uphold(const Suspicion& suspicion) const {
    switch (suspicion.test) {
      case Suspicion::Test::kUnlessExcused:
        return excused(suspicion) ? std::nullopt : std::optional<std::string>("");
      case Suspicion::Test::kIfFailureOutlasts:
        return outlasted_failure(suspicion);
      case Suspicion::Test::kIfAfterFailure:
        return blame(suspicion, suspicion.violation.t - kSetbackWindow, suspicion.until);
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

  bool concerns(const Outage& outage, const Suspicion& suspicion) const {
    if (outage.target.role == Role::kAccess) return contains(suspicion.nodes, outage.target.index);
    const std::vector<int>* holders = holders_of(suspicion.title);
    return outage.target.role == Role::kServer &&
           (holders == nullptr || contains(*holders, outage.target.index));
  }

  std::size_t nodes_of(Role role) const {
    if (facts_) {
      return role == Role::kServer ? facts_->cluster.servers : facts_->cluster.access_nodes;
    }
    return std::ranges::count(evidence_.nodes, role, &NodeName::role);
  }

  bool no_path_at(Seconds t, const Suspicion& suspicion) const {
    std::set<int> servers;
    std::set<int> access_nodes;
    for (const Outage& outage : outages_) {
      if (t < outage.from || t >= outage.until || !stops_film(outage)) continue;
      if (outage.target.role == Role::kAccess) access_nodes.insert(outage.target.index);
      if (outage.target.role == Role::kServer && concerns(outage, suspicion)) {
        servers.insert(outage.target.index);
      }
    }
    const std::vector<int>* holders = holders_of(suspicion.title);
    const std::size_t copies = holders != nullptr ? holders->size() : Title::kUsualCopies;
    return servers.size() >= copies ||
           (!access_nodes.empty() && access_nodes.size() >= nodes_of(Role::kAccess));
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

  // A history does not say what a command waited for. It is taken to be its access node if that
  // was nearly full, and otherwise its film's servers, which only a film that has no others must
  // also need. A wait during an outage is not for capacity.
  std::optional<std::string> queue_jumper(const Suspicion& suspicion) const {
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
      const std::vector<int>* theirs = holders_of(newcomer->title);
      const bool for_node = holders == nullptr || theirs == nullptr ||
                            evidence_.nearly_full.contains({node, static_cast<int>(newcomer->t)});
      if (for_node ? newcomer->node == node : std::ranges::is_permutation(*holders, *theirs)) {
        return fmt::format(", yet viewer {} was admitted at {:.3f} s", newcomer->viewer,
                           newcomer->t);
      }
    }
    return std::nullopt;
  }

  const Evidence& evidence_;
  const std::optional<history::Facts>& facts_;
  std::vector<Outage> outages_;
  std::vector<Admission> newcomers_;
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

Verdict judge(const Evidence& evidence, const std::optional<history::Facts>& facts) {
  Verdict verdict = evidence.verdict;
  for (std::size_t promise = 0; promise < raw(Promise::kBudget); ++promise) {
    verdict.mark_checked(static_cast<Promise>(promise));
  }
  const Judge judge(evidence, facts);
  for (const Suspicion& suspicion : evidence.suspicions) {
    if (const std::optional<std::string> grounds = judge.uphold(suspicion)) {
      Violation violation = suspicion.violation;
      violation.what += *grounds;
      verdict.add(std::move(violation));
    }
  }
  verdict.too_light = why_too_light(evidence, facts);
  return verdict;
}

}  // namespace kvod::lab
