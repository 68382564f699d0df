#include "protocol/transport/link/links.h"

#include <ranges>

#include "base/core/known_level.h"
#include "base/core/program.h"
#include "protocol/wire/message.h"

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

// A node with a link wakes for every heartbeat, so a longer silence was a pause of its own.
constexpr Duration kLongestSleep = Link::kHeartbeat + 10ms;
// By now every punctual peer has timed out. After a shorter pause, each link goes its own way.
constexpr Duration kLongPause = 2 * Link::kTimeout;
constexpr Duration kInDoubtFor = 1s;         // a peer that has given up says so at every heartbeat
constexpr Duration kPicturesStopAfter = 2s;  // a box's lead
// To send all the film that fell due in a longer pause would cost more than to start afresh.
constexpr Duration kHopelessPause = 10s;
constexpr Duration kForgetAfter = 60s;

// Up to this many peers cost little, and no link rests. Beyond, a link rests this long for each.
constexpr std::size_t kFewPeers = 16;
constexpr Duration kRestForEach = 12500us;
constexpr std::size_t kWatchedLinks = 2;

}  // namespace

Links::Links(PeerId self, const auth::Keys& keys, std::uint64_t seed, wire::Network& network,
             Listener& listener, Counters& counters)
    : self_(self),
      signer_(keys),
      random_(seed),
      network_(network),
      listener_(listener),
      counters_(counters) {}

void Links::call(Time now, PeerId peer, Address address) { meet(now, peer, address); }

Links::Peer& Links::meet(Time now, PeerId id, Address address) {
  auto found = peers_.find(id);
  if (found == peers_.end()) {
    found = peers_.emplace(id, Peer{{}, id, address, Link(Random(random_.next())), now}).first;
    agenda_.put(found->second, now);
  }
  Peer& peer = found->second;
  if (!peer.link.up()) peer.address = address;
  peer.heard = now;
  return peer;
}

void Links::note_lag(Time now, Duration lag) {
  const Duration before = lateness();
  lateness_.note(now, lag);
  if (lateness() == before) return;
  for (auto& [id, peer] : peers_) {
    peer.link.set_lateness(lateness());
    agenda_.put_no_later(peer, peer.link.deadline());
  }
}

Duration Links::lateness_of_most_peers() const {
  std::vector<Duration> each;
  for (const Peer& peer : std::views::values(peers_)) {
    if (peer.link.up()) each.push_back(peer.link.peer_lateness());
  }
  if (each.empty()) return {};
  const auto middle = each.begin() + (std::ssize(each) - 1) / 2;
  std::ranges::nth_element(each, middle);
  return *middle;
}

// A peer that is silent while half of all answer promptly is dead, or too slow to be of use.
void Links::compare_peers(Time now) {
  const auto prompt = std::ranges::count_if(
      std::views::values(peers_), [now](const Peer& peer) { return peer.link.is_prompt(now); });
  const bool half = prompt > 0 && 2 * static_cast<std::size_t>(prompt) >= count_up_;
  for (auto& [id, peer] : peers_) {
    const Duration before = peer.link.patience();
    peer.link.set_others_are_prompt(half);
    if (peer.link.patience() < before) agenda_.put_no_later(peer, peer.link.deadline());
  }
}

std::vector<Links::PeerId> Links::peers_with_full_intakes() const {
  std::vector<PeerId> full;
  for (const auto& [id, peer] : peers_) {
    if (peer.link.up() && peer.link.peers_intake().is_full) full.push_back(id);
  }
  return full;
}

std::size_t Links::count_sound_intakes() const {
  return std::ranges::count_if(std::views::values(peers_), [](const Peer& peer) {
    return peer.link.up() && !peer.link.peers_intake().is_narrow;
  });
}

void Links::set_intake(Link::Intake own) {
  for (Peer& peer : std::views::values(peers_)) peer.link.set_intake(own);
}

