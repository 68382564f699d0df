#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <string>
#include <tuple>

#include "service/store/session_report.h"

namespace kvod::store {

// What the operator has ordered for one subscriber. Orders are dated, so the store's, a backup's
// and those that nodes remember can be merged in any order.
struct Orders {
  // By then no node holds anything of a session that began before the subscriber was forgotten.
  static constexpr std::chrono::days kForgottenFor{7};
  static constexpr std::chrono::seconds kClocksDiffer{
      5};  // at most, of those that follow the store's

  // What stays for ever of somebody who was forgotten, so that no backup brings them back. It lies
  // among the orders, under a keyed hash of their number, so nodes and backups keep it too.
  struct Tombstone {
    Date forgotten{};
    std::array<std::uint8_t, 16> hash_key{};

    auto operator<=>(const Tombstone&) const = default;
  };

  // It has a date of its own. If it shared the block's, a refund in a restored store would outrank
  // a block that only the nodes remember.
  struct Refund {
    Date decided{};
    bool stands = false;  // one that was undone stays, to outrank a backup's

    auto operator<=>(const Refund&) const = default;
  };
  static constexpr std::size_t kMostRefunds = 1000;

  Date decided{};  // when they were last blocked or unblocked
  std::optional<Date> blocked_since;
  std::optional<Date> forgotten;
  std::optional<Date> last_blocked;  // it outlasts the unblock, which brings no grant back
  std::optional<Tombstone> tombstone;
  std::map<std::string, Refund> refunds;  // by the films' ids

  bool has_refunded(const std::string& film_id) const {
    const auto found = refunds.find(film_id);
    return found != refunds.end() && found->second.stands;
  }
  // When their rights last changed.
  Date last_decided() const {
    Date last = decided;
    for (const auto& [film_id, refund] : refunds) last = std::max(last, refund.decided);
    return last;
  }

  void decide_refund(const std::string& film_id, bool stands, Date now) {
    Refund& refund = refunds[film_id];
    refund = {std::max(now, refund.decided + Date::duration(1)), stands};
  }

  // An order outranks the last one, whatever its giver's clock says.
  void decide(bool block, Date now) {
    decided = std::max(now, decided + Date::duration(1));
    // A block may have been dated by a wrong clock, since it cannot wait for a right one. No grant
    // is given while it lasts, so its end serves as well to tell the old ones from the new.
    if (!block && last_blocked) {
      last_blocked =
          std::clamp(*last_blocked, blocked_since ? now - kClocksDiffer : Date::min(), now);
    }
    blocked_since = block ? std::optional(blocked_since.value_or(now)) : std::nullopt;
    if (block) last_blocked = now;
  }

  void merge(const Orders& other) {
    if (std::tie(other.decided, other.blocked_since) > std::tie(decided, blocked_since)) {
      decided = other.decided;
      blocked_since = other.blocked_since;
    }
    forgotten = std::max(forgotten, other.forgotten);
    last_blocked = std::max(last_blocked, other.last_blocked);
    tombstone = std::max(tombstone, other.tombstone);
    for (const auto& [film_id, refund] : other.refunds) {
      refunds[film_id] = std::max(refunds[film_id], refund);
    }
  }

  // The store then keeps the number of somebody who was forgotten only for a block, a refund, or a
  // later order.
  void expire(Date now) {
    if (!forgotten || now < *forgotten + kForgottenFor) return;
    std::erase_if(refunds, [this](const auto& each) {
      return !each.second.stands && each.second.decided <= *forgotten;
    });
    if (!blocked_since && decided <= *forgotten) *this = {.refunds = std::move(refunds)};
    forgotten.reset();
  }

  bool operator==(const Orders&) const = default;
};

}  // namespace kvod::store
