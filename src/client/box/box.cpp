#include "client/box/box.h"

#include <ctime>
#include <functional>
#include <list>

#include "base/core/error.h"
#include "base/core/footprint.h"
#include "client/box/listing.h"
#include "client/box/playback.h"

namespace kvod::box {
namespace {

constexpr std::size_t kMaxTitleBytes = 512;
constexpr Seconds kLargestDecoder = 3600;

auth::Token parse_token(const std::string& text) {
  const auto token = auth::Token::parse(text);
  if (!token) throw Error("the token is malformed; `kvod token` makes one");
  return *token;
}

Options checked(Options options) {
  if (options.access_nodes.empty()) throw Error("a box needs the address of an access node");
  const auto [delay, capacity, has_clock] = options.decoder.value_or(Decoder{});
  const bool sound = delay >= 0 && delay < capacity && capacity <= kLargestDecoder;
  if (!sound) {
    throw Error("a decoder's delay must be from 0 to under its capacity, an hour at most");
  }
  if (std::isnan(options.patience)) throw Error("a box's patience must be a number of seconds");
  return options;
}

// The box's memory is divided by it.
Rate described_rate(float streams) {
  constexpr double kLeastStreams = 0.01;
  constexpr double kMostStreams = 100;
  return streams > 0 ? from_streams(std::clamp<double>(streams, kLeastStreams, kMostStreams))
                     : kOneStream;
}

// The node has named the best asset that the box can decode. The box steps down from there until
// its line is fast enough.
void read_variants(const wire::Description& description, std::uint32_t line_kbps, Title& title) {
  bool is_too_fast = false;
  for (const wire::Description::Variant& described : description.variants()) {
    const Variant& variant =
        title.variants.emplace_back(Variant{.id = TitleId{described.id()},
                                            .peak_kbps = described.peak_kbps(),
                                            .video = VideoTraits::read(described.video()),
                                            .rate = described_rate(described.rate_streams())});
    if (is_too_fast) title.become(variant);
    is_too_fast =
        variant.id == title.id && line_kbps > 0 && line_kbps < described.least_line_kbps();
  }
}

Title title_of(const wire::Description& description, std::uint32_t line_kbps) {
  Title title{
      .id = TitleId{description.id()},
      .name = description.title(),
      .timeline = {{description.frames_per_block(), description.rate_num(), description.rate_den()},
                   {.end = description.frames()}},
      .audio_tracks = {description.audio_tracks().begin(), description.audio_tracks().end()}};
  if (description.has_live_since_ms()) {
    title.timeline.extent.live_since.emplace(
        std::chrono::milliseconds(description.live_since_ms()));
    title.timeline.extent.is_planned = description.end_is_planned();
  }
  title.video = VideoTraits::read(description.video());
  title.retired = description.retired();
  if (description.is_protected()) title.protection.emplace();
  title.rate = described_rate(description.rate_streams());
  for (const wire::Description::Audio& track : description.audio_traits()) {
    title.audio_traits.push_back(AudioTraits::read(track));
  }
  read_variants(description, line_kbps, title);
  return title;
}

}  // namespace

// In this order, a delay between the two readings makes it too small, which is taken for no sleep.
Duration time_suspended() {
  timespec booted{};
  clock_gettime(CLOCK_BOOTTIME, &booted);
  return std::chrono::seconds(booted.tv_sec) + std::chrono::nanoseconds(booted.tv_nsec) -
         std::chrono::steady_clock::now().time_since_epoch();
}

// Finds out about a title, and from then on passes everything to its session.
class Box::Impl {
 public:
  Impl(Options options, wire::Network& network, Observer& observer)
      : options_(checked(std::move(options))),
        observer_(observer),
        uplink_(parse_token(options_.token), options_.seed, network),
        hub_(options_.access_nodes),
        listing_(hub_, uplink_, observer),
        harm_reports_(hub_, uplink_),
        random_(options_.seed) {}

  void open(Time now, std::string title, std::optional<FrameIndex> frame, Opening opening,
            Reopening reopening = {}) {
    if (now < retry_at() && title == playback_->title().name) {
      const Inquiry::Failure refusal = playback_->refusal().value_or(Inquiry::Failure{});
      return refuse(now, refusal.code, refusal.reason);
    }
    if (playback_) {
      past_ = counters();
      if (playback_->admitted()) playback_->report_harm(now);
      earlier_.push_back(playback_->take_saver());
      earlier_.back().wind_up(now);
    }
    playback_.reset();
    inquiry_.reset();
    if (title.size() > kMaxTitleBytes) return refuse(now, Refusal::kNoSuchTitle, "no such title");
    give_up_at_ = to_time(to_seconds(now) + options_.patience);
    opened_at_ = now;
    first_frame_ = frame;
    opening_ = opening;
    reopening_ = std::move(reopening);
    inquiry_.emplace(now, std::move(title), hub_.addresses(), give_up_at_, reopening_.title);
    advance(now);
  }

