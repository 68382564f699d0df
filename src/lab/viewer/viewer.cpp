#include "lab/viewer/viewer.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <optional>

#include "client/box/box.h"
#include "lab/viewer/liar.h"
#include "lab/viewer/recorder.h"
#include "protocol/auth/token.h"

namespace kvod::lab {
namespace {

using Reason = history::Close::Reason;

constexpr Duration kPesterEvery = std::chrono::milliseconds(20);

// Tokens outlive every run, on a real clock or a simulated one.
constexpr auth::WallTime kTokenExpiry = std::chrono::sys_days(std::chrono::year(2100) / 1 / 1);

// Steps of the golden ratio spread the share evenly over any run of seats, and over every n-th.
bool is_in_share(SeatIndex seat, double share) {
  return std::fmod(seat * std::numbers::phi, 1.0) < share;
}

// A box's way to the network. Pulled out, it lets nothing more be sent.
class Plug final : public wire::Network {
 public:
  explicit Plug(wire::Network& network) : network_(network) {}

  void pull() { pulled_ = true; }
  bool is_corrupt() const { return liar_.has_value(); }
  void corrupt(Liar liar) { liar_ = std::move(liar); }
  void pester() {
    if (liar_) liar_->pester(network_);
  }
  std::size_t joins() const { return joins_; }
  void send(Address to, ByteView datagram) override {
    if (pulled_) return;
    liar_ ? liar_->send(network_, to, datagram) : network_.send(to, datagram);
  }
  void send(Address to, wire::Train train) override {
    if (!pulled_) network_.send(to, std::move(train));
  }
  void join(Address group, Address source) override {
    ++joins_;
    network_.join(group, source);
  }
  void leave(Address group) override { network_.leave(group); }
  Time arrival(Time now) const override { return network_.arrival(now); }

 private:
  wire::Network& network_;
  std::optional<Liar> liar_;
  bool pulled_ = false;
  std::size_t joins_ = 0;
};

// One box from power-on to power-off, with the instruments that watch it.
struct Rig {
  Rig(Stage& stage, const Visit& visit, const AudienceSpec& spec, box::Options options,
      wire::Network& network)
      : viewer(visit.viewer),
        token(auth::Token::parse(options.token).value()),
        recorder(stage, visit, spec, options.opens_blocks),
        plug(network),
        box(std::move(options), plug, recorder) {
    recorder.learn_retries_from([this] { return box.retry_at(); });
  }

  history::ViewerNumber viewer;
  auth::Token token;
  Recorder recorder;
  Plug plug;
  history::BoxUsage usage;
  box::Box box;
};

}  // namespace

class Viewer::State {
 public:
  State(Stage& stage, SeatIndex seat, wire::Network& network, line::Line& line)
      : stage_(stage),
        spec_(stage.audience.spec_of(seat)),
        seat_(stage.audience, seat),
        network_(network),
        line_(line),
        verifies_(is_in_share(seat, stage.verified_share)) {}

  void receive(Time now, Address from, ByteView datagram) {
    if (!rig_) return;
    rig_->recorder.receiving(now);
    rig_->box.receive(now, from, datagram);
    settle(now);
  }

  void receive(Time now, Address from, const wire::Packets& packets) {
    if (!rig_) return;
    rig_->recorder.receiving(now);
    rig_->box.receive_packets(now, from, packets);
    settle(now);
  }

  void advance(Time now) {
    if (now >= next_misdeed()) misbehave(now);
    power_on_if_due(now);
    if (rig_) {
      rig_->box.advance(now);
      settle(now);
    }
    while (next_action() <= now) {
      act(now);
      settle(now);
    }
  }

  Time deadline(Time (box::Box::*of_box)() const) const {
    return std::min(
        {next_action(), next_misdeed(), powers_on_at_, rig_ ? (rig_->box.*of_box)() : kNever});
  }

  void outline(Footprint& footprint) const {
    footprint.add(*this);
    if (rig_) rig_->box.outline(footprint);
  }

