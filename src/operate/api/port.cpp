#include "operate/api/port.h"

#include <absl/cleanup/cleanup.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>

#include "base/net/listener.h"
#include "base/tls/certificate.h"
#include "client/gateway/web/approach.h"
#include "client/gateway/web/reading.h"

namespace kvod::api {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
namespace web = gateway::web;
using namespace std::chrono_literals;

// With the calls, that is half of the usual limit on open files.
constexpr std::size_t kMostIdleConnections = 256;
constexpr int kMostCalls = 256;
constexpr int kMostFiles = 2;
constexpr Duration kTimeToAsk = 30s;
constexpr Duration kTimeToSendAFile = 5min;
constexpr Duration kTimeToTakeAnswer = 30s;

asio::awaitable<void> send(net::Connection& connection, const Answer& answer, bool keep_alive) {
  http::response<http::string_body> response(static_cast<http::status>(answer.status), 11);
  response.set(http::field::content_type,
               answer.is_a_problem() ? "application/problem+json" : "application/json");
  response.set(http::field::cache_control, "no-store");
  response.set("X-Content-Type-Options", "nosniff");
  if (answer.status == Status::kUnauthorized) response.set(http::field::www_authenticate, "Bearer");
  if (answer.status == Status::kTooMany || answer.status == Status::kUnavailable) {
    response.set(http::field::retry_after, "1");
  }
  response.keep_alive(keep_alive);
  response.body() = !answer.text.empty()
                        ? answer.text
                        : answer.body.dump(-1, ' ', false, Json::error_handler_t::replace);
  response.prepare_payload();
  connection.close_after(kTimeToTakeAnswer);
  co_await http::async_write(connection, response, asio::use_awaitable);
}

Answer refusal_of(const boost::system::error_code& failure, std::size_t most_body_bytes) {
  if (failure == http::error::body_limit) {
    return Answer::of({Status::kTooLarge, "a body has {} bytes at most", most_body_bytes});
  }
  return Answer::of({Status::kBadRequest, "this is not HTTP: {}", failure.message()});
}

}  // namespace

Port::Port(const cluster::Node& node, const Service& service, const auth::Keys& keys,
           cluster::DrainSwitch& drain)
    : node_(node), service_(service), keys_(keys), drain_(drain), lobby_(kMostIdleConnections) {
  if (!node.certificate.empty()) tls_ = tls::load_certificate(node.certificate, node.private_key);
  socket_ = net::listen(
      waiting_.get_executor(), node.address, [this](auto socket, net::Lobby::Host host) {
        return serve(std::make_shared<net::Connection>(std::move(socket), host, lobby_));
      });
  waiter_ = std::jthread([this] { waiting_.run(); });
}

Port::~Port() {
  waiting_.stop();
  waiter_.join();
  handlers_.stop();
  handlers_.join();
}

asio::awaitable<void> Port::serve(std::shared_ptr<net::Connection> connection) {
  connection->enter_lobby();
  connection->close_after(kTimeToAsk);
  if (tls_) co_await connection->offer_tls(*tls_);
  boost::beast::flat_buffer input;
  for (bool keep_alive = true; keep_alive;) {
    const auto head_of = [&](const web::Request& asked) {
      return Request{
          std::string(asked.method_string()), std::string(asked.target()),
          std::string(asked[http::field::authorization]), "",
          web::exposure_of(asked, web::last_hop_of(*connection), node_) == web::Exposure::kNone};
    };
    std::size_t most = Request::kMostBodyBytes;
    std::optional<Answer> refusal;
    const absl::Cleanup count_off = [&] { files_ -= most > Request::kMostBodyBytes ? 1 : 0; };
    const std::function make_room = [&](const web::Request& head) -> std::size_t {
      try {
        if (!service_.awaits_a_file(std::chrono::steady_clock::now(), head_of(head))) return most;
        if (files_ >= kMostFiles) {
          throw Problem(Status::kTooMany, "{} files are being taken already", kMostFiles);
        }
      } catch (const Problem& problem) {
        refusal = Answer::of(problem);
        return most;
      }
      ++files_;
      connection->close_after(kTimeToSendAFile);
      input.reserve(Request::kMostBodyBytes);
      return most = Request::kMostFileBytes;
    };
    auto [asked, failure] = co_await web::read_request(*connection, input, make_room);
    if (web::is_malformed(failure)) {
      const Answer why = refusal.value_or(refusal_of(failure, most));
      co_await send(*connection, why, false);
    }
    if (failure) co_return;
    const cluster::DrainSwitch::Call call = drain_.begin_call();
    if (asked.method() == http::verb::post && cluster::DrainSwitch::is_an_order(asked.target())) {
      const Answer outcome = obey(asked.target(), asked[cluster::DrainSwitch::kProofHeader]);
      co_return co_await send(*connection, outcome, false);
    }
    // The answer to a HEAD may have no body, so its refusal must not be taken for the next answer.
    keep_alive = asked.keep_alive() && asked.method() != http::verb::head && !drain_.is_draining();
    Request request = head_of(asked);
    request.body = std::move(asked.body());
    const Answer answered = co_await answer(*connection, std::move(request));
    co_await send(*connection, answered, keep_alive);
    connection->close_after(kTimeToAsk);
  }
}

Answer Port::obey(std::string_view order, std::string_view proof) {
  if (drain_.obey(keys_, order, proof)) return {.body = Json::object()};
  return Answer::of({Status::kForbidden, "this needs the cluster's key: use kvod drain"});
}

// A connection that is owed the outcome of a call is not turned out for a stranger's.
asio::awaitable<Answer> Port::answer(net::Connection& connection, Request request) {
  auto received = service_.receive(std::chrono::steady_clock::now(), request);
  if (auto* at_once = std::get_if<Answer>(&received)) co_return std::move(*at_once);
  if (calls_ >= kMostCalls) {
    co_return Answer::of({Status::kTooMany, "{} requests are waiting already", kMostCalls});
  }
  ++calls_;
  const absl::Cleanup count_off = [this] { --calls_; };
  connection.leave_lobby();
  connection.keep_open();
  const auto carry_out = [&]() -> asio::awaitable<Answer> {
    co_return service_.carry_out(std::get<Call>(received));
  };
  Answer outcome = co_await asio::co_spawn(handlers_, carry_out, asio::use_awaitable);
  connection.enter_lobby();
  co_return outcome;
}

}  // namespace kvod::api