  void close(Time now, CloseReason reason) {
    if (inquiry_) observer_.closed(now, reason);
    inquiry_.reset();
    if (!playback_) return;
    playback_->catch_up(now);
    playback_->close(now, reason);
    playback_->advance(now);
  }

  void list_unfinished(Time now) {
    listing_.begin(now, to_time(to_seconds(now) + options_.patience));
  }

  void renew_token(const std::string& text) {
    const auth::Token token = parse_token(text);
    if (token.claim.screen_id() != uplink_.claim().screen_id()) {
      throw Error("a box's new token must be for the same subscriber and screen");
    }
    if (token.signature == uplink_.token().signature) return;
    // A node would take it for a while yet, and then save nothing more.
    const bool stale = playback_ && token.claim.expires < uplink_.claim().expires &&
                       !token.claim.admits(playback_->date(now_));
    stale ? observer_.token_rejected(now_) : uplink_.renew(token);
  }

  template <typename... Args>
  void control(void (Playback::*press)(Time, Args...), Time now, Args... args) {
    if (!playback_) return;
    playback_->catch_up(now);
    if (playback_->admitted()) (*playback_.*press)(now, args...);
    playback_->advance(now);
  }

  void receive(Time now, Address from, ByteView datagram) {
    const auto kind = wire::kind_of(datagram);
    if (kind == wire::Kind::kMedia) {
      const auto packets = wire::Packets::read(datagram);
      if (!packets) ++past_.malformed;
      if (packets && playback_) playback_->receive(now, from, *packets);
    } else if (kind == wire::Kind::kBeacon) {
      receive_beacon(now, from, datagram);
    } else if (const auto rejection = wire::Rejection::read(datagram)) {
      if (!uplink_.is_ours(*rejection)) return;
      if (uplink_.undo_renewal()) return observer_.token_rejected(now);
      if (inquiry_) inquiry_->receive(now, from, *rejection);
      if (playback_ && rejection->cause == wire::Rejection::Cause::kKey &&
          uplink_.is_rejected_for_good(now, from, hub_)) {
        playback_->stop(now, wire::KEY_WITHDRAWN, "the token's billing key has been withdrawn");
        playback_->advance(now);
      }
    } else if (const auto message = uplink_.receive(from, datagram)) {
      if (message->has_description()) receive(now, from, message->description());
      if (message->has_unfinished()) listing_.receive(now, message->unfinished());
      if (message->has_harm_counted()) harm_reports_.receive(now, message->harm_counted());
      if (message->has_saved()) {
        for (Saver& saver : earlier_) {
          saver.clock().notice_sleep(now);
          saver.receive(now, from, message->saved());
        }
        drop_settled_savers(now);
      }
      if (!playback_) return;
      playback_->receive(now, from, *message);
      playback_->advance(now);
      ask_again_if_missed(now);
    }
  }

  void advance(Time now) {
    now_ = now;
    if (inquiry_) take_answer(now);
    listing_.advance(now);
    harm_reports_.advance(now);
    for (Saver& saver : earlier_) {
      saver.clock().notice_sleep(now);
      saver.advance(now, hub_.nodes().front().address, hub_.nodes());
    }
    drop_settled_savers(now);
    if (playback_) playback_->advance(now);
    ask_again_if_missed(now);
    if (!inquiry_) return;
    if (const auto failure = inquiry_->advance(now, uplink_, options_)) {
      refuse(now, failure->code, failure->reason);
    }
  }

  Time deadline(Time (Playback::*of_playback)() const) const {
    Time next = std::min(listing_.deadline(), harm_reports_.deadline());
    for (const Saver& saver : earlier_) next = std::min(next, saver.deadline());
    if (playback_) return std::min(next, (*playback_.*of_playback)());
    return std::min(next, inquiry_ ? inquiry_->deadline() : kNever);
  }

  Counters counters() const {
    const Counters present = playback_ ? playback_->counters() : Counters{};
    return {past_.malformed + present.malformed, past_.strays + present.strays,
            past_.fetches + present.fetches,     past_.mended + present.mended,
            past_.fenced + present.fenced,       std::max(past_.buffer_peak, present.buffer_peak)};
  }

  Time retry_at() const {
    const bool refused = playback_ && playback_->state() == State::kIdle && playback_->refusal();
    return refused ? playback_->refusal().value_or(Inquiry::Failure{}).retry_at : Time{};
  }

