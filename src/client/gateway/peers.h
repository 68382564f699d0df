#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>
#include <deque>
#include <memory>
#include <mutex>

#include "client/gateway/current_keys.h"

namespace kvod::gateway {

class Channel;

// The cluster's other gateways, and the connections to them. These go to the web port, and carry
// HTTP in TLS by which each end proves that it has the cluster key. For any thread.
class Peers {
 public:
  using Request = boost::beast::http::request<boost::beast::http::string_body>;
  using Reply = boost::beast::http::response<boost::beast::http::string_body>;

  // Longer than a connection is kept for use again.
  static constexpr std::chrono::seconds kLongestIdle{60};

  Peers(const cluster::Cluster& cluster, const cluster::Node& own, const CurrentKeys& keys,
        boost::asio::any_io_executor threads);

  std::size_t size() const { return peers_.size(); }

  // Empty if the connection fails. It has no deadline, so the caller must cancel it.
  boost::asio::awaitable<std::optional<Reply>> exchange(std::size_t peer, Request request);
  // Logs each change, since a firewall between gateways would otherwise go unnoticed.
  void note_answer(std::size_t peer, bool has_answered);

  // Whether a new connection is a peer's. Throws if it only says so.
  boost::asio::awaitable<bool> accept(Channel& channel);

 private:
  using Line = boost::asio::ssl::stream<boost::asio::ip::tcp::socket>;
  struct Idle {
    std::unique_ptr<Line> line;
    Time since;
  };
  struct Peer {
    const cluster::Node& node;
    std::deque<Idle> idle;  // the oldest first
    bool answers = true;
  };

  std::shared_ptr<boost::asio::ssl::context> tls();
  std::unique_ptr<Line> take_idle(std::size_t peer);
  boost::asio::awaitable<std::unique_ptr<Line>> connect(std::size_t peer);
  boost::asio::awaitable<std::optional<Reply>> try_exchange(std::size_t peer,
                                                            std::unique_ptr<Line> line,
                                                            const Request& request);

  const CurrentKeys& keys_;
  boost::asio::any_io_executor threads_;
  std::mutex mutex_;
  std::deque<Peer> peers_;
  KeyRing secret_;  // of `tls_`
  std::shared_ptr<boost::asio::ssl::context> tls_;
};

}  // namespace kvod::gateway
