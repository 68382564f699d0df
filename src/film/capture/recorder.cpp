#include "film/capture/recorder.h"

#include <spdlog/spdlog.h>

#include "film/capture/cut/format.h"
#include "film/capture/duty.h"
#include "film/capture/feed/socket.h"
#include "film/capture/finish.h"
#include "film/capture/voters.h"
#include "film/replication/throttle.h"
#include "service/store/catalog/catalog.h"

namespace kvod::capture {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenRounds = 500ms;
constexpr Duration kBetweenTries = 5s;
constexpr Duration kBetweenLooksAtTheDate = 50ms;
constexpr Duration kTimeToRead = 500ms;        // the store, before the notebook stands in for it
constexpr Duration kBetweenRecalls = 10min;    // each reads the whole catalog
constexpr std::chrono::hours kNotedAhead{12};  // of a channel's programmes

Time steady_now() { return std::chrono::steady_clock::now(); }

std::jthread repeat(std::function<void(const std::stop_token&)> work,
                    Duration every = kBetweenRounds) {
  return std::jthread([work = std::move(work), every](const std::stop_token& stop) {
    try {
      for (;; replication::rest_until(steady_now() + every, stop)) work(stop);
    } catch (const replication::Stopped&) {
      return;
    }
  });
}

std::string failure_of(const std::function<void()>& work) {
  try {
    work();
    return "";
  } catch (const replication::Stopped&) {
    throw;
  } catch (const std::exception& error) {
    return error.what();
  }
}

// Asks the kernel once for each address.
Reach remembered_reach() {
  return [known = std::make_shared<std::map<std::pair<std::uint32_t, std::uint32_t>, bool>>()](
             const FeedUrl& url) {
    const auto [reach, is_new] = known->try_emplace({url.address.ip, url.interface});
    if (is_new) reach->second = is_within_reach(url);
    return reach->second;
  };
}

std::set<std::uint64_t> ids_in(const Notes& notes) {
  std::set<std::uint64_t> ids;
  for (const Order& order : notes.orders()) ids.insert(order.id());
  return ids;
}

ServerAddresses with_those_of(const Notes& notes, ServerAddresses servers) {
  for (const Notes::Server& server : notes.servers()) {
    servers[ServerId{server.id()}] = {server.ip(), static_cast<std::uint16_t>(server.port())};
  }
  return servers;
}

}  // namespace

Recorder::Recorder(Site site)
    : site_(std::move(site)),
      near_(ids_in(inherited_)),
      servers_(with_those_of(inherited_, site_.in_file.servers)),
      following_(
          repeat([this, stored = std::shared_ptr<Orders>()](const std::stop_token& stop) mutable {
            if (!stored) stored = std::make_shared<Orders>(site_.cluster.store, stop);
            follow(*stored);
          })),
      taking_up_(repeat([this](const std::stop_token&) { take_up(); }, kBetweenLooksAtTheDate)),
      tending_(repeat([this](const std::stop_token& stop) {
        if (const std::scoped_lock lock(mutex_); !has_read_orders_) return;
        for (const std::uint64_t id : jobs_to_tend()) tend(id, stop);
        erase_spools(site_.folder, std::bind_front(&Recorder::is_spool_useless, this));
      })),
      noting_(repeat([this](const std::stop_token&) { keep_notes(); })) {}

Recorder::Listed Recorder::Listed::of(const Order& order) {
  return {timeline_of(order).extent, order.missing_so_far(), order.programme().revision()};
}

std::map<std::uint64_t, Recorder::Job> Recorder::jobs_in(const Notes& notes) const {
  std::map<std::uint64_t, Job> jobs;
  for (const Order& order : notes.orders()) {
    jobs[order.id()] = {.order = order, .has_unread_spool = may_have_a_spool(order)};
  }
  return jobs;
}

bool Recorder::may_have_a_spool(const Order& order) const {
  std::error_code unreadable;
  return exists(spool_of(site_.folder, order.id()), unreadable);
}

