#include "base/http/server.h"

#include <absl/cleanup/cleanup.h>

#include <future>
#include <list>

#include "base/core/error.h"
#include "base/http/streams.h"
#include "base/tls/credentials.h"

namespace kvod::http {
namespace {

constexpr Duration kTimeForHead = std::chrono::seconds(5);

std::optional<std::uint8_t> peek(const httplib::Stream& connection) {
  std::uint8_t byte = 0;
  if (::recv(connection.socket(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) != 1) return std::nullopt;
  return byte;
}

// A thread for each connection that has spoken, so that half a request holds up no other.
class Connections final : public httplib::TaskQueue {
 public:
  void enqueue(std::function<void()> serve) override {
    using namespace std::chrono_literals;
    const auto has_ended = [](const auto& each) {
      return each.wait_for(0s) == std::future_status::ready;
    };
    for (open_.remove_if(has_ended); open_.size() >= kMostOpen; open_.remove_if(has_ended)) {
      open_.front().wait_for(10ms);
    }
    try {
      open_.push_back(std::async(std::launch::async, serve));
    } catch (const std::system_error&) {
      serve();  // there is no thread to spare, and the exception would end the whole node
    }
  }
  void shutdown() override { open_.clear(); }

 private:
  static constexpr std::size_t kMostOpen = 256;  // a quarter of the usual limit on open files

  std::list<std::future<void>> open_;
};

}  // namespace

Server::Server(std::size_t threads, const KeyRing& secret)
    : tls_(SSL_CTX_new(TLS_server_method()), SSL_CTX_free), free_turns_(threads) {
  tls::use_credentials(tls_.get(), tls::derive_credentials(secret));
  SSL_CTX_set_min_proto_version(tls_.get(), TLS1_3_VERSION);
  SSL_CTX_set_num_tickets(tls_.get(), 0);
  new_task_queue = [] { return new Connections; };
  set_tcp_nodelay(true);
  // The library's default, SO_REUSEPORT, would let a second copy of a node listen here too.
  set_socket_options([](int socket) {
    const int on = 1;
    ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    // The kernel keeps a connection until it speaks or is overdue, so a silent one holds no thread.
    const int seconds = static_cast<int>(to_seconds(kTimeForHead));
    ::setsockopt(socket, IPPROTO_TCP, TCP_DEFER_ACCEPT, &seconds, sizeof seconds);
  });
}

Server::~Server() {
  stop();
  if (thread_.joinable()) thread_.join();
}

void Server::start(Address address) {
  // Silent connections count against the backlog, which the library sets to 5.
  if (!bind_to_port(address.host(), address.port) || ::listen(svr_sock_, SOMAXCONN) != 0) {
    throw Error("cannot listen on TCP {}", address.to_string());
  }
  thread_ = std::thread([this] { listen_after_bind(); });
  while (!is_running()) std::this_thread::yield();  // until then, `stop` does nothing
}

bool Server::process_and_close_socket(socket_t socket) {
  const bool stopping = svr_sock_ == INVALID_SOCKET;
  // Despite its name, this only makes a stream of a socket.
  const bool served =
      !stopping &&
      httplib::detail::process_client_socket(
          socket, read_timeout_sec_, read_timeout_usec_, write_timeout_sec_, write_timeout_usec_,
          [this](httplib::Stream& connection) { return serve(connection); });
  ::shutdown(socket, SHUT_RDWR);
  ::close(socket);
  return served;
}

void Server::await_turn() {
  std::unique_lock lock(mutex_);
  turn_ended_.wait(lock, [this] { return free_turns_ > 0; });
  --free_turns_;
}

void Server::end_turn() {
  const std::scoped_lock lock(mutex_);
  ++free_turns_;
  turn_ended_.notify_one();
}

bool Server::serve(httplib::Stream& connection) {
  const Time give_up = std::chrono::steady_clock::now() + kTimeForHead;
  const std::optional<std::uint8_t> first = peek(connection);
  if (!first) return false;
  // No request begins with the byte that a TLS handshake does.
  std::optional<TlsStream> tls;
  if (first == SSL3_RT_HANDSHAKE && !tls.emplace(&connection, tls_.get()).accept(give_up)) {
    return false;
  }
  BoundedStream stream(tls ? &*tls : &connection, give_up);
  bool closed = false;
  bool is_handled = false;
  const absl::Cleanup make_way = [&] {
    if (is_handled) end_turn();
  };
  return process_request(stream, true, closed, [&](httplib::Request& request) {
    stream.end_head();
    await_turn();
    is_handled = true;
    request.ranges.clear();  // each would draw another copy of the answer
    request.ssl = tls ? tls->session() : nullptr;
  });
}

}  // namespace kvod::http
