#include "service/sharing/server_policy.h"

#include "service/sharing/server/admission.h"
#include "service/sharing/server/announcer.h"
#include "service/sharing/start.h"

namespace kvod::sharing {
namespace {

// A subscription shares a stream that runs up to this much later or earlier than it asked.
constexpr Seconds kLater = 0.1;
constexpr Seconds kEarlier = 0.4;
// Other nodes that want the same fill have this long to join it from its start.
constexpr Seconds kFillWaits = 2;
// No start owes more than a lead, so a longer backlog is left to spare capacity.
constexpr Seconds kLongestStart = 2 * kLead;

}  // namespace

class ServerPolicy::State {
 public:
  State(const ServerLimits& limits, Streams& transport, ServerEffects& effects)
      : transport_(transport),
        effects_(effects),
        admission_(limits, schedule_, transport, effects),
        planner_(effects),
        announcer_(schedule_, planner_, effects) {}

  // The leases must end before the budget that they are booked in.
  ~State() { schedule_ = {}; }

  void node_down(Time now, AccessId node) {
    budget().advance(now);
    if (!admission_.is_up(node)) return;
    announcer_.forget(node);
    planner_.forget(now, node);
    const auto of_node = [&] { return feeds_.lower_bound(rider_of(node)); };
    for (auto feed = of_node(); feed != feeds_.end() && node_of(feed->first) == node;
         feed = of_node()) {
      transport_.drop(now, feed->first);
      remove(now, feed->first);
    }
    admission_.node_down(now, node);
  }

  void on(Time now, AccessId node, const Subscribe& ask) {
    if (feeds_.contains(rider_of(node, ask.feed))) return;
    admission_.owe_load(node);
    const Title* title = effects_.held(ask.title);
    const auto denial = title == nullptr        ? Denied::Reason::kNoCopy
                        : ask.use == Use::kScan ? reserve(now, node, ask, title->rate)
                                                : seat(now, node, ask, *title);
    if (denial) effects_.send(node, Denied{ask.feed, *denial});
  }

  void on(Time now, AccessId node, const Amend& amend) {
    const RiderId rider = rider_of(node, amend.feed);
    Stream* stream = stream_of(rider);
    if (stream == nullptr) return;
    Subscriber& subscriber = stream->subscriber(rider);
    // The node may take a block for sent a moment before it is, since their clocks differ.
    BlockSet kept = amend.blocks;
    kept.insert({0, due_until(stream->timeline, stream->phase + kLater, now)});
    subscriber.blocks = subscriber.blocks & kept;
    subscriber.leading = subscriber.blocks & amend.leading;
    transport_.ride(now, stream->id, rider, subscriber.blocks & stream->coming(now));
    book(now, *stream);
    keep_catching_up(now, *stream);
    announcer_.changed(now, *stream);
  }

  void on(Time now, AccessId node, const Unsubscribe& leave) {
    const RiderId rider = rider_of(node, leave.feed);
    if (!feeds_.contains(rider)) return;
    if (leave.at_once) transport_.drop(now, rider);
    remove(now, rider);
  }

  void on(Time now, AccessId node, const Position& position) {
    planner_.note(now, node, position);
    announcer_.moved(now, node, position);
  }

  void on(Time /*now*/, AccessId node, const Outlook& outlook) {
    admission_.note(node, outlook);
    admission_.owe_load(node);
    planner_.note(node, outlook);
  }

  void on(Time /*now*/, AccessId /*node*/, const ForPeers& word) {
    for (const AccessId peer : word.peers) {
      if (admission_.is_up(peer)) effects_.send(peer, word.occupancy);
    }
  }

  void on(Time /*now*/, AccessId node, const ServiceGroupReport& report) {
    for (const AccessId peer : report.peers) {
      if (admission_.is_up(peer)) {
        effects_.send(peer, ServiceGroupReport{node, report.shares, {}, report.life});
      }
    }
  }

  // The newest feeds go first, and with each its whole stream.
  void set_limits(Time now, const ServerLimits& limits) {
    budget().advance(now);
    // A server that takes streams back has lent them some of its headroom, and revokes none.
    const bool takes_back = !limits.admits_newcomers && limits.streams >= budget().streams();
    admission_.set_limits(limits);
    if (takes_back || budget().free_for(Priority::kFailover) >= Rate{}) return;
    std::vector<std::pair<StreamId, RiderId>> order;
    for (const auto& [rider, feed] : feeds_) order.emplace_back(feed.stream, rider);
    std::ranges::sort(order, std::greater{});
    StreamId revoking{};
    for (const auto& [stream, rider] : order) {
      const bool begun = stream != StreamId{} && stream == std::exchange(revoking, stream);
      if (!begun && budget().free_for(Priority::kFailover) >= Rate{}) break;
      transport_.drop(now, rider);
      remove(now, rider);
      effects_.send(node_of(rider),
                    Denied{static_cast<FeedId>(raw(rider)), Denied::Reason::kRevoked});
    }
  }

