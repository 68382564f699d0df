#pragma once

#include <algorithm>
#include <optional>
#include <tuple>

#include "service/store/session_report.h"

namespace kvod::store {

// What the operator has ordered for one subscriber. Orders are dated, so the store's, a backup's
// and those that nodes remember can be merged in any order.
struct Orders {
  // By then no node holds anything of a session that began before the subscriber was forgotten.
  static constexpr std::chrono::days kForgottenFor{7};

  Date decided{};  // when they were last blocked or unblocked
  std::optional<Date> blocked_since;
  std::optional<Date> forgotten;

  // An order outranks the last one, whatever its giver's clock says.
  void decide(bool block, Date now) {
    decided = std::max(now, decided + Date::duration(1));
    blocked_since = block ? std::optional(blocked_since.value_or(now)) : std::nullopt;
  }

  void merge(const Orders& other) {
    if (std::tie(other.decided, other.blocked_since) > std::tie(decided, blocked_since)) {
      decided = other.decided;
      blocked_since = other.blocked_since;
    }
    forgotten = std::max(forgotten, other.forgotten);
  }

  // The store then keeps the number of somebody who was forgotten only for a block, or a later
  // order.
  void expire(Date now) {
    if (!forgotten || now < *forgotten + kForgottenFor) return;
    if (!blocked_since && decided <= *forgotten) decided = {};
    forgotten.reset();
  }

  bool operator==(const Orders&) const = default;
};

}  // namespace kvod::store
