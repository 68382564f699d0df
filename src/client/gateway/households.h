#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <boost/asio/awaitable.hpp>
#include <functional>

#include "client/gateway/current_keys.h"

namespace kvod::store {
class Subscribers;
}

namespace kvod::gateway {

// The web page's way to what the store keeps of its household, for what no box does.
class Households {
 public:
  // Work blocks, so `worker` is one thread that has nothing else to do.
  Households(const CurrentKeys& keys, boost::asio::any_io_executor worker);
  ~Households();

  // Returns false if the work threw Error, or was not begun because too much is waiting.
  boost::asio::awaitable<bool> visit(const std::function<void(store::Subscribers&)>& work);

 private:
  struct Connection;

  bool visit_now(const std::function<void(store::Subscribers&)>& work);

  const CurrentKeys& keys_;
  boost::asio::any_io_executor worker_;
  std::unique_ptr<Connection> connection_;
};

}  // namespace kvod::gateway
