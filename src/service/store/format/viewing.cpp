// A viewing as it is stored.
#include <algorithm>

#include "base/core/known_level.h"
#include "base/core/program.h"
#include "service/store/format/values.h"
#include "service/store/format/viewing.pb.h"

namespace kvod::store {
namespace {

using Stored = stored::Viewing;

// A box may name any date as its session's beginning, so these wrap where they would overflow.
std::int64_t ms_since(Date origin, Date date) {
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(date.time_since_epoch().count()) -
                                   origin.time_since_epoch().count());
}
Date date_after(Date origin, std::int64_t ms) {
  return Date(Date::duration(static_cast<std::uint64_t>(ms) + origin.time_since_epoch().count()));
}

StoredGrant grant_of(const ViewingRecord& record, std::uint8_t screen) {
  const auto found = record.grants.find(screen);
  return found == record.grants.end() ? StoredGrant{} : found->second;
}

void write_place(const SavedPlace& saved, const StoredGrant& grant, Stored::Place& out) {
  out.set_screen(saved.screen);
  if (saved.session != grant.viewing || saved.began != grant.session_began) {
    out.mutable_session()->set_number(saved.session);
    out.mutable_session()->set_began(ms_since({}, saved.began));
  }
  out.set_sequence(saved.sequence);
  out.set_frame(saved.place.frame);
  out.set_finished(saved.place.finished);
  out.set_evidence(static_cast<std::uint32_t>(saved.place.evidence));
  out.set_unattended(saved.unattended);
  out.set_parting(raw(saved.parting));
  out.set_reached(ms_since(saved.began, saved.reached));
  out.set_opened(ms_since({}, saved.opened));
  out.set_touched(ms_since(saved.began, saved.touched));
  out.set_saved(ms_since(saved.began, saved.saved));
  out.set_origin(raw(saved.origin));
}

SavedPlace read_place(const Stored::Place& in, const ViewingRecord& record) {
  const auto screen = static_cast<std::uint8_t>(in.screen());
  const StoredGrant grant = grant_of(record, screen);
  const Date began = in.has_session() ? date_after({}, in.session().began()) : grant.session_began;
  return {
      .place = {in.frame(), in.finished(), evidence_numbered(in.evidence())},
      .screen = screen,
      .unattended = in.unattended(),
      .parting =
          static_cast<Parting>(std::min<std::uint32_t>(in.parting(), raw(Parting::kViewerLeft))),
      .session = in.has_session() ? in.session().number() : grant.viewing,
      .began = began,
      .sequence = in.sequence(),
      .reached = date_after(began, in.reached()),
      .touched = date_after(began, in.touched()),
      .saved = date_after(began, in.saved()),
      .opened = date_after({}, in.opened()),
      .origin = static_cast<Origin>(std::min<std::uint32_t>(in.origin(), raw(Origin::kRemoved)))};
}

}  // namespace

std::string encode(const ViewingRecord& record) {
  Stored out;
  for (const SavedPlace& saved : record.places.all()) {
    write_place(saved, grant_of(record, saved.screen), *out.add_places());
  }
  for (const auto& [screen, grant] : record.grants) {
    Stored::Grant& entry = *out.add_grants();
    entry.set_screen(screen);
    entry.set_viewing(grant.viewing);
    entry.set_session_began(ms_since({}, grant.session_began));
    entry.set_end(raw(grant.end));
    entry.set_ends(ms_since(grant.session_began, grant.ends));
    entry.set_opened(ms_since(grant.session_began, grant.opened));
    entry.set_edition(raw(grant.edition));
  }
  out.mutable_bookmarks()->Add(record.bookmarks.begin(), record.bookmarks.end());
  for (const auto& [bookmark, edit] : record.edits) {
    Stored::Edit& entry = *out.add_edits();
    entry.set_bookmark(bookmark);
    entry.set_date(ms_since({}, edit.date));
    entry.set_session(edit.session);
    entry.set_began(ms_since({}, edit.began));
    entry.set_sequence(edit.sequence);
  }
  out.set_removals_forgotten(ms_since({}, record.removals_forgotten));
  out.set_trial_mark(known_level() >= Level::kTrial);
  return versioned(out);
}

ViewingRecord decode_viewing(std::string_view value) {
  Stored in;
  parse_into(in, value);
  if (in.has_frame() || in.left_open() || !in.earlier_sessions().empty()) refuse_unmigrated();
  // Whoever reads a level's field has learnt of the raise, and so does not write the value without.
  if (in.trial_mark() && supported_levels().contains(Level::kTrial)) {
    learn_level({Level::kTrial, std::string(program_release())});
  }
  ViewingRecord record{.bookmarks = {in.bookmarks().begin(), in.bookmarks().end()},
                       .removals_forgotten = date_after({}, in.removals_forgotten())};
  for (const Stored::Grant& grant : in.grants()) {
    const Date began = date_after({}, grant.session_began());
    record.grants[static_cast<std::uint8_t>(grant.screen())] = {
        grant.viewing(), date_after(began, grant.opened()),    date_after(began, grant.ends()),
        began,           static_cast<SessionEnd>(grant.end()), TitleId{grant.edition()}};
  }
  for (const Stored::Place& place : in.places()) record.places.merge(read_place(place, record));
  for (const Stored::Edit& edit : in.edits()) {
    record.edits[edit.bookmark()] = {date_after({}, edit.date()), edit.session(),
                                     date_after({}, edit.began()), edit.sequence()};
  }
  return record;
}

}  // namespace kvod::store