  void finish(Time now) {
    if (rig_) power_off(now, Reason::kRunOver);
    powers_on_at_ = kNever;
    finished_ = true;
  }

 private:
  Seconds since_start(Time now) const { return to_seconds(now - stage_.origin); }
  const Title& title() const { return stage_.audience.catalog()[seat_.visit().title]; }
  // The seat has one address, so a newcomer waits until the last viewer's box has saved and gone.
  bool last_viewer_lingers() const { return rig_ && rig_->viewer != seat_.visit().viewer; }

  Time next_action() const {
    const Seconds due = seat_.due();
    if (finished_ || due == Seat::kNotDue || last_viewer_lingers()) return kNever;
    return std::max(stage_.origin + to_duration(due), rig_ ? rig_->box.retry_at() : Time{});
  }

  Time next_misdeed() const {
    if (!spec_.misconduct || !rig_) return kNever;
    return std::max(stage_.origin + to_duration(spec_.misconduct->from),
                    misbehaved_at_ + kPesterEvery);
  }

  // A box that vanishes says no goodbye, and its seat stays empty.
  void misbehave(Time now) {
    misbehaved_at_ = now;
    if (!spec_.lies()) {
      power_off(now, Reason::kQuit);
      finished_ = true;
    } else if (rig_->plug.is_corrupt()) {
      rig_->plug.pester();
    } else {
      rig_->plug.corrupt(
          {spec_.misconduct->kind, rig_->token.signature, title().timeline, Random(rig_->viewer)});
    }
  }

  // Tells the script what the box has reported, which could not be done from within the box's call.
  void settle(Time now) {
    if (!rig_) return;
    rig_->usage.joins.resize(rig_->plug.joins(), since_start(now));
    switch (rig_->recorder.take_news()) {
      case Recorder::News::kAdmitted:
        seat_.admitted(since_start(now));
        break;
      case Recorder::News::kRefused:
        seat_.refused(since_start(now));
        break;
      case Recorder::News::kEnded:
        if (!last_viewer_lingers()) seat_.ended(since_start(now));
        break;
      case Recorder::News::kNone:
        break;
    }
    if (last_viewer_lingers() && rig_->box.finished()) power_off(now, Reason::kQuit);
  }

  void act(Time now) {
    const Action action = seat_.take(since_start(now));
    switch (action.kind) {
      case Action::Kind::kOpen:
        return open(now, title().timeline.frame_at(action.seconds));
      case Action::Kind::kPause:
        return rig_->box.pause(now);
      case Action::Kind::kPlay:
        return rig_->box.play(now);
      case Action::Kind::kScan:
        return rig_->box.scan(now, action.speed);
      case Action::Kind::kSkip:
        return rig_->box.skip(now, action.seconds);
      case Action::Kind::kJump:
        return rig_->box.jump(now, title().timeline.frame_at(action.seconds));
      case Action::Kind::kBookmark:
        return rig_->box.bookmark(now);
      case Action::Kind::kReboot:
        power_off(now, Reason::kReboot);
        powers_on_at_ = now + to_duration(action.seconds);
        return power_on_if_due(now);
      case Action::Kind::kQuit:
        return rig_->box.close(now);
    }
  }

  void power_on_if_due(Time now) {
    if (now < powers_on_at_) return;
    powers_on_at_ = kNever;
    open(now, std::nullopt);
  }

  void open(Time now, std::optional<FrameIndex> frame) {
    if (!rig_) rig_.emplace(stage_, seat_.visit(), spec_, next_box_options(), network_);
    rig_->recorder.open(now, frame);
    rig_->box.open(now, title().name, frame);
  }

