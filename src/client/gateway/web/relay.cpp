#include "client/gateway/web/relay.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/strip.h>
#include <uriparser/Uri.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/experimental/awaitable_operators.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>

#include "base/core/level_headers.h"
#include "base/io/loop.h"
#include "base/os/entropy.h"
#include "client/gateway/hls/sessions.h"
#include "client/gateway/peers.h"
#include "client/gateway/web/hls_route.h"
#include "client/gateway/whereabouts.h"
#include "protocol/auth/primitives.h"

namespace kvod::gateway::web {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using namespace std::chrono_literals;
using namespace asio::experimental::awaitable_operators;

// A peer asks whether a gateway holds a request's viewing by sending that request as OPTIONS.
constexpr HttpStatus kHeld = HttpStatus::ok;
constexpr HttpStatus kBidFor = HttpStatus::conflict;
constexpr HttpStatus kNotHeld = HttpStatus::misdirected_request;

// A gateway that cannot serve gives its viewings and bids up, but only to a peer that says this.
constexpr const char* kCanServe = "Kvod-Healthy";

// A gateway that is draining asks a peer by this to serve a request as though its player had sent
// it.
constexpr const char* kTakeOver = "Kvod-Take-Over";

constexpr Duration kTimeToSay = 1500ms;
constexpr Duration kAskHolderEvery = 1s;
constexpr Duration kLookAtPlayerEvery = 100ms;
constexpr int kMostRounds = 40;
// So that the rounds outlast a rival's search, which may wait for a silent peer.
constexpr std::chrono::milliseconds kLongestBackOff{300};

// One request for a viewing that may be elsewhere.
struct Errand {
  Pass pass;
  Request request;  // as a peer is to have it
  Channel& channel;
  const Services& services;
};

std::string escaped(const std::string& text) {
  std::string out(3 * text.size() + 1, '\0');
  out.resize(
      uriEscapeExA(text.data(), text.data() + text.size(), out.data(), URI_FALSE, URI_FALSE) -
      out.data());
  return out;
}

// A peer may have another prefix, and must name the site that the player knows.
Request for_a_peer(const Url& url, const Request& request, const Channel& channel,
                   const Services& services) {
  std::string target = '/' + escaped(url.path.substr(1));
  char mark = '?';
  for (const auto& [name, value] : url.query) {
    target += std::exchange(mark, '&') + escaped(name) + '=' + escaped(value);
  }
  Request passed(request.method(), target, 11, request.body());
  for (const char* name : {"User-Agent", "CMCD-Request", "CMCD-Status"}) {
    if (request.count(name) > 0) passed.set(name, request[name]);
  }
  const std::string site = site_of(request, last_hop_of(channel), services.node);
  const std::size_t colon = site.find("://");
  passed.set("X-Forwarded-Proto", site.substr(0, colon));
  passed.set("X-Forwarded-Host", site.substr(colon + 3));
  if (services.why_unhealthy() == nullptr) passed.set(kCanServe, "1");
  passed.prepare_payload();
  return passed;
}

Response response_of(Peers::Reply reply) {
  const auto owner = std::make_shared<Peers::Reply>(std::move(reply));
  const std::string& body = owner->body();
  const std::string_view phrase = owner->reason();
  const std::size_t cause = phrase.find(": ");
  Response response{.status = owner->result(),
                    .type = (*owner)[http::field::content_type],
                    .owner = owner,
                    .cause = cause == phrase.npos ? "" : std::string(phrase.substr(cause + 2))};
  if (!body.empty()) response.film = {auth::bytes_of(body)};
  return response;
}

asio::awaitable<void> nap(Duration length) {
  asio::steady_timer timer(co_await asio::this_coro::executor, length);
  co_await timer.async_wait(asio::use_awaitable);
}

asio::awaitable<Response> serve_here(const Url& url, const Request& request, Channel& channel,
                                     const Services& services) {
  return (url.path == hls::kLicencePath ? serve_licence : serve_hls)(url, request, channel,
                                                                     services);
}

// A peer that is silent holds nothing.
asio::awaitable<HttpStatus> ask_peer(Peers& peers, std::size_t peer, Request question) {
  question.method(http::verb::options);
  const auto first = co_await (peers.exchange(peer, std::move(question)) || nap(kTimeToSay));
  const bool has_answered = first.index() == 0 && std::get<0>(first).has_value();
  peers.note_answer(peer, has_answered);
  co_return has_answered ? std::get<0>(first)->result() : kNotHeld;
}

struct Search {
  std::size_t unanswered = 0;
  std::optional<std::size_t> holder;
  bool has_rival = false;
  asio::steady_timer bell;
};

// Asks them all at once, and does not wait for the rest once one holds the viewing or bids for it.
// A beaten bid that waited for a silent peer would beat its rival's next one, and so on for ever.
asio::awaitable<std::shared_ptr<Search>> search_peers(const Errand& errand) {
  Peers& peers = errand.services.peers;
  const auto strand = errand.channel.get_executor();
  const auto search = std::make_shared<Search>(peers.size(), std::nullopt, false,
                                               asio::steady_timer(strand, Time::max()));
  for (std::size_t peer = 0; peer < peers.size(); ++peer) {
    asio::co_spawn(strand, ask_peer(peers, peer, errand.request),
                   [search, peer](const std::exception_ptr& failure, HttpStatus said) {
                     if (!failure && said == kHeld) search->holder = peer;
                     search->has_rival |= !failure && said == kBidFor;
                     --search->unanswered;
                     search->bell.cancel();
                   });
  }
  while (!search->holder && !search->has_rival && search->unanswered > 0) {
    boost::system::error_code rung;
    co_await search->bell.async_wait(asio::redirect_error(asio::use_awaitable, rung));
  }
  co_return search;
}

// An admitted player waits for as long as it likes, so only asking shows that its holder has
// failed.
asio::awaitable<void> until_player_or_holder_has_gone(const Errand& errand, std::size_t peer) {
  for (HttpStatus said = kHeld; said == kHeld;) {
    for (Duration waited{}; waited < kAskHolderEvery; waited += kLookAtPlayerEvery) {
      co_await nap(kLookAtPlayerEvery);
      if (errand.channel.peer_has_hung_up()) co_return;
    }
    said = co_await ask_peer(errand.services.peers, peer, errand.request);
  }
}

// Empty if that peer does not hold the viewing after all. Throws if the player hangs up.
asio::awaitable<std::optional<Response>> pass_to(const Errand& errand, std::size_t peer) {
  Channel& channel = errand.channel;
  channel.keep_open();
  const absl::Cleanup back_to_lobby = [&channel, was_watching = channel.is_watching()] {
    channel.set_watching(was_watching);
  };
  channel.set_watching(true);
  auto first = co_await (errand.services.peers.exchange(peer, errand.request) ||
                         until_player_or_holder_has_gone(errand, peer));
  if (first.index() == 0 && std::get<0>(first) && std::get<0>(first)->result() != kNotHeld) {
    co_return response_of(std::move(*std::get<0>(first)));
  }
  if (channel.peer_has_hung_up()) throw boost::system::system_error(asio::error::eof);
  co_return std::nullopt;
}

// A token names only a screen, whose viewings may be at several gateways.
asio::awaitable<Response> serve_licence_of_screen(const Url& url, const Request& request,
                                                  const Errand& errand) {
  Response own = co_await serve_here(url, request, errand.channel, errand.services);
  for (std::size_t peer = 0; peer < errand.services.peers.size(); ++peer) {
    if (own.status == HttpStatus::ok) break;
    std::optional<Response> other = co_await pass_to(errand, peer);
    if (other && other->status == HttpStatus::ok) co_return std::move(*other);
  }
  if (own.status == kNotHeld) own.status = HttpStatus::service_unavailable;
  co_return own;
}

// Empty if the viewing has moved meanwhile, or a rival may be taking it up.
asio::awaitable<std::optional<Response>> serve_at_holder(const Url& url, const Request& request,
                                                         const Errand& errand) {
  const auto& [pass, passed, channel, services] = errand;
  Whereabouts::Bid bid;
  std::optional<std::size_t> holder;
  // A gateway that is cut from its hub never hears that a peer has taken its viewing over.
  if (!services.hls.holds(pass) || services.why_unhealthy() != nullptr) {
    holder = services.whereabouts.last_holder(pass);
    if (!holder) {
      bid = services.whereabouts.bid_for(pass);
      const std::shared_ptr<Search> search = co_await search_peers(errand);
      holder = search->holder;
      if (!holder && search->has_rival) co_return std::nullopt;
    }
  }
  if (!holder) {
    Response own = co_await serve_here(url, request, channel, services);
    co_return own.status == kNotHeld ? std::nullopt : std::optional(std::move(own));
  }
  bid.reset();
  services.whereabouts.note(io::Loop::now(), pass, *holder);
  std::optional<Response> other = co_await pass_to(errand, *holder);
  if (!other) services.whereabouts.forget(pass);
  co_return other;
}

// A proxy may never look at /health. Empty if no peer can serve.
asio::awaitable<std::optional<Response>> hand_over(Errand errand) {
  const Services& services = errand.services;
  errand.request.set(kTakeOver, "1");
  const bool is_under_way = !errand.pass.grant.empty();
  const std::optional<std::size_t> holder =
      is_under_way ? services.whereabouts.last_holder(errand.pass) : std::nullopt;
  const std::size_t first = holder.value_or(os::fresh_seed() % services.peers.size());
  for (std::size_t step = 0; step < services.peers.size(); ++step) {
    const std::size_t peer = (first + step) % services.peers.size();
    std::optional<Response> response = co_await pass_to(errand, peer);
    if (!response) continue;
    if (is_under_way) services.whereabouts.note(io::Loop::now(), errand.pass, peer);
    co_return response;
  }
  co_return std::nullopt;
}

asio::awaitable<Response> answer_peer(const Request& request, Channel& channel,
                                      const Services& services) {
  const std::optional<Url> url = Url::parse(request.target());
  const std::optional<Pass> pass = url ? viewing_named_by(*url, services) : std::nullopt;
  const bool is_question = request.method() == http::verb::options;
  if (url && request.count(kTakeOver) > 0) {
    if (services.why_unhealthy() != nullptr) co_return Response::say(kNotHeld, "not here");
    if (is_question) co_return Response::say(kHeld, "here");
    co_return co_await serve_app(*url, request, channel, services);
  }
  // The bid is read first, since it is withdrawn only after the viewing is held.
  const bool has_bid = pass && is_question && services.whereabouts.has_bid_for(*pass);
  const bool yields = request.count(kCanServe) > 0 && services.why_unhealthy() != nullptr;
  if (pass && yields) services.hls.give_up(*pass);
  if (!pass || yields || !services.hls.holds(*pass)) {
    co_return Response::say(has_bid && !yields ? kBidFor : kNotHeld, "not here");
  }
  if (is_question) co_return Response::say(kHeld, "here");
  co_return co_await serve_here(*url, request, channel, services);
}

}  // namespace

