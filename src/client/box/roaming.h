#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/core/random.h"
#include "client/box/attachment.h"

namespace kvod::box {

// Which access node serves the session. Every move is made the same way: the box courts a second
// node while it stays with the first, and changes over when the second has taken it.
class Roaming {
 public:
  // What the session feels, as far as it bears on moving.
  struct Condition {
    bool starving = false;
    bool pressed = false;  // it lacks film that it needs soon, or a command waits
    bool settled = false;  // admitted, with no command waiting
  };

  // It starts at nodes[0]. `make_want` gives the session's state whenever that is to be sent.
  Roaming(Time now, std::vector<Node> nodes, Address home, std::uint64_t session, Uplink& uplink,
          std::function<wire::Want()> make_want);

  void demand(Time now, std::uint32_t command);
  void say_goodbye();

  void heard(Time now, Address from) {
    if (from == current_->node().address) current_->heard(now);
  }
  // False if the status is not from the node that, after it, serves the session.
  bool receive(Time now, Address from, const wire::Status& status);
  // True if it calls for `advance`, which most do not.
  bool receive(Time now, const wire::Beacon& beacon);

  void advance(Time now, Condition condition);
  Time deadline() const;

  const Attachment& current() const { return *current_; }

 private:
  enum class Urge : std::uint8_t { kNone, kHome, kSentAway, kFailure };

  Urge urge(Time now) const;
  void court(Time now, Urge urge);
  void drop_suitor();
  bool at_home() const { return !home_ || current_->node().id == home_->id; }
  void draw_homecoming();
  void listen_to_beacons();

  std::vector<Node> nodes_;  // shuffled, so that a dead node's boxes spread over the rest
  std::optional<Node> home_;
  std::uint64_t session_;
  Uplink& uplink_;
  std::function<wire::Want()> make_want_;
  Random random_;

  std::uint32_t command_ = 1;
  Condition condition_;
  std::unique_ptr<Attachment> current_;
  std::unique_ptr<Attachment> suitor_;
  bool fleeing_ = false;  // why it was courted
  Memberships beacons_;

  std::size_t next_node_ = 0;
  int recent_tries_ = 0;
  Time courted_{};
  Time next_try_{};
  int flights_ = 0;  // moves made for want of film
  Time may_flee_at_{};

  Time home_heard_{};
  Time home_steady_since_{};
  Duration home_wait_{};
  int homecomings_ = 0;
};

}  // namespace kvod::box
