#include "service/store/subscribers/subscribers.h"

#include <deque>
#include <future>
#include <thread>

#include "protocol/auth/grant.h"
#include "service/store/etcd/agreed_clock.h"
#include "service/store/format/keys.h"
#include "service/store/sessions/households.h"
#include "service/store/sessions/pack.h"
#include "service/store/sessions/save_request.h"
#include "service/store/sessions/stored_orders.h"
#include "service/store/subscribers/client_link.h"
#include "service/store/subscribers/log_reader.h"
#include "service/store/subscribers/record_ranges.h"
#include "service/store/subscribers/whole_groups.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatience = Subscribers::kPatience;
constexpr auto kDatesApart = 250ms;  // as two machines reckon the members' clock
// One connection would leave etcd idle while its last page is decoded and printed.
constexpr std::size_t kReaders = 3;

// Sessions are dated by it.
Date agreed_date(const StoreConfig& config, OwnClock own_clock = OwnClock::kVotes) {
  if (const std::optional<Date> date = ask_date(config, kPatience, own_clock)) return *date;
  throw Unanswered("the store's members do not agree on the date, or do not answer");
}

std::vector<SessionReport> records_in(const std::vector<Entry>& stored,
                                      const Subscribers::Filter& filter) {
  std::vector<SessionReport> records;
  for (const auto& [key, value] : unpacked(stored)) {
    SessionReport record = decode_at(key, value, decode_report);
    if (filter.subscriber && record.name.subscriber != *filter.subscriber) continue;
    if (record.date() >= filter.ended_since.value_or(Date::min())) {
      records.push_back(std::move(record));
    }
  }
  std::ranges::stable_sort(records, {}, [](const auto& record) { return record.name.began; });
  return records;
}

// It may yet have been ended by an order, or by another film on its screen.
bool is_open_for(const Title& edition, const StoredGrant& grant, Date now) {
  const bool is_in_its_term = now < grant.ends && grant.ends < now + 2 * auth::Grant::kLasts;
  return grant.is_open() && is_in_its_term &&
         (grant.edition == edition.id || grant.edition == TitleId{});
}

std::vector<Entry> read_in_slice(Router& store, int slice, const Json& range) {
  return store.in_slice(slice, [&](Client& client) { return client.read_all(range); });
}

Entries viewings_of(Router& store, SubscriberId subscriber) {
  return unpacked(
      read_in_slice(store, slice_of(subscriber), keys_under(keys::viewings_of(subscriber))));
}

Entries viewings_in(Router& store, int slice) {
  return unpacked(read_in_slice(store, slice, keys_under(keys::slice(slice))));
}

Orders orders_of(Router& store, SubscriberId subscriber) {
  return store.for_subscriber(subscriber,
                              [&](Client& client) { return read_orders(client, subscriber); });
}

// An order holds in a group that awaits its restore too.
void decide(const StoreConfig& config, SubscriberId subscriber, bool block, Date date) {
  Router(config, kPatience).for_subscriber(subscriber, [&](Client& client) {
    change_orders(client, subscriber, [&](Orders& orders) { orders.decide(block, date); });
  });
}

bool has_open_grant(Router& store, SubscriberId subscriber, const Title& edition, Date now,
                    const ScreensGrant* held = nullptr) {
  const StopList stop_list{.orders = {{subscriber, orders_of(store, subscriber)}}};
  std::vector<Position> positions;
  std::map<std::uint8_t, StoredGrant> grants;
  for (const auto& [key, value] : viewings_of(store, subscriber)) {
    const ViewingRecord record = decode_at(key, value, decode_viewing);
    positions.push_back({TitleId{keys::id_in(key)}, record.places});
    if (positions.back().title == edition.viewings_id()) grants = record.grants;
  }
  if (held != nullptr) {
    StoredGrant& stored = grants[held->screen.second];
    if (stored.session_began < held->grant.session_began) stored = held->grant;
  }
  return std::ranges::any_of(grants, [&](const auto& entry) {
    const auto& [screen, grant] = entry;
    return is_open_for(edition, grant, now) &&
           !stop_list.has_revoked(subscriber,
                                  std::max(grant.opened, grant.ends - auth::Grant::kLasts)) &&
           !has_gone_on(screen, edition.viewings_id(), grant.session_began, positions);
  });
}

}  // namespace

Subscribers::Subscribers(const StoreConfig& config, const AgreedClock* clock, Duration patience)
    : config_(config),
      clock_(clock),
      store_(std::make_unique<Router>(config, patience, std::stop_token(),
                                      refuse_lost_groups(config))) {}

Subscribers::~Subscribers() = default;

