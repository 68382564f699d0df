#include "client/gateway/library.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace kvod::gateway {

void Library::replace(const Directory& directory) {
  std::vector<Title> titles = directory.on_offer();
  const std::scoped_lock lock(mutex_);
  titles_ = std::move(titles);
  loaded_ = true;
}

bool Library::is_loaded() const {
  const std::scoped_lock lock(mutex_);
  return loaded_;
}

std::optional<Title> Library::find(std::string_view name) const {
  const std::scoped_lock lock(mutex_);
  const auto title = std::ranges::lower_bound(titles_, name, std::less<>(), &Title::name);
  if (title == titles_.end() || title->name != name) return std::nullopt;
  return *title;
}

Library::Matches Library::search(std::string_view words, std::size_t skip,
                                 std::size_t limit) const {
  const std::vector<std::string> wanted =
      absl::StrSplit(absl::AsciiStrToLower(std::string(words)), ' ', absl::SkipEmpty());
  Matches matches;
  const std::scoped_lock lock(mutex_);
  for (const Title& title : titles_) {
    const std::string name = absl::AsciiStrToLower(title.name);
    const auto is_absent = [&](const std::string& word) { return name.find(word) == name.npos; };
    if (std::ranges::any_of(wanted, is_absent)) continue;
    if (matches.total++ >= skip && matches.page.size() < limit) matches.page.push_back(title);
  }
  return matches;
}

}  // namespace kvod::gateway
