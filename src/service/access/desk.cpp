#include "service/access/desk.h"

#include "service/access/hub.h"

namespace kvod::access {
namespace {

// Far more than a box repeats when answers are slow, and too little to crowd anyone out.
constexpr double kRequestsPerSecond = 50;
constexpr double kRequestBurst = 100;
constexpr Duration kTidyEvery = std::chrono::seconds(10);
// A box that was unplugged for longer is a newcomer again. The servers forget it as soon.
constexpr std::chrono::hours kOpenFor{6};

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
  if (!caller.claim.continues(boxes_.wall_time(now))) {
    ++counters_["token_expired"];
    description.set_refusal_code(wire::TOKEN_EXPIRED);
    description.set_refusal("the token has expired");
  } else if (const Title* title = directory_.find(request.title())) {
    description.set_id(raw(title->id));
    description.set_frames(title->timeline.frames);
    description.set_frames_per_block(title->timeline.frames_per_block);
    description.set_rate_num(title->timeline.rate_num);
    description.set_rate_den(title->timeline.rate_den);
    for (const std::string& track : title->audio_tracks) description.add_audio_tracks(track);
    *description.mutable_hub() = describe_hub(directory_, node_);
  } else {
    description.set_refusal_code(wire::NO_SUCH_TITLE);
    description.set_refusal("no such title");
  }
  boxes_.send(caller, answer);
}

void Desk::recall(Time now, const auth::Caller& caller, const wire::Recall& request) {
  const Title* title = find_title(request.title());
  if (title == nullptr || !attends(now, caller)) return;
  const store::Viewing viewing{caller.claim.subscriber, title->id};
  const std::uint64_t session = request.session();
  // A box can leave any viewing open, so a ticket for that must not outlast the token.
  const bool may_start = caller.claim.admits(boxes_.wall_time(now));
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
    if (stored.left_open && recent && may_start) {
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
                         .at = boxes_.wall_time(now)};
  if (save.closing) witnesses_.tell_closed({save.viewing.subscriber, title->id}, request.session());
  store_.save(save, [this, caller, session = request.session(), sequence = save.sequence](
                        Time, store::SaveOutcome outcome) {
    if (outcome == store::SaveOutcome::kFenced) ++counters_["save_fenced"];
    wire::ToBox answer;
    wire::Saved& saved = *answer.mutable_saved();
    saved.set_session(session);
    saved.set_sequence(sequence);
    saved.set_outcome(to_wire(outcome));
    boxes_.send(caller, answer);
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
      allowances_.try_emplace(caller.claim.subscriber, kRequestsPerSecond, kRequestBurst)
          .first->second;
  if (allowance.open_at() > now) {
    ++counters_["requests_throttled"];
    return false;
  }
  allowance.spend(now, 1);
  return true;
}

}  // namespace kvod::access
