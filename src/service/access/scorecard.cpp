#include "service/access/scorecard.h"

namespace kvod::access {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongDeaf = 10s;  // more than a pause of the node, or a slow join, explains

}  // namespace

void Scorecard::count(Session& session, const wire::Want& want) {
  Quality& quality = quality_[session.service_group];
  count_harm(session, want, quality.harm);
  count_start(session, want, quality.starts);
}

void Scorecard::note_refusal(Time now, const auth::Caller& caller, TitleId title,
                             const Refusal& refusal) {
  refusals_.add(now, title, refusal.text);
  ++quality_[find_service_group(service_groups_, caller.address.ip)].refused;
}

BoxFigures Scorecard::figures(const Boxes& boxes, const SessionTable& table) const {
  BoxFigures figures{.by_version = boxes.count_rejected_versions(), .by_service_group = quality_};
  for (const auto& [group, quality] : quality_) {
    figures.harm.add(quality.harm);
    figures.starts.add(quality.starts);
  }
  figures.by_version[wire::kVersion] = table.size();
  for (const Session& session : table.all()) {
    if (const auto* group = session.service_group) ++figures.by_service_group[group].sessions;
    if (session.traits.home) ++figures.guests;
    if (session.dark_from <= session.heard) ++figures.without_picture;
    if (!session.traits.hears_multicast) ++figures.without_multicast;
    if (session.heard > session.heard_multicast + kLongDeaf) ++figures.long_without_multicast;
  }
  return figures;
}

}  // namespace kvod::access
