#include "service/access/rights.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <functional>

#include "base/core/unicode.h"

namespace kvod::access {

bool opens(const auth::Claim& claim, const Title& title) {
  if (claim.opens_all()) return true;
  using auth::Terms;
  const auto holds = [&](Terms::Right right) {
    return std::ranges::count(claim.terms->rights, right) > 0;
  };
  // An earlier release may have stored a label that looks like the right to another film.
  const auto allows_label = [&](std::string_view label) {
    return !label.starts_with(Terms::kFilm) && holds(Terms::right_to(label));
  };
  const auto allows_film = [&](std::string_view id) {
    return holds(Terms::right_to_film(canonical(id)));
  };
  return std::ranges::any_of(title.labels, allows_label) || allows_film(title.film_id) ||
         std::ranges::any_of(title.aliases, allows_film);
}

std::optional<Refusal> check_rights(const auth::Claim& claim, const Title& title,
                                    const store::Orders* orders) {
  if (orders != nullptr) {
    if (orders->blocked_since) return Refusal{wire::BLOCKED, "the account is blocked"};
    const auto is_refunded = std::bind_front(&store::Orders::has_refunded, orders);
    if (is_refunded(title.film_id) || std::ranges::any_of(title.aliases, is_refunded)) {
      return Refusal{wire::NOT_ALLOWED, "this film has been closed to your account"};
    }
  }
  if (opens(claim, title)) return std::nullopt;
  return Refusal{wire::NOT_ALLOWED, "the token does not allow this title"};
}

std::optional<Refusal> check_rights(const auth::Claim& claim, const Title& title,
                                    const Directory& directory, const store::StopList& stop_list) {
  const Title* successor =
      claim.opens_all() ? nullptr : directory.find_by_viewings(title.viewings_id());
  const bool replaced = successor != nullptr && !successor->retired;
  return check_rights(claim, replaced ? *successor : title,
                      stop_list.find_orders(claim.subscriber));
}

std::optional<Refusal> check_key_holder(const auth::Claim& claim, const Title& title) {
  if (!title.protection || claim.guards_film()) return std::nullopt;
  return Refusal{wire::NOT_ALLOWED, "this film is protected, and the token is not a set-top box's"};
}

std::optional<Refusal> check_purged(const Directory& directory, TitleId id) {
  if (!directory.purged.contains(id)) return std::nullopt;
  return Refusal{wire::TITLE_ERASED, "the title has been withdrawn"};
}

Refusal displaced() { return {wire::DISPLACED, "displaced by another screen of the household"}; }

std::optional<Refusal> check_session(const store::SessionName& session,
                                     std::optional<AccessId> node,
                                     const store::StopList& stop_list) {
  if (stop_list.forgot(session)) return Refusal{wire::BLOCKED, "the account has been erased"};
  if (stop_list.has_closed(session)) {
    return Refusal{wire::NOT_ALLOWED, "this viewing was ended from your account"};
  }
  if (stop_list.displaces(session, node)) return displaced();
  return std::nullopt;
}

std::optional<Refusal> check_window(const Title& title, store::Date date) {
  const auth::WallTime now = std::chrono::floor<std::chrono::seconds>(date);
  const LicenceWindow& window = title.window;
  if (window.contains(now)) return std::nullopt;
  const bool early = window.opens && now < *window.opens;
  const auto edge = (early ? window.opens : window.closes).value_or(now);
  return Refusal{wire::NOT_ALLOWED, fmt::format("the licence for this title {} at {:%F %T} UTC",
                                                early ? "begins" : "ended",
                                                fmt::gmtime(edge.time_since_epoch().count()))};
}

}  // namespace kvod::access
