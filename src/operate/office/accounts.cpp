#include "operate/office/accounts.h"

#include <fmt/format.h>

#include "film/media/asset_folder.h"
#include "operate/upkeep/reach.h"

namespace kvod::office {
namespace {

Json date_if_known(store::Date date) {
  if (date == store::Date{}) return {};
  return iso_date(std::chrono::floor<std::chrono::seconds>(date));
}

Place place_in(const Title* title, const store::SavedPlace& saved) {
  return title != nullptr ? saved.in(*title) : saved.place;
}

Json describe_screens(const store::Places& places, const Title* title) {
  constexpr std::array kEvidence{"shown", "reported", "fetched"};
  Json screens = Json::array();
  for (const store::SavedPlace* saved : places.choices()) {
    screens.push_back({{"screen", saved->screen},
                       {"frame", place_in(title, *saved).frame},
                       {"finished", place_in(title, *saved).finished},
                       {"evidence", kEvidence.at(static_cast<std::size_t>(saved->place.evidence))},
                       {"unattended", saved->unattended},
                       {"reached_at", date_if_known(saved->reached)}});
  }
  return screens;
}

// Those that a shorter master has no frame for stay stored, for a rollback.
std::vector<FrameIndex> bookmarks_within(const Title& title, const store::ViewingRecord& record) {
  std::vector<FrameIndex> bookmarks = store::bookmarks_in(title, record.bookmarks);
  std::erase_if(bookmarks, [&](FrameIndex frame) { return frame >= title.timeline.extent.end; });
  return bookmarks;
}

}  // namespace

bool has_a_position(const store::ViewingRecord& record) {
  return !record.places.empty() || !record.bookmarks.empty();
}

Json describe_position(TitleId id, const store::ViewingRecord& record, const Title* title) {
  const store::SavedPlace* saved = record.places.summary();
  std::optional<FrameIndex> frame;
  if (saved != nullptr) frame = place_in(title, *saved).resume_frame();
  return {
      {"title", title != nullptr ? title->name : media::to_hex(id)},
      {"film_id", title != nullptr ? Json(title->film_id) : Json()},
      {"frame", frame ? Json(*frame) : Json()},
      {"position_s", frame && title != nullptr ? Json(title->timeline.time_of(*frame)) : Json()},
      {"saved_at", frame ? date_if_known(saved->saved) : Json()},
      {"bookmarks", title != nullptr ? bookmarks_within(*title, record) : record.bookmarks},
      {"screens", describe_screens(record.places, title)}};
}

Json describe_positions(const Viewings& viewings, const Directory& directory) {
  std::vector<Json> positions;
  for (const auto& [id, record] : viewings) {
    if (!has_a_position(record)) continue;
    positions.push_back(describe_position(id, record, directory.find_by_viewings(id)));
  }
  std::ranges::stable_sort(positions, std::greater(),
                           [](const Json& position) { return position["saved_at"]; });
  return positions;
}

Json describe_seats(const std::vector<store::Household::Seat>& seats) {
  Json playing = Json::array();
  for (const store::Household::Seat& seat : seats) {
    playing.push_back({{"screen", seat.screen},
                       {"began", iso_date(seat.session.began)},
                       {"session", fmt::format("{:016x}", seat.session.number)}});
  }
  return playing;
}

Json describe_account(const store::Subscribers::Account& account, const Directory& directory) {
  const std::optional<store::Date> since = account.blocked_since;
  Json refunds = Json::array();
  for (const auto& [film_id, date] : account.refunded) {
    refunds.push_back({{"film_id", film_id}, {"revoked_at", iso_date(date)}});
  }
  return {{"blocked", since.has_value()},
          {"blocked_since", since ? Json(iso_date(*since)) : Json()},
          {"revoked", refunds},
          {"playing", describe_seats(account.playing)},
          {"positions", describe_positions(account.viewings, directory)}};
}

Json block(const cluster::Cluster& cluster, store::Subscribers& store, SubscriberId subscriber) {
  store.block(subscriber);
  const auto [unreached, holds] = upkeep::await_block(cluster, subscriber);
  if (!holds) {
    throw store::Unanswered(
        "the block is stored, but has not reached {}, where the subscriber can watch until the "
        "store is in reach again",
        fmt::to_string(fmt::join(unreached, ", ")));
  }
  return {{"blocked", true}, {"unreached", unreached}};
}

Json unblock(store::Subscribers& store, SubscriberId subscriber) {
  store.unblock(subscriber);
  return {{"blocked", false}};
}

Json forget(store::Subscribers& store, SubscriberId subscriber) {
  const auto [viewings, records] = store.forget(subscriber);
  return {{"positions_erased", viewings},
          {"records_erased", records},
          {"blocked", store.read(subscriber).blocked_since.has_value()}};
}

}  // namespace kvod::office
