#include "client/gateway/web/site.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/websocket/rfc6455.hpp>
#include <nlohmann/json.hpp>

#include "base/core/error.h"
#include "client/gateway/hls/exchange.h"
#include "client/gateway/peers.h"
#include "client/gateway/rack.h"
#include "client/gateway/url.h"
#include "client/gateway/web/catalog.h"
#include "client/gateway/web/console.h"
#include "client/gateway/web/hls_route.h"
#include "client/gateway/web/metrics.h"
#include "client/gateway/web/player.h"
#include "client/gateway/web/relay.h"
#include "operate/cluster/program_status.h"
#include "operate/daemon/trouble_log.h"

namespace kvod::gateway::web {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using namespace std::chrono_literals;

constexpr Duration kTimeToAsk = 30s;
constexpr Duration kTimeToAskInAPause = 10min;
constexpr Duration kTimeToAnswer = 2min;
constexpr std::size_t kMostBodyBytes = 1024;  // only a ClearKey request has any

const std::map<std::string_view, std::string_view> kFiles{
#include "site.inc"
};
const std::map<std::string_view, std::string_view> kPages{{"/", "/index.html"},
                                                          {"/console", "/console.html"}};
const std::map<std::string_view, std::string_view> kTypes{
    {".html", "text/html; charset=utf-8"},
    {".css", "text/css; charset=utf-8"},
    {".js", "text/javascript; charset=utf-8"}};
constexpr auto say = Response::say;

Response file_at(std::string_view path) {
  if (kPages.contains(path)) path = kPages.at(path);
  if (!kFiles.contains(path)) return say(http::status::not_found, "no such page");
  return {.type = kTypes.at(path.substr(path.rfind('.'))), .text = std::string(kFiles.at(path))};
}

asio::awaitable<Response> console(const Url& url, std::string_view authorization,
                                  const Services& services) {
  if (!auth::is_admin(services.keys.get(), authorization)) {
    services.incidents.count(Incident::kBadToken);
    co_return say(http::status::unauthorized, "This needs the cluster's admin password.");
  }
  const std::string title = url.parameter("title");
  const auto look = [&]() -> asio::awaitable<Response> {
    co_return Response::of(console_figures(services.cluster, services.keys.store_config(), title));
  };
  co_return co_await asio::co_spawn(services.errands, look, asio::use_awaitable);
}

bool is_a_route(const Url& url) {
  constexpr std::array kOthers{"/health", "/troubles", "/metrics", "/poster"};
  return is_for_apps(url) || url.path.starts_with("/api/") || kPages.contains(url.path) ||
         kFiles.contains(url.path) || std::ranges::count(kOthers, url.path) > 0;
}

// A proxy may have taken the prefix off already, and the prefix may be a route's own first word.
std::optional<Url> url_of(const Request& request, const Services& services) {
  std::optional<Url> url = Url::parse(request.target());
  const std::string_view prefix = prefix_of(services.node);
  if (url && url->path.starts_with(prefix)) {
    if (Url rest{url->path.substr(prefix.size())}; is_a_route(rest)) url->path = rest.path;
  }
  return url;
}

// The page is refused too, so that it never sends the token of its link.
const char* why_unfit_for_secrets(const Request& request, const Channel& channel,
                                  const Services& services) {
  if (services.tls != nullptr && !channel.is_encrypted()) return "Use https:// here.";
  const Exposure exposure = exposure_of(request, last_hop_of(channel), services.node);
  if (exposure == Exposure::kNone) return nullptr;
  if (!services.node.clear_tokens) {
    return exposure == Exposure::kOnLastHop
               ? Services::kNeedsTls
               : "this seems to come through a proxy, which must end TLS and send "
                 "X-Forwarded-Proto: https, unless the gateway's entry has clear_tokens = true";
  }
  return auth::is_admin(services.keys.get(), request[http::field::authorization])
             ? "Without TLS all the way, the admin password is taken only from this machine."
             : nullptr;
}

nlohmann::json status_of(const Services& services) {
  const char* why = services.why_unhealthy();
  const std::size_t players = services.rack.load().boxes;
  nlohmann::json status = services.drain.status(players > 0);
  status.update({{"troubles", services.troubles()},
                 {"healthy", why == nullptr},
                 {"trouble", why == nullptr ? nlohmann::json() : why},
                 {"players", players},
                 {"has_catalog", services.library.is_loaded()},
                 {"key_fingerprint", auth::fingerprint(services.keys.get())}});
  status.update(cluster::program_status());
  return status;
}

Response obey(const Url& url, const Request& request, const Services& services) {
  if (!services.drain.obey(services.keys.get(), url.path,
                           request[cluster::DrainSwitch::kProofHeader])) {
    Response refusal = Response::of({{"error", "this needs the cluster's key: use kvod drain"}});
    refusal.status = http::status::forbidden;
    return refusal;
  }
  return Response::of(nlohmann::json::object());
}

asio::awaitable<Response> route(const std::optional<Url>& url, const Request& request,
                                Channel& channel, const Services& services) {
  const std::string_view authorization = request[http::field::authorization];
  if (!url) co_return say(http::status::bad_request, "malformed URL");
  const bool is_hls = is_for_apps(*url);
  const bool is_licence = url->path == hls::kLicencePath;
  const bool is_removal = url->path == "/api/unfinished" && request.method() == http::verb::delete_;
  if (is_hls && request.method() == http::verb::options) {
    co_return Response{.type = "text/plain", .for_any_site = true};
  }
  if (request.method() == http::verb::post && cluster::DrainSwitch::is_an_order(url->path)) {
    co_return obey(*url, request, services);
  }
  if (!is_licence && !is_removal && request.method() != http::verb::get &&
      request.method() != http::verb::head) {
    co_return say(http::status::not_implemented, "only GET and HEAD");
  }
  if (url->path == "/health") {
    const char* why = services.why_unhealthy();
    co_return why == nullptr ? say(http::status::ok, "ok")
                             : say(http::status::service_unavailable, why);
  }
  if (url->path == "/troubles") co_return say(http::status::ok, status_of(services).dump());
  if (url->path == "/metrics") co_return say(http::status::ok, metrics(services));
  if (const char* why = why_unfit_for_secrets(request, channel, services)) {
    Response refusal = say(http::status::forbidden, why);
    refusal.for_any_site = is_hls;
    co_return refusal;
  }

  if (is_hls) {
    Response response = co_await serve_app(*url, request, channel, services);
    response.for_any_site = true;
    co_return response;
  }
  if (url->path == "/poster") co_return co_await poster(*url, services);
  if (url->path == "/api/titles") co_return list_titles(*url, authorization, services);
  if (url->path == "/api/guide") co_return list_programmes(*url, authorization, services);
  if (url->path == "/api/next-up") co_return co_await list_next_up(authorization, services);
  if (is_removal) co_return co_await remove_unfinished(*url, authorization, services);
  if (url->path == "/api/unfinished") {
    co_return co_await list_unfinished(*url, authorization, channel, services);
  }
  if (url->path == "/api/console") co_return co_await console(*url, authorization, services);
  co_return file_at(url->path);
}

}  // namespace

