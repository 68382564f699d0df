#include "base/net/listener.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/strand.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "base/core/error.h"
#include "base/core/time.h"
#include "base/os/descriptor.h"

namespace kvod::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

// The peer waits in the kernel meanwhile, and the least patient of them waits for a second.
constexpr Duration kRestAfterFailure = std::chrono::milliseconds(100);
constexpr Duration kLogEvery = std::chrono::seconds(10);

// Each connection inherits these from the listener.
void tune(tcp::acceptor& acceptor) {
  const auto set = [&](int level, int option, int value) {
    os::checked(::setsockopt(acceptor.native_handle(), level, option, &value, sizeof value),
                "set a socket option");
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  // Film that the peer has not taken then waits in our memory, which viewers share.
  set(IPPROTO_TCP, TCP_NOTSENT_LOWAT, 128 << 10);
  // A peer that vanished while nothing was being sent is noticed within half a minute.
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 10);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 2);
}

// What a conversation does before it first waits must be on its strand too.
asio::awaitable<void> begin(std::shared_ptr<const Conversation> converse, tcp::socket socket,
                            Lobby::Host host) {
  co_await (*converse)(std::move(socket), host);
}

asio::awaitable<void> accept(tcp::acceptor acceptor, Address address,
                             std::shared_ptr<const Conversation> converse) {
  asio::steady_timer rest(acceptor.get_executor());
  Time next_log = Time::min();
  while (true) {
    std::string why;
    try {
      const asio::any_io_executor strand = asio::make_strand(acceptor.get_executor());
      tcp::endpoint peer;
      tcp::socket socket = co_await acceptor.async_accept(strand, peer, asio::use_awaitable);
      carry_on(strand, begin(converse, std::move(socket), peer.address().to_v4().to_uint()));
      continue;
    } catch (const boost::system::system_error& error) {
      if (error.code() == asio::error::invalid_argument) co_return;  // it has been shut down
      why = error.code().message();
    } catch (const std::exception& error) {
      why = error.what();
    }
    if (const Time now = std::chrono::steady_clock::now(); now >= next_log) {
      next_log = now + kLogEvery;
      spdlog::warn("cannot accept a connection at {}: {}", address.to_string(), why);
    }
    rest.expires_after(kRestAfterFailure);
    co_await rest.async_wait(asio::use_awaitable);
  }
}

}  // namespace

void carry_on(const asio::any_io_executor& strand, asio::awaitable<void> talk) {
  asio::co_spawn(strand, std::move(talk), [](const std::exception_ptr& failure) {
    try {
      if (failure) std::rethrow_exception(failure);
    } catch (const boost::system::system_error& error) {
      spdlog::debug("a connection ended: {}", error.code().message());
    } catch (const std::exception& error) {
      spdlog::warn("dropped a connection: {}", error.what());
    }
  });
}

int listen(const asio::any_io_executor& threads, Address address, Conversation converse) try {
  tcp::acceptor acceptor(threads, {asio::ip::address_v4(address.ip), address.port});
  tune(acceptor);
  const int socket = acceptor.native_handle();
  carry_on(threads, accept(std::move(acceptor), address,
                           std::make_shared<const Conversation>(std::move(converse))));
  return socket;
} catch (const boost::system::system_error& error) {
  throw Error("cannot listen on TCP {}: {}", address.to_string(), error.code().message());
}

}  // namespace kvod::net