  void advance(Time now) {
    budget().advance(now);
    planner_.advance(now);
    announcer_.advance(now);
    if (now >= admission_.deadline()) admission_.review(now);
  }

 private:
  friend class ServerPolicy;

  // A place on a stream, or else only a lease.
  struct Feed {
    StreamId stream{};
    bool scan = false;
    capacity::Lease lease;
  };

  capacity::Budget& budget() { return admission_.budget(); }

  Stream* stream_of(RiderId rider) {
    const auto found = feeds_.find(rider);
    return found == feeds_.end() ? nullptr : schedule_.find(found->second.stream);
  }

  // What was reserved before the ask, counting the lease that its node is about to give up.
  Rate allowance_for(AccessId node, const Subscribe& ask) {
    const RiderId old = rider_of(node, ask.replaces);
    const auto feed = feeds_.find(old);
    const Stream* stream = stream_of(old);
    Rate freed;
    if (stream != nullptr && stream->subscribers.size() == 1) freed = stream->rate;
    if (feed != feeds_.end() && feed->second.scan) freed = feed->second.lease.rate();
    return budget().reserved() + freed;
  }

  std::optional<Denied::Reason> reserve(Time now, AccessId node, const Subscribe& ask, Rate rate) {
    const Rate before = allowance_for(node, ask);
    capacity::Lease lease = budget().book({rate});
    if (auto denial = admission_.objection(now, ask.priority, rate, before, {})) return denial;
    admission_.count_scan(now, node, lease.rate());
    feeds_[rider_of(node, ask.feed)] = {.scan = true, .lease = std::move(lease)};
    effects_.send(node, Granted{ask.feed});
    return std::nullopt;
  }

  std::optional<Denied::Reason> seat(Time now, AccessId node, const Subscribe& ask,
                                     const Title& title) {
    const bool fills = ask.use == Use::kFill;
    BlockSet blocks = ask.blocks & BlockRange{0, title.timeline.blocks()};
    if (title.timeline.extent.live_since) schedule_.lengthen(title);
    Stream* stream = find_stream(now, ask);
    if (stream == nullptr && ask.stream != StreamId{}) return Denied::Reason::kStreamGone;
    const bool opens = stream == nullptr;
    if (opens && ask.has_choice && admission_.has_its_share_of_guests()) {
      return Denied::Reason::kBusy;
    }
    if (opens) {
      const Seconds first = title.timeline.start_of(blocks.hull().from);
      stream = &schedule_.open(title, ask.track,
                               fills ? Phase::passing(first - kFillWaits, now) : ask.phase);
      stream->fills = fills;
      stream->unicast = ask.unicast;
    }
    if (fills) blocks = blocks & stream->coming(now);

    const Rate before = allowance_for(node, ask);
    Subscriber& subscriber = stream->subscribers.emplace_back(
        Subscriber{node, ask.feed, blocks, ask.use == Use::kLead ? blocks : BlockSet{}});
    book(now, *stream);
    const Seconds backlog = (blocks - stream->coming(now)).size() * title.timeline.block_length();
    const bool leads = backlog > 0 && ask.use == Use::kLead;
    // A server does not know the box's line. A large title's is likely to be as much faster.
    const Rate line = kUsualLine * std::max(1.0, to_streams(title.rate));
    const auto rate = leads ? Backlog{title.rate, line, is_alone(now, *stream), ask.hurried}.start()
                            : std::nullopt;
    auto denial = keep_catching_up(now, *stream)
                      ? admission_.objection(now, ask.priority, title.rate, before, rate)
                      : Denied::Reason::kBusy;
    if (denial) {
      stream->subscribers.pop_back();
      opens ? schedule_.close(*stream) : book(now, *stream);
      return denial;
    }

    feeds_[subscriber.rider()] = {stream->id};
    if (opens) transport_.open(now, stream->id, title.id, stream->track, stream->phase);
    transport_.ride(now, stream->id, subscriber.rider(), blocks);
    if (rate) start(now, *stream, subscriber.rider(), bytes_in(backlog, title.rate), *rate);
    if (leads && !rate) stream->catching_up = subscriber.rider();
    if (ask.use == Use::kLead) announcer_.changed(now, *stream);
    effects_.send(node, Granted{ask.feed, stream->id, stream->phase});
    return std::nullopt;
  }

  void start(Time now, const Stream& stream, RiderId rider, ByteCount backlog,
             capacity::StartRate rate) {
    const ByteCount owed = std::min(backlog, bytes_in(kLongestStart, stream.rate));
    const auto start = budget().start(now, owed, rate);
    transport_.lease_start(now, rider, start.rate, start.until);
  }

  // Whether the stream runs for one subscriber, without a break, for at least a lead's time.
  static bool is_alone(Time now, const Stream& stream) {
    if (stream.subscribers.size() != 1) return false;
    const BlockIndex until = stream.subscribers[0].blocks.first_absent(stream.coming(now).from);
    return until >= due_until(stream.timeline, stream.phase + kLead, now);
  }

