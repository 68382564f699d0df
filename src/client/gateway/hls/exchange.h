#pragma once

#include <functional>
#include <memory>

#include "client/gateway/hls/cache.h"
#include "client/gateway/hls/cmcd.h"
#include "client/gateway/hls/player_buffer.h"
#include "client/gateway/hls/playlist.h"

namespace kvod::gateway::hls {

struct Answer {
  enum class Outcome : std::uint8_t {
    kOk,
    kGap,
    kForbidden,
    kNotFound,
    kDisplaced,
    kUnavailable,
    kElsewhere,  // another gateway may hold the viewing by now
  };

  Outcome outcome = Outcome::kOk;
  std::string text;  // a playlist, or why not
  std::vector<ByteView> film;
  std::vector<Cache::Ref> packages;     // which `film` points into
  std::optional<TitleId> subtitles_of;  // the player may have the track that it asked for
  std::optional<Protection> licence;    // the player may have these keys
  bool next_session_decides = false;    // this refusal is of a session that is about to end
};

// A viewing's folder is PASS[~RESUMED[~CUT]]. RESUMED is `Request::resumed_at`, or empty. CUT is
// the film that its playlists leave out, in milliseconds, which report.js adds to the player's
// clock.
inline constexpr char kFolderMark = '~';
inline constexpr std::string_view kLicencePath = "/licence/clearkey";

struct Request {
  using Reply = std::function<void(Answer)>;

  Resource resource;
  std::optional<Seconds> start;
  bool starts_live = false;
  bool trim = false;
  Cmcd cmcd;
  Capacity capacity;
  bool in_folder = false;                // by its URL
  std::optional<FrameIndex> resumed_at;  // the same: the saved place when the viewing began
  bool is_direct = false;                // so its connection is the player's own
  bool head_only = false;                // so the player is given no film
  std::string site;                      // the gateway's URL, as a manifest's player knows it
  std::weak_ptr<Reply> reply;            // it expires if the player hangs up
};

// What a page with report.js says.
struct PageReport {
  enum class Key : std::uint8_t { kNone, kSeek, kOther };

  std::optional<Seconds> place;
  Key key = Key::kNone;                 // that the viewer has pressed since the last report
  std::optional<std::uint32_t> stalls;  // that began since then; none if the picture has had film
  bool leaves = false;
  Time pressed_at = kNever;  // that key, if the page knows the date

  bool is_heartbeat() const { return !place && key == Key::kNone && !leaves; }
};

}  // namespace kvod::gateway::hls
