#include "service/store/migrations/first_level/old_viewings.h"

#include <algorithm>

#include "service/store/format/values.h"
#include "service/store/format/viewing.pb.h"

namespace kvod::store {
namespace {

using Stored = stored::Viewing;

// Releases up to 3.0.0 let a box back in for this long after its last save.
constexpr std::int64_t kLeftOpenMs = std::chrono::hours(6) / std::chrono::milliseconds(1);

// A box may have named any date, so this wraps where it would overflow.
Date date_of(std::int64_t ms, std::int64_t more = 0) {
  return Date(Date::duration(static_cast<std::uint64_t>(ms) + static_cast<std::uint64_t>(more)));
}

// Release 3.0.0 ranked its sessions by this date, so the household's place stays the one it was.
Date ranking_date(const Stored::EarlierSession& in) {
  if (!in.has_displaced_at()) return date_of(in.date());
  const Date before_displacement = date_of(in.displaced_at(), -1);
  return std::min(date_of(in.date()), std::max(before_displacement, date_of(in.pressed())));
}

void read_session_of_3_0(const Stored::EarlierSession& in, ViewingRecord& record) {
  const auto screen = static_cast<std::uint8_t>(in.screen());
  const Date began = date_of(in.began());
  const Date heard = date_of(in.heard());
  const auto grant = record.grants.find(screen);
  if (began >= (grant == record.grants.end() ? StoredGrant{} : grant->second).session_began) {
    record.grants[screen] = {in.session(), began, date_of(in.heard(), kLeftOpenMs), began,
                             in.closed() ? SessionEnd::kQuit : SessionEnd::kNotYet};
  }
  if (!in.has_frame()) return;
  record.places.merge({.place = {.frame = in.frame(), .finished = in.frame() == 0},
                       .screen = screen,
                       .parting = in.closed() ? Parting::kClosed : Parting::kNone,
                       .session = in.session(),
                       .began = began,
                       .sequence = in.sequence(),
                       .reached = ranking_date(in),
                       .saved = heard});
}

// Releases 1.0.0 and 2.0.0 kept one place, of no session.
void read_place_of_2_0(const Stored& in, ViewingRecord& record) {
  const auto screen = static_cast<std::uint8_t>(in.screen());
  const Date saved{std::chrono::seconds(in.saved_at())};
  if (in.left_open()) {
    record.grants.try_emplace(screen,
                              StoredGrant{.ends = saved + std::chrono::milliseconds(kLeftOpenMs),
                                          .session_began = saved});
  }
  if (!in.has_frame() || !record.places.empty()) return;
  record.places.merge({.place = {.frame = in.frame(), .finished = in.frame() == 0},
                       .screen = screen,
                       .parting = Parting::kClosed,
                       .began = saved,
                       .reached = saved,
                       .saved = saved});
}

}  // namespace

std::string upgrade_viewing(const std::string& value) {
  Stored in;
  parse_into(in, value);
  if (!in.has_frame() && !in.left_open() && in.earlier_sessions().empty()) return value;
  Stored rest = in;
  rest.clear_frame();
  rest.clear_left_open();
  rest.clear_earlier_sessions();
  ViewingRecord record = decode_viewing(versioned(rest));
  for (const auto& session : in.earlier_sessions()) read_session_of_3_0(session, record);
  read_place_of_2_0(in, record);
  return encode(record);
}

}  // namespace kvod::store
