#pragma once

#include <gmock/gmock.h>

#include "base/core/random.h"
#include "client/box/box.h"
#include "service/access/outbox.h"
#include "service/access/test_cluster.h"
#include "service/store/memory_store.h"

// For tests: real boxes and several real access nodes, in virtual time, on links that can go bad.
namespace kvod::box::test {

using namespace std::chrono_literals;
using access::test::Cluster;
using access::test::kTimeline;

// Says whether a datagram to or from `peer` is lost.
using Loss = std::function<bool(Address peer, ByteView datagram)>;

inline bool is_film(ByteView datagram) { return wire::kind_of(datagram) == wire::Kind::kMedia; }
inline bool loses_film(Address /*peer*/, ByteView datagram) { return is_film(datagram); }
inline bool loses_all(Address /*peer*/, ByteView /*datagram*/) { return true; }
inline Loss loses(double share) {
  return [share, random = Random(1)](Address, ByteView) mutable {
    return random.between(0, 1) < share;
  };
}

class MemoryOutbox final : public access::Outbox {
 public:
  std::vector<access::OwedReport> take_inherited() override {
    std::vector<access::OwedReport> all;
    all.reserve(kept.size());
    for (const auto& [name, owed] : kept) all.push_back(owed);
    return all;
  }
  void put(const access::OwedReport& owed) override { kept[owed.report.name] = owed; }
  void erase(const store::SessionName& name) override { kept.erase(name); }

  std::map<store::SessionName, access::OwedReport> kept;
};

class Node final : public access::test::Host {
 public:
  Node(Cluster& cluster, std::uint32_t id, store::MemoryStore& store, const std::string& hub,
       double streams, std::vector<ServiceGroup> service_groups)
      : Host(cluster, {0x0A030001 + id, 1}),
        id_(id),
        streams_(streams),
        service_groups_(std::move(service_groups)),
        memory_(store) {
    cluster.directory.access_nodes[AccessId{id}] = {address, {0xEF010001 + id, 1}, hub};
    start();
  }

  // Afresh, with the cluster's present keys.
  void start() {
    const bool reachable = !store_ || store_->reachable;
    logic.reset();
    store_.emplace(memory_).reachable = reachable;
    logic.emplace(access::Config{.id = AccessId{id_},
                                 .streams = from_streams(streams_),
                                 .synch_buffer = from_stream_seconds(1000),
                                 .box_buffer = 8,
                                 .bitrate_kbps = access::test::kBitrateKbps,
                                 .groups = {{0xEF020000 + 1000 * id_, 1}, 100},
                                 .cluster_key = cluster.keys.cluster,
                                 .token_key = cluster.keys.billing,
                                 .date = [this](Time at) { return to_seconds(at + clock_error_); },
                                 .seed = 100 + id_,
                                 .service_groups = service_groups_,
                                 .outbox = &outbox},
                  own_directory ? *own_directory : cluster.directory, *this, *store_);
    endpoint = &*logic;
  }

  void send(Address to, wire::Train train) override {
    if (train.block->name().track == Track::kPlay) {
      play_blocks_sent += static_cast<double>(train.packets()) /
                          static_cast<double>(train.block->shape().packets());
    }
    Host::send(to, std::move(train));
  }
  void send(Address to, ByteView datagram) override {
    const bool to_server = wire::kind_of(datagram) == wire::Kind::kLink;
    if (to_server || !plant_loss || !plant_loss(to, datagram)) Host::send(to, datagram);
  }
  Time arrival(Time now) const override { return now - reads_late; }
  Time caught_up_at(Time now) const override { return std::min(now, behind_since); }
  void reach_store(bool reachable) {
    store_->reachable = reachable;
    store_->knows_date |= reachable;
  }
  void start_before_the_store(Duration clock_error) {
    clock_error_ = clock_error;
    start();
    store_->reachable = store_->knows_date = false;
  }
  access::Status status() const { return logic->status(cluster.now); }

  std::optional<Directory> own_directory;  // from its next start, in place of the cluster's
  Loss plant_loss;
  double play_blocks_sent = 0;
  Duration reads_late{};
  Time behind_since = kNever;  // with its groups
  MemoryOutbox outbox;
  std::optional<access::AccessNode> logic;

 private:
  std::uint32_t id_;
  double streams_;
  Duration clock_error_{};
  std::vector<ServiceGroup> service_groups_;
  store::MemoryStore& memory_;
  std::optional<store::MemoryStore::Client> store_;
};

// A box, its line, and a record of what its viewer got.
class Home final : public access::test::Host, Observer, wire::Endpoint {
 public:
  Home(Cluster& cluster, Options options)
      : Host(cluster, {0x0A040000 + static_cast<std::uint32_t>(cluster.hosts.size()), 1}),
        box(std::move(options), *this, *this) {
    endpoint = this;
  }

  Time arrival(Time now) const override { return now + line_queue; }
  int moves() const { return static_cast<int>(nodes.size()) - 1; }
  bool unharmed() const { return stalls == 0 && lost_frames == 0 && !frames.empty(); }

  Box box;
  Loss line_loss;
  Duration line_queue{};  // as echoes show it
  bool has_all_film = false;
  BlockIndex lends_until = 0;      // its owner has the blocks before this, and says so unasked
  std::uint64_t film_packets = 0;  // that entered its line

