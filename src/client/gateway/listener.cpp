#include "client/gateway/listener.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/strand.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "base/core/error.h"
#include "base/os/descriptor.h"

namespace kvod::gateway {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

// Each connection inherits these from the listener.
void tune(tcp::acceptor& acceptor) {
  const auto set = [&](int level, int option, int value) {
    os::checked(::setsockopt(acceptor.native_handle(), level, option, &value, sizeof value),
                "set a socket option");
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  // Film that the player has not taken then waits in our memory, which viewers share.
  set(IPPROTO_TCP, TCP_NOTSENT_LOWAT, 128 << 10);
  // A player that vanished during a pause is noticed within half a minute, and then frees its
  // screen.
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 10);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 2);
}

asio::awaitable<void> converse(tcp::socket socket, Lobby::Host host, Protocol serve,
                               const Services& services) try {
  co_await serve(Channel::open(std::move(socket), host, services.lobby, services.incidents),
                 services);
} catch (const boost::system::system_error& error) {
  spdlog::debug("a connection ended: {}", error.code().message());
} catch (const std::exception& error) {
  spdlog::warn("dropped a connection: {}", error.what());
}

asio::awaitable<void> accept(tcp::acceptor acceptor, Protocol serve, const Services& services) {
  while (true) {
    const asio::any_io_executor strand = asio::make_strand(acceptor.get_executor());
    boost::system::error_code failure;
    tcp::endpoint peer;
    tcp::socket socket = co_await acceptor.async_accept(
        strand, peer, asio::redirect_error(asio::use_awaitable, failure));
    if (failure) {
      spdlog::warn("cannot accept a connection: {}", failure.message());
      asio::steady_timer rest(strand, std::chrono::seconds(1));
      co_await rest.async_wait(asio::use_awaitable);
    } else {
      const Lobby::Host host = peer.address().to_v4().to_uint();
      asio::co_spawn(strand, converse(std::move(socket), host, serve, services), asio::detached);
    }
  }
}

}  // namespace

void listen(Address address, Protocol serve, const Services& services) try {
  tcp::acceptor acceptor(services.threads, {asio::ip::address_v4(address.ip), address.port});
  tune(acceptor);
  asio::co_spawn(services.threads, accept(std::move(acceptor), serve, services), asio::detached);
} catch (const boost::system::system_error& error) {
  throw Error("cannot listen at {}: {}", address.to_string(), error.code().message());
}

}  // namespace kvod::gateway
