#include "film/capture/take.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "film/capture/cut/format.h"
#include "film/capture/orders.h"
#include "film/capture/voters.h"
#include "film/recording/chunk.h"
#include "film/replication/throttle.h"

namespace kvod::capture {
namespace {

constexpr Seconds kBetweenGlances = 0.03;  // at the feed
constexpr Seconds kBetweenLooks = 0.15;    // at the servers
constexpr Seconds kBetweenRollCalls = 1;
constexpr Seconds kWorthTelling = 3;
constexpr Seconds kLongestJoin = 10;  // in which a sound feed has a key frame

void rest(Seconds time, const std::stop_token& stop) {
  replication::rest_until(std::chrono::steady_clock::now() + to_duration(time), stop);
}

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

bool Take::Figures::is_late() const { return behind > kWorthTelling; }

Take::Take(const Site& site, Ports& ports, Order order, ServerAddresses servers, Vigil vigil)
    : site_(site),
      ports_(ports),
      spool_(vigil.spool ? std::move(vigil.spool) : open_spool(site, order)),
      began_(site.date()),
      order_(std::move(order)),
      figures_{.held_since = noted_holding(order_, site.recorder)},
      listener_(std::move(vigil.listener)),
      servers_(std::move(servers)),
      thread_(std::bind_front(&Take::run, this)),
      watching_(std::bind_front(&Take::watch_voters, this)) {}

void Take::amend(const Order& order, const ServerAddresses& servers) {
  const std::scoped_lock lock(mutex_);
  merge(order, order_);
  servers_ = servers;
}

ServerAddresses Take::servers() const {
  const std::scoped_lock lock(mutex_);
  return servers_;
}

Order Take::order() const {
  const std::scoped_lock lock(mutex_);
  return order_;
}

Take::Figures Take::figures() const {
  const std::scoped_lock lock(mutex_);
  Figures figures = figures_;
  if (!order_.has_format()) return figures;
  const Timeline timeline = timeline_of(order_);
  figures.is_whole = figures.account.passed >= timeline.blocks();
  if (const BlockIndex stored = std::max(figures.blocks, stored_until_);
      stored < timeline.blocks()) {
    figures.behind = timeline.on_air(site_.date()) - timeline.start_of(stored);
  }
  return figures;
}

Troubles Take::troubles() const {
  const Figures figures = this->figures();
  const std::scoped_lock lock(mutex_);
  const Date now = site_.date();
  const std::string& name = order_.name();
  Troubles troubles;
  if (!failure_.empty()) {
    troubles.push_back(
        {"recording_failed", fmt::format("cannot record \"{}\": {}", name, failure_)});
  }
  if (!names(order_, site_.recorder)) return troubles;  // it only stores its backlog
  const std::string losses = listener_ ? listener_->losses() : "";
  const Date heard = std::max({began_, date_of_ms(order_.from_ms()),
                               listener_ ? listener_->last_picture().value_or(began_) : began_});
  if (now > after(heard, kWorthTelling) && now < date_of_ms(order_.until_ms())) {
    troubles.push_back(
        {"feed_missing", fmt::format("it has had no picture of \"{}\" for {:.0f} s{}", name,
                                     to_seconds(now - heard), losses)});
  } else if (order_.has_format() && !figures.is_whole) {
    if (std::optional<Trouble> trouble = trouble_of_hearing(losses)) troubles.push_back(*trouble);
    if (hearing_.unrecorded_sound) {
      troubles.push_back(
          {"sound_unrecorded", fmt::format("\"{}\" has no track for the sound on {} of its feed",
                                           name, *hearing_.unrecorded_sound)});
    }
  }
  const bool has_settled_in = now > after(began_, 3 * kWorthTelling);
  if (figures.is_late() && has_settled_in) {
    troubles.push_back(
        {"recording_late",
         fmt::format("\"{}\" is stored {:.0f} s behind the air, so its viewers stall: {}", name,
                     figures.behind,
                     unable_voters_.empty() ? "this machine or the servers' disks are too slow"
                                            : fmt::to_string(fmt::join(unable_voters_, "; ")))});
  } else if (!unable_voters_.empty() && !figures.is_whole) {
    troubles.push_back({"recording_at_risk", fmt::format("\"{}\" has no server to spare: {}", name,
                                                         fmt::join(unable_voters_, "; "))});
  }
  if (const std::string why = spool_->failure(); !why.empty() && !figures.is_whole) {
    troubles.push_back({"recording_at_risk",
                        fmt::format("it has the backlog of \"{}\" only in memory: {}", name, why)});
  }
  return troubles;
}

// Call it with the lock held.
bool Take::is_joining_at(BlockIndex block) const {
  const Timeline timeline = timeline_of(order_);
  return !hearing_.has_joined && began_ > date_of_ms(order_.format().live_since_ms()) &&
         air_date(timeline, timeline.first_frame(block)) < after(began_, kLongestJoin);
}

// A recorder can stand in for its twin only while it has the whole of the blocks that are stored.
std::optional<Trouble> Take::trouble_of_hearing(const std::string& losses) const {
  const Timeline timeline = timeline_of(order_);
  const std::string lack =
      hearing_.silent_track
          ? fmt::format("audio track {} is missing, damaged or too far behind its pictures",
                        *hearing_.silent_track + 1)
          : "pictures are missing, damaged or cannot be decoded";
  if (is_joining_at(figures_.blocks)) {
    return Trouble{
        "feed_incomplete",
        fmt::format(
            "it has only just joined \"{}\", and cannot yet stand in for the other recorder",
            order_.name())};
  }
  const Seconds lacking =
      timeline.start_of(figures_.blocks) - timeline.start_of(hearing_.whole_until.value_or(0));
  if (lacking <= kWorthTelling) return std::nullopt;
  return Trouble{"feed_incomplete",
                 fmt::format("it has had no whole block of \"{}\" for {:.0f} s: {}{}",
                             order_.name(), lacking, lack, losses)};
}

void Take::pass(Trail& trail, const recording::Sighting& seen) {
  const Layout& own = trail.layout();
  const Order known = order();
  const BlockIndex block = trail.block();
  const bool is_recalled = cutter_.arrival_of(own) < began_;
  trail.pass(seen, site_.date());
  spool_->note_stored(heard_until(timeline_of(known), block + 1, trail.live()));
  note_whether_it_holds_more(known, cutter_.next_picture().has_value());
  const std::scoped_lock lock(mutex_);
  if (heard_of(own.cursor) == Heard::kAll) {
    hearing_.whole_until = block + 1;
    hearing_.has_joined |= !is_recalled;
  }
  hearing_.silent_track = own.silent_track;
  hearing_.unrecorded_sound = cutter_.unrecorded_sound();
  figures_.blocks = trail.block();
  trail.tell(figures_.account);
  stored_until_ = seen.chosen_until - 1;
  failure_.clear();
}

// A recorder that has been replaced is done once it has let go of the feed, and has nothing left.
void Take::note_whether_it_holds_more(const Order& known, bool holds_more) {
  const auto own = std::ranges::find(known.holders(), site_.recorder, &Order::Holder::recorder);
  const bool is_done = !holds_more && !listener_ && !names(known, site_.recorder);
  const std::scoped_lock lock(mutex_);
  figures_.may_hold_more = holds_more;
  if (is_done && own != known.holders().end()) figures_.account.cleared_ms = own->replaced_ms();
}

void Take::run(const std::stop_token& stop) {
  try {
    for (;; rest(1, stop)) {
      std::string failure;
      try {
        if (!listener_) listen();
        if (!std::exchange(has_recalled_, true)) recall(stop);
        await_format(stop);
        record(stop);
      } catch (const replication::Stopped&) {
        throw;
      } catch (const std::exception& error) {
        failure = error.what();
      }
      const std::scoped_lock lock(mutex_);
      failure_ = failure;
    }
  } catch (const replication::Stopped&) {
    return;
  }
}

void Take::watch_voters(const std::stop_token& stop) {
  Steward steward(site_);
  while (!stop.stop_requested()) {
    try {
      rest(order().has_format() ? kBetweenRollCalls : kBetweenLooks, stop);
      const Order own = order();
      if (!own.has_format()) continue;
      std::vector<std::string> unable =
          steward.call_roll(own, servers(), {figures().blocks, began_});
      std::unique_lock lock(mutex_);
      unable_voters_ = std::move(unable);
      lock.unlock();
      steward.replace_an_absentee(own, stop);
    } catch (const replication::Stopped&) {
      return;
    } catch (const std::exception& error) {
      spdlog::warn("cannot look after the voters of \"{}\": {}", order().name(), error.what());
    }
  }
}

// Hands the cutter what has come, and has the feed for just as long as the order needs it.
void Take::listen() {
  const Order own = order();
  const Date now = site_.date();
  const bool is_needed =
      names(own, site_.recorder) &&
      (needs_its_feed(own, now) || needs_its_feed(own, after(now, -cutter_.delay())));
  const bool has_more = listener_ && !listener_->may_let_go(is_needed);
  if (listener_) cutter_.add(listener_->take(), own);
  if (has_more || is_needed == (listener_ != nullptr)) return;
  std::unique_ptr<Listener> listener =
      is_needed ? open_listener(site_, ports_, own, *spool_) : nullptr;
  const std::scoped_lock lock(mutex_);
  listener_.swap(listener);
  failure_.clear();
}

// The listener keeps what comes meanwhile, and the cutter has had none of that yet.
void Take::recall(const std::stop_token& stop) {
  const Order own = order();
  const auto use = [&](FeedPacket packet) {
    if (stop.stop_requested()) throw replication::Stopped();
    cutter_.add(std::move(packet), own);
  };
  const Date now = site_.date();
  const Duration uptime = std::chrono::steady_clock::now().time_since_epoch();
  spool_->recall(use, {now - Dater::own_date(), now - std::chrono::floor<Date::duration>(uptime)});
}

// The first recorder to store a format wins. The feed piles up meanwhile.
void Take::await_format(const std::stop_token& stop) {
  std::optional<Date> able_since;
  for (Order own = order(); !own.has_format(); own = order()) {
    rest(kBetweenLooks, stop);
    listen();
    const std::optional<Format> format =
        cutter_.survey(date_of_ms(own.from_ms()), own.stream_kbps());
    if (!format) {
      hold(own, std::nullopt);
      continue;
    }
    const Date since = date_of_ms(format->live_since_ms());
    const bool is_wanted = format->live_since_ms() < own.until_ms();
    hold(own, is_wanted && !is_unrecordable_ ? std::optional(since) : std::nullopt);
    if (!is_wanted) continue;
    const Date listening_since = cutter_.next_picture().value().reception.listening_since;
    const auto start_if_due = [&](const Order& stored) {
      const Date now = site_.date();
      const Start start = start_of(stored, site_.recorder, listening_since, since);
      able_since = able_since.value_or(now);
      return now >= after(*able_since, start.wait) ? std::optional(start.date) : std::nullopt;
    };
    try {
      const Order settled = settle_format(own, *format, site_, start_if_due, stop);
      const std::scoped_lock lock(mutex_);
      merge(settled, order_);
    } catch (const Unrecordable&) {
      is_unrecordable_ = true;
      throw;
    }
  }
}

void Take::hold(const Order& known, std::optional<Date> since) {
  note_whether_it_holds_more(known, since.has_value());
  const std::scoped_lock lock(mutex_);
  figures_.held_since = since;
  figures_.account.first_picture = since.value_or(Date::max());
}

void Take::record(const std::stop_token& stop) {
  if (!trail_) trail_.emplace(site_.recorder, order(), cutter_);
  for (Seconds wait = 0;; rest(wait, stop)) {
    if (stop.stop_requested()) throw replication::Stopped();
    listen();
    wait = take_a_step(*trail_);
  }
}

// Returns how long to rest before the next.
Seconds Take::take_a_step(Trail& trail) {
  const Order own = order();
  const Timeline timeline = timeline_of(own);
  const Date end = air_date(timeline, timeline.first_frame(trail.block() + 1));
  std::unique_lock lock(mutex_);
  const Trail::Post post{names(own, site_.recorder), listener_ != nullptr,
                         is_joining_at(trail.block()) && ms_of(end) >= own.disks_gone_ms()};
  lock.unlock();
  const bool is_ready = trail.plan(own, post, site_.date());
  const BlockIndex block = trail.block();
  lock.lock();
  figures_.blocks = block;
  trail.tell(figures_.account);
  lock.unlock();
  if (block >= timeline.blocks()) return kBetweenLooks;
  if (!is_ready) {
    return std::clamp(-trail.since_the_end(site_.date()), kBetweenGlances, kBetweenLooks);
  }

  recording::Panel& panel = panel_.of(own, servers(), site_.cluster.keys);
  recording::Sighting seen = panel.look(block, trail.bid());
  const Trail::Step step = trail.judge(seen, site_.date());
  if (step == Trail::Step::kWait) {
    const Seconds left = trail.until_its_turn(site_.date());
    return left > 0 ? std::min(left, kBetweenLooks) : kBetweenLooks / 2;
  }
  if (step != Trail::Step::kPass) {
    const Cutter::Block& made = trail.cut(own);
    recording::Chunk chunk =
        recording::seal_chunk(key_of(own), TitleId{own.id()}, block, made.play, made.scan);
    *chunk.mutable_cursor() = made.cursor;
    auto& [live, mend] = seen.versions;
    if (step == Trail::Step::kMend) {
      if (!panel.mend(block, chunk)) return kBetweenLooks;
      mend = made.cursor;
    } else {
      live = panel.propose(block, chunk, trail.old_logs(site_.date()));
      // Two recorders that have outbid each other must not try again in step.
      if (!live) return trail.live().writer() == site_.recorder ? kBetweenGlances : kBetweenLooks;
      if (!trail.is_its_own(*live)) return 0;
    }
    count(step, made);
  }
  pass(trail, seen);
  return 0;
}

void Take::count(Trail::Step step, const Cutter::Block& made) {
  const std::scoped_lock lock(mutex_);
  if (step == Trail::Step::kMend) {
    ++figures_.mended;
    return;
  }
  ++figures_.written;
  figures_.kept += made.kept ? 1 : 0;
  figures_.missing_frames += made.cursor.missing();
}

}  // namespace kvod::capture
