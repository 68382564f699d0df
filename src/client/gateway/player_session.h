#pragma once

#include <array>

#include "base/core/phase.h"
#include "client/gateway/deck.h"
#include "client/settop/screen.h"

namespace kvod::gateway {

// One player's viewing of one film, whether by HLS, RTSP or the page. The protocol says what it has
// seen the player do, and this class alone decides what that proves to the cluster:
//
// - A place is saved with its evidence, and is dated no later than is certain.
// - A screen counts against its household only while there are fresh signs that it plays.
// - The viewing has one grant, which only the viewer's own leaving gives up.
// - What plays on by itself after an outage counts for this screen alone, until a key is pressed.
//   After a short one it counts for all, unless another screen has played since.
//
// It stands between the box and the protocol's own Screen, and has no thread, socket or clock.
class PlayerSession final : public settop::Screen {
 public:
  enum class Stage : std::uint8_t { kShut, kOpening, kOpen };
  struct Order {
    std::string title;  // the name to open, if there is no grant or the grant is refused
    std::string grant;  // of a viewing that goes on
    bool name_means_another = false;  // than the grant's title
  };
  // A player's own word of where its picture is. A player sends one at a time.
  struct Report {
    enum class Buffer : std::uint8_t { kUnknown, kFed, kDry };

    Seconds place = 0;
    Buffer buffer = Buffer::kUnknown;
    std::uint32_t stalls = 0;  // since the last report
  };

  // A player that has got this near to the end has seen the film.
  static constexpr Seconds kLastMoments = 2;

  PlayerSession(Order order, Deck& deck, settop::Screen& player)
      : order_(std::move(order)), deck_(deck), player_(player) {}

  void open(Time now, std::optional<FrameIndex> frame, box::Opening opening);
  // The same for a player that has been silent, or at another gateway. All that is known of it
  // holds.
  void go_on(std::optional<FrameIndex> frame);
  void forget_grant() { order_.grant.clear(); }  // so the film is opened by its name
  void quit();                                   // the viewer has left
  void suspend();                                // the player may come back

  // What the viewer did.
  void key_pressed(Duration delay = {});
  void press(settop::Press key, Duration delay);  // for the box, after so long on its way
  void sought(Time now, Duration delay = {});
  void set_off(Time now);  // the player has asked for its first picture
  void viewer_leaves() { deck_.call(Deck::Signal::kViewerLeaves); }
  // The player starts where no viewer chose to. A later saved place stays until the player passes
  // it or the viewer seeks, unless that place is no longer the one that was `found` earlier.
  void began_unasked(std::optional<FrameIndex> found = {});

  // What the player did.
  void shows(FrameIndex frame);
  void reports(Time now, const Report& report);
  void reached(Place place, Time at);  // by the protocol's own reckoning
  void plays();
  void takes_film();  // which a player that has come back by itself may do in a pause
  void fetches();     // the same, by a player that would do so in any pause
  // The same as `key_pressed`, for a key that may be all that a new session knows of the past.
  void key_pressed_since(Time earliest, Duration delay);
  void went_without_film(Duration length);
  void lost_sight();  // another session may count what it watches until its next report
  // How long the player has just been out of touch, or 0. A key that comes then may be that old.
  void was_cut_off(Duration length);
  // For a player that speaks every second while it is awake. Call it before heeding what it said.
  void spoke(Time now);

  // From the box.
  void grant(const std::string& grant) override { order_.grant = grant; }
  void recall(const box::Recalled& recalled) override;
  void tune(const Title& title) override;
  void show(const box::FrameRun& run) override { player_.show(run); }
  void tell(const settop::Notice& notice) override;

  Stage stage() const { return stage_; }
  bool is_open() const { return stage_ == Stage::kOpen; }
  bool has_been_admitted() const { return timeline_.has_value(); }
  bool has_recalled() const { return sitting_.saved.has_value(); }
  const std::string& grant() const { return order_.grant; }
  // Both are infinite for a film that was never live. Beyond its live edge a box would start
  // elsewhere than it was told, so a jump stays short of that.
  Seconds live_edge(Time now) const { return live_edge_.position_at(now); }
  Seconds furthest_jump(Time now) const;

 private:
  // Why the picture has stood still.
  enum class Lull : std::uint8_t { kNone, kPause, kOutage };

  // What has been learned since the player last came to this gateway.
  struct Sitting {
    // A reconnection's first reports have no earlier one to be dated by.
    bool is_undated() const { return !heard_at[0]; }

    bool is_attended = false;      // as the box was last told
    bool may_only_refill = false;  // the player came back by itself, and has not been seen to play
    bool saw_the_end = false;
    std::optional<FrameIndex> saved;  // in the store, once that has answered
    bool spares_saved = false;
    std::optional<FrameIndex> found;
    std::optional<Place> named;
    std::optional<FrameIndex> shown;

    std::optional<Seconds> reported;              // since the last seek
    Time reached_at;                              // at the earliest
    std::array<std::optional<Time>, 2> heard_at;  // the last two reports, the earlier first
    std::optional<Time> spoke_at;
    Duration cut_off_for{};
    Lull lull = Lull::kNone;
    bool is_out_of_sight = false;
  };

  // What the record of the box's present session says.
  struct Figures {
    Seconds watched = 0;
    std::uint32_t stalls = 0;
  };

  void tune_in();
  void recall_place_to_spare();
  Seconds follow_picture(Time now, Seconds place);
  void follow_lull(Duration still_for, Report::Buffer buffer);
  bool is_short_of_saved_place(Place place) const;

  Order order_;
  Deck& deck_;
  settop::Screen& player_;
  Stage stage_ = Stage::kShut;
  Deck::Tuning tuning_;  // the last
  std::optional<Timeline> timeline_;
  Phase live_edge_ = Phase::already();
  Sitting sitting_;
  Figures figures_;
};

}  // namespace kvod::gateway
