#pragma once

#include <memory>
#include <variant>
#include <vector>

#include "protocol/transport/counters.h"
#include "protocol/transport/lane/course.h"
#include "protocol/transport/partial_block.h"
#include "protocol/transport/send/hop.h"

// All that passes between a sender's head and its lanes. They share nothing else but blocks, which
// never change, and service groups' spares. A message may have crossed the end of what it names,
// and is then passed over.
namespace kvod::transport {

class SharedSpare;

using LaneIndex = std::uint32_t;

// Names the blocks that are due to one ride or one group. No name is used twice.
struct BacklogId {
  LaneIndex lane = 0;
  std::uint64_t serial = 0;

  bool operator==(const BacklogId&) const = default;
};

// Riders' numbers have nothing to do with their titles, so a hot title spreads over the lanes.
inline LaneIndex lane_of(sharing::RiderId rider, std::size_t lanes) {
  return static_cast<LaneIndex>((raw(rider) + raw(sharing::node_of(rider))) % lanes);
}

// Each once, as an ask must list them.
inline PacketList in_order(PacketList packets) {
  std::ranges::sort(packets);
  packets.erase(std::unique(packets.begin(), packets.end()), packets.end());
  return packets;
}

// What an ask says of the sender's link, once it is known how much of it is to be answered.
struct AskWeight {
  ByteCount whole_block;  // if a stream has sent it
  std::size_t sharers = 1;
  bool second_source = false;
};

// The part of a block that a group is being sent again, which its riders need not be sent alone.
struct SharedPart {
  bool whole = false;
  PacketList packets;  // in order

  // False if nothing is left of the ask.
  bool trim(PacketList& asked) const;
};

namespace order {

// A box is known to one lane. A node has feeds on them all.
struct AddReceiver {
  ReceiverId id;
  Address address;
  Appetite appetite;
};
struct RemoveReceiver {
  ReceiverId id;
};
struct Describe {
  ReceiverId id;
  bool obeys;  // it hears groups, and has confirmed its own
  std::optional<Phase> picture;

  bool operator==(const Describe&) const = default;
};
struct Seat {
  ReceiverId id;
  BacklogId group;
  bool member;
};
struct ShareLine {
  ReceiverId id;
};
// From now on each of the box's trains is reported.
struct WatchLine {
  ReceiverId id;
};
struct LeaseAsks {
  ReceiverId id;
  Rate rate;
};

struct LeaseStart {
  sharing::RiderId rider;
  Rate rate;
  Time until;
  double loss;  // the share of its packets that the rider is expected to lose
};
struct FinishShowing {
  sharing::RiderId rider;
};
struct RetireFeed {
  sharing::RiderId rider;
};

struct OpenRide {
  BacklogId id;
  sharing::RiderId rider;
  Course course;
};
struct CloseRide {
  BacklogId id;
};
// Every lane is told of a group, since it loads the lines of boxes on any of them.
struct OpenGroup {
  BacklogId id;
  Address address;
  Course course;
};
struct CloseGroup {
  BacklogId id;
};
// A box with a narrow line has joined. The group fits that line for good, since it goes on flowing
// there for a while after the box has left.
struct FitGroup {
  BacklogId id;
  LineCapacity line;
};
struct GroupTrains {
  BacklogId group;
  bool are_long;
};
struct Load {
  BacklogId group;
  double bytes_per_s;
};

// The stream's lease, which goes with a block to one backlog.
struct Grant {
  Time until;
  Duration grace;
};
struct Add {
  BacklogId id;
  BlockSet blocks;
  wire::Purpose purpose;
  std::optional<Grant> grant;
  std::size_t hearers = 0;  // of a group
};
struct Deliver {
  BacklogId id;
  wire::BlockRef block;
};
struct Skip {
  BacklogId id;
  BlockIndex until;
};

// Each hearer whose own lease has credit pays its part of a block's parity into the group's.
struct ChargeParity {
  BacklogId group;
  BlockIndex block;
  double bytes_each;
  std::vector<ReceiverId> hearers;
};
struct PayParity {
  BacklogId group;
  BlockIndex block;
  double bytes;
};

// It visits each backlog that may still be sending the block, and then the asker's own flow.
struct Ask {
  struct Stop {
    BacklogId backlog;
    std::uint32_t riders = 0;  // of a group, if its repair may be shared
    bool counts_as_loss = false;
  };

