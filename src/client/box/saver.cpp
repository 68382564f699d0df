#include "client/box/saver.h"

#include <algorithm>
#include <array>

#include "base/core/backoff.h"

namespace kvod::box {
namespace {

using namespace std::chrono_literals;

// Waits double. The first is also longer by the time that the last answer took.
constexpr Duration kFirstWait = 100ms;
constexpr Duration kLongestWait = 2s;
constexpr Duration kLongestUrgentWait =
    800ms;  // a viewer awaits the answer, or the box is to go off
constexpr Duration kLongestAnswerTime = 1s;
constexpr int kTriesThroughOwnNode = 2;
// While the store is slow, a node keeps only its own viewers' saves. So these repeats go there too,
// lest two lost packets leave a save to peers that shed it.
constexpr std::array kRepeatsWithACopy{3, 4};
constexpr Duration kSlowLineAfter = 500ms;
constexpr Duration kFirstPicture = 1s;
constexpr Duration kLinger = 5s;
// Enough to remove every bookmark that a film may have and set as many, and for some places.
constexpr std::size_t kMaxPending = 2 * kMaxBookmarks + 8;
// Further changes of bookmarks wait their turn, or their repeats would use up the box's allowance.
constexpr std::size_t kEditsAtOnce = 32;

std::int64_t box_ms(Time now) { return now.time_since_epoch() / 1ms; }

// Empty if it counts as saved.
std::string_view why_not_saved(wire::Saved::Outcome outcome) {
  switch (outcome) {
    case wire::Saved::COMMITTED:
    case wire::Saved::OVERTAKEN:
      return "";
    case wire::Saved::TOO_MANY_BOOKMARKS:
      return "too many bookmarks";
    case wire::Saved::NOT_KEPT:
      return "a later viewing's place is kept, until you press something";
    case wire::Saved::TOO_LATE:
      return "the bookmarks have changed too much since";
    default:
      return "the cluster has ended this session";
  }
}

}  // namespace

bool Saver::Pending::speaks_for(const Pending& earlier) const {
  if (earlier.sequence >= sequence) return false;
  if (kind != SaveKind::kPosition) {
    return earlier.kind != SaveKind::kPosition &&
           earlier.reached.place.frame == reached.place.frame;
  }
  // The store keeps estimates and unattended play beside the places that count for more.
  const bool as_sure = id != 0 && (reached.is_attended() || !earlier.reached.is_attended()) &&
                       (!reached.place.is_estimate() || earlier.reached.place.is_estimate());
  return earlier.kind == SaveKind::kPosition && (earlier.id == 0 || as_sure);
}

Saver::Saver(StoreClock clock, std::uint64_t session, std::int64_t began_ms, TitleId title,
             std::uint64_t last_id, Uplink& uplink, Observer& observer)
    : session_(session),
      began_ms_(began_ms),
      title_(title),
      uplink_(uplink),
      observer_(observer),
      clock_(std::move(clock)),
      random_(session),
      ids_(last_id) {}

// The first picture's save says as much, so the store is mostly spared this one.
void Saver::note_admission(Time now) {
  add(now, std::nullopt, SaveKind::kPosition);
  saves_.back().attempts = {now + kFirstPicture, now + kFirstPicture};
}

void Saver::close(Time now, std::optional<Reached> reached, wire::Ending ending) {
  ending_ = std::move(ending);
  if (reached && !reached->is_attended() && !ending_.viewer_left()) closed_unattended_ = reached;
  add(now, reached, SaveKind::kPosition);
  closing_sequence_ = sequence_;
  wind_up(now);
}

// An unattended place counts for more once its viewer has left it, so it is saved again.
void Saver::viewer_left(Time now, CloseReason reason) {
  if (reason != CloseReason::kQuit && !closed_unattended_) return;
  ending_.set_keeps_grant(reason != CloseReason::kQuit);
  ending_.set_viewer_left(true);
  add(now, std::exchange(closed_unattended_, std::nullopt), SaveKind::kPosition);
  give_up_at_ = now + kLinger;
}

void Saver::wind_up(Time now) {
  recalling_.reset();
  give_up_at_ = std::min(give_up_at_, now + kLinger);
}

void Saver::add(Time now, std::optional<Reached> reached, SaveKind kind) {
  const Pending save{
      ++sequence_, reached ? ++ids_ : 0, reached.value_or(Reached{{}, now, now}), kind, {now, now}};
  if (saves_.size() == kMaxPending) {
    auto oldest = std::ranges::find_if(
        saves_, [&](const Pending& one) { return save.speaks_for(one) || one.is_spoken_for; });
    if (oldest == saves_.end()) oldest = saves_.begin();
    tell(now, *oldest, "too many saves are waiting for the store");
    saves_.erase(oldest);
  }
  saves_.push_back(save);
  mark_those_spoken_for();
  if (reached) observer_.saving(now, save.id, reached->place.resume_frame(), kind);
}

bool Saver::has_chosen_place_waiting() const {
  return std::ranges::any_of(saves_, [](const Pending& save) {
    return save.kind == SaveKind::kPosition && save.id != 0 && save.reached.is_attended();
  });
}

void Saver::mark_those_spoken_for() {
  for (Pending& save : saves_) {
    save.is_spoken_for = std::any_of(saves_.rbegin(), saves_.rend(),
                                     [&](const Pending& later) { return later.speaks_for(save); });
  }
}

// Those that are spoken for are not sent, so they keep no other waiting.
bool Saver::has_its_turn(const Pending& save) const {
  if (save.is_spoken_for) return false;
  if (save.kind == SaveKind::kPosition) return true;
  std::size_t ahead = 0;
  for (const Pending* each = saves_.data(); each != &save && ahead < kEditsAtOnce; ++each) {
    ahead += each->is_spoken_for ? 0 : 1;
  }
  return ahead < kEditsAtOnce;
}

void Saver::receive(Time now, Address from, const wire::Saved& saved) {
  const auto found = std::ranges::find(saves_, saved.sequence(), &Pending::sequence);
  if (found == saves_.end() || saved.session() != session_) return;
  const Time sent(
      std::chrono::milliseconds(std::clamp<std::int64_t>(saved.box_ms(), 0, box_ms(now))));
  if (saved.outcome() == wire::Saved::OUT_OF_DATE) {
    clock_.correct(now, sent, saved.date_ms());
    if (!std::exchange(found->attempts.corrected, true)) send(now, *found, from);
    return;
  }
  if (saved.outcome() == wire::Saved::FENCED || saved.outcome() == wire::Saved::OVERTAKEN) {
    ++fenced_;
  }
  answer_time_ = std::min(now - sent, kLongestAnswerTime);
  settle(now, *found, why_not_saved(saved.outcome()));
}

bool Saver::receive(Time now, const wire::Recalled& answer) {
  if (!std::exchange(recalling_, std::nullopt)) return false;
  if (answer.refusal_code() != wire::NOT_REFUSED) return true;
  Recalled recalled{.evidence = evidence_numbered(answer.evidence()),
                    .bookmarks = {answer.bookmarks().begin(), answer.bookmarks().end()}};
  if (answer.has_frame()) recalled.frame = answer.frame();
  for (const wire::Recalled::Other& other : answer.others()) {
    recalled.others.push_back(
        {static_cast<std::uint8_t>(other.screen()),
         {other.frame(), other.finished(), evidence_numbered(other.evidence())},
         std::chrono::sys_seconds(std::chrono::seconds(other.reached_at()))});
  }
  observer_.recalled(now, recalled);
  return true;
}

// What a refused save spoke for is sent again.
void Saver::settle(Time now, Pending answered, std::string_view why_not) {
  if (why_not.empty() && answered.id != 0 && answered.kind == SaveKind::kPosition) {
    clock_.pin(answered.reached.at);
  }
  std::erase_if(saves_, [&](const Pending& save) {
    const bool covered =
        save.sequence == answered.sequence || (why_not.empty() && answered.speaks_for(save));
    if (covered) tell(now, save, why_not);
    return covered;
  });
  mark_those_spoken_for();
}

void Saver::tell(Time now, const Pending& save, std::string_view why_not) {
  if (save.id == 0) return;
  why_not.empty() ? observer_.saved(now, save.id) : observer_.not_saved(now, save.id, why_not);
}

// An outage of the store is not made worse by repeats: they thin out as it goes on.
Address Saver::attempt(Time now, Attempts& attempts, Duration longest_wait, Address first,
                       std::span<const Node> nodes) {
  const int repeats = attempts.made++;
  const Backoff backoff{kFirstWait, longest_wait};
  attempts.next = now + backoff.beyond(repeats == 0 ? answer_time_ : 0s).wait(repeats, random_);
  attempts.corrected = false;
  if (repeats < kTriesThroughOwnNode) return first;
  // Each round ends with the box's own node. Starting at the session's own place among the peers
  // spreads a node's boxes over them.
  std::vector<Address> peers;
  for (const Node& node : nodes) {
    if (node.address != first) peers.push_back(node.address);
  }
  const std::size_t turn = (repeats - kTriesThroughOwnNode) % (peers.size() + 1);
  return turn == peers.size() ? first : peers[(session_ / 2 + turn) % peers.size()];
}

void Saver::advance(Time now, Address first, std::span<const Node> nodes) {
  // Tries through a node that the box has left say nothing of the store.
  if (std::exchange(own_node_, first) != first) {
    for (Pending& save : saves_) {
      if (save.attempts.made > 0) save.attempts = {.began = save.attempts.began, .next = now};
    }
  }
  if (now >= give_up_at_) {
    for (const Pending& save : std::exchange(saves_, {})) {
      tell(now, save, "the store did not answer");
    }
  }
  if (recalling_ && now >= recalling_->attempts.next) {
    wire::FromBox message;
    message.mutable_recall()->set_session(session_);
    message.mutable_recall()->set_title(raw(title_));
    message.mutable_recall()->set_own_place(recalling_->own_place);
    uplink_.send(attempt(now, recalling_->attempts, kLongestUrgentWait, first, nodes), message);
  }
  const Duration longest_wait = give_up_at_ == kNever ? kLongestWait : kLongestUrgentWait;
  for (Pending& save : saves_) {
    if (now < save.attempts.next || !has_its_turn(save)) continue;
    const bool has_copy = std::ranges::count(kRepeatsWithACopy, save.attempts.made) > 0;
    const Address node = attempt(now, save.attempts, longest_wait, first, nodes);
    send(now, save, node);
    if (has_copy && node != first) send(now, save, first);
  }
}

void Saver::send(Time now, const Pending& save, Address node) {
  wire::FromBox message;
  wire::Save& body = *message.mutable_save();
  body.set_session(session_);
  body.set_began_ms(began_ms_);
  body.set_title(raw(title_));
  body.set_ticket(ticket_);
  body.set_sequence(save.sequence);
  const auto& [place, at, touched, attendance] = save.reached;
  if (save.id != 0) body.set_frame(place.frame);
  body.set_finished(place.finished);
  body.set_evidence(static_cast<std::uint32_t>(place.evidence));
  body.set_unattended(attendance != Attendance::kAttended);
  body.set_key_came_late(attendance == Attendance::kAskedEarlier);
  body.set_date_ms(clock_.date_of_act(at));
  body.set_touched_ms(clock_.date_of_act(touched));
  // The first try allows nothing for the way, so a line that is quick again corrects the clock.
  const bool slow = now - save.attempts.began >= kSlowLineAfter;
  body.set_sent_ms(slow ? clock_.date_of_arrival(now) : clock_.date_of(now));
  body.set_box_ms(box_ms(now));
  body.set_bookmark(save.kind != SaveKind::kPosition);
  body.set_removes(save.kind == SaveKind::kBookmarkRemoval);
  body.set_closing(closing_sequence_ != 0 && save.sequence >= closing_sequence_);
  if (body.closing()) *body.mutable_ending() = ending_;
  uplink_.send(node, message);
}

Time Saver::deadline() const {
  Time next = saves_.empty() ? kNever : give_up_at_;
  if (recalling_) next = std::min(next, recalling_->attempts.next);
  for (const Pending& save : saves_) {
    if (save.attempts.next < next && has_its_turn(save)) next = save.attempts.next;
  }
  return next;
}

}  // namespace kvod::box
