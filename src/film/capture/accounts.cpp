#include "film/capture/accounts.h"

#include "film/capture/cut/format.h"

namespace kvod::capture {
namespace {

constexpr BlockIndex kBetweenNotes = 6;
constexpr Seconds kSameStart = 0.5;
constexpr Seconds kTimeToReadAnOrder = 3;
constexpr Seconds kAwaitAnEarlierStart = 30;  // while viewers have no title at all

Order::Holder entry_of(const Order& order, std::uint32_t recorder) {
  const auto found = std::ranges::find(order.holders(), recorder, &Order::Holder::recorder);
  return found == order.holders().end() ? Order::Holder() : *found;
}

// One that has nothing says only as much as the others need to hear.
std::int64_t none_before(const Order& order, Date first_picture) {
  if (first_picture != Date::max()) return ms_of(first_picture);
  std::int64_t latest = 0;
  for (const Order::Feed& feed : order.feeds()) latest = std::max(latest, feed.held_since_ms());
  for (const Order::Holder& one : order.holders()) latest = std::max(latest, one.none_before_ms());
  return latest;
}

}  // namespace

std::set<std::uint32_t> holders_of(const Order& order) {
  std::set<std::uint32_t> holders;
  for (const Order::Feed& feed : order.feeds()) holders.insert(feed.recorder());
  for (const Order::Holder& holder : order.holders()) {
    if (holder.cleared_ms() < holder.replaced_ms()) holders.insert(holder.recorder());
  }
  return holders;
}

bool lacks_its_spool(const Order& order, std::uint32_t recorder, std::uint64_t spool) {
  const Order::Holder noted = entry_of(order, recorder);
  return noted.spool() != 0 && noted.spool() != spool &&
         order.disks_gone_ms() <= noted.spool_since_ms();
}

bool note_account(Order& order, std::uint32_t recorder, const Account& account) {
  const Order::Holder noted = entry_of(order, recorder);
  Order news;
  Order::Holder& own = holder_in(news, recorder);
  if (account.first_picture && !order.has_format()) {
    own.set_none_before_ms(none_before(order, *account.first_picture));
  }
  const bool is_at_the_end = order.has_format() && account.passed >= timeline_of(order).blocks();
  if (is_at_the_end || account.passed >= noted.accounted_until() + kBetweenNotes) {
    news.set_gaps_until(account.gaps_until);
    news.set_missing_so_far(account.missing_so_far);
    if (noted.accounted_until() < std::max(account.gaps_until, order.gaps_until())) {
      own.set_accounted_until(account.passed);
    }
  }
  own.set_cleared_ms(account.cleared_ms);
  if (account.spool != 0 && account.spool != noted.spool()) {
    own.set_spool(account.spool);
    own.set_spool_since_ms(order.disks_gone_ms());
  }
  if (lacks_its_spool(order, recorder, account.spool)) {
    own.Clear();
    own.set_recorder(recorder);
  }
  if (own.spool() == 0 && own.none_before_ms() <= noted.none_before_ms() &&
      own.cleared_ms() <= noted.cleared_ms() && own.accounted_until() <= noted.accounted_until() &&
      news.gaps_until() <= order.gaps_until()) {
    return false;
  }
  merge(news, order);
  return true;
}

std::set<std::uint32_t> awaited_holders(const Order& order, const std::set<std::uint32_t>& absent) {
  std::set<std::uint32_t> holders = holders_of(order);
  std::erase_if(holders, [&](std::uint32_t recorder) {
    const Order::Holder entry = entry_of(order, recorder);
    const auto is_let_off = [&](Date aired) {
      return absent.contains(recorder) && ms_of(aired) < order.disks_gone_ms();
    };
    if (!order.has_format()) {
      return entry.none_before_ms() >= order.until_ms() || is_let_off(date_of_ms(order.until_ms()));
    }
    const Timeline timeline = timeline_of(order);
    const BlockIndex needed = std::min(order.gaps_until(), timeline.blocks());
    // The operator may stop a recording, and give up a disk, in its last moments.
    constexpr Seconds kLastMoments = 3;
    return entry.accounted_until() >= needed ||
           is_let_off(after(air_date(timeline, timeline.first_frame(needed)), -kLastMoments));
  });
  return holders;
}

Start start_of(const Order& stored, std::uint32_t recorder, Date listening_since, Date held_since) {
  const Date from = date_of_ms(stored.from_ms());
  const bool came_late = listening_since > after(from, kTimeToReadAnOrder);
  Date earliest = held_since;
  for (const std::uint32_t other : holders_of(stored)) {
    if (other == recorder) continue;
    if (const std::int64_t said = entry_of(stored, other).none_before_ms(); said != 0) {
      earliest = std::min(earliest, date_of_ms(said));
    } else if (came_late && stored.disks_gone_ms() < stored.from_ms()) {
      earliest = std::min(earliest, from);
    }
  }
  if (earliest >= after(held_since, -kSameStart)) return {held_since};
  return {earliest, kAwaitAnEarlierStart};
}

}  // namespace kvod::capture
