#include "film/capture/take.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "film/capture/cut/format.h"
#include "film/capture/orders.h"
#include "film/capture/turn.h"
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

recording::Bid bid_for(const Layout& layout, std::uint32_t recorder, bool joined_late) {
  const auto has_a_picture = [](const Layout::Frame& frame) { return frame.picture.has_value(); };
  recording::Bid bid;
  bid.set_recorder(recorder);
  bid.set_pictures(std::ranges::count_if(layout.frames, has_a_picture));
  bid.set_whole(heard_of(layout.cursor) == Heard::kAll);
  bid.set_joined_late(joined_late && !bid.whole());
  bid.set_blank_until(layout.blank_until);
  return bid;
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
  const std::optional<Date> heard = listener_ ? listener_->last_picture() : std::nullopt;
  if (!order_.has_format()) {
    // It takes a few seconds of the feed to find a format.
    if (figures.held_since && site_.date() > after(*figures.held_since, 2 * kWorthTelling)) {
      figures.backlog_until = heard;
    }
    return figures;
  }
  const Timeline timeline = timeline_of(order_);
  figures.is_whole = figures.blocks >= timeline.blocks();
  if (figures.is_whole) return figures;
  const Date now = site_.date();
  figures.behind = timeline.on_air(now) - timeline.start_of(figures.blocks);
  const Date stored_until = air_date(timeline, timeline.first_frame(figures.blocks));
  if (figures.is_late() && heard > after(stored_until, -kWorthTelling)) {
    figures.backlog_until = heard;
  }
  figures.may_hold_more |=
      holders_of(order_, stored_until, now, Room::kAmple).contains(site_.recorder);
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
  if (!awaited_.empty() && has_settled_in) {
    troubles.push_back(
        {"recording_late",
         fmt::format("\"{}\" waits for the backlog of recorder:{}: bring that back, or see `kvod "
                     "capture disks-gone`",
                     name, *awaited_.begin())});
  } else if (figures.is_late() && has_settled_in) {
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

void Take::note_stored(BlockIndex block, const Layout& own) {
  const bool is_recalled = cutter_.arrival_of(own) < began_;
  const bool has_pictures = cutter_.has_pictures();
  const std::scoped_lock lock(mutex_);
  figures_.may_hold_more = has_pictures;
  awaited_.clear();
  if (heard_of(own.cursor) == Heard::kAll) {
    hearing_.whole_until = block + 1;
    hearing_.has_joined |= !is_recalled;
  }
  hearing_.silent_track = own.silent_track;
  hearing_.unrecorded_sound = cutter_.unrecorded_sound();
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
  const bool is_needed = names(own, site_.recorder) && needs_its_feed(own, site_.date());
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
      hold(std::nullopt);
      continue;
    }
    const Date since = date_of_ms(format->live_since_ms());
    const bool is_wanted = format->live_since_ms() < own.until_ms();
    hold(is_wanted && !is_unrecordable_ ? std::optional(since) : std::nullopt);
    if (!is_wanted) continue;
    const auto is_its_turn = [&](const Order& stored) {
      const Date now = site_.date();
      if (awaits(holders_of_the_start(stored, site_.recorder, began_, since, now, room()))) {
        return false;
      }
      able_since = able_since.value_or(now);
      return now >= after(*able_since, wait_before_settling(stored, began_, since));
    };
    try {
      const Order settled = settle_format(own, *format, site_, is_its_turn, stop);
      const std::scoped_lock lock(mutex_);
      merge(settled, order_);
    } catch (const Unrecordable&) {
      is_unrecordable_ = true;
      throw;
    }
  }
}

void Take::hold(std::optional<Date> since) {
  const std::scoped_lock lock(mutex_);
  figures_.held_since = since;
  figures_.may_hold_more = since.has_value();
}

Room Take::room() const { return cutter_.is_nearly_full() ? Room::kShort : Room::kAmple; }

// Returns whether there are any.
bool Take::awaits(std::set<std::uint32_t> recorders) {
  const std::scoped_lock lock(mutex_);
  awaited_ = std::move(recorders);
  return !awaited_.empty();
}

