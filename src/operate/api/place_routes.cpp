#include "operate/api/backend.h"
#include "operate/api/page.h"
#include "operate/api/routes.h"
#include "operate/office/accounts.h"
#include "operate/office/guide.h"
#include "operate/office/next_up.h"

namespace kvod::api {
namespace {

office::Viewings read_viewings(Backend& backend, const Call& call) {
  return backend.borrow_clients()->subscribers.read_viewings(call.subscriber());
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

// The household's, after a change.
Answer position_in(const Title& title, Backend& backend, const Call& call) {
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
  office::set_place(backend.borrow_clients()->subscribers, call.subscriber(), title,
                    {finished ? frame.value_or(last) : required(frame, "frame"), finished});
  return position_in(title, backend, call);
}

Answer remove_place(Backend& backend, const Call& call) {
  const Title title = title_of(backend, call);
  office::remove_place(backend.borrow_clients()->subscribers, call.subscriber(), title);
  return position_in(title, backend, call);
}

Answer edit_bookmark(bool is_set, Backend& backend, const Call& call) {
  const Title title = title_of(backend, call);
  FrameIndex frame = 0;
  if (!absl::SimpleAtoi(call.parameter("frame"), &frame) || frame < 0 ||
      frame > title.timeline.extent.last()) {
    throw Problem(Status::kBadRequest, "frame must be a whole number from 0 to {}",
                  title.timeline.extent.last());
  }
  office::set_bookmark(backend.borrow_clients()->subscribers, call.subscriber(), title, frame,
                       is_set);
  return position_in(title, backend, call);
}

Answer list_next_up(Backend& backend, const Call& call) {
  Page page(call);
  const office::Viewings viewings = read_viewings(backend, call);
  const store::Date now = backend.date();
  return page.with(backend.with_directory([&](const Directory& directory) {
    std::vector<office::NextUp> episodes =
        office::find_next_up(viewings, office::find_episodes(directory), now);
    page.cut(episodes, [](const office::NextUp& one) { return raw(one.episode->film_key()); });
    Json items = Json::array();
    for (const office::NextUp& one : episodes) items.push_back(office::describe_next_up(one));
    return items;
  }));
}

}  // namespace

Routes route_places() {
  return {{"listPlaces", list_places},
          {"setPlace", set_place},
          {"removePlace", remove_place},
          {"addBookmark", std::bind_front(edit_bookmark, true)},
          {"removeBookmark", std::bind_front(edit_bookmark, false)},
          {"listNextUp", list_next_up}};
}

}  // namespace kvod::api
