#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/box/observer.h"

namespace kvod::settop {

// Something that the viewer should be told.
struct Notice {
  enum class Kind : std::uint8_t {
    kAdmitted,
    kRefused,
    kPlaying,  // these three: a command has taken effect
    kPaused,
    kScanning,
    kMoved,
    kGap,
    kStall,
    kInterrupted,
    kSaved,
    kBookmarked,
    kNotSaved,
    kClosed,
    kBookmarkRemoved,
    kTokenRejected,
    kEnded,  // a box that waits at the film's end has got there
    kWaiting,
    kResized,  // the programme's end has been moved or recorded
    kNoFilm,   // for a start that was granted; only the owner of a BlockStore is told
  };
  struct Live {
    FrameIndex edge = 0;  // moves on at normal speed, also beyond the end
    Time at;              // when the edge was there
    Extent extent;
  };

  Kind kind{};
  std::string text;  // for a person to read
  FrameIndex frame = 0;
  FrameIndex count = 0;               // of a gap
  int speed = 1;                      // of a scan
  std::vector<FrameIndex> bookmarks;  // on admission
  std::optional<box::Refusal> refusal;
  std::optional<box::CloseReason> close_reason;
  bool automatic = false;                // of an effect: the viewer pressed nothing
  std::vector<box::ScreenPlace> others;  // on admission after a resume
  std::optional<Live> live;              // of a live edition: on admission, and when it is resized
  bool is_replaced = false;  // with kClosed: by a newer player of its screen, at the same gateway

  bool may_pass() const;  // of a refusal: the same request may succeed later
  std::string to_json() const;
};

// Keeps the film of boxes that keep none themselves. It is called on their thread.
class BlockStore {
 public:
  virtual ~BlockStore() = default;
  virtual bool has(const wire::BlockName& name) = 0;
  virtual std::optional<BlockIndex> next_held(TitleId title, BlockIndex from) = 0;
  virtual void take(const Title& title, BlockIndex block, ByteView plaintext) = 0;
};

// Where a set-top box's output goes. No call may re-enter the box.
class Screen {
 public:
  virtual ~Screen() = default;
  virtual void tune(const Title& title) = 0;  // just before the notice of admission
  virtual void show(const box::FrameRun& run) = 0;
  virtual void tell(const Notice& notice) = 0;
  virtual void grant(const std::string& /*grant*/) {}  // before `tune`, and at each renewal
  virtual void recall(const box::Recalled& /*recalled*/) {}
  virtual void list(const std::optional<std::vector<box::Unfinished>>& /*films*/) {}
};

}  // namespace kvod::settop