  ReceiverId id;
  wire::BlockName name;
  PacketList packets;
  Time shown_at;
  AskWeight weight;
  absl::InlinedVector<Stop, 1> stops;  // the next is the last
  wire::BlockRef block;                // once somebody on its way has had it
};
struct DeliverAsked {
  ReceiverId id;
  wire::BlockRef block;
};
struct TrimAsk {
  ReceiverId id;
  wire::BlockName name;
  SharedPart part;
};

// The node's limits in bytes a second, and this lane's share of them.
struct Limits {
  double budget = 0;
  double rate = 0;
  Time silent_until;
  double padding = 0;  // it makes up what it sends to this, with packets for `nobody`
  Address nobody;
  double share = 1;
  bool rationed = false;  // the node has too little processor time to send all that is leased

  bool operator==(const Limits&) const = default;
};
struct LimitServiceGroup {
  ServiceGroupId id;
  std::shared_ptr<SharedSpare> spare;
  Rate rate;  // of that
  std::size_t longest_train;
};
struct LimitIntake {
  ReceiverId id;
  Rate share;  // this lane's part
};
// Messages have taken the link for so long.
struct GiveWay {
  Duration time;
};

}  // namespace order

using Order =
    std::variant<order::AddReceiver, order::RemoveReceiver, order::Describe, order::Seat,
                 order::ShareLine, order::WatchLine, order::LeaseAsks, order::LeaseStart,
                 order::FinishShowing, order::RetireFeed, order::OpenRide, order::CloseRide,
                 order::OpenGroup, order::CloseGroup, order::FitGroup, order::GroupTrains,
                 order::Load, order::Add, order::Deliver, order::Skip, order::ChargeParity,
                 order::PayParity, order::Ask, order::DeliverAsked, order::TrimAsk, order::Limits,
                 order::LimitServiceGroup, order::LimitIntake, order::GiveWay>;

namespace report {

struct Gone {
  BacklogId id;
  BlockRange blocks;
  std::size_t packets;  // of the one block that was sent; none if they were skipped
};
struct GroupBegan {
  StreamId stream;
  BacklogId group;
  BlockIndex block;
  wire::Shape shape;
  std::size_t parity;
};
struct Asked {
  ReceiverId id;
  std::size_t packets;  // none: the whole block
  bool is_new;
  AskWeight weight;
};
struct Lacks {
  ReceiverId id;
  wire::BlockName name;
};
struct LineBusy {
  ReceiverId id;
  Time until;
};
struct Event {
  std::string_view counter;
};

}  // namespace report

using Report = std::variant<report::Gone, report::GroupBegan, report::Asked, report::Lacks,
                            report::LineBusy, report::Event>;

// How long flows have waited for the link.
struct Pressure {
  Time full_from = kNever;      // unless the link has rested since
  Time soonest_shown = kNever;  // of the film that waits for spare capacity
  Time oldest_lease = kNever;   // since when one that waits has had credit
  bool owed_waits = false;
};

// What a lane has done since it started. Processor time goes by these.
struct Work {
  std::uint64_t trains = 0;
  std::uint64_t blocks = 0;
  std::uint64_t asks = 0;
};

// A lane as it was at the end of a turn.
struct Figures {
  Traffic sent;
  Work work;
  Pressure pressure;
  Time at;
  Duration late{};  // that turn was
  Time deadline = kNever;
};

// What a lane has to say after a turn.
struct Outbox {
  explicit Outbox(std::size_t lanes) : orders(lanes) {}

  void count(std::string_view counter) { reports.emplace_back(report::Event{counter}); }

  std::vector<Report> reports;
  std::vector<std::vector<Order>> orders;  // for the other lanes
};

}  // namespace kvod::transport