Duration Links::shared_queue(Time now) const {
  int witnesses = 0;
  Duration shortest = Duration::max();
  Duration longest{};
  for (const Peer& peer : std::views::values(peers_)) {
    if (!peer.link.up() || peer.heard < now - 2 * Link::kHeartbeat) continue;
    ++witnesses;
    shortest = std::min(shortest, peer.link.queue_from_peer());
    longest = std::max(longest, peer.link.queue_from_peer());
  }
  return witnesses > 1 && shortest > longest / 2 ? shortest : Duration{};
}

void Links::review(Time now, const Directory& directory) {
  const Duration overdue = now - std::min(now, std::exchange(review_due_, now + Link::kHeartbeat));
  note_lag(now, std::max(overdue, std::exchange(longest_unread_, {})));
  compare_peers(now);
  if (is_in_doubt() && now >= woke_at_ + kInDoubtFor) {
    standing_ = Standing::kSound;
  }
  fit_rests(now, directory);
  follow_level(directory.level);
}

void Links::follow_level(Level level) {
  if (std::exchange(level_, level) == level) return;
  for (const auto& [id, peer] : peers_) greet(id);
}

void Links::greet(PeerId peer) {
  if (level_ < Level::kTrial) return;
  wire::link::Message message;
  message.set_trial_greeting(true);
  send(peer, std::move(message));
}

// A node that is cut from the store learns only here that its program is too old. A refusal is a
// frame of no link, and is never answered.
bool Links::shares_level(Address from, const wire::link::Frame& frame) {
  const bool is_refusal = frame.incarnation() == 0 && !frame.needs_release().empty();
  if (const Level theirs{frame.level()}; is_refusal || theirs > supported_levels().newest) {
    if (!frame.needs_release().empty()) {
      hear_of_peers_level({theirs, frame.needs_release()}, from.to_string());
    }
    return false;
  }
  if (std::max(Level{frame.newest_level()}, Level::kFirst) >= level_) return true;
  wire::link::Frame refusal;
  put_on_the_wire(from, refusal, true);
  return false;
}

void Links::fit_rests(Time now, const Directory& directory) {
  const std::size_t most = std::max(directory.servers.size(), directory.access_nodes.size());
  const Duration rest = most > kFewPeers ? kRestForEach * static_cast<int>(most) : Duration{};
  if (rest == rest_ && (rests_fit_ || rest == Duration{})) return;
  rest_ = rest;
  rests_fit_ = true;
  // Each node begins at another place among its peers, so that none is watched by many.
  std::size_t place = kWatchedLinks * self_;
  for (auto& [id, peer] : peers_) {
    if (!peer.link.up()) continue;
    peer.link.allow_rest(now, place++ % count_up_ < kWatchedLinks ? Duration{} : rest);
    agenda_.put_no_later(peer, peer.link.deadline());
  }
}

bool Links::check_for_pause(Time now) {
  const Time before = std::exchange(running_at_, now);
  if (before < now - kLongestSleep && !peers_.empty()) {
    const Duration pause = now - before;
    for (auto& [id, peer] : peers_) peer.link.forgive(pause);
    note_lag(now, pause - Link::kHeartbeat);
    if (pause >= kHopelessPause) {
      start_afresh(now);
    } else if (pause >= kLongPause && standing_ != Standing::kGivenUp) {
      standing_ = pause < kPicturesStopAfter ? Standing::kInDoubt : Standing::kAwaitsVerdict;
      woke_at_ = now;
      for (auto& [id, peer] : peers_) peer.word = peer.link.up() ? Word::kAwaited : Word::kNotAsked;
      if (count_up_ == 0 && awaits_verdict()) start_afresh(now);
    }
  }
  if (standing_ != Standing::kGivenUp) return false;
  standing_ = Standing::kSound;
  return true;
}