  std::deque<std::pair<Time, FrameIndex>> frames;
  std::vector<Command> effects;
  std::vector<FrameIndex> waits;
  std::vector<FrameIndex> saves;
  std::size_t saves_acknowledged = 0;
  std::vector<AccessId> nodes;  // that have served it, in order
  int stalls = 0;
  FrameIndex lost_frames = 0;
  int interruptions = 0;
  int line_failures = 0;
  std::optional<Refusal> refusal;
  std::optional<CloseReason> ending;
  std::vector<FrameIndex> bookmarks;  // on admission
  std::vector<std::optional<std::vector<Unfinished>>> lists;
  std::vector<Recalled> recalls;
  int tokens_rejected = 0;
  std::vector<std::string> grants;  // each copy that it was given

 private:
  void receive(Time now, Address from, ByteView datagram) override {
    film_packets += is_film(datagram) ? 1 : 0;
    if (!line_loss || !line_loss(from, datagram)) box.receive(now, from, datagram);
  }
  void advance(Time now) override { box.advance(now); }
  Time deadline() const override { return box.deadline(); }

  void admitted(Time /*now*/, const Title& /*title*/, FrameIndex /*frame*/,
                std::span<const FrameIndex> marks, AccessId node) override {
    bookmarks.assign(marks.begin(), marks.end());
    nodes.push_back(node);
  }
  void refused_with(Time /*now*/, Refusal code, std::string_view /*reason*/) override {
    refusal = code;
  }
  void listed(Time /*now*/, const std::optional<std::vector<Unfinished>>& films) override {
    lists.push_back(films);
  }
  void recalled(Time /*now*/, const Recalled& answer) override { recalls.push_back(answer); }
  void granted(Time /*now*/, const std::string& grant) override { grants.push_back(grant); }
  void token_rejected(Time /*now*/) override { ++tokens_rejected; }
  void line_failed(Time /*now*/, double /*loss*/, Duration /*rest*/) override { ++line_failures; }
  bool has(const wire::BlockName& name) override {
    return has_all_film || name.index < lends_until;
  }
  std::optional<BlockIndex> next_held(TitleId /*title*/, BlockIndex from) override {
    return from < lends_until ? std::optional(from) : std::nullopt;
  }
  void moved(Time /*now*/, AccessId node) override { nodes.push_back(node); }
  void closed(Time /*now*/, CloseReason reason) override { ending = reason; }
  void took_effect(Time /*now*/, const Command& command) override { effects.push_back(command); }
  void presented(const FrameRun& run) override {
    for (FrameIndex frame = run.first; frame <= run.last; ++frame) {
      frames.emplace_back(run.last_at, frame);
    }
  }
  void gap(Time /*now*/, FrameIndex /*first*/, FrameIndex count,
           std::string_view /*reason*/) override {
    lost_frames += count;
  }
  void stalled(Time /*now*/, FrameIndex /*frame*/, Duration /*held*/) override { ++stalls; }
  void waiting(Time /*now*/, FrameIndex frame) override { waits.push_back(frame); }
  void interrupted(Time /*now*/) override { ++interruptions; }
  void saving(Time /*now*/, std::uint64_t /*id*/, FrameIndex frame, SaveKind /*kind*/) override {
    saves.push_back(frame);
  }
  void saved(Time /*now*/, std::uint64_t /*id*/) override { ++saves_acknowledged; }
};

// It begins with access nodes 0, 1 and 2, in place of the one that a Cluster has.
class Field : public testing::Test, public Cluster {
 protected:
  Field() {
    node_host.stopped = true;
    for (int count = 0; count < 3; ++count) add_node();
    run(500ms);
  }

  Node& add_node(const std::string& hub = "", double streams = 100,
                 std::vector<ServiceGroup> service_groups = {}) {
    return nodes.emplace_back(*this, nodes.size(), store_, hub, streams, std::move(service_groups));
  }

  // It falls silent, and the cluster forgets it.
  void remove_node(std::uint32_t id) {
    nodes[id].stopped = true;
    directory.access_nodes.erase(AccessId{id});
  }

  // A new subscriber's, whose box knows only its home.
  Options options(std::size_t home = 0) {
    const auth::Claim claim{SubscriberId{++subscribers_}, auth::WallTime(24h)};
    return {.token = auth::Token::issue(keys, claim).to_string(),
            .access_nodes = {nodes[home].address},
            .seed = subscribers_,
            .buffer = 8,
            .every_frame = true};
  }

  store::MemoryStore& memory() { return store_; }

  Home& watch(Options options, std::optional<FrameIndex> frame = 0) {
    Home& home = homes.emplace_back(*this, std::move(options));
    home.box.open(now, "film", frame);
    return home;
  }

 private:
  void after(Duration delay, std::function<void(Time)> task) {
    if (!store_answers) return;
    next_tick.emplace_back([this, delay, task = std::move(task)] {
      delay <= 1ms ? task(now) : after(delay - 1ms, task);
    });
  }

  store::MemoryStore store_{std::bind_front(&Field::after, this), 1};
  std::uint64_t subscribers_ = 0;

 protected:
  bool store_answers = true;
  std::deque<Node> nodes;
  std::deque<Home> homes;
};

}  // namespace kvod::box::test
