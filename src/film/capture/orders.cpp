#include "film/capture/orders.h"

#include "film/capture/cut/format.h"
#include "service/store/backup/batches.h"
#include "service/store/etcd/store_name.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"

namespace kvod::capture {
namespace {

constexpr Duration kPatience = std::chrono::seconds(10);

Order decode(std::string_view value) {
  Order order;
  store::parse_into(order, value);
  if (std::isnan(order.keep_days())) order.clear_keep_days();  // 4.0.0 took `--keep nan`
  if (order.was_void() && !order.has_format()) order.set_call_off(Order::FINAL);
  order.clear_was_void();
  check(order);
  return order;
}

bool is_sound(const Format& format, const Order& order) {
  constexpr int kLongestSide = 8192;
  const auto is_a_side = [](int side) { return side > 0 && side <= kLongestSide && side % 2 == 0; };
  const Timeline cadence{{format.frames_per_block(), format.rate_num(), format.rate_den()},
                         {.end = 1}};
  return cadence.is_sound() && is_a_side(format.width()) && is_a_side(format.height()) &&
         format.pixel_aspect() > 0 && !order.voters().empty() && format.live_since_ms() > 0 &&
         std::abs(format.live_since_ms() - order.from_ms()) <= 2000 * ingest::kLongestFilm;
}

bool is_held(const Order& order) {
  return std::ranges::any_of(order.feeds(),
                             [](const Order::Feed& feed) { return feed.held_since_ms() != 0; });
}

bool waits(const Order& order) {
  return !is_called_off(order) && !order.has_format() && !is_held(order);
}

// What a recorder has heard cannot be had again, so that outweighs a call-off after the start.
void call_off(Order& order, Order::CallOff how) {
  how = std::max(how, order.call_off());
  const bool is_outweighed = order.has_format() || (how != Order::FINAL && is_held(order));
  order.set_call_off(is_outweighed ? Order::STANDS : how);
}

// Nodes keep the marks of purges on their disks, so this one outlasts the store. Orders have odd
// ids, so it is no recording's, and erases nothing if a recorder turns out to hold the programme.
TitleId mark_of(Order::CallOff how, std::uint64_t order) {
  return TitleId{order ^ (how == Order::FINAL ? 3 : 1)};
}

void apply_marks(Order& order, const std::function<bool(std::uint64_t)>& is_purged) {
  for (const Order::CallOff how : {Order::UNLESS_HEARD, Order::FINAL}) {
    if (!order.has_format() && is_purged(raw(mark_of(how, order.id())))) call_off(order, how);
  }
}

// This sorts after the keys of all unfinished orders.
std::string folder_of_finished() { return fmt::format("{}~/", store::keys::kCaptures); }

// As an unfinished order, and as a finished one. A restore may leave it under both.
std::vector<std::string> keys_of(std::uint64_t id) {
  return {Orders::key_of(id), fmt::format("{}{:x}", folder_of_finished(), id)};
}

store::Json range_of(Orders::Which which) {
  return which == Orders::Which::kAll
             ? store::keys_under(store::keys::kCaptures)
             : store::keys_between(store::keys::kCaptures, folder_of_finished());
}

void gather(const store::Entry& entry, StoredOrders& into) {
  StoredOrder& stored = into[store::keys::id_in(entry.key)];
  try {
    Order order = store::decode_at(entry.key, entry.value, decode);
    stored.is_misfiled |= stored.order.has_value() ||
                          order.has_finished_ms() != entry.key.starts_with(folder_of_finished());
    if (stored.order) merge(*stored.order, order);
    stored.order = std::move(order);
    stored.revision = entry.revision;
  } catch (const Error& error) {
    stored.why_unreadable = error.what();
  }
}

std::vector<Order> by_their_starts(StoredOrders stored,
                                   const std::function<void(const std::string&)>& unreadable) {
  std::vector<Order> orders;
  for (auto& [id, each] : stored) {
    if (!each.why_unreadable.empty()) unreadable(each.why_unreadable);
    if (each.order) orders.push_back(*std::move(each.order));
  }
  std::ranges::sort(orders, {}, &Order::from_ms);
  return orders;
}

void refuse_the_unreadable(const std::string& why) { throw Error("{}", why); }

}  // namespace

bool is_distant(const Order& order, Date now) {
  return order.has_programme() && date_of_ms(order.from_ms()) > now + std::chrono::hours(1);
}

Stage stage_of(const Order& order, Date now) {
  const bool is_over = now >= date_of_ms(order.until_ms());
  if (order.has_finished_ms()) return Stage::kRecorded;
  if (order.has_format()) return is_over ? Stage::kFinishing : Stage::kRecording;
  if (is_called_off(order)) return Stage::kCalledOff;
  if (is_held(order)) return Stage::kHeld;
  if (is_over) return Stage::kMissed;
  return now < date_of_ms(order.from_ms()) ? Stage::kWaiting : Stage::kNoFeed;
}

std::string_view name_of(Stage stage) {
  constexpr std::array kNames{"waiting",   "no feed",  "missed",     "recording",
                              "finishing", "recorded", "called off", "held"};
  return kNames.at(raw(stage));
}

void check(const Order& order) {
  constexpr std::int64_t kYear2100 = 4'102'444'800'000;
  if (order.from_ms() <= 0 || order.until_ms() > kYear2100 || order.until_ms() <= order.from_ms()) {
    throw Error("a recording must end after it begins, and before the year 2100");
  }
  if (order.until_ms() - order.from_ms() > 1000 * ingest::kLongestFilm) {
    throw Error("a recording may last {:.0f} hours at most", ingest::kLongestFilm / 3600);
  }
  if (order.id() == 0 || order.key().size() != sizeof(Key) || order.feeds().empty() ||
      (order.has_format() && !is_sound(order.format(), order))) {
    throw Error("an order lacks an id, a key, a feed or a sound format");
  }
}

std::optional<Seconds> missing_of(const Order& order) {
  if (!order.has_format()) return std::nullopt;
  const Timeline timeline = timeline_of(order);
  if (order.has_missing_frames()) {
    return timeline.time_of(static_cast<FrameIndex>(order.missing_frames()));
  }
  // 5.0.0 counted only the blocks that were lost.
  return timeline.time_of(static_cast<FrameIndex>(order.missing_so_far())) +
         timeline.start_of(static_cast<BlockIndex>(order.lost_blocks()));
}

Order::Holder& holder_in(Order& order, std::uint32_t recorder) {
  auto& holders = *order.mutable_holders();
  const auto found = std::ranges::find(holders, recorder, &Order::Holder::recorder);
  Order::Holder& holder = found == holders.end() ? *holders.Add() : *found;
  holder.set_recorder(recorder);
  return holder;
}

void merge(const Order& other, Order& order) {
  if (other.has_format() && !order.has_format()) {
    *order.mutable_format() = other.format();
    *order.mutable_voters() = other.voters();
  }
  if (other.term() > order.term()) {
    order.set_term(other.term());
    *order.mutable_voters() = other.voters();
  }
  if (other.deals() > order.deals()) {
    order.set_deals(other.deals());
    *order.mutable_feeds() = other.feeds();
  }
  for (const Order::Holder& theirs : other.holders()) {
    Order::Holder& own = holder_in(order, theirs.recorder());
    own.set_none_before_ms(std::max(own.none_before_ms(), theirs.none_before_ms()));
    own.set_accounted_until(std::max(own.accounted_until(), theirs.accounted_until()));
    own.set_cleared_ms(std::max(own.cleared_ms(), theirs.cleared_ms()));
    own.set_replaced_ms(std::max(own.replaced_ms(), theirs.replaced_ms()));
    if (theirs.spool() != 0 &&
        (own.spool() == 0 || theirs.spool_since_ms() > own.spool_since_ms())) {
      own.set_spool(theirs.spool());
      own.set_spool_since_ms(theirs.spool_since_ms());
    }
  }
  if (other.programme().revision() > order.programme().revision()) {
    *order.mutable_programme() = other.programme();
    order.set_name(other.name());
  }
  if (other.live_edition_is_gone()) order.set_live_edition_is_gone(true);
  call_off(order, other.call_off());
  order.set_gaps_until(std::max(order.gaps_until(), other.gaps_until()));
  order.set_missing_so_far(std::max(order.missing_so_far(), other.missing_so_far()));
  if (other.has_missing_frames() && !order.has_missing_frames()) {
    order.set_missing_frames(other.missing_frames());
  }
  order.set_disks_gone_ms(std::max(order.disks_gone_ms(), other.disks_gone_ms()));
  order.set_lost_blocks(std::max(order.lost_blocks(), other.lost_blocks()));
  const auto age = [](const Order& copy) {
    return std::pair(copy.stopped(), copy.stopped() ? -copy.until_ms() : copy.until_ms());
  };
  if (age(other) > age(order)) {
    order.set_until_ms(other.until_ms());
    order.set_stopped(other.stopped());
  }
  if (other.has_finished_ms() && !order.has_finished_ms()) {
    order.set_finished_ms(other.finished_ms());
  }
  for (const std::uint64_t id : other.final_ids()) {
    if (std::ranges::count(order.final_ids(), id) == 0) order.add_final_ids(id);
  }
}

Orders::Orders(const store::StoreConfig& config, std::stop_token stop)
    : client_(std::make_unique<store::Client>(config, kPatience, std::move(stop))) {}

Orders::~Orders() = default;

std::string Orders::key_of(std::uint64_t id) {
  return fmt::format("{}{:x}", store::keys::kCaptures, id);
}

StoredOrders Orders::look_up(Which which) {
  StoredOrders stored;
  client_->scan_range(range_of(which), 0, [&](const store::Entry& one) { gather(one, stored); });
  return stored;
}

// An order's two keys are read in one step, since it may move from one to the other.
StoredOrders Orders::look_up(const std::set<std::uint64_t>& ids) {
  StoredOrders stored;
  store::Batches batches(*client_);
  for (const std::uint64_t id : ids) {
    stored[id];
    std::vector<store::Json> reads;
    for (const std::string& key : keys_of(id)) reads.push_back(store::get(store::one_key(key)));
    batches.add(store::when({}, reads), [&](const store::Json& result) {
      for (const store::Json& read : store::inner_results(result)) {
        if (const std::optional<store::Entry> entry = store::found(read)) gather(*entry, stored);
      }
    });
  }
  batches.flush();
  return stored;
}

std::vector<Order> Orders::read(Which which,
                                const std::function<void(const std::string&)>& unreadable) {
  std::vector<Order> orders = by_their_starts(look_up(which), unreadable);
  if (which == Which::kUnfinished) std::erase_if(orders, std::mem_fn(&Order::has_finished_ms));
  return orders;
}

std::optional<std::int64_t> Orders::put_together(std::span<const StoredOrder> orders,
                                                 const Guard& guard) {
  std::vector conditions(1, store::last_changed(store::one_key(guard.key), guard.revision));
  std::vector puts(1, store::put(guard.key, guard.value));
  for (const StoredOrder& stored : orders) {
    const Order& order = stored.order.value();
    check(order);
    conditions.push_back(store::last_changed(store::one_key(key_of(order.id())), stored.revision));
    puts.push_back(store::put(key_of(order.id()), store::versioned(order)));
  }
  const store::Client::Committed done = client_->commit({store::when(conditions, puts)});
  return store::held(done.results.at(0)) ? std::optional(done.revision) : std::nullopt;
}

void Orders::add(Order order) {
  check(order);
  apply_marks(order, std::bind_front(&Orders::is_purged, this));
  const std::vector<std::string> keys = keys_of(order.id());
  client_->commit(
      {store::when({store::has_value(keys[0], ""), store::has_value(keys[1], "")},
                   {store::put(keys[order.has_finished_ms() ? 1 : 0], store::versioned(order))})});
}

Order Orders::add_beside(const std::function<Order(const std::vector<Order>&)>& draft) {
  const std::string latest = "latest-order";
  while (true) {
    const std::int64_t revision = client_->read(latest).value_or(store::Entry{}).revision;
    const StoredOrder stored{draft(read(Which::kUnfinished, refuse_the_unreadable))};
    const std::uint64_t id = stored.order->id();
    put_together({&stored, 1}, {latest, revision, store::encode(TitleId{id})});
    if (has(id)) return *stored.order;
  }
}

std::optional<Order> Orders::find(std::uint64_t id) {
  StoredOrder stored = look_up(std::set{id}).at(id);
  if (!stored.why_unreadable.empty()) refuse_the_unreadable(stored.why_unreadable);
  return std::move(stored.order);
}

std::set<std::string> Orders::claimed_of(const std::vector<std::string>& names) {
  std::vector<std::string> keys(names.size());
  std::ranges::transform(names, keys.begin(), store::keys::claim);
  std::set<std::string> claimed;
  for (const store::Entry& claim : store::read_each(*client_, keys)) {
    claimed.insert(names.at(std::ranges::find(keys, claim.key) - keys.begin()));
  }
  return claimed;
}

std::string Orders::name_of_store() { return store::name_of_store(*client_); }

bool Orders::has(std::uint64_t id) { return !store::read_each(*client_, keys_of(id)).empty(); }

bool Orders::were_restored() {
  const std::optional<store::Entry> rebuilt = client_->read(store::keys::kRebuilt);
  return client_->read(store::keys::kRestored) || (rebuilt && rebuilt->value == "yes");
}

bool Orders::is_purged(std::uint64_t id) {
  return client_->read(store::keys::purged(TitleId{id})).has_value();
}

std::optional<Order> Orders::amend(std::uint64_t id, const std::function<void(Order&)>& change) {
  const std::vector<std::string> keys = keys_of(id);
  while (true) {
    StoredOrders stored;
    std::map<std::string, std::string> values;
    for (const store::Entry& entry : store::read_each(*client_, keys)) {
      gather(entry, stored);
      values[entry.key] = entry.value;
    }
    if (!stored[id].why_unreadable.empty()) refuse_the_unreadable(stored[id].why_unreadable);
    if (!stored[id].order) return std::nullopt;
    Order& order = *stored[id].order;
    change(order);
    check(order);
    const std::size_t place = order.has_finished_ms() ? 1 : 0;
    std::vector writes(1, store::put(keys[place], store::versioned(order)));
    writes.push_back(store::erase(store::one_key(keys[1 - place])));
    // What a guide has withdrawn, the next loading withdraws again.
    if (is_called_off(order) && !order.programme().withdrawn()) {
      const TitleId mark = mark_of(order.call_off(), id);
      writes.push_back(store::put(store::keys::purged(mark), store::encode(mark)));
    }
    const store::Json write = store::when(
        {store::has_value(keys[0], values[keys[0]]), store::has_value(keys[1], values[keys[1]])},
        writes);
    if (store::held(client_->commit({write}).results.at(0))) return order;
  }
}

// A restore asks about thousands of orders.
bool Orders::is_among_the_purged(std::uint64_t id) {
  if (!purged_) {
    std::set<std::uint64_t> ids;
    client_->scan(store::keys::kPurged, 0,
                  [&](const store::Entry& mark) { ids.insert(store::keys::id_in(mark.key)); });
    purged_ = std::move(ids);
  }
  return purged_->contains(id);
}

std::vector<Order> Orders::repeat_call_offs() {
  std::vector<Order> unbegun;
  // The recorders report an order that cannot be read.
  for (Order& order : read(Which::kUnfinished, [](const std::string&) {})) {
    if (is_called_off(order)) continue;
    apply_marks(order, std::bind_front(&Orders::is_among_the_purged, this));
    const auto repeat = [&](Order& stored) { call_off(stored, order.call_off()); };
    if (is_called_off(order)) unbegun.push_back(amend(order.id(), repeat).value_or(order));
    if (waits(order) && !order.has_programme()) unbegun.push_back(order);
  }
  return unbegun;
}

std::optional<std::string> Orders::repeat_call_off(std::string& value) {
  Order order;
  try {
    order = decode(value);
  } catch (const Error&) {
    return std::nullopt;  // the recorders report it
  }
  if (is_called_off(order)) return std::nullopt;
  apply_marks(order, std::bind_front(&Orders::is_among_the_purged, this));
  if (!is_called_off(order)) return std::nullopt;
  value = store::versioned(order);
  return order.name();
}

void Orders::erase(std::uint64_t id) {
  const std::vector<std::string> keys = keys_of(id);
  client_->commit({store::erase(store::one_key(keys[0])), store::erase(store::one_key(keys[1]))});
}

}  // namespace kvod::capture
