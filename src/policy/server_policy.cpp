#include "policy/server_policy.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>

#include "policy/capacity.h"
#include "policy/lead_debt.h"

namespace kvod::policy {
namespace {

constexpr Seconds kLoadEvery = 2.0;
// News waits a moment, because most new streams turn out to be short patches that nobody else needs
// to hear of.
constexpr Seconds kNewsDelay = 0.25;
constexpr Seconds kShortestAnnounced = 60;
// Nodes repeat a denied control five times a second, so this long a silence means that none waits.
constexpr Seconds kControlPatience = 1.0;
// A subscription that was slow on the way may be owed a block that the stream has just passed.
constexpr Seconds kLateJoin = 0.25;

struct Subscriber {
  AccessId node;
  FeedId feed;
  Span span;
  Seconds need;
};

// A stream belongs to nobody: it runs as late as its foremost subscriber allows.
struct Stream {
  TitleId title{};
  bool scan = false;  // only a reservation: scan pictures are pulled
  absl::InlinedVector<Subscriber, 2> subscribers;
  StreamNews news;
  StreamNews announced;
  bool unannounced = false;
};

struct TitleState {
  absl::btree_set<StreamId> streams;
  absl::InlinedVector<AccessId, 4> watchers;
};

}  // namespace

class ServerPolicy::State {
 public:
  State(ServerLimits limits, Streams& transport, ServerEffects& effects)
      : capacity_(Capacity::of_server(limits.streams, limits.servers)),
        debt_(limits.streams),
        transport_(transport),
        effects_(effects) {}

  void node_up(AccessId node) {
    nodes_.insert(node);
    effects_.send(node, load());
  }

  void node_down(Seconds now, AccessId node) {
    nodes_.erase(node);
    for (auto& [title, state] : titles_) stop_watching(state, node);
    std::vector<RiderId> riders;
    for (const auto& [rider, stream] : feeds_) {
      if (node_of(rider) == node) riders.push_back(rider);
    }
    std::ranges::sort(riders);  // hash order would not replay
    for (const RiderId rider : riders) {
      transport_.drop(now, rider);
      remove(now, rider);
    }
  }

  void on(Seconds now, AccessId node, const Subscribe& ask) {
    const auto deny = [&](Denied::Reason reason) { effects_.send(node, Denied{ask.feed, reason}); };
    const RiderId rider = rider_of(node, ask.feed);
    if (feeds_.contains(rider)) return;
    if (!effects_.holds(ask.title)) return deny(Denied::Reason::kNoCopy);

    StreamId id = find_stream(now, ask);
    if (id == StreamId{}) {
      if (ask.stream != StreamId{}) return deny(Denied::Reason::kStreamGone);
      if (const auto shortage = shortage_for(now, node, ask)) {
        note_waiting(now, ask.priority);
        return deny(*shortage);
      }
      debt_.add(now, reserved(), now + ask.phase - ask.span.from);
      id = open(ask);
    }
    Stream& stream = streams_.at(id);
    const Seconds need =
        stream.subscribers.empty() ? ask.phase : std::min(ask.phase, stream.news.phase);
    stream.subscribers.push_back({node, ask.feed, ask.span, need});
    feeds_.emplace(rider, id);
    if (!stream.scan) {
      reschedule(now, id, stream, rider);
      transport_.ride(now, id, rider, {ask.span.from, kForever});
    }
    effects_.send(node, Granted{ask.feed, id, stream.news.phase});
  }

  void on(Seconds now, AccessId node, const Amend& amend) {
    const RiderId rider = rider_of(node, amend.feed);
    const auto found = feeds_.find(rider);
    if (found == feeds_.end()) return;
    Stream& stream = streams_.at(found->second);
    if (stream.scan) return;
    Subscriber& subscriber = *subscriber_of(stream, rider);
    if (amend.span.from != subscriber.span.from) {
      transport_.ride(now, found->second, rider, {amend.span.from, kForever});
    }
    subscriber.span = amend.span;
    subscriber.need = amend.phase;
    reschedule(now, found->second, stream);
  }

  void on(Seconds now, AccessId node, const Unsubscribe& leave) {
    const RiderId rider = rider_of(node, leave.feed);
    const auto found = feeds_.find(rider);
    if (found == feeds_.end()) return;
    if (Stream& stream = streams_.at(found->second); !stream.scan) {
      const Seconds from = subscriber_of(stream, rider)->span.from;
      transport_.ride(now, found->second, rider, {from, std::max(from, leave.until)});
    }
    remove(now, rider);
  }

  void on(Seconds /*now*/, AccessId node, const Watch& watch) {
    TitleState& state = titles_[watch.title];
    stop_watching(state, node);
    if (!watch.on) return;
    state.watchers.push_back(node);
    for (const StreamId id : state.streams) {
      if (const StreamNews& news = streams_.at(id).announced; news.subscribers > 0) {
        effects_.send(node, news);
      }
    }
  }

