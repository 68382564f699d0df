#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/thread_pool.hpp>
#include <thread>

#include "base/net/connection.h"
#include "operate/api/service.h"
#include "operate/cluster/cluster.h"
#include "operate/cluster/drain_switch.h"

namespace kvod::api {

// Speaks HTTP for a Service, on threads of its own.
class Port {
 public:
  // So many requests are carried out at once, which bounds what a node can ask of the store.
  static constexpr std::size_t kHandlers = 16;

  // Throws Error if it cannot listen, or the node's certificate will not do.
  Port(const cluster::Node& node, const Service& service, const auth::Keys& keys,
       cluster::DrainSwitch& drain);
  Port(const Port&) = delete;
  ~Port();

  int socket() const { return socket_; }  // at which it listens

 private:
  boost::asio::awaitable<void> serve(std::shared_ptr<net::Connection> connection);
  Answer obey(std::string_view order, std::string_view proof);
  boost::asio::awaitable<Answer> answer(net::Connection& connection, Request request);

  const cluster::Node& node_;
  const Service& service_;
  const auth::Keys keys_;
  cluster::DrainSwitch& drain_;
  int socket_ = -1;
  std::unique_ptr<boost::asio::ssl::context> tls_;
  net::Lobby lobby_;
  int files_ = 0;  // that are being read or loaded. Like the next, it is only for `waiter_`
  int calls_ = 0;  // waiting or under way
  boost::asio::io_context waiting_;
  boost::asio::thread_pool handlers_{kHandlers};
  std::jthread waiter_;
};

}  // namespace kvod::api
