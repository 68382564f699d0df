#include "film/capture/duty.h"

#include "film/capture/accounts.h"
#include "film/capture/cut/format.h"
#include "film/recording/proposal.h"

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

bool needs_a_take(const Order& order, std::uint32_t recorder, Date now, bool has_heard) {
  if (order.has_finished_ms()) return false;
  const bool was_replaced = !names(order, recorder) && holders_of(order).contains(recorder);
  if ((has_heard || was_replaced) && order.call_off() != Order::FINAL) return true;
  return names(order, recorder) &&
         (order.has_format() || (!is_called_off(order) && needs_its_feed(order, now)));
}

bool needs_its_feed(const Order& order, Date now) {
  return now >= after(date_of_ms(order.from_ms()), -kListenEarly) &&
         now < after(date_of_ms(order.until_ms()), order.stopped() ? kListenLate : kListenInDoubt);
}

bool needs_cover(const Order& order, std::uint32_t recorder, Date now) {
  constexpr Seconds kTimeToRestart = 30;
  const Stage stage = stage_of(order, now);
  return names(order, recorder) && stage != Stage::kRecorded && stage != Stage::kMissed &&
         stage != Stage::kCalledOff && now >= after(date_of_ms(order.from_ms()), -kTimeToRestart);
}

bool needs_a_vigil(const Order& order, std::uint32_t recorder, Date own_date) {
  return names(order, recorder) && needs_a_take(order, recorder, own_date, false) &&
         needs_its_feed(order, own_date);
}

std::vector<std::uint32_t> lacking_recorders(const Order& order,
                                             const std::set<std::uint32_t>& absent, Date now) {
  const Stage stage = stage_of(order, now);
  if (stage == Stage::kRecorded || stage == Stage::kMissed || stage == Stage::kCalledOff) return {};
  if (is_distant(order, now)) return {};
  const bool is_over = stage == Stage::kFinishing;
  std::vector<std::uint32_t> lacking;
  for (const Order::Feed& feed : order.feeds()) {
    if (absent.contains(feed.recorder()) || (feed.out_of_reach() && !is_over)) {
      lacking.push_back(feed.recorder());
    }
  }
  // One recorder is enough to make the film.
  if (is_over && std::ssize(lacking) < order.feeds_size()) lacking.clear();
  return lacking;
}

bool deal_again(Order& order, std::uint32_t recorder, const Reach& can_hear,
                const std::set<std::uint32_t>& absent, Date now) {
  const bool is_over = now >= date_of_ms(order.until_ms());
  const auto suits = [&](const Order::Feed& feed) {
    return is_over || can_hear(FeedUrl::parse(feed.url()));
  };
  const auto count_the_deal = [&] {
    order.set_deals(order.deals() + 1);
    return true;
  };
  auto& feeds = *order.mutable_feeds();
  const auto own = std::ranges::find(feeds, recorder, &Order::Feed::recorder);
  if (own != feeds.end()) {
    if (const bool is_deaf = !suits(*own); is_deaf != own->out_of_reach()) {
      own->set_out_of_reach(is_deaf);
      return count_the_deal();
    }
    if (!own->out_of_reach()) return false;
  }
  for (const std::uint32_t lacking : lacking_recorders(order, absent, now)) {
    Order::Feed& feed = *std::ranges::find(feeds, lacking, &Order::Feed::recorder);
    if (lacking == recorder || !suits(feed)) continue;
    if (own != feeds.end()) own->set_recorder(lacking);
    feed.set_recorder(recorder);
    feed.set_out_of_reach(false);
    if (now >= after(date_of_ms(order.from_ms()), -kListenEarly)) {
      Order::Holder& former = holder_in(order, lacking);
      former.set_replaced_ms(std::max(ms_of(now), former.replaced_ms() + 1));
    }
    return count_the_deal();
  }
  return false;
}

std::optional<Date> noted_holding(const Order& order, std::uint32_t recorder) {
  const auto own = std::ranges::find(order.feeds(), recorder, &Order::Feed::recorder);
  if (own == order.feeds().end() || own->held_since_ms() == 0) return std::nullopt;
  return date_of_ms(own->held_since_ms());
}

bool note_holding(Order& order, std::uint32_t recorder, std::optional<Date> since) {
  const std::int64_t since_ms = since && order.call_off() != Order::FINAL ? ms_of(*since) : 0;
  auto& feeds = *order.mutable_feeds();
  const auto own = std::ranges::find(feeds, recorder, &Order::Feed::recorder);
  if (order.has_format() || own == feeds.end() || own->held_since_ms() == since_ms) return false;
  own->set_held_since_ms(since_ms);
  order.set_deals(order.deals() + 1);
  if (since_ms != 0) order.clear_call_off();
  return true;
}

bool hand_over_vote(Order& stored, const Order& known, ServerId from, ServerId to,
                    std::uint32_t drawn) {
  merge(known, stored);
  if (stored.term() != known.term()) return false;
  std::ranges::replace(*stored.mutable_voters(), raw(from), raw(to));
  stored.set_term(recording::Proposal::ballot_after(known.term(), drawn));
  return true;
}

}  // namespace kvod::capture