// A disk may be an old copy, so it puts no order back into the store.
void Recorder::forget_notes_but_of(const StoredOrders& stored) {
  std::map<std::uint64_t, Job> noted;  // outlives the lock, since a take is slow to end
  const std::scoped_lock lock(mutex_);
  if (has_read_orders_) return;
  noted.swap(jobs_);
  for (const auto& [id, copy] : stored) {
    if (copy.order) jobs_.insert(noted.extract(id));
  }
  std::erase_if(near_, [this](std::uint64_t id) { return !jobs_.contains(id); });
}

void Recorder::keep_notes() {
  std::unique_lock lock(mutex_);
  if (!has_read_orders_) return;
  Notes notes;
  const Date horizon = site_.date() + kNotedAhead;
  for (const auto& [id, job] : jobs_) {
    const Order& order = job.order;
    if (order.has_finished_ms() || is_distant(order, horizon)) continue;
    if (names(order, site_.recorder)) *notes.add_orders() = order;
  }
  for (const auto& [id, address] : servers_) {
    Notes::Server& server = *notes.add_servers();
    server.set_id(raw(id));
    server.set_ip(address.ip);
    server.set_port(address.port);
  }
  lock.unlock();
  const std::string failure = failure_of([&] { notebook_.keep(notes); });
  lock.lock();
  why_unnoted_ = notes.orders().empty() ? "" : failure;
}

// While the store is away the takes go on, by the orders as they were.
void Recorder::follow(Orders& stored) {
  const std::optional<Date> now = site_.agreed_date();
  if (!now) return;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [id, job] : jobs_) note_whether_near(id, job, *now);
  }
  if (!failure_of([&] { read(stored); }).empty()) return attendance_.start_afresh();
  for (const std::uint64_t id : near()) list(id);
}

void Recorder::note_whether_near(std::uint64_t id, const Job& job, Date now) {
  const bool is_near =
      job.is_at_work() || (!job.order.has_finished_ms() && !is_distant(job.order, now));
  if (is_near) {
    near_.insert(id);
  } else {
    near_.erase(id);
  }
}

void Recorder::read(Orders& stored) {
  Round round{stored.name_of_store(), stored.were_restored(), {}, remembered_reach()};
  // Only this thread writes the name.
  if (!watch_ || round.store_name != store_name_) {
    watch_ = std::make_unique<OrderWatch>(site_.cluster.store);
  }
  watch_->deliver([&](const OrderWatch::News& news) {
    // A full store takes no claim, and its orders must still be followed.
    failure_of([&] { round.absent = attendance_.find_absent(stored, holders_of_near_orders()); });
    std::set<std::uint64_t> ids = orders_to_look_at(round);
    ids.insert(news.changed.begin(), news.changed.end());
    StoredOrders copies =
        news.concerns_all ? stored.look_up(Orders::Which::kAll) : stored.look_up(ids);
    if (stored.name_of_store() != round.store_name) throw Error("the store has been made anew");
    forget_notes_but_of(copies);
    std::unique_lock lock(mutex_);
    if (news.concerns_all) {
      unreadable_.clear();
      for (const auto& [id, job] : jobs_) copies[id];
    }
    lock.unlock();
    for (const auto& [id, copy] : copies) follow_one(stored, round, id, copy);
  });
  failure_of([this] { read_servers_if_due(); });  // the takes go on by the addresses that they have
  std::unique_lock lock(mutex_);
  has_read_orders_ = true;
  store_name_ = round.store_name;
  absent_ = round.absent;
  lock.unlock();
  recall_lost_orders(stored, round);
}

std::set<std::uint32_t> Recorder::holders_of_near_orders() const {
  const std::scoped_lock lock(mutex_);
  std::set<std::uint32_t> holders;
  for (const std::uint64_t id : near_) {
    const Order& order = jobs_.at(id).order;
    if (!order.has_finished_ms()) holders.merge(holders_of(order));
  }
  return holders;
}

