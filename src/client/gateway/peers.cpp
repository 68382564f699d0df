#include "client/gateway/peers.h"

#include <spdlog/spdlog.h>

#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>

#include "base/core/level_headers.h"
#include "base/tls/credentials.h"
#include "client/gateway/channel.h"

namespace kvod::gateway {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::use_awaitable;

// A peer sends this byte before its handshake. Neither HTTP nor TLS begins with it.
constexpr char kPeersMark = '\x01';
constexpr Duration kKeptForUse = Peers::kLongestIdle / 2;
constexpr std::size_t kMostReplyBytes = std::size_t{256} << 20;
constexpr std::size_t kReadAtOnce = 64 << 10;

}  // namespace

Peers::Peers(const cluster::Cluster& cluster, const cluster::Node& own, const CurrentKeys& keys,
             asio::any_io_executor threads)
    : keys_(keys), threads_(std::move(threads)) {
  for (const cluster::Node& node : cluster.nodes) {
    if (node.name.role == own.name.role && node.name != own.name) peers_.push_back({node});
  }
}

std::shared_ptr<asio::ssl::context> Peers::tls() {
  const KeyRing secret = keys_.get().derive("gateways");
  const std::scoped_lock lock(mutex_);
  if (!tls_ || secret != secret_) {
    secret_ = secret;
    tls_ = std::make_shared<asio::ssl::context>(asio::ssl::context::tlsv13);
    tls::use_credentials(tls_->native_handle(), tls::derive_credentials(secret));
    SSL_CTX_set_num_tickets(tls_->native_handle(), 0);
  }
  return tls_;
}

asio::awaitable<bool> Peers::accept(Channel& channel) {
  char first = 0;
  co_await channel.socket().async_receive(asio::buffer(&first, 1), asio::socket_base::message_peek,
                                          use_awaitable);
  if (first != kPeersMark) co_return false;
  co_await channel.socket().async_receive(asio::buffer(&first, 1), use_awaitable);
  const std::shared_ptr<asio::ssl::context> context = tls();
  co_await channel.offer_tls(*context);
  if (!channel.is_encrypted()) throw boost::system::system_error(asio::error::access_denied);
  co_return true;
}

asio::awaitable<std::unique_ptr<Peers::Line>> Peers::connect(std::size_t peer) {
  const Address address = peers_[peer].node.second_address();
  const asio::ip::tcp::endpoint endpoint(asio::ip::address_v4(address.ip), address.port);
  const std::shared_ptr<asio::ssl::context> context = tls();
  auto line = std::make_unique<Line>(threads_, *context);
  co_await line->next_layer().async_connect(endpoint, use_awaitable);
  line->next_layer().set_option(asio::ip::tcp::no_delay(true));
  co_await asio::async_write(line->next_layer(), asio::buffer(&kPeersMark, 1), use_awaitable);
  co_await line->async_handshake(asio::ssl::stream_base::client, use_awaitable);
  co_return line;
}

std::unique_ptr<Peers::Line> Peers::take_idle(std::size_t peer) {
  const Time now = std::chrono::steady_clock::now();
  const std::scoped_lock lock(mutex_);
  std::deque<Idle>& idle = peers_[peer].idle;
  while (!idle.empty() && now > idle.front().since + kKeptForUse) idle.pop_front();
  if (idle.empty()) return nullptr;
  std::unique_ptr<Line> line = std::move(idle.back().line);
  idle.pop_back();
  return line;
}

asio::awaitable<std::optional<Peers::Reply>> Peers::try_exchange(std::size_t peer,
                                                                 std::unique_ptr<Line> line,
                                                                 const Request& request) try {
  if (!line) line = co_await connect(peer);
  co_await http::async_write(*line, request, use_awaitable);
  http::response_parser<http::string_body> parser;
  parser.body_limit(kMostReplyBytes);
  parser.skip(request.method() == http::verb::head);
  boost::beast::flat_buffer input;
  input.reserve(kReadAtOnce);
  co_await http::async_read(*line, input, parser, use_awaitable);
  const std::scoped_lock lock(mutex_);
  peers_[peer].idle.push_back({std::move(line), std::chrono::steady_clock::now()});
  co_return parser.release();
} catch (const boost::system::system_error&) {
  co_return std::nullopt;
}

// A connection that was kept may be to a peer that has restarted since.
asio::awaitable<std::optional<Peers::Reply>> Peers::exchange(std::size_t peer, Request request) {
  request.set(kNewestLevelHeader, newest_level_header());
  if (std::unique_ptr<Line> kept = take_idle(peer)) {
    std::optional<Reply> reply = co_await try_exchange(peer, std::move(kept), request);
    if (reply) co_return reply;
  }
  co_return co_await try_exchange(peer, nullptr, request);
}

void Peers::note_answer(std::size_t peer, bool has_answered) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(peers_[peer].answers, has_answered) == has_answered) return;
  const cluster::Node& node = peers_[peer].node;
  if (has_answered) return spdlog::info("{} answers again", node.name.to_string());
  spdlog::warn("{} does not answer at {}, so its players' viewings are taken up here",
               node.name.to_string(), node.second_address().to_string());
}

}  // namespace kvod::gateway
