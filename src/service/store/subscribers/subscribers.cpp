#include "service/store/subscribers/subscribers.h"

#include <deque>
#include <future>
#include <thread>

#include "service/store/format/keys.h"
#include "service/store/format/values.h"
#include "service/store/subscribers/record_ranges.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatience = 10s;
// A session that nobody has reported for so long has died together with its node.
constexpr auto kUnreported = 3 * SessionReport::kEvery;
constexpr Duration kTimeToStop = 8s;
constexpr Duration kLastReports = 3s;    // come so long after a session has ended
constexpr auto kForgettingAtMost = 60s;  // so that a command that is killed blocks nobody for good
constexpr std::chrono::days kLateReports{7};
// One connection would leave etcd idle while its last page is decoded and printed.
constexpr std::size_t kReaders = 3;

void leave_mark(Client& client, const std::string& key, std::chrono::seconds life) {
  const auto lease = number_in(client.call("/v3/lease/grant", {{"TTL", life.count()}}), "ID");
  client.commit({put(key, encode(date_now()), static_cast<std::int64_t>(lease))});
}

std::vector<SessionReport> read_records(Client& client, const Json& range,
                                        const Subscribers::Filter& filter) {
  std::vector<SessionReport> records;
  client.scan_range(range, 0, [&](const Entry& entry) {
    SessionReport record = decode_report(entry.value);
    if (filter.subscriber && record.name.subscriber != *filter.subscriber) return;
    if (record.date() >= filter.ended_since.value_or(Date::min())) {
      records.push_back(std::move(record));
    }
  });
  std::ranges::stable_sort(records, {}, [](const auto& record) { return record.name.began; });
  return records;
}

}  // namespace

Subscribers::Subscribers(const StoreConfig& config)
    : config_(config), client_(std::make_unique<Client>(config, kPatience)) {}

Subscribers::~Subscribers() = default;

Subscribers::Account Subscribers::read(SubscriberId subscriber) {
  Account account;
  if (const auto block = client_->read(keys::under(keys::kBlocked, subscriber))) {
    account.blocked_since = decode_date(block->value);
  }
  if (const auto stored = client_->read(keys::household(subscriber))) {
    Household household = decode_household(stored->value);
    household.expire(date_now());
    std::erase_if(household.seats, std::mem_fn(&Household::Seat::displaced));
    account.playing = std::move(household.seats);
  }
  client_->scan(keys::viewings_of(subscriber), 0, [&](const Entry& entry) {
    account.viewings[TitleId{keys::id_in(entry.key)}] = decode_viewing(entry.value);
  });
  return account;
}

void Subscribers::block(SubscriberId subscriber) {
  const std::string key = keys::under(keys::kBlocked, subscriber);
  client_->commit({when({exists(key)}, {}, {put(key, encode(date_now()))})});
}

void Subscribers::unblock(SubscriberId subscriber) {
  client_->commit({erase(one_key(keys::under(keys::kBlocked, subscriber)))});
}

// Whatever is still on its way from a session would otherwise be stored after the erasure.
void Subscribers::await_quiet(SubscriberId subscriber) {
  bool recent = false;
  const Time give_up = std::chrono::steady_clock::now() + kTimeToStop;
  while (!read(subscriber).playing.empty() && std::chrono::steady_clock::now() < give_up) {
    recent = true;
    std::this_thread::sleep_for(100ms);
  }
  visit_all({subscriber, date_now() - SessionReport::kEvery}, [&](const auto&) { recent = true; });
  if (recent) std::this_thread::sleep_for(kLastReports);
}

Subscribers::Forgotten Subscribers::forget(SubscriberId subscriber) {
  const std::string mark = keys::under(keys::kForgetting, subscriber);
  leave_mark(*client_, mark, kForgettingAtMost);
  await_quiet(subscriber);
  leave_mark(*client_, keys::forgotten(subscriber, date_now()), kLateReports);

  Forgotten forgotten{.viewings = read(subscriber).viewings.size()};
  std::vector<Json> erasures;
  visit_all({subscriber}, [&](const SessionReport& record) {
    ++forgotten.records;
    erasures.push_back(erase(one_key(keys::of(record.name))));
    if (erasures.size() == kMaxOperations / 2) client_->commit(std::exchange(erasures, {}));
  });
  erasures.insert(erasures.end(), {erase(keys_under(keys::viewings_of(subscriber))),
                                   erase(one_key(keys::household(subscriber))),
                                   erase(one_key(keys::under(keys::kDisplaced, subscriber))),
                                   erase(one_key(mark))});
  client_->commit(std::move(erasures));
  return forgotten;
}

void Subscribers::visit_records(const Filter& filter,
                                const std::function<void(const SessionReport&)>& visit) {
  const Date now = date_now();
  visit_all(filter, [&](SessionReport record) {
    if (record.name.began < days_before(now, config_.keep.records_days)) return;
    if (record.end == SessionEnd::kNotYet) {
      if (now < record.date() + kUnreported) return;
      record.end = SessionEnd::kLost;
    }
    visit(record);
  });
}

void Subscribers::visit_all(const Filter& filter,
                            const std::function<void(const SessionReport&)>& visit) {
  const auto& [subscriber, since] = filter;
  const auto from = since ? std::optional<Date>(*since - Filter::kLongestSession) : std::nullopt;
  const std::vector<Json> ranges = find_record_ranges(*client_, config_.keep, from, subscriber);
  std::deque<Client> readers;
  std::vector<std::future<std::vector<SessionReport>>> reads;
  for (std::size_t next = 0; next < ranges.size(); ++next) {
    while (reads.size() < std::min(ranges.size(), next + kReaders)) {
      if (readers.size() < kReaders) readers.emplace_back(config_, kPatience);
      reads.push_back(std::async(std::launch::async, read_records,
                                 std::ref(readers[reads.size() % kReaders]), ranges[reads.size()],
                                 filter));
    }
    std::ranges::for_each(reads[next].get(), std::cref(visit));
  }
}

}  // namespace kvod::store
