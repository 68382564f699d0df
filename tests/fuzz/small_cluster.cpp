#include "small_cluster.h"

#include "protocol/auth/token.h"

namespace kvod::fuzz {
namespace {

using namespace std::chrono_literals;

constexpr int kBitrateKbps = 100;
constexpr Seconds kFilmLength = 300;
constexpr Seconds kBoxBuffer = 10;
constexpr Rate kStreams = from_streams(100);

GroupRange groups_of(const Wires::Host& host) {
  return {{0xEF000000 + 1000 * (host.address.ip & 0xFF), 1}, 100};
}

}  // namespace

SmallCluster::Viewer::Viewer(SmallCluster& cluster, SubscriberId subscriber)
    : host(cluster.wires.add_host()),
      box({.token = auth::Token::issue(cluster.keys, {subscriber, auth::WallTime(24h)}).to_string(),
           .access_nodes = {cluster.node_host.address},
           .seed = raw(subscriber),
           .buffer = kBoxBuffer,
           .save_every = 2},
          host, *this) {
  host.endpoint = &box;
}

SmallCluster::SmallCluster()
    : catalog_({.titles = 3,
                .shortest = kFilmLength,
                .longest = kFilmLength,
                .bitrate_kbps = kBitrateKbps}),
      store_([this](Duration delay, auto task) { wires.after(delay, std::move(task)); }, 1) {
  for (const Title& title : catalog_.titles()) directory_.put(title);
  directory_.access_nodes[AccessId{0}] = {node_host.address, {0xEF000001, 1}};
  for (const std::uint32_t id : {0, 1}) {
    directory_.servers[ServerId{id}] = server_hosts.emplace_back(&wires.add_host())->address;
  }
  for (const std::uint32_t id : {0, 1}) {
    Wires::Host& host = *server_hosts[id];
    const server::Config config{.id = ServerId{id},
                                .streams = kStreams,
                                .bitrate_kbps = kBitrateKbps,
                                .groups = groups_of(host),
                                .cluster_key = keys.cluster,
                                .seed = 10 + id};
    host.endpoint = &servers_.emplace_back(config, directory_, host, static_cast<Shelf&>(*this));
  }
  const access::Config config{.streams = kStreams,
                              .synch_buffer = from_stream_seconds(200),
                              .box_buffer = kBoxBuffer,
                              .bitrate_kbps = kBitrateKbps,
                              .groups = groups_of(node_host),
                              .cluster_key = keys.cluster,
                              .token_key = keys.billing};
  node_host.endpoint = &node_.emplace(config, directory_, node_host, store_client_);
}

SmallCluster::Viewer& SmallCluster::add_viewer() {
  return viewers_.emplace_back(*this, SubscriberId{viewers_.size() + 1});
}

void SmallCluster::press(Dice& dice, Viewer& viewer) {
  const Time now = wires.now();
  box::Box& box = viewer.box;
  const FrameIndex frame =
      dice.below(dice.one_in(2) ? 500 : catalog_.titles()[0].timeline.extent.end);
  if (box.state() == box::State::kIdle || dice.one_in(8)) {
    return box.open(now, catalog_.titles()[dice.below(2)].name,
                    dice.one_in(3) ? std::nullopt : std::optional(frame));
  }
  switch (dice.below(8)) {
    case 0:
      return box.pause(now);
    case 1:
      return box.scan(now, dice.one_in(2) ? 8 : -32);
    case 2:
      return box.skip(now, dice.one_in(2) ? 6 : -6);
    case 3:
      return box.jump(now, frame);
    case 4:
      return box.bookmark(now);
    case 5:
      return box.close(now);
    default:
      return box.play(now);
  }
}

void SmallCluster::read(wire::BlockName name, std::function<void(Time, wire::BlockRef)> done) {
  wires.after(1ms, [this, name, done = std::move(done)](Time now) {
    done(now, catalog_.make_block(name));
  });
}

}  // namespace kvod::fuzz
