#pragma once

#include <deque>
#include <set>

#include "film/media/seal.h"
#include "protocol/auth/channel.h"
#include "protocol/auth/grant.h"
#include "protocol/transport/send/test_lanes.h"
#include "protocol/wire/location.h"
#include "protocol/wire/message.h"
#include "protocol/wire/session.pb.h"
#include "protocol/wire/steering.h"
#include "service/access/access_node.h"
#include "service/server/server.h"

// For tests: two servers, one access node and scripted boxes, on a perfect network in virtual time.
namespace kvod::access::test {

inline constexpr TitleId kFilm{7};
inline constexpr Timeline kTimeline{.extent = {.end = 25 * 3600}};
inline constexpr Address kNodeAddress{0x0A020001, 1};
inline constexpr Address kBeaconGroup{0xEF010000, 1};
inline constexpr double kBitrateKbps = 100;

class Cluster;

// One address on the network.
class Host : public wire::Network {
 public:
  Host(Cluster& cluster, Address address);

  void send(Address to, ByteView datagram) override;
  void send(Address to, wire::Train train) override {
    for (std::size_t i = 0; i < train.packets(); ++i) {
      send(to, train.block->datagram(train.slots.empty() ? i : train.slots[i]));
    }
  }
  void join(Address group, Address /*source*/) override { groups.insert(group); }
  void leave(Address group) override { groups.erase(group); }

  Time clock() const;
  wire::Endpoint& reader_of(ByteView datagram) const;

  Cluster& cluster;
  Address address;
  std::set<Address> groups;
  wire::Endpoint* endpoint = nullptr;
  bool stopped = false;  // it hears nothing and does nothing
  double drift = 0;
  Duration slept{};                                     // for which its clock stood still
  std::function<void(Bytes&)> rewrite = [](Bytes&) {};  // what it sends
};

class Server final : public Host, media::Shelf {
 public:
  Server(Cluster& cluster, ServerId id);

  bool holds(TitleId /*title*/) const override { return true; }
  void read(wire::BlockName name, std::function<void(Time, wire::BlockRef)> done) override;

  server::Server logic;
};

// Says what the test tells it to, and notes what it is sent.
class Box final : public Host, wire::Endpoint {
 public:
  Box(Cluster& cluster, std::uint64_t subscriber);

  void say(const wire::FromBox& message) { channel_.send(kNodeAddress, wire::serialize(message)); }
  void repeat_want() {
    wire::FromBox message;
    *message.mutable_want() = want;
    say(message);
  }
  void play(BlockIndex block) {
    want.mutable_next()->set_number(want.next().number() + 1);
    want.mutable_next()->set_frame(kTimeline.first_frame(block));
    repeat_want();
  }
  void recall() {
    wire::FromBox message;
    message.mutable_recall()->set_session(want.session());
    message.mutable_recall()->set_title(want.title());
    say(message);
  }
  void close() {
    wire::FromBox message;
    message.mutable_save()->set_session(want.session());
    message.mutable_save()->set_title(want.title());
    message.mutable_save()->set_closing(true);
    say(message);
    message.mutable_leave()->set_session(want.session());
    say(message);
    stopped = true;
  }
  void fetch(BlockIndex block, bool scan = false) {
    wire::FromBox message;
    message.mutable_fetch()->set_session(want.session());
    wire::Hole& hole = *message.mutable_fetch()->add_holes();
    hole.set_block(block);
    hole.set_scan(scan);
    say(message);
  }

  wire::Want want;
  wire::Status status;
  int statuses = 0;
  wire::Beacon beacon;
  std::vector<BlockIndex> blocks;

