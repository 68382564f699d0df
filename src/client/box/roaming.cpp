#include "client/box/roaming.h"

#include <algorithm>

#include "base/core/backoff.h"

namespace kvod::box {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCalm = 10s;  // with no trouble for so long, the past is forgiven
// Each flight costs a server another start, which does not help if the servers are at fault.
// It needs no jitter, since each box flees at a time that its own film sets.
constexpr Backoff kAfterFlight{500ms, 16s};

constexpr Duration kTimeToGrant = 2s;
// A peer that cannot book a starving box soon is short of servers too. A place in its queue would
// only have two nodes ask them for the same film.
constexpr Duration kTimeToRescue = 400ms;
constexpr Duration kTimeForFilm = 1200ms;
constexpr Duration kSampleEvery = 250ms;
constexpr Duration kPromptAnswer = 100ms;
constexpr Duration kTimeToAnswer = 600ms;  // two round trips of the longest line
constexpr Duration kTimeToBeHeard = 70ms;  // a beacon, or the answer to a Want
constexpr Duration kTimeToResume = 600ms;  // for a stream's next block

constexpr Duration kSteadyBeacon = 700ms;
// A node that keeps leaving the box to be rescued has not recovered, whatever it sends.
constexpr Duration kRelapse = 3s;
constexpr int kMostRescues = 2;
constexpr int kFlapping = 4;  // breaks in a beacon, which no burst of loss explains

constexpr double kProof = 0.8;       // of a block
constexpr double kSoundLoss = 0.15;  // over all that lines are promised
constexpr double kSameLoss = 0.05;   // the noise in a measure of loss

// Enough film to judge a node by, and not just the first packets of blocks.
bool is_proof(const Reception& film) { return film.blocks() >= kProof && film.best_share() > 0.5; }

}  // namespace

Roaming::Roaming(Time now, const Hub& hub, Node first, std::uint64_t session, Uplink& uplink,
                 std::function<wire::Want()> make_want)
    : hub_(hub),
      session_(session),
      uplink_(uplink),
      make_want_(std::move(make_want)),
      jitter_(session, 1),
      current_(std::make_unique<Attachment>(now, first, command_, uplink, jitter_)),
      beacons_(uplink.network()),
      home_(now, session),
      peers_(session) {
  listen_to_beacons();
}

void Roaming::demand(Time now, std::uint32_t command) {
  command_ = command;
  current_->demand(now, command);
  if (trial_) trial_->candidate->demand(now, command);
}

void Roaming::say_goodbye(Goodbye why) {
  current_->say_goodbye(session_, why);
  if (trial_) trial_->candidate->say_goodbye(session_);
}

bool Roaming::receive(Time now, Address from, const wire::Packets& packets) {
  Attachment* sender = attachment_at(from);
  if (sender == nullptr) return false;
  sender->receive(now, packets);
  if (sender == current_.get() || !is_proof(sender->reception())) return false;
  if (trial_->proven_at == kNever) {
    trial_->proven_at = now;
    trial_->own_blocks = current_->reception().blocks();
  }
  return judge(now) != Verdict::kWait;
}

bool Roaming::receive(Time now, Address from, const wire::Beacon& beacon) {
  const AccessId id{beacon.node()};
  const bool away = !is_home(current_->node());
  if (away && from == hub_.home()->address && id == hub_.home()->id) {
    has_heard_beacon_ = true;
    home_.receive(now, beacon);
  }
  const bool testifies = witness_ && from == witness_->address && id == witness_->id &&
                         std::ranges::count(beacon.lost(), raw(current_->node().id)) > 0;
  if (testifies) current_->note_lost(now);
  Attachment* sender = attachment_at(from);
  if (sender == nullptr || id != sender->node().id) return testifies;
  has_heard_beacon_ = true;
  sender->receive(now, beacon);
  return !beacon.serving() || trial_ || beacon_is_poor(now) || (away && home_.due(now, true));
}

bool Roaming::receive(Time now, Address from, const wire::Status& status) {
  Attachment* sender = attachment_at(from);
  if (sender == nullptr) return false;
  sender->receive(now, status);
  if (sender == current_.get()) {
    if (status.full()) peers_.hurry();
    return true;
  }
  if (sender->answered_at() == now && current_->failed()) current_->ask_now();
  if (sender->granted() && trial_->granted_at == kNever) {
    trial_->granted_at = now;
    trial_->sample_at = now + kSampleEvery;
  }
  Verdict verdict = judge(now);
  if (!status.refusal().empty()) {
    // Only a newcomer is refused outside a homecoming, and that answer is final.
    verdict = is_newcomer() ? Verdict::kMove : Verdict::kStay;
  }
  conclude(now, verdict);
  return verdict == Verdict::kMove;
}

