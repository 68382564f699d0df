#include "service/access/desk.h"

#include "service/access/abilities.h"
#include "service/access/box_line.h"
#include "service/access/grants.h"
#include "service/access/hub.h"
#include "service/access/live_edge.h"
#include "service/access/places.h"
#include "service/access/rights.h"

namespace kvod::access {
namespace {

// Far more than a box repeats when answers are slow, and too little to crowd anyone out.
constexpr double kRequestsPerSecond = 50;
constexpr double kRequestBurst = 100;
constexpr Duration kTidyEvery = std::chrono::seconds(10);
constexpr int kMostUnfinished = 20;
constexpr Duration kSavesFailAfter = std::chrono::seconds(10);  // far longer than an election

// How far a save's idea of the date may be behind the store's, or ahead. Together they are less
// than the 2 s within which two screens' acts may go either way.
constexpr std::chrono::milliseconds kMostBehind{1250};
constexpr std::chrono::milliseconds kMostAhead{500};

// A retired title too, unless another has replaced it, for a box that has rebooted in it.
const Title* find_by_name(const Directory& directory, std::string_view name) {
  if (const Title* on_view = directory.find(name)) return on_view;
  for (const Title* retired : directory.all_named(name)) {
    if (directory.find_by_viewings(retired->viewings_id()) == retired) return retired;
  }
  return nullptr;
}

void write_variant(const Variant& variant, double bitrate_kbps, wire::Description::Variant& out) {
  out.set_id(raw(variant.id));
  out.set_rate_streams(static_cast<float>(to_streams(variant.rate)));
  out.set_peak_kbps(variant.peak_kbps);
  out.set_least_line_kbps(static_cast<std::uint32_t>(least_line_kbps(variant.rate, bitrate_kbps)));
  variant.video.write(*out.mutable_video());
}

}  // namespace

void Desk::describe(Time now, const auth::Caller& caller, const wire::Describe& request) {
  if (!within_allowance(now, caller)) return;
  wire::ToBox answer;
  wire::Description& description = *answer.mutable_description();
  description.set_title(request.title());
  const Title* title = request.id() != 0 ? directory_.find(TitleId{request.id()})
                                         : find_by_name(directory_, request.title());
  if (title != nullptr) title = &best_for(request, *title, directory_);
  std::optional<Refusal> refusal = refusal_to_describe(now, caller.claim, title);
  if (!refusal) refusal = check_abilities(request, *title);
  if (!refusal) refusal = check_playable(request, title->timeline, boxes_.date(now));
  if (refusal) {
    description.set_refusal_code(refusal->code);
    description.set_refusal(refusal->text);
  } else {
    description.set_date_ms(boxes_.date(now).time_since_epoch().count());
    description.set_id(raw(title->id));
    description.set_retired(title->retired);
    description.set_is_protected(title->protection.has_value());
    description.set_frames(title->timeline.extent.end);
    if (const std::optional<Date> since = title->timeline.extent.live_since) {
      description.set_live_since_ms(since->time_since_epoch().count());
      description.set_end_is_planned(title->timeline.extent.is_planned);
    }
    if (title->rate != kOneStream) {
      description.set_rate_streams(static_cast<float>(to_streams(title->rate)));
    }
    if (title->video != VideoTraits{}) title->video.write(*description.mutable_video());
    description.set_frames_per_block(title->timeline.frames_per_block);
    description.set_rate_num(title->timeline.rate_num);
    description.set_rate_den(title->timeline.rate_den);
    for (const std::string& track : title->audio_tracks) description.add_audio_tracks(track);
    for (const AudioTraits& traits : title->audio_traits) {
      traits.write(*description.add_audio_traits());
    }
    for (const Variant& variant : title->variants) {
      write_variant(variant, bitrate_kbps_, *description.add_variants());
    }
  }
  if (const store::StopList& list = store_.stop_list();
      list.is_stale_for(caller.claim.subscriber)) {
    description.set_out_of_touch(true);
    const store::Date known_at = list.known_at(caller.claim.subscriber, now, boxes_.date(now));
    description.set_known_at_ms(known_at.time_since_epoch().count());
  }
  add_hub_to_description(describe_hub(directory_, node_), answer);
  boxes_.send(caller, answer);
}

std::optional<Refusal> Desk::refusal_to_describe(Time now, const auth::Claim& claim,
                                                 const Title* title) {
  if (!claim.continues(boxes_.wall_time(now))) {
    ++counters_["token_expired"];
    return Refusal{wire::TOKEN_EXPIRED, "the token has expired"};
  }
  if (title == nullptr) return Refusal{wire::NO_SUCH_TITLE, "no such title"};
  // The licence is left to admission, which tells a box that holds a grant from a newcomer.
  return check_rights(claim, *title, directory_, store_.stop_list());
}

std::optional<Refusal> Desk::refusal_to_open(Time now, const auth::Claim& claim,
                                             const Title& title) const {
  const std::optional<Refusal> refusal = check_rights(claim, title, directory_, store_.stop_list());
  return refusal ? refusal : check_window(title, boxes_.date(now));
}

// A film that this screen may not open is left out: a child's must not list the parents'.
void Desk::list_unfinished(Time now, const auth::Caller& caller) {
  if (!attends(now, caller)) return;
  // A token that can open nothing is told of nothing.
  if (!caller.claim.admits(boxes_.wall_time(now))) {
    wire::ToBox answer;
    answer.mutable_unfinished();
    return boxes_.send(caller, answer);
  }
  store_.list(caller.claim.subscriber, [=, this](Time then, const auto& positions) {
    std::vector<std::pair<TitleId, const store::SavedPlace*>> places;
    places.reserve(positions.size());
    for (const store::Position& position : positions) {
      places.emplace_back(position.title,
                          position.places.for_opening(caller.claim.screen(), boxes_.date(then)));
    }
    std::ranges::stable_sort(places, std::greater(),
                             [](const auto& place) { return place.second->reached; });
    wire::ToBox answer;
    auto& films = *answer.mutable_unfinished()->mutable_films();
    for (const auto& [id, saved] : places) {
      const Title* title = directory_.current_edition(id);
      if (title == nullptr || title->retired || saved->in(*title).resume_frame() == 0) continue;
      if (refusal_to_open(now, caller.claim, *title)) continue;
      wire::Unfinished::Film& film = *films.Add();
      film.set_title(title->name);
      film.set_frame(saved->in(*title).frame);
      film.set_position_s(title->timeline.time_of(film.frame()));
      film.set_length_s(title->timeline.length());
      film.set_saved_at(saved->reached.time_since_epoch() / std::chrono::seconds(1));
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
  const std::uint64_t session = request.session();
  wire::ToBox empty;
  empty.mutable_recalled()->set_session(session);
  if (const auto refusal = check_rights(caller.claim, *title, directory_, store_.stop_list())) {
    // The node that described the title to this box may know better.
    if (store_.stop_list().is_stale_for(caller.claim.subscriber)) return;
    empty.mutable_recalled()->set_refusal_code(refusal->code);
    empty.mutable_recalled()->set_refusal(refusal->text);
    return boxes_.send(caller, empty);
  }
  const store::Viewing viewing{caller.claim.subscriber, title->edition_id()};
  // Only a grant that the box itself holds outlasts the token.
  const bool may_start = caller.claim.admits(boxes_.wall_time(now));
  const store::Viewing kept{viewing.subscriber, title->viewings_id()};
  const std::uint8_t screen = caller.claim.screen();
  const bool goes_on = request.own_place();
  store_.recall(kept, screen, [=, this](Time then, const store::Recalled& stored) {
    if (late_saves_.outdates_recall(then, kept)) return;  // the box asks again
    wire::ToBox answer = empty;
    wire::Recalled& recalled = *answer.mutable_recalled();
    const std::optional<store::StoredGrant>& held = stored.grant;
    if (may_start && held &&
        is_in_force(*held, viewing.subscriber, store_.stop_list(), boxes_.date(then))) {
      const auth::Grant grant{viewing.title, session, held->opened, held->ends, session};
      recalled.set_ticket(boxes_.signer().sign(grant, caller.claim.screen_id()));
    }
    const store::SavedPlace* place = goes_on ? stored.places.own(screen) : nullptr;
    if (place == nullptr) place = stored.places.for_opening(screen, boxes_.date(then));
    // The catalog may have changed while the store answered.
    if (const Title* edition = directory_.find(viewing.title)) {
      write_recalled(stored, place, *edition, answer);
    }
    boxes_.send(caller, answer);
  });
}

void Desk::save(Time now, const auth::Caller& caller, const wire::Save& request, bool plays_here) {
  const Title* title = directory_.find_even_if_erased(TitleId{request.title()});
  if (title == nullptr) ++counters_["title_unknown"];
  if (title == nullptr || !attends(now, caller)) return;
  const Extent& extent = title->timeline.extent;
  const bool is_past_the_end =
      request.frame() > extent.end && !(request.bookmark() && request.removes());
  // A stop can reach the store so late that boxes have passed the end that it gives.
  if (request.frame() < 0 || (is_past_the_end && !extent.live_since)) {
    ++counters_["box_message_malformed"];
    return;
  }
  const auth::Claim& claim = caller.claim;
  const auto answer = std::make_shared<wire::ToBox>();
  wire::Saved& saved = *answer->mutable_saved();
  saved.set_session(request.session());
  saved.set_sequence(request.sequence());
  saved.set_box_ms(request.box_ms());

  // A session that has been stopped still has its grant, and saves its place by that.
  const auto grant =
      boxes_.signer().verify(request.ticket(), claim.screen_id(), title->edition_id());
  const bool admitted = grant && grant->was_given_to(request.session());
  if (!admitted && check_rights(claim, *title, directory_, store_.stop_list())) {
    ++counters_["save_fenced"];
    saved.set_outcome(wire::Saved::FENCED);
    return boxes_.send(caller, *answer);
  }
  if (end_of_grant(request) != store::SessionEnd::kNotYet) {
    const bool is_goodbye = admitted && end_of_grant(request) == store::SessionEnd::kQuit;
    registry_.tell_closed(claim.screen_id(), title->id, request.session(),
                          is_goodbye ? std::optional(grant->opened) : std::nullopt);
  }

  // One that was delayed cannot be told from one of a box whose clock is out. The box sends both
  // again, by the date that it is told.
  const std::optional<store::Date> date = store_.agreed_date(now);
  const store::Date sent{std::chrono::milliseconds(request.sent_ms())};
  if (date && (sent < *date - kMostBehind || sent > *date + kMostAhead)) {
    ++counters_["save_out_of_date"];
    saved.set_outcome(wire::Saved::OUT_OF_DATE);
    saved.set_date_ms(date->time_since_epoch().count());
    return boxes_.send(caller, *answer);
  }

  // The last save ends the viewing record too, and the box repeats it until both are stored.
  const bool ends_record = request.closing() && admitted && !request.ending().never_played();
  const auto stored = [=, this, left = std::make_shared<int>(ends_record ? 2 : 1)](Time) {
    if (--*left == 0) boxes_.send(caller, *answer);
  };
  if (ends_record) reporter_.pass_on(now, claim, *title, *grant, request.ending(), stored);
  if (now >= last_save_at_ + kTroubleLingers) unstored_since_ = kNever;
  unstored_since_ = std::min(unstored_since_, now);
  last_save_at_ = now;
  if (!date) return;

  store::Save save = read_save(request, claim.subscriber, claim.screen(), *title, *date);
  if (is_past_the_end) save.frame = extent.last() - title->place_shift;
  if (admitted) save.grant = to_stored(*grant, end_of_grant(request));
  if (save.grant) reporter_.open_grants().note(*date, claim.screen_id(), *save.grant);
  save.is_relayed = !plays_here && !request.closing();
  const bool unattended = request.unattended();
  if (admitted) late_saves_.sent(now, save);
  store_.save(save, [=, this](Time then, store::SaveOutcome outcome) {
    using enum store::SaveOutcome;
    unstored_since_ = kNever;
    late_saves_.answered(save);
    if (outcome == kOvertaken || outcome == kSuperseded || outcome == kBarred) {
      ++counters_["save_fenced"];
    }
    answer->mutable_saved()->set_outcome(wire_outcome(outcome, unattended));
    stored(then);
  });
}

// It goes by the outcome, since a store that can be read may still take no writes.
Troubles Desk::troubles(Time now) const {
  if (last_save_at_ - kSavesFailAfter < unstored_since_) return {};
  if (now >= last_save_at_ + kTroubleLingers) return {};
  return {{"saves_failing", "its viewers' places and bookmarks are not being stored"}};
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
