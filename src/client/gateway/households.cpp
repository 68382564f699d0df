#include "client/gateway/households.h"

#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "base/core/error.h"
#include "service/store/etcd/agreed_clock.h"
#include "service/store/subscribers/subscribers.h"

namespace kvod::gateway {
namespace {

// For the store, and for one's turn. So those in the queue do not each wait for a store that is
// down.
constexpr Duration kPatienceOfAPage = std::chrono::seconds(2);

}  // namespace

struct Households::Connection {
  explicit Connection(const CurrentKeys& current)
      : keys(current.get()),
        clock(current.store_config()),
        subscribers(current.store_config(), &clock, kPatienceOfAPage) {}

  auth::Keys keys;
  store::AgreedClock clock;
  store::Subscribers subscribers;
};

Households::Households(const CurrentKeys& keys, boost::asio::any_io_executor worker)
    : keys_(keys), worker_(std::move(worker)) {}

Households::~Households() = default;

boost::asio::awaitable<bool> Households::visit(
    const std::function<void(store::Subscribers&)>& work) {
  const Time give_up = std::chrono::steady_clock::now() + kPatienceOfAPage;
  const auto task = [&]() -> boost::asio::awaitable<bool> {
    co_return std::chrono::steady_clock::now() < give_up&& visit_now(work);
  };
  co_return co_await boost::asio::co_spawn(worker_, task, boost::asio::use_awaitable);
}

bool Households::visit_now(const std::function<void(store::Subscribers&)>& work) try {
  if (!connection_ || connection_->keys != keys_.get()) {
    connection_ = std::make_unique<Connection>(keys_);
  }
  work(connection_->subscribers);
  return true;
} catch (const Error& error) {
  spdlog::debug("cannot reach a household's places: {}", error.what());
  return false;
}

}  // namespace kvod::gateway
