#include "service/access/doorway.h"

#include "protocol/transport/lane/lane.h"
#include "protocol/wire/message.h"
#include "protocol/wire/rejection.h"
#include "protocol/wire/steering.h"

namespace kvod::access {
namespace {

static_assert(offsetof(auth::EnvelopeHeader, subscriber) == wire::kSubscriberAt);

// By protobuf's first tag, so that the other messages are parsed only by the head.
bool begins_with_fetch(ByteView message) {
  return !message.empty() && message.front() >> 3 == wire::FromBox::kFetchFieldNumber;
}

}  // namespace

std::optional<Doorway::Opened> Doorway::open(Time now, Address from, ByteView datagram) {
  const std::uint64_t forged = gate_.counters().forged;
  std::optional<auth::Gate::Received> received = gate_.receive(now, from, datagram);
  if (gate_.counters().forged > forged) {
    network_.send(from, wire::Rejection::of(datagram, wire::Rejection::Cause::kKey).bytes());
  }
  if (!received) return std::nullopt;
  return Opened{std::move(received->caller), std::move(received->message), network_.arrival(now)};
}

void Doorway::read(Time now, transport::Lane& lane, Address from, ByteView datagram) {
  std::optional<Opened> opened = open(now, from, datagram);
  if (opened && !answer(now, lane, *opened)) for_head_.push_back(std::move(*opened));
}

// A Fetch is answered whole or not at all. The head judges any other hole, and has the film.
bool Doorway::answer(Time now, transport::Lane& lane, const Opened& opened) {
  wire::FromBox message;
  if (!begins_with_fetch(opened.message) || !wire::parse(opened.message, message)) return false;
  const wire::Fetch& fetch = message.fetch();
  const auto found = sessions_.find(opened.caller.claim.screen_id());
  if (found == sessions_.end() || fetch.holes().empty() || fetch.holes_size() > kMaxHoles) {
    return false;
  }
  const OpenSession& session = found->second;
  if (session.session != fetch.session() || session.address != opened.caller.address) return false;

  asks_.clear();
  for (const wire::Hole& hole : fetch.holes()) {
    if (hole.scan() || hole.packets().empty()) return false;
    auto ask =
        lane.ask_for_just_sent(raw(session.viewer), {session.title, Track::kPlay, hole.block()},
                               {hole.packets().begin(), hole.packets().end()});
    if (!ask) return false;
    asks_.emplace_back(std::move(*ask));
  }
  lane.take(now, asks_, now);
  ++asks_answered_;
  return true;
}

std::optional<Doorway::News> Doorway::take_news() {
  if (for_head_.empty() && tally() == told_) return std::nullopt;
  told_ = tally();
  return News{std::exchange(for_head_, {}), told_};
}

void Doorway::take(std::optional<Time> woke_at, const Order& order) {
  if (const auto* send = std::get_if<Send>(&order)) {
    gate_.send(send->caller, send->message);
  } else if (const auto* echo = std::get_if<SendEcho>(&order)) {
    send_echo(woke_at.value_or(echo->ordered_at), *echo);
  } else if (const auto* opening = std::get_if<OpenSession>(&order)) {
    sessions_[opening->screen] = *opening;
  } else if (const auto* closing = std::get_if<CloseSession>(&order)) {
    sessions_.erase(closing->screen);
  } else {
    gate_.drop_previous_billing_key(std::get<DropPreviousBillingKey>(order).at);
  }
}

void Doorway::send_echo(Time now, const SendEcho& order) {
  wire::ToBox message;
  message.mutable_echo()->set_session(order.session);
  message.mutable_echo()->set_sent_ns(network_.departure(now).time_since_epoch().count());
  gate_.send(order.caller, wire::serialize(message));
}

}  // namespace kvod::access