// Those that this recorder is at work on, or has something to say about.
std::set<std::uint64_t> Recorder::orders_to_look_at(const Round& round) const {
  const std::scoped_lock lock(mutex_);
  std::set<std::uint64_t> ids;
  for (const auto& [id, job] : jobs_) {
    const bool may_go_back = round.were_restored && job.last_in != round.store_name;
    if (job.is_at_work() || may_go_back || !job.why_unfollowed.empty()) ids.insert(id);
  }
  for (const std::uint64_t id : near_) {
    const Job& job = jobs_.at(id);
    if (ids.contains(id)) continue;
    Order tried = job.order;
    bool has_news = true;  // a failure too, which is then reported as that order's
    failure_of([&] { has_news = take_a_place(&job, round, tried); });
    if (has_news) ids.insert(id);
  }
  for (const auto& [id, why] : unreadable_) ids.insert(id);
  return ids;
}

// Notes in the order what this recorder has of it, and takes a feed that lacks a recorder. Returns
// whether that changes it.
bool Recorder::take_a_place(const Job* job, const Round& round, Order& order) const {
  const Date now = site_.date();
  if (is_distant(order, now)) return false;
  const bool has_a_take = job != nullptr && job->take;
  // What was held before a restart may be in the spool, and only a take can tell.
  const std::optional<Date> held =
      has_a_take ? job->take->figures().held_since : noted_holding(order, site_.recorder);
  Account account = has_a_take ? job->take->figures().account : Account();
  if (job != nullptr && !job->is_at_work() && names(order, site_.recorder)) {
    const bool is_missed = stage_of(order, now) == Stage::kMissed;
    account.first_picture = is_missed ? date_of_ms(order.until_ms()) : Date::max();
  }
  const bool has_noted = note_account(order, site_.recorder, account);
  return note_holding(order, site_.recorder, held) ||
         deal_again(order, site_.recorder, round.can_hear, round.absent, now) || has_noted;
}

void Recorder::follow_one(Orders& stored, const Round& round, std::uint64_t id,
                          const StoredOrder& copy) {
  const bool is_readable = copy.why_unreadable.empty();
  std::optional<Job> known = find(id);
  std::optional<Order> order = copy.order;
  const std::string failure = failure_of([&] {
    if (!is_readable) return;
    order = reconcile(stored, round, copy, known);
    if (!order) return;
    const auto speak = [&](Order& one) {
      return take_a_place(known ? &*known : nullptr, round, one);
    };
    if (Order tried = *order; speak(tried)) order = stored.amend(id, speak).value_or(*order);
    stop_at_its_end(stored, *order);
  });
  const bool inherits = !known && order && may_have_a_spool(*order);
  std::unique_lock lock(mutex_);
  unreadable_.erase(id);
  if (!is_readable) unreadable_[id] = copy.why_unreadable;
  if (!known && !order) return;
  Job& job = jobs_[id];
  job.has_unread_spool |= inherits;
  job.why_unfollowed = failure;
  if (copy.order) job.last_in = round.store_name;
  if (order) {
    merge(job.order, *order);
    job.order = *order;
    note_whether_near(id, job, site_.date());
  } else if (failure.empty() && is_readable) {
    std::shared_ptr<TakeDriver> ended = std::move(job.take);
    jobs_.erase(id);
    near_.erase(id);
    lock.unlock();  // since a take is slow to end
    known.reset();
    ended.reset();
    erase_spools(site_.folder, [id](std::uint64_t each, Duration) { return each == id; });
  }
}

// The servers' entries are long, so they are read seldom, unless an order names a stranger.
void Recorder::read_servers_if_due() {
  std::unique_lock lock(mutex_);
  const auto is_wanted = [&](std::uint32_t voter) {
    return steady_now() >= read_servers_at_ || !servers_.contains(ServerId{voter});
  };
  const bool is_due = std::ranges::any_of(near_, [&](std::uint64_t id) {
    const Job& job = jobs_.at(id);
    return (job.is_at_work() || names(job.order, site_.recorder)) &&
           std::ranges::any_of(job.order.voters(), is_wanted);
  });
  if (!is_due) return;
  lock.unlock();
  read_servers_at_ = steady_now() + kBetweenTries;
  const Directory directory = store::Catalog(site_.cluster.store).read_servers();
  lock.lock();
  for (const auto& [server, address] : directory.servers) servers_[server] = address;
}