// If two nodes have sent parts of it, either may be at fault.
void Roaming::note_damage(Time now, Piece piece) {
  if (now < line_damaged_at_ + kCalm) {
    line_damaged_at_ = now;
    return;
  }
  if (!trial_ || !trial_->candidate->reception().has_brought(piece)) {
    current_->blame_for(piece);
  } else if (!current_->reception().has_brought(piece)) {
    trial_->candidate->blame_for(piece);
  }
  if (!current_->reception().keeps_spoiling()) return;
  if (now >= left_damage_at_ + kCalm) return current_->ask_now();
  // The damage has followed the box from another node, so it is the line's, and no move will help.
  line_damaged_at_ = now;
  current_->forget_loss();
}

void Roaming::advance(Time now, Condition condition) {
  condition_ = condition;
  current_->notice_hold_up(now);
  current_->set_pressed(condition.pressed);
  const bool troubled = condition.starving || condition.nearly_dry || beacon_is_poor(now);
  if (troubled && std::exchange(troubled_at_, now) + kCalm < now) flights_ = choices_ = 0;
  if (!current_->failed()) rebuffs_ = Rebuffs::kNone;
  // Tries that failed while an unfit node still fed the box must not delay it now.
  if (is_stranded()) peers_.hurry();
  if (hub_.digest() != hub_heeded_) listen_to_beacons();
  call_witness(now);

  if (trial_) conclude(now, judge(now));
  if (const Cause why = cause(now); !trial_ && why != Cause::kNone && peers_.may_try(now)) {
    begin_trial(now, why);
  }
  send_want(now, *current_);
  if (!trial_) return;
  send_want(now, *trial_->candidate);
  if (now >= trial_->sample_at) ask_for_sample(now);
}

// A box stays with an unfit node only if no peer is better. Otherwise it must try them all to know.
bool Roaming::is_stranded() const {
  const bool none_is_fit =
      !current_->is_serving() || (has_met(Rebuffs::kUnfitness) && peers_.has_gone_round());
  return current_->is_silent() && none_is_fit;
}

Time Roaming::deadline() const {
  const bool may_call_witness = !is_quiet_ && current_->standby();
  const Time own = std::min(current_->want_due(), may_call_witness ? current_->quiet_at() : kNever);
  if (!trial_) return own;
  return std::min({own, trial_->candidate->want_due(), trial_->sample_at});
}

// A box that listens to a second node needs to know whose beacons they are.
Time Roaming::deadline_amid_beacons() const {
  const bool hears_one_node = !trial_ && !is_quiet_ && is_home(current_->node());
  return hears_one_node ? current_->repeat_due() : deadline();
}

const Attachment& Roaming::source() const {
  const bool fleeing = trial_ && !is_by_choice(trial_->cause) && trial_->proven_at != kNever;
  return fleeing ? *trial_->candidate : *current_;
}

Roaming::Cause Roaming::cause(Time now) const {
  const auto is_current = [this](const Node& node) {
    return node.address == current_->node().address;
  };
  if (std::ranges::all_of(hub_.nodes(), is_current)) return Cause::kNone;
  if (current_->is_excused(now)) return Cause::kNone;
  if (current_->failed()) return Cause::kFailure;
  if (current_->sends_away() || current_->knows_fewer_than(condition_.frames_needed)) {
    return Cause::kSentAway;
  }
  // A move costs two nodes a start, so it is made only towards spare time.
  if (current_->peers_busy() && current_->busy()) return Cause::kNone;
  if (current_->full()) return Cause::kSentAway;
  // A peer would ask the same swamped servers, for a second start of the same film.
  if (current_->peers_busy() && !is_link_at_fault(now)) return Cause::kNone;
  // A box that has only just started has no time to find out whether its node will recover.
  // Nor does it wait to starve behind a link that its node has found narrow.
  const bool at_risk = (condition_.nearly_dry && current_->falters(now)) ||
                       (condition_.pressed && current_->link_narrow());
  const bool is_ill_fed = condition_.starving || current_->reception().keeps_spoiling();
  if ((is_ill_fed || at_risk) && now >= may_flee_at_) return Cause::kStarved;
  if (!condition_.settled) return Cause::kNone;
  if (beacon_is_poor(now) && now >= may_choose_at_) return Cause::kPoorBeacon;
  const bool homesick = !is_home(current_->node()) && home_.due(now, current_->hears_multicast());
  return homesick ? Cause::kHome : Cause::kNone;
}

