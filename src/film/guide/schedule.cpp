#include "film/guide/schedule.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include "film/capture/cut/format.h"
#include "film/capture/orders.h"
#include "service/store/catalog/catalog.h"

namespace kvod::guide {
namespace {

using capture::ms_of;
using Ms = std::int64_t;

constexpr Ms kSecond = 1000;
constexpr Ms kHour = 3600 * kSecond;
constexpr Ms kFurthestMove = 3 * kHour;  // beyond this, it is another showing
// For recorders and boxes to hear of a change.
constexpr Ms kNoticeOfAMove = 2 * kSecond;
constexpr Ms kNoticeOfAnExtension = 10 * kSecond;

bool is_a_hole(const Listing& listing) { return listing.title().empty(); }

bool has_begun(const Order& order, Ms now) {
  return order.has_format() || order.from_ms() <= now + kNoticeOfAMove;
}

// What the operator has stopped or called off keeps its time, so that nothing else records it.
bool is_the_guides_to_change(const Order& order) {
  return !order.stopped() && !capture::is_called_off(order);
}

bool overlap(const Listing& one, const Listing& other) {
  return one.starts_ms() < other.ends_ms() && other.starts_ms() < one.ends_ms();
}

bool is_the_same_show(const Listing& one, const Listing& other) {
  return one.title() == other.title() && one.subtitle() == other.subtitle() &&
         one.season() == other.season() && one.episode() == other.episode();
}

Listing span_of(Ms from, Ms until) {
  Listing listing;
  listing.set_starts_ms(from);
  listing.set_ends_ms(until);
  return listing;
}

Ms padded_start(const Channel& channel, const Listing& listing) {
  return listing.starts_ms() - kSecond * channel.terms().pad_before_s();
}
Ms padded_end(const Channel& channel, const Listing& listing) {
  return listing.ends_ms() + kSecond * channel.terms().pad_after_s();
}

// Cut on the hour, unless that would leave a scrap.
std::vector<Listing> hours_between(Ms from, Ms until) {
  constexpr Ms kScrap = 300 * kSecond;
  std::vector<Listing> hours;
  while (from < until) {
    const Ms on_the_hour = ((from + kScrap) / kHour + 1) * kHour;
    const Ms end = on_the_hour + kScrap < until ? on_the_hour : until;
    hours.push_back(span_of(std::exchange(from, end), end));
  }
  return hours;
}

Order withdrawn(Order order) {
  order.set_call_off(Order::FINAL);
  order.mutable_programme()->set_withdrawn(true);
  order.mutable_programme()->set_revision(order.programme().revision() + 1);
  return order;
}

Order draft(const Channel& channel, const Listing& listing, Ms now) {
  Order order;
  *order.mutable_programme() = listing;
  order.mutable_programme()->set_channel(channel.name());
  order.mutable_programme()->clear_revision();
  order.set_name(name_of(channel, listing));
  order.set_film_id(film_id_of(channel, listing));
  order.set_film_id_was_given(true);
  order.set_from_ms(std::max(padded_start(channel, listing), now));
  order.set_until_ms(padded_end(channel, listing));
  order.set_channel_terms(channel.terms().SerializeAsString());
  order.set_keep_days(channel.terms().keep_days());
  order.set_stream_kbps(channel.stream_kbps());
  *order.mutable_labels() = channel.terms().labels();
  for (const Channel::Feed& feed : channel.feeds()) {
    Order::Feed& own = *order.add_feeds();
    own.set_recorder(feed.recorder());
    own.set_url(feed.url());
  }
  return order;
}

// Whether it would record the same as `wanted`, for the same viewers.
bool has_the_terms_of(const Order& wanted, const Order& order, const Channel& channel) {
  const auto urls_of = [](const Order& one) {
    std::set<std::string> urls;
    for (const Order::Feed& feed : one.feeds()) urls.insert(feed.url());
    return urls;
  };
  return order.from_ms() == wanted.from_ms() && order.until_ms() == wanted.until_ms() &&
         order.keep_days() == wanted.keep_days() && order.stream_kbps() == wanted.stream_kbps() &&
         std::ranges::equal(order.labels(), wanted.labels()) &&
         order.protection().empty() != channel.terms().protect() &&
         urls_of(order) == urls_of(wanted);
}

bool differ(const Listing& one, Listing other) {
  other.set_channel(one.channel());
  other.set_revision(one.revision());
  return one.SerializeAsString() != other.SerializeAsString();
}

// Every moment of the channel's guides has had an order. So if some has none from now on, the
// operator has stopped or purged that, and it stays off until the next.
std::optional<Listing> blackout_in(const Channel& channel, std::span<const Order> unfinished,
                                   Ms now) {
  if (now < channel.guide_from_ms() || now >= channel.ordered_until_ms()) return std::nullopt;
  Ms next = channel.ordered_until_ms();
  Ms recorded_again = next;
  Ms padded_until = now;
  for (const Order& order : unfinished) {
    if (order.programme().withdrawn() || order.until_ms() <= now) continue;
    if (order.programme().ends_ms() <= now) {
      padded_until = std::max(padded_until, order.until_ms());
      continue;
    }
    next = std::min(next, order.programme().starts_ms());
    recorded_again = std::min(recorded_again, order.from_ms());
  }
  if (recorded_again <= padded_until) return std::nullopt;
  return span_of(now / kSecond * kSecond, next);
}

// Works out the changes that one loading makes to one channel.
class Correction {
 public:
  Correction(const Channel& channel, std::span<const Order> unfinished, Taken taken, Ms now)
      : channel_(channel), taken_(std::move(taken)), now_(now) {
    std::map<std::string_view, std::uint32_t> revisions;  // the latest under each id
    for (const Order& order : unfinished) {
      if (order.programme().withdrawn()) continue;
      std::uint32_t& latest = revisions[order.film_id()];
      latest = std::max(latest, order.programme().revision());
    }
    for (const Order& order : unfinished) {
      if (order.programme().withdrawn()) continue;
      // A correction that broke off has left it beside its replacement.
      if (order.programme().revision() < revisions.at(order.film_id()) && !has_begun(order, now)) {
        changes_.amended.push_back(withdrawn(order));
        continue;
      }
      (is_a_hole(order.programme()) ? holes_ : programmes_).insert(&order);
      taken_.film_ids.insert(order.film_id());
      in_use_.insert(order.name());
    }
    if (const std::optional<Listing> rest = blackout_in(channel, unfinished, now)) {
      is_blacked_out_ = true;
      covered_.push_back(*rest);
    }
  }

