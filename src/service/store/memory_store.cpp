#include "service/store/memory_store.h"

namespace kvod::store {
namespace {

Date date_of(Time now) { return Date(std::chrono::floor<Date::duration>(now.time_since_epoch())); }

}  // namespace

MemoryStore::MemoryStore(Schedule schedule, std::uint64_t seed)
    : schedule_(std::move(schedule)),
      random_(seed),
      random_for_reports_(seed, 1),
      random_for_grants_(seed, 2) {}

SaveOutcome MemoryStore::save(Time now, const Save& save) {
  const SaveOutcome outcome = records_[save.viewing].save(save, date_of(now));
  if (outcome == SaveOutcome::kOvertaken || outcome == SaveOutcome::kSuperseded) ++fenced_saves_;
  return outcome;
}

std::vector<Position> MemoryStore::list(SubscriberId subscriber) const {
  std::vector<Position> positions;
  for (auto next = records_.lower_bound({subscriber});
       next != records_.end() && next->first.subscriber == subscriber; ++next) {
    const auto& [viewing, record] = *next;
    if (!record.places.empty()) positions.push_back({viewing.title, record.current_places()});
  }
  return positions;
}

void MemoryStore::report(Time now, const SessionReport& report) {
  const SubscriberId subscriber = report.name.subscriber;
  const SessionName name = Bill::name_for(report);
  bills_[name].merge(report);
  reports_[name] = bills_[name].total();
  Household& household = households_[subscriber];
  household.hear(report, date_of(now));
  Household listed = household.for_stop_list();
  stop_list.households.erase(subscriber);
  if (!listed.seats.empty()) stop_list.households[subscriber] = std::move(listed);
  if (household.seats.empty()) households_.erase(subscriber);
}

// Each request draws its own delay, so that they overtake one another as real batches do.
template <typename Commit, typename Done>
void MemoryStore::Client::submit(SubscriberId subscriber, Random& random, const Commit& commit,
                                 Done done) {
  if (!reachable) return;
  const Duration half = to_duration(to_seconds(store_.commit_delay) * random.between(.5, 1));
  store_.schedule_(half, [&store = store_, &random, self = std::weak_ptr(self_), half, subscriber,
                          commit, done = std::move(done)](Time then) {
    if (!store.available || store.unavailable[slice_of(subscriber)]) return;
    const auto result = commit(store, then);
    if (random.chance(store.answer_loss)) return;
    store.schedule_(half, [self, result, done](Time now) {
      if (const auto client = self.lock(); client && (*client)->reachable) done(now, result);
    });
  });
}

std::optional<Date> MemoryStore::Client::agreed_date(Time now) const {
  return knows_date ? std::optional(date_of(now)) : std::nullopt;
}

void MemoryStore::Client::recall(Viewing viewing, std::uint8_t screen,
                                 std::function<void(Time, const Recalled&)> done) {
  submit(
      viewing.subscriber, store_.random_,
      [=](MemoryStore& store, Time) { return store.records_[viewing].recall(screen); },
      std::move(done));
}

void MemoryStore::Client::save(const Save& save, std::function<void(Time, SaveOutcome)> done) {
  const bool is_the_nodes_own = save.kind == Save::Kind::kNoPlace && save.sequence == 0;
  submit(
      save.viewing.subscriber, is_the_nodes_own ? store_.random_for_grants_ : store_.random_,
      [=](MemoryStore& store, Time now) { return store.save(now, save); }, std::move(done));
}

void MemoryStore::Client::list(SubscriberId subscriber,
                               std::function<void(Time, const std::vector<Position>&)> done) {
  submit(
      subscriber, store_.random_, [=](MemoryStore& store, Time) { return store.list(subscriber); },
      std::move(done));
}

void MemoryStore::Client::report(const SessionReport& report, std::function<void(Time)> done) {
  const auto commit = [=](MemoryStore& store, Time now) {
    store.report(now, report);
    return true;
  };
  submit(report.name.subscriber, store_.random_for_reports_, commit,
         [done = std::move(done)](Time now, bool) { done(now); });
}

const StopList& MemoryStore::Client::stop_list() const {
  if (reachable && store_.available) {
    last_heard_.reset();
    // Nothing changes in a group that has no leader, so its part of the list needs no copy.
    store_.stop_list.stale_slices = store_.unavailable;
    return store_.stop_list;
  }
  if (!last_heard_) last_heard_.emplace(store_.stop_list).stale = true;
  return *last_heard_;
}

}  // namespace kvod::store
