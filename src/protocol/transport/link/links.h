#pragma once

#include <map>
#include <span>

#include "base/core/directory.h"
#include "protocol/auth/keys.h"
#include "protocol/transport/agenda.h"
#include "protocol/transport/counters.h"
#include "protocol/transport/link/link.h"
#include "protocol/transport/measure/lateness.h"
#include "protocol/wire/network.h"

namespace kvod::transport {

// A node's links to all its peers: an access node's to the servers, or a server's to the nodes.
//
// In a large cluster most links rest, so that a node's heartbeats do not grow with it. Each node
// keeps two links that never do. The first to find a node overdue has all its other peers told,
// and each of those then asks for itself, so all give it up as soon as if no link had rested.
class Links {
 public:
  using PeerId = std::uint32_t;
  using Asks = google::protobuf::RepeatedPtrField<wire::link::Ask>;

  // Every call may send.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void link_up(Time now, PeerId peer) = 0;
    virtual void link_down(Time now, PeerId peer) = 0;
    virtual void message(Time now, PeerId peer, const wire::link::Message& message) = 0;
    // Comes with every frame, while the link is up.
    virtual void clock_read(Time /*now*/, PeerId /*peer*/, Seconds /*offset*/) {}
    virtual void echoed(Time /*now*/, PeerId /*peer*/, const Link::Echo& /*echo*/) {}
    virtual void asks(Time /*now*/, PeerId /*peer*/, const Asks& /*asks*/) {}
    virtual void asked(Time /*now*/, PeerId /*peer*/, const wire::link::Ask& /*ask*/) {}  // by us
    // Asked at every heartbeat of a link that is up. If so it is reset, and both ends start afresh.
    virtual bool is_stuck(Time /*now*/, PeerId /*peer*/) { return false; }
  };

  Links(PeerId self, const auth::Keys& keys, std::uint64_t seed, wire::Network& network,
        Listener& listener, Counters& counters);

  // Starts calling a peer. One that calls us needs no introduction, as it holds the cluster's key.
  void call(Time now, PeerId peer, Address address);

  // Every 50 ms, and any delay counts as lateness. Fits the rests to the cluster's size, and
  // takes its level.
  void review(Time now, const Directory& directory);
  // The node is so far behind with its work, and its peers are told.
  void note_lag(Time now, Duration lag);

  // Comes first whenever the node is given the time. True, once, if the process has woken from a
  // pause for which its peers have given it up; then every link has gone down.
  bool check_for_pause(Time now);
  // After a pause that has stopped every picture, until the peers have said whether they have given
  // the node up. It is to send no film and take no request meanwhile, as all may be out of date.
  bool awaits_verdict() const { return standing_ == Standing::kAwaitsVerdict; }

  void receive(Time now, Address from, ByteView datagram);
  void advance(Time now);
  Time deadline() const;

  void send(PeerId peer, wire::link::Message message);
  void ask(Time now, PeerId peer, std::span<const wire::link::Ask> asks);

  bool is_up(PeerId peer) const;
  bool may_rest(PeerId peer) const { return peers_.at(peer).link.may_rest(); }
  Duration lateness() const { return lateness_.value(); }  // this node's own
  Duration longest_unread() const { return longest_unread_; }
  Duration patience_with(PeerId peer) const { return peers_.at(peer).link.patience(); }
  // Then it is not this node alone that is short of time.
  bool most_peers_are_late() const { return lateness_of_most_peers() > Duration::zero(); }
  // More than half of the peers that are up have been held up for at least so long.
  Duration lateness_of_most_peers() const;
  // So a delay on the way there says nothing of this end's link. If several say so at once, what
  // they have in common is more likely their servers.
  std::vector<PeerId> peers_with_full_intakes() const;
  // The peers that are up, and have not found their own links narrow on the way in.
  std::size_t count_sound_intakes() const;
  void set_intake(Link::Intake own);
  // How long frames wait on their way here, if those of all peers, and at least two, wait alike.
  Duration shared_queue(Time now) const;
  std::size_t count_up() const { return count_up_; }
  Address address_of(PeerId peer) const { return peers_.at(peer).address; }
  Seconds offset_of(PeerId peer) const;

 private:
  // After a pause that outlasts a link's timeout. The peers may have stood still too, as when a
  // whole machine does, and then nothing is lost. Their first frames say. One link may have fallen
  // for a cause of its own, so it takes half of them.
  enum class Standing : std::uint8_t { kSound, kInDoubt, kAwaitsVerdict, kGivenUp };
  enum class Word : std::uint8_t { kNotAsked, kAwaited, kKept, kGaveUp };

  struct Peer : Appointment {
    PeerId id;
    Address address;
    Link link;
    Time heard;
    bool doubted = false;  // and has not answered since
    Word word = Word::kNotAsked;
  };

  Peer& meet(Time now, PeerId id, Address address);
  void compare_peers(Time now);
  void fit_rests(Time now, const Directory& directory);
  bool is_in_doubt() const { return standing_ == Standing::kInDoubt || awaits_verdict(); }
  void take_word(Time now, Peer& peer, const wire::link::Frame& frame);
  void start_afresh(Time now);
  void carry_out(Time now, Peer& peer, Link::Outcome outcome);
  void deliver(Time now, PeerId peer, const wire::link::Message& message);
  void suspect(Time now, Peer& suspect);
  void spread_doubt(Time now, PeerId suspect);
  void doubt(Time now, Peer& suspect);
  void transmit(Time now, const Peer& peer, wire::link::Frame& frame);
  void put_on_the_wire(Address to, wire::link::Frame& frame, bool names_release);
  bool shares_level(Address from, const wire::link::Frame& frame);
  void follow_level(Level level);
  void greet(PeerId peer);

  PeerId self_;
  auth::LinkSigner signer_;
  Random random_;
  wire::Network& network_;
  Listener& listener_;
  Counters& counters_;
  Agenda<Peer> agenda_;
  std::map<PeerId, Peer> peers_;
  Level level_ = Level::kFirst;
  std::size_t count_up_ = 0;
  Duration rest_{};
  bool rests_fit_ = true;  // the links that are up
  std::map<PeerId, Time> doubts_spread_;
  Time running_at_ = kNever;
  Time review_due_ = kNever;
  Duration longest_unread_{};  // of the frames since the last review
  Lateness lateness_;
  Standing standing_ = Standing::kSound;
  Time woke_at_;
};

}  // namespace kvod::transport
