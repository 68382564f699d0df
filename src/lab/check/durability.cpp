#include <algorithm>

#include "lab/check/checkers.h"

namespace kvod::lab {
namespace {

using namespace history;

// What a resume may and must return, given the saves before it.
struct Stored {
  std::optional<FrameIndex> acknowledged;  // the last position that was
  std::vector<FrameIndex> positions;       // that one, and every save sent after it
  std::vector<FrameIndex> bookmarks;
};

Stored stored_before(const Session& resume, std::span<const Session> earlier) {
  Stored stored;
  for (const Session& session : earlier) {
    if (session.open.title != resume.open.title) continue;
    for (const SaveRecord& record : session.saves) {
      const bool acknowledged =
          record.acknowledged_at && *record.acknowledged_at <= resume.opened_at;
      if (acknowledged && record.save.bookmark) stored.bookmarks.push_back(record.save.frame);
      if (acknowledged && !record.save.bookmark) {
        stored.acknowledged = record.save.frame;
        stored.positions.clear();
      }
      stored.positions.push_back(record.save.frame);
    }
  }
  return stored;
}

bool contains(const std::vector<FrameIndex>& frames, FrameIndex frame) {
  return std::ranges::find(frames, frame) != frames.end();
}

}  // namespace

void check_durability(const Session& session, std::span<const Session> earlier,
                      Findings& findings) {
  for (const Line& stray : session.strays) {
    if (const auto* saved = std::get_if<Saved>(&stray.event)) {
      findings.broken(Promise::kDurability, stray.t, {},
                      fmt::format("save {} was acknowledged, but never sent", saved->id));
    }
  }
  if (session.open.frame || !session.admitted) return;
  const Stored stored = stored_before(session, earlier);
  const std::optional<FrameIndex> frame = session.admitted->frame;
  const Seconds t = session.admitted_at();
  if (stored.acknowledged && !(frame && contains(stored.positions, *frame))) {
    findings.broken(
        Promise::kDurability, t, frame.value_or(0),
        fmt::format("resumed here, but frame {} was acknowledged", *stored.acknowledged));
  }
  for (const FrameIndex bookmark : stored.bookmarks) {
    if (contains(session.admitted->bookmarks, bookmark)) continue;
    findings.broken(Promise::kDurability, t, bookmark, "an acknowledged bookmark was lost");
  }
}

}  // namespace kvod::lab
