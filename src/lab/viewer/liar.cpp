#include "lab/viewer/liar.h"

#include "protocol/wire/message.h"

namespace kvod::lab {
namespace {

constexpr int kBlocksAhead = 4;
constexpr int kRepeatsInAFetch = auth::kMaxMessage - 40;

}  // namespace

void Liar::send(wire::Network& network, Address node, ByteView datagram) {
  const std::optional<auth::Envelope> envelope = auth::Envelope::read(datagram);
  const std::optional<Bytes> plain = envelope ? envelope->open(key_, datagram) : std::nullopt;
  wire::FromBox message;
  if (!plain || !wire::parse(*plain, message)) return network.send(node, datagram);

  node_ = node;
  envelope_ = *envelope;
  if (message.has_want() || message.has_leave()) keep_alive_ = message;
  if (message.want().has_current()) falsify(*message.mutable_want());
  say(network, message);
}

void Liar::pester(wire::Network& network) {
  if (!keep_alive_.want().has_current()) return;
  if (kind_ == Misconduct::Kind::kGreedyFetch) say(network, greedy_fetch(keep_alive_.want()));
  if (kind_ == Misconduct::Kind::kFalsePositions) {
    falsify(*keep_alive_.mutable_want());
    say(network, keep_alive_);
  }
}

void Liar::say(wire::Network& network, const wire::FromBox& message) {
  envelope_.counter = counter_ = std::max<std::uint64_t>(counter_ + 1, envelope_.counter);
  network.send(node_, envelope_.seal(key_, wire::serialize(message)));
}

void Liar::falsify(wire::Want& want) {
  if (kind_ == Misconduct::Kind::kUnconfirmedGroups) {
    groups_seen_ = groups_seen_.value_or(want.groups_seen());
    want.set_groups_seen(*groups_seen_);
  }
  if (kind_ == Misconduct::Kind::kFalsePositions) {
    wire::Command& command = *want.mutable_current();
    command.set_frame(static_cast<FrameIndex>(random_.below(film_->extent.end)));
    command.set_in_hand_until(film_->block_of(command.frame()));
    command.clear_kept();
  }
}

// It names one packet of a block in its lead as often as a message has room for.
wire::FromBox Liar::greedy_fetch(const wire::Want& want) const {
  wire::FromBox message;
  message.mutable_fetch()->set_session(want.session());
  wire::Hole& hole = *message.mutable_fetch()->add_holes();
  hole.set_block(film_->block_of(want.current().frame()) + kBlocksAhead);
  hole.mutable_packets()->Resize(kRepeatsInAFetch, 0);
  return message;
}

}  // namespace kvod::lab