  void advance(Seconds now) {
    if (now >= next_news_) {
      next_news_ = kForever;
      for (const StreamId id : std::exchange(unannounced_, {})) {
        if (const auto found = streams_.find(id); found != streams_.end()) {
          announce(now, found->second);
        }
      }
    }
    if (now < next_load_) return;
    next_load_ = now + kLoadEvery;
    starved_ = now < control_denied_at_ + kControlPatience;
    count_turn_takers(now);
    for (const AccessId node : nodes_) effects_.send(node, load());
  }

  Seconds deadline() const { return std::min(next_news_, nodes_.empty() ? kForever : next_load_); }

  Load load() const {
    return {static_cast<std::uint32_t>(reserved()), static_cast<std::uint32_t>(capacity_.whole),
            starved_};
  }

  std::vector<StreamNews> streams_of(TitleId title, Seconds now) const {
    std::vector<StreamNews> all;
    const auto found = titles_.find(title);
    if (found == titles_.end()) return all;
    for (const StreamId id : found->second.streams) {
      StreamNews& news = all.emplace_back(streams_.at(id).news);
      news.span.from = std::max(news.span.from, now + news.phase);
    }
    return all;
  }

 private:
  static Subscriber* subscriber_of(Stream& stream, RiderId rider) {
    return std::ranges::find(stream.subscribers, rider, [](const Subscriber& subscriber) {
      return rider_of(subscriber.node, subscriber.feed);
    });
  }

  static void stop_watching(TitleState& state, AccessId node) {
    state.watchers.erase(std::remove(state.watchers.begin(), state.watchers.end(), node),
                         state.watchers.end());
  }

  // The stream asked for, or else the nearest one that is early enough and has yet to pass.
  StreamId find_stream(Seconds now, const Subscribe& ask) const {
    const auto fits = [&](const Stream& stream, Seconds lateness) {
      return stream.title == ask.title && !stream.scan &&
             stream.news.phase >= ask.phase - kLeadSlack &&
             now + stream.news.phase <= ask.span.from + lateness;
    };
    if (ask.stream != StreamId{}) {
      const auto found = streams_.find(ask.stream);
      return found != streams_.end() && fits(found->second, kLateJoin) ? ask.stream : StreamId{};
    }
    // A node that regroups has seen the streams there are, and wants a nearer one.
    const auto title = titles_.find(ask.title);
    if (title == titles_.end() || ask.priority == Priority::kRegroup ||
        now + ask.phase - kLeadSlack > ask.span.from + kLateJoin || ask.span.empty()) {
      return {};
    }
    StreamId nearest{};
    Seconds nearest_phase = kForever;
    for (const StreamId id : title->second.streams) {
      const Stream& stream = streams_.at(id);
      if (fits(stream, kLateJoin) && stream.news.phase < nearest_phase) {
        nearest = id;
        nearest_phase = stream.news.phase;
      }
    }
    return nearest;
  }

  std::size_t reserved() const { return streams_.size() - std::min(turn_takers_, streams_.size()); }

  // A stream that waits for its next rider can share one reservation with a patch that will have
  // ended by then. A merge can be called off, so only a server large enough to absorb that counts
  // on it.
  void count_turn_takers(Seconds now) {
    constexpr std::size_t kSmallServer = 100;
    if (capacity_.whole <= kSmallServer) return;
    std::vector<std::pair<Seconds, int>> changes;
    for (const auto& [id, stream] : streams_) {
      const StreamNews& news = stream.news;
      if (news.phase == kParked) continue;  // it may be wanted at any moment
      if (news.span.from - news.phase > now) changes.emplace_back(news.span.from - news.phase, 1);
      if (news.span.until < kForever) {
        changes.emplace_back(news.span.until - news.phase + kLoadEvery, -1);
      }
    }
    std::ranges::sort(changes);
    std::int64_t idle = std::ranges::count(changes, 1, &std::pair<Seconds, int>::second);
    std::int64_t least_idle = idle;
    for (const auto& [at, change] : changes) least_idle = std::min(least_idle, idle -= change);
    turn_takers_ =
        std::min(static_cast<std::size_t>(least_idle), (capacity_.whole - kSmallServer) / 4);
  }

  std::optional<Denied::Reason> shortage_for(Seconds now, AccessId node,
                                             const Subscribe& ask) const {
    const auto feed = feeds_.find(rider_of(node, ask.replaces));
    const Stream* replaced = feed == feeds_.end() ? nullptr : &streams_.at(feed->second);
    const bool swaps = replaced != nullptr && replaced->subscribers.size() == 1;
    if (!swaps && reserved() >= limit_for(now, ask.priority)) return Denied::Reason::kFull;
    // A picture that has stopped after a scan cannot wait for a quiet moment.
    const bool urgent = swaps && replaced->scan;
    if (!urgent && now + ask.phase - ask.span.from > kLateJoin &&
        !debt_.bearable(now, reserved(), ask.priority)) {
      return Denied::Reason::kBusy;
    }
    return std::nullopt;
  }

  std::size_t limit_for(Seconds now, Priority priority) const {
    if (priority <= Priority::kReboot) return capacity_.whole;
    if (priority <= Priority::kControl) return capacity_.unharmed;
    return now < control_denied_at_ + kControlPatience ? 0 : capacity_.for_newcomers;
  }

