#include "service/access/access_node.h"

#include <ranges>

#include "base/core/known_level.h"
#include "service/access/beacon.h"
#include "service/access/damage_reports.h"
#include "service/access/desk.h"
#include "service/access/gauges.h"
#include "service/access/sessions.h"
#include "service/access/supply.h"
#include "service/access/upstream.h"

namespace kvod::access {
namespace {

using namespace std::chrono_literals;

// Draining sends this part of the sessions away at each beat, so it takes ten seconds at most.
constexpr std::size_t kDrainBeats = 200;
constexpr Duration kDrainGrace = 3s;  // for the last box to move before the beacon moves it

// Of those that lanes have read: about 10 ms of work, so that a flood does not keep film waiting.
// It must be more than the largest node is sent in its longest turn, or a storm starves its
// messages.
constexpr int kMostMessagesInATurn = 2048;
constexpr int kMessagesFetchedTogether = 64;

transport::Hop plant_of(const Config& config) {
  return {transport::Hop::Kind::kPlant, config.streams, config.bitrate_kbps, config.groups};
}

bool asks_for_repair(const wire::Fetch& fetch) {
  return std::ranges::any_of(fetch.holes(), [](const wire::Hole& hole) {
    return !hole.scan() || !hole.packets().empty();
  });
}

}  // namespace

// The parts refer to each other, but none uses another while it is being built or destroyed.
class AccessNode::State final : sharing::AccessEffects, transport::Sender::Listener {
 public:
  State(const Config& config, const Directory& directory, wire::Network& network,
        store::SessionStore& store)
      : directory_(directory),
        network_(network),
        registry_(directory, links_),
        clock_(config.date),
        upstream_(directory, links_, policy_, registry_, clock_, network, counters_),
        links_(raw(config.id), {.cluster = config.cluster_key}, config.seed, network, upstream_,
               counters_),
        buffer_(config.synch_buffer, supply_, counters_),
        health_(directory, links_, counters_,
                std::bind_front(&sharing::AccessPolicy::set_trust, &policy_)),
        fetcher_(directory, plant_of(config), buffer_, links_, health_, counters_,
                 std::bind_front(&State::fetched, this),
                 std::bind_front(&Supply::is_wanted, &supply_)),
        supply_(directory, policy_, sender_, buffer_, flash_, fetcher_, counters_),
        boxes_(config, store, clock_, network, counters_),
        sender_(plant_of(config), directory, network, supply_, *this, counters_, config.lanes,
                &boxes_.doorways()),
        policy_(limits_of(config, directory), sender_, *this),
        reporter_(config, directory, store, boxes_, counters_),
        desk_(config, directory, store, reporter_, registry_, boxes_, counters_),
        sessions_(config, directory, boxes_, reporter_, store, registry_, policy_, sender_,
                  counters_),
        gauges_(config, directory, sessions_, boxes_, sender_, policy_, governor_),
        beacon_(config.id, directory, upstream_.lost_peers(), network,
                config.restarted ? sender_.rest_after_restart() : 0s) {
    sessions_.watch_holders(std::bind_front(&State::lacks_holders, this));
    sessions_.watch_peers(std::bind_front(&LostPeers::has, &upstream_.lost_peers()));
    sessions_.watch_flash(std::bind_front(&State::has_on_flash, this));
    if (config.flash.drive != nullptr) mount_flash(config);
  }

  void receive(Time now, Address from, ByteView datagram) {
    wake(now);
    const std::optional<wire::Kind> kind = wire::kind_of(datagram);
    if (kind == wire::Kind::kMedia) {
      fetcher_.receive(now, from, datagram);
    } else if (kind == wire::Kind::kLink) {
      links_.receive(now, from, datagram);
    } else if (kind == wire::Kind::kBeacon) {
      upstream_.hear_beacon(now, from);
    } else if (!wire::Rejection::may_answer(datagram)) {
      ++counters_["datagram_malformed"];
    } else if (is_stale(now, network_.arrival(now))) {
      ++counters_["requests_stale"];
    } else if (const auto received = boxes_.receive(now, from, datagram)) {
      answer(now, received->caller, received->message);
    }
  }

  void receive(Time now, Address from, const wire::Packets& packets) {
    wake(now);
    fetcher_.receive(now, from, packets);
  }

  void overwhelmed() {
    ++counters_["box_backlog_skipped"];
    governor_.note_backlog();
  }

