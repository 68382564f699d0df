#include "service/access/sessions.h"

namespace kvod::access {
namespace {

using namespace std::chrono_literals;
using sharing::Standing;

constexpr Duration kSilence = 4s;           // a box speaks every 2 s, and faster when unanswered
constexpr Duration kSilenceWhenBusy = 12s;  // it may be the node that does not hear
constexpr Duration kLinger = 60s;
constexpr Duration kLingerForSearch = 10s;
constexpr Duration kStatusRepeat = 40ms;
constexpr Duration kIgnoreLeft = 100ms;  // short, as a roaming box may soon be back
constexpr Duration kIgnoreReplaced = 2500ms;
constexpr std::uint64_t kVersionBases = 1 << 30;

}  // namespace

Sessions::Sessions(const Config& config, const Directory& directory, Boxes& boxes,
                   Witnesses& witnesses, sharing::AccessPolicy& policy, transport::Sender& sender,
                   Strain& strain, transport::Counters& counters)
    : directory_(directory),
      boxes_(boxes),
      witnesses_(witnesses),
      policy_(policy),
      sender_(sender),
      strain_(strain),
      counters_(counters),
      box_buffer_(config.box_buffer),
      random_(mix(config.seed)) {}

void Sessions::want(Time now, const auth::Caller& caller, const wire::Want& want, bool accepting) {
  Session* session = visit(now, caller, want.session());
  const Title* title = directory_.find(session != nullptr ? session->title : TitleId{want.title()});
  const auto past = past_.find(caller.claim.subscriber);
  if (title == nullptr) {
    ++counters_["title_unknown"];
  } else if (!is_valid(want, title->timeline) || title->id != TitleId{want.title()}) {
    ++counters_["box_message_malformed"];
  } else if (session != nullptr) {
    follow(now, *session, want);
  } else if (past != past_.end() && past->second.id == want.session() &&
             now < past->second.ignored_until) {
    ++counters_["want_stale"];
  } else if (!accepting) {
    turn_away(caller, want.session(), {});
  } else if (past != past_.end() && now < past->second.sessions.open_at()) {
    ++counters_["sessions_throttled"];
  } else if (!want.ticket().empty() || !is_in_doubt(caller.claim.subscriber)) {
    admit(now, caller, want, *title);
  }
}

Session& Sessions::open(Time now, const auth::Caller& caller, std::uint64_t id, const Title& title,
                        Standing standing) {
  const SubscriberId subscriber = caller.claim.subscriber;
  const ViewerId viewer{++viewers_numbered_};
  Session& session = sessions_[viewer];
  if (const auto replaced = by_subscriber_.find(subscriber); replaced != by_subscriber_.end()) {
    session.controls = replaced->second->controls;
    close(now, *replaced->second, kIgnoreReplaced, {});
  }
  by_subscriber_[subscriber] = &session;
  session.viewer = viewer;
  session.id = id;
  session.caller = caller;
  session.title = title.id;
  session.timeline = title.timeline;
  session.heard = now;
  session.standing = standing;
  session.admitted = sharing::is_admitted(standing);
  session.handed_over = standing != Standing::kNewcomer;
  sender_.add_receiver(raw(viewer), caller.address, 1 + random_.below(kVersionBases));
  return session;
}

void Sessions::leave(Time now, const auth::Caller& caller, std::uint64_t id) {
  Session* session = visit(now, caller, id);
  if (session == nullptr) return;
  // A rebooted box that is trying one node after another may be known to this one alone.
  const bool searching = session->standing == Standing::kRebooted && session->lacks_credentials;
  close(now, *session, kIgnoreLeft, searching ? kLingerForSearch : Duration{});
}

Session* Sessions::visit(Time now, const auth::Caller& caller, std::uint64_t id) {
  const auto found = by_subscriber_.find(caller.claim.subscriber);
  if (found == by_subscriber_.end()) return nullptr;
  Session& session = *found->second;
  if (session.id != id || session.caller.address != caller.address) return nullptr;
  session.caller = caller;
  session.heard = now;
  return &session;
}

const Session* Sessions::find(SubscriberId subscriber) const {
  const auto found = by_subscriber_.find(subscriber);
  return found == by_subscriber_.end() ? nullptr : found->second;
}

std::map<TitleId, std::size_t> Sessions::count_by_title() const {
  std::map<TitleId, std::size_t> counts;
  for (const auto& [viewer, session] : sessions_) ++counts[session.title];
  return counts;
}

void Sessions::refused(Time now, ViewerId viewer, std::string_view reason) {
  Session& session = sessions_.at(viewer);
  session.refusal = reason;
  report_soon(now, session);
}

void Sessions::regrouped(Time now, ViewerId viewer) { report_soon(now, sessions_.at(viewer)); }

void Sessions::report_soon(Time now, Session& session) {
  session.status_at = now;
  agenda_.put_no_later(session, now);
}

bool Sessions::send_away(Time now, std::size_t count) {
  for (auto& [viewer, session] : sessions_) {
    if (session.sent_away) continue;
    if (count-- == 0) return true;
    session.sent_away = true;
    report_soon(now, session);
  }
  return false;
}

void Sessions::forget_all(Time now) {
  while (!sessions_.empty()) close(now, sessions_.begin()->second, {}, kLinger);
}

Time Sessions::deadline() const {
  return std::min(agenda_.next(), starts_.empty() ? kNever : strain_.next_start());
}

void Sessions::advance(Time now) {
  call_next_in_line(now);
  while (Session* session = agenda_.take(now)) attend(now, *session);
  if (now < tidy_at_) return;
  tidy_at_ = now + kSilence;
  absl::erase_if(past_, [now](const auto& entry) {
    const Past& past = entry.second;
    return now >= std::max({past.ignored_until, past.admitted_until, past.sessions.open_at()});
  });
  absl::erase_if(doubts_, [now](const auto& entry) { return now >= entry.second.until; });
}

void Sessions::attend(Time now, Session& session) {
  if (!session.refusal.empty()) {
    if (session.standing == Standing::kNewcomer) {
      refuse_if_new(now, session.caller, session.id, session.title, session.refusal);
    } else {
      if (session.lacks_credentials) ++refusals_;  // otherwise a homecoming was only put off
      turn_away(session.caller, session.id, session.refusal);
    }
    close(now, session, {}, {});
    return;
  }
  const Time expires = session.heard + (busy() ? kSilenceWhenBusy : kSilence);
  if (now >= expires) {
    ++counters_["sessions_expired"];
    close(now, session, {}, kLinger);
    return;
  }
  pursue(now, session);
  if (now >= session.status_at) send_status(now, session);
  const bool throttled = session.request && !session.request->in_line;
  agenda_.put(session, std::min({session.refusal.empty() ? session.status_at : now, expires,
                                 throttled ? session.controls.open_at() : kNever}));
}

void Sessions::send_status(Time now, Session& session) {
  const transport::Receiver& receiver = sender_.receiver(raw(session.viewer));
  wire::ToBox message;
  wire::Status& status = *message.mutable_status();
  status.set_session(session.id);
  status.set_granted(session.witnessed ? session.granted : 0);
  status.set_go_elsewhere(session.sent_away || (cut_off_ && status.granted() < session.command));
  status.set_full(policy_.crowded_out(session.viewer));
  status.set_groups_version(receiver.version());
  for (const Address group : receiver.groups()) put_location(group, *status.add_groups());
  const bool owed = session.admitted && session.witnessed && session.lacks_credentials;
  if (const Title* title = owed ? directory_.find(session.title) : nullptr) {
    status.set_ticket(
        boxes_.tickets().issue(session.caller.claim.subscriber, session.title, session.id));
    status.set_key(title->key.data(), title->key.size());
  }
  boxes_.send(session.caller, message);
  session.status_at = receiver.has_seen(receiver.version()) ? kNever : now + kStatusRepeat;
}

// With no refusal, the box is only told to try another node.
void Sessions::turn_away(const auth::Caller& caller, std::uint64_t id, std::string_view refusal) {
  wire::ToBox message;
  wire::Status& status = *message.mutable_status();
  status.set_session(id);
  status.set_refusal(std::string(refusal));
  status.set_go_elsewhere(refusal.empty());
  boxes_.send(caller, message);
}

void Sessions::close(Time now, Session& session, Duration ignore_for, Duration linger_for) {
  const ViewerId viewer = session.viewer;
  const SubscriberId subscriber = session.caller.claim.subscriber;
  Past& past = past_[subscriber];
  past = {session.id, now + ignore_for, session.admitted ? now + linger_for : now,
          session.witnessed ? session.title : TitleId{}, past.sessions};
  past.sessions.spend(now, 1);
  policy_.close(now, viewer);
  sender_.remove_receiver(now, raw(viewer));
  by_subscriber_.erase(subscriber);
  sessions_.erase(viewer);
}

}  // namespace kvod::access
