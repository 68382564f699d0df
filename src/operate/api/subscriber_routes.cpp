#include "operate/api/backend.h"
#include "operate/api/page.h"
#include "operate/api/routes.h"
#include "operate/cluster/credentials.h"
#include "operate/office/accounts.h"
#include "operate/office/subscriber_number.h"
#include "operate/office/tokens.h"

namespace kvod::api {
namespace {

SubscriberId subscriber_of(const Call& call) {
  return office::parse_subscriber(call.parameter("subscriber"));
}

// JavaScript's numbers cannot hold all subscribers'.
Answer about(const Call& call, const Json& outcome) {
  Answer answer{.body = {{"subscriber", std::to_string(raw(subscriber_of(call)))}}};
  answer.body.update(outcome);
  return answer;
}

// The command takes no rights for all titles. A program that found none to give must not get that.
Answer issue_token(Backend& backend, const Call& call) {
  const Fields& fields = call.fields;
  office::TokenOrder order;
  order.hours = fields.number("hours", 0, office::TokenOrder::kMostHours).value_or(order.hours);
  order.screen = static_cast<int>(fields.whole("screen", 0, UINT8_MAX).value_or(order.screen));
  order.screens = static_cast<int>(
      fields.whole("screens", 1, auth::Terms::kMostScreens).value_or(order.screens));
  order.is_for_a_box = fields.flag("box").value_or(false);
  const auto labels = fields.texts("allow");
  const auto films = fields.texts("film");
  order.labels = labels.value_or(order.labels);
  order.films = films.value_or(order.films);
  if ((labels || films) && order.labels.empty() && order.films.empty()) {
    throw Problem(Status::kBadRequest,
                  "allow and film name nothing; leave both out for all titles");
  }
  const auth::Keys keys = cluster::load_keys(backend.cluster());
  return {.body = {{"token", office::issue_token(keys, subscriber_of(call), order).to_string()}}};
}

Json read_account(Backend& backend, const Call& call) {
  const auto account = backend.borrow_clients()->subscribers.read(subscriber_of(call));
  return backend.with_directory(std::bind_front(office::describe_account, std::cref(account)));
}

Answer show(Backend& backend, const Call& call) { return about(call, read_account(backend, call)); }

Answer forget(Backend& backend, const Call& call) {
  return about(call, office::forget(backend.borrow_clients()->subscribers, subscriber_of(call)));
}

Answer block(Backend& backend, const Call& call) {
  const auto clients = backend.borrow_clients();
  return about(call, office::block(backend.cluster(), clients->subscribers, subscriber_of(call)));
}

Answer unblock(Backend& backend, const Call& call) {
  return about(call, office::unblock(backend.borrow_clients()->subscribers, subscriber_of(call)));
}

Answer list_sessions(Backend& backend, const Call& call) {
  Page page(call);
  auto seats = backend.borrow_clients()->subscribers.read(subscriber_of(call)).playing;
  page.cut(seats, [](const store::Household::Seat& seat) { return seat.session.number; });
  return page.with(office::describe_seats(seats));
}

}  // namespace

Handlers route_subscribers(Backend& backend) {
  const auto on = [&](auto handler) { return std::bind_front(handler, std::ref(backend)); };
  return {{"issueToken", on(issue_token)},    {"showSubscriber", on(show)},
          {"forgetSubscriber", on(forget)},   {"blockSubscriber", on(block)},
          {"unblockSubscriber", on(unblock)}, {"listSessions", on(list_sessions)}};
}

}  // namespace kvod::api
