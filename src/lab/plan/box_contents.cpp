#include "lab/plan/box_contents.h"

#include <algorithm>

namespace kvod::lab::plan {

using sharing::Span;

void BoxContents::take_stock(const sharing::ViewerView& view, Seconds budget,
                             const Timeline& blocks) {
  const auto whole = [&](Seconds position) { return blocks.start_of(blocks.block_from(position)); };
  const Span ahead{whole(view.sent_ahead.from), whole(view.sent_ahead.until)};
  const Seconds until = whole(view.sent_until);
  const Seconds oldest = until + ahead.length() + blocks.block_length() - budget;
  runs_ = {Span{std::min(view.position, std::max(unbroken_from_, oldest)), until}, ahead};
}

void BoxContents::describe(sharing::Control& control, Seconds budget,
                           const Timeline& blocks) const {
  for (const Span& run : runs_) {
    if (run.empty() || run.until <= control.position) continue;
    if (run.from > control.position + blocks.block_length() / 100) {
      // The box needs room for its lead while the hole before this run is filled.
      const Seconds room = budget - sharing::kLead - 3 * blocks.block_length();
      control.kept = {std::max(run.from, run.until - room), run.until};
      return;
    }
    control.in_hand_until = run.until;
  }
}

void BoxContents::play_from(Seconds position) {
  const auto* const run = std::ranges::find_if(
      runs_, [&](const Span& held) { return held.from <= position && position < held.until; });
  unbroken_from_ = run != runs_.end() ? run->from : position;
}

}  // namespace kvod::lab::plan
