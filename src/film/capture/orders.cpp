#include "film/capture/orders.h"

#include "film/capture/cut/format.h"
#include "service/store/etcd/client.h"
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

}  // namespace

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

std::vector<Order> Orders::read(const std::function<void(const std::string&)>& unreadable) {
  std::vector<Order> orders;
  for (const store::Entry& entry : client_->read_all(store::keys_under(store::keys::kCaptures))) {
    try {
      orders.push_back(store::decode_at(entry.key, entry.value, decode));
    } catch (const Error& error) {
      unreadable(error.what());
    }
  }
  std::ranges::sort(orders, {}, [](const Order& order) { return order.from_ms(); });
  return orders;
}

void Orders::add(Order order) {
  check(order);
  apply_marks(order);
  const std::string key = key_of(order.id());
  client_->commit(
      {store::when({store::has_value(key, "")}, {store::put(key, store::versioned(order))})});
}

Order Orders::add_beside(const std::function<Order(const std::vector<Order>&)>& draft) {
  const store::Json all = store::keys_under(store::keys::kCaptures);
  while (true) {
    std::vector<Order> others;
    std::int64_t latest = 0;
    for (const store::Entry& entry : client_->read_all(all)) {
      others.push_back(store::decode_at(entry.key, entry.value, decode));
      latest = std::max(latest, entry.revision);
    }
    Order order = draft(others);
    check(order);
    store::Json unchanged = store::last_changed(all, latest + 1);
    unchanged["result"] = "LESS";
    client_->commit(
        {store::when({unchanged}, {store::put(key_of(order.id()), store::versioned(order))})});
    if (has(order.id())) return order;
  }
}

std::optional<Order> Orders::find(std::uint64_t id) {
  const std::optional<store::Entry> stored = client_->read(key_of(id));
  return stored ? std::optional(decode(stored->value)) : std::nullopt;
}

bool Orders::is_claimed(std::string_view name) {
  return client_->read(store::keys::claim(name)).has_value();
}

std::string Orders::name_of_store() { return store::name_of_store(*client_); }

bool Orders::has(std::uint64_t id) { return client_->read(key_of(id)).has_value(); }

bool Orders::were_restored() {
  const std::optional<store::Entry> rebuilt = client_->read(store::keys::kRebuilt);
  return client_->read(store::keys::kRestored) || (rebuilt && rebuilt->value == "yes");
}

bool Orders::is_purged(std::uint64_t id) {
  return client_->read(store::keys::purged(TitleId{id})).has_value();
}

std::optional<Order> Orders::amend(std::uint64_t id, const std::function<void(Order&)>& change) {
  const std::string key = key_of(id);
  while (const std::optional<store::Entry> stored = client_->read(key)) {
    Order order = decode(stored->value);
    change(order);
    check(order);
    std::vector puts(1, store::put(key, store::versioned(order)));
    if (const TitleId mark = mark_of(order.call_off(), id); is_called_off(order)) {
      puts.push_back(store::put(store::keys::purged(mark), store::encode(mark)));
    }
    const store::Json write = store::when({store::has_value(key, stored->value)}, puts);
    if (store::held(client_->commit({write}).results.at(0))) return order;
  }
  return std::nullopt;
}

void Orders::apply_marks(Order& order) {
  for (const Order::CallOff how : {Order::UNLESS_HEARD, Order::FINAL}) {
    if (!order.has_format() && is_purged(raw(mark_of(how, order.id())))) call_off(order, how);
  }
}

std::vector<Order> Orders::repeat_call_offs() {
  std::vector<Order> unbegun;
  // The recorders report an order that cannot be read.
  for (Order& order : read([](const std::string&) {})) {
    if (is_called_off(order)) continue;
    apply_marks(order);
    const auto repeat = [&](Order& stored) { call_off(stored, order.call_off()); };
    if (is_called_off(order)) unbegun.push_back(amend(order.id(), repeat).value_or(order));
    if (waits(order)) unbegun.push_back(order);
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
  apply_marks(order);
  if (!is_called_off(order)) return std::nullopt;
  value = store::versioned(order);
  return order.name();
}

void Orders::erase(std::uint64_t id) {
  client_->commit({store::erase(store::one_key(key_of(id)))});
}

}  // namespace kvod::capture