// Listening costs no node anything, so a box may begin long before it would ask.
void Roaming::call_witness(Time now) {
  const bool is_quiet = now >= current_->quiet_at();
  if (std::exchange(is_quiet_, is_quiet) == is_quiet) return;
  const auto standby = std::ranges::find(hub_.nodes(), current_->standby(), &Node::id);
  witness_ = is_quiet && standby != hub_.nodes().end() ? std::optional(*standby) : std::nullopt;
  listen_to_beacons();
}

// Its node's multicast has stopped, or its link flaps. Film may still come, but will not for long.
bool Roaming::beacon_is_poor(Time now) const {
  return (has_heard_beacon_ && current_->misses_beacon()) ||
         current_->beacons().breaks(now) >= kFlapping;
}

bool Roaming::is_link_at_fault(Time now) const {
  return beacon_is_poor(now) || current_->link_narrow() ||
         current_->reception().loss() > 2 * kSameLoss;
}

void Roaming::begin_trial(Time now, Cause cause) {
  const Node node = cause == Cause::kHome ? *hub_.home() : next_peer(now);
  const bool hears_multicast = has_heard_beacon_ || current_->hears_multicast();
  trial_ = {std::make_unique<Attachment>(now, node, command_, uplink_, jitter_, hears_multicast),
            cause, now};
  if (cause == Cause::kHome) trial_->candidate->poll_for_want_of_beacons();
  if (cause == Cause::kFailure) trial_->candidate->ask_as_an_orphan();
  if (cause == Cause::kFailure && condition_.settled && !condition_.nearly_dry) {
    trial_->candidate->ask_as_one_of_a_crowd();
  }
  listen_to_beacons();
}

Node Roaming::next_peer(Time now) {
  std::vector<Node> peers = hub_.nodes();
  std::erase_if(peers, [&](const Node& peer) { return peer.address == current_->node().address; });
  PeerRounds::Preference preference{.first = current_->standby(), .spread = current_->busy()};
  if (hub_.home() != nullptr && !home_.heard(now)) preference.last = hub_.home()->id;
  return peers_.next(now, peers, preference);
}

Roaming::Verdict Roaming::judge(Time now) const {
  const Attachment& candidate = *trial_->candidate;
  if (candidate.is_silent() || candidate.sends_away()) return Verdict::kStay;
  if (!candidate.is_serving()) {
    // One that reaches no server may have the film on flash, and is then better than a dead node.
    if (!is_stranded()) return Verdict::kStay;
    if (candidate.granted()) return Verdict::kMove;
    // On a long line its beacon comes well before its answer.
    const Time answered = std::min(candidate.answered_at(), trial_->began + kTimeToAnswer);
    return now < answered + kPromptAnswer ? Verdict::kWait : Verdict::kStay;
  }
  const Cause why = cause(now);
  if (why != Cause::kFailure && candidate.knows_fewer_than(condition_.frames_needed)) {
    return Verdict::kStay;
  }
  if (is_by_choice(trial_->cause)) {
    // A box that comes to be in need asks again, as one who has to be taken.
    if (!condition_.settled || !is_by_choice(why) || candidate.full()) return Verdict::kStay;
  } else if (why == Cause::kFailure && now >= line_proven_at()) {
    // A place in a full node's queue is better than a dead node, though not than a slow one.
    return Verdict::kMove;
  } else if (candidate.full() && why != Cause::kFailure) {
    return Verdict::kStay;
  }
  // A newcomer that has been turned away has no place to give up, and needs one node's verdict.
  const bool placeless = why == Cause::kSentAway && !current_->keeps_session();
  if (placeless && candidate.keeps_session() && is_newcomer()) return Verdict::kMove;
  if (!candidate.granted()) {
    const bool cured = !is_by_choice(trial_->cause) && is_by_choice(why) && current_->granted();
    const bool no_rescue = trial_->cause == Cause::kStarved && current_->granted() &&
                           !is_link_at_fault(now) && now - kTimeToRescue >= candidate.answered_at();
    // One that has granted an earlier command may be what feeds the box, and so has cured it.
    const bool needless = trial_->granted_at == kNever && (cured || no_rescue);
    const bool over = needless || now >= trial_->began + kTimeToGrant;
    return over ? Verdict::kStay : Verdict::kWait;
  }
  if (now < line_proven_at() && why != Cause::kSentAway) return Verdict::kWait;
  if (why == Cause::kSentAway || !current_->granted()) return Verdict::kMove;
  return judge_film(now);
}

