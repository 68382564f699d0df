#include "lab/check/hub_links.h"

#include <algorithm>

#include "lab/check/demand.h"
#include "lab/check/findings.h"

namespace kvod::lab {
namespace {

using history::Outage;

constexpr Seconds kTimeToFitALink = 10;
constexpr double kSureToFit = 0.7;   // of a narrowed link. The rest is for starts and repair
constexpr double kSlackAtANode = 2;  // streams, which come whole

bool overlaps(const Outage& outage, Seconds from, Seconds until) {
  return outage.from <= until && from < outage.until;
}

}  // namespace

bool HubLinks::spares(const Outage& outage, const Suspicion& suspicion, Seconds t) const {
  if (outage.target.role != Role::kAccess || outage.cut_from != Role::kServer ||
      (outage.kind != name_of(FaultKind::kCut) && !outage.intake)) {
    return false;
  }
  const Reading* before =
      evidence_.reading(outage.target, history::second_of_flash_list(outage.from));
  if (before == nullptr || !before->titles || !suspicion.title_id ||
      std::ranges::count(*before->titles, *suspicion.title_id) == 0) {
    return false;
  }
  return std::ranges::none_of(outages_, [&](const Outage& other) {
    const bool of_drive = other.kind == name_of(FaultKind::kFlash) ||
                          other.kind == name_of(FaultKind::kSlowDisk) ||
                          other.kind == name_of(FaultKind::kWipe);
    return of_drive && other.target == outage.target && overlaps(other, outage.from - 2, t);
  });
}

bool HubLinks::is_spared_by_all(const Suspicion& suspicion) const {
  bool any = false;
  for (const Outage& outage : outages_) {
    if (!overlaps(outage, suspicion.violation.t - kFailoverLimit, suspicion.until)) continue;
    if (outage.target.role == Role::kStore || outage.cut_from == Role::kStore) continue;
    if (!spares(outage, suspicion, suspicion.until)) return false;
    any = true;
  }
  return any;
}

std::optional<int> HubLinks::find_idle_room(const Suspicion& suspicion) const {
  const auto is_inward = [](const Outage& outage) { return outage.intake.has_value(); };
  if (suspicion.nodes.empty() || std::ranges::none_of(outages_, is_inward)) return std::nullopt;
  const int hub = facts_.cluster.hub_of(suspicion.nodes.back());
  const double rate = to_streams(facts_.rate_of(suspicion.title));
  for (auto second = static_cast<int>(suspicion.violation.t); second <= suspicion.until; ++second) {
    const double fits = sure_to_fit(hub, second);
    if (fits >= rate && undisturbed(hub, second) + rate <= fits) return second;
  }
  return std::nullopt;
}

double HubLinks::sure_to_fit(int hub, int second) const {
  std::map<int, double> intakes;
  for (const Outage& outage : outages_) {
    if (!overlaps(outage, second - kTimeToFitALink, second + 1)) continue;
    if (!outage.intake || outage.from > second - kTimeToFitALink || outage.until < second + 1) {
      return 0;
    }
    if (facts_.cluster.hub_of(outage.target.index) != hub) continue;
    double& least = intakes.try_emplace(outage.target.index, *outage.intake).first->second;
    least = std::min(least, *outage.intake);
  }
  if (std::ssize(intakes) < size_of_hub(facts_.cluster, hub)) return 0;
  double streams = 0;
  for (const auto& [node, intake] : intakes) streams += kSureToFit * intake - kSlackAtANode;
  return streams;
}

// Viewers who share a stream each count for one, so this is never less than the link carries.
double HubLinks::undisturbed(int hub, int second) const {
  const auto [entry, is_new] = undisturbed_.try_emplace({hub, second}, 0);
  double& streams = entry->second;
  if (!is_new) return streams;
  for (const Stay& visit : evidence_.visits) {
    const bool is_there = visit.from < second + 1 && second <= visit.until;
    if (is_there && facts_.cluster.hub_of(visit.node) == hub) streams += visit.streams;
  }
  std::set<std::optional<history::ViewerNumber>> disturbed;
  for (const Suspicion& each : evidence_.suspicions) {
    if (each.test == Suspicion::Test::kUnlessExcused && each.violation.t < second + 1 &&
        second <= each.until && !each.nodes.empty() &&
        facts_.cluster.hub_of(each.nodes.back()) == hub &&
        disturbed.insert(each.violation.viewer).second) {
      streams -= to_streams(facts_.rate_of(each.title));
    }
  }
  return streams;
}

}  // namespace kvod::lab
