#include "film/capture/duty.h"

#include "film/capture/cut/format.h"
#include "film/capture/feed/url.h"

namespace kvod::capture {
namespace {

constexpr Seconds kListenEarly = 10;  // so that the decoder has had a key frame
constexpr Seconds kListenLate = 5;    // for the last block's pictures and sound
// Until its end is a fact, an order may have been extended without this recorder's knowledge.
constexpr Seconds kListenInDoubt = 120;

}  // namespace

bool names(const Order& order, std::uint32_t recorder) {
  return std::ranges::count(order.feeds(), recorder, &Order::Feed::recorder) > 0;
}

bool needs_a_take(const Order& order, Date now, bool has_heard) {
  if (order.has_finished_ms()) return false;
  return order.has_format() || has_heard || needs_its_feed(order, now);
}

bool needs_its_feed(const Order& order, Date now) {
  return now >= after(date_of_ms(order.from_ms()), -kListenEarly) &&
         now < after(date_of_ms(order.until_ms()), order.stopped() ? kListenLate : kListenInDoubt);
}

std::vector<std::uint32_t> lacking_recorders(const Order& order,
                                             const std::set<std::uint32_t>& absent, Date now) {
  std::vector<std::uint32_t> lacking;
  for (const Order::Feed& feed : order.feeds()) {
    if (absent.contains(feed.recorder())) lacking.push_back(feed.recorder());
  }
  const Stage stage = stage_of(order, now);
  const bool one_is_enough = stage == Stage::kFinishing && std::ssize(lacking) < order.feeds_size();
  if (stage == Stage::kRecorded || stage == Stage::kMissed || one_is_enough) lacking.clear();
  return lacking;
}

bool stand_in(Order& order, std::uint32_t recorder, std::uint32_t ip,
              const std::set<std::uint32_t>& absent, Date now) {
  if (names(order, recorder)) return false;
  for (const std::uint32_t lacking : lacking_recorders(order, absent, now)) {
    Order::Feed& feed = *std::ranges::find(*order.mutable_feeds(), lacking, &Order::Feed::recorder);
    const FeedUrl url = FeedUrl::parse(feed.url());
    const bool can_hear = url.address.is_multicast() ? url.interface == 0 || url.interface == ip
                                                     : url.address.ip == ip;
    if (!can_hear && needs_its_feed(order, now)) continue;
    feed.set_recorder(recorder);
    order.set_deals(order.deals() + 1);
    return true;
  }
  return false;
}

}  // namespace kvod::capture
