// The part of values.h that stores viewing records, households and orders.
#include "service/store/format/subscriber.pb.h"
#include "service/store/format/values.h"

namespace kvod::store {
namespace {

using Milliseconds = std::chrono::milliseconds;

std::int64_t to_ms(Date date) { return date.time_since_epoch().count(); }
Date from_ms(std::int64_t ms) { return Date(Milliseconds(ms)); }

// These two wrap round, since a damaged value may hold any number.
std::int64_t ms_into(const SessionName& session, Date date) {
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(to_ms(date)) - to_ms(session.began));
}
Date date_into(const SessionName& session, std::int64_t ms) {
  return from_ms(static_cast<std::int64_t>(static_cast<std::uint64_t>(ms) + to_ms(session.began)));
}

void write_name(const SessionName& name, stored::SessionName& out) {
  out.set_subscriber(raw(name.subscriber));
  out.set_number(name.number);
  out.set_began(to_ms(name.began));
}

SessionName read_name(const stored::SessionName& in) {
  return {SubscriberId{in.subscriber()}, in.number(), from_ms(in.began())};
}

void write_report(const SessionReport& report, stored::Report& out) {
  write_name(report.name, *out.mutable_name());
  out.set_screen(report.screen);
  out.set_screens(report.screens);
  out.set_title(report.title);
  out.set_film_id(report.film_id);
  out.set_hub(report.hub);
  out.set_moves(report.moves);
  out.set_age_ms(report.age.count());
  out.set_watched_ms(report.watched.value_or(Milliseconds()).count());
  out.set_watched_unknown(!report.watched);
  out.set_stalls(report.stalls.value_or(0));
  out.set_stalls_unknown(!report.stalls);
  out.set_gap_frames(report.gap_frames);
  out.set_missing_ms(report.missing.count());
  out.set_end(raw(report.end));
  out.set_received_ms(report.received.count());
  for (const auto& [arrived, sent] : report.sent_by_stay) {
    stored::Report::Stay& stay = *out.add_stays();
    stay.set_arrived(ms_into(report.name, arrived));
    stay.set_sent_ms(sent.count());
  }
}

SessionReport read_report(const stored::Report& in) {
  SessionReport report{.name = read_name(in.name()),
                       .screen = static_cast<std::uint8_t>(in.screen()),
                       .screens = static_cast<std::uint8_t>(in.screens()),
                       .title = in.title(),
                       .film_id = in.film_id(),
                       .hub = in.hub(),
                       .moves = in.moves(),
                       .age = Milliseconds(in.age_ms()),
                       .gap_frames = in.gap_frames(),
                       .end = static_cast<SessionEnd>(in.end()),
                       .received = Milliseconds(in.received_ms())};
  if (!in.watched_unknown()) report.watched = Milliseconds(in.watched_ms());
  report.missing = Milliseconds(in.missing_ms());
  if (!in.stalls_unknown()) report.stalls = in.stalls();
  for (const stored::Report::Stay& stay : in.stays()) {
    report.sent_by_stay[date_into(report.name, stay.arrived())] = Milliseconds(stay.sent_ms());
  }
  return report;
}

}  // namespace

std::string encode(const Bill& bill) {
  stored::Report out;
  for (const SessionReport& session : bill.sessions) {
    write_report(session, out.has_name() ? *out.add_later_sessions() : out);
  }
  out.set_log(bill.log);
  for (const auto& [version, position, figures] : bill.issues) {
    stored::Report::Issue& issue = *out.add_issues();
    issue.set_version(version);
    issue.set_position(position);
    if (figures) write_report(*figures, *issue.mutable_figures());
  }
  return versioned(out);
}

Bill decode_bill(std::string_view value) {
  stored::Report in;
  parse_into(in, value);
  Bill bill{{read_report(in)}};
  for (const stored::Report& later : in.later_sessions()) {
    bill.sessions.push_back(read_report(later));
  }
  bill.log = in.log();
  for (const stored::Report::Issue& issue : in.issues()) {
    bill.issues.push_back({issue.version(), issue.position()});
    if (issue.has_figures()) bill.issues.back().figures = read_report(issue.figures());
  }
  return bill;
}

