#include "film/capture/recorder.h"

#include <spdlog/spdlog.h>

#include "film/capture/cut/format.h"
#include "film/capture/finish.h"
#include "film/replication/throttle.h"

namespace kvod::capture {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenRounds = 500ms;
constexpr Duration kBetweenTries = 5s;
constexpr Seconds kListenEarly = 10;  // so that the decoder has had a key frame
// A feed that was heard while the store was down can still be given its format.
constexpr Seconds kLateFormat = 600;

Time steady_now() { return std::chrono::steady_clock::now(); }

std::jthread repeat(std::function<void(const std::stop_token&)> work) {
  return std::jthread([work = std::move(work)](const std::stop_token& stop) {
    try {
      for (;; replication::rest_until(steady_now() + kBetweenRounds, stop)) work(stop);
    } catch (const replication::Stopped&) {
      return;
    }
  });
}

std::string failure_of(const std::function<void()>& work) {
  try {
    work();
    return "";
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

}  // namespace

Recorder::Recorder(Site site)
    : site_(std::move(site)),
      following_(
          repeat([this, stored = std::shared_ptr<Orders>()](const std::stop_token& stop) mutable {
            if (!stored) stored = std::make_shared<Orders>(site_.cluster.store, stop);
            follow(*stored);
          })),
      tending_(repeat([this](const std::stop_token& stop) {
        for_each_job([&](std::uint64_t id) { tend(id, stop); });
      })) {}

// While the store is away the takes go on, by the orders as they were.
void Recorder::follow(Orders& stored) {
  if (!site_.agreed_date()) return;
  const std::string failure = failure_of([&] {
    std::string unreadable;
    std::vector<Order> orders = stored.read([&](const std::string& why) { unreadable = why; });
    reconcile(stored, orders);
    for (Order& order : orders) stop_at_its_end(stored, order);
    take_up(orders);
    const std::scoped_lock lock(mutex_);
    has_read_orders_ = true;
    unreadable_ = unreadable;
  });
  if (failure.empty()) for_each_job(std::bind_front(&Recorder::list, this));
}

// Gives the store, and `orders`, whatever they have lost of this recorder's own orders. Only the
// purge of its title ends one that has begun.
void Recorder::reconcile(Orders& stored, std::vector<Order>& orders) const {
  for_each_job([&](std::uint64_t id) {
    const Job job = find(id).value();
    const Order own = job.take ? job.take->order() : job.order;
    const auto read = std::ranges::find(orders, id, &Order::id);
    if (read == orders.end()) {
      if (!job.take || !own.has_format() || stored.is_purged(id)) return;
      if (stored.were_restored()) stored.add(own);
      orders.push_back(own);
      return;
    }
    // A purge erases the chunks, and servers that lack those take no more.
    if (job.take && job.take->figures().is_late() && stored.is_purged(id)) {
      stored.erase(id);
      orders.erase(read);
      return;
    }
    const std::string before = read->SerializeAsString();
    merge(own, *read);
    if (read->SerializeAsString() != before) stored.amend(id, std::bind_front(merge, own));
  });
}

// Makes the planned end a fact, unless the operator has moved it first. After a restore the catalog
// may know of a later end, so the recorder must have compared the two.
void Recorder::stop_at_its_end(Orders& stored, Order& order) const {
  if (order.stopped() || stage_of(order, site_.date()) != Stage::kFinishing) return;
  const std::optional<Job> job = find(order.id());
  if (!job || job->listed != timeline_of(order).extent) return;
  const auto stop = [&](Order& latest) {
    if (latest.until_ms() == order.until_ms()) latest.set_stopped(true);
  };
  order = stored.amend(order.id(), stop).value_or(order);
}

void Recorder::take_up(const std::vector<Order>& orders) {
  const Date now = site_.date();
  std::map<std::uint64_t, Job> former;  // outlives the lock, since a take is slow to end
  const std::scoped_lock lock(mutex_);
  former.swap(jobs_);
  for (const Order& order : orders) {
    if (std::ranges::count(order.feeds(), site_.recorder, &Order::Feed::recorder) == 0) continue;
    Job& job = jobs_[order.id()] = former[order.id()];
    job.order = order;
    const Stage stage = stage_of(order, now);
    const bool is_over = stage == Stage::kRecorded ||
                         (stage == Stage::kMissed &&
                          (!job.take || now > after(date_of_ms(order.until_ms()), kLateFormat)));
    if (is_over || now < after(date_of_ms(order.from_ms()), -kListenEarly)) {
      job.take.reset();
    } else if (job.take) {
      job.take->amend(order);
    } else {
      spdlog::info("takes up the order for \"{}\"", order.name());
      job.take = std::make_shared<Take>(site_, ports_, order);
    }
  }
}

void Recorder::list(std::uint64_t id) {
  const std::optional<Job> job = find(id);
  if (!job || !job->take || job->take->figures().blocks == 0 || !job->order.has_format() ||
      job->listed == timeline_of(job->order).extent) {
    return;
  }
  const std::string failure = failure_of([&] { list_live_edition(job->order, site_); });
  change(id, [&](Job& own) {
    own.why_unlisted = failure;
    if (failure.empty()) own.listed = timeline_of(job->order).extent;
  });
}

void Recorder::tend(std::uint64_t id, const std::stop_token& stop) {
  const std::optional<Job> job = find(id);
  if (!job || steady_now() < job->tend_at) return;
  const Stage stage = stage_of(job->order, site_.date());
  const bool is_whole = stage == Stage::kFinishing && job->order.stopped() && job->take &&
                        job->take->figures().is_whole;
  if (!is_whole && stage != Stage::kRecorded && stage != Stage::kMissed) return;
  const std::string failure =
      failure_of([&] { is_whole ? finish(job->order, site_, stop) : expire(job->order, site_); });
  change(id, [&](Job& own) {
    own.why_unfinished = failure;
    own.tend_at = steady_now() + kBetweenTries;
  });
}

void Recorder::for_each_job(const std::function<void(std::uint64_t)>& work) const {
  std::unique_lock lock(mutex_);
  std::vector<std::uint64_t> ids;
  ids.reserve(jobs_.size());
  for (const auto& [id, job] : jobs_) ids.push_back(id);
  lock.unlock();
  std::ranges::for_each(ids, work);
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

Recorder::Status Recorder::status() const {
  const std::scoped_lock lock(mutex_);
  Status status{.has_read_orders = has_read_orders_};
  const auto add = [&](const char* kind, std::string sentence) {
    status.troubles.push_back({kind, std::move(sentence)});
  };
  if (!unreadable_.empty()) add("recording_failed", "cannot read an order: " + unreadable_);
  for (const auto& [id, job] : jobs_) {
    const std::string& name = job.order.name();
    if (job.take) {
      status.takes[name] = job.take->figures();
      std::ranges::move(job.take->troubles(), std::back_inserter(status.troubles));
    }
    if (stage_of(job.order, site_.date()) == Stage::kMissed) {
      add("feed_missing",
          fmt::format("the feed of \"{}\" never came; `kvod capture stop` clears this", name));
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