  box::Options next_box_options() {
    const Scenario& scenario = stage_.audience.scenario();
    const Visit& visit = seat_.visit();
    const SubscriberId subscriber{raw(stage_.first_subscriber) + visit.viewer};
    const auth::Keys keys{.billing = stage_.token_key};
    box::Options options{
        .token = auth::Token::issue(keys, {subscriber, kTokenExpiry}).to_string(),
        .access_nodes = hub_from(visit.home),
        .seed = Random(mix(scenario.seed ^ stage_.entropy) + visit.viewer, ++boots_).next(),
        .buffer = scenario.box_buffer_of(spec_),
        .save_every = spec_.save_every,
        // The checker times every outage, so these viewers sit through it.
        .patience = std::numeric_limits<Seconds>::infinity(),
        .keep_bytes = false,
        .opens_blocks = verifies_,
        .time_asleep = nullptr};
    options.video = VideoSupport::all();
    if (spec_.plant.line_streams != line::kUsualLineStreams) {
      options.line_kbps =
          std::ceil(spec_.plant.line_streams * scenario.catalog.bitrate_kbps / wire::kPayloadShare);
    }
    if (spec_.plant.queue_kb != line::kLineQueueKb) {
      options.queue_kb = std::floor(spec_.plant.queue_kb);
    }
    return options;
  }

  // The nodes that a box can reach, its home first.
  std::vector<Address> hub_from(int home) const {
    const ClusterSpec& cluster = stage_.audience.scenario().cluster;
    const int nodes = static_cast<int>(stage_.access_nodes.size());
    std::vector<Address> hub;
    for (int step = 0; step < nodes; ++step) {
      const int node = (home + step) % nodes;
      if (cluster.hub_of(node) == cluster.hub_of(home)) hub.push_back(stage_.access_nodes[node]);
    }
    return hub;
  }

  // Closing makes the box report the frames that it has shown; with the plug out, nobody hears.
  void power_off(Time now, Reason reason) {
    rig_->plug.pull();
    rig_->recorder.cut_short(reason);
    rig_->box.close(now);
    rig_->recorder.close(now, reason);

    rig_->usage.buffer = rig_->box.counters().buffer_peak;
    rig_->usage.line_overruns = line_.take_overruns();
    rig_->usage.memory = spec_.box_buffer;
    rig_->recorder.note(now, rig_->usage);
    rig_.reset();
  }

  Stage& stage_;
  const AudienceSpec& spec_;
  Seat seat_;
  wire::Network& network_;
  line::Line& line_;
  bool verifies_;
  std::optional<Rig> rig_;
  Time misbehaved_at_;
  Time powers_on_at_ = kNever;
  std::uint64_t boots_ = 0;
  bool finished_ = false;
};

line::Line line_to_box(const Audience& audience, SeatIndex seat) {
  const line::Impairment& plant = audience.spec_of(seat).plant;
  const Scenario& scenario = audience.scenario();
  return {plant, Random(mix(scenario.seed) + seat, 1),
          line::Queue::of_box(scenario.stream_bytes_per_s(), plant.queue_kb, plant.line_streams)};
}

line::Line line_from_box(const Audience& audience, SeatIndex seat) {
  return {audience.spec_of(seat).plant, Random(mix(audience.scenario().seed) + seat, 2)};
}

Viewer::Viewer(Stage& stage, SeatIndex seat, wire::Network& network, line::Line& line)
    : state_(std::make_unique<State>(stage, seat, network, line)) {}
Viewer::~Viewer() = default;

void Viewer::receive(Time now, Address from, ByteView datagram) {
  state_->receive(now, from, datagram);
}
void Viewer::receive_packets(Time now, Address from, const wire::Packets& packets) {
  state_->receive(now, from, packets);
}
void Viewer::advance(Time now) { state_->advance(now); }
Time Viewer::deadline() const { return state_->deadline(&box::Box::deadline); }
Time Viewer::deadline_amid_beacons() const {
  return state_->deadline(&box::Box::deadline_amid_beacons);
}
void Viewer::outline(Footprint& footprint) const {
  footprint.add(*this);
  state_->outline(footprint);
}
void Viewer::finish(Time now) { state_->finish(now); }

}  // namespace kvod::lab