// A frame that has waited out the pause proves nothing for the node, since its sender may have
// given up since. One that echoes a frame from after the pause does.
void Links::take_word(Time now, Peer& peer, const wire::link::Frame& frame) {
  if (peer.word != Word::kAwaited) return;
  if (!peer.link.carries(frame)) {
    peer.word = Word::kGaveUp;
  } else if (Time(Duration(frame.echo_ns())) >= woke_at_) {
    peer.word = Word::kKept;
  }
  const auto count = [this](Word word) {
    return std::ranges::count(std::views::values(peers_), word, &Peer::word);
  };
  const std::ptrdiff_t asked = std::ssize(peers_) - count(Word::kNotAsked);
  if (2 * count(Word::kGaveUp) >= asked) {
    start_afresh(now);
  } else if (2 * count(Word::kKept) > asked) {
    standing_ = Standing::kSound;
  }
}

void Links::start_afresh(Time now) {
  standing_ = Standing::kGivenUp;
  ++counters_["woke_from_pause"];
  // All are reset before any is reported, so that nothing is moved to one that is about to fall.
  std::vector<Peer*> fallen;
  for (auto& [id, peer] : peers_) {
    if (peer.link.up()) fallen.push_back(&peer);
    peer.link.reset();
  }
  for (Peer* peer : fallen) carry_out(now, *peer, {.went_down = true});
}

void Links::receive(Time now, Address from, ByteView datagram) {
  const auto body = signer_.verify(datagram);
  wire::link::Frame frame;
  if (!body || !wire::parse_framed(*body, frame)) {
    ++counters_["link_rejected"];
    return;
  }
  if (!shares_level(from, frame)) {
    ++counters_["link_of_another_level"];
    return;
  }
  // A node may keep its timers and still be slow to read what its peers send.
  longest_unread_ = std::max(longest_unread_, now - network_.arrival(now));
  Peer& peer = meet(now, frame.sender(), from);
  if (is_in_doubt()) take_word(now, peer, frame);
  // What it says may be out of date. If the link stands, the peer sends it again.
  if (awaits_verdict() && peer.word == Word::kAwaited) {
    frame.clear_segment();
    frame.clear_asks();
  }
  if (!frame.asks().empty() && peer.link.carries(frame)) listener_.asks(now, peer.id, frame.asks());
  carry_out(now, peer, peer.link.receive(now, network_.arrival(now), std::move(frame)));
  if (peer.link.up()) listener_.clock_read(now, peer.id, offset_of(peer.id));
}

void Links::advance(Time now) {
  while (Peer* peer = agenda_.take(now)) {
    if (!peer->link.up() && now - peer->heard > kForgetAfter) {
      peers_.erase(PeerId{peer->id});
    } else if (peer->link.up() && listener_.is_stuck(now, peer->id)) {
      ++counters_["link_stuck"];
      peer->link.reset();
      carry_out(now, *peer, {.went_down = true});
    } else {
      if (rest_ > Duration{} && !peer->doubted && peer->link.is_overdue(now)) suspect(now, *peer);
      carry_out(now, *peer, peer->link.advance(now));
    }
  }
}

// Whoever was heard last is the likeliest to be alive.
void Links::suspect(Time now, Peer& suspect) {
  ++counters_["link_suspected"];
  const Peer* confidant = nullptr;
  for (const auto& [id, peer] : peers_) {
    if (!peer.link.up()) continue;
    if (confidant == nullptr || peer.heard > confidant->heard) confidant = &peer;
  }
  wire::link::Message message;
  message.set_suspect(suspect.id);
  if (confidant != nullptr) send(confidant->id, std::move(message));
  doubt(now, suspect);
}

void Links::spread_doubt(Time now, PeerId suspect) {
  std::erase_if(doubts_spread_,
                [now](const auto& each) { return each.second < now - Link::kHeartbeat; });
  if (!doubts_spread_.try_emplace(suspect, now).second) return;
  wire::link::Message message;
  message.set_doubt(suspect);
  for (const auto& [id, peer] : peers_) send(id, message);
}

