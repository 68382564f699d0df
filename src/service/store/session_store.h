#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <optional>
#include <vector>

#include "base/core/attendance.h"
#include "base/core/ids.h"
#include "base/core/time.h"
#include "service/store/places.h"
#include "service/store/stop_list.h"
#include "service/store/stored_grant.h"

namespace kvod::store {

// One household's places and bookmarks in one film.
struct Viewing {
  SubscriberId subscriber{};
  TitleId title{};

  auto operator<=>(const Viewing&) const = default;
};

struct Recalled {
  Places places;
  std::vector<FrameIndex> bookmarks;
  std::optional<StoredGrant> grant;  // the asking screen's latest
};

struct Position {
  TitleId title{};
  Places places;
};

// It says whose it is and when the viewer acted, so it does not matter which node writes it, how
// late or how often.
struct Save {
  enum class Kind : std::uint8_t {
    kPosition,
    kBookmark,
    kBookmarkRemoval,
    kNoPlace,  // it brings only the grant
  };

  Viewing viewing;
  std::uint64_t session = 0;
  Date began{};
  std::uint64_t sequence = 0;
  Kind kind = Kind::kPosition;
  FrameIndex frame = 0;
  Date date{};  // when the picture reached the frame, or the bookmark was edited
  Parting parting = Parting::kNone;
  std::uint8_t screen = 0;
  // These are as in Place and SavedPlace.
  bool finished = false;
  Evidence evidence = Evidence::kShown;
  Attendance attendance = Attendance::kAttended;
  Date touched{};
  std::optional<StoredGrant> grant;  // if the session was admitted
  bool is_relayed = false;  // the session plays through another node, which has been asked too
  Origin origin = Origin::kPlayed;

  bool operator==(const Save&) const = default;
};

enum class SaveOutcome : std::uint8_t {
  kCommitted,   // or a later save of the same session is
  kOvertaken,   // the store holds what another session did later
  kSuperseded,  // another session has this screen's place
  kTooManyBookmarks,
  kTooLate,  // the bookmark may have been removed since, and the store no longer knows
  kBarred,   // the subscriber has been forgotten since the session began
};

// Positions, bookmarks and viewing records. An answer comes later, on the caller's thread, at most
// once; while the store is out of reach it may never come, and the box asks again.
class SessionStore {
 public:
  virtual ~SessionStore() = default;

  // The date by the members' clocks, once they have been heard. Saves are dated by it.
  virtual std::optional<Date> agreed_date(Time now) const = 0;

  // Changes nothing.
  virtual void recall(Viewing viewing, std::uint8_t screen,
                      std::function<void(Time, const Recalled&)> done) = 0;
  virtual void save(const Save& save, std::function<void(Time, SaveOutcome)> done) = 0;
  // Every position of the subscriber's, in no order.
  virtual void list(SubscriberId subscriber,
                    std::function<void(Time, const std::vector<Position>&)> done) = 0;

  // Merges it into the session's record and its household, which may add to the stop list.
  virtual void report(const SessionReport& report, std::function<void(Time)> done) = 0;
  // As last heard from the store.
  virtual const StopList& stop_list() const = 0;
};

}  // namespace kvod::store