std::string encode(const SessionReport& report) { return encode(Bill{{report}}); }

SessionReport decode_report(std::string_view value) { return decode_bill(value).total(); }

std::string encode(const Household& household) {
  stored::Household out;
  for (const Household::Seat& seat : household.seats) {
    stored::Household::Seat& entry = *out.add_seats();
    write_name(seat.session, *entry.mutable_session());
    entry.set_screen(seat.screen);
    entry.set_screens(seat.screens);
    entry.set_opened(ms_into(seat.session, seat.opened));
    if (seat.node) entry.set_node(raw(*seat.node));
    entry.set_arrived(ms_into(seat.session, seat.arrived));
    entry.set_until(to_ms(seat.until));
    entry.set_state(raw(seat.state));
    entry.set_may_be_paused(seat.may_be_paused);
  }
  if (household.roll_call) out.set_roll_call(to_ms(*household.roll_call));
  return versioned(out);
}

Household decode_household(std::string_view value) {
  stored::Household in;
  parse_into(in, value);
  Household household;
  for (const stored::Household::Seat& seat : in.seats()) {
    const SessionName session = read_name(seat.session());
    household.seats.push_back(
        {.session = session,
         .screen = static_cast<std::uint8_t>(seat.screen()),
         .screens = static_cast<std::uint8_t>(seat.screens()),
         .opened = date_into(session, seat.opened()),
         .node = seat.has_node() ? std::optional(AccessId{seat.node()}) : std::nullopt,
         .arrived = date_into(session, seat.arrived()),
         .until = from_ms(seat.until()),
         .state = static_cast<Household::State>(seat.state()),
         .may_be_paused = seat.may_be_paused()});
  }
  if (in.has_roll_call()) household.roll_call = from_ms(in.roll_call());
  return household;
}

std::string encode(const Orders& orders) {
  stored::Orders out;
  out.set_decided(to_ms(orders.decided));
  if (orders.blocked_since) out.set_blocked_since(to_ms(*orders.blocked_since));
  if (orders.forgotten) out.set_forgotten(to_ms(*orders.forgotten));
  if (orders.last_blocked) out.set_last_blocked(to_ms(*orders.last_blocked));
  if (const auto& tombstone = orders.tombstone) {
    out.set_tombstone(to_ms(tombstone->forgotten));
    out.set_hash_key(tombstone->hash_key.data(), tombstone->hash_key.size());
  }
  for (const auto& [film_id, refund] : orders.refunds) {
    stored::Orders::Refund& entry = *out.add_refunds();
    entry.set_film_id(film_id);
    entry.set_decided(to_ms(refund.decided));
    entry.set_stands(refund.stands);
  }
  return versioned(out);
}

Orders decode_orders(std::string_view value) {
  stored::Orders in;
  parse_into(in, value);
  Orders orders{from_ms(in.has_decided() ? in.decided() : in.blocked_since())};
  if (in.has_blocked_since()) orders.blocked_since = from_ms(in.blocked_since());
  if (in.has_forgotten()) orders.forgotten = from_ms(in.forgotten());
  if (in.has_last_blocked()) orders.last_blocked = from_ms(in.last_blocked());
  if (in.has_tombstone()) {
    auto& key = orders.tombstone.emplace(Orders::Tombstone{from_ms(in.tombstone())}).hash_key;
    std::copy_n(in.hash_key().begin(), std::min(key.size(), in.hash_key().size()), key.begin());
  }
  for (const stored::Orders::Refund& refund : in.refunds()) {
    orders.refunds[refund.film_id()] = {from_ms(refund.decided()), refund.stands()};
  }
  return orders;
}

}  // namespace kvod::store
