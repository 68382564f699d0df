#include "base/http/server.h"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <thread>

#include "base/core/level_headers.h"
#include "base/http/visit.h"
#include "base/net/listener.h"
#include "base/os/resources.h"

namespace kvod::http {
namespace {

namespace asio = boost::asio;

constexpr std::size_t kMostStrangers = 256;  // a quarter of the usual limit on open files
// One could wait for everybody, but a handshake takes it some milliseconds.
constexpr std::size_t kMostWaiters = 4;

}  // namespace

// Passes each visit to and fro between the threads that wait for all peers, and the handlers'.
class Server::Door {
 public:
  Door(Server& server, std::size_t threads, const tls::Credentials& credentials)
      : server_(server), handlers_(threads) {
    tls::use_credentials(tls_.native_handle(), credentials);
    SSL_CTX_set_min_proto_version(tls_.native_handle(), TLS1_3_VERSION);
    // No client resumes a session, and making its tickets is much of a handshake's cost.
    SSL_CTX_set_num_tickets(tls_.native_handle(), 0);
  }
  Door(const Door&) = delete;

  ~Door() {
    waiting_.stop();
    waiters_.clear();
    if (const int port = server_.svr_sock_.exchange(INVALID_SOCKET); port != INVALID_SOCKET) {
      ::shutdown(port, SHUT_RDWR);
    }
    handlers_.stop();
    handlers_.join();
  }

  void open(Address address) {
    // The library breaks off a long answer unless this is a socket.
    server_.svr_sock_ =
        net::listen(waiting_.get_executor(), address, [this](auto socket, net::Lobby::Host host) {
          return welcome(std::make_shared<Visit>(std::move(socket), host, lobby_));
        });
    while (waiters_.size() < std::min(os::count_cores(), kMostWaiters)) {
      waiters_.emplace_back([this] { waiting_.run(); });
    }
  }

 private:
  asio::awaitable<void> welcome(std::shared_ptr<Visit> visit) {
    co_await visit->greet(tls_);
    co_await await_request(std::move(visit));
  }

  asio::awaitable<void> await_request(std::shared_ptr<Visit> visit) {
    co_await visit->await_head();
    // Strangers who were turned out are passed over, so the lobby bounds this queue's work too.
    asio::post(handlers_, [this, visit = std::move(visit)]() mutable {
      const bool may_go_on = !visit->was_evicted() && handle(*visit);
      const asio::any_io_executor strand = visit->get_executor();
      net::carry_on(strand, see_off(std::move(visit), may_go_on));
    });
  }

  asio::awaitable<void> see_off(std::shared_ptr<Visit> visit, bool may_go_on) {
    if (!visit->is_member()) {
      co_await visit->send_kept_answer();
    } else if (may_go_on) {
      co_await await_request(std::move(visit));
    }
  }

  // True if the connection can take another request.
  bool handle(Visit& visit) try {
    bool is_closed = false;
    const auto prepare = [&](httplib::Request& request) {
      request.ranges.clear();  // each would draw another copy of the answer
      request.ssl = visit.tls_session();
    };
    return server_.process_request(visit, !visit.is_member(), is_closed, prepare) && !is_closed;
  } catch (const std::exception& error) {
    spdlog::warn("dropped a request: {}", error.what());
    return false;
  }

  Server& server_;
  net::Lobby lobby_{kMostStrangers};
  asio::ssl::context tls_{asio::ssl::context::tls_server};
  asio::io_context waiting_;
  asio::thread_pool handlers_;  // its queue holds visits, which need all of the above
  std::vector<std::jthread> waiters_;
};

Server::Server(std::size_t threads, const tls::Credentials& credentials)
    : door_(std::make_unique<Door>(*this, threads, credentials)) {
  set_pre_routing_handler([](const httplib::Request& request, httplib::Response& response) {
    if (holds_secret(request)) return HandlerResponse::Unhandled;
    response.status = 401;
    return HandlerResponse::Handled;
  });
}

Server::~Server() = default;

void Server::set_pre_routing_handler(HandlerWithResponse handler) {
  httplib::Server::set_pre_routing_handler(
      [handler = std::move(handler)](const httplib::Request& request, httplib::Response& response) {
        const auto refusal = refusal_of_level(request.get_header_value(kNewestLevelHeader));
        if (!refusal || !holds_secret(request)) return handler(request, response);
        response.status = kUpgradeRequired;
        response.set_header(kClusterLevelHeader, *refusal);
        response.set_content(R"({"error":"it is at a level that this program does not support"})",
                             "application/json");
        return HandlerResponse::Handled;
      });
}

void Server::start(Address address) { door_->open(address); }

}  // namespace kvod::http
