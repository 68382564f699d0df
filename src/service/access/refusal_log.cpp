#include "service/access/refusal_log.h"

#include <fmt/core.h>

#include <algorithm>

namespace kvod::access {
namespace {

// Long enough for an operator who has heard of a refusal to look.
constexpr Duration kRunEndsAfter = std::chrono::minutes(1);
constexpr std::size_t kMostTitlesShown = 3;

}  // namespace

void RefusalLog::add(Time now, TitleId title, const std::string& reason) {
  ++total_;
  if (now >= tidy_at_) {
    std::erase_if(runs_,
                  [&](const auto& entry) { return now - entry.second.last > kRunEndsAfter; });
    tidy_at_ = now + kRunEndsAfter;
  }
  Run& run = runs_[{title, reason}];
  if (run.count == 0 || now - run.last > kRunEndsAfter) run = {.first = now};
  run.last = now;
  ++run.count;
}

Troubles RefusalLog::troubles(Time now, const Directory& directory) const {
  std::vector<const decltype(runs_)::value_type*> recent;
  for (const auto& entry : runs_) {
    if (now - entry.second.last <= kRunEndsAfter) recent.push_back(&entry);
  }
  std::ranges::stable_sort(recent, std::greater(),
                           [](const auto* entry) { return entry->second.count; });
  recent.resize(std::min(recent.size(), kMostTitlesShown));

  Troubles troubles;
  for (const auto* entry : recent) {
    const auto& [id, reason] = entry->first;
    const Run& run = entry->second;
    const Title* title = directory.find(id);
    troubles.push_back(
        {"viewers_refused",
         fmt::format("refused {} viewer{} of \"{}\" in the last {:.0f} s: {}", run.count,
                     run.count == 1 ? "" : "s", title == nullptr ? "a purged title" : title->name,
                     1 + to_seconds(now - run.first), reason),
         Trouble::Grade::kNotice});
  }
  return troubles;
}

}  // namespace kvod::access