// After a restore, the catalog may list a recording whose order, or whose latest voters, only the
// servers remember. And an order may know nothing of the film that it has become.
void Recorder::recall_lost_orders(Orders& stored, const Round& round) {
  if (!round.were_restored) {
    recall_at_ = {};
    return;
  }
  if (steady_now() < recall_at_) return;
  const Directory directory = store::Catalog(site_.cluster.store).read();
  Duration rest = kBetweenRecalls;
  for (const auto& [id, title] : directory.titles()) {
    const std::optional<Job> job = find(raw(title.film_key()));
    if (job && job->order.has_finished_ms()) continue;
    if (job && stored.is_purged(job->order.id())) close_unlisted(job->order, site_);
    if (!title.timeline.extent.live_since) continue;
    if (const std::optional<Order> noted = recall_order(title, directory, site_.cluster.keys)) {
      stored.add(*noted);
      stored.amend(noted->id(), std::bind_front(merge, *noted));
    } else {
      rest = kBetweenTries;
    }
  }
  recall_at_ = steady_now() + rest;
}

// Gives the store whatever it has lost of one order. Returns all that is known of the order, or
// nothing if it is at an end.
std::optional<Order> Recorder::reconcile(Orders& stored, const Round& round,
                                         const StoredOrder& copy,
                                         const std::optional<Job>& job) const {
  std::optional<Order> read = copy.order;
  if (copy.is_misfiled) stored.amend(read.value().id(), [](Order&) {});
  if (!job) return read;
  Order own = job->order;
  if (job->take) merge(job->take->order(), own);
  if (!read) {
    // The store that had it has erased it on purpose. Any other has never heard of it.
    const bool is_under_way = own.has_format() && !own.has_finished_ms();
    if (is_under_way ? stored.is_purged(own.id()) : job->last_in == round.store_name) {
      return std::nullopt;
    }
    if (round.were_restored) stored.add(own);
    return own;
  }
  // A purge erases the chunks, and servers that lack those take no more. It also ends a wait for
  // another recorder's disk.
  const bool is_stuck = job->take && (job->take->figures().is_late() ||
                                      stage_of(*read, site_.date()) == Stage::kFinishing);
  if (is_stuck && stored.is_purged(own.id())) {
    close_unlisted(own, site_);
    return stored.find(own.id());
  }
  const std::string before = read->SerializeAsString();
  merge(own, *read);
  if (read->SerializeAsString() != before) stored.amend(own.id(), std::bind_front(merge, own));
  return read;
}

// Makes the planned end a fact, unless the operator has moved it first. After a restore the catalog
// may know of a later end, so the recorder must have compared the two.
void Recorder::stop_at_its_end(Orders& stored, Order& order) const {
  if (order.stopped() || stage_of(order, site_.date()) != Stage::kFinishing) return;
  const std::optional<Job> job = find(order.id());
  if (!job || !job->listed || job->listed->extent != timeline_of(order).extent) return;
  const auto stop = [&](Order& latest) {
    if (latest.until_ms() == order.until_ms()) latest.set_stopped(true);
  };
  order = stored.amend(order.id(), stop).value_or(order);
}

// By the date and the orders that are known, whether or not the store answers.
void Recorder::take_up() {
  const std::optional<Date> now = site_.agreed_date();
  if (!now) return keep_vigils();
  // Both outlive the lock, since they are slow to end.
  std::vector<std::shared_ptr<TakeDriver>> ended;
  std::deque<Vigil> vigils;
  const std::scoped_lock lock(mutex_);
  if (!has_read_orders_ && steady_now() < started_ + kTimeToRead) return;
  for (const std::uint64_t id : near_) {
    Job& job = jobs_.at(id);
    Vigil& vigil = vigils.emplace_back(std::move(*job.vigil));
    // An order that has ended can wait for the store, which may know more of it.
    if (!has_read_orders_ && !job.take && !needs_its_feed(job.order, *now)) continue;
    const bool has_heard = job.take
                               ? job.take->figures().may_hold_more
                               : job.has_unread_spool || noted_holding(job.order, site_.recorder);
    job.has_unread_spool = false;
    if (!needs_a_take(job.order, site_.recorder, *now, has_heard)) {
      if (job.take) ended.push_back(std::move(job.take));
    } else if (job.take) {
      job.take->amend(job.order, servers_);
    } else {
      spdlog::info("takes up the order for \"{}\"", job.order.name());
      job.take = std::make_shared<TakeDriver>(site_, ports_, job.order, servers_, std::move(vigil));
    }
  }
}

