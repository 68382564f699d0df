#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include "service/sharing/messages.h"
#include "service/sharing/stream_lease.h"

namespace kvod::sharing {

struct Subscriber {
  AccessId node{};
  FeedId feed{};
  BlockSet blocks;
  BlockSet leading;

  RiderId rider() const { return rider_of(node, feed); }
};

// A stream belongs to nobody. It sends what any of its subscribers wants, at one phase for life.
struct Stream {
  StreamId id{};
  TitleId title{};
  Track track = Track::kPlay;
  const Timeline& timeline;
  Rate rate;
  Phase phase;
  bool fills = false;
  bool unicast = false;  // for one node that hears no multicast
  absl::InlinedVector<Subscriber, 2> subscribers;
  StreamLease lease;
  std::optional<RiderId> catching_up;  // whose backlog has no other lease than the stream's

  BlockRange coming(Time now) const { return still_to_come(timeline, phase, now); }
  Subscriber& subscriber(RiderId rider) {
    return *std::ranges::find(subscribers, rider, &Subscriber::rider);
  }
};

// The streams that a server runs.
class Schedule {
 public:
  Stream& open(const Title& title, Track track, Phase phase) {
    do {
      last_id_ = StreamId{raw(last_id_) + 1};
    } while (last_id_ == StreamId{} || streams_.contains(last_id_));
    Running& running = titles_.try_emplace(title.id, Running{title.timeline}).first->second;
    running.streams.emplace(phase, last_id_);
    Stream stream{last_id_, title.id, track, running.timeline, title.rate, phase};
    return streams_.try_emplace(last_id_, std::move(stream)).first->second;
  }

  // The streams of a recording that is extended may run on to its new end.
  void lengthen(const Title& title) {
    const auto found = titles_.find(title.id);
    if (found == titles_.end()) return;
    FrameIndex& end = found->second.timeline.extent.end;
    end = std::max(end, title.timeline.extent.end);
  }

  void close(const Stream& stream) {
    const auto title = titles_.find(stream.title);
    title->second.streams.erase({stream.phase, stream.id});
    if (title->second.streams.empty()) titles_.erase(title);
    streams_.erase(StreamId{stream.id});
  }

  Stream* find(StreamId id) {
    const auto found = streams_.find(id);
    return found == streams_.end() ? nullptr : &found->second;
  }

  // The title's streams with a phase from `least` to `most`, in that order.
  template <typename Visit>
  void for_each(TitleId id, Phase least, Phase most, const Visit& visit) {
    const auto title = titles_.find(id);
    if (title == titles_.end()) return;
    for (auto entry = title->second.streams.lower_bound({least, StreamId{}});
         entry != title->second.streams.end() && entry->first <= most; ++entry) {
      visit(streams_.at(entry->second));
    }
  }

  // Nothing may depend on their order.
  const auto& all() const { return streams_; }

 private:
  // A title's streams may outlast its entry in the catalog.
  struct Running {
    Timeline timeline;
    absl::btree_set<std::pair<Phase, StreamId>> streams;
  };

  absl::node_hash_map<StreamId, Stream> streams_;
  absl::node_hash_map<TitleId, Running> titles_;
  StreamId last_id_{};
};

}  // namespace kvod::sharing
