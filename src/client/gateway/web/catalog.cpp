#include "client/gateway/web/catalog.h"

#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>

#include "client/gateway/tuner.h"

namespace kvod::gateway::web {
namespace {

constexpr std::size_t kTitlesPerPage = 60;
constexpr const char* kNeedsToken = "This needs a current token.";

std::optional<auth::Token> bearer_token(std::string_view authorization, const Services& services) {
  constexpr std::string_view kBearer = "Bearer ";
  if (!authorization.starts_with(kBearer)) return std::nullopt;
  return services.check_token(authorization.substr(kBearer.size()));
}

nlohmann::json describe(const Title& title) {
  return {{"name", title.name},
          {"frames", title.timeline.frames},
          {"length_s", title.timeline.length()},
          {"audio_tracks", title.audio_tracks}};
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

}  // namespace

Response list_titles(const Url& url, std::string_view authorization, const Services& services) {
  if (!auth::is_admin(services.keys, authorization) && !bearer_token(authorization, services)) {
    return Response::say(HttpStatus::unauthorized, kNeedsToken);
  }
  std::size_t skip = 0;
  if (url.query.contains("skip") && !absl::SimpleAtoi(url.parameter("skip"), &skip)) {
    return Response::say(HttpStatus::bad_request, "skip must be a number");
  }
  const auto matches = services.library.search(url.parameter("q"), skip, kTitlesPerPage);
  auto titles = nlohmann::json::array();
  for (const Title& title : matches.page) titles.push_back(describe(title));
  return Response::of({{"total", matches.total}, {"titles", titles}});
}

boost::asio::awaitable<Response> list_unfinished(std::string_view authorization, Channel& channel,
                                                 const Services& services) {
  const auto token = bearer_token(authorization, services);
  if (!token) co_return Response::say(HttpStatus::unauthorized, kNeedsToken);
  const auto lister = std::make_shared<Lister>(channel);
  Tuner tuner(services.rack, {.token = *token}, lister, channel.get_executor());
  tuner.list_unfinished();
  while (!lister->answered) co_await channel.sleep_until_woken();
  if (!lister->films) {
    co_return Response::say(HttpStatus::service_unavailable, "The list cannot be read now.");
  }
  auto titles = nlohmann::json::array();
  for (const box::Unfinished& film : *lister->films) {
    if (const auto title = services.library.find(film.title)) {
      titles.emplace_back(describe(*title))["position_s"] = film.position;
    }
  }
  nlohmann::json answer;
  answer["titles"] = std::move(titles);
  co_return Response::of(answer);
}

}  // namespace kvod::gateway::web
