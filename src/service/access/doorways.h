#pragma once

#include <deque>
#include <ranges>

#include "protocol/wire/lanes.h"
#include "service/access/doorway.h"

namespace kvod::access {

// A node's doorways as its head sees them, one for each lane. It carries orders to their threads,
// and queues the messages that they have opened. With no threads there is one, called directly.
class Doorways final : public transport::LaneReaders {
 public:
  // The box of a message that has waited so long has asked again since, or is about to.
  static constexpr Duration kLongestWait = std::chrono::milliseconds(250);

  // It must last until the threads have stopped.
  Doorways(const auth::Keys& keys, std::uint64_t incarnation, wire::Network& network,
           wire::Lanes* threads);

  std::size_t size() const { return doorways_.size(); }
  bool has_threads() const { return threads_ != nullptr; }
  std::size_t lane_of(SubscriberId subscriber) const;

  // For an envelope that has come to the head. With threads, the driver steers to them all but
  // those that are too short to name a subscriber.
  std::optional<Doorway::Opened> open(Time now, Address from, ByteView datagram);
  // The next message that a thread has opened.
  std::optional<Doorway::Opened> take(Time now);
  // Whose messages wait, in order.
  auto waiting_screens() const {
    return waiting_ | std::views::transform(
                          [](const Waiting& each) { return each.opened.caller.claim.screen_id(); });
  }
  // Whether messages have been dropped for want of time, since the last call.
  bool take_skipped() { return std::exchange(has_skipped_, false); }

  void post(std::size_t lane, Doorway::Order order);
  void hand_over();
  Time deadline() const { return has_orders_ || !waiting_.empty() ? Time{} : kNever; }

  // As old as each lane's last news.
  Doorway::Tally tally() const;

 private:
  struct Waiting {
    Doorway::Opened opened;
    Time since;
  };

  void read(Time now, transport::Lane& lane, Address from, ByteView datagram) override;
  void note_skipped(transport::LaneIndex lane) override { doorways_[lane]->note_skipped(); }
  void end_turn(transport::LaneIndex lane) override;

  void hear(Time now, transport::LaneIndex lane, Doorway::News& news);

  wire::Lanes* threads_;
  std::vector<std::unique_ptr<Doorway>> doorways_;
  // The rest is the head's alone.
  std::vector<std::vector<Doorway::Order>> orders_;  // by lane
  bool has_orders_ = false;
  std::vector<Doorway::Tally> tallies_;
  std::uint64_t unsteered_ = 0;
  std::deque<Waiting> waiting_;
  bool is_taking_ = false;  // a node is not driven until it has read the catalog
  bool has_skipped_ = false;
};

}  // namespace kvod::access
