#include "client/box/roaming.h"

#include <algorithm>

#include "client/box/timing.h"

namespace kvod::box {
namespace {

using namespace std::chrono_literals;

// When no node can help, as with every copy of a film down, boxes must not chase round them.
constexpr Duration kFirstRetry = 50ms;
constexpr int kMaxDoublings = 5;
constexpr Duration kRetryWhenUnfed = 400ms;  // room may come at any moment, at any node
constexpr Duration kCalm = 20s;              // with no move for so long, the past is forgiven
constexpr Duration kCourtship = 2s;
// If film does not come through a second node either, the servers are at fault, and every further
// move would cost them another start.
constexpr Duration kStayAfterFleeing = 8s;

constexpr Duration kUnsteady = 500ms;  // between two of home's beacons

Duration doubled(Duration wait, int times) { return wait * (1 << std::min(times, kMaxDoublings)); }

}  // namespace

Roaming::Roaming(Time now, std::vector<Node> nodes, Address home, std::uint64_t session,
                 Uplink& uplink, std::function<wire::Want()> make_want)
    : nodes_(std::move(nodes)),
      session_(session),
      uplink_(uplink),
      make_want_(std::move(make_want)),
      random_(session),
      current_(std::make_unique<Attachment>(now, nodes_.front(), command_, uplink)),
      beacons_(uplink.network()) {
  if (const auto node = std::ranges::find(nodes_, home, &Node::address); node != nodes_.end()) {
    home_ = *node;
  }
  std::ranges::sort(nodes_, {}, [&](const Node& node) { return mix(session + raw(node.id)); });
  courted_ = next_try_ = home_heard_ = home_steady_since_ = now;
  draw_homecoming();
  listen_to_beacons();
}

void Roaming::demand(Time now, std::uint32_t command) {
  command_ = command;
  current_->demand(now, command);
  if (suitor_) suitor_->demand(now, command);
}

void Roaming::say_goodbye() {
  current_->say_goodbye(session_);
  if (suitor_) drop_suitor();
}

bool Roaming::receive(Time now, Address from, const wire::Status& status) {
  if (from == current_->node().address) {
    current_->receive(now, status);
    if (status.full()) next_try_ = std::min(next_try_, courted_ + kRetryWhenUnfed);
    return true;
  }
  if (!suitor_ || from != suitor_->node().address) return false;
  suitor_->receive(now, status);
  // Only a newcomer is refused outside a homecoming, and that answer is final.
  const bool refused = !status.refusal().empty();
  if (status.go_elsewhere() || (status.full() && !current_->failed()) ||
      (refused && !make_want_().ticket().empty())) {
    drop_suitor();
    return false;
  }
  // A slow node is better than a place in a full one's queue.
  if (!refused && !suitor_->granted() && !current_->failed()) return false;
  if (condition_.starving) {
    may_flee_at_ = now + doubled(kStayAfterFleeing, flights_++);
  }
  std::swap(current_, suitor_);
  drop_suitor();
  return true;
}

bool Roaming::receive(Time now, const wire::Beacon& beacon) {
  const AccessId id{beacon.node()};
  if (home_ && id == home_->id) {
    if (!beacon.serving() || beacon.busy() || now > home_heard_ + kUnsteady) {
      home_steady_since_ = now;
    }
    home_heard_ = now;
  }
  if (suitor_ && id == suitor_->node().id) suitor_->receive(now, beacon);
  if (id == current_->node().id) current_->receive(now, beacon);
  return !beacon.serving() || !at_home();
}

Roaming::Urge Roaming::urge(Time now) const {
  if (nodes_.size() == 1) return Urge::kNone;
  if (current_->failed() || (condition_.starving && now >= may_flee_at_)) {
    return Urge::kFailure;
  }
  if (current_->sends_away() || current_->full()) return Urge::kSentAway;
  const bool home_is_well =
      now < home_heard_ + kUnsteady && home_heard_ >= home_steady_since_ + home_wait_;
  return !at_home() && home_is_well && condition_.settled ? Urge::kHome : Urge::kNone;
}

void Roaming::advance(Time now, Condition condition) {
  condition_ = condition;
  current_->set_pressed(condition.pressed);
  const Urge why = urge(now);
  // A few blocks may end a box's hunger just as its suitor grants what its own node has not.
  const bool cured = why == Urge::kNone && (!fleeing_ || current_->granted());
  if (suitor_ && (cured || suitor_->failed() || now >= courted_ + kCourtship)) {
    drop_suitor();
  }
  if (!suitor_ && why != Urge::kNone && now >= next_try_) court(now, why);

  for (Attachment* attachment : {current_.get(), suitor_.get()}) {
    if (attachment == nullptr || now < attachment->want_due()) continue;
    wire::Want want = make_want_();
    want.set_homecoming(attachment == suitor_.get() && why == Urge::kHome);
    attachment->send(now, std::move(want));
  }
}

void Roaming::court(Time now, Urge urge) {
  if (now > courted_ + kCalm) {
    recent_tries_ = flights_ = 0;
    if (at_home()) homecomings_ = 0;
  }
  courted_ = now;
  fleeing_ = urge == Urge::kFailure;
  Node node;
  if (urge == Urge::kHome) {
    node = *home_;
    ++homecomings_;
  } else {
    next_try_ = now + doubled(kFirstRetry, recent_tries_++);
    do {
      node = nodes_[next_node_++ % nodes_.size()];
    } while (node.id == current_->node().id);
  }
  suitor_ = std::make_unique<Attachment>(now, node, command_, uplink_);
  listen_to_beacons();
}

void Roaming::drop_suitor() {
  if (home_ && suitor_->node().id == home_->id) {
    home_steady_since_ = home_heard_;
    draw_homecoming();
  }
  suitor_->say_goodbye(session_);
  suitor_.reset();
  listen_to_beacons();
}

void Roaming::draw_homecoming() {
  home_wait_ = doubled(to_duration(random_.between(kSoonestHome, kLatestHome)), homecomings_);
}

void Roaming::listen_to_beacons() {
  Memberships::Sources beacons{{current_->node().beacon, current_->node().address}};
  if (suitor_) beacons.emplace(suitor_->node().beacon, suitor_->node().address);
  if (home_) beacons.emplace(home_->beacon, home_->address);
  beacons_.change_to(std::move(beacons));
}

Time Roaming::deadline() const {
  return std::min(current_->want_due(), suitor_ ? suitor_->want_due() : kNever);
}

}  // namespace kvod::box