// To listen by a wrong clock does no harm, so the machine's own will do for that.
void Recorder::keep_vigils() {
  if (steady_now() < started_ + kTimeToRead) return;
  std::deque<Vigil> ended;  // outlive the lock
  const std::scoped_lock lock(mutex_);
  for (auto& [id, job] : jobs_) {
    if (needs_a_vigil(job.order, site_.recorder, Dater::own_date())) {
      job.has_unread_spool = true;
      job.why_unfollowed = failure_of([&] { job.vigil->listen(site_, ports_, job.order); });
    } else {
      ended.push_back(std::move(*job.vigil));
    }
  }
}

void Recorder::list(std::uint64_t id) {
  if (const std::scoped_lock lock(mutex_); !jobs_.contains(id) || !jobs_.at(id).take) return;
  const std::optional<Job> job = find(id);
  if (!job || !job->take || job->take->figures().blocks == 0 || !job->order.has_format() ||
      job->listed == Listed::of(job->order)) {
    return;
  }
  const std::string failure = failure_of([&] { list_live_edition(job->order, site_); });
  change(id, [&](Job& own) {
    own.why_unlisted = failure;
    if (failure.empty()) own.listed = Listed::of(job->order);
  });
}

bool Recorder::awaits_a_holder(const Job& job) const {
  Order order = job.order;
  if (job.take) note_account(order, site_.recorder, job.take->figures().account);
  const std::scoped_lock lock(mutex_);
  return !awaited_holders(order, absent_).empty();
}

void Recorder::tend(std::uint64_t id, const std::stop_token& stop) {
  const std::optional<Job> job = find(id);
  if (!job || steady_now() < job->tend_at) return;
  const Stage stage = stage_of(job->order, site_.date());
  const bool is_whole = stage == Stage::kFinishing && job->order.stopped() && job->take &&
                        job->take->figures().is_whole;
  if (!is_whole && stage != Stage::kRecorded && stage != Stage::kMissed &&
      stage != Stage::kCalledOff) {
    return;
  }
  if (!is_whole && job->is_at_work()) return;
  if ((is_whole || stage == Stage::kMissed) && awaits_a_holder(*job)) return;
  const std::string failure =
      failure_of([&] { is_whole ? finish(job->order, site_, stop) : expire(job->order, site_); });
  change(id, [&](Job& own) {
    own.why_unfinished = failure;
    own.tend_at = steady_now() + kBetweenTries;
  });
}

// An order that is unknown, or seems to have been missed, may be back after a restore.
bool Recorder::is_spool_useless(std::uint64_t id, Duration idle) const {
  constexpr Duration kTimeToRestore = 24h;
  const std::optional<Job> job = find(id);
  if (job && job->is_at_work()) return false;
  return (job && job->order.has_finished_ms()) || idle > kTimeToRestore;
}

std::set<std::uint64_t> Recorder::jobs_to_tend() const {
  const Date now = site_.date();
  const std::scoped_lock lock(mutex_);
  std::set<std::uint64_t> ids;
  for (const auto& [id, job] : jobs_) {
    if (job.take || now >= next_expiry(job.order)) ids.insert(id);
  }
  return ids;
}

std::set<std::uint64_t> Recorder::near() const {
  const std::scoped_lock lock(mutex_);
  return near_;
}

std::optional<Recorder::Job> Recorder::find(std::uint64_t id) const {
  const std::scoped_lock lock(mutex_);
  const auto found = jobs_.find(id);
  return found == jobs_.end() ? std::nullopt : std::optional(found->second);
}

void Recorder::change(std::uint64_t id, const std::function<void(Job&)>& how) {
  const std::scoped_lock lock(mutex_);
  if (const auto found = jobs_.find(id); found != jobs_.end()) how(found->second);
}

