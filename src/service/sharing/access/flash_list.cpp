#include "service/sharing/access/flash_list.h"

#include "base/core/random.h"

namespace kvod::sharing {
namespace {

// Half the size of an id. Two titles that share one are merely taken for each other's copy.
std::uint32_t mark_of(TitleId title) { return static_cast<std::uint32_t>(mix(raw(title))); }

}  // namespace

bool FlashList::has(TitleId title) const {
  return std::ranges::binary_search(marks_, mark_of(title));
}

void FlashList::set(TitleId title, bool on_flash) {
  if (has(title) == on_flash) return;
  const auto place = std::ranges::lower_bound(marks_, mark_of(title));
  on_flash ? marks_.insert(place, mark_of(title)) : marks_.erase(place);
}

FlashPage FlashList::next_page() {
  constexpr auto kLastMark = std::numeric_limits<std::uint32_t>::max();
  // A list that fits one page is told whole, so the loss of a drive is known at once.
  if (marks_.size() <= FlashPage::kMostTitles) next_ = 0;
  const auto from = std::ranges::lower_bound(marks_, next_);
  const auto until = std::ranges::next(from, FlashPage::kMostTitles, marks_.end());
  FlashPage page{next_, until == marks_.end() ? kLastMark : *until - 1, {from, until}};
  next_ = page.last + 1;
  return page;
}

void FlashList::read(const FlashPage& page) {
  const auto is_covered = [&](std::uint32_t mark) {
    return mark >= page.first && mark <= page.last;
  };
  if (page.first > page.last || !std::ranges::is_sorted(page.marks) ||
      !std::ranges::all_of(page.marks, is_covered)) {
    return;
  }
  const auto place = marks_.erase(std::ranges::lower_bound(marks_, page.first),
                                  std::ranges::upper_bound(marks_, page.last));
  marks_.insert(place, page.marks.begin(), page.marks.end());
}

}  // namespace kvod::sharing
