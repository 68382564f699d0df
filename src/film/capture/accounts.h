#pragma once

#include <set>

#include "film/capture/orders.h"

// Each recorder that has had an order's feed accounts for its disk, and no title with a gap is
// finished before all have. Only the operator can let one off, since no length of silence shows
// that a disk is gone. None of this does I/O. See journal/a-gap-is-mended.md.
namespace kvod::capture {

// Those that the order names, and those that it did and that may still have some of the feed.
std::set<std::uint32_t> holders_of(const Order& order);

// What a recorder knows of its own part in an order.
struct Account {
  // Until there is a format, and once it has read its spool: its first picture, or Date::max().
  std::optional<Date> first_picture;
  BlockIndex passed = 0;      // the servers have as much as it has of the blocks before this one
  BlockIndex gaps_until = 0;  // as in the cursor of the last of those, like the next
  FrameIndex missing_so_far = 0;
  std::int64_t cleared_ms = 0;  // as in Order::Holder
  std::uint64_t spool = 0;      // its label, if it has one
};

// Whether `recorder` has had another spool than this one, as when its disk is not mounted. It then
// accounts for nothing, until that spool is back or the operator has given it up.
bool lacks_its_spool(const Order& order, std::uint32_t recorder, std::uint64_t spool);

// Returns whether the order has changed. While a recording has no new gap, it does not.
bool note_account(Order& order, std::uint32_t recorder, const Account& account);

// The holders that may have pictures for a gap of the live edition, or any of an order that has no
// format. The operator's word lets off only those that are `absent`.
std::set<std::uint32_t> awaited_holders(const Order& order, const std::set<std::uint32_t>& absent);

// The format fixes where the title begins, and no mend can go before that. So a recorder that could
// settle it waits for one that has, or may have, an earlier start, and then leaves room for that.
struct Start {
  Date date;
  Seconds wait = 0;
};
// `held_since` is its own first picture, at which it had been listening since the other date.
Start start_of(const Order& stored, std::uint32_t recorder, Date listening_since, Date held_since);

}  // namespace kvod::capture