  void take_listings(std::span<const Listing> listings, const Listing& window) {
    std::vector<const Order*> matches(listings.size());
    const auto match_by = [&](const auto& suits) {
      for (std::size_t i = 0; i < listings.size(); ++i) {
        if (matches[i] == nullptr) matches[i] = take_nearest(listings[i], suits);
      }
    };
    // Unchanged; on the air, under any name; moved; and given another name before it begins.
    match_by([&](const Order& order, const Listing& listing) {
      const Listing& was = order.programme();
      return was.starts_ms() == listing.starts_ms() && is_the_same_show(was, listing);
    });
    match_by([&](const Order& order, const Listing& listing) {
      const Listing& was = order.programme();
      return was.starts_ms() == listing.starts_ms() && was.starts_ms() <= now_;
    });
    match_by([&](const Order& order, const Listing& listing) {
      const Listing& was = order.programme();
      const bool may_move = was.starts_ms() > now_ || overlap(was, listing);
      return is_the_same_show(was, listing) && overlap(was, window) && may_move &&
             listing.ends_ms() > now_;
    });
    match_by([&](const Order& order, const Listing& listing) {
      return order.programme().starts_ms() == listing.starts_ms() && !has_begun(order, now_);
    });
    for (const Order* order : programmes_) {
      overlap(order->programme(), window) && order->programme().starts_ms() >= window.starts_ms()
          ? drop(*order)
          : correct(*order, order->programme());
    }
    for (std::size_t i = 0; i < listings.size(); ++i) {
      matches[i] != nullptr ? correct(*matches[i], listings[i]) : order_anew(listings[i]);
    }
  }

  // Whatever no programme covers, and padding does not bridge.
  void fill_holes(Ms from, Ms until) {
    std::erase_if(holes_, [this](const Order* hole) {
      const bool stays = has_begun(*hole, now_) || !is_the_guides_to_change(*hole);
      if (stays) covered_.push_back(hole->programme());
      return stays;
    });
    covered_.push_back(span_of(until, until));
    std::ranges::sort(covered_, {}, &Listing::starts_ms);
    Ms recorded_until = from;
    std::vector<Listing> hours;
    for (const Listing& next : covered_) {
      if (padded_start(channel_, next) > recorded_until) {
        std::ranges::move(hours_between(from, next.starts_ms()), std::back_inserter(hours));
      }
      from = std::max(from, next.ends_ms());
      recorded_until = std::max(recorded_until, padded_end(channel_, next));
    }
    const auto is_that_hour = [](const Order& order, const Listing& hour) {
      return order.programme().starts_ms() == hour.starts_ms();
    };
    std::vector<const Order*> matches;
    matches.reserve(hours.size());
    programmes_ = std::move(holes_);
    for (const Listing& hour : hours) matches.push_back(take_nearest(hour, is_that_hour));
    for (const Order* order : programmes_) drop(*order);
    for (std::size_t i = 0; i < hours.size(); ++i) {
      matches[i] != nullptr ? correct(*matches[i], hours[i]) : add(draft(channel_, hours[i], now_));
    }
  }