 private:
  void receive(Time /*now*/, Address from, ByteView datagram) override {
    if (const auto header = wire::read_header(datagram)) {
      if (header->index == 0) blocks.push_back(header->block.index);
    } else if (wire::kind_of(datagram) == wire::Kind::kBeacon) {
      wire::parse_framed(datagram, beacon);
    } else if (const auto bytes = channel_.receive(from, datagram)) {
      wire::ToBox message;
      wire::parse(*bytes, message);
      if (message.has_recalled()) want.set_ticket(message.recalled().ticket());
      if (message.has_status()) follow(message.status());
    }
  }
  void follow(const wire::Status& latest) {
    status = latest;
    ++statuses;
    groups = {kBeaconGroup};
    for (const auto& group : status.groups()) groups.insert(address_of(group));
    if (status.groups_version() == want.groups_seen()) return;
    want.set_groups_seen(status.groups_version());
    if (status.groups_version() != 0) repeat_want();
  }
  void advance(Time now) override {
    next_want_ = now + std::chrono::seconds(1);
    if (want.has_next() && status.refusal().empty()) repeat_want();
  }
  Time deadline() const override { return next_want_; }

  auth::Channel channel_;
  Time next_want_{};
};

class Cluster : store::SessionStore {
 public:
  explicit Cluster(double node_streams = 100, bool restarted = false, std::size_t lane_count = 0)
      : node_streams(node_streams),
        restarted(restarted),
        node_host(*this, kNodeAddress),
        lanes(now, node_host, {lane_count}) {
    directory.put(
        {.id = kFilm, .name = "film", .timeline = kTimeline, .key = {42}, .film_id = "studio/1"});
    directory.access_nodes[AccessId{0}] = {kNodeAddress, kBeaconGroup};
    for (const std::uint32_t id : {0, 1}) directory.servers[ServerId{id}] = {0x0A010001 + id, 1};
    for (const auto& [id, address] : directory.servers) servers.emplace_back(*this, id);
    start_node();
  }

  // In place of the one that runs, if any.
  void start_node() {
    node.emplace(Config{.streams = from_streams(node_streams),
                        .synch_buffer = from_stream_seconds(synch_buffer),
                        .box_buffer = 4,
                        .bitrate_kbps = kBitrateKbps,
                        .groups = {{0xEF020000, 1}, 100},
                        .cluster_key = keys.cluster,
                        .token_key = keys.billing,
                        .date = [this](Time at) { return to_seconds(at) + clock_error; },
                        .seed = starts++,
                        .restarted = restarted,
                        .lanes = &lanes},
                 directory, node_host, static_cast<store::SessionStore&>(*this));
    node_host.endpoint = &*node;
  }

  void run(Duration length) {
    for (const Time until = now + length; now < until; now += std::chrono::milliseconds(1)) {
      for (const auto& task : std::exchange(next_tick, {})) task();
      lanes.advance();
      for (Host* host : hosts) {
        while (!host->stopped && host->endpoint->deadline() <= host->clock()) {
          host->endpoint->advance(host->clock());
        }
      }
    }
  }

  Box& add_box(std::uint64_t subscriber) { return boxes.emplace_back(*this, subscriber); }
  Box& viewer(std::uint64_t subscriber, BlockIndex block,
              Duration wait = std::chrono::milliseconds(200)) {
    Box& box = add_box(subscriber);
    box.play(block);
    run(wait);
    return box;
  }
  // As if another node had just admitted the box's session for that subscriber.
  void give_grant(Box& box, std::uint64_t subscriber) const {
    const store::Date date(floor<std::chrono::milliseconds>(now.time_since_epoch()));
    const std::uint64_t session = box.want.session();
    const auth::Grant grant{kFilm, session, date, date + auth::Grant::kLasts, session, date};
    box.want.set_ticket(auth::GrantSigner(keys).sign(grant, {SubscriberId{subscriber}, 0}));
  }
  std::uint64_t events(std::string_view name) const { return status().events[name]; }
  Status status() const { return node->status(now); }

