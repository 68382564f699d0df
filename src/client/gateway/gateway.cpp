#include "client/gateway/gateway.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>

#include "base/io/interfaces.h"
#include "base/io/udp.h"
#include "base/os/resources.h"
#include "base/tls/certificate.h"
#include "client/gateway/attachments.h"
#include "client/gateway/hls/sessions.h"
#include "client/gateway/households.h"
#include "client/gateway/hub_watch.h"
#include "client/gateway/listener.h"
#include "client/gateway/peers.h"
#include "client/gateway/pressure.h"
#include "client/gateway/rack.h"
#include "client/gateway/rtsp/connection.h"
#include "client/gateway/rtsp/pass_book.h"
#include "client/gateway/store_watch.h"
#include "client/gateway/web/site.h"
#include "client/gateway/whereabouts.h"
#include "client/gateway/workers.h"

namespace kvod::gateway {
namespace {

constexpr Duration kLogEvery = std::chrono::seconds(2);
constexpr Duration kReadKeysEvery = std::chrono::seconds(1);
constexpr Duration kSampleEvery = std::chrono::milliseconds(250);
// Film that no viewer is waiting for, kept in case one skips back or comes close behind.
constexpr std::size_t kSpareCacheBytes = std::size_t{256} << 20;

// An RTSP connection may have three descriptors, and half of them all are for viewers.
std::size_t lobby_room() {
  constexpr rlim_t kMost = 4096;
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  return std::min(files.rlim_cur / 6, kMost);
}

// For boxes, and as many again for connections. Four of each fill a 40 Gbit/s link, and more would
// only be woken more often.
std::size_t thread_count() { return std::clamp<std::size_t>(os::count_cores() / 2, 1, 4); }

// The encoders are left out: their work waits its turn, and no moving picture waits for it.
Pressure::Demand read_demand(const std::string& link, const Workers& encoders) {
  Pressure::Demand demand = os::ThreadClocks().read(io::Loop::now());
  for (const pid_t id : encoders.thread_ids()) demand.erase(std::to_string(id));
  demand[Pressure::kLink] = Pressure::read_link(link);
  return demand;
}

struct StrainGauge {
  void tell(Time now, Rack& rack, const hls::Cache& cache, const Workers& encoders) {
    rack.note_strain(pressure.sample(now, read_demand(link, encoders), os::allowed_cores()),
                     cache.counters().bytes > most_cache_bytes);
  }

  std::string link;
  std::uint64_t most_cache_bytes = os::allowed_memory_bytes() / 2;
  Pressure pressure;
};

std::unique_ptr<boost::asio::ssl::context> certificate_of(const cluster::Node& node) {
  if (node.certificate.empty()) return nullptr;
  return tls::load_certificate(node.certificate, node.private_key);
}

void serve_until_stopped(io::Loop& loop, const Services& services) {
  io::Timer logger(loop, [&](Time now) {
    services.incidents.log_news();
    logger.set(now + kLogEvery);
  });
  logger.set(io::Loop::now());
  const cluster::Node& node = services.node;
  const int rtsp_port = listen(node.address, rtsp::serve, services);
  const int web_port = listen(node.second_address(), web::serve, services);
  spdlog::info("RTSP at {}, web site at {}", node.address.to_string(),
               node.second_address().to_string());
  services.drain.serve(loop, {rtsp_port, web_port});
}

}  // namespace

void run(const cluster::Cluster& cluster, std::uint32_t id) {
  const cluster::Node& node = cluster.node({cluster::Role::kGateway, id});
  CurrentKeys keys(cluster);
  io::raise_file_limit();
  std::signal(SIGPIPE, SIG_IGN);

  Incidents incidents;
  cluster::DrainSwitch drain;
  Lobby lobby(lobby_room());
  Library library;
  hls::Cache cache(kSpareCacheBytes);
  hls::Sessions sessions(cache);
  Whereabouts whereabouts;
  rtsp::PassBook passes(node.folder / "passes");
  const auto tls = certificate_of(node);
  // Connections post to the rack as they die, and the rack's tasks hold their strands. So the
  // workers are ended while the rack lives, and destroyed only after it.
  Workers connections(thread_count());
  Workers errands(1);
  Workers encoders(thread_count());
  Workers store_reader(1);
  Workers guide(1);
  Peers peers(cluster, node, keys, connections.get_executor());
  Attachments attachments(keys, store_reader.get_executor());
  Households households(keys, guide.get_executor());
  const std::size_t bays = thread_count();
  Rack rack(cluster, bays, incidents, node.hub);
  io::Loop loop;
  StoreWatch store_watch(node, loop.poster(), library, rack);
  HubWatch hub_watch;
  const Services services{
      cluster,
      node,
      keys,
      library,
      attachments,
      households,
      rack,
      sessions,
      peers,
      whereabouts,
      passes,
      lobby,
      incidents,
      drain,
      connections.get_executor(),
      errands.get_executor(),
      encoders.get_executor(),
      tls.get(),
      [&] { return joined({store_watch.troubles(), rack.troubles(io::Loop::now())}); },
      [&] { return store_watch.date(io::Loop::now()); },
      [&] { return hub_watch.hub_serves(); }};
  const absl::Cleanup end_connections = [&] {
    std::array all{&connections, &errands, &encoders, &store_reader, &guide};
    for (Workers* workers : all) workers->halt();
    std::ranges::reverse(all);
    for (Workers* workers : all) workers->shutdown();
  };

  store_watch.connect(keys.store_config());
  io::Timer key_reader(loop, [&](Time now) {
    if (keys.reload()) {
      spdlog::info("the keys have changed");
      store_watch.connect(keys.store_config());
    }
    key_reader.set(now + kReadKeysEvery);
  });
  key_reader.set(io::Loop::now());
  const io::StopSignals signals(loop, [&](Time) { loop.stop(); });
  StrainGauge strain{.link = "/sys/class/net/" + io::interface_with(node.address.ip)};
  io::Timer sampler(loop, [&](Time now) {
    strain.tell(now, rack, cache, encoders);
    rack.note_share_of_cores(static_cast<double>(thread_count()) / static_cast<double>(bays));
    sampler.set(now + kSampleEvery);
  });
  sampler.set(io::Loop::now());

  const std::jthread hub_watcher(watch_hub, std::ref(hub_watch), std::cref(services));
  serve_until_stopped(loop, services);
  rack.shut_down();
}

Links links(const cluster::Node& gateway, const auth::Keys& keys) {
  const std::string token =
      auth::Token::issue(keys, {SubscriberId{0}, auth::wall_now() + std::chrono::days(30)})
          .to_string();
  const std::string own = fmt::format("{}://{}", gateway.certificate.empty() ? "http" : "https",
                                      gateway.second_address().to_string());
  const std::string& site = gateway.public_url.empty() ? own : gateway.public_url;
  return {fmt::format("{}/#token={}", site, token),
          fmt::format("{}/console#admin={}", site, auth::admin_password(keys)),
          fmt::format("rtsp://{}/TITLE?token={}", gateway.address.to_string(), token),
          fmt::format("{}/hls/TITLE/index.m3u8?token={}", site, token)};
}

}  // namespace kvod::gateway