asio::awaitable<Response> serve_app(const Url& url, const Request& request, Channel& channel,
                                    const Services& services) {
  const auto pass = services.peers.size() > 0 ? viewing_named_by(url, services) : std::nullopt;
  if (services.drain.is_draining() && services.peers.size() > 0 &&
      may_be_balanced(request, services.node)) {
    const Errand errand{pass.value_or(Pass{}), for_a_peer(url, request, channel, services), channel,
                        services};
    if (std::optional<Response> other = co_await hand_over(errand)) co_return std::move(*other);
  }
  if (!pass) co_return co_await serve_here(url, request, channel, services);
  const Errand errand{*pass, for_a_peer(url, request, channel, services), channel, services};
  if (pass->grant.empty()) co_return co_await serve_licence_of_screen(url, request, errand);
  for (int round = 0; round < kMostRounds; ++round) {
    std::optional<Response> response = co_await serve_at_holder(url, request, errand);
    if (response) co_return std::move(*response);
    // Rivals wait for different times, so that one of them next searches alone.
    co_await nap(1ms * (os::fresh_seed() % kLongestBackOff.count()));
  }
  co_return Response::say(HttpStatus::service_unavailable,
                          "the gateways cannot agree on which has this viewing; try again");
}

asio::awaitable<void> serve_peer(Channel& channel, const Services& services) {
  constexpr std::uint32_t kMostHeadBytes = 256 << 10;  // a player's, with every byte escaped
  boost::beast::flat_buffer input;
  while (true) {
    channel.set_watching(true);
    channel.close_after(Peers::kLongestIdle);
    http::request_parser<Request::body_type> parser;
    parser.header_limit(kMostHeadBytes);
    co_await http::async_read(channel, input, parser, asio::use_awaitable);
    // To a gateway that is too old this one is silent. The access nodes tell it why.
    if (refusal_of_level(parser.get()[kNewestLevelHeader])) co_return;
    Response response = co_await answer_peer(parser.get(), channel, services);
    response.head_only = parser.get().method() == http::verb::head;
    channel.close_after(Peers::kLongestIdle);
    co_await send(channel, std::move(response), true);
  }
}

}  // namespace kvod::gateway::web