  // Sessions come before the sender, so that a box hears of a grant before its film.
  void advance(Time now) {
    wake(now);
    if (now >= beat_at_) beat(now);
    answer_lanes(now);
    if (links_.awaits_verdict()) return links_.advance(now);
    if (now >= policy_.deadline()) policy_.advance(now);
    registry_.advance(now);
    sessions_.advance(now);
    reporter_.advance(now);
    desk_.advance(now);
    gauges_.panel().advance(now);
    boxes_.doorways().hand_over();
    sender_.leave_room(now, static_cast<double>(boxes_.take_bytes_sent()));
    sender_.advance(now);
    fetcher_.advance(now);
    upstream_.intake().deal(now);
    links_.advance(now);
  }

  Time deadline() const {
    if (links_.awaits_verdict()) return std::min(beat_at_, links_.deadline());
    return std::min({beat_at_, policy_.deadline(), registry_.deadline(), sessions_.deadline(),
                     gauges_.panel().deadline(), sender_.deadline(), fetcher_.deadline(),
                     links_.deadline(), boxes_.deadline()});
  }

  void drain() {
    if (!draining()) drain_batch_ = 1 + sessions_.size() / kDrainBeats;
  }

  Boxes& boxes() { return boxes_; }

  void undrain() {
    drain_batch_ = 0;
    retire_at_ = kNever;
    sessions_.call_back();
  }

  Status status(Time now) const {
    const transport::Sender::Census census = sender_.census();
    const Doorway::Tally tally = boxes_.tally();
    Status status{
        .serving = beacon_.serving(),
        .stands_aside = governor_.stands_aside(now),
        .draining = draining(),
        .drained = draining() && sessions_.size() == 0 && reporter_.is_settled() &&
                   !boxes_.awaits_leave(now),
        .busy = governor_.is_busy(),
        .lag = to_seconds(governor_.delay()),
        .budget = gauges_.budget(),
        .capacity = gauges_.capacity(),
        .servers_up = links_.count_up(),
        .sessions = sessions_.size(),
        .policy = policy_.figures(now),
        .streams = census.streams,
        .shared_streams = census.shared,
        .interaction_streams = census.interaction,
        .buffered = buffer_.held(),
        .buffered_peak = buffer_.peak(),
        .sent = sender_.sent(),
        .feedback_datagrams = feedback_datagrams_ + tally.asks_answered,
        .sessions_refused = sessions_.refusals().total(),
        .troubles = joined({gauges_.troubles(), upstream_.troubles(), health_.troubles(now),
                            damage_.troubles(now), flash_ ? flash_->troubles(now) : Troubles{},
                            sessions_.refusals().troubles(now, directory_), desk_.troubles(now)}),
        .boxes = sessions_.figures(),
        .events = counters_};
    for (const ServiceGroup& group : sessions_.service_groups()) {
      status.service_groups.push_back({group.name, group.streams, policy_.leased_in(group),
                                       status.boxes.by_service_group[&group]});
    }
    if (flash_) status.flash = flash_->status();
    const auth::Gate::Counters& gate = tally.refusals;
    if (gate.forged > 0) status.events["rejected_key"] = gate.forged;
    const transport::ReassemblyCounters& media = fetcher_.reassembly();
    status.events.insert({{"envelope_malformed", gate.malformed},
                          {"envelope_forged", gate.forged},
                          {"envelope_replayed", gate.replayed},
                          {"envelope_crowded", gate.crowded},
                          {"packets_malformed", media.malformed},
                          {"packets_mended", media.mended},
                          {"packets_asked", media.asked},
                          {"blocks_abandoned", media.abandoned}});
    return status;
  }

  std::optional<SessionView> view_of(const Session* session, Time now) const {
    if (session == nullptr) return std::nullopt;
    const auto viewer = policy_.view(session->viewer, now);
    if (!viewer) return std::nullopt;
    return SessionView{session->caller.claim.subscriber,
                       session->caller.address,
                       session->cadence,
                       *viewer,
                       session->caller.claim.screen(),
                       policy_.feed_of(session->viewer),
                       session->dark_from <= now,
                       now < session->on_trial_until};
  }

  void follow(Time now, const flash::Ranking& ranking) {
    wake(now);
    // No title makes way for one that cannot be had.
    const bool can_fill = links_.count_up() > 0 && !gauges_.is_choked();
    flash_->follow(now, can_fill ? ranking : flash::Ranking{});
  }

  bool has_on_flash(TitleId title) const {
    return flash_ && flash_->stock().serves({title, Track::kPlay});
  }
  std::optional<flash::Tier>& flash() { return flash_; }
  const transport::Links& links() const { return links_; }
  Gauges& gauges() { return gauges_; }
  const SynchBuffer& buffer() const { return buffer_; }
  const Directory& directory() const { return directory_; }
  const SessionTable& sessions() const { return sessions_.table(); }
  sharing::AccessPolicy& policy() { return policy_; }
  OpenGrants& open_grants() { return reporter_.open_grants(); }

