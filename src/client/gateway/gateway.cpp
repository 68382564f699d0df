#include "client/gateway/gateway.h"

#include <absl/cleanup/cleanup.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/strand.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <csignal>

#include "base/os/descriptor.h"
#include "client/gateway/rtsp/connection.h"
#include "client/gateway/tuner.h"
#include "client/gateway/web/site.h"
#include "operate/cluster/credentials.h"
#include "service/store/catalog/follower.h"

namespace kvod::gateway {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;
using asio::ip::tcp;
using Protocol = asio::awaitable<void> (*)(tcp::socket, const Services&);

constexpr int kMaxConnections = 2 * Rack::kMaxBoxes;  // for each protocol

// A splice keeps its thread busy, so there must be others for the other players.
constexpr std::size_t kThreads = 8;

tcp::acceptor listen_at(asio::thread_pool& pool, Address address) try {
  return {pool, {asio::ip::address_v4(address.ip), address.port}};
} catch (const boost::system::system_error& error) {
  throw Error("cannot listen at {}: {}", address.to_string(), error.code().message());
}

void tune(tcp::socket& socket) {
  const auto set = [&](int level, int option, int value) {
    os::checked(::setsockopt(socket.native_handle(), level, option, &value, sizeof value),
                "set a socket option");
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  // Film that the player has not taken then waits in our queue, where we can see it.
  set(IPPROTO_TCP, TCP_NOTSENT_LOWAT, 128 << 10);
  // A player that vanished during a pause is noticed within two minutes.
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 10);
}

asio::awaitable<void> converse(tcp::socket socket, Protocol serve, const Services& services) try {
  tune(socket);
  co_await serve(std::move(socket), services);
} catch (const boost::system::system_error& error) {
  spdlog::debug("a connection ended: {}", error.code().message());
} catch (const std::exception& error) {
  spdlog::warn("dropped a connection: {}", error.what());
}

asio::awaitable<void> accept(tcp::acceptor acceptor, Protocol serve, const Services& services) {
  const auto open = std::make_shared<std::atomic<int>>(0);
  while (true) {
    const asio::any_io_executor strand = asio::make_strand(acceptor.get_executor());
    boost::system::error_code failure;
    tcp::socket socket =
        co_await acceptor.async_accept(strand, asio::redirect_error(asio::use_awaitable, failure));
    if (failure) {
      spdlog::warn("cannot accept a connection: {}", failure.message());
      asio::steady_timer rest(strand, 1s);
      co_await rest.async_wait(asio::use_awaitable);
    } else if (*open < kMaxConnections) {
      ++*open;
      asio::co_spawn(strand, converse(std::move(socket), serve, services),
                     [open](const std::exception_ptr&) { --*open; });
    }
  }
}

}  // namespace

void run(const cluster::Cluster& cluster, std::uint32_t id) {
  const cluster::Node& node = cluster.node({cluster::Role::kGateway, id});
  const auth::Keys keys = cluster::load_keys(cluster);
  io::raise_file_limit();
  std::signal(SIGPIPE, SIG_IGN);

  // Connections post to the loop as they die, and the loop's tasks hold their strands. So the pool
  // is shut down while the loop lives, and destroyed only after it.
  struct Pool : asio::thread_pool {
    using thread_pool::shutdown;
    using thread_pool::thread_pool;
  } pool(kThreads);
  io::Loop loop;
  Directory directory;
  Library library;
  Rack rack(loop, cluster);
  const Services services{cluster, keys, library, rack, asio::make_strand(pool)};
  const store::Follower follower(cluster::store_config(cluster), directory, loop.poster(),
                                 [&](Time) { library.replace(directory); });
  const io::StopSignals signals(loop, [&](Time now) { rack.shut_down(now); });
  const absl::Cleanup end_connections = [&] {
    pool.stop();
    pool.join();
    pool.shutdown();
  };

  asio::co_spawn(pool, accept(listen_at(pool, node.address), rtsp::serve, services),
                 asio::detached);
  asio::co_spawn(pool, accept(listen_at(pool, node.second_address()), web::serve, services),
                 asio::detached);
  spdlog::info("RTSP at {}, web site at {}", node.address.to_string(),
               node.second_address().to_string());
  loop.run();
}

Links links(const cluster::Node& gateway, const auth::Keys& keys) {
  const std::string token =
      auth::Token::issue(keys, {SubscriberId{0}, auth::wall_now() + std::chrono::days(30)})
          .to_string();
  const std::string site = gateway.second_address().to_string();
  return {fmt::format("http://{}/#token={}", site, token),
          fmt::format("http://{}/console#admin={}", site, auth::admin_password(keys)),
          fmt::format("rtsp://{}/TITLE?token={}", gateway.address.to_string(), token)};
}

}  // namespace kvod::gateway
