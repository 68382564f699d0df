#include "service/access/scorecard.h"

namespace kvod::access {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongDeaf = 10s;  // more than a pause of the node, or a slow join, explains
// For a box that is cut off before it hears that its harm was counted.
constexpr Duration kRemembered = 10min;
constexpr Duration kTidyEvery = 1min;
// In one message: a minute of lost frames, so that one wild figure cannot drown the honest ones. A
// box that has had no film for ten seconds stops, and loses no more.
constexpr std::uint64_t kMostHarm = 3600;

}  // namespace

void Scorecard::hear(Time now, const auth::Caller& caller, const wire::Want& want) {
  if (!want.has_harm() && !want.refused_elsewhere()) return;
  Entry& entry = enter(now, caller, want.session());
  entry.was_refused_elsewhere = want.refused_elsewhere();
  count(entry, caller, want.harm(), want.harm_counted());
}

void Scorecard::hear(Time now, const auth::Caller& caller, const wire::HarmReport& report) {
  count(enter(now, caller, report.session()), caller, report.harm(), report.harm_counted());
}

void Scorecard::count(Entry& entry, const auth::Caller& caller, const wire::Harm& harm,
                      const wire::Harm& known) {
  Harm& total = quality_of(caller).harm;
  entry.box_knows = true;
  const auto count = [&](std::uint64_t Harm::* kind, std::uint32_t (wire::Harm::*told)() const) {
    std::uint64_t& counted = entry.counted.*kind;
    const std::uint64_t before = std::max<std::uint64_t>(counted, (known.*told)());
    counted = std::max<std::uint64_t>(before, (harm.*told)());
    total.*kind += std::min(counted - before, kMostHarm);
    if (counted > (known.*told)()) entry.box_knows = false;
  };
  count(&Harm::stalls, &wire::Harm::stalls);
  count(&Harm::gap_frames, &wire::Harm::gap_frames);
  count(&Harm::line_failures, &wire::Harm::line_failures);
}

void Scorecard::confirm(const auth::Caller& caller, wire::Status& status) const {
  const Entry* entry = find(caller, status.session());
  if (entry == nullptr || entry->box_knows) return;
  wire::Harm& counted = *status.mutable_harm_counted();
  counted.set_stalls(static_cast<std::uint32_t>(entry->counted.stalls));
  counted.set_gap_frames(static_cast<std::uint32_t>(entry->counted.gap_frames));
  counted.set_line_failures(static_cast<std::uint32_t>(entry->counted.line_failures));
}

// A box that comes with its picture playing has been counted where it started.
void Scorecard::count_start(Session& session, const wire::Want& want) {
  if (want.start_ms() == 0 || std::exchange(session.start_counted, true)) return;
  if (session.wants_heard > 1) quality_[session.service_group].starts.add(want.start_ms() / 1000.0);
}

// A refused box asks every peer whether it knows of an earlier session. The first node has counted.
void Scorecard::note_refusal(Time now, const auth::Caller& caller, std::uint64_t session,
                             TitleId title, const Refusal& refusal) {
  const Entry* entry = find(caller, session);
  if (entry != nullptr && entry->was_refused_elsewhere) return;
  refusals_.add(now, title, refusal.text);
  ++quality_of(caller).refused;
}

void Scorecard::tidy(Time now) {
  if (now < tidy_at_) return;
  tidy_at_ = now + kTidyEvery;
  absl::erase_if(entries_,
                 [now](const auto& each) { return now >= each.second[0].heard + kRemembered; });
}

Scorecard::Entry& Scorecard::enter(Time now, const auth::Caller& caller, std::uint64_t session) {
  Entries& entries = entries_[caller.claim.screen_id()];
  auto* entry = std::find_if(entries.begin(), entries.end() - 1,
                             [session](const Entry& each) { return each.session == session; });
  if (entry->session != session) *entry = {session};
  entry->heard = now;
  std::rotate(entries.begin(), entry, entry + 1);
  return entries.front();
}

const Scorecard::Entry* Scorecard::find(const auth::Caller& caller, std::uint64_t session) const {
  const auto found = entries_.find(caller.claim.screen_id());
  if (found == entries_.end()) return nullptr;
  const auto* entry = std::ranges::find(found->second, session, &Entry::session);
  return entry == found->second.end() ? nullptr : entry;
}

Quality& Scorecard::quality_of(const auth::Caller& caller) {
  return quality_[find_service_group(service_groups_, caller.address.ip)];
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