 private:
  void mount_flash(const Config& config) {
    flash_.emplace(
        config.flash, plant_of(config).stream_bytes(), to_streams(config.streams), directory_,
        policy_, counters_,
        flash::Tier::Owner{.buffered = std::bind_front(&SynchBuffer::use, &buffer_),
                           .arrived = std::bind_front(&transport::Sender::arrived, &sender_),
                           .failed = std::bind_front(&Sessions::report_shunned, &sessions_)});
    sessions_.shun(std::bind_front(&flash::Tier::has_failed, &*flash_));
  }

  void fetched(Time now, const wire::BlockName& name) {
    sender_.arrived(now, name);
    if (flash_) flash_->offer(now, name);
  }

  void wake(Time now) {
    const Duration pause = now - std::min(now, std::exchange(now_, now));
    if (links_.check_for_pause(now)) {
      // The boxes have gone elsewhere, and sending what fell due meanwhile would be a burst.
      sessions_.forget_all(now);
      beacon_.restart();
      governor_.stood_still(now, {});
    } else if (pause >= to_duration(sharing::kLead)) {
      // Every picture has stopped. Starting them all afresh would cost more than the node has.
      sessions_.forgive(pause);
      policy_.stood_still(now, pause);
      governor_.stood_still(now, pause);
    }
    // Signs of life come before a backlog of datagrams, however long that is.
    if (beat_at_ != Time{} && now >= beat_at_ + Beacon::kPeriod) {
      beat(now);
      links_.advance(now);
    }
  }

  bool is_stale(Time now, Time arrived) const {
    if (links_.awaits_verdict()) return true;
    return governor_.is_short_of_time() && now > arrived + Doorways::kLongestWait;
  }

  void answer_lanes(Time now) {
    for (int taken = 0; taken < kMostMessagesInATurn; ++taken) {
      if (taken % kMessagesFetchedTogether == 0) {
        const auto screens = boxes_.doorways().waiting_screens();
        for (const ScreenId screen : screens | std::views::take(kMessagesFetchedTogether)) {
          sessions_.prefetch(screen);
        }
      }
      const std::optional<Boxes::Received> received = boxes_.take(now);
      if (!received) break;
      if (is_stale(now, boxes_.arrival())) {
        ++counters_["requests_stale"];
      } else {
        answer(now, received->caller, received->message);
      }
    }
    if (boxes_.doorways().take_skipped()) overwhelmed();
  }

  void beat(Time now) {
    links_.review(now, directory_);
    const Duration lag = now - std::exchange(beat_at_, now + Beacon::kPeriod);
    govern(now, lag);
    upstream_.review_beacons(now);
    if (!boxes_.knows_date(now)) upstream_.ask_date(now);
    health_.review(now, governor_.excuses_servers(), gauges_.is_choked());
    if (health_.finds_damage(now)) damage_.excuse();
    const ByteCount padding = gauges_.review_intake(now, fetcher_.use(), health_.most_lose_film(),
                                                    upstream_.intake(), links_);
    if (padding > ByteCount{}) fetcher_.pad(now, padding, policy_.titles_fed(), boxes_.date(now));
    fetcher_.limit_asks(now, gauges_.for_repair());
    fetcher_.set_late(governor_.rations_asks());
    for (const auto& [server, address] : directory_.servers) {
      links_.call(now, raw(server), address);
      fetcher_.introduce(server, address);
    }
    if (draining() && !sessions_.send_away(now, drain_batch_)) {
      retire_at_ = std::min(retire_at_, now + kDrainGrace);
    }
    sessions_.set_cut_off(links_.count_up() == 0);
    if (beacon_.serving() && governor_.stands_aside(now)) ++counters_["stood_aside"];
    beacon_.announce(now, links_.count_up(), now >= retire_at_, governor_);
    if (flash_) flash_->review(now);
    // After a hold-up, film that has fallen due looks spare until the sender has had its turn.
    if (lag < to_duration(sharing::kLead) / 2 && !links_.awaits_verdict()) buffer_.tidy(now);
  }

