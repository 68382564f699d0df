#include "client/box/box.h"

#include "base/core/error.h"
#include "client/box/session.h"
#include "protocol/wire/location.h"

namespace kvod::box {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRepeat = 40ms;
constexpr Duration kSlowRepeat = 500ms;
constexpr int kTriesForEachNode = 6;
constexpr std::size_t kMaxTitleBytes = 512;

auth::Token parse_token(const std::string& text) {
  const auto token = auth::Token::parse(text);
  if (!token) throw Error("the token is malformed; `kvod token` makes one");
  return *token;
}

Timeline timeline_of(const wire::Description& description) {
  return {description.frames(), description.frames_per_block(), description.rate_num(),
          description.rate_den()};
}

bool is_playable(const wire::Description& description) {
  return timeline_of(description).is_sound() && !description.access_nodes().empty();
}

Session::Setup setup_of(const wire::Description& description, Address from) {
  Session::Setup setup;
  setup.title.id = TitleId{description.id()};
  setup.title.name = description.title();
  setup.title.timeline = timeline_of(description);
  setup.title.audio_tracks.assign(description.audio_tracks().begin(),
                                  description.audio_tracks().end());
  for (const wire::AccessEntry& entry : description.access_nodes()) {
    const AccessId id{entry.id()};
    if (std::ranges::count(setup.nodes, id, &Node::id) > 0) continue;
    setup.nodes.push_back({id, address_of(entry.address()), address_of(entry.beacon())});
  }
  setup.nodes.front().address = from;
  return setup;
}

}  // namespace

// Finds out about a title, and from then on passes everything to its session.
class Box::Impl {
 public:
  Impl(Options options, wire::Network& network, Observer& observer)
      : options_(std::move(options)),
        observer_(observer),
        uplink_(parse_token(options_.token), options_.seed, network),
        random_(options_.seed) {
    if (options_.access_nodes.empty()) throw Error("a box needs the address of an access node");
    const Decoder decoder = options_.decoder.value_or(Decoder{});
    if (!(decoder.delay >= 0 && decoder.delay < decoder.capacity && decoder.capacity <= 3600)) {
      throw Error("a decoder's delay must be from 0 to under its capacity, an hour at most");
    }
  }

  void open(Time now, std::string title, std::optional<FrameIndex> frame) {
    if (session_) past_ = counters();
    session_.reset();
    inquiry_.reset();
    if (title.size() > kMaxTitleBytes) return observer_.refused(now, "no such title");
    inquiry_ = {std::move(title), frame, now, now};
    advance(now);
  }

  void close(Time now) {
    if (inquiry_) observer_.closed(now, CloseReason::kQuit);
    inquiry_.reset();
    if (!session_) return;
    session_->catch_up(now);
    session_->close(now, CloseReason::kQuit);
    session_->advance(now);
  }

  template <typename... Args>
  void control(void (Session::*press)(Time, Args...), Time now, Args... args) {
    if (!session_) return;
    session_->catch_up(now);
    if (session_->admitted()) (*session_.*press)(now, args...);
    session_->advance(now);
  }

  void receive(Time now, Address from, ByteView datagram) {
    const auto kind = wire::kind_of(datagram);
    if (kind == wire::Kind::kMedia) {
      if (session_) session_->receive_media(now, from, datagram);
    } else if (kind == wire::Kind::kBeacon) {
      receive_beacon(now, datagram);
    } else if (const auto message = uplink_.receive(from, datagram)) {
      if (message->has_description()) receive(now, from, message->description());
      if (!session_) return;
      session_->receive(now, from, *message);
      session_->advance(now);
    }
  }

  void advance(Time now) {
    if (session_) return session_->advance(now);
    if (!inquiry_ || now < inquiry_->next) return;
    wire::FromBox message;
    message.mutable_describe()->set_title(inquiry_->title);
    const auto& nodes = options_.access_nodes;
    uplink_.send(nodes[inquiry_->tries++ / kTriesForEachNode % nodes.size()], message);
    inquiry_->next = now + std::clamp((now - inquiry_->began) / 16, kRepeat, kSlowRepeat);
  }

