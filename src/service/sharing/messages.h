#pragma once

#include <variant>

#include "service/sharing/bands.h"
#include "service/sharing/streams.h"

// What access nodes and servers tell each other, over a link that keeps order and loses nothing
// until it is declared down. The link converts each `phase` to the receiver's clock.
namespace kvod::sharing {

// Who gets capacity first. A rebooted box may reserve as much as one that fails over, but has no
// picture to keep moving, so it waits until a lead can be spared. A control that has waited
// for a second is overdue.
enum class Priority : std::uint8_t { kFailover, kReboot, kOverdue, kControl, kRegroup, kNewcomer };

// Reserves a stream, or a place on one. Answered by Granted or Denied.
struct Subscribe {
  FeedId feed{};
  TitleId title{};
  StreamId stream{};        // none: open one
  Span span;                // `until` only says when the node expects to leave; empty for a scan
  Seconds phase = kParked;  // the least that serves this node's foremost rider in time
  Priority priority = Priority::kControl;
  FeedId replaces{};  // will be given up once this is granted, so its reservation can be reused
};

// Changes what a granted feed needs. It never gives up the reservation.
struct Amend {
  FeedId feed{};
  Span span;
  Seconds phase = kParked;
};

struct Unsubscribe {
  FeedId feed{};
  Seconds until = 0;  // the node counts on the film before this, which may still be on its way
};

// Asks for the news of a title's streams in these bands, and in no others.
struct Watch {
  TitleId title{};
  Bands bands;
};

using ToServer = std::variant<Subscribe, Amend, Unsubscribe, Watch>;

// Sent again whenever the stream's phase changes.
struct Granted {
  FeedId feed{};
  StreamId stream{};
  Seconds phase = kParked;
};

struct Denied {
  enum class Reason : std::uint8_t { kFull, kBusy, kNoCopy, kStreamGone };
  FeedId feed{};
  Reason reason = Reason::kFull;
};

// A stream as it is now, sent to those who watch the band that it is in or has just left.
struct StreamNews {
  TitleId title{};
  StreamId stream{};
  Span span;  // it sends nothing before `from`, and is expected to end at `until`
  Seconds phase = kParked;
  std::uint32_t subscribers = 0;  // none: it has ended
};

// Up to this capacity, a server counts every stream that waits as a whole reservation.
inline constexpr std::size_t kSmallServer = 100;

struct Load {
  std::uint32_t reserved = 0;
  std::uint32_t capacity = 0;
  bool starved = false;  // an overdue control waits for it, so its films take no newcomers
};

using ToAccess = std::variant<Granted, Denied, StreamNews, Load>;

}  // namespace kvod::sharing