  Changes finish() && {
    std::ranges::stable_sort(changes_.added, {}, &Order::from_ms);
    return std::move(changes_);
  }

 private:
  struct ByStart {
    using is_transparent = void;
    static auto key(const Order* order) {
      return std::pair(order->programme().starts_ms(), order->id());
    }
    static auto key(Ms start) { return std::pair(start, std::uint64_t{0}); }
    bool operator()(const auto& one, const auto& other) const { return key(one) < key(other); }
  };
  using Unmatched = std::set<const Order*, ByStart>;

  const Order* take_nearest(const Listing& listing, const auto& suits) {
    const auto distance = [&](const Order* order) {
      return std::abs(order->programme().starts_ms() - listing.starts_ms());
    };
    const Order* nearest = nullptr;
    for (auto each = programmes_.lower_bound(listing.starts_ms() - kFurthestMove);
         each != programmes_.end() && distance(*each) <= kFurthestMove; ++each) {
      if (suits(**each, listing) && (nearest == nullptr || distance(*each) < distance(nearest))) {
        nearest = *each;
      }
    }
    if (nearest != nullptr) programmes_.erase(nearest);
    return nearest;
  }

  void drop(const Order& order) {
    if (has_begun(order, now_) || !is_the_guides_to_change(order)) {
      return covered_.push_back(order.programme());
    }
    changes_.amended.push_back(withdrawn(order));
    in_use_.erase(order.name());
  }

  // One whose recording is over already is not begun again.
  void order_anew(const Listing& listing) {
    if (is_blacked_out_ && listing.starts_ms() <= now_) return covered_.push_back(listing);
    Order order = draft(channel_, listing, now_);
    const bool was_recorded = listing.starts_ms() <= now_ && taken_.names.contains(order.name());
    if (listing.ends_ms() > now_ && !was_recorded) add(std::move(order));
  }

  void add(Order order) {
    const std::string film_id = order.film_id();
    for (int count = 2; !taken_.film_ids.insert(order.film_id()).second; ++count) {
      order.set_film_id(fmt::format("{}-{}", film_id, count));
    }
    add_under_its_id(std::move(order));
  }

  void add_under_its_id(Order order) {
    order.set_name(claim_name(order.name()));
    covered_.push_back(order.programme());
    changes_.added.push_back(std::move(order));
  }

  std::string claim_name(const std::string& wanted) {
    std::string name = wanted;
    for (int count = 2; taken_.names.contains(name) || !in_use_.insert(name).second; ++count) {
      name = fmt::format("{} {}", wanted, count);
    }
    return name;
  }

  // An order's dates and terms never go back, so one that waits is replaced in order to move.
  void correct(const Order& order, const Listing& listing) {
    if (!is_the_guides_to_change(order)) return redate(order, listing, order.until_ms());
    if (has_begun(order, now_)) return extend(order, listing);
    Order wanted = draft(channel_, listing, now_);
    if (!has_the_terms_of(wanted, order, channel_)) {
      drop(order);
      wanted.set_film_id(order.film_id());
      wanted.mutable_programme()->set_revision(order.programme().revision() + 1);
      if (listing.ends_ms() > now_) add_under_its_id(std::move(wanted));
      return;
    }
    covered_.push_back(listing);
    if (!differ(order.programme(), listing)) return;
    Order& amended = changes_.amended.emplace_back(order);
    *amended.mutable_programme() = wanted.programme();
    amended.mutable_programme()->set_revision(order.programme().revision() + 1);
    in_use_.erase(order.name());
    amended.set_name(claim_name(wanted.name()));
  }

  // Its title may be listed by now, so only its dates change. No recording is cut short.
  void extend(const Order& order, const Listing& listing) {
    const Ms until = std::min<Ms>(padded_end(channel_, listing), order.from_ms() + 24 * kHour);
    const bool is_too_late =
        until > order.until_ms() && order.until_ms() < now_ + kNoticeOfAnExtension;
    if (is_too_late) return covered_.push_back(order.programme());
    redate(order, span_of(listing.starts_ms(), std::min(listing.ends_ms(), until)),
           std::max(until, order.until_ms()));
  }

  void redate(const Order& order, const Listing& dates, Ms until) {
    const Listing& was = order.programme();
    covered_.push_back(dates);
    if (was.starts_ms() == dates.starts_ms() && was.ends_ms() == dates.ends_ms()) return;
    Order& amended = changes_.amended.emplace_back(order);
    amended.set_until_ms(until);
    Listing& programme = *amended.mutable_programme();
    programme.set_starts_ms(dates.starts_ms());
    programme.set_ends_ms(dates.ends_ms());
    programme.set_revision(was.revision() + 1);
  }