Roaming::Verdict Roaming::judge_film(Time now) const {
  const Reception& theirs = trial_->candidate->reception();
  const Reception& ours = current_->reception();
  if (trial_->proven_at != kNever) {
    const Duration steady = trial_->candidate->beacons().steady_for(now);
    const bool sound = theirs.loses_under(kSoundLoss);
    const bool is_wider = current_->link_narrow() && !trial_->candidate->link_narrow();
    if (is_by_choice(trial_->cause)) {
      const bool gains =
          trial_->cause == Cause::kHome
              ? home_.heard(now) || trial_->candidate->answers().steady_for(now) >= kSteadyBeacon
              : steady >= kSteadyBeacon && beacon_is_poor(now);
      if (gains && (sound || theirs.loss() <= ours.loss() + kSameLoss)) return Verdict::kMove;
    } else if (sound && (is_wider || ours.loss() > theirs.loss() + 2 * kSameLoss)) {
      return Verdict::kMove;
    } else {
      // The line or a server may only just have come back. The candidate feeds the box meanwhile.
      const double own_blocks = ours.blocks() - trial_->own_blocks;
      const bool relapses = rescues_ >= kMostRescues && trial_->began < rescued_at_ + kRelapse;
      const bool resumed = own_blocks >= kProof && current_->beacons().breaks(now) < 2 && !relapses;
      if (resumed && !condition_.starving) return Verdict::kStay;
      if (now < trial_->proven_at + kTimeToResume) return Verdict::kWait;
      const bool reliable = sound || (relapses && has_fed(*trial_));
      const bool better = own_blocks == 0 ||
                          (reliable && !resumed && trial_->candidate->beacons().breaks(now) <= 2);
      return better ? Verdict::kMove : Verdict::kStay;
    }
  }
  return now - kTimeForFilm >= trial_->granted_at ? Verdict::kStay : Verdict::kWait;
}

// If nobody could be heard for a while, the first answer may only mean that the line is back.
Time Roaming::line_proven_at() const {
  const Time answered = trial_->candidate->answered_at();
  if (answered == kNever) return kNever;
  const bool in_doubt = has_met(Rebuffs::kSilence) || answered > trial_->began + kPromptAnswer;
  return in_doubt && !current_->is_lost() ? answered + kTimeToBeHeard : answered;
}

void Roaming::conclude(Time now, Verdict verdict) {
  if (verdict == Verdict::kWait) return;
  Trial trial = *std::exchange(trial_, std::nullopt);
  if (trial.cause == Cause::kStarved) space_flights(now, trial, verdict);
  if (trial.cause == Cause::kPoorBeacon) {
    may_choose_at_ = now + kAfterFlight.ceiling(++choices_);
    // If a second node's film comes and its beacon does not, it is the box that hears none.
    if (trial.proven_at != kNever) has_heard_beacon_ = trial.candidate->beacons().ever_heard();
  }
  note_standing(now, trial, verdict);
  if (verdict == Verdict::kMove) {
    if (is_home(current_->node())) home_.left(now);
    if (is_home(trial.candidate->node())) home_.returned(now);
    if (current_->reception().keeps_spoiling()) left_damage_at_ = now;
    std::swap(current_, trial.candidate);
    current_->stop_polling();
  } else if (trial.cause == Cause::kHome) {
    home_.not_taken_back(now);
  }
  rebuffs_ = verdict == Verdict::kStay ? rebuffs_after(*trial.candidate) : Rebuffs::kNone;
  const bool outdone = trial.cause == Cause::kStarved && trial.proven_at != kNever;
  trial.candidate->say_goodbye(
      session_, verdict == Verdict::kMove && outdone ? Goodbye::kFled : Goodbye::kLeft);
  listen_to_beacons();
}

