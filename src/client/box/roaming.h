#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "client/box/attachment.h"
#include "client/box/home_watch.h"
#include "client/box/peer_rounds.h"

namespace kvod::box {

// Which access node serves the session. Every move is made the same way: the box tries a candidate
// while it stays with its node, and changes over when the candidate has taken it. It leaves a node
// that is willing to serve it only once the candidate's film has arrived, and is the better. So a
// fault of the box's own line, or of the servers, moves it nowhere.
class Roaming {
 public:
  // What the session feels, as far as it bears on moving.
  struct Condition {
    bool starving = false;
    bool dark = false;             // its picture has stopped for want of film
    bool pressed = false;          // it lacks film that it needs soon, or a command waits
    bool nearly_dry = false;       // the picture will stop within half a second
    bool settled = false;          // admitted, with no command waiting
    Piece sample;                  // to ask of a candidate that has no cause to send anything
    FrameIndex frames_needed = 0;  // of which its node must know
  };

  // It keeps `hub`. `make_want` gives the session's state whenever that is to be sent.
  Roaming(Time now, const Hub& hub, Node first, std::uint64_t session, Uplink& uplink,
          std::function<wire::Want()> make_want);

  void demand(Time now, std::uint32_t command);
  void say_goodbye(Goodbye why = Goodbye::kLeft);

  bool deals_with(Address node) const { return attachment_at(node) != nullptr; }
  // These two are true if they call for `advance`, which most packets and beacons do not.
  bool receive(Time now, Address from, const wire::Packets& packets);
  bool receive(Time now, Address from, const wire::Beacon& beacon);
  // False if the status is not from the node that, after it, serves the session.
  bool receive(Time now, Address from, const wire::Status& status);
  // The piece has failed its seal.
  void note_damage(Time now, Piece piece);
  void forget_loss() { current_->forget_loss(); }

  void advance(Time now, Condition condition);
  Time deadline() const;
  Time deadline_amid_beacons() const;

  const Attachment& current() const { return *current_; }
  // Whom to ask for what is missing: in a flight, the candidate as soon as its film comes.
  const Attachment& source() const;

 private:
  // The more pressing, the later.
  enum class Cause : std::uint8_t { kNone, kHome, kPoorBeacon, kStarved, kSentAway, kFailure };
  enum class Verdict : std::uint8_t { kWait, kMove, kStay };
  // What the box has met at peers since its own node failed. Silence puts its own line in doubt,
  // and an unfit peer suggests that no node is fit.
  enum class Rebuffs : std::uint8_t { kNone, kSilence, kUnfitness, kBoth };

  struct Trial {
    std::unique_ptr<Attachment> candidate;
    Cause cause = Cause::kNone;
    Time began;
    Time granted_at = kNever;
    Time sample_at = kNever;
    Time proven_at = kNever;  // when enough of its film had come
    double own_blocks = 0;    // that the box's node had sent by then
  };

  // The box is still served, so the candidate may turn it down.
  static bool is_by_choice(Cause cause) { return cause <= Cause::kPoorBeacon; }
  static bool has_fed(const Trial& trial);

  Cause cause(Time now) const;
  void call_witness(Time now);
  // Its node has died, and no peer is fit. Any that has film will do.
  bool is_stranded() const;
  bool beacon_is_poor(Time now) const;
  // Film is lost between the node and the box, whatever the servers do.
  bool is_link_at_fault(Time now) const;
  void begin_trial(Time now, Cause cause);
  Node next_peer(Time now);
  Verdict judge(Time now) const;
  Verdict judge_film(Time now) const;
  Time line_proven_at() const;
  void conclude(Time now, Verdict verdict);
  Rebuffs rebuffs_after(const Attachment& candidate) const;
  bool has_met(Rebuffs kind) const { return rebuffs_ == kind || rebuffs_ == Rebuffs::kBoth; }
  void note_standing(Time now, const Trial& trial, Verdict verdict);
  void space_flights(Time now, const Trial& trial, Verdict verdict);
  void ask_for_sample(Time now);
  void send_want(Time now, Attachment& attachment);

  Attachment* attachment_at(Address node) const;
  bool is_newcomer() const { return make_want_().ticket().empty(); }
  bool is_home(const Node& node) const;
  void listen_to_beacons();

  const Hub& hub_;
  std::uint64_t session_;
  Uplink& uplink_;
  std::function<wire::Want()> make_want_;
  Random jitter_;

  std::uint32_t command_ = 1;
  Condition condition_;
  std::unique_ptr<Attachment> current_;
  std::optional<Trial> trial_;
  Memberships beacons_;
  std::uint32_t hub_heeded_ = 0;
  bool is_quiet_ = false;        // the box's node, when it last looked
  std::optional<Node> witness_;  // a peer, whose beacon will say if the box's quiet node is dead
  bool has_heard_beacon_ = false;
  HomeWatch home_;

  PeerRounds peers_;
  bool sent_round_ = false;
  Rebuffs rebuffs_ = Rebuffs::kNone;

  Time left_damage_at_ = Time::min();
  Time line_damaged_at_ = Time::min();

  // Trials for want of film, and for a poor beacon, since the box was last long without trouble.
  int flights_ = 0;
  int choices_ = 0;
  Time troubled_at_{};
  Time may_flee_at_{};
  Time may_choose_at_{};           // for a poor beacon
  int rescues_ = 0;                // in a row
  Time rescued_at_ = Time::min();  // by a candidate, though the box then stayed
};

}  // namespace kvod::box