  std::uint64_t rejected() const { return uplink_.rejected(); }
  const Hub& hub() const { return hub_; }
  bool saves_earlier() const { return !earlier_.empty(); }
  bool inquiring() const { return inquiry_.has_value(); }
  std::optional<Playback>& playback() { return playback_; }

 private:
  void refuse(Time now, Refusal code, std::string_view reason) {
    inquiry_.reset();
    observer_.refused_with(now, code, reason);
  }

  // The viewer asked for a name, which may by now be that of a new master.
  void ask_again_if_missed(Time now) {
    if (!playback_ || !playback_->missed_title()) return;
    if (reopening_.title != TitleId{}) {
      past_ = counters();
      playback_.reset();
      return refuse(now, Refusal::kNoSuchTitle, "the title is retired");
    }
    inquiry_.emplace(now, playback_->title().name, hub_.addresses(), give_up_at_);
    past_ = counters();
    playback_.reset();
  }

  void receive(Time now, Address from, const wire::Description& description) {
    if (!inquiry_ || description.title() != inquiry_->title()) return;
    // A node that has only just started may not know its hub yet, and another is then asked.
    if (description.refusal().empty() && description.hub().nodes().empty()) return;
    inquiry_->receive(now, {from, description});
    take_answer(now);
  }

  void take_answer(Time now) {
    const std::optional<Inquiry::Answer> answer = inquiry_->take_answer(now);
    if (!answer) return;
    const auto& [from, description] = *answer;
    if (!description.refusal().empty()) {
      return refuse(now, refusal_of(description.refusal_code()), description.refusal());
    }
    Title title = title_of(description, options_.line_kbps);
    if (!title.timeline.is_sound()) return refuse(now, Refusal::kNoSuchTitle, "no such title");
    if (title.protection && options_.passes_film_on_clear) {
      return refuse(now, Refusal::kNotAllowed, Protection::kOnlyEncrypted);
    }
    hub_.learn(description.hub(), from);
    Playback::Setup setup{random_.next() | 1, std::move(title), first_frame_, give_up_at_,
                          possible_date(description.date_ms())};
    setup.opening = opening_;
    setup.opened_at = opened_at_;
    if (opening_ == Opening::kChosen) setup.held_up = inquiry_->held_up();
    if (saves_earlier()) setup.last_save_id = earlier_.back().last_id();
    if (reopening_.title != TitleId{}) {
      if (!setup.title.shares_edition_with(reopening_.title)) return;
      setup.ticket = reopening_.grant;
      setup.only_if_open = reopening_.only_if_open;
    }
    inquiry_.reset();
    playback_.emplace(now, std::move(setup), options_, hub_, uplink_, harm_reports_, observer_);
    drop_settled_savers(now);
  }

  // A resume reads the store only once this box's own saves of the film are stored or given up.
  void drop_settled_savers(Time now) {
    if (earlier_.empty()) return;
    earlier_.remove_if(std::mem_fn(&Saver::idle));
    if (!playback_) return;
    const bool waits = std::ranges::any_of(earlier_, [this](const Saver& saver) {
      return playback_->title().shares_edition_with(saver.title());
    });
    playback_->time_recall(waits ? kNever : now);
  }

  void receive_beacon(Time now, Address from, ByteView datagram) {
    wire::Beacon beacon;
    if (!wire::parse_framed(datagram, beacon)) {
      ++past_.malformed;
    } else if (playback_) {
      playback_->receive(now, from, beacon);
    }
  }

