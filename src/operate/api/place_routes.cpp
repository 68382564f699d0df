#include "base/os/entropy.h"
#include "operate/api/backend.h"
#include "operate/api/page.h"
#include "operate/api/routes.h"
#include "operate/office/accounts.h"
#include "operate/office/next_up.h"
#include "operate/office/subscriber_number.h"

namespace kvod::api {
namespace {

using Kind = store::Save::Kind;

// A guide is one more screen of the household, so it overwrites no box's own place.
constexpr std::uint8_t kGuidesScreen = UINT8_MAX;

SubscriberId subscriber_of(const Call& call) {
  return office::parse_subscriber(call.parameter("subscriber"));
}

office::Viewings read_viewings(Backend& backend, const Call& call) {
  return backend.borrow_clients()->subscribers.read(subscriber_of(call)).viewings;
}

Answer list_places(Backend& backend, const Call& call) {
  Page page(call);
  const office::Viewings all = read_viewings(backend, call);
  std::vector<std::pair<TitleId, store::ViewingRecord>> some(all.begin(), all.end());
  std::erase_if(some, [](const auto& one) { return !office::has_a_position(one.second); });
  page.cut(some, [](const auto& one) { return raw(one.first); });
  return page.with(backend.with_directory([&](const Directory& directory) {
    return office::describe_positions({some.begin(), some.end()}, directory);
  }));
}

// `frame` is of that edition. The answer is the household's position afterwards.
Answer save(Backend& backend, const Call& call, const Title& title, Kind kind, FrameIndex frame,
            bool finished = false) {
  const store::Date now = backend.date();
  const store::SaveOutcome outcome =
      backend.save({.viewing = {subscriber_of(call), title.film_key()},
                    .session = os::fresh_seed(),
                    .began = now,
                    .sequence = 1,
                    .kind = kind,
                    .frame = frame - title.place_shift,
                    .date = now,
                    .parting = store::Parting::kViewerLeft,
                    .screen = kGuidesScreen,
                    .finished = finished,
                    .evidence = Evidence::kReported});
  using enum store::SaveOutcome;
  if (outcome == kTooManyBookmarks) {
    throw Problem(Status::kConflict, "a film has {} bookmarks at most", kMaxBookmarks);
  }
  if (outcome == kTooLate || outcome == kBarred) {
    throw Problem(Status::kConflict, "a later change has overtaken this one");
  }
  return {.body = office::describe_position(
              title.film_key(), read_viewings(backend, call)[title.film_key()], &title)};
}

Title title_of(Backend& backend, const Call& call) {
  return backend.find_film(call.parameter("film")).title();
}

Answer set_place(Backend& backend, const Call& call) {
  const Title title = title_of(backend, call);
  const FrameIndex last = title.timeline.extent.last();
  const bool finished = call.fields.flag("finished").value_or(false);
  const auto frame = call.fields.whole("frame", 0, last);
  return save(backend, call, title, Kind::kPosition,
              finished ? frame.value_or(last) : required(frame, "frame"), finished);
}

// To erase the place would let any save that is on its way bring it back, however old.
Answer remove_place(Backend& backend, const Call& call) {
  return save(backend, call, title_of(backend, call), Kind::kPosition, 0);
}

Answer edit_bookmark(Kind kind, Backend& backend, const Call& call) {
  const Title title = title_of(backend, call);
  FrameIndex frame = 0;
  if (!absl::SimpleAtoi(call.parameter("frame"), &frame) || frame < 0 ||
      frame > title.timeline.extent.last()) {
    throw Problem(Status::kBadRequest, "frame must be a whole number from 0 to {}",
                  title.timeline.extent.last());
  }
  return save(backend, call, title, kind, frame);
}

Answer list_next_up(Backend& backend, const Call& call) {
  Page page(call);
  const office::Viewings viewings = read_viewings(backend, call);
  const store::Date now = backend.date();
  return page.with(backend.with_directory([&](const Directory& directory) {
    std::vector<office::NextUp> episodes = office::find_next_up(viewings, directory, now);
    page.cut(episodes, [](const office::NextUp& one) { return raw(one.episode->film_key()); });
    Json items = Json::array();
    for (const office::NextUp& one : episodes) items.push_back(office::describe_next_up(one));
    return items;
  }));
}

}  // namespace

Handlers route_places(Backend& backend) {
  const auto on = [&](auto handler) { return std::bind_front(handler, std::ref(backend)); };
  return {{"listPlaces", on(list_places)},
          {"setPlace", on(set_place)},
          {"removePlace", on(remove_place)},
          {"addBookmark", on(std::bind_front(edit_bookmark, Kind::kBookmark))},
          {"removeBookmark", on(std::bind_front(edit_bookmark, Kind::kBookmarkRemoval))},
          {"listNextUp", on(list_next_up)}};
}

}  // namespace kvod::api
