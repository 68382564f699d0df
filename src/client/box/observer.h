#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/core/place.h"
#include "base/core/title.h"
#include "protocol/wire/packet.h"

namespace kvod::box {

enum class CommandKind : std::uint8_t { kPlay, kPause, kScan, kSeek };

struct Command {
  std::uint32_t id = 0;
  CommandKind kind = CommandKind::kPlay;
  // The first frame that it will present: for a scan a key frame. For a pause, the next one due.
  FrameIndex frame = 0;
  int speed = 1;
  // The box's own play, after a scan has reached the start or an interruption has ended; or its own
  // seek, after a scan has reached the live edge.
  bool automatic = false;
  bool lands_live = false;  // a seek that the live edge has cut short
};

// Frames of one block that were presented one after another, or one picture of a scan.
struct FrameRun {
  FrameIndex first = 0;
  FrameIndex last = 0;
  Time first_at;
  Time last_at;
  wire::Track track = wire::Track::kPlay;
  bool intact = true;                  // what Observer::inspect said of the block
  std::shared_ptr<const Bytes> block;  // all of its plaintext; null unless Options::keep_bytes
};

// Where one of the household's screens has been in the film.
struct ScreenPlace {
  std::uint8_t screen = 0;
  Place place;
  std::chrono::sys_seconds reached_at{};
};

// What the store holds of the household in the film.
struct Recalled {
  std::optional<FrameIndex> frame;  // from which this screen resumes; 0 if the film was finished
  Evidence evidence{};              // for that frame
  std::vector<FrameIndex> bookmarks;
  std::vector<ScreenPlace> others;  // the latest first
};

enum class SaveKind : std::uint8_t { kPosition, kBookmark, kBookmarkRemoval };

enum class CloseReason : std::uint8_t {
  kEnd,
  kQuit,
  kDisplaced,      // by a newer session on this screen, or on one more than the household may have
  kBlocked,        // the operator has blocked the subscriber
  kNotAllowed,     // the token no longer opens the title
  kTokenRejected,  // the cluster no longer takes the billing key that the token was made with
  kTitleErased,    // the operator has purged it
  kGrantEnded,     // its 12 hours are over, and the title or the token admits no newcomer
  kSuspended,      // by the owner, whose player may come back: the grant stays
};

// A film that the household has begun, on any of its screens.
struct Unfinished {
  std::string title;
  FrameIndex frame = 0;
  Seconds position = 0;
  Seconds length = 0;
  std::chrono::sys_seconds saved_at{};
};

// Why an opening failed, as far as firmware needs to know.
enum class Refusal : std::uint8_t {
  kNoSuchTitle,    // or it has been retired
  kNoRoom,         // try again later
  kTokenExpired,   // get a new one
  kTokenRejected,  // it was not signed with this cluster's billing key; get a new one
  kNotAllowed,     // the subscriber may not watch this
  kWrongVersion,   // the nodes speak another version of the wire; update the firmware
  kNoAnswer,       // from any node that could serve it
  kStoreDown,      // the saved place cannot be read; an opening at a given frame may work
  kBlocked,        // the operator has blocked the subscriber
  kDisplaced,      // a reconnection: a later viewing has the screen
  kGrantEnded,     // a reconnection: the viewing has ended
  kCannotPlay,     // the title is beyond Options::video or Options::buffer
  kLineTooSlow,    // for this title, by Options::line_kbps
};

// What the viewer gets, in the order in which it happens. Unless Options::every_frame is set,
// frames are reported up to one block's time after they were presented, but always before any
// later event. No call may re-enter the box.
class Observer {
 public:
  virtual ~Observer() = default;

  // Sees each block once, when it has been opened and long before it is presented.
  virtual bool inspect(const wire::BlockName& /*name*/, ByteView /*plaintext*/) { return true; }
  // For an owner that keeps the film of many boxes itself: whether it has this block already. The
  // box then counts it as held, and spares itself putting it together and opening it.
  virtual bool has(const wire::BlockName& /*name*/) { return false; }
  // The first block of play from `from` on that such an owner has. The box takes it without waiting
  // to be sent it, and tells its node so at the next control.
  virtual std::optional<BlockIndex> next_held(TitleId /*title*/, BlockIndex /*from*/) { return {}; }

  // Answers Box::recall, and comes before `admitted` in every resume.
  virtual void recalled(Time /*now*/, const Recalled& /*recalled*/) {}
  // What `Box::reopen` needs. It comes just before `admitted`, and whenever a node renews it. Any
  // copy serves for the whole viewing.
  virtual void granted(Time /*now*/, const std::string& /*grant*/) {}
  // Play begins at `frame`, with no command or effect. Bookmarks are the store's, on a resume.
  virtual void admitted(Time /*now*/, const Title& /*title*/, FrameIndex /*frame*/,
                        std::span<const FrameIndex> /*bookmarks*/, AccessId /*node*/) {}
  // For a live edition: just before `admitted`, and whenever its end is moved or recorded.
  // `edge` moves on at normal speed, and is beyond the end once the programme is over.
  virtual void is_live(Time /*now*/, FrameIndex /*edge*/, const Extent& /*extent*/) {}
  // Override this for the code, or `refused` for the words alone.
  virtual void refused_with(Time now, Refusal /*code*/, std::string_view reason) {
    refused(now, reason);
  }
  virtual void refused(Time /*now*/, std::string_view /*reason*/) {}
  virtual void moved(Time /*now*/, AccessId /*node*/) {}
  // With Options::waits_at_end: the picture has come to the film's end, and stands there.
  virtual void reached_end(Time /*now*/) {}
  // Just before an admitted session is closed. Behind a decoder, later frames were never seen.
  virtual void stopped_at(Time /*now*/, FrameIndex /*picture*/) {}
  virtual void closed(Time /*now*/, CloseReason /*reason*/) {}

  virtual void commanded(Time /*now*/, const Command& /*command*/) {}
  virtual void took_effect(Time /*now*/, const Command& /*command*/) {}

  virtual void presented(const FrameRun& /*run*/) {}
  virtual void gap(Time /*now*/, FrameIndex /*first*/, FrameIndex /*count*/,
                   std::string_view /*reason*/) {}
  // Comes when the stall ends: `frame` was due `held` ago.
  virtual void stalled(Time /*now*/, FrameIndex /*frame*/, Duration /*held*/) {}
  // A picture has been asked for, and for 1.5 s there has been neither one nor a gap. It comes once
  // for each wait, which ends with a picture, a pause or an interruption.
  virtual void waiting(Time /*now*/, FrameIndex /*frame*/) {}
  // Nodes have served a start at this frame for 2 s more, and too little film has come.
  virtual void failed_to_start(Time /*now*/, FrameIndex /*frame*/) {}
  virtual void interrupted(Time /*now*/) {}
  // The line loses this share of its packets, too many for a picture. The box rests it for a while.
  virtual void line_failed(Time /*now*/, double /*loss*/, Duration /*rest*/) {}

  virtual void saving(Time /*now*/, std::uint64_t /*id*/, FrameIndex /*frame*/, SaveKind /*kind*/) {
  }
  virtual void saved(Time /*now*/, std::uint64_t /*id*/) {}
  virtual void not_saved(Time /*now*/, std::uint64_t /*id*/, std::string_view /*reason*/) {}

  // The latest first; or nothing, if the store has not answered within Options::patience.
  virtual void listed(Time /*now*/, const std::optional<std::vector<Unfinished>>& /*films*/) {}
  // A token that was given to `renew_token` is not genuine. The box goes on with the one before.
  virtual void token_rejected(Time /*now*/) {}
};

}  // namespace kvod::box