  void govern(Time now, Duration lag) {
    // Late servers have the film in their queues, just as a late node has.
    gauges_.review(now, lag, std::max(links_.lateness(), links_.lateness_of_most_peers()));
    const Duration behind = std::max(links_.lateness(), upstream_.backlog(now));
    const auto spare = policy_.spare_time(gauges_.contended_capacity());
    governor_.compare(
        now, {.fully_booked = !spare.for_newcomers,
              .full_by_itself = !spare.for_homecomings,
              .peers_have_time = policy_.peers_have_time(now),
              .peers_take_newcomers = policy_.peers_take_newcomers(now),
              .late_alone = behind >= transport::Link::kTimeout && !links_.most_peers_are_late(),
              .servers_swamped = policy_.servers_are_swamped(now)});
    supply_.set_late(now, governor_.is_short_of_time());
    sessions_.obey(now, governor_);
    if (!governor_.admits_newcomers()) ++counters_["beats_without_time"];
  }

  // A gateway that is cut from the store learns only so that its program is too old.
  bool refuses_for_level(const auth::Caller& caller, const wire::Want& want) {
    if (want.newest_level() == 0 || Level{want.newest_level()} >= directory_.level) return false;
    wire::ToBox refusal;
    refusal.mutable_status()->set_session(want.session());
    refusal.mutable_status()->set_needs_level(raw(directory_.level));
    refusal.mutable_status()->set_needs_release(known_mark().release);
    boxes_.send(caller, refusal);
    return true;
  }

  void answer(Time now, const auth::Caller& caller, const wire::FromBox& message) {
    switch (message.body_case()) {
      case wire::FromBox::kDescribe:
        return desk_.describe(now, caller, message.describe());
      case wire::FromBox::kListUnfinished:
        return desk_.list_unfinished(now, caller);
      case wire::FromBox::kRecall:
        return desk_.recall(now, caller, message.recall());
      case wire::FromBox::kSave:
        return desk_.save(now, caller, message.save(),
                          sessions().find(caller.claim.screen_id()) != nullptr);
      case wire::FromBox::kWant:
        if (refuses_for_level(caller, message.want())) return;
        if (message.want().film_damaged()) hear_of_damage(now, caller, message.want());
        return sessions_.want(now, caller, message.want(), accepts(now, message.want()));
      case wire::FromBox::kCheckIn:
        return sessions_.check_in(now, caller, message.check_in());
      case wire::FromBox::kLeave:
        return sessions_.leave(now, caller, message.leave());
      case wire::FromBox::kHarmReport:
        return sessions_.count(now, caller, message.harm_report());
      case wire::FromBox::kFetch:
        return serve(now, caller, message.fetch());
      case wire::FromBox::kEcho:
        return hear_echo(now, caller, message.echo());
      default:
        ++counters_["box_message_malformed"];
    }
  }

  void hear_of_damage(Time now, const auth::Caller& caller, const wire::Want& want) {
    const Session* session = sessions_.table().find(caller, want.session());
    if (session != nullptr && damage_.hear(now, caller.claim.subscriber, sessions_.size())) {
      health_.suspect_holders_of(session->title);
    }
  }

  // A box answers the echoes of a node that it has left too, so an answer is no sign of life.
  void hear_echo(Time now, const auth::Caller& caller, const wire::Echo& echo) {
    if (const Session* session = sessions_.table().find(caller, echo.session())) {
      gauges_.panel().hear(now, session->viewer, echo);
    }
  }

  void serve(Time now, const auth::Caller& caller, const wire::Fetch& fetch) {
    if (asks_for_repair(fetch)) ++feedback_datagrams_;
    if (Session* session = sessions_.table().visit(now, caller, fetch.session())) {
      supply_.serve(now, *session, fetch);
    }
  }

  void send(ServerId server, const sharing::ToServer& message) override {
    upstream_.send(now_, server, message);
  }
  std::vector<ServerId> holders(TitleId title) const override { return directory_.holders(title); }
  void granted(Time /*now*/, ViewerId viewer, std::uint32_t command) override {
    sessions_.granted(now_, viewer, command);
  }
  void refused(Time /*now*/, ViewerId viewer, std::string_view reason) override {
    sessions_.refused(now_, viewer, reason);
  }
  void crowded_out(Time /*now*/, ViewerId viewer) override { sessions_.regrouped(now_, viewer); }
  void regrouped(const transport::Receiver& box, Address /*group*/, bool /*member*/) override {
    sessions_.regrouped(now_, ViewerId{box.id()});
  }

  // A node that reaches no server is unfit, but may be all that a box has left.
  bool accepts(Time now, const wire::Want& want) const {
    if (draining()) return false;
    if (beacon_.serving()) return true;
    const bool last_resort = !want.on_trial() && (want.sent_round() || gauges_.is_alone());
    return last_resort && links_.count_up() == 0 && beacon_.is_warm(now) &&
           has_on_flash(TitleId{want.title()});
  }
  bool lacks_holders(TitleId title) const {
    return links_.count_up() < directory_.servers.size() && !registry_.reaches_a_holder(title);
  }
  bool draining() const { return drain_batch_ > 0; }