  // A backlog that lives on its stream's lease gets a start when that is shared or given up. False
  // if there is no room for one.
  bool keep_catching_up(Time now, Stream& stream) {
    if (!stream.catching_up || is_alone(now, stream)) return true;
    if (const ByteCount backlog = transport_.backlog(*stream.catching_up); backlog > ByteCount{}) {
      const capacity::StartRate as_shown = Backlog::as_shown(stream.rate);
      if (!budget().can_start(as_shown)) return false;
      start(now, stream, *stream.catching_up, backlog, as_shown);
    }
    stream.catching_up.reset();
    return true;
  }

  // The stream that is named, or one that the subscription can share.
  Stream* find_stream(Time now, const Subscribe& ask) {
    if (ask.unicast) return nullptr;
    const bool fills = ask.use == Use::kFill;
    Stream* found = nullptr;
    const auto consider = [&](Stream& stream) {
      if (stream.title != ask.title || stream.track != ask.track || stream.unicast) return;
      const bool helps =
          !fills || !(ask.blocks & stream.lease.blocks() & stream.coming(now)).empty();
      // A fill may ride a stream of viewers that it names.
      const bool suits = stream.fills == fills || (fills && stream.id == ask.stream);
      if (found == nullptr && suits && helps) found = &stream;
    };
    if (ask.stream != StreamId{}) {
      if (Stream* named = schedule_.find(ask.stream)) consider(*named);
    } else if (fills) {
      schedule_.for_each(ask.title, Phase::never(), Phase::already(), consider);
    } else {
      schedule_.for_each(ask.title, ask.phase - kLater, ask.phase + kEarlier, consider);
    }
    return found;
  }

  void book(Time now, Stream& stream) {
    BlockSet blocks;
    for (const Subscriber& subscriber : stream.subscribers) blocks.insert(subscriber.blocks);
    stream.lease.book(budget(), stream.timeline, stream.rate, stream.phase, blocks, now);
  }

  void remove(Time now, RiderId rider) {
    Stream* stream = stream_of(rider);
    if (const auto feed = feeds_.extract(rider); feed.mapped().scan) {
      admission_.count_scan(now, node_of(rider), -feed.mapped().lease.rate());
    }
    if (stream == nullptr) return;
    transport_.ride(now, stream->id, rider, {});
    const Subscriber& subscriber = stream->subscriber(rider);
    const bool led = !subscriber.leading.empty();
    stream->subscribers.erase(&subscriber);
    book(now, *stream);
    keep_catching_up(now, *stream);
    if (stream->subscribers.empty()) {
      announcer_.closing(*stream);
      transport_.close(now, stream->id);
      return schedule_.close(*stream);
    }
    if (led) announcer_.changed(now, *stream);
  }

  Streams& transport_;
  ServerEffects& effects_;
  Schedule schedule_;
  Admission admission_;
  absl::btree_map<RiderId, Feed> feeds_;
  Planner planner_;
  Announcer announcer_;
};

ServerPolicy::ServerPolicy(const ServerLimits& limits, Streams& streams, ServerEffects& effects)
    : state_(std::make_unique<State>(limits, streams, effects)) {}
ServerPolicy::~ServerPolicy() = default;

void ServerPolicy::node_up(Time /*now*/, AccessId node) { state_->admission_.node_up(node); }
void ServerPolicy::node_down(Time now, AccessId node) { state_->node_down(now, node); }

void ServerPolicy::receive(Time now, AccessId node, const ToServer& message) {
  if (!state_->admission_.is_up(node)) return;
  state_->budget().advance(now);
  std::visit([&](const auto& body) { state_->on(now, node, body); }, message);
}

void ServerPolicy::set_limits(Time now, const ServerLimits& limits) {
  state_->set_limits(now, limits);
}

void ServerPolicy::set_repair_share(Time /*now*/, AccessId node, double share) {
  if (state_->admission_.is_up(node)) state_->admission_.set_repair_share(node, share);
}

void ServerPolicy::advance(Time now) { state_->advance(now); }

Time ServerPolicy::deadline() const {
  return std::min(
      {state_->planner_.deadline(), state_->announcer_.deadline(), state_->admission_.deadline()});
}

Load ServerPolicy::load() const { return state_->admission_.load(); }

Rate ServerPolicy::unbooked() const { return state_->admission_.unbooked(); }

std::size_t ServerPolicy::bookkeeping() const {
  return state_->schedule_.all().size() * sizeof(Stream) +
         state_->feeds_.size() * sizeof(Subscriber) +
         state_->planner_.viewers() * sizeof(Audience::Member);
}

std::vector<StreamView> ServerPolicy::streams_of(TitleId title, Time now) const {
  std::vector<StreamView> views;
  state_->schedule_.for_each(title, Phase::never(), Phase::already(), [&](const Stream& stream) {
    const BlockRange blocks = (stream.lease.blocks() & stream.coming(now)).hull();
    if (stream.track == Track::kPlay && !blocks.empty()) {
      views.push_back({stream.id, stream.phase, blocks, stream.subscribers.size()});
    }
  });
  return views;
}

}  // namespace kvod::sharing
