#include "client/gateway/hls/listing.h"

#include <fmt/core.h>

#include "client/gateway/hls/cursors.h"
#include "client/gateway/hls/manifest.h"

namespace kvod::gateway::hls {
namespace {

using Kind = Resource::Kind;

// From a box's live edge. The box has film for 2 s beyond it, and a player wants three segments
// before the playlist's end.
constexpr Seconds kListedBeyondEdge = 1.5;
constexpr Seconds kStartBehindEdge = 2;

}  // namespace

Listing::Listing(const Title& title, double kbps, const std::string& folder,
                 const PlayerSession& session)
    : title_(title), segments_(title.timeline), kbps_(kbps), folder_(folder), session_(session) {}

SegmentIndex Listing::recorded(Time now) const {
  const Seconds listed = session_.live_edge(now) + kListedBeyondEdge;
  if (listed < title_.timeline.length()) return segments_.at(listed);
  // The last segment ends the playlist, and a player never asks for that again.
  return segments_.count() - (title_.timeline.extent.is_planned ? 1 : 0);
}

// A DASH player asks by the clock. A planned end may have been moved unknown to the box, so the
// segment that it falls in may be longer, and those that have been on the air since may exist.
bool Listing::awaits_the_end(Time now, const Resource& resource) const {
  if (resource.kind != Kind::kSegment || !title_.timeline.extent.is_planned) return false;
  const Seconds due = (resource.segment - kMostInFlight) * segments_.usual_length();
  return resource.segment >= segments_.count() - 1 &&
         due <= session_.live_edge(now) + kListedBeyondEdge;
}

Answer Listing::playlist(Time now, const Request& request, Tracker& tracker) const {
  const Timeline& timeline = title_.timeline;
  const Seconds last = std::clamp(session_.live_edge(now) - kStartBehindEdge, 0.0,
                                  timeline.time_of(timeline.extent.last()));
  Start start{std::min(request.start.value_or(tracker.picture()), last), request.trim};
  if (timeline.extent.live_since) start.recorded = recorded(now);
  if (request.resource.kind == Kind::kSubtitlePlaylist) {
    return {.text = subtitle_playlist(title_, request.resource.rendition, start,
                                      request.resource.form)};
  }
  if (request.resource.kind == Kind::kPlaylist) {
    return {.text = media_playlist(title_, request.resource.rendition, start, request.resource.form,
                                   request.resource.variant)};
  }
  if (request.in_folder) return entrance(now, request, ".", start);
  tracker.is_sent_to(start.position);
  std::string folder = folder_;
  if (!request.start || start.trim) folder += kFolderMark;
  if (!request.start) folder += std::to_string(timeline.frame_at(start.position));
  if (start.trim) {
    const Seconds cut = segments_.start_of(segments_.at(start.position));
    folder += fmt::format("{}{:.0f}", kFolderMark, 1000 * cut);
  }
  return entrance(now, request, folder, start);
}

Answer Listing::entrance(Time now, const Request& request, const std::string& folder,
                         Start start) const {
  if (request.resource.kind == Kind::kMaster) {
    return {.text = master_playlist(title_, kbps_, folder, start, request.resource.form)};
  }
  ManifestTerms terms{
      .kbps = kbps_,
      .folder = folder,
      .licence_url = fmt::format("{}{}?pass={}", request.site, kLicencePath, folder_),
      .start = start.position};
  const Timeline& timeline = title_.timeline;
  if (const auto since = timeline.extent.live_since; since && recorded(now) < segments_.count()) {
    const auto after = [&](Seconds edge) {
      return *since + to_date(edge - timeline.live_edge(*since)).time_since_epoch();
    };
    terms.growth = {after(-kListedBeyondEdge), after(session_.live_edge(now))};
  }
  return {.text = dash_manifest(title_, terms)};
}

}  // namespace kvod::gateway::hls
