#include "base/core/error.h"
#include "mutate.h"
#include "protocol/auth/envelope.h"
#include "protocol/wire/link.pb.h"
#include "service/relay/overlay.h"
#include "service/relay/relay.h"
#include "small_cluster.h"
#include "targets.h"

namespace kvod::fuzz {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kPrefixBytes = 2;  // the version and the kind
constexpr int kPresses = 30;

// Rewrites one in `odds_` of the datagrams that it is shown, and makes them authentic again.
class Liar {
 public:
  Liar(Dice& dice, const auth::Keys& keys)
      : dice_(dice), keys_(keys), signer_(keys), odds_(2 << dice.below(4)) {}

  void session(Bytes& datagram) {
    const auto envelope = auth::Envelope::read(datagram);
    if (!envelope || !dice_.one_in(odds_)) return;
    const Key key = auth::Token::issue(keys_, envelope->claim()).signature;
    std::optional<Bytes> message = envelope->open(key, datagram);
    ensure(message.has_value(), "the liar can open what it sends");
    lie(*message);
    if (message->size() <= auth::kMaxMessage) datagram = envelope->seal(key, *message);
  }

  void link(Bytes& datagram) {
    if (wire::kind_of(datagram) != wire::Kind::kLink) return;
    Bytes body(datagram.begin() + kPrefixBytes, datagram.end() - auth::LinkSigner::kBytes);
    wire::link::Frame frame;
    frame.ParseFromArray(body.data(), static_cast<int>(body.size()));
    // Heartbeats are most of the frames, and a link that is always down hears no lies.
    const bool heartbeat = frame.messages().empty() && frame.asks().empty();
    if (!dice_.one_in(heartbeat ? 30 * odds_ : odds_)) return;
    lie(body);
    datagram.resize(kPrefixBytes);
    datagram.insert(datagram.end(), body.begin(), body.end());
    signer_.sign(datagram);
  }

  // Media and beacons have no envelope, and any other datagram can be damaged on its way.
  void anything(Bytes& datagram) {
    if (!dice_.one_in(4 * odds_)) return;
    mutate_bytes(dice_, datagram);
    lied = true;
  }

  bool lied = false;

 private:
  void lie(Bytes& message) {
    do {
      mutate_message(dice_, message);
    } while (dice_.one_in(3));
    lied = true;
  }

  Dice& dice_;
  const auth::Keys& keys_;
  auth::LinkSigner signer_;
  std::uint64_t odds_;
};

// Three viewers press keys at random while `hosts` tell lies. Afterwards a newcomer is served.
template <typename Hosts>
bool play_among_lies(Dice& dice, SmallCluster& cluster, const Hosts& hosts,
                     void (Liar::*kind)(Bytes&)) {
  Liar liar(dice, cluster.keys);
  const std::array viewers{&cluster.add_viewer(), &cluster.add_viewer(), &cluster.add_viewer()};
  const std::vector<Wires::Host*> liars = hosts(viewers);
  for (Wires::Host* host : liars) host->tamper = std::bind_front(kind, &liar);
  for (int press = 0; press < kPresses; ++press) {
    cluster.press(dice, *dice.pick(viewers));
    cluster.wires.run(dice.below(1000) * 1ms);
  }
  for (Wires::Host* host : liars) host->tamper = nullptr;

  cluster.wires.run(2s);
  SmallCluster::Viewer& newcomer = cluster.add_viewer();
  newcomer.box.open(cluster.wires.now(), "film-1", 0);
  cluster.wires.run(8s);
  ensure(newcomer.frames > 0, "the cluster serves again when the lies end");
  return liar.lied;
}

auto only(std::vector<Wires::Host*> hosts) {
  return [hosts = std::move(hosts)](const auto& /*viewers*/) { return hosts; };
}

}  // namespace

bool lying_box(Dice& dice) {
  SmallCluster cluster;
  cluster.wires.run(1s);
  SmallCluster::Viewer& bystander = cluster.add_viewer();
  bystander.box.open(cluster.wires.now(), "film-1", 0);
  const auto boxes = [](const auto& viewers) {
    return std::vector{&viewers[0]->host, &viewers[1]->host};
  };
  const bool lied = play_among_lies(dice, cluster, boxes, &Liar::session);
  ensure(bystander.frames > 0 && bystander.hiccups == 0, "a lying box disturbs no other");
  return lied;
}

bool node_lying_to_boxes(Dice& dice) {
  SmallCluster cluster;
  return play_among_lies(dice, cluster, only({&cluster.node_host}), &Liar::session);
}

bool node_lying_to_servers(Dice& dice) {
  SmallCluster cluster;
  return play_among_lies(dice, cluster, only({&cluster.node_host}), &Liar::link);
}

bool lying_server(Dice& dice) {
  SmallCluster cluster;
  return play_among_lies(dice, cluster, only(cluster.server_hosts), &Liar::link);
}

bool mangled_datagrams(Dice& dice) {
  SmallCluster cluster;
  const auto everyone = [&cluster](const auto& viewers) {
    return std::vector{&cluster.node_host, cluster.server_hosts[0], cluster.server_hosts[1],
                       &viewers[0]->host};
  };
  return play_among_lies(dice, cluster, everyone, &Liar::anything);
}

bool mangled_relay_traffic(Dice& dice) {
  const auth::Keys keys = auth::Keys::from_seed(1);
  Liar liar(dice, keys);
  Wires wires;
  Wires::Host& relay_host = wires.add_host();
  Wires::Host& member_host = wires.add_host();
  relay::Relay relay(relay_host, keys.cluster.current);
  Address heard;
  relay::Overlay member(member_host, {relay_host.address}, 1,
                        [&heard](Time /*now*/, const relay::Cargo& cargo) { heard = cargo.group; });
  relay_host.endpoint = &relay;
  member_host.endpoint = &member;
  const auto multicast = [&](Address group) {
    const relay::Detour detour = member.detour(group);
    Bytes cargo(detour.prefix.begin(), detour.prefix.end());
    cargo.push_back(0);
    member_host.send(detour.relay, cargo);
  };

  relay_host.tamper = member_host.tamper = std::bind_front(&Liar::anything, &liar);
  for (int step = 0; step < 200; ++step) {
    const Address group{0xEF000000 + static_cast<std::uint32_t>(dice.below(8)), 1};
    dice.one_in(2) ? member.join(group) : member.leave(group);
    multicast(group);
    wires.run(dice.below(100) * 1ms);
  }
  relay_host.tamper = member_host.tamper = nullptr;

  constexpr Address kFresh{0xEF010000, 1};
  member.join(kFresh);
  wires.run(2 * relay::Relay::kLease);
  multicast(kFresh);
  wires.run(10ms);
  ensure(heard == kFresh, "the relay carries again when the damage ends");
  return liar.lied;
}

}  // namespace kvod::fuzz
