#include "film/capture/take_report.h"

#include <fmt/format.h>

#include "film/capture/cut/format.h"
#include "film/capture/duty.h"

namespace kvod::capture {
namespace {

constexpr Seconds kWorthTelling = 3;
constexpr Seconds kLongestJoin = 10;  // in which a sound feed has a key frame

Date silent_since(const TakeReport& report, const TakeReport::Intake& intake) {
  return std::max({report.began, date_of_ms(report.order.from_ms()),
                   intake.last_picture.value_or(report.began)});
}

// A recorder can stand in for its twin only while it has the whole of the blocks that are stored.
std::optional<Trouble> trouble_of_hearing(const TakeReport& report, const std::string& losses) {
  const Order& order = report.order;
  const TakeReport::Hearing& hearing = report.hearing;
  const Timeline timeline = timeline_of(order);
  const std::string lack =
      hearing.silent_track
          ? fmt::format("audio track {} is missing, damaged or too far behind its pictures",
                        *hearing.silent_track + 1)
          : "pictures are missing, damaged or cannot be decoded";
  if (report.is_joining_at(report.counted.blocks)) {
    return Trouble{
        "feed_incomplete",
        fmt::format(
            "it has only just joined \"{}\", and cannot yet stand in for the other recorder",
            order.name())};
  }
  const Seconds lacking =
      timeline.start_of(report.counted.blocks) - timeline.start_of(hearing.whole_until.value_or(0));
  if (lacking <= kWorthTelling) return std::nullopt;
  return Trouble{"feed_incomplete",
                 fmt::format("it has had no whole block of \"{}\" for {:.0f} s: {}{}", order.name(),
                             lacking, lack, losses)};
}

}  // namespace

bool TakeReport::Figures::is_late() const { return behind > kWorthTelling; }

TakeReport::Figures TakeReport::figures_at(Date now) const {
  Figures figures = counted;
  if (!order.has_format()) return figures;
  const Timeline timeline = timeline_of(order);
  figures.is_whole = figures.account.passed >= timeline.blocks();
  if (const BlockIndex stored = std::max(figures.blocks, stored_until);
      stored < timeline.blocks()) {
    figures.behind = timeline.on_air(now) - timeline.start_of(stored);
  }
  return figures;
}

Troubles TakeReport::troubles_at(Date now, const Intake& intake) const {
  const Figures figures = figures_at(now);
  const std::string& name = order.name();
  Troubles troubles;
  if (!failure.empty()) {
    troubles.push_back(
        {"recording_failed", fmt::format("cannot record \"{}\": {}", name, failure)});
  }
  if (!names(order, recorder)) return troubles;  // it only stores its backlog
  const std::string& losses = intake.losses;
  const Date heard = silent_since(*this, intake);
  if (now > after(heard, kWorthTelling) && now < date_of_ms(order.until_ms())) {
    troubles.push_back(
        {"feed_missing", fmt::format("it has had no picture of \"{}\" for {:.0f} s{}", name,
                                     to_seconds(now - heard), losses)});
  } else if (order.has_format() && !figures.is_whole) {
    if (std::optional<Trouble> trouble = trouble_of_hearing(*this, losses)) {
      troubles.push_back(*trouble);
    }
    if (hearing.unrecorded_sound) {
      troubles.push_back(
          {"sound_unrecorded", fmt::format("\"{}\" has no track for the sound on {} of its feed",
                                           name, *hearing.unrecorded_sound)});
    }
  }
  const bool has_settled_in = now > after(began, 3 * kWorthTelling);
  if (figures.is_late() && has_settled_in) {
    troubles.push_back(
        {"recording_late",
         fmt::format("\"{}\" is stored {:.0f} s behind the air, so its viewers stall: {}", name,
                     figures.behind,
                     unable_voters.empty() ? "this machine or the servers' disks are too slow"
                                           : fmt::to_string(fmt::join(unable_voters, "; ")))});
  } else if (!unable_voters.empty() && !figures.is_whole) {
    troubles.push_back({"recording_at_risk", fmt::format("\"{}\" has no server to spare: {}", name,
                                                         fmt::join(unable_voters, "; "))});
  }
  if (const std::string& why = intake.why_unspooled; !why.empty() && !figures.is_whole) {
    troubles.push_back({"recording_at_risk",
                        fmt::format("it has the backlog of \"{}\" only in memory: {}", name, why)});
  }
  return troubles;
}

Cover TakeReport::cover_at(Date now, const Intake& intake) const {
  constexpr Seconds kLongestHush = 1;
  constexpr Seconds kShortestRun = 2;
  Cover cover{.order = order.id(), .name = order.name(), .passed = counted.account.passed};
  if (!failure.empty() || !intake.why_unspooled.empty()) return cover;
  if (now > after(silent_since(*this, intake), kLongestJoin)) cover.feed = Cover::Feed::kDead;
  if (!order.has_format() || !hearing.whole_since || !intake.last_picture) return cover;
  const Timeline timeline = timeline_of(order);
  const Seconds run = timeline.start_of(counted.blocks) - timeline.start_of(*hearing.whole_since);
  if (run >= kShortestRun && now <= after(*intake.last_picture, kLongestHush) &&
      !figures_at(now).is_late()) {
    cover.feed = Cover::Feed::kWhole;
    cover.whole_since = *hearing.whole_since;
  }
  return cover;
}

bool TakeReport::is_joining_at(BlockIndex block) const {
  const Timeline timeline = timeline_of(order);
  return !hearing.has_joined && began > date_of_ms(order.format().live_since_ms()) &&
         air_date(timeline, timeline.first_frame(block)) < after(began, kLongestJoin);
}

}  // namespace kvod::capture