  Options options_;
  Observer& observer_;
  Uplink uplink_;
  Hub hub_;
  Listing listing_;
  HarmReports harm_reports_;
  Random random_;
  Time now_;
  Time opened_at_;
  Time give_up_at_;  // on the opening
  std::optional<FrameIndex> first_frame_;
  Opening opening_{};
  Reopening reopening_;  // with no title, if the opening is by name
  std::optional<Inquiry> inquiry_;
  std::optional<Playback> playback_;
  std::list<Saver> earlier_;  // of sessions that are over, and whose saves still wait
  Counters past_;
};

Box::Box(Options options, wire::Network& network, Observer& observer)
    : impl_(std::make_unique<Impl>(std::move(options), network, observer)) {}

Box::~Box() = default;

void Box::open(Time now, std::string title, std::optional<FrameIndex> frame, Opening opening) {
  impl_->open(now, std::move(title), frame, opening);
}

void Box::reopen(Time now, Reopening reopening, std::optional<FrameIndex> frame, Opening opening) {
  impl_->open(now, "", frame, opening, std::move(reopening));
}

void Box::play(Time now) { impl_->control(&Playback::play, now); }
void Box::pause(Time now) { impl_->control(&Playback::pause, now); }
void Box::skip(Time now, Seconds by) {
  if (std::isnan(by)) throw Error("a skip needs a number of seconds");
  impl_->control(&Playback::skip, now, by);
}
void Box::jump(Time now, FrameIndex to) { impl_->control(&Playback::jump, now, to); }
void Box::bookmark(Time now) { impl_->control(&Playback::bookmark, now); }
void Box::remove_bookmark(Time now, FrameIndex frame) {
  impl_->control(&Playback::remove_bookmark, now, frame);
}
void Box::list_unfinished(Time now) { impl_->list_unfinished(now); }
void Box::renew_token(const std::string& token) { impl_->renew_token(token); }
void Box::showing(Time now, FrameIndex frame) { impl_->control(&Playback::showing, now, frame); }
void Box::reached(Place place, std::optional<Time> at) {
  if (impl_->playback()) impl_->playback()->reached(place, at);
}
void Box::key_pressed(Time now) { impl_->control(&Playback::key_pressed, now); }
void Box::set_keys(Keys keys) {
  if (impl_->playback()) impl_->playback()->set_keys(keys);
}

void Box::left_alone() {
  if (impl_->playback()) impl_->playback()->left_alone();
}
void Box::interrupted(Time since) {
  if (impl_->playback()) impl_->playback()->interrupted(since);
}
void Box::viewer_leaves() {
  if (impl_->playback()) impl_->playback()->viewer_leaves();
}
void Box::recall(Time now) { impl_->control(&Playback::recall, now); }
void Box::delivered(FrameIndex frames) {
  if (impl_->playback()) impl_->playback()->delivered(frames);
}
void Box::player_plays(Time now) { impl_->control(&Playback::player_plays, now); }
void Box::player_fetches(Time now) { impl_->control(&Playback::player_fetches, now); }
void Box::player_reported(PlayerFigures figures) {
  if (impl_->playback()) impl_->playback()->player_reported(figures);
}
void Box::discard_film() {
  if (impl_->playback()) impl_->playback()->discard_film();
}
void Box::switch_to(Time now, TitleId asset) { impl_->control(&Playback::switch_to, now, asset); }
void Box::close(Time now, CloseReason reason) { impl_->close(now, reason); }

void Box::scan(Time now, int speed) {
  if (speed < -kMaxScanSpeed || speed > kMaxScanSpeed || std::abs(speed) < kMinScanSpeed) {
    throw Error("a scan's speed is {} to {}, either way, not {}", kMinScanSpeed, kMaxScanSpeed,
                speed);
  }
  impl_->control(&Playback::scan, now, speed);
}

State Box::state() const {
  if (impl_->playback()) return impl_->playback()->state();
  return impl_->inquiring() ? State::kOpening : State::kIdle;
}

bool Box::command_waits() const { return impl_->playback() && impl_->playback()->command_waits(); }

Time Box::retry_at() const { return impl_->retry_at(); }

bool Box::finished() const {
  if (impl_->saves_earlier()) return false;
  return impl_->playback() ? impl_->playback()->finished() : !impl_->inquiring();
}

bool Box::keeps_grant() const { return impl_->playback() && impl_->playback()->keeps_grant(); }

const Title* Box::title() const {
  return impl_->playback() ? &impl_->playback()->title() : nullptr;
}

FrameIndex Box::position(Time now) const {
  return impl_->playback() ? impl_->playback()->position(now) : 0;
}

std::optional<FrameIndex> Box::live_edge(Time now) const {
  return impl_->playback() ? impl_->playback()->live_edge(now) : std::nullopt;
}

std::vector<Address> Box::access_nodes() const { return impl_->hub().addresses(); }

Counters Box::counters() const {
  Counters counters = impl_->counters();
  counters.malformed += impl_->rejected();
  return counters;
}

void Box::outline(Footprint& footprint) const {
  footprint.add(*impl_);
  footprint.add_all(impl_->hub().nodes());
  if (impl_->playback()) impl_->playback()->outline(footprint);
}

void Box::receive(Time now, Address from, ByteView datagram) {
  impl_->receive(now, from, datagram);
}
void Box::receive_packets(Time now, Address from, const wire::Packets& packets) {
  if (impl_->playback()) impl_->playback()->receive(now, from, packets);
}
void Box::advance(Time now) { impl_->advance(now); }
Time Box::deadline() const { return impl_->deadline(&Playback::deadline); }
Time Box::deadline_amid_beacons() const {
  return impl_->deadline(&Playback::deadline_amid_beacons);
}

}  // namespace kvod::box
