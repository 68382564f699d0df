#include "service/access/desk.h"

#include "service/access/hub.h"
#include "service/access/rights.h"

namespace kvod::access {
namespace {

// Far more than a box repeats when answers are slow, and too little to crowd anyone out.
constexpr double kRequestsPerSecond = 50;
constexpr double kRequestBurst = 100;
constexpr Duration kTidyEvery = std::chrono::seconds(10);
// A box that was unplugged for longer is a newcomer again. The servers forget it as soon.
constexpr std::chrono::hours kOpenFor{6};
constexpr int kMostUnfinished = 20;

wire::Saved::Outcome to_wire(store::SaveOutcome outcome) {
  switch (outcome) {
    case store::SaveOutcome::kCommitted:
      return wire::Saved::COMMITTED;
    case store::SaveOutcome::kTooManyBookmarks:
      return wire::Saved::TOO_MANY_BOOKMARKS;
    default:
      return wire::Saved::FENCED;
  }
}

}  // namespace

void Desk::describe(Time now, const auth::Caller& caller, const wire::Describe& request) {
  if (!within_allowance(now, caller)) return;
  wire::ToBox answer;
  wire::Description& description = *answer.mutable_description();
  description.set_title(request.title());
  const Title* title =
      request.id() != 0 ? directory_.find(TitleId{request.id()}) : directory_.find(request.title());
  if (const std::optional<Refusal> refusal = refusal_to_describe(now, caller.claim, title)) {
    description.set_refusal_code(refusal->code);
    description.set_refusal(refusal->text);
  } else {
    description.set_date_ms(boxes_.date(now).time_since_epoch().count());
    description.set_id(raw(title->id));
    description.set_frames(title->timeline.frames);
    description.set_frames_per_block(title->timeline.frames_per_block);
    description.set_rate_num(title->timeline.rate_num);
    description.set_rate_den(title->timeline.rate_den);
    for (const std::string& track : title->audio_tracks) description.add_audio_tracks(track);
    for (const AudioTraits& traits : title->audio_traits) {
      wire::Description::Audio& track = *description.add_audio_traits();
      track.set_codec(static_cast<std::uint32_t>(traits.codec));
      track.set_channels(traits.channels);
      track.set_described(traits.described);
    }
    *description.mutable_hub() = describe_hub(directory_, node_);
  }
  boxes_.send(caller, answer);
}

std::optional<Refusal> Desk::refusal_to_describe(Time now, const auth::Claim& claim,
                                                 const Title* title) {
  if (!claim.continues(boxes_.wall_time(now))) {
    ++counters_["token_expired"];
    return Refusal{wire::TOKEN_EXPIRED, "the token has expired"};
  }
  if (title == nullptr) return Refusal{wire::NO_SUCH_TITLE, "no such title"};
  return refusal_to_open(now, claim, *title);
}

std::optional<Refusal> Desk::refusal_to_open(Time now, const auth::Claim& claim,
                                             const Title& title) const {
  const std::optional<Refusal> refusal = check_rights(claim, title, store_.stop_list());
  return refusal ? refusal : check_window(title, boxes_.wall_time(now));
}

// A film that this screen may not open is left out: a child's must not list the parents'.
void Desk::list_unfinished(Time now, const auth::Caller& caller) {
  if (!attends(now, caller)) return;
  store_.list(caller.claim.subscriber, [=, this](Time, std::vector<store::Position> positions) {
    std::ranges::stable_sort(positions, std::greater(), &store::Position::saved_at);
    wire::ToBox answer;
    auto& films = *answer.mutable_unfinished()->mutable_films();
    for (const store::Position& position : positions) {
      const Title* title = directory_.find_by_viewings(position.title);
      if (position.frame == 0 || title == nullptr || title->retired) continue;
      if (refusal_to_open(now, caller.claim, *title)) continue;
      wire::Unfinished::Film& film = *films.Add();
      film.set_title(title->name);
      film.set_frame(position.frame);
      film.set_position_s(title->timeline.time_of(position.frame));
      film.set_length_s(title->timeline.length());
      film.set_saved_at(position.saved_at.time_since_epoch().count());
      if (films.size() <= kMostUnfinished && answer.ByteSizeLong() <= auth::kMaxMessage) continue;
      films.RemoveLast();
      break;
    }
    boxes_.send(caller, answer);
  });
}

void Desk::recall(Time now, const auth::Caller& caller, const wire::Recall& request) {
  const Title* title = find_title(request.title());
  if (title == nullptr || !attends(now, caller)) return;
  const store::Viewing viewing{caller.claim.subscriber, title->id};
  const std::uint64_t session = request.session();
  // A box can leave any viewing open, so a ticket for that must not outlast the token.
  const bool may_start =
      caller.claim.admits(boxes_.wall_time(now)) && !refusal_to_open(now, caller.claim, *title);
  const store::Viewing kept{viewing.subscriber, title->viewings_id()};
  store_.recall(kept, session, [=, this](Time then, const store::Recalled& stored) {
    wire::ToBox answer;
    wire::Recalled& recalled = *answer.mutable_recalled();
    recalled.set_session(session);
    recalled.set_epoch(stored.epoch);
    recalled.set_last_sequence(stored.last_sequence);
    if (stored.frame) recalled.set_frame(*stored.frame);
    recalled.mutable_bookmarks()->Add(stored.bookmarks.begin(), stored.bookmarks.end());
    const bool recent = std::chrono::abs(boxes_.wall_time(then) - stored.saved_at) < kOpenFor;
    if (stored.left_open && stored.screen == caller.claim.screen() && recent && may_start) {
      recalled.set_ticket(boxes_.tickets().issue(viewing.subscriber, viewing.title, session));
    }
    boxes_.send(caller, answer);
  });
}

void Desk::save(Time now, const auth::Caller& caller, const wire::Save& request) {
  const Title* title = find_title(request.title());
  if (title == nullptr || !attends(now, caller)) return;
  if (request.frame() < 0 || request.frame() > title->timeline.frames) {
    ++counters_["box_message_malformed"];
    return;
  }
  const store::Save save{.viewing = {caller.claim.subscriber, title->viewings_id()},
                         .epoch = request.epoch(),
                         .sequence = request.sequence(),
                         .frame = request.frame(),
                         .bookmark = request.bookmark(),
                         .closing = request.closing(),
                         .at = boxes_.wall_time(now),
                         .screen = caller.claim.screen(),
                         .removes = request.removes()};
  if (save.closing) registry_.tell_closed(caller.claim.screen_id(), title->id, request.session());

  // The last save ends the viewing record too, and the box repeats it until both are stored.
  const bool ends_record =
      save.closing && boxes_.tickets().verify(request.ending().ticket(), caller.claim.subscriber,
                                              title->id, request.session());
  const auto answer = std::make_shared<wire::ToBox>();
  answer->mutable_saved()->set_session(request.session());
  answer->mutable_saved()->set_sequence(request.sequence());
  const auto stored = [=, this, left = std::make_shared<int>(ends_record ? 2 : 1)](Time) {
    if (--*left == 0) boxes_.send(caller, *answer);
  };
  if (ends_record) reporter_.pass_on(now, caller.claim, *title, request, stored);
  store_.save(save, [=, this](Time then, store::SaveOutcome outcome) {
    if (outcome == store::SaveOutcome::kFenced) ++counters_["save_fenced"];
    answer->mutable_saved()->set_outcome(to_wire(outcome));
    stored(then);
  });
}

const Title* Desk::find_title(std::uint64_t id) {
  const Title* title = directory_.find(TitleId{id});
  if (title == nullptr) ++counters_["title_unknown"];
  return title;
}

bool Desk::attends(Time now, const auth::Caller& caller) {
  if (!caller.claim.continues(boxes_.wall_time(now))) {
    ++counters_["token_expired"];
    return false;
  }
  return within_allowance(now, caller);
}

bool Desk::within_allowance(Time now, const auth::Caller& caller) {
  if (now >= tidy_at_) {
    tidy_at_ = now + kTidyEvery;
    absl::erase_if(allowances_,
                   [&](const auto& entry) { return entry.second.open_at() < now - kTidyEvery; });
  }
  transport::TokenBucket& allowance =
      allowances_.try_emplace(caller.claim.screen_id(), kRequestsPerSecond, kRequestBurst)
          .first->second;
  if (allowance.open_at() > now) {
    ++counters_["requests_throttled"];
    return false;
  }
  allowance.spend(now, 1);
  return true;
}

}  // namespace kvod::access
