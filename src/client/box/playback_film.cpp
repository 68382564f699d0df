// The part of a Playback that takes film in, and asks for what is missing.
#include "client/box/playback.h"
#include "film/media/seal.h"

namespace kvod::box {
namespace {

constexpr std::size_t kMaxSealed = 4;
// Between asks of a busy node, and of one that has yet to start the film that they are for.
constexpr Duration kBusyFetch = std::chrono::milliseconds(250);
constexpr Duration kQueuedFetch = std::chrono::seconds(1);
constexpr Duration kTimeToGainALead = std::chrono::seconds(2);

}  // namespace

// Packets carry no proof, and one stray would spoil its whole block. So only the hub's are taken.
void Playback::receive(Time now, Address from, const wire::Packets& packets) {
  if (now >= deadline_) advance(now);
  if (!roaming_) return;
  if (!roaming_->deals_with(from) && hub_.find(from) == nullptr) {
    counters_.strays += packets.count();
    return;
  }
  const wire::BlockName& name = packets.first.block;
  const bool decides_move = name.title == title_.id && roaming_->receive(now, from, packets);
  const bool borrowed = packets.first.index == 0 && borrow(now, name);
  const wire::BlockRef block = intake_.receive(now, from, packets);
  if (block && !borrow(now, block->name())) keep(now, block);
  if (borrowed || block || decides_move || can_start(now)) advance(now);
}

bool Playback::borrow(Time now, const wire::BlockName& name) {
  const Piece piece{name.track, name.index};
  if (!options_.borrows || !admitted() || name.title != title_.id || !observer_.has(name)) {
    return false;
  }
  catch_up(now);
  if (ClientBuffer::Slot* slot = buffer_.reserve(piece, intake_.outlook())) {
    slot->whole = slot->intact = true;
  }
  return true;
}

// For a command that waits it takes only an unbroken run, which is all that a Want can name. Its
// owner would also take film beyond a hole for a sign that the node has passed the hole over.
void Playback::borrow_ahead() {
  const auto* coming = waiting_.newest();
  if (coming != nullptr && coming->command.kind == CommandKind::kScan) return;
  const BlockIndex playhead = title_.timeline.block_of(playout_.next());
  const BlockIndex first = coming ? title_.timeline.block_of(coming->command.frame) : playhead;
  for (BlockIndex from = buffer_.runs_from(first).first.until;;) {
    const std::optional<BlockIndex> block = observer_.next_held(title_.id, from);
    if (!block || !buffer_.within_window(*block, first) || (coming && *block > from)) return;
    ClientBuffer::Slot* slot =
        buffer_.reserve({wire::Track::kPlay, *block}, {playhead, first, true});
    if (slot == nullptr) return;
    if (!slot->whole) {
      slot->whole = slot->intact = observer_.has({title_.id, wire::Track::kPlay, *block});
    }
    from = *block + 1;
  }
}

void Playback::keep(Time now, const wire::BlockRef& block) {
  if (!admitted()) {
    if (sealed_.size() < kMaxSealed) sealed_.push_back(block);
    return;
  }
  const wire::BlockName& name = block->name();
  if (name.title != title_.id) return;  // it was begun before a switch
  // A block that is late must not be presented as if it had been here in time.
  catch_up(now);

  thread_local Bytes plaintext;  // saves each of thousands of boxes an allocation for each block
  if (!options_.opens_blocks) {
    plaintext.clear();
  } else if (!media::unseal(title_, *block, plaintext)) {
    ++counters_.malformed;
    if (roaming_) roaming_->note_damage(now, {name.track, name.index});
    return;
  }
  ClientBuffer::Slot* slot = buffer_.reserve({name.track, name.index}, intake_.outlook());
  if (slot == nullptr) return;
  slot->whole = true;
  slot->intact = observer_.inspect(name, plaintext);
  if (options_.keep_bytes) slot->plaintext = std::make_shared<const Bytes>(plaintext);
}

void Playback::fetch(Time now) {
  const Timeline& timeline = title_.timeline;
  Outlook outlook{timeline.block_of(playout_.next())};
  Needs needs;
  const auto* granted = waiting_.granted();
  const auto* coming = granted != nullptr ? granted : waiting_.newest();
  if (coming != nullptr && coming->command.kind != CommandKind::kScan) {
    outlook.target = timeline.block_of(coming->command.frame);
    outlook.target_granted = granted != nullptr;
  }
  if (granted != nullptr) {
    // The old feed has been given up, and the picture lives on what is left of it.
    const Course course{&timeline, granted->command.frame, now, granted->command.speed,
                        live_edge(now)};
    course.add_needs(course.speed == 1 ? course.frame : 0, now + Intake::kHorizon, needs);
  } else if (!breaker_.resting()) {
    playout_.add_needs(now, Intake::kHorizon, needs);
  }
  intake_.expect(outlook, std::move(needs));
  if (now < may_fetch_at_) return;

  const Attachment& source = roaming_->source();
  // A box whose control has just been granted has no lead to be patient with, and few are so
  // placed.
  const bool is_patient = source.is_late(now) && now >= withholds_until() + kTimeToGainALead;
  auto [asks, copies] = intake_.take_asks(now, source.reception(), is_patient);
  if (asks.holes().empty() || breaker_.resting()) return;
  if (roaming_->current().busy()) {
    const bool unfed = playout_.in_gap() && !roaming_->current().granted();
    may_fetch_at_ = now + (unfed ? kQueuedFetch : kBusyFetch);
    copies = 1;
  }
  asks.set_session(id_);
  wire::FromBox message;
  *message.mutable_fetch() = std::move(asks);
  // A token with many rights leaves less room. The holes that are left out come round again.
  while (message.ByteSizeLong() > uplink_.room()) {
    message.mutable_fetch()->mutable_holes()->RemoveLast();
  }
  counters_.fetches += copies;
  while (copies-- > 0) uplink_.send(roaming_->source().node().address, message);
}

}  // namespace kvod::box