  const Channel& channel_;
  Taken taken_;  // with the ids of all orders, which a moved one keeps
  const Ms now_;
  bool is_blacked_out_ = false;
  std::set<std::string> in_use_;  // the names of orders
  Unmatched programmes_;
  Unmatched holes_;
  std::vector<Listing> covered_;
  Changes changes_;
};

}  // namespace

std::string name_of(const Channel& channel, const Listing& listing) {
  constexpr std::size_t kRoomForACount = 16;
  absl::TimeZone zone;
  absl::LoadTimeZone(channel.zone(), &zone);  // or else it is UTC
  const absl::Time start = absl::FromUnixMillis(listing.starts_ms());
  std::string format = listing.starts_ms() % (60 * kSecond) == 0 ? "%F %H:%M" : "%F %T";
  if (zone.At(absl::ToCivilSecond(start, zone)).kind == absl::TimeZone::TimeInfo::REPEATED) {
    format += " %Z";
  }
  const std::string time = absl::FormatTime(format, start, zone);
  if (is_a_hole(listing)) return fmt::format("{} ({})", channel.name(), time);
  const std::string slot = fmt::format(" ({}, {})", channel.name(), time);
  const std::string title =
      listing.subtitle().empty() ? listing.title() : listing.title() + ": " + listing.subtitle();
  return shortened(title, store::Catalog::kMaxNameBytes - kRoomForACount - slot.size()) + slot;
}

std::string film_id_of(const Channel& channel, const Listing& listing) {
  const std::string start = absl::FormatTime(
      "%Y%m%dT%H%M%SZ", absl::FromUnixMillis(listing.starts_ms()), absl::UTCTimeZone());
  return fmt::format("{}@{}{}", channel.name(), start, is_a_hole(listing) ? "-unlisted" : "");
}

void learn_from_orders(Channel& channel, std::span<const Order> unfinished) {
  for (const Order& order : unfinished) {
    if (order.programme().withdrawn()) continue;
    if (Channel::Terms terms; terms.ParseFromString(order.channel_terms()) &&
                              terms.given_ms() > channel.terms().given_ms()) {
      *channel.mutable_terms() = std::move(terms);
    }
    if (channel.ordered_until_ms() == 0) continue;  // it has been added anew, and has no guide yet
    channel.set_ordered_until_ms(std::max(channel.ordered_until_ms(), order.programme().ends_ms()));
  }
}

Changes apply_guide(Channel& channel, std::span<const Listing> listings,
                    std::span<const Order> unfinished, const Taken& taken, Date date) {
  const Ms now = ms_of(date);
  const auto is_within_reach = [&](const Listing& listing) {
    return listing.starts_ms() <= ms_of(date + kFurthestAhead);
  };
  listings = {listings.begin(), std::ranges::partition_point(listings, is_within_reach)};
  Correction correction(channel, unfinished, taken, now);
  Listing window;
  if (!listings.empty()) {
    window = span_of(listings.front().starts_ms(),
                     std::ranges::max_element(listings, {}, &Listing::ends_ms)->ends_ms());
    const bool is_the_first = channel.guide_until_ms() == 0;
    channel.set_guide_from_ms(is_the_first ? window.starts_ms()
                                           : std::min(channel.guide_from_ms(), window.starts_ms()));
    channel.set_guide_until_ms(std::max(channel.guide_until_ms(), window.ends_ms()));
    channel.set_ordered_until_ms(std::max(channel.ordered_until_ms(), window.ends_ms()));
  }
  correction.take_listings(listings, window);
  correction.fill_holes(std::max(now / kSecond * kSecond, channel.guide_from_ms()),
                        channel.ordered_until_ms());
  return std::move(correction).finish();
}

Changes order_past_the_guide(Channel& channel, Date date) {
  const Ms now = ms_of(date);
  Changes changes;
  if (channel.ordered_until_ms() == 0 || channel.ordered_until_ms() >= now + kHour) return changes;
  const Ms from = std::max(channel.ordered_until_ms(), now / kSecond * kSecond);
  channel.set_ordered_until_ms((now / kHour + 2) * kHour);
  for (const Listing& hour : hours_between(from, channel.ordered_until_ms())) {
    changes.added.push_back(draft(channel, hour, now));
  }
  return changes;
}

Changes withdraw_all(std::span<const Order> unfinished, Date now) {
  Changes changes;
  for (const Order& order : unfinished) {
    if (has_begun(order, ms_of(now)) || capture::is_called_off(order)) continue;
    changes.amended.push_back(withdrawn(order));
  }
  return changes;
}

}  // namespace kvod::guide
