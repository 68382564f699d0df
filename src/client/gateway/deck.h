#pragma once

#include <variant>

#include "client/box/box.h"
#include "client/settop/remote.h"

namespace kvod::gateway {

// A player's box, as the gateway's logic sees it. The box is elsewhere, so no call has an answer.
class Deck {
 public:
  struct Tuning {
    std::variant<std::string, box::Reopening> film;  // by its name, or the one that was granted
    std::optional<FrameIndex> frame;                 // with none, the saved place
    box::Opening opening = box::Opening::kChosen;

    bool has_grant() const;
  };

  // Each of these stands for the call of box::Box that has its name.
  enum class Signal : std::uint8_t {
    kKeyPressed,
    kLeftAlone,
    kViewerLeaves,
    kPlayerPlays,
    kPlayerFetches,
    kRecall,
    kDiscardFilm
  };
  struct Reached {
    Place place;
    Time at;
    bool saw_the_end = false;  // by the player's own word, so the record may say it
  };
  struct Interrupted {
    Duration length;  // which has just ended
  };
  struct Showing {
    FrameIndex frame;
  };
  struct Delivered {
    FrameIndex frames;
  };
  struct PlayerReported {
    FrameIndex frames_watched;
    std::uint32_t stalls;
  };
  struct SwitchTo {
    TitleId asset;
  };
  using Call = std::variant<Signal, SwitchTo, Reached, Interrupted, Showing, Delivered,
                            PlayerReported, box::Keys, box::CloseReason>;

  static void apply(Time now, const Call& call, box::Box& box);

  virtual ~Deck() = default;
  virtual void open(Tuning tuning) = 0;
  // These do nothing unless a film is open.
  virtual void press(settop::Press press) = 0;
  virtual void call(Call call) = 0;
};

}  // namespace kvod::gateway
