#pragma once

#include <absl/container/flat_hash_map.h>

#include <variant>

#include "protocol/auth/gate.h"
#include "protocol/transport/send/lane_readers.h"
#include "protocol/wire/session.pb.h"

namespace kvod::access {

inline constexpr int kMaxHoles = 32;  // in one Fetch

// One lane's end of its boxes' channels. It opens and seals their envelopes, and has the lane
// answer asks for packets that it has just sent. Those are most of what boxes say, and never reach
// the head. Only the lane's thread may call it.
class Doorway {
 public:
  struct Opened {
    auth::Caller caller;
    Bytes message;
    Time arrived;  // at the machine
  };
  struct Tally {
    auth::Gate::Counters refusals;
    std::uint64_t asks_answered = 0;
    std::uint64_t backlogs_skipped = 0;

    bool operator==(const Tally&) const = default;
  };
  struct News {
    std::vector<Opened> messages;
    Tally tally;
  };

  struct Send {
    auth::Caller caller;
    Bytes message;
  };
  // It is given its time as it leaves.
  struct SendEcho {
    auth::Caller caller;
    std::uint64_t session;
    Time ordered_at;
  };
  struct OpenSession {
    ScreenId screen;
    std::uint64_t session;
    Address address;
    ViewerId viewer;
    TitleId title;
  };
  struct CloseSession {
    ScreenId screen;
  };
  struct DropPreviousBillingKey {
    Time at;
  };
  using Order = std::variant<Send, SendEcho, OpenSession, CloseSession, DropPreviousBillingKey>;

  Doorway(const auth::Keys& keys, std::uint64_t incarnation, wire::Network& network)
      : network_(network), gate_(keys, incarnation, network) {}

  // Tells a box whose key it does not know so.
  std::optional<Opened> open(Time now, Address from, ByteView datagram);
  // Opens the envelope, and keeps the message for the head unless the lane can answer it.
  void read(Time now, transport::Lane& lane, Address from, ByteView datagram);
  void note_skipped() { ++backlogs_skipped_; }
  std::optional<News> take_news();
  Tally tally() const { return {gate_.counters(), asks_answered_, backlogs_skipped_}; }

  // `woke_at` is when its thread took the order, if it has a thread.
  void take(std::optional<Time> woke_at, const Order& order);

 private:
  void send_echo(Time now, const SendEcho& order);
  bool answer(Time now, transport::Lane& lane, const Opened& opened);

  wire::Network& network_;
  auth::Gate gate_;
  absl::flat_hash_map<ScreenId, OpenSession> sessions_;
  std::vector<Opened> for_head_;
  std::uint64_t asks_answered_ = 0;
  std::uint64_t backlogs_skipped_ = 0;
  Tally told_;
  std::vector<transport::Order> asks_;  // kept for its memory
};

}  // namespace kvod::access