Date Subscribers::date() const {
  const auto known =
      clock_ == nullptr ? std::nullopt : clock_->date(std::chrono::steady_clock::now());
  return known ? *known : agreed_date(config_);
}

Subscribers::Account Subscribers::read(SubscriberId subscriber) {
  Account account;
  const Orders orders = orders_of(*store_, subscriber);
  account.blocked_since = orders.blocked_since;
  for (const auto& [film_id, refund] : orders.refunds) {
    if (refund.stands) account.refunded[film_id] = refund.decided;
  }
  const auto read_household = [&](Client& client) {
    return client.read(keys::household(subscriber));
  };
  if (const auto stored = store_->for_subscriber(subscriber, read_household)) {
    Household household = decode_household(stored->value);
    household.expire(date());
    std::erase_if(household.seats, std::mem_fn(&Household::Seat::is_stopped));
    account.playing = std::move(household.seats);
  }
  account.viewings = read_viewings(subscriber);
  return account;
}

std::map<TitleId, ViewingRecord> Subscribers::read_viewings(SubscriberId subscriber) {
  std::map<TitleId, ViewingRecord> viewings;
  for (const auto& [key, value] : viewings_of(*store_, subscriber)) {
    viewings[TitleId{keys::id_in(key)}] = decode_viewing(value);
  }
  return viewings;
}

SaveOutcome Subscribers::save(const Save& save) {
  std::optional<SaveOutcome> outcome;
  const auto note = [&](Time, SaveOutcome how) { outcome = how; };
  store_->for_subscriber(save.viewing.subscriber, [&](Client& client) {
    const bool has_the_catalog = client.deed()->group == 0;
    BatchWriter::Batch batch;
    batch[keys::of(save.viewing)] = {
        kViewingValue,
        has_the_catalog ? keys::film(save.viewing.title) : std::string(keys::kWhole),
        {request_for(save, [this] { return date(); }, note)}};
    for (BatchWriter writer(client); !batch.empty();) {
      for (const BatchWriter::Answer& answer : writer.commit(batch)) answer({});
    }
  });
  if (!outcome) throw Unanswered("the store does not have this film's places now");
  return *outcome;
}

bool Subscribers::anybody_has_place(TitleId film) {
  const auto is_under_way = [](const SavedPlace* saved) {
    return saved->place.resume_frame() != 0;
  };
  for (int slice = 0; slice < keys::kSlices; ++slice) {
    for (const auto& [key, value] : viewings_in(*store_, slice)) {
      if (keys::id_in(key) != raw(film)) continue;
      const ViewingRecord record = decode_at(key, value, decode_viewing);
      if (!record.bookmarks.empty() || std::ranges::any_of(record.places.choices(), is_under_way)) {
        return true;
      }
    }
  }
  return false;
}

std::map<TitleId, SubscriberId> Subscribers::find_viewers(std::vector<const Title*> editions,
                                                          SubscriberId likely) {
  if (editions.empty()) return {};
  const Date now = date();
  // No grant is given or renewed for a retired edition.
  std::erase_if(editions, [now](const Title* edition) {
    return edition->retired && now >= Date(edition->retired_at) + auth::Grant::kLasts;
  });
  std::map<TitleId, SubscriberId> viewers;
  const auto search = [&](const Entries& viewings) {
    for (const auto& [key, value] : viewings) {
      const TitleId film{keys::id_in(key)};
      std::erase_if(editions, [&](const Title* edition) {
        if (edition->viewings_id() != film) return false;
        const auto is_open = [&](const auto& entry) {
          return is_open_for(*edition, entry.second, now);
        };
        const SubscriberId subscriber = keys::subscriber_in(key);
        return std::ranges::any_of(decode_at(key, value, decode_viewing).grants, is_open) &&
               has_open_grant(*store_, subscriber, *edition, now) &&
               viewers.emplace(edition->id, subscriber).second;
      });
    }
  };
  search(viewings_of(*store_, likely));
  for (int step = 0; step < keys::kSlices && !editions.empty(); ++step) {
    search(viewings_in(*store_, (slice_of(likely) + step) % kSlices));
  }
  return viewers;
}

std::optional<SubscriberId> Subscribers::find_viewer_among(const std::vector<ScreensGrant>& held,
                                                           const Title& edition) {
  if (held.empty()) return std::nullopt;
  const Date now = date();
  const auto found = std::ranges::find_if(held, [&](const ScreensGrant& one) {
    return is_open_for(edition, one.grant, now) &&
           has_open_grant(*store_, one.screen.first, edition, now, &one);
  });
  return found == held.end() ? std::nullopt : std::optional(found->screen.first);
}

void Subscribers::block(SubscriberId subscriber) { decide(config_, subscriber, true, date()); }

void Subscribers::unblock(SubscriberId subscriber) { decide(config_, subscriber, false, date()); }

