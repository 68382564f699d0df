#include "service/access/session.h"

#include <algorithm>

namespace kvod::access {
namespace {

// A box that has stalled is behind where policy believes it to be, until it says so.
constexpr Seconds kBehind = 4;
constexpr Seconds kLeastMemory = 1;
constexpr Seconds kMostMemory = 100'000;

bool is_valid(const wire::Command& command, const Timeline& timeline) {
  return command.number() > 0 && wire::Mode_IsValid(command.mode()) && command.frame() >= 0 &&
         command.frame() <= timeline.extent.end;
}

}  // namespace

Stage next_stage(Stage stage, Event event) {
  if (event == Event::kRefused) return Stage::kRefused;
  switch (stage) {
    case Stage::kApplying:
      return event == Event::kGranted ? Stage::kRegistering : stage;
    case Stage::kRegistering:
      if (event == Event::kUnheard) return Stage::kRefused;
      return event == Event::kRegistered ? Stage::kAdmitted : stage;
    case Stage::kReturning:
      return event == Event::kGranted ? Stage::kAdmitted : stage;
    case Stage::kTakingOver:
      return event == Event::kGranted ? stage : Stage::kAdmitted;
    default:
      return stage;
  }
}

BoxTraits traits_of(const wire::Want& want, Seconds usual) {
  const bool possible = want.memory_s() >= kLeastMemory && want.memory_s() <= kMostMemory;
  return {.memory = possible ? want.memory_s() : usual,
          .home = want.away() ? std::optional(AccessId{want.home()}) : std::nullopt,
          .hears_multicast = !want.no_multicast(),
          .prefetches = !want.no_prefetch()};
}

bool hold_if_new(Session& session, const wire::Want& want) {
  std::optional<HeldWant>& request = session.request;
  const std::uint32_t command = latest_of(want).number();
  if (request ? command < latest_of(request->want).number() : command <= session.command) {
    return false;
  }
  if (request && request->is_arrival) {
    request->want = want;
    return false;
  }
  session.command = command;
  request = {want};
  return true;
}

void note_traits(Time now, Session& session, BoxTraits traits) {
  if (traits.hears_multicast) session.heard_multicast = now;
  // Each change restarts the viewer, ahead of others' controls.
  if (traits.hears_multicast && !session.traits.hears_multicast) {
    traits.hears_multicast = now >= session.controls.open_at();
    if (traits.hears_multicast) session.controls.spend(now, 1);
  }
  session.traits = traits;
}

void note_darkness(Time now, Session& session, const wire::Want& want) {
  constexpr Duration kLongestOpening = std::chrono::seconds(10);
  if (want.no_picture()) {
    session.dark_from = now;
  } else if (session.admitted() && !want.has_current()) {
    session.dark_from = std::min(session.dark_from, now + kLongestOpening);
  } else {
    session.dark_from = kNever;
  }
}

const wire::Command& latest_of(const wire::Want& want) {
  return want.next().number() > want.current().number() ? want.next() : want.current();
}

bool is_valid(const wire::Want& want, const Timeline& timeline) {
  return is_valid(latest_of(want), timeline) &&
         (!want.has_current() || is_valid(want.current(), timeline));
}

sharing::Command to_command(const wire::Command& command, const Timeline& timeline,
                            Seconds box_buffer) {
  const FrameIndex frame = std::min(command.frame(), timeline.extent.last());
  const Seconds position = timeline.time_of(frame);
  const BlockIndex first = timeline.block_of(frame);
  const auto within = [&](BlockIndex block, Seconds limit) {
    return std::clamp(block, first, std::max(first, timeline.block_from(limit)));
  };
  const BlockIndex kept_from = within(std::max(command.kept().from(), command.in_hand_until()),
                                      position + sharing::kept_reach(box_buffer));
  BlockSet in_hand(BlockRange{first, within(command.in_hand_until(), position + box_buffer)});
  in_hand.insert(BlockRange{
      kept_from, within(command.kept().until(), timeline.start_of(kept_from) + box_buffer)});
  return {.number = command.number(),
          .mode = command.mode() == wire::PLAY    ? sharing::Mode::kPlay
                  : command.mode() == wire::PAUSE ? sharing::Mode::kPause
                                                  : sharing::Mode::kScan,
          .frame = frame,
          .in_hand = std::move(in_hand)};
}

bool may_fetch(const sharing::ViewerView& viewer, const Timeline& timeline,
               const wire::Hole& hole) {
  const BlockIndex block = hole.block();
  if (block < 0 || block >= timeline.blocks()) return false;
  if (hole.scan() || viewer.mode == sharing::Mode::kScan) {
    return hole.scan() && viewer.mode == sharing::Mode::kScan;
  }
  if (block < timeline.block_from(viewer.position - kBehind)) return false;
  // A box that has part of a block has been sent it, whatever the rounding says.
  const BlockIndex slack = hole.packets().empty() ? 0 : 1;
  // What policy lists begins about at the picture.
  return block < timeline.block_from(viewer.position) ||
         viewer.sent.intersects({block - slack, block + 1});
}

bool may_miss(Time now, const Session& session, Seconds position, const wire::Hole& hole) {
  constexpr Seconds kPressing = 1;
  const bool pressing =
      hole.scan() || session.cadence.start_of(hole.block()) <= position + kPressing;
  return session.misses.open_at() <= now - to_duration(pressing ? 0 : kPressing);
}

}  // namespace kvod::access
