#pragma once

#include <optional>
#include <span>
#include <vector>

#include "client/box/observer.h"
#include "client/box/uplink.h"

namespace kvod::box {

// A session's dealings with the store, through any access node. It recalls, which gives it an
// epoch, and then repeats each save until that is acknowledged.
class Saver {
 public:
  Saver(std::uint64_t session, TitleId title, Uplink& uplink, Observer& observer);

  void recall(Time now);
  // From now on a position is saved as this, whatever frame `save` or `close` is given.
  void pin(Place place) { pinned_ = place; }
  const std::optional<Place>& pinned() const { return pinned_; }
  void save(Time now, FrameIndex frame, SaveKind kind);
  // The last save. From now on a newer session is left in peace, and in the end it gives up.
  void close(Time now, FrameIndex frame, wire::Ending ending);

  void receive(Time now, const wire::Recalled& recalled);
  void receive(Time now, const wire::Saved& saved);
  // Each request goes through `first`, and then through all of `nodes`.
  void advance(Time now, Address first, std::span<const Node> nodes);
  Time deadline() const;

  bool idle() const { return saves_.empty(); }
  std::uint64_t fenced() const { return fenced_; }

 private:
  struct Attempts {
    Time began;
    Time next;
    std::size_t detours = 0;
  };
  struct Pending {
    std::uint64_t sequence;
    Place place;
    SaveKind kind;
    Attempts attempts;
  };

  Address attempt(Time now, Attempts& attempts, Address first, std::span<const Node> nodes) const;
  void send(const Pending& save, Address node);
  void give_up(Time now, std::string_view reason);

  std::uint64_t session_;
  TitleId title_;
  Uplink& uplink_;
  Observer& observer_;

  std::optional<Place> pinned_;
  FrameIndex found_ = 0;  // in the store, at the first recall
  std::uint64_t epoch_ = 0;
  std::optional<Attempts> recalling_;
  std::uint64_t sequence_ = 0;
  std::uint64_t numbered_from_ = 0;  // added to every sequence that the store sees
  std::vector<Pending> saves_;       // oldest first
  std::uint64_t closing_sequence_ = 0;
  wire::Ending ending_;
  Time give_up_at_ = kNever;
  std::uint64_t fenced_ = 0;
};

}  // namespace kvod::box
