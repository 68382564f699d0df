#include "film/capture/take_driver.h"

#include <spdlog/spdlog.h>

#include "base/os/entropy.h"
#include "film/capture/cut/format.h"
#include "film/capture/voters.h"
#include "film/replication/throttle.h"

namespace kvod::capture {
namespace {

std::unique_ptr<Spool> open_spool(const Site& site, const Order& order) {
  return std::make_unique<Spool>(spool_of(site.folder, order.id()), key_of(order),
                                 date_of_ms(order.from_ms()));
}

std::unique_ptr<Listener> open_listener(const Site& site, Ports& ports, const Order& order,
                                        Spool& spool) {
  const auto feed = std::ranges::find(order.feeds(), site.recorder, &Order::Feed::recorder);
  return std::make_unique<Listener>(ports, FeedUrl::parse(feed->url()), spool, site.agreed_date);
}

}  // namespace

void Vigil::listen(const Site& site, Ports& ports, const Order& order) {
  if (!spool) spool = open_spool(site, order);
  if (!listener) listener = open_listener(site, ports, order, *spool);
}

TakeDriver::TakeDriver(const Site& site, Ports& ports, Order order, ServerAddresses servers,
                       Vigil vigil)
    : site_(site),
      ports_(ports),
      spool_(vigil.spool ? std::move(vigil.spool) : open_spool(site, order)),
      take_(now(), site.recorder, std::move(order), servers, os::fresh_seed()),
      servers_(std::move(servers)),
      listener_(std::move(vigil.listener)),
      thread_(std::bind_front(&TakeDriver::run, this)) {}

Order TakeDriver::order() const {
  const std::scoped_lock lock(mutex_);
  return report_.order;
}

void TakeDriver::amend(const Order& order, const ServerAddresses& servers) {
  const std::scoped_lock lock(mutex_);
  merge(order, report_.order);
  servers_ = servers;
}

TakeReport::Figures TakeDriver::figures() const {
  const std::scoped_lock lock(mutex_);
  TakeReport::Figures figures = report_.figures_at(site_.date());
  figures.account.spool = spool_->label();
  return figures;
}

Troubles TakeDriver::troubles() const {
  const std::scoped_lock lock(mutex_);
  return report_.troubles_at(site_.date(), intake());
}

Cover TakeDriver::cover() const {
  const std::scoped_lock lock(mutex_);
  return report_.cover_at(site_.date(), intake());
}

TakeReport::Intake TakeDriver::intake() const {
  TakeReport::Intake intake{.why_unspooled = spool_->failure()};
  if (listener_) {
    intake.last_picture = listener_->last_picture();
    intake.losses = listener_->losses();
  }
  return intake;
}

void TakeDriver::compare_notes() {
  const std::scoped_lock lock(mutex_);
  take_.amend(report_.order, servers_);
  report_ = take_.report();
}

void TakeDriver::run(const std::stop_token& stop) {
  constexpr Duration kAfterAFailure = std::chrono::seconds(1);
  while (!stop.stop_requested()) {
    Time deadline = now().time + kAfterAFailure;
    try {
      deadline = take_a_turn(stop);
    } catch (const replication::Stopped&) {
      return;
    } catch (const Unrecordable& error) {
      take_.fail(now().time, error.what(), Take::Failure::kUnrecordable);
    } catch (const std::exception& error) {
      take_.fail(now().time, error.what(), Take::Failure::kPassing);
    }
    compare_notes();
    for (const recording::Answer& answer : switchboard_.await(deadline, stop)) {
      take_.hear(now().time, answer);
    }
  }
}

// Returns when the next is due, unless an answer comes first.
Time TakeDriver::take_a_turn(const std::stop_token& stop) {
  compare_notes();
  if (!has_recalled_) recall(stop);
  if (take_.takes_feed()) listen();
  Take::Wants wants = take_.advance(now());
  switchboard_.send(std::move(wants.calls));
  if (wants.stored_until) spool_->note_stored(*wants.stored_until);
  if (wants.replacement) replace(*std::move(wants.replacement), stop);
  if (wants.format) {
    compare_notes();  // the store is to hear that it holds the programme, even if this takes long
    const auto start_if_due = [&](const Order& stored) {
      return take_.start_if_due(stored, site_.date());
    };
    const Order settled =
        settle_format(take_.report().order, *wants.format, site_, start_if_due, stop);
    const std::scoped_lock lock(mutex_);
    merge(settled, report_.order);
  }
  return wants.deadline;
}

// Hands the take what has come, and has the feed for just as long as the order needs it.
void TakeDriver::listen() {
  const bool is_needed = take_.needs_the_feed(site_.date());
  const bool has_more = listener_ && !listener_->may_let_go(is_needed);
  if (listener_) {
    for (Backlog heard = listener_->take(); !heard.empty();) take_.hear(heard.pop());
  }
  if (!has_more && is_needed != (listener_ != nullptr)) switch_the_listener();
  take_.set_listening(listener_ != nullptr);
}

void TakeDriver::switch_the_listener() {
  // The old one outlives the lock, since it is slow to end.
  std::unique_ptr<Listener> listener =
      listener_ ? nullptr : open_listener(site_, ports_, take_.report().order, *spool_);
  const std::scoped_lock lock(mutex_);
  listener_.swap(listener);
}

// The listener keeps what comes meanwhile, and the take has had none of that yet.
void TakeDriver::recall(const std::stop_token& stop) {
  if (!listener_) listen();
  has_recalled_ = true;
  const auto use = [&](FeedPacket packet) {
    if (stop.stop_requested()) throw replication::Stopped();
    take_.hear(std::move(packet));
  };
  const auto [time, date] = now();
  spool_->recall(use, {date - Dater::own_date(),
                       date - std::chrono::floor<Date::duration>(time.time_since_epoch())});
}

// The new voters come by way of the store. The steward asks again for as long as it is needed.
void TakeDriver::replace(Steward::Absentee absentee, const std::stop_token& stop) {
  if (replacing_.valid() && replacing_.wait_for(Duration::zero()) != std::future_status::ready) {
    return;
  }
  replacing_ = std::async(std::launch::async, [this, absentee = std::move(absentee), stop] {
    try {
      replace_voter(absentee.order, absentee.voter, site_, stop);
    } catch (const std::exception& error) {
      spdlog::warn("cannot replace a voter of \"{}\": {}", absentee.order.name(), error.what());
    }
  });
}

}  // namespace kvod::capture
