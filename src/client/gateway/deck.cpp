#include "client/gateway/deck.h"

namespace kvod::gateway {
namespace {

struct Caller {
  void operator()(Deck::Signal signal) const {
    switch (signal) {
      case Deck::Signal::kKeyPressed:
        return box.key_pressed(now);
      case Deck::Signal::kLeftAlone:
        return box.left_alone();
      case Deck::Signal::kViewerLeaves:
        return box.viewer_leaves();
      case Deck::Signal::kPlayerPlays:
        return box.player_plays(now);
      case Deck::Signal::kPlayerFetches:
        return box.player_fetches(now);
      case Deck::Signal::kRecall:
        return box.recall(now);
      case Deck::Signal::kDiscardFilm:
        return box.discard_film();
    }
  }
  void operator()(const Deck::Reached& reached) const { box.reached(reached.place, reached.at); }
  void operator()(Deck::Interrupted pause) const { box.interrupted(now - pause.length); }
  void operator()(Deck::SwitchTo to) const { box.switch_to(now, to.asset); }
  void operator()(Deck::Showing showing) const { box.showing(now, showing.frame); }
  void operator()(Deck::Delivered delivered) const { box.delivered(delivered.frames); }
  void operator()(Deck::PlayerReported totals) const {
    box.player_reported({totals.frames_watched, totals.stalls});
  }
  void operator()(box::Keys keys) const { box.set_keys(keys); }
  void operator()(box::CloseReason reason) const { box.close(now, reason); }

  Time now;
  box::Box& box;
};

}  // namespace

bool Deck::Tuning::has_grant() const {
  const auto* reopening = std::get_if<box::Reopening>(&film);
  return reopening != nullptr && !reopening->grant.empty();
}

void Deck::apply(Time now, const Call& call, box::Box& box) { std::visit(Caller{now, box}, call); }

}  // namespace kvod::gateway
