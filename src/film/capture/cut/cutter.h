#pragma once

#include "film/capture/cut/path_meter.h"
#include "film/capture/cut/picture_reel.h"
#include "film/capture/cut/sound_reel.h"
#include "film/capture/order.pb.h"
#include "film/media/ts/frame.h"

namespace kvod::capture {

// Makes a feed into blocks. It keeps no clock of its own: each block follows from the feed and the
// cursor of the block before, whichever recorder cut that. It does no I/O.
class Cutter {
 public:
  struct Block {
    Bytes play;  // plaintext, like the next
    Bytes scan;
    Cursor cursor;
    bool kept = false;  // its pictures are the feed's own
  };

  enum class Standing : std::uint8_t {
    kBehind,       // it has pictures which the stored version has skipped, and all of that one's
    kMayBeBehind,  // if the last of those is still on its way
    kNotBehind,
  };

  void add(FeedPacket packet, const Order& order);
  void add(Backlog packets, const Order& order);
  std::optional<Date> last_picture() const { return last_picture_; }  // when it came
  // By which this recorder hears the feed after the title's time. It cuts each block so much later.
  Seconds delay() const { return path_.delay(); }
  bool knows_its_path() const { return path_.is_known(); }

  // The format of a recording that begins at about `from`, once enough of the feed has come to
  // tell. What came well before that is dropped.
  std::optional<Format> survey(Date from, double stream_kbps);

  // These need an order that has its format.
  // `from` is the cursor of the block before, and what that has recorded is dropped.
  Layout plan(const Order& order, BlockIndex block, const Cursor& from);
  // Whether the block is still on the air, or more of it is worth waiting for.
  bool awaits_feed(const Order& order, BlockIndex block, const Layout& layout, Date now) const;
  // Of the latest plan. What the feed cannot give is a still picture or the slate, and silence.
  Block cut(const Order& order, BlockIndex block, const Layout& layout);

  // How the latest plan lies to the stored version of its block. `own` is the plan's cursor, and
  // `before` was given to it.
  Standing compare(const Cursor& own, const Cursor& stored, const Cursor& before);

  // The first that is left, those of the latest plan among them.
  std::optional<Stamp> next_picture();
  // When the first picture of the latest plan came, if it has any.
  std::optional<Date> arrival_of(const Layout& layout);
  // Names a stream of sound that came with the latest plan's block, and that no track has room for.
  std::optional<std::string> unrecorded_sound() const;

 private:
  struct Unrecorded {
    SoundStream stream;
    Date last_heard;
  };

  Timeline timeline_as_heard(const Order& order) const;
  void route_sound(const Format& format);
  void wind_to(const Order& order, BlockIndex block, const Cursor& from);
  void wind_sound_through(const Layout& layout);
  bool goes_on_from(const Cursor& before) const;
  bool may_skip(const Layout& layout, const Cursor& from);
  std::optional<int> find_silent_track(const Order& order, BlockIndex block, const Layout& layout);

  PictureReel pictures_;
  PathMeter path_;
  std::optional<Date> last_picture_;
  std::deque<Date> breaks_;       // in its hearing of the pictures
  Backlog unrouted_;              // sound
  std::deque<SoundReel> sounds_;  // one for each track
  std::optional<Unrecorded> unrecorded_;
  std::vector<media::ts::Frame> slate_;  // encoded once, since the feed piles up behind a long gap
};

}  // namespace kvod::capture
