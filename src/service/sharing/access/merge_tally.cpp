#include "service/sharing/access/merge_tally.h"

#include "service/sharing/access/regroup_agenda.h"

namespace kvod::sharing {
namespace {

using namespace std::chrono_literals;

// News of the streams that a resume could merge into has come by then.
constexpr Duration kVerdictAfter = 1500ms;
constexpr std::size_t kMostMergeTimes = 100'000;

}  // namespace

void MergeTally::count(Pass& pass) {
  const Film& film = pass.film;
  for (const Passenger& passenger : pass.passengers) {
    Viewer& viewer = *passenger.viewer;
    if (!viewer.split_at) continue;
    if (const Time due = *viewer.split_at + kVerdictAfter; pass.now < due) {
      // It is only for the figures, so it does not hurry a large title's next pass.
      pass.waits_until(std::max(due, pass.now + regroup_after(film)));
      continue;
    }
    // It has merged once the last block has come that is sent for it alone.
    Time merged_at = *viewer.split_at;
    bool merges = true;
    for (const Draw& draw : passenger.supply) {
      if (!draw.leads || pass.sources.all()[draw.source].sole_reader != viewer.id) continue;
      merges = merges && draw.blocks.hull().until < film.timeline.blocks();
      merged_at = std::max(merged_at, due_at(film.timeline, draw.phase, draw.blocks.hull().until));
    }
    ++(merges ? merged_ : failed_);
    if (merges && times_.size() < kMostMergeTimes) {
      times_.push_back(to_seconds(merged_at - *viewer.split_at));
    }
    viewer.split_at.reset();
  }
}

}  // namespace kvod::sharing