Roaming::Rebuffs Roaming::rebuffs_after(const Attachment& candidate) const {
  const bool silence =
      current_->failed() && (has_met(Rebuffs::kSilence) || candidate.answered_at() == kNever);
  // An unfit node's answer can come before its beacon, and some boxes hear no beacon.
  if (has_met(Rebuffs::kUnfitness) || candidate.sends_away() || !candidate.is_serving()) {
    return silence ? Rebuffs::kBoth : Rebuffs::kUnfitness;
  }
  return silence ? Rebuffs::kSilence : Rebuffs::kNone;
}

void Roaming::note_standing(Time now, const Trial& trial, Verdict verdict) {
  const bool filmless = trial.proven_at == kNever && now - kTimeForFilm >= trial.granted_at;
  if (verdict == Verdict::kMove) {
    const bool fled = trial.cause != Cause::kHome && trial.cause != Cause::kSentAway;
    if (fled) peers_.distrust(now, current_->node().id);
  } else if (trial.candidate->failed() || filmless) {
    peers_.distrust(now, trial.candidate->node().id);
  }
  if (verdict == Verdict::kStay && peers_.has_gone_round()) sent_round_ = true;
  if (has_fed(trial)) peers_.start_afresh();
}

// A thin film brings too few packets in one trial to be sure of their loss, and this need not be.
bool Roaming::has_fed(const Trial& trial) {
  return trial.proven_at != kNever && trial.candidate->reception().loss() < kSoundLoss;
}

// A flight that cost the servers nothing, or that fed the box well, is no reason to wait longer.
void Roaming::space_flights(Time now, const Trial& trial, Verdict verdict) {
  const Attachment& candidate = *trial.candidate;
  if (candidate.answered_at() == kNever || candidate.full() || candidate.sends_away()) return;
  if (has_fed(trial) && verdict == Verdict::kStay) {
    rescues_ = trial.began < rescued_at_ + kRelapse ? rescues_ + 1 : 1;
    rescued_at_ = now;
    may_flee_at_ = now + kAfterFlight.first;
  } else {
    may_flee_at_ = now + kAfterFlight.ceiling(++flights_) - kAfterFlight.first;
  }
}

void Roaming::ask_for_sample(Time now) {
  trial_->sample_at = now + kSampleEvery;
  if (now < trial_->candidate->reception().last_at() + kSampleEvery) return;
  wire::FromBox message;
  message.mutable_fetch()->set_session(session_);
  wire::Hole& hole = *message.mutable_fetch()->add_holes();
  hole.set_scan(condition_.sample.track == wire::Track::kScan);
  hole.set_block(condition_.sample.index);
  uplink_.send(trial_->candidate->node().address, message);
}

void Roaming::send_want(Time now, Attachment& attachment) {
  attachment.ask_seldom(condition_.dark && !current_->hears_multicast());
  if (now < attachment.want_due()) return;
  wire::Want want = make_want_();
  want.set_homecoming(&attachment != current_.get() && is_by_choice(trial_->cause));
  want.set_on_trial(&attachment != current_.get() && !is_stranded());
  want.set_starved(want.on_trial() && trial_->cause == Cause::kStarved && current_->busy() &&
                   !current_->failed());
  want.set_sent_round(sent_round_ && !attachment.keeps_session());
  want.set_away(!is_home(attachment.node()));
  if (want.away() && hub_.home() != nullptr) want.set_home(raw(hub_.home()->id));
  want.set_hub_seen(hub_.digest());
  if (&attachment != current_.get()) want.clear_harm();  // or two nodes would count it
  attachment.send(now, std::move(want));
}

Attachment* Roaming::attachment_at(Address node) const {
  if (node == current_->node().address) return current_.get();
  return trial_ && node == trial_->candidate->node().address ? trial_->candidate.get() : nullptr;
}

bool Roaming::is_home(const Node& node) const {
  const Node* home = hub_.home();
  return home == nullptr || node.address == home->address;
}

void Roaming::listen_to_beacons() {
  hub_heeded_ = hub_.digest();
  Memberships::Sources beacons;
  const auto listen = [&](const Node& node) { beacons.emplace(node.beacon, node.address); };
  listen(current_->node());
  if (trial_) listen(trial_->candidate->node());
  if (witness_) listen(*witness_);
  if (hub_.home() != nullptr) listen(*hub_.home());
  beacons_.change_to(std::move(beacons));
}

}  // namespace kvod::box