  Time deadline() const {
    if (session_) return session_->deadline();
    return inquiry_ ? inquiry_->next : kNever;
  }

  Counters counters() const {
    const Counters present = session_ ? session_->counters() : Counters{};
    return {past_.malformed + present.malformed, past_.fetches + present.fetches,
            past_.mended + present.mended, past_.fenced + present.fenced,
            std::max(past_.buffer_peak, present.buffer_peak)};
  }

  std::uint64_t rejected() const { return uplink_.rejected(); }
  bool inquiring() const { return inquiry_.has_value(); }
  std::optional<Session>& session() { return session_; }

 private:
  struct Inquiry {
    std::string title;
    std::optional<FrameIndex> frame;
    Time began;
    Time next;
    std::size_t tries = 0;
  };

  void receive(Time now, Address from, const wire::Description& description) {
    if (!inquiry_ || description.title() != inquiry_->title) return;
    const Inquiry inquiry = *std::exchange(inquiry_, std::nullopt);
    if (description.id() == 0 || !is_playable(description)) {
      return observer_.refused(now, "no such title");
    }
    Session::Setup setup = setup_of(description, from);
    setup.id = random_.next() | 1;
    setup.frame = inquiry.frame;
    session_.emplace(now, std::move(setup), options_, uplink_, observer_);
  }

  void receive_beacon(Time now, ByteView datagram) {
    wire::Beacon beacon;
    if (!wire::parse_framed(datagram, beacon)) {
      ++past_.malformed;
    } else if (session_) {
      session_->receive(now, beacon);
    }
  }

  Options options_;
  Observer& observer_;
  Uplink uplink_;
  Random random_;
  std::optional<Inquiry> inquiry_;
  std::optional<Session> session_;
  Counters past_;
};

Box::Box(Options options, wire::Network& network, Observer& observer)
    : impl_(std::make_unique<Impl>(std::move(options), network, observer)) {}

Box::~Box() = default;

void Box::open(Time now, std::string title, std::optional<FrameIndex> frame) {
  impl_->open(now, std::move(title), frame);
}

void Box::play(Time now) { impl_->control(&Session::play, now); }
void Box::pause(Time now) { impl_->control(&Session::pause, now); }
void Box::skip(Time now, Seconds by) {
  if (std::isnan(by)) throw Error("a skip needs a number of seconds");
  impl_->control(&Session::skip, now, by);
}
void Box::jump(Time now, FrameIndex to) { impl_->control(&Session::jump, now, to); }
void Box::bookmark(Time now) { impl_->control(&Session::bookmark, now); }
void Box::showing(Time now, FrameIndex frame) { impl_->control(&Session::showing, now, frame); }
void Box::reached(Place place) {
  if (impl_->session()) impl_->session()->reached(place);
}
void Box::discard_film() {
  if (impl_->session()) impl_->session()->discard_film();
}
void Box::close(Time now) { impl_->close(now); }

void Box::scan(Time now, int speed) {
  if (speed < -kMaxScanSpeed || speed > kMaxScanSpeed || std::abs(speed) < kMinScanSpeed) {
    throw Error("a scan's speed is {} to {}, either way, not {}", kMinScanSpeed, kMaxScanSpeed,
                speed);
  }
  impl_->control(&Session::scan, now, speed);
}

State Box::state() const {
  if (impl_->session()) return impl_->session()->state();
  return impl_->inquiring() ? State::kOpening : State::kIdle;
}

bool Box::finished() const {
  return impl_->session() ? impl_->session()->finished() : !impl_->inquiring();
}

const Title* Box::title() const { return impl_->session() ? &impl_->session()->title() : nullptr; }

FrameIndex Box::position(Time now) const {
  return impl_->session() ? impl_->session()->position(now) : 0;
}

Counters Box::counters() const {
  Counters counters = impl_->counters();
  counters.malformed += impl_->rejected();
  return counters;
}

void Box::receive(Time now, Address from, ByteView datagram) {
  impl_->receive(now, from, datagram);
}
void Box::advance(Time now) { impl_->advance(now); }
Time Box::deadline() const { return impl_->deadline(); }

}  // namespace kvod::box