// An undoing is stored even where no refund is, since a backup or a node may yet bring one back.
void Subscribers::refund(SubscriberId subscriber, const Title& film, bool stands) {
  const auto decide_it = [&, now = date()](Orders& orders) {
    if (!orders.refunds.contains(film.film_id) && orders.refunds.size() >= Orders::kMostRefunds) {
      throw Error("a subscriber can have {} films refunded at most", Orders::kMostRefunds);
    }
    orders.decide_refund(film.film_id, stands, now);
    for (const std::string& alias : film.aliases) {
      if (orders.has_refunded(alias)) orders.decide_refund(alias, false, now);
    }
  };
  store_->for_subscriber(subscriber,
                         [&](Client& client) { change_orders(client, subscriber, decide_it); });
}

bool Subscribers::close_session(SubscriberId subscriber, std::uint64_t number) {
  const std::string key = keys::household(subscriber);
  return store_->for_subscriber(subscriber, [&](Client& client) {
    while (const std::optional<Entry> stored = client.read(key)) {
      const Household before = decode_household(stored->value);
      Household after = before;
      if (!after.close(number, date())) break;
      if (after == before) return true;
      client.commit(
          {when({has_value(key, stored->value)}, write_household(subscriber, before, after))});
    }
    return false;
  });
}

// The order ends each session that has begun, and bars what it still has on its way. So no session
// has to be waited for, and nobody is missed for being out of touch.
Forgotten Subscribers::forget(SubscriberId subscriber) {
  // Counted first, since a member may carry out the order before this does.
  Forgotten had{read(subscriber).viewings.size()};
  visit_all({subscriber}, [&](const SessionReport&) { ++had.records; });
  // Too early a date would stop no session, and too late a one would bar those that are to come.
  const Date now = agreed_date(config_, OwnClock::kIgnored);
  store_->for_subscriber(subscriber, [&](Client& client) {
    merge_orders(client, subscriber, {.forgotten = now + kDatesApart});
  });
  std::this_thread::sleep_for(2 * kDatesApart);  // so that whatever begins after this is let be
  const Forgotten rest = store_->for_subscriber(subscriber, [&](Client& client) {
    for (const std::string& key :
         {keys::household(subscriber), keys::under(keys::kDisplaced, subscriber)}) {
      while (const std::optional<Entry> left = client.read(key)) {
        client.commit({when({has_value(key, left->value)}, {erase(one_key(key))})});
      }
    }
    return erase_subscriber(client, config_.keep, subscriber, Date::max());
  });
  return {std::max(had.viewings, rest.viewings), std::max(had.records, rest.records)};
}

void Subscribers::visit_records(const Filter& filter,
                                const std::function<void(const SessionReport&)>& visit) {
  const Date now = date();
  visit_all(filter, [&](SessionReport record) {
    if (record.name.began < days_before(now, config_.keep.records_days)) return;
    if (!is_finished(record, now)) return;
    if (record.end == SessionEnd::kNotYet) record.end = SessionEnd::kLost;
    visit(record);
  });
}

IssuedRecords Subscribers::read_issued(std::string_view cursor, std::size_t limit) {
  const InEverySlice in_every_slice = [this](const auto& work) {
    store_->in_every_slice([&](Client& client, const Slices& slices) {
      ClientLink link(client);
      work(link, slices);
    });
  };
  return store::read_issued(in_every_slice, cursor, limit,
                            days_before(date(), config_.keep.records_days));
}

void Subscribers::visit_all(const Filter& filter,
                            const std::function<void(const SessionReport&)>& visit) {
  const auto& [subscriber, since] = filter;
  if (subscriber) {
    const std::vector<Entry> stored = store_->for_subscriber(*subscriber, [&](Client& client) {
      return read_records_near(client, config_.keep, *filter.subscriber);
    });
    std::ranges::for_each(records_in(stored, filter), std::cref(visit));
    return;
  }
  const auto read_records = [&](Router& reader, const Json& range) {
    return records_in(reader.read_all(range), filter);
  };
  const std::vector<Json> ranges = find_record_ranges(*store_, config_.keep, since);
  std::deque<Router> readers;
  std::vector<std::future<std::vector<SessionReport>>> reads;
  for (std::size_t next = 0; next < ranges.size(); ++next) {
    while (reads.size() < std::min(ranges.size(), next + kReaders)) {
      if (readers.size() < kReaders) readers.emplace_back(config_, kPatience);
      reads.push_back(std::async(std::launch::async, read_records,
                                 std::ref(readers[reads.size() % kReaders]), ranges[reads.size()]));
    }
    std::ranges::for_each(reads[next].get(), std::cref(visit));
  }
}

}  // namespace kvod::store
