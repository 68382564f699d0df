#include "client/gateway/web/catalog.h"

#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>

#include "client/gateway/attachments.h"
#include "client/gateway/households.h"
#include "client/gateway/pass.h"
#include "client/gateway/tuner.h"
#include "operate/office/guide.h"
#include "operate/office/next_up.h"
#include "operate/office/titles.h"
#include "service/access/rights.h"

namespace kvod::gateway::web {
namespace {

constexpr std::size_t kTitlesPerPage = 60;

std::string_view bearer(std::string_view authorization) {
  constexpr std::string_view kBearer = "Bearer ";
  return authorization.starts_with(kBearer) ? authorization.substr(kBearer.size()) : "";
}

Response unauthorized(std::string_view authorization, const Services& services) {
  return Response::say(HttpStatus::unauthorized, services.fault_of_token(bearer(authorization)));
}

Response blocked() { return Response::say(HttpStatus::forbidden, "the account is blocked"); }

// Tells whether the token could begin a title now.
std::function<bool(const Title&)> offer_to(const auth::Token& token, const Services& services) {
  return [claim = token.claim, orders = services.library.orders_of(token.claim.subscriber),
          now = services.date()](const Title& title) {
    return !access::check_rights(claim, title, &orders) && title.window.contains(now);
  };
}

// `token` is what the header was found to hold.
std::optional<Response> refuse_household(const std::optional<auth::Token>& token,
                                         std::string_view authorization, const Services& services) {
  if (!token) return unauthorized(authorization, services);
  if (services.library.blocks(token->claim.subscriber)) return blocked();
  if (services.library.is_loaded()) return std::nullopt;
  return Response::say(HttpStatus::service_unavailable, Library::kNotLoaded);
}

std::string checksum_of_poster(const Title& title) {
  return title.about.poster == 0 ? "" : fmt::format("{:016x}", title.about.poster);
}

Seconds end_of_programme(const Title& title) {
  const bool is_padded = title.airing && title.airing->recorded_since;
  return is_padded ? to_seconds(title.airing->ends - *title.airing->recorded_since)
                   : title.timeline.length();
}

// A screen that is there only for the list.
struct Lister final : settop::Screen {
  explicit Lister(Channel& channel) : channel(channel) {}

  void tune(const Title& /*title*/) override {}
  void show(const box::FrameRun& /*run*/) override {}
  void tell(const settop::Notice& /*refusal*/) override { list(std::nullopt); }
  void list(const std::optional<std::vector<box::Unfinished>>& found) override {
    films = found;
    answered = true;
    channel.wake();
  }

