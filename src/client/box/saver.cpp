#include "client/box/saver.h"

#include <algorithm>

namespace kvod::box {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRepeat = 100ms;
constexpr Duration kSlowRepeat = 2s;
constexpr Duration kNextNode = 500ms;
constexpr Duration kFirstPicture = 1s;
constexpr Duration kLinger = 5s;
constexpr std::size_t kMaxPending = 64;

std::int64_t box_ms(Time now) { return now.time_since_epoch() / 1ms; }

// Empty if it counts as saved.
std::string_view why_not_saved(wire::Saved::Outcome outcome, const Place& place) {
  switch (outcome) {
    case wire::Saved::COMMITTED:
      return "";
    case wire::Saved::OVERTAKEN:
      return place.backdated ? "another screen's place is kept, until you press something" : "";
    case wire::Saved::TOO_MANY_BOOKMARKS:
      return "too many bookmarks";
    case wire::Saved::NOT_FURTHER:
      return "the place from before is kept";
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
    return earlier.kind != SaveKind::kPosition && earlier.place.frame == place.frame;
  }
  const bool as_sure = id != 0 && (!place.keeps_later || earlier.place.keeps_later) &&
                       (!place.keeps_any || earlier.place.keeps_any);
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
      ids_(last_id) {}

// The first picture's save says as much, so the store is mostly spared this one.
void Saver::note_admission(Time now) {
  add(now, std::nullopt, SaveKind::kPosition);
  saves_.back().attempts = {now + kFirstPicture, now + kFirstPicture};
}

void Saver::save(Time now, Place place, SaveKind kind) { add(now, place, kind); }

void Saver::close(Time now, std::optional<Place> place, wire::Ending ending) {
  ending_ = std::move(ending);
  add(now, place, SaveKind::kPosition);
  closing_sequence_ = sequence_;
  wind_up(now);
}

void Saver::wind_up(Time now) {
  recalling_.reset();
  give_up_at_ = std::min(give_up_at_, now + kLinger);
}

void Saver::add(Time now, std::optional<Place> place, SaveKind kind) {
  Pending save{++sequence_, place ? ++ids_ : 0, place.value_or(Place{}), kind, {now, now}};
  save.place.at = save.place.at.value_or(now);
  if (saves_.size() == kMaxPending) {
    auto oldest = std::ranges::find_if(
        saves_, [&](const Pending& one) { return save.speaks_for(one) || is_spoken_for(one); });
    if (oldest == saves_.end()) oldest = saves_.begin();
    tell(now, *oldest, "too many saves are waiting for the store");
    saves_.erase(oldest);
  }
  saves_.push_back(save);
  if (place && kind == SaveKind::kPosition) holds_place_ = false;
  if (place) observer_.saving(now, save.id, place->frame, kind);
}

bool Saver::is_spoken_for(const Pending& save) const {
  return std::any_of(saves_.rbegin(), saves_.rend(),
                     [&](const Pending& later) { return later.speaks_for(save); });
}

void Saver::receive(Time now, Address from, const wire::Saved& saved) {
  const auto found = std::ranges::find(saves_, saved.sequence(), &Pending::sequence);
  if (found == saves_.end() || saved.session() != session_) return;
  if (saved.outcome() == wire::Saved::OUT_OF_DATE) {
    const std::int64_t sent_ms = std::clamp<std::int64_t>(saved.box_ms(), 0, box_ms(now));
    clock_.correct(now, Time(std::chrono::milliseconds(sent_ms)), saved.date_ms());
    if (!std::exchange(found->attempts.corrected, true)) send(now, *found, from);
    return;
  }
  if (saved.outcome() == wire::Saved::FENCED || saved.outcome() == wire::Saved::OVERTAKEN) {
    ++fenced_;
  }
  if (found->id != 0 && found->kind == SaveKind::kPosition && !is_spoken_for(*found)) {
    holds_place_ = saved.outcome() == wire::Saved::COMMITTED;
  }
  settle(now, *found, why_not_saved(saved.outcome(), found->place));
}

// What a refused save spoke for is sent again.
void Saver::settle(Time now, Pending answered, std::string_view why_not) {
  const Time at = answered.place.at.value_or(now);
  if (why_not.empty() && answered.id != 0 && answered.kind == SaveKind::kPosition) {
    stored_place_ = {at, date_of(at)};
  }
  std::erase_if(saves_, [&](const Pending& save) {
    const bool covered =
        save.sequence == answered.sequence || (why_not.empty() && answered.speaks_for(save));
    if (covered) tell(now, save, why_not);
    return covered;
  });
}

void Saver::tell(Time now, const Pending& save, std::string_view why_not) {
  if (save.id == 0) return;
  why_not.empty() ? observer_.saved(now, save.id) : observer_.not_saved(now, save.id, why_not);
}

std::int64_t Saver::date_of(Time at) const {
  if (stored_place_ && stored_place_->at == at) return stored_place_->date_ms;
  return clock_.date_of(at);
}

// An outage of the store is not made worse by repeats: they thin out as it goes on.
Address Saver::attempt(Time now, Attempts& attempts, Address first,
                       std::span<const Node> nodes) const {
  const Duration waited = now - attempts.began;
  attempts.next = now + std::clamp(waited / 6, kRepeat, kSlowRepeat);
  attempts.corrected = false;
  if (waited < kNextNode) return first;
  // Starting at the session's own place spreads a node's boxes over the others.
  return nodes[(session_ / 2 + attempts.detours++) % nodes.size()].address;
}

void Saver::advance(Time now, Address first, std::span<const Node> nodes) {
  if (now >= give_up_at_) {
    for (const Pending& save : std::exchange(saves_, {})) {
      tell(now, save, "the store did not answer");
    }
  }
  if (recalling_ && now >= recalling_->next) {
    wire::FromBox message;
    message.mutable_recall()->set_session(session_);
    message.mutable_recall()->set_title(raw(title_));
    uplink_.send(attempt(now, *recalling_, first, nodes), message);
  }
  for (Pending& save : saves_) {
    if (now < save.attempts.next || is_spoken_for(save)) continue;
    send(now, save, attempt(now, save.attempts, first, nodes));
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
  if (save.id != 0) body.set_frame(save.place.frame);
  body.set_keeps_later(save.place.keeps_later);
  body.set_date_ms(date_of(save.place.at.value_or(now)));
  body.set_keeps_any(save.place.keeps_any);
  if (pressed_at_) body.set_pressed_ms(date_of(*pressed_at_));
  // The first try allows nothing for the way, so a line that is quick again corrects the clock.
  const bool slow = now - save.attempts.began >= kNextNode;
  body.set_sent_ms(slow ? clock_.date_of_arrival(now) : clock_.date_of(now));
  body.set_box_ms(box_ms(now));
  body.set_bookmark(save.kind != SaveKind::kPosition);
  body.set_removes(save.kind == SaveKind::kBookmarkRemoval);
  body.set_closing(save.sequence == closing_sequence_);
  if (body.closing()) *body.mutable_ending() = ending_;
  uplink_.send(node, message);
}

Time Saver::deadline() const {
  Time next = saves_.empty() ? kNever : give_up_at_;
  if (recalling_) next = std::min(next, recalling_->next);
  for (const Pending& save : saves_) {
    if (save.attempts.next < next && !is_spoken_for(save)) next = save.attempts.next;
  }
  return next;
}

}  // namespace kvod::box