std::optional<std::vector<Cover>> Recorder::covers() const {
  const std::scoped_lock lock(mutex_);
  const std::optional<Date> now = site_.agreed_date();
  if (!has_read_orders_ || !now) return std::nullopt;
  std::vector<Cover> covers;
  for (const std::uint64_t id : near_) {
    const Job& job = jobs_.at(id);
    if (!needs_cover(job.order, site_.recorder, *now)) continue;
    if (job.take && job.take->figures().is_whole) continue;
    covers.push_back(job.take ? job.take->cover() : Cover{id, job.order.name()});
  }
  return covers;
}

Recorder::Status Recorder::status() const {
  const std::scoped_lock lock(mutex_);
  Status status{.has_read_orders = has_read_orders_};
  const auto add = [&](const char* kind, std::string sentence) {
    status.troubles.push_back({kind, std::move(sentence)});
  };
  if (!unreadable_.empty()) {
    add("recording_failed", "cannot read an order: " + unreadable_.begin()->second);
  }
  if (!why_unnoted_.empty()) {
    add("recording_at_risk", "it has its orders only in memory: " + why_unnoted_);
  }
  if (!site_.agreed_date()) {
    for (const auto& [id, job] : jobs_) {
      if (job.vigil->listener) status.takes[job.order.name()] = {};
    }
    return status;
  }
  for (const Date now = site_.date(); const std::uint64_t id : near_) {
    const Job& job = jobs_.at(id);
    const std::string& name = job.order.name();
    if (job.take) {
      status.takes[name] = job.take->figures();
      std::ranges::move(job.take->troubles(), std::back_inserter(status.troubles));
    }
    for (const Order::Feed& feed : job.order.feeds()) {
      const bool would_be_missed = !lacking_recorders(job.order, {feed.recorder()}, now).empty();
      if (would_be_missed) status.counted_on.insert(feed.recorder());
    }
    if (stage_of(job.order, now) == Stage::kMissed) {
      add("feed_missing",
          fmt::format("the feed of \"{}\" never came; `kvod capture stop` clears this", name));
    }
    for (const std::uint32_t recorder : lacking_recorders(job.order, absent_, now)) {
      const auto feed = std::ranges::find(job.order.feeds(), recorder, &Order::Feed::recorder);
      add("recording_at_risk",
          fmt::format(
              "\"{}\" lacks recorder:{}, which {}, and no other can take its feed", name, recorder,
              absent_.contains(recorder) ? "is away" : "has no address for " + feed->url()));
    }
    for (const std::uint32_t recorder : awaited_holders(job.order, absent_)) {
      const bool is_unmounted =
          recorder == site_.recorder && job.take &&
          lacks_its_spool(job.order, recorder, job.take->figures().account.spool);
      if ((!absent_.contains(recorder) && !is_unmounted) ||
          stage_of(job.order, now) != Stage::kFinishing) {
        continue;
      }
      add("recording_unfinished",
          fmt::format(
              "\"{}\" lacks {:.1f} s, of which the disk of recorder:{} may have some: bring "
              "that back, or see `kvod capture disks-gone`",
              name, missing_of(job.order).value_or(0), recorder));
    }
  }
  // One sentence stands for all of a channel's programmes.
  std::set<std::string_view> lost_channels;
  for (const auto& [id, job] : jobs_) {
    const std::string& name = job.order.name();
    if (job.last_in != store_name_ && has_read_orders_ &&
        (!job.order.has_programme() ||
         lost_channels.insert(job.order.programme().channel()).second)) {
      add("catalog_lost", fmt::format("remembers an order for \"{}\" that the store has lost, and "
                                      "puts it back after `kvod restore`",
                                      name));
    }
    if (!job.why_unfollowed.empty()) {
      add("recording_failed",
          fmt::format("cannot follow the order for \"{}\": {}", name, job.why_unfollowed));
    }
    if (!job.why_unlisted.empty()) {
      add("recording_unlisted", fmt::format("\"{}\" is being recorded, but cannot be listed: {}",
                                            name, job.why_unlisted));
    }
    if (!job.why_unfinished.empty()) {
      add("recording_unfinished",
          fmt::format("cannot finish, or erase, \"{}\" yet: {}", name, job.why_unfinished));
    }
  }
  return status;
}

}  // namespace kvod::capture
