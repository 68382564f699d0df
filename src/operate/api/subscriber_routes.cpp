#include "operate/api/backend.h"
#include "operate/api/page.h"
#include "operate/api/routes.h"
#include "operate/cluster/credentials.h"
#include "operate/office/accounts.h"
#include "operate/office/tokens.h"

namespace kvod::api {
namespace {

// JavaScript's numbers cannot hold all subscribers'.
Answer about(const Call& call, const Json& outcome) {
  Answer answer{.body = {{"subscriber", std::to_string(raw(call.subscriber()))}}};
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
  return {.body = {{"token", office::issue_token(keys, call.subscriber(), order).to_string()}}};
}

Json read_account(Backend& backend, const Call& call) {
  const auto account = backend.borrow_clients()->subscribers.read(call.subscriber());
  return backend.with_directory(std::bind_front(office::describe_account, std::cref(account)));
}

Answer show(Backend& backend, const Call& call) { return about(call, read_account(backend, call)); }

Answer forget(Backend& backend, const Call& call) {
  return about(call, office::forget(backend.borrow_clients()->subscribers, call.subscriber()));
}

Answer block(Backend& backend, const Call& call) {
  const auto clients = backend.borrow_clients();
  return about(call, office::block(backend.cluster(), clients->subscribers, call.subscriber()));
}

Answer unblock(Backend& backend, const Call& call) {
  return about(call, office::unblock(backend.borrow_clients()->subscribers, call.subscriber()));
}

Answer list_sessions(Backend& backend, const Call& call) {
  Page page(call);
  auto seats = backend.borrow_clients()->subscribers.read(call.subscriber()).playing;
  page.cut(seats, [](const store::Household::Seat& seat) { return seat.session.number; });
  return page.with(office::describe_seats(seats));
}

Answer close_session(Backend& backend, const Call& call) {
  std::uint64_t number = 0;
  if (!absl::SimpleHexAtoi(call.parameter("id"), &number)) {
    throw Problem(Status::kBadRequest, "id must be the `session` of one that is listed");
  }
  if (!backend.borrow_clients()->subscribers.close_session(call.subscriber(), number)) {
    throw Problem(Status::kNotFound, "this subscriber has no such session, or it has ended");
  }
  return about(call, {{"session", fmt::format("{:016x}", number)}, {"closed", true}});
}

Answer refund(bool stands, Backend& backend, const Call& call) {
  const SubscriberId subscriber = call.subscriber();
  const Title film = backend.find_film(call.parameter("film")).title();
  backend.borrow_clients()->subscribers.refund(subscriber, film, stands);
  return about(call, {{"film_id", film.film_id}, {"revoked", stands}});
}

}  // namespace

Routes route_subscribers() {
  return {{"issueToken", issue_token},
          {"showSubscriber", show},
          {"forgetSubscriber", forget},
          {"blockSubscriber", block},
          {"unblockSubscriber", unblock},
          {"listSessions", list_sessions},
          {"closeSession", close_session},
          {"revokeFilm", std::bind_front(refund, true)},
          {"restoreFilm", std::bind_front(refund, false)}};
}

}  // namespace kvod::api
