#include "service/sharing/server_policy.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "service/sharing/server/admission.h"
#include "service/sharing/server/herald.h"

namespace kvod::sharing {

class ServerPolicy::State {
 public:
  State(ServerLimits limits, Streams& transport, ServerEffects& effects)
      : transport_(transport),
        effects_(effects),
        admission_(limits, streams_, titles_, transport, effects),
        herald_(streams_, titles_, effects) {}

  void node_up(AccessId node) { herald_.greet(node, load()); }

  void node_down(Seconds now, AccessId node) {
    herald_.forget(node);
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
    if (ask.stream == StreamId{}) herald_.owe_load(node);
    if (!effects_.holds(ask.title)) return deny(Denied::Reason::kNoCopy);

    StreamId id = find_stream(now, ask);
    if (id == StreamId{}) {
      if (ask.stream != StreamId{}) return deny(Denied::Reason::kStreamGone);
      const auto old = feeds_.find(rider_of(node, ask.replaces));
      const Stream* replaced = old == feeds_.end() ? nullptr : &streams_.at(old->second);
      if (const auto shortage = admission_.admit(now, ask, replaced)) return deny(*shortage);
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

  void on(Seconds /*now*/, AccessId node, const Watch& watch) { herald_.watch(node, watch); }

  void advance(Seconds now) {
    herald_.advance(now);
    if (now < admission_.deadline()) return;
    admission_.review(now);
    herald_.owe_load_to_next_in_turn();
    herald_.tell(load());
  }

  Seconds deadline() const {
    return std::min(herald_.deadline(), herald_.has_listeners() ? admission_.deadline() : kForever);
  }

  Load load() const { return admission_.load(); }
  std::size_t bookkeeping() const {
    return streams_.size() * sizeof(Stream) + feeds_.size() * sizeof(Subscriber) +
           herald_.bookkeeping();
  }

  std::vector<StreamNews> streams_of(TitleId title, Seconds now) const {
    std::vector<StreamNews> all;
    const auto found = titles_.find(title);
    if (found == titles_.end()) return all;
    for (const StreamId id : found->second) {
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
    for (const StreamId id : title->second) {
      const Stream& stream = streams_.at(id);
      if (fits(stream, kLateJoin) && stream.news.phase < nearest_phase) {
        nearest = id;
        nearest_phase = stream.news.phase;
      }
    }
    return nearest;
  }

  StreamId open(const Subscribe& ask) {
    do {
      last_id_ = StreamId{raw(last_id_) + 1};
    } while (last_id_ == StreamId{} || streams_.contains(last_id_));
    Stream& stream = streams_[last_id_];
    stream.title = ask.title;
    stream.scan = ask.span.empty();
    if (!ask.span.empty()) titles_[ask.title].insert(last_id_);
    return last_id_;
  }

  void remove(Seconds now, RiderId rider) {
    const StreamId id = feeds_.extract(rider).mapped();
    Stream& stream = streams_.at(id);
    stream.subscribers.erase(subscriber_of(stream, rider));
    if (!stream.scan) reschedule(now, id, stream);
    if (!stream.subscribers.empty()) return;
    if (!stream.scan) {
      herald_.announce(now, stream);
      titles_.at(stream.title).erase(id);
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
    herald_.changed(now, id, stream);
  }

  Streams& transport_;
  ServerEffects& effects_;
  Schedule streams_;
  absl::flat_hash_map<RiderId, StreamId> feeds_;
  StreamsByTitle titles_;
  StreamId last_id_{};
  Admission admission_;
  Herald herald_;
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
std::size_t ServerPolicy::bookkeeping() const { return state_->bookkeeping(); }
Load ServerPolicy::load() const { return state_->load(); }
std::vector<StreamNews> ServerPolicy::streams_of(TitleId title, Seconds now) const {
  return state_->streams_of(title, now);
}

}  // namespace kvod::sharing