void Take::record(const std::stop_token& stop) {
  const Order first = order();
  // A block is proposed only once the one before it is stored. So the last but one that any server
  // has is chosen, and a recorder that is far behind can take its cursor from there.
  constexpr BlockIndex kWorthSkipping = 20;
  Cursor cursor = first_cursor(first);
  for (BlockIndex block = 0;;) {
    if (stop.stop_requested()) throw replication::Stopped();
    while (block >= timeline_of(order()).blocks()) {
      rest(kBetweenLooks, stop);
      listen();
    }
    const recording::Sighting stored = store_block(block, cursor, stop);
    cursor = stored.cursor.value_or(cursor);
    spool_->note_stored(heard_until(timeline_of(first), block + 1, cursor));
    block = stored.chosen_until > block + kWorthSkipping ? stored.chosen_until - 2 : block + 1;
    const std::scoped_lock lock(mutex_);
    figures_.blocks = block;
    failure_.clear();
  }
}

recording::Sighting Take::store_block(BlockIndex block, const Cursor& from,
                                      const std::stop_token& stop) {
  const Order own = order();
  const Timeline timeline = timeline_of(own);
  const Date start = air_date(timeline, timeline.first_frame(block));
  const Date end = air_date(timeline, timeline.first_frame(block + 1));
  const auto since_the_end = [&] { return to_seconds(site_.date() - end); };
  std::unique_lock asking(mutex_);
  const bool joined_late = is_joining_at(block);
  asking.unlock();
  std::optional<Seconds> ready_at;
  std::optional<Cutter::Block> made;
  recording::Chunk chunk;
  for (Seconds wait = 0;; rest(wait, stop)) {
    listen();
    const Layout layout = cutter_.plan(own, block, from);
    const Seconds now = since_the_end();
    wait = std::clamp(-now, kBetweenGlances, kBetweenLooks);
    if (cutter_.awaits_feed(own, block, layout, site_.date())) continue;
    ready_at = ready_at.value_or(now);

    const Turn turn{from.writer() == site_.recorder, heard_of(from), heard_of(layout.cursor)};
    recording::Panel& panel = panel_.of(order(), servers(), site_.cluster.keys);
    const bool is_a_latecomer = joined_late && ms_of(end) >= order().disks_gone_ms();
    recording::Bid bid = bid_for(layout, site_.recorder, is_a_latecomer);
    if (!listener_ && !cutter_.has_pictures()) bid.set_blank_until(timeline.blocks());
    recording::Sighting seen =
        panel.look(block, deference_.may_bid() ? std::optional(bid) : std::nullopt);
    const bool holds_back = deference_.holds_back(block, bid, seen.outcome, site_.date());
    // A later block proves that this one was chosen, even if its copies have been lost since.
    if (seen.cursor || seen.chosen_until > block + (made ? 1 : 2)) {
      note_stored(block, layout);
      return seen;
    }
    // Once a holder bids, the bids say who has more.
    std::set<std::uint32_t> silent;
    if (bid.joined_late() && seen.outcome != recording::BidOutcome::kUnheard) {
      silent = holders_of(order(), start, site_.date(), room());
      silent.erase(site_.recorder);
      for (const std::uint32_t bidder : seen.bidders) silent.erase(bidder);
    }
    // Each writer more makes every block slower to choose.
    const bool adds_nothing = layout.cursor.blank() && !names(order(), site_.recorder);
    if (awaits(std::move(silent)) || holds_back || adds_nothing) {
      wait = kBetweenLooks / 2;
      continue;
    }
    if (const Seconds left = turn.comes_at(*ready_at) - since_the_end(); left > 0) {
      wait = std::min(left, kBetweenLooks);
      continue;
    }
    if (!made) {
      made = cutter_.cut(own, block, layout);
      made->cursor.set_writer(site_.recorder);
      chunk = recording::seal_chunk(title_of(own).key, TitleId{own.id()}, block, made->play,
                                    made->scan);
      *chunk.mutable_cursor() = made->cursor;
    }
    if (std::optional<Cursor> chosen =
            panel.propose(block, chunk, deference_.judge_old_logs(is_a_latecomer, site_.date()))) {
      note_stored(block, layout);
      const std::scoped_lock lock(mutex_);
      if (chosen->writer() == site_.recorder) {
        ++figures_.written;
        figures_.kept += made->kept ? 1 : 0;
        figures_.missing_frames += made->missing;
      }
      return {chosen};
    }
    // Two recorders that have outbid each other must not try again in step.
    wait = from.writer() == site_.recorder ? kBetweenGlances : kBetweenLooks;
  }
}

}  // namespace kvod::capture
