#pragma once

#include <absl/strings/numbers.h>

#include "operate/api/call.h"

namespace kvod::api {

// Which part of a list is asked for. Its items are in the order of a number that never changes, so
// none is passed over or given twice while the list does.
class Page {
 public:
  static constexpr std::size_t kUsualItems = 100;
  static constexpr std::size_t kMostItems = 1000;

  static std::size_t limit_of(const Call& call) {
    std::size_t limit = kUsualItems;
    if (call.match.parameters.contains("limit") &&
        (!absl::SimpleAtoi(call.parameter("limit"), &limit) || limit < 1 || limit > kMostItems)) {
      throw Problem(Status::kBadRequest, "limit must be a whole number from 1 to {}", kMostItems);
    }
    return limit;
  }

  explicit Page(const Call& call) : limit_(limit_of(call)) {
    const std::string after = call.parameter("after");
    if (!after.empty() && !absl::SimpleHexAtoi(after, &after_.emplace())) {
      throw Problem(Status::kBadRequest, "after must be the `next` of an earlier page");
    }
  }

  // Leaves those of this page, in order.
  template <typename Item, typename NumberOf>
  void cut(std::vector<Item>& items, const NumberOf& number_of) {
    std::erase_if(items, [&](const Item& item) { return after_ && number_of(item) <= *after_; });
    const std::size_t kept = std::min(limit_, items.size());
    std::ranges::partial_sort(items, items.begin() + kept, {}, number_of);
    if (kept < items.size()) next_ = fmt::format("{:016x}", number_of(items[kept - 1]));
    items.resize(kept);
  }

  Answer with(Json items) const { return {.body = {{"items", std::move(items)}, {"next", next_}}}; }

 private:
  std::size_t limit_;
  std::optional<std::uint64_t> after_;
  Json next_;
};

}  // namespace kvod::api