asio::awaitable<void> serve(std::shared_ptr<Channel> channel, const Services& services) {
  channel->close_after(kTimeToAsk);
  if (co_await services.peers.accept(*channel)) co_return co_await serve_peer(*channel, services);
  if (services.tls != nullptr) co_await channel->offer_tls(*services.tls);
  boost::beast::flat_buffer input;
  const std::function most_body_bytes = [](const Request&) -> std::size_t {
    return kMostBodyBytes;
  };
  for (bool keep_alive = true; keep_alive;) {
    auto [request, failure] = co_await read_request(*channel, input, most_body_bytes);
    if (is_malformed(failure)) {
      co_await send(*channel, say(http::status::bad_request, failure.message()), false);
    }
    if (failure) co_return;
    channel->close_after(kTimeToAnswer);
    co_await channel->take_turn();
    const std::optional<Url> url = url_of(request, services);
    if (boost::beast::websocket::is_upgrade(request) && url && url->path == "/api/play" &&
        why_unfit_for_secrets(request, *channel, services) == nullptr) {
      co_return co_await serve_player(channel, std::move(request), services);
    }
    const cluster::DrainSwitch::Call call = services.drain.begin_call();
    Response response = co_await route(url, request, *channel, services);
    // A balancer that only passes TCP on chooses a gateway for each connection.
    keep_alive = request.keep_alive() && !services.drain.is_draining();
    response.head_only = request.method() == http::verb::head;
    // A player may pause in the middle of a segment, and would not ask for the rest again.
    response.film.empty() ? channel->close_after(kTimeToAnswer) : channel->keep_open();
    co_await send(*channel, std::move(response), keep_alive);
    channel->close_after(channel->is_watching() ? kTimeToAskInAPause : kTimeToAsk);
  }
}

}  // namespace kvod::gateway::web