  Channel& channel;
  std::optional<std::vector<box::Unfinished>> films;
  bool answered = false;
};

std::string film_of(const Title& title) { return fmt::format("{:016x}", raw(title.viewings_id())); }

}  // namespace

std::optional<Title> find_film(const std::string& film, const Library& library) {
  const auto is_it = [&](const Title& title) { return film_of(title) == film; };
  const std::vector<Title> found = library.search("", 0, 1, is_it).page;
  return found.empty() ? std::nullopt : std::optional(found.front());
}

std::optional<std::string> name_of_film(const std::string& film, const Library& library) {
  const std::optional<Title> title = find_film(film, library);
  return title ? std::optional(title->name) : std::nullopt;
}

nlohmann::json describe(const Title& title) {
  auto described = nlohmann::json::array();
  auto roles = nlohmann::json::array();
  for (std::size_t track = 0; track < title.audio_tracks.size(); ++track) {
    described.push_back(title.audio(track).role == AudioRole::kDescribed);
    roles.push_back(role_name(title.audio(track).role));
  }
  const About& about = title.about;
  return {{"name", title.name},
          {"id", fmt::format("{:016x}", raw(title.edition_id()))},
          {"film", film_of(title)},
          {"frames", title.timeline.extent.end},
          {"place_shift", title.place_shift},
          {"length_s", title.timeline.length()},
          {"recording", title.timeline.is_growing(auth::wall_now())},
          {"live_edge", title.timeline.last_playable(auth::wall_now())},
          {"protected", title.protection.has_value()},
          {"audio_tracks", title.audio_tracks},
          {"audio_described", described},
          {"audio_roles", roles},
          {"subtitles", office::describe_subtitles(title)},
          {"captions", title.captions.names()},
          {"channel", title.airing ? title.airing->channel : ""},
          {"ends_at_s", end_of_programme(title)},
          {"series", about.series},
          {"season", about.season},
          {"episode", about.episode},
          {"rating", about.rating},
          {"summary", about.summary},
          {"poster", checksum_of_poster(title)}};
}

Response list_titles(const Url& url, std::string_view authorization, const Services& services) {
  std::function<bool(const Title&)> is_shown;
  nlohmann::json answer;
  if (!auth::is_admin(services.keys.get(), authorization)) {
    const auto token = services.check_token(bearer(authorization));
    if (!token) return unauthorized(authorization, services);
    if (services.library.blocks(token->claim.subscriber)) return blocked();
    is_shown = offer_to(*token, services);
    answer["screens"] = token->claim.screens();
  }
  if (!services.library.is_loaded()) {
    return Response::say(HttpStatus::service_unavailable, Library::kNotLoaded);
  }
  std::size_t skip = 0;
  if (url.query.contains("skip") && !absl::SimpleAtoi(url.parameter("skip"), &skip)) {
    return Response::say(HttpStatus::bad_request, "skip must be a number");
  }
  if (url.query.contains("film")) {
    is_shown = [is_offered = is_shown, film = url.parameter("film")](const Title& title) {
      return film_of(title) == film && (!is_offered || is_offered(title));
    };
  }
  if (url.query.contains("no_programmes")) {
    is_shown = [is_offered = is_shown](const Title& title) {
      return !title.airing && (!is_offered || is_offered(title));
    };
  }
  const auto matches = services.library.search(url.parameter("q"), skip, kTitlesPerPage, is_shown);
  auto titles = nlohmann::json::array();
  for (const Title& title : matches.page) titles.push_back(describe(title));
  answer["total"] = matches.total;
  answer["titles"] = std::move(titles);
  return Response::of(answer);
}

Response list_programmes(const Url& url, std::string_view authorization, const Services& services) {
  constexpr std::size_t kMostInADay = 500;
  const auto token = services.check_token(bearer(authorization));
  if (auto refusal = refuse_household(token, authorization, services)) return *std::move(refusal);
  std::int64_t from = 0;
  std::int64_t until = 0;
  if (url.query.contains("channel") && (!absl::SimpleAtoi(url.parameter("from"), &from) ||
                                        !absl::SimpleAtoi(url.parameter("until"), &until))) {
    return Response::say(HttpStatus::bad_request, "from and until must be numbers");
  }
  const std::string channel = url.parameter("channel");
  std::uint64_t after = 0;
  std::ignore = absl::SimpleHexAtoi(url.parameter("after"), &after);
  const auto is_offered = offer_to(*token, services);
  auto titles = nlohmann::json::array();
  std::map<std::string_view, std::pair<std::int64_t, std::int64_t>> spans;
  const Title* last = nullptr;
  const auto programmes = services.library.programmes();
  for (const Title* title : *programmes) {
    if (!is_offered(*title)) continue;
    const Airing& airing = *title->airing;
    const std::int64_t start = airing.starts.time_since_epoch() / std::chrono::seconds(1);
    spans.try_emplace(airing.channel, start, start).first->second.second = start;
    const bool is_next = last != nullptr && raw(last->film_key()) == after &&
                         last->airing->channel == airing.channel;
    const bool is_asked_for = airing.channel == channel && start >= from && start < until;
    if ((is_next || is_asked_for) && titles.size() < kMostInADay) {
      titles.push_back(describe(*title));
    }
    last = title;
  }
  auto channels = nlohmann::json::array();
  for (const auto& [name, span] : spans) {
    channels.push_back({{"name", name}, {"first", span.first}, {"last", span.second}});
  }
  return Response::of({{"channels", channels}, {"titles", titles}});
}

boost::asio::awaitable<Response> list_unfinished(const Url& url, std::string_view authorization,
                                                 Channel& channel, const Services& services) {
  const auto token = services.check_token(bearer(authorization));
  if (auto refusal = refuse_household(token, authorization, services)) co_return *refusal;
  const auto lister = std::make_shared<Lister>(channel);
  auth::Token asking = *token;
  if (url.query.contains("others") && asking.claim.terms) {
    asking.claim.terms->rights.clear();
    // While the billing key is being changed, the access nodes may have only the token's own.
    asking = auth::Token::issue(billing_key_of(*token, services.keys.get()).value_or(Key{}),
                                asking.claim);
  }
  Tuner tuner(services.rack);
  tuner.plug({.token = asking}, lister, channel.get_executor());
  tuner.list_unfinished();
  while (!lister->answered) co_await channel.sleep_until_woken();
  if (!lister->films) {
    co_return Response::say(HttpStatus::service_unavailable, "The list cannot be read now.");
  }
  auto titles = nlohmann::json::array();
  auto other_ages = nlohmann::json::array();
  const auth::WallTime now = services.date();
  const auto could_play = offer_to(*token, services);
  for (const box::Unfinished& film : *lister->films) {
    const auto age = std::chrono::floor<std::chrono::seconds>(now - film.saved_at);
    if (const auto title = services.library.find(film.title); title && could_play(*title)) {
      titles.emplace_back(describe(*title))
          .update({{"position_s", film.position}, {"age_s", age.count()}});
    } else {
      other_ages.push_back(age.count());
    }
  }
  nlohmann::json answer;
  answer["titles"] = std::move(titles);
  answer["other_ages_s"] = std::move(other_ages);
  co_return Response::of(answer);
}

boost::asio::awaitable<Response> remove_unfinished(const Url& url, std::string_view authorization,
                                                   const Services& services) {
  const auto token = services.check_token(bearer(authorization));
  if (auto refusal = refuse_household(token, authorization, services)) co_return *refusal;
  const std::optional<Title> title = find_film(url.parameter("film"), services.library);
  if (!title || !offer_to(*token, services)(*title)) {
    co_return Response::say(HttpStatus::not_found, "no such film");
  }
  const std::function<void(store::Subscribers&)> remove = [&](store::Subscribers& store) {
    office::remove_place(store, token->claim.subscriber, *title);
  };
  if (!co_await services.households.visit(remove)) {
    co_return Response::say(HttpStatus::service_unavailable, "The film cannot be removed now.");
  }
  co_return Response::of(nlohmann::json::object());
}

boost::asio::awaitable<Response> list_next_up(std::string_view authorization,
                                              const Services& services) {
  const auto token = services.check_token(bearer(authorization));
  if (auto refusal = refuse_household(token, authorization, services)) co_return *refusal;
  nlohmann::json answer;
  nlohmann::json& titles = answer["titles"] = nlohmann::json::array();
  const auto episodes = services.library.episodes();
  const std::function<void(store::Subscribers&)> list = [&](store::Subscribers& store) {
    const office::Viewings viewings = store.read_viewings(token->claim.subscriber);
    const auto could_play = offer_to(*token, services);
    for (const office::NextUp& next : office::find_next_up(viewings, *episodes, services.date())) {
      if (titles.size() < kTitlesPerPage && could_play(*next.episode)) {
        titles.push_back(describe(*next.episode));
      }
    }
  };
  if (episodes->empty()) co_return Response::of(answer);
  if (!co_await services.households.visit(list)) {
    co_return Response::say(HttpStatus::service_unavailable, "The list cannot be read now.");
  }
  co_return Response::of(answer);
}

boost::asio::awaitable<Response> poster(const Url& url, const Services& services) {
  const auto title = services.library.find(url.parameter("title"));
  if (!title || title->about.poster == 0 ||
      checksum_of_poster(*title) != url.parameter("checksum")) {
    co_return Response::say(HttpStatus::not_found, "no such poster");
  }
  const auto jpeg = co_await services.attachments.poster(title->id, title->about.poster);
  if (!jpeg) co_return Response::say(HttpStatus::service_unavailable, "the store does not answer");
  co_return Response{.type = "image/jpeg", .text = *jpeg, .immutable = true};
}

}  // namespace kvod::gateway::web