// With a second peer overdue the fault may well be this node's own, or a partition.
void Links::doubt(Time now, Peer& suspect) {
  if (suspect.doubted) return;
  const bool second = std::ranges::any_of(std::views::values(peers_), [&](const Peer& peer) {
    return &peer != &suspect && peer.link.is_overdue(now);
  });
  for (auto& [id, peer] : peers_) {
    if (!peer.link.up() || (!second && &peer != &suspect)) continue;
    peer.doubted = true;
    peer.link.doubt(now);
    agenda_.put_no_later(peer, peer.link.deadline());
  }
}

void Links::deliver(Time now, PeerId peer, const wire::link::Message& message) {
  if (message.has_trial_greeting()) return void(++counters_["trial_greetings"]);
  if (message.has_suspect()) return spread_doubt(now, message.suspect());
  if (!message.has_doubt()) return listener_.message(now, peer, message);
  if (const auto found = peers_.find(message.doubt()); found != peers_.end()) {
    doubt(now, found->second);
  }
}

Time Links::deadline() const { return std::max(agenda_.next(), Time{}); }

void Links::carry_out(Time now, Peer& peer, Link::Outcome outcome) {
  for (wire::link::Frame& frame : outcome.frames) transmit(now, peer, frame);
  if (outcome.resent > 0) counters_["link_resent"] += outcome.resent;
  if (outcome.went_down || outcome.came_up) rests_fit_ = false;
  if (outcome.echo) peer.doubted = false;
  if (outcome.went_down) {
    ++counters_["link_down"];
    --count_up_;
    listener_.link_down(now, peer.id);
  }
  if (outcome.came_up) {
    ++count_up_;
    listener_.link_up(now, peer.id);
    greet(peer.id);
  }
  if (outcome.echo && peer.link.up()) listener_.echoed(now, peer.id, *outcome.echo);
  for (const auto& message : outcome.messages) deliver(now, peer.id, message);
  agenda_.put(peer, peer.link.deadline());
}

void Links::send(PeerId peer, wire::link::Message message) {
  if (!is_up(peer)) return;
  Peer& to = peers_.at(peer);
  to.link.send(std::move(message));
  agenda_.put_no_later(to, to.link.deadline());
}

void Links::ask(Time now, PeerId peer, std::span<const wire::link::Ask> asks) {
  Peer& to = peers_.at(peer);
  for (const wire::link::Ask& ask : asks) listener_.asked(now, peer, ask);
  to.link.rouse(now);
  for (auto next = asks.begin(); next != asks.end();) {
    wire::link::Frame frame = to.link.bare_frame(now);
    do {
      *frame.add_asks() = *next++;
    } while (next != asks.end() && frame.ByteSizeLong() + next->ByteSizeLong() < Link::kMaxContent);
    transmit(now, to, frame);
  }
  agenda_.put_no_later(to, to.link.deadline());
}

void Links::transmit(Time now, const Peer& peer, wire::link::Frame& frame) {
  const std::int64_t late = (network_.departure(now) - now).count();
  frame.set_sent_ns(frame.sent_ns() + late);
  frame.set_echo_held_ns(frame.echo_held_ns() + late);
  put_on_the_wire(peer.address, frame, !peer.link.up());
}

void Links::put_on_the_wire(Address to, wire::link::Frame& frame, bool names_release) {
  frame.set_sender(self_);
  if (const Level newest = supported_levels().newest; newest > Level::kFirst) {
    frame.set_newest_level(raw(newest));
  }
  if (level_ > Level::kFirst) {
    frame.set_level(raw(level_));
    if (names_release) frame.set_needs_release(known_mark().release);
  }
  Bytes datagram = wire::framed(wire::Kind::kLink, frame);
  signer_.sign(datagram);
  network_.send(to, datagram);
}

bool Links::is_up(PeerId peer) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && found->second.link.up();
}

Seconds Links::offset_of(PeerId peer) const {
  return is_up(peer) ? peers_.at(peer).link.offset() : 0;
}

}  // namespace kvod::transport
