#include "service/sharing/access/feeds.h"

namespace kvod::sharing {
namespace {

constexpr Duration kShunFor = std::chrono::seconds(10);
// What a shorter break misses is fetched, from spare capacity.
constexpr Duration kShortBreak = std::chrono::milliseconds(700);
// A server has been silent for about this long when it is found to be down.
constexpr Seconds kUnnoticed = 0.5;
// After that, a feed that has lost its server takes any holder that has room.
constexpr Duration kChoosesFor = std::chrono::milliseconds(200);
// Shares of a choked link. The rest is for starts and repair.
constexpr double kChokedFeeds = 0.85;
constexpr double kChokedControls = 0.9;
constexpr double kChokedAtMost = 0.93;

Feed& find(Film& film, FeedId id) { return *std::ranges::find(film.feeds, id, &Feed::id); }

void note_break(Film& film, Feed& feed, Time now) {
  if (feed.broke_at == kNever || !feed.carries_play()) return;
  feed.missed.insert(feed.blocks - film.coming(feed.phase, now));
  if (now > feed.broke_at + kShortBreak) film.forget(feed.missed);
}

}  // namespace

bool Feeds::order(Film& film, Feed feed, Time now) {
  if (feed.use == Use::kFill && is_choked()) return false;
  if (feed.use == Use::kFollow || feed.in_passing) {
    if (!servers_.is_up(feed.server)) return false;
    ask(film, feed);
  } else {
    // Nodes share a fill only if they ask the same server for it, whatever they know of its load.
    const BlockIndex part = feed.blocks.hull().from / film.timeline.block_from(kFillStream);
    feed.untried = servers_.rank(film, now, StreamId(feed.use == Use::kFill ? part + 1 : 0));
    // A picture that can wait for a sound server is not started from one that would stall it.
    const auto trusted = [this](ServerId server) { return servers_.trusts(server); };
    if (feed.priority != Priority::kFailover && std::ranges::any_of(feed.untried, trusted)) {
      std::erase_if(feed.untried, std::not_fn(trusted));
    }
    if (std::exchange(feed.stream, {}) != StreamId{}) {
      std::ranges::stable_partition(feed.untried,
                                    [&](ServerId other) { return other != feed.server; });
    }
    if (!ask_next(film, feed, now)) return false;
  }
  if (is_choked() && feed.use == Use::kLead) starting_ += bytes_in(kLead, film.rate);
  film.feeds.push_back(std::move(feed));
  return true;
}

bool Feeds::order(Film& film, const Sources& sources, Priority priority, bool hurried,
                  FeedId replaces, Time now) {
  bool all = true;
  for (const Source& source : sources.all()) {
    if (source.wanted.empty()) continue;
    const BlockSet missing = source.wanted - source.subscribed;
    const BlockSet leading = missing & source.leading;
    for (const Use use : {Use::kLead, Use::kFollow}) {
      const BlockSet blocks = use == Use::kLead ? leading : missing - leading;
      if (blocks.empty()) continue;
      all &= order(film,
                   {.use = use,
                    .priority = priority,
                    .hurried = hurried,
                    .server = source.server,
                    .stream = source.stream,
                    .phase = source.phase,
                    .blocks = blocks,
                    .leading = use == Use::kLead ? blocks : BlockSet{},
                    .replaces = replaces},
                   now);
    }
  }
  return all;
}

bool Feeds::ask_next(Film& film, Feed& feed, Time now) {
  std::erase_if(feed.untried, [this](ServerId server) { return !servers_.is_up(server); });
  if (feed.state == Feed::State::kMoving) {
    note_break(film, feed, now);
    feed.blocks = feed.blocks & film.coming(feed.phase, now);
  }
  if (feed.untried.empty()) return false;
  feed.server = feed.untried.back();
  feed.untried.pop_back();
  servers_.count_one_more(feed.server, film.rate);
  ask(film, feed, /*has_choice=*/servers_.are_in_sites() && !feed.untried.empty() &&
                      feed.broke_at != kNever && now < feed.broke_at + kChoosesFor);
  return true;
}

// Each ask has a new id, so that a late answer to an earlier one finds nothing.
void Feeds::ask(Film& film, Feed& feed, bool has_choice) {
  unlist(feed.id);
  do {
    last_id_ = FeedId{raw(last_id_) + 1};
  } while (last_id_ == FeedId{} || !films_.emplace(last_id_, &film).second);
  intake_.count(film.rate, 1);
  feed.id = last_id_;
  feed.in_flight = true;
  const bool moving = feed.state == Feed::State::kMoving;
  effects_.send(feed.server, Subscribe{.feed = feed.id,
                                       .title = film.id,
                                       .track = feed.track,
                                       .use = feed.use,
                                       .stream = moving ? StreamId{} : feed.stream,
                                       .blocks = feed.blocks,
                                       .phase = feed.phase,
                                       .priority = feed.priority,
                                       .replaces = feed.replaces,
                                       .unicast = unicast_,
                                       .hurried = feed.hurried,
                                       .has_choice = has_choice});
}

void Feeds::trim(Film& film, const Sources& sources, Time now) {
  for (Feed& feed : film.feeds) {
    const Source* source = feed.use == Use::kFill ? nullptr : sources.of(feed);
    if (source == nullptr) continue;
    const BlockRange coming = feed.is_sure() ? film.coming(feed.phase, now) : film.all();
    const BlockSet had = feed.blocks & coming;
    feed.blocks = had & source->wanted;
    BlockSet leading = feed.blocks & source->leading;
    feed.untold = feed.untold || feed.blocks != had || leading != (feed.leading & coming);
    feed.leading = std::move(leading);
    feed.sole_reader = source->sole_reader;
  }
  release_if(film, [](const Feed& feed) { return feed.use < Use::kFill && feed.blocks.empty(); });
  for (Feed& feed : film.feeds) sync(feed);
}

void Feeds::sync(Feed& feed) {
  if (feed.state == Feed::State::kGranted && std::exchange(feed.untold, false)) {
    effects_.send(feed.server, Amend{feed.id, feed.blocks, feed.leading});
  }
}

void Feeds::release(const Film& film, Feed& feed) {
  unlist(feed.id);
  if (feed.state == Feed::State::kGranted || feed.in_flight) {
    unsubscribe(feed.server,
                {feed.id, is_choked() || (feed.use != Use::kFill && film.viewers.empty())});
  }
  if (feed.leaving) unsubscribe(feed.leaving->first, {feed.leaving->second});
}

void Feeds::unsubscribe(ServerId server, Unsubscribe message) {
  if (servers_.is_up(server)) effects_.send(server, message);
}

// Even a stream that is held for nobody needs some buffer for the blocks that pass through.
void Feeds::unlist(FeedId feed) {
  if (const auto listed = films_.extract(feed)) intake_.count(listed.mapped()->rate, -1);
}

Rate Feeds::flowing(const Film& film, Time now) {
  const auto flows = [&](const Feed& feed) {
    return feed.use != Use::kScan && feed.blocks.contains(film.coming(feed.phase, now).from);
  };
  return static_cast<double>(std::ranges::count_if(film.feeds, flows)) * film.rate;
}

const Feed* Feeds::nearest_to(const Viewer& viewer) {
  const Feed* source = nullptr;
  for (const Feed& feed : viewer.film->feeds) {
    if (feed.state != Feed::State::kGranted) continue;
    const bool feeds_it = viewer.mode == Mode::kScan
                              ? feed.use == Use::kScan
                              : feed.carries_play() && feed.phase >= viewer.need() - kLeadSlack;
    if (feeds_it && (source == nullptr || feed.phase < source->phase)) source = &feed;
  }
  return source;
}

Rate Feeds::choke(Rate link, std::span<Film* const> films, Time now) {
  link_ = link;
  idle_ = {};
  const Seconds elapsed = to_seconds(now - std::exchange(reviewed_at_, now));
  if (!is_choked()) {
    starting_ = {};
    return {};
  }
  for (Film* film : films) {
    release_if(*film, [](const Feed& feed) { return feed.use == Use::kFill; });
    for (const Feed& feed : film->feeds) {
      const bool is_idle = feed.state == Feed::State::kGranted && feed.use != Use::kScan &&
                           !feed.blocks.contains(film->coming(feed.phase, now).from);
      if (is_idle) idle_ += film->rate;
    }
  }
  const Rate taken = intake() - idle_;
  const Rate spare = std::max(link - taken, (1 - kChokedAtMost) * link);
  starting_ = std::max(ByteCount{}, starting_ - bytes_in(elapsed, spare));
  return taken > kChokedAtMost * link ? taken - kChokedFeeds * link : Rate{};
}

bool Feeds::has_room_for(Rate rate, bool has_picture) const {
  return !is_choked() ||
         intake() - idle_ + rate <= (has_picture ? kChokedControls : kChokedFeeds) * link_;
}

bool Feeds::has_spare_for_a_start() const {
  constexpr Seconds kStartsTake = 0.3;
  return !is_choked() || starting_ <= bytes_in(kStartsTake, (1 - kChokedFeeds) * link_);
}

Film* Feeds::film_of(FeedId feed) const {
  const auto found = films_.find(feed);
  return found == films_.end() ? nullptr : found->second;
}

Feed& Feeds::granted(Film& film, const Granted& granted, Time now) {
  Feed& feed = find(film, granted.feed);
  if (const auto old = std::exchange(feed.leaving, std::nullopt)) {
    unsubscribe(old->first, {old->second});
  }
  if (feed.use == Use::kFill && !feed.is_sure()) {
    feed.blocks = feed.blocks & film.coming(granted.phase, now);
  }
  feed.state = Feed::State::kGranted;
  feed.broke_at = kNever;
  feed.missed = {};
  feed.in_flight = false;
  feed.untried = {};
  feed.stream = granted.stream;
  feed.phase = granted.phase;
  sync(feed);
  return feed;
}

std::optional<Feed> Feeds::denied(Film& film, const Denied& denied, Time now) {
  Feed& feed = find(film, denied.feed);
  using Reason = Denied::Reason;
  if (denied.reason == Reason::kNoCopy || denied.reason == Reason::kRevoked) {
    Servers::shun(film, feed.server, now + kShunFor);
  }
  if (denied.reason == Reason::kNoTime) servers_.note_lack_of_time(feed.server);
  // A holder that lacks only a start, or time, may have it in a moment.
  feed.met_full_server |= denied.reason == Reason::kFull;
  if (feed.state == Feed::State::kGranted && feed.use != Use::kFill) {
    move(film, feed, now);
    return std::nullopt;
  }
  if (feed.state == Feed::State::kAsking && feed.stream != StreamId{}) {
    note(film, feed.server, {.stream = feed.stream}, now);
  }
  // A sound server that lacks only a start will have one sooner than a lossy one sends a picture.
  if (denied.reason == Reason::kBusy && feed.state == Feed::State::kAsking && !feed.hurried &&
      servers_.trusts(feed.server)) {
    std::erase_if(feed.untried, [this](ServerId other) { return !servers_.trusts(other); });
  }
  feed.in_flight = false;
  if (ask_next(film, feed, now) || feed.state == Feed::State::kMoving) return std::nullopt;
  unlist(feed.id);
  const auto place = film.feeds.begin() + (&feed - film.feeds.data());
  Feed lost = std::move(*place);
  film.feeds.erase(place);
  return lost;
}

bool Feeds::note(Film& film, ServerId server, const StreamNews& news, Time now) {
  BlockSet old;
  const auto known = std::ranges::find_if(film.offers, [&](const Offer& offer) {
    return offer.stream == news.stream && offer.server == server;
  });
  const bool is_known = known != film.offers.end();
  if (is_known) old = known->blocks & film.coming(known->phase, now);
  if (is_known && known->phase == news.phase && !news.blocks.empty()) {
    known->blocks = news.blocks;
  } else {
    if (is_known) film.offers.erase(known);
    if (!news.blocks.empty()) {
      film.offers.insert(std::ranges::upper_bound(film.offers, news.phase, {}, &Offer::phase),
                         {server, news.stream, news.phase, news.blocks});
    }
  }
  const BlockSet added = news.blocks - old;
  const BlockSet withdrawn = old - news.blocks;
  return film.reaches_end(added) || std::ranges::any_of(film.feeds, [&](const Feed& feed) {
           if (feed.stream == news.stream && feed.server == server) {
             return !added.empty() || !(feed.blocks & withdrawn).empty();
           }
           return feed.phase <= news.phase + kLevel && !(feed.leading & added).empty();
         });
}

std::vector<Feed> Feeds::leave(Film& film, ServerId server, Time now) {
  Servers::shun(film, server, servers_.is_up(server) ? now + kShunFor : now);
  std::vector<FeedId> concerned;
  for (const Feed& feed : film.feeds) {
    const bool waits = feed.state == Feed::State::kMoving && !feed.in_flight;
    // A server that is up will answer what it has been asked.
    const bool answers = feed.in_flight && servers_.is_up(server);
    if (feed.server == server && !waits && !answers) concerned.push_back(feed.id);
  }
  std::vector<Feed> lost;
  for (const FeedId id : concerned) {
    Feed& feed = find(film, id);
    if (servers_.is_up(server)) {
      feed.leaving = {server, id};
      if (feed.use == Use::kFill) continue;
    }
    if (auto gone = denied(film, {id, Denied::Reason::kStreamGone}, now)) {
      lost.push_back(std::move(*gone));
    }
  }
  return lost;
}

void Feeds::move(Film& film, Feed& feed, Time now) {
  feed.state = Feed::State::kMoving;
  // The copies that a node is sent while it hears no group have no lease.
  const bool is_fed = feed.leaving && !unicast_ && servers_.trusts(feed.leaving->first);
  feed.priority = is_fed ? Priority::kControl : Priority::kFailover;
  if (!feed.leaving && feed.broke_at == kNever) {
    feed.broke_at = now;
    const BlockIndex next = film.coming(feed.phase, now).from;
    const BlockRange unnoticed{film.coming(feed.phase - kUnnoticed, now).from - 1, next};
    if (feed.blocks.intersects({unnoticed.from, next + 1})) feed.missed = unnoticed & film.all();
  }
  feed.replaces = {};
  if (feed.use != Use::kScan) feed.use = Use::kFollow;
  feed.untold = !feed.leading.empty();
  feed.untried = servers_.rank(film, now, feed.stream);
  if (feed.leaving && !unicast_) std::erase(feed.untried, feed.leaving->first);
  unlist(std::exchange(feed.id, {}));
  feed.in_flight = ask_next(film, feed, now);
}

BlockSet Feeds::note_breaks(Film& film, Time now) {
  for (Feed& feed : film.feeds) note_break(film, feed, now);
  // Its readers have stalled by now. At its old phase it would take a lease and leave them a hole.
  BlockSet missed;
  release_if(film, [&](const Feed& feed) {
    const bool too_long = feed.use < Use::kFill && feed.broke_at < now - to_duration(kLead);
    if (too_long) missed.insert(feed.missed);
    return too_long;
  });
  return missed;
}

bool Feeds::retry_moves(Film& film, Time now) {
  bool waiting = false;
  for (Feed& feed : film.feeds) {
    if (feed.state != Feed::State::kMoving) continue;
    if (feed.leaving && !servers_.is_up(feed.leaving->first)) feed.leaving.reset();
    if (!feed.in_flight) move(film, feed, now);
    waiting = true;
  }
  return waiting;
}

}  // namespace kvod::sharing
