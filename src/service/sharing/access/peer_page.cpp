#include "service/sharing/access/peer_page.h"

#include "service/sharing/access/reservation.h"

namespace kvod::sharing {
namespace {

// What each kind of report says of the room of the node's viewers, present and absent.
Rate room_of(const Occupancy& node) {
  Rate room = node.exposure + node.absent;
  for (const auto& [home, guests] : node.guests) room += guests;
  return room;
}
Rate room_of(const ServiceGroupShare& share) { return share.booked + share.absent; }

Rate on_servers_of(const Occupancy& node) { return node.on_servers; }
Rate on_servers_of(const ServiceGroupShare& /*share*/) { return {}; }

Occupancy emptied(const Occupancy& node) {
  return {.node = node.node, .capacity = node.capacity, .processors = node.processors};
}
ServiceGroupShare emptied(const ServiceGroupShare& share) { return {.group = share.group}; }

}  // namespace

template <typename Report>
bool PeerPage<Report>::note_life(AccessId peer, std::uint32_t life) {
  const auto known = peers_.find(peer);
  if (known == peers_.end() || known->second.life == life) return false;
  if (known->second.contact == Contact::kHeard) note_loss(peer, known->second);
  known->second = {.life = life, .heard_at = known->second.heard_at};
  reports_[peer] = emptied(reports_.at(peer));
  return true;
}

template <typename Report>
void PeerPage<Report>::hear(AccessId peer, std::uint32_t life, const Report& report, Time now) {
  note_life(peer, life);
  Peer& known = peers_[peer];
  // It was only out of touch, and speaks for its own viewers again.
  std::erase_if(losses_, [&](const Loss& loss) { return loss.peer == peer && loss.life == life; });
  // Reports that go through different servers can pass each other.
  const Rate its_arrivals = std::max(known.came, report.turnout.came);
  came_to_peers_ += its_arrivals - known.came;
  reports_[peer] = report;
  known = {life, Contact::kHeard, now, its_arrivals, came(), dark()};
}

template <typename Report>
void PeerPage<Report>::presume_silent(AccessId peer, const Report& like) {
  if (peers_.try_emplace(peer).second) reports_[peer] = emptied(like);
}

template <typename Report>
void PeerPage<Report>::keep_only(const std::vector<AccessId>& peers) {
  const auto has_left = [&](AccessId id) { return std::ranges::count(peers, id) == 0; };
  absl::erase_if(peers_, [&](const auto& entry) { return has_left(entry.first); });
  absl::erase_if(reports_, [&](const auto& entry) { return has_left(entry.first); });
  std::erase_if(losses_, [&](const Loss& loss) { return has_left(loss.peer); });
}

template <typename Report>
void PeerPage<Report>::review(Time now) {
  for (auto& [id, peer] : peers_) {
    if (peer.contact == Contact::kHeard && now >= peer.heard_at + kOverdueAfter) {
      note_loss(id, peer);
      peer.contact = Contact::kOverdue;
    }
    if (peer.contact == Contact::kOverdue && now >= peer.heard_at + kSilentAfter) {
      reports_[id] = emptied(reports_.at(id));
      peer.contact = Contact::kSilent;
    }
  }
  std::erase_if(losses_, [now](const Loss& loss) { return now >= loss.until; });
}

// A box that has left a node without a word is absent there, and a guest elsewhere. It is not dark.
template <typename Report>
Rate PeerPage<Report>::dark() const {
  Rate sum = own_.value().absent - own_.value().guests;
  for (const auto& [id, report] : reports_) sum += report.turnout.absent - report.turnout.guests;
  return sum;
}

// The guests who have come since the peer was last heard are its viewers, and not its absent ones.
template <typename Report>
void PeerPage<Report>::note_loss(AccessId id, const Peer& peer) {
  const Report& last = reports_.at(id);
  const Turnout& had = last.turnout;
  const Rate viewers = had.present + std::clamp(peer.dark_before, Rate{}, had.absent);
  if (viewers <= Rate{}) return;
  const double share = viewers / (had.present + had.absent);
  const Loss loss{.peer = id,
                  .life = peer.life,
                  .viewers = viewers,
                  .room = share * room_of(last),
                  .on_servers = share * on_servers_of(last),
                  .came_before = peer.came_before,
                  .until = peer.heard_at + kTimeToReboot};
  losses_.insert(std::ranges::upper_bound(losses_, loss.until, {}, &Loss::until), loss);
}

template <typename Report>
auto PeerPage<Report>::contact_of(const Loss& loss) const -> Contact {
  const Peer& peer = peers_.at(loss.peer);
  return peer.life == loss.life ? peer.contact : Contact::kRestarted;
}

// Each arrival makes up for one viewer of the oldest loss that came before it.
template <typename Report>
template <typename Counts>
Rate PeerPage<Report>::sum_missing(Rate Loss::* part, const Counts& counts) const {
  Rate sum;
  Rate spent;
  for (const Loss& loss : losses_) {
    spent = std::max(spent, loss.came_before);
    const Rate back = std::clamp(came() - spent, Rate{}, loss.viewers);
    spent += back;
    if (counts(loss)) sum += (1 - back / loss.viewers) * (loss.*part);
  }
  return sum;
}

template <typename Report>
Rate PeerPage<Report>::missing_from(AccessId peer) const {
  return sum_missing(&Loss::room, [&](const Loss& loss) {
    return loss.peer == peer && contact_of(loss) != Contact::kOverdue;
  });
}

template <typename Report>
Rate PeerPage<Report>::missing_from_restarted() const {
  return sum_missing(&Loss::room,
                     [this](const Loss& loss) { return contact_of(loss) == Contact::kRestarted; });
}

template <typename Report>
Rate PeerPage<Report>::missing_from_here() const {
  Rate most;
  for (const auto& [id, report] : reports_) most = std::max(most, report.turnout.forgotten);
  return std::max(Rate{}, most - missing_from_restarted());
}

template <typename Report>
Rate PeerPage<Report>::missing() const {
  return missing_from_here() + sum_missing(&Loss::room, [this](const Loss& loss) {
           return contact_of(loss) != Contact::kOverdue;
         });
}

template <typename Report>
bool PeerPage<Report>::has_forgotten_viewers(AccessId peer) const {
  return std::ranges::any_of(losses_, [&](const Loss& loss) {
    return loss.peer == peer && contact_of(loss) == Contact::kRestarted;
  });
}

template <typename Report>
Rate PeerPage<Report>::missing_on_servers() const {
  return sum_missing(&Loss::on_servers, [](const Loss& /*loss*/) { return true; });
}

template <typename Report>
Turnout PeerPage<Report>::own_turnout() const {
  Turnout turnout = own_.value();
  turnout.forgotten = missing_from_restarted();
  return turnout;
}

template <typename Report>
Report* PeerPage<Report>::find(AccessId peer) {
  const auto found = reports_.find(peer);
  return found == reports_.end() ? nullptr : &found->second;
}

template <typename Report>
Time PeerPage<Report>::heard_at(AccessId peer) const {
  const auto found = peers_.find(peer);
  return found == peers_.end() ? Time::min() : found->second.heard_at;
}

template class PeerPage<Occupancy>;
template class PeerPage<ServiceGroupShare>;

}  // namespace kvod::sharing