  const Directory& directory_;
  wire::Network& network_;
  transport::Counters counters_;
  capacity::Governor governor_;
  RegistryClient registry_;
  StandInClock clock_;
  Upstream upstream_;
  transport::Links links_;
  SynchBuffer buffer_;
  std::optional<flash::Tier> flash_;
  ServerHealth health_;
  DamageReports damage_;
  Fetcher fetcher_;
  Supply supply_;
  Boxes boxes_;  // its doorways outlast the sender, which stops their threads
  transport::Sender sender_;
  sharing::AccessPolicy policy_;
  Reporter reporter_;
  Desk desk_;
  Sessions sessions_;
  Gauges gauges_;
  Beacon beacon_;

  Time now_ = kNever;
  Time beat_at_{};
  std::size_t drain_batch_ = 0;
  Time retire_at_ = kNever;
  std::uint64_t feedback_datagrams_ = 0;
};

AccessNode::AccessNode(const Config& config, const Directory& directory, wire::Network& network,
                       store::SessionStore& store)
    : state_(std::make_unique<State>(config, directory, network, store)) {}

AccessNode::~AccessNode() = default;

void AccessNode::receive(Time now, Address from, ByteView datagram) {
  state_->receive(now, from, datagram);
}
void AccessNode::receive_packets(Time now, Address from, const wire::Packets& packets) {
  state_->receive(now, from, packets);
}
void AccessNode::overwhelmed(Time /*now*/) { state_->overwhelmed(); }

void AccessNode::note_strain(Time now, const Strain& strain) {
  state_->gauges().note_strain(now, strain);
}
void AccessNode::advance(Time now) { state_->advance(now); }
Time AccessNode::deadline() const { return state_->deadline(); }
void AccessNode::drain(Time /*now*/) { state_->drain(); }
void AccessNode::drop_previous_billing_key(Time now) {
  state_->boxes().drop_previous_billing_key(now);
}
void AccessNode::undrain() { state_->undrain(); }
void AccessNode::set_budget(Rate streams) { state_->gauges().set_budget(streams); }
void AccessNode::follow(Time now, const flash::Ranking& ranking) { state_->follow(now, ranking); }
flash::Viewings AccessNode::take_viewings() { return state_->flash()->stock().take_viewings(); }
bool AccessNode::has_on_flash(TitleId title) const { return state_->has_on_flash(title); }
std::vector<flash::TrackId> AccessNode::flash_contents() const {
  if (!state_->flash()) return {};
  const auto tracks = std::views::keys(state_->flash()->stock().held());
  return {tracks.begin(), tracks.end()};
}
bool AccessNode::hears(ServerId server) const { return state_->links().is_up(raw(server)); }
bool AccessNode::hears(AccessId peer, Time now) const { return state_->policy().hears(peer, now); }
Findings AccessNode::findings() const { return state_->gauges().findings(); }
Status AccessNode::status(Time now) const { return state_->status(now); }
ByteCount AccessNode::buffered() const { return state_->buffer().held(); }
std::vector<Seconds> AccessNode::take_merge_times() { return state_->policy().take_merge_times(); }

std::vector<ScreenId> AccessNode::screens() const { return state_->sessions().screens(); }

std::vector<SessionView> AccessNode::sessions_of(SubscriberId subscriber, Time now) const {
  std::vector<SessionView> views;
  for (const Session* session : state_->sessions().all_of(subscriber)) {
    if (const auto view = state_->view_of(session, now)) views.push_back(*view);
  }
  return views;
}

std::vector<std::pair<TitleId, std::size_t>> AccessNode::top_titles(std::size_t count) const {
  std::map<TitleId, std::size_t> counts;
  for (const auto& [asset, viewers] : state_->sessions().count_by_title()) {
    counts[state_->directory().edition_of(asset)] += viewers;
  }
  std::vector<std::pair<TitleId, std::size_t>> top(counts.begin(), counts.end());
  std::ranges::stable_sort(top, std::greater{}, [](const auto& title) { return title.second; });
  top.resize(std::min(top.size(), count));
  return top;
}

TitleView AccessNode::view_of(TitleId title, Time now) const {
  TitleView view{
      state_->policy().rings(title, Track::kPlay, now), {}, state_->open_grants().of(title)};
  for (const ViewerId viewer : state_->policy().viewers_of(title)) {
    if (const auto session = state_->view_of(state_->sessions().find(viewer), now)) {
      view.sessions.push_back(*session);
    }
  }
  return view;
}

}  // namespace kvod::access
