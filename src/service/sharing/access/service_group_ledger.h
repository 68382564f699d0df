#pragma once

#include "service/capacity/total.h"
#include "service/sharing/access/film.h"

namespace kvod::sharing {

// The leases and reservations of one node's viewers in one service group. A stream counts once,
// however many of them ride it, and from now on, even if their rides begin later.
class ServiceGroupLedger {
 public:
  // All that one viewer holds.
  struct Entry {
    Entry(const Viewer& viewer, const Route& route, const Reservation& its_reservation,
          Rate its_asks);

    TitleId title;
    ViewerId only;  // as in VirtualStream
    absl::InlinedVector<Phase, 2> rides;
    Reservation reservation;
    Rate asks;
    bool is_guest;
  };

  // Returns the entry that the viewer had.
  std::optional<Entry> exchange(ViewerId viewer, std::optional<Entry> entry);
  // Of the streams that the viewer rides, those that nobody else in the group does.
  int sole_rides(ViewerId viewer) const;

  // What is kept in the group for a viewer whose box has fallen silent.
  Rate room_to_come_back(const Viewer& viewer);
  // A viewer has one start at a time. One that it has been promised is held beside that.
  enum class StartIs : std::uint8_t { kRunning, kPromised };
  void set_start(ViewerId viewer, StartIs kind, std::optional<capacity::Start> start);
  void set_shared_start(StreamId stream, capacity::Start start);
  void advance(Time now);

  // The film that is owed to viewers who have no start to bring it.
  ByteCount arrears(const Streams& transport) const;
  Rate starting() const { return starting_.value(); }
  ServiceGroupShare share(std::size_t peers) const;

 private:
  void count(const Entry& entry, int sign);

  absl::btree_map<ViewerId, Entry> entries_;
  absl::btree_map<std::tuple<TitleId, Phase, ViewerId>, int> riders_;
  absl::btree_map<std::pair<TitleId, Reservation::Crowd>, int> crowds_;
  capacity::Total leased_;
  capacity::Total paused_;
  capacity::Total reserved_;
  capacity::Total in_crowds_;      // the streams of viewers who count for none of their own
  capacity::Total crowd_streams_;  // one for each crowd of two or more
  capacity::Total guests_;
  absl::btree_map<std::pair<ViewerId, StartIs>, capacity::Start> starts_;
  absl::btree_map<StreamId, capacity::Start> shared_starts_;
  capacity::Total starting_;
};

}  // namespace kvod::sharing
