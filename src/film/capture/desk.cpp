#include "film/capture/desk.h"

#include <openssl/rand.h>

#include "base/core/unicode.h"
#include "base/os/entropy.h"
#include "film/capture/cut/format.h"
#include "film/capture/feed/url.h"
#include "service/store/catalog/catalog.h"
#include "service/store/etcd/agreed_clock.h"
#include "service/store/format/protection_value.h"

namespace kvod::capture {
namespace {

constexpr std::size_t kRecordersEach = 2;
constexpr Seconds kUsualLength = 4 * 3600;
// For recorders, nodes and boxes to hear of another end before the viewers at the edge are there.
constexpr Seconds kNoticeOfAStop = 2;
constexpr Seconds kNoticeOfAnExtension = 10;

bool overlap(const Order& one, const Order& other) {
  return one.from_ms() < other.until_ms() && other.from_ms() < one.until_ms();
}

}  // namespace

// A feed that names a recorder's address is that one's. Otherwise those in another site come first,
// and then the least busy.
std::vector<Order::Feed> deal_feeds(std::vector<std::string> urls, const Recorders& recorders,
                                    std::map<std::uint32_t, double> busy) {
  if (recorders.empty()) throw UsageError("the cluster file has no [[recorder]]");
  const std::size_t wanted = std::min(kRecordersEach, recorders.size());
  if (urls.size() == 1 && FeedUrl::parse(urls[0]).address.is_multicast()) {
    urls.resize(wanted, std::string(urls[0]));
  }
  if (urls.size() != wanted) {
    throw UsageError(
        "give one multicast URL, or a URL for each of {} recorders: a unicast feed must be sent to "
        "each, so that no failure loses it",
        wanted);
  }
  if (const Address first = FeedUrl::parse(urls.front()).address;
      wanted > 1 && !first.is_multicast() && first.ip != 0 &&
      first == FeedUrl::parse(urls.back()).address) {
    throw UsageError("only one recorder can listen at {}: give each its own", first.to_string());
  }
  std::vector<Order::Feed> feeds;
  Recorders free = recorders;
  std::string taken_site;
  for (const std::string& url : urls) {
    const Address address = FeedUrl::parse(url).address;
    const auto chosen = std::ranges::min_element(free, {}, [&](const auto& recorder) {
      const auto& [ip, site] = recorder.second;
      return std::tuple(ip != address.ip, !site.empty() && site == taken_site,
                        busy[recorder.first]);
    });
    taken_site = chosen->second.site;
    Order::Feed& feed = feeds.emplace_back();
    feed.set_recorder(chosen->first);
    feed.set_url(url);
    free.erase(chosen);
  }
  return feeds;
}

// Two programmes cannot come to one unicast port at once. 0.0.0.0 stands for every address, and
// cannot share a socket with any, as orders that follow each other must.
void refuse_a_taken_port(const Order& order, std::span<const Order> others) {
  for (const Order& other : others) {
    if (other.id() == order.id() || other.has_finished_ms()) continue;
    // A channel's programmes share its feed.
    if (order.has_programme() && other.programme().channel() == order.programme().channel()) {
      continue;
    }
    for (const Order::Feed& feed : order.feeds()) {
      const auto rival = std::ranges::find(other.feeds(), feed.recorder(), &Order::Feed::recorder);
      if (rival == other.feeds().end()) continue;
      const Address own = FeedUrl::parse(feed.url()).address;
      const Address theirs = FeedUrl::parse(rival->url()).address;
      if (own.port != theirs.port || own.is_multicast() || theirs.is_multicast()) continue;
      if (own.ip == theirs.ip && overlap(order, other)) {
        throw Error("\"{}\" is recorded from {} at that time", other.name(), feed.url());
      }
      if ((own.ip == 0) != (theirs.ip == 0)) {
        throw Error("\"{}\" has that port as {}: give the same address", other.name(),
                    rival->url());
      }
    }
  }
}

void give_id_and_key(Order& order) {
  order.set_id(os::fresh_seed() | 1);
  Key key;
  ensure(RAND_bytes(key.data(), key.size()) == 1, "the system has randomness");
  order.set_key(key.data(), key.size());
}

namespace {

void set_terms(const Wish& wish, Order& order) {
  order.set_film_id_was_given(!wish.film_id.empty());
  order.set_film_id(wish.film_id.empty() ? order.name() : canonical(wish.film_id));
  if (order.film_id_was_given()) store::Catalog::check_id(order.film_id());
  for (const std::string& label : store::Catalog::tidy_labels(wish.labels)) order.add_labels(label);
  if (wish.protection) order.set_protection(store::encode_protection(*wish.protection));
}

void refuse_a_taken_id(const std::string& id, store::Catalog& catalog) {
  for (const store::Film& film : catalog.find_films({id})) {
    if (film.has_id(id)) throw Error("\"{}\" has the id '{}' already", film.name.value, id);
  }
}

std::vector<Order> read_all(Orders& orders, Orders::Which which) {
  return orders.read(which, [](const std::string& why) { throw Error("{}", why); });
}

// Those that are not called off, under their titles' present names. An order keeps the name that it
// was given, and `titles rename` changes only the catalog.
std::vector<Order> as_they_stand(std::vector<Order> orders, const store::StoreConfig& store) {
  std::erase_if(orders, is_called_off);
  std::set<FilmKey> begun;
  for (const Order& order : orders) {
    if (order.has_format()) begun.insert(FilmKey{order.id()});
  }
  std::map<std::uint64_t, std::string> names;
  for (const store::Film& film : store::Catalog(store).read_films(begun)) {
    names[raw(film.key)] = film.name.value;
  }
  for (Order& order : orders) {
    if (names.contains(order.id())) order.set_name(names.at(order.id()));
  }
  return orders;
}

}  // namespace

Order draft_order(const Wish& wish, const Recorders& recorders, std::span<const Order> others,
                  Date now) {
  store::Catalog::check_name(canonical(wish.name));
  const Date from = wish.from.value_or(now);
  const Date until = wish.until.value_or(after(from, wish.length.value_or(kUsualLength)));
  if (until <= now) throw UsageError("the recording would have ended already");
  Order order;
  order.set_name(canonical(wish.name));
  order.set_from_ms(ms_of(std::max(from, now)));
  order.set_until_ms(ms_of(until));
  order.set_stream_kbps(wish.stream_kbps);
  if (wish.keep_days) order.set_keep_days(*wish.keep_days);
  set_terms(wish, order);
  for (const Order& other : others) {
    if (other.has_finished_ms()) continue;
    if (other.name() == order.name()) {
      throw Error("there is an order for \"{}\" already: see `kvod capture list`", order.name());
    }
    if (other.film_id() == order.film_id() &&
        (order.film_id_was_given() || other.film_id_was_given())) {
      throw Error("the order for \"{}\" has the id '{}' already", other.name(), order.film_id());
    }
  }
  std::map<std::uint32_t, double> busy;
  for (const Order& other : others) {
    for (const Order::Feed& feed : other.feeds()) busy[feed.recorder()] += overlap(order, other);
  }
  for (const Order::Feed& feed : deal_feeds(wish.urls, recorders, busy)) *order.add_feeds() = feed;
  refuse_a_taken_port(order, others);
  return order;
}

Desk::Desk(const store::StoreConfig& store)
    : store_(store),
      orders_(store),
      now_(store::ask_date(store, std::chrono::seconds(3)).value_or(store::date_now())) {}

std::vector<Order> Desk::list() {
  return as_they_stand(read_all(orders_, Orders::Which::kAll), store_);
}

Order Desk::order(const Wish& wish, const Recorders& recorders) {
  store::Catalog catalog(store_);
  return orders_.add_beside([&](const std::vector<Order>& others) {
    Order order = draft_order(wish, recorders, as_they_stand(others, store_), now_);
    give_id_and_key(order);
    catalog.require_whole();
    if (catalog.find(order.name())) {
      throw Error("the catalog already has a title named '{}'", order.name());
    }
    if (order.film_id_was_given()) refuse_a_taken_id(order.film_id(), catalog);
    return order;
  });
}

Order Desk::extend(const std::string& name, Seconds by) {
  constexpr int kMostMarks = 64;
  const std::uint64_t mark = os::fresh_seed();
  const std::vector<Order> others =
      as_they_stand(read_all(orders_, Orders::Which::kUnfinished), store_);
  const std::optional<Order> extended = amend(find(name), [&](Order& stored) {
    if (std::ranges::count(stored.extensions(), mark) > 0) return;
    const Date until = date_of_ms(stored.until_ms());
    if (stored.stopped() || until < after(now_, kNoticeOfAnExtension)) {
      throw Error("\"{}\" has ended, or ends within {} s, so it is too late to extend it", name,
                  kNoticeOfAnExtension);
    }
    stored.set_until_ms(ms_of(after(until, by)));
    refuse_a_taken_port(stored, others);
    auto& marks = *stored.mutable_extensions();
    if (marks.size() >= kMostMarks) marks.erase(marks.begin());
    marks.Add(mark);
  });
  if (!extended) throw Error("the recording of \"{}\" has ended meanwhile", name);
  return *extended;
}

std::optional<Order> Desk::stop(const std::string& name) {
  const std::optional<Order> stopped = amend(find(name), [&](Order& stored) {
    if (!stored.has_format() && stage_of(stored, now_) != Stage::kHeld) {
      if (ms_of(now_) < stored.from_ms()) return stored.set_call_off(Order::FINAL);
      // A recorder may yet say that it holds some, and then needs the end.
      stored.set_call_off(std::max(stored.call_off(), Order::UNLESS_HEARD));
    }
    stored.set_until_ms(std::min(stored.until_ms(), ms_of(after(now_, kNoticeOfAStop))));
    stored.set_stopped(true);
  });
  return stopped && is_called_off(*stopped) ? std::nullopt : stopped;
}

Order Desk::give_up_disks(const std::string& name) {
  const Order order = find(name);
  return amend(order, [&](Order& stored) { stored.set_disks_gone_ms(ms_of(now_)); })
      .value_or(order);
}

std::optional<Order> Desk::amend(const Order& order, const std::function<void(Order&)>& change) {
  std::optional<Order> changed = orders_.amend(order.id(), change);
  if (changed) changed->set_name(order.name());
  return changed;
}

// A title may have been given the name of an order that waits. The one that began first is meant.
Order Desk::find(const std::string& name) {
  for (const Order& order : as_they_stand(read_all(orders_, Orders::Which::kUnfinished), store_)) {
    if (order.name() == canonical(name)) return order;
  }
  throw Error("nothing called \"{}\" is being recorded, or waits to be", name);
}

}  // namespace kvod::capture
