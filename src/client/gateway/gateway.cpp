#include "client/gateway/gateway.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <boost/asio/thread_pool.hpp>
#include <csignal>

#include "base/io/udp.h"
#include "client/gateway/listener.h"
#include "client/gateway/rack.h"
#include "client/gateway/rtsp/connection.h"
#include "client/gateway/web/site.h"
#include "operate/cluster/credentials.h"
#include "service/store/catalog/follower.h"

namespace kvod::gateway {
namespace {

constexpr Duration kLogEvery = std::chrono::seconds(2);
constexpr std::size_t kThreads = 4;  // for boxes, and as many for connections

// Connections post to the rack as they die, and the rack's tasks hold their strands. So a pool is
// ended while the rack lives, and destroyed only after it.
struct Pool : boost::asio::thread_pool {
  using thread_pool::thread_pool;

  void halt() {
    stop();
    join();
  }
  using thread_pool::shutdown;
};

// An RTSP connection may have three descriptors, and half of them all are for viewers.
std::size_t lobby_room() {
  constexpr rlim_t kMost = 4096;
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  return std::min(files.rlim_cur / 6, kMost);
}

}  // namespace

void run(const cluster::Cluster& cluster, std::uint32_t id) {
  const cluster::Node& node = cluster.node({cluster::Role::kGateway, id});
  const auth::Keys keys = cluster::load_keys(cluster);
  io::raise_file_limit();
  std::signal(SIGPIPE, SIG_IGN);

  Incidents incidents;
  Lobby lobby(lobby_room());
  Library library;
  Pool connections(kThreads);
  Pool errands(1);
  Rack rack(cluster, kThreads, incidents);
  const Services services{cluster, keys, library, rack, lobby, incidents, errands.get_executor()};
  const absl::Cleanup end_connections = [&] {
    for (Pool* pool : {&connections, &errands}) pool->halt();
    for (Pool* pool : {&errands, &connections}) pool->shutdown();
  };

  io::Loop loop;
  Directory directory;
  const store::Follower follower(cluster::store_config(cluster), directory, loop.poster(),
                                 [&](Time) { library.replace(directory); },
                                 {{node.name.to_string(), node.folder}});
  const io::StopSignals signals(loop, [&](Time) { loop.stop(); });
  io::Timer logger(loop, [&](Time now) {
    incidents.log_news();
    logger.set(now + kLogEvery);
  });
  logger.set(io::Loop::now());

  listen(connections.get_executor(), node.address, rtsp::serve, services);
  listen(connections.get_executor(), node.second_address(), web::serve, services);
  spdlog::info("RTSP at {}, web site at {}", node.address.to_string(),
               node.second_address().to_string());
  loop.run();
  rack.shut_down();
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