  void note_waiting(Seconds now, Priority priority) {
    if (priority > Priority::kOverdue) return;
    control_denied_at_ = now;
    if (!std::exchange(starved_, true)) next_load_ = now;
  }

  StreamId open(const Subscribe& ask) {
    do {
      last_id_ = StreamId{raw(last_id_) + 1};
    } while (last_id_ == StreamId{} || streams_.contains(last_id_));
    streams_[last_id_] = {.title = ask.title, .scan = ask.span.empty()};
    if (!ask.span.empty()) titles_[ask.title].streams.insert(last_id_);
    return last_id_;
  }

  void remove(Seconds now, RiderId rider) {
    const StreamId id = feeds_.extract(rider).mapped();
    Stream& stream = streams_.at(id);
    stream.subscribers.erase(subscriber_of(stream, rider));
    if (!stream.scan) reschedule(now, id, stream);
    if (!stream.subscribers.empty()) return;
    if (!stream.scan) {
      announce(now, stream);
      titles_.at(stream.title).streams.erase(id);
    }
    streams_.erase(id);
  }

  // Sets the stream's phase from its subscribers' needs, and tells all whom that concerns.
  void reschedule(Seconds now, StreamId id, Stream& stream, RiderId newcomer = {}) {
    const StreamNews old = stream.news;
    StreamNews news{stream.title,
                    id,
                    {kForever, 0},
                    kParked,
                    static_cast<std::uint32_t>(stream.subscribers.size())};
    for (const Subscriber& subscriber : stream.subscribers) {
      news.phase = std::max(news.phase, subscriber.need);
      news.span.from = std::min(news.span.from, subscriber.span.from);
      news.span.until = std::max(news.span.until, subscriber.span.until);
    }
    news.span.from = std::max(news.span.from, now + old.phase);
    stream.news = news;

    const bool retimed = news.phase != old.phase;
    const bool interaction = news.span.until < kForever;
    if (news.subscribers > 0 &&
        (old.subscribers == 0 || retimed || interaction != (old.span.until < kForever))) {
      transport_.pace(now, id, stream.title, news.phase, interaction);
    }
    for (const Subscriber& subscriber : stream.subscribers) {
      if (retimed && rider_of(subscriber.node, subscriber.feed) != newcomer) {
        effects_.send(subscriber.node, Granted{subscriber.feed, id, news.phase});
      }
    }
    if (!std::exchange(stream.unannounced, true)) unannounced_.push_back(id);
    next_news_ = std::min(next_news_, now + kNewsDelay);
  }

  // Tells a title's watchers of a stream, if it is worth merging into and has really changed.
  void announce(Seconds now, Stream& stream) {
    stream.unannounced = false;
    StreamNews news = stream.news;
    const StreamNews& old = stream.announced;
    const Seconds from = std::max(news.span.from, now + news.phase);
    if (news.phase == kParked || news.span.until < from + kShortestAnnounced) news.subscribers = 0;
    const bool changed =
        news.subscribers != old.subscribers ||
        (news.subscribers > 0 && (news.phase != old.phase || news.span.until != old.span.until ||
                                  news.span.from > std::max(old.span.from, now + old.phase)));
    if (!changed) return;
    stream.announced = news;
    for (const AccessId watcher : titles_.at(stream.title).watchers) effects_.send(watcher, news);
  }

  Capacity capacity_;
  LeadDebt debt_;
  Streams& transport_;
  ServerEffects& effects_;
  absl::btree_set<AccessId> nodes_;
  absl::flat_hash_map<StreamId, Stream> streams_;
  absl::flat_hash_map<RiderId, StreamId> feeds_;
  absl::flat_hash_map<TitleId, TitleState> titles_;
  StreamId last_id_{};
  Seconds control_denied_at_ = -kForever;
  bool starved_ = false;
  Seconds next_load_ = 0;
  std::size_t turn_takers_ = 0;
  std::vector<StreamId> unannounced_;
  Seconds next_news_ = kForever;
};

ServerPolicy::ServerPolicy(ServerLimits limits, Streams& streams, ServerEffects& effects)
    : state_(std::make_unique<State>(limits, streams, effects)) {}
ServerPolicy::~ServerPolicy() = default;

void ServerPolicy::node_up(Seconds /*now*/, AccessId node) { state_->node_up(node); }
void ServerPolicy::node_down(Seconds now, AccessId node) { state_->node_down(now, node); }
void ServerPolicy::receive(Seconds now, AccessId node, const ToServer& message) {
  std::visit([&](const auto& body) { state_->on(now, node, body); }, message);
}
void ServerPolicy::advance(Seconds now) { state_->advance(now); }
Seconds ServerPolicy::deadline() const { return state_->deadline(); }
Load ServerPolicy::load() const { return state_->load(); }
std::vector<StreamNews> ServerPolicy::streams_of(TitleId title, Seconds now) const {
  return state_->streams_of(title, now);
}

}  // namespace kvod::policy
