#include "operate/office/guide.h"

#include "base/core/error.h"
#include "base/os/entropy.h"

namespace kvod::office {
namespace {

using store::Save;

constexpr std::uint8_t kGuidesScreen = UINT8_MAX;

void save_as_guide(store::Subscribers& store, SubscriberId subscriber, const Title& edition,
                   Save save) {
  save.viewing = {subscriber, edition.film_key()};
  save.session = os::fresh_seed();
  save.began = save.date = store.date();
  save.sequence = 1;
  save.parting = store::Parting::kViewerLeft;
  save.screen = kGuidesScreen;
  save.evidence = Evidence::kReported;
  using enum store::SaveOutcome;
  const store::SaveOutcome outcome = store.save(save);
  if (outcome == kTooManyBookmarks) throw Error("a film has {} bookmarks at most", kMaxBookmarks);
  if (outcome == kTooLate || outcome == kBarred) {
    throw Error("a later change has overtaken this one");
  }
}

}  // namespace

void set_place(store::Subscribers& store, SubscriberId subscriber, const Title& edition,
               Place place) {
  save_as_guide(store, subscriber, edition,
                {.frame = place.frame - edition.place_shift,
                 .finished = place.finished,
                 .origin = store::Origin::kChosen});
}

// To erase the place would let any save that is on its way bring it back, however old.
void remove_place(store::Subscribers& store, SubscriberId subscriber, const Title& edition) {
  save_as_guide(store, subscriber, edition, {.origin = store::Origin::kRemoved});
}

void set_bookmark(store::Subscribers& store, SubscriberId subscriber, const Title& edition,
                  FrameIndex frame, bool is_set) {
  save_as_guide(store, subscriber, edition,
                {.kind = is_set ? Save::Kind::kBookmark : Save::Kind::kBookmarkRemoval,
                 .frame = frame - edition.place_shift});
}

}  // namespace kvod::office