  double node_streams;
  bool restarted;
  Seconds synch_buffer = 1000;
  std::uint64_t starts = 0;
  std::size_t block_bytes = 6000;
  std::size_t picture_bytes = 6000;  // of a scan
  Seconds clock_error = 0;           // of the node's date
  std::optional<store::Date> stores_date;
  Time now{std::chrono::seconds(1)};
  auth::Keys keys = auth::Keys::from_seed(1);
  Directory directory;
  std::vector<Host*> hosts;
  std::vector<std::function<void()>> next_tick;
  Host node_host;
  transport::test::TestLanes lanes;
  std::deque<Server> servers;
  std::optional<AccessNode> node;
  std::deque<Box> boxes;
  store::Recalled stored;  // the answer to every recall

 private:
  std::optional<store::Date> agreed_date(Time /*now*/) const override { return stores_date; }
  void recall(store::Viewing /*viewing*/, std::uint8_t /*screen*/,
              std::function<void(Time, const store::Recalled&)> done) override {
    next_tick.emplace_back([this, done] { done(now, stored); });
  }
  void save(const store::Save& /*save*/,
            std::function<void(Time, store::SaveOutcome)> /*done*/) override {}
  void list(SubscriberId /*subscriber*/,
            std::function<void(Time, const std::vector<store::Position>&)> /*done*/) override {}
  void report(const store::SessionReport& /*report*/, std::function<void(Time)> /*done*/) override {
  }
  const store::StopList& stop_list() const override { return stop_list_; }

  store::StopList stop_list_;
};

inline Host::Host(Cluster& cluster, Address address) : cluster(cluster), address(address) {
  cluster.hosts.push_back(this);
}

inline Time Host::clock() const {
  return cluster.now + to_duration(to_seconds(cluster.now) * drift) - slept;
}

inline wire::Endpoint& Host::reader_of(ByteView datagram) const {
  if (this != &cluster.node_host || cluster.lanes.count() == 0) return *endpoint;
  const std::optional<std::size_t> lane = wire::lane_of(datagram, cluster.lanes.count());
  return lane ? cluster.lanes.endpoint(*lane) : *endpoint;
}

inline void Host::send(Address to, ByteView datagram) {
  Bytes bytes(datagram.begin(), datagram.end());
  rewrite(bytes);
  cluster.next_tick.emplace_back([this, to, bytes = std::move(bytes)] {
    for (Host* host : cluster.hosts) {
      if (host->stopped || (host->address != to && !host->groups.contains(to))) continue;
      host->reader_of(bytes).receive(host->clock(), address, bytes);
    }
  });
}

inline Server::Server(Cluster& cluster, ServerId id)
    : Host(cluster, cluster.directory.servers.at(id)),
      logic({id,
             from_streams(100),
             kBitrateKbps,
             {{0xEF030000 + 1000 * raw(id), 1}, 100},
             cluster.keys.cluster,
             1 + raw(id),
             cluster.restarted},
            cluster.directory, *this, *this) {
  endpoint = &logic;
}

inline void Server::read(wire::BlockName name, std::function<void(Time, wire::BlockRef)> done) {
  cluster.next_tick.emplace_back([this, name, done = std::move(done)] {
    if (cluster.directory.find(name.title) == nullptr) return done(clock(), nullptr);
    const Title& title = *cluster.directory.find(name.title);
    std::optional<media::Salt> salt;
    if (media::sealing_of(title) == media::Sealing::kSalted) salt.emplace();
    const std::size_t bytes =
        name.track == wire::Track::kScan ? cluster.picture_bytes : cluster.block_bytes;
    done(clock(), media::seal(title.key, name, Bytes(bytes - wire::kTagBytes), salt));
  });
}

inline Box::Box(Cluster& cluster, std::uint64_t subscriber)
    : Host(cluster, {0x0A040000 + static_cast<std::uint32_t>(cluster.hosts.size()), 1}),
      channel_(auth::Token::issue(
                   cluster.keys, {SubscriberId{subscriber}, auth::WallTime(std::chrono::hours(1))}),
               address.ip, *this) {
  endpoint = this;
  groups = {kBeaconGroup};
  want.set_session(address.ip);
  want.set_title(raw(kFilm));
}

}  // namespace kvod::access::test
