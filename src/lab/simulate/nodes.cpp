#include "lab/simulate/nodes.h"

#include <fmt/core.h>

#include "base/core/program.h"
#include "lab/history/outage.h"
#include "lab/scenario/service_group_map.h"
#include "protocol/transport/send/lane_set.h"

namespace kvod::lab::simulate {
namespace {

constexpr std::uint16_t kPort = 7400;
constexpr std::uint32_t kGroupsEach = 4096;
constexpr std::uint32_t kFirstGroup = 0xE1000100;
constexpr Duration kWeighEvery = std::chrono::milliseconds(100);

// No two clocks agree, and the worst are twice as bad as an ordinary crystal.
constexpr Seconds kMaxSkew = 86'400;
constexpr double kMaxDrift = 100e-6;

// The first group is the beacon's, and the others are for streams.
Address first_group(NodeName name) {
  const auto block = static_cast<std::uint32_t>(2 * name.index + (name.role == Role::kAccess));
  return {kFirstGroup + block * kGroupsEach, kPort};
}

GroupRange stream_groups(NodeName name) {
  return {{first_group(name).ip + 1, kPort}, kGroupsEach - 1};
}

Clock draw_clock(Random& random) {
  return {to_duration(random.between(0, kMaxSkew)), random.between(-kMaxDrift, kMaxDrift)};
}

line::Link::Spec link_of(const Scenario& scenario, Role role) {
  const ClusterSpec& cluster = scenario.cluster;
  const double streams = role == Role::kServer ? cluster.server_streams : cluster.access_streams;
  return {role, streams * scenario.stream_bytes_per_s(), scenario.network.core,
          scenario.network.plant};
}

std::size_t count_lanes(const Scenario& scenario, Role role) {
  const ClusterSpec& cluster = scenario.cluster;
  const double streams = role == Role::kServer ? cluster.server_streams : cluster.access_streams;
  return cluster.lanes.value_or(
      transport::lanes_for(from_streams(streams), scenario.catalog.bitrate_kbps));
}

class ServerNode final : public Node {
 public:
  ServerNode(World& world, int index)
      : Node(world, {Role::kServer, index}),
        timer_(world.scheduler, Random(random_.next())),
        disk_(id(), world.directory, world.films, world.scheduler, host_, timer_) {
    if (host_.cpu() != nullptr) weigh({});
  }

  void wipe() override { disk_.wipe(); }
  std::map<TitleId, Time> whole_at() const override { return disk_.whole_at(); }
  ReadTimer& disk() override { return timer_; }

 private:
  ServerId id() const { return static_cast<ServerId>(name_.index); }

  void boot(std::uint64_t seed, bool restarted) override {
    const Scenario& scenario = world_.scenario;
    const server::Config config{.id = id(),
                                .streams = from_streams(scenario.cluster.server_streams),
                                .bitrate_kbps = static_cast<double>(scenario.catalog.bitrate_kbps),
                                .groups = stream_groups(name_),
                                .cluster_key = world_.keys.cluster,
                                .seed = seed,
                                .restarted = restarted,
                                .lanes = &*lanes_};
    host_.start(server_.emplace(config, directory(), port_, disk_));
  }

  void halt() override { server_.reset(); }
  void note_strain(Time now, double share) override { server_->note_strain(now, {share}); }

  void collect() override {
    const server::Status status = server_->status();
    *usage_.feedback += static_cast<double>(growth("feedback", status.feedback_datagrams));
    usage_.reserved = to_streams(status.load.reserved);
    usage_.filling = to_streams(status.load.filling);
    usage_.room = to_streams(status.load.for_anyone);
    usage_.groups = static_cast<double>(status.shared_streams);
    for (const auto& [event, total] : status.events) count(event, total);
  }

  ReadTimer timer_;
  Disk disk_;
  std::optional<server::Server> server_;
};

class AccessNode final : public Node, private store::SessionStore {
 public:
  AccessNode(World& world, int index)
      : Node(world, {Role::kAccess, index}),
        client_(world.store),
        timer_(world.scheduler, Random(world.scenario.seed, index)),
        drive_(world.films, host_, timer_) {
    host_.after_each_turn = [this] {
      usage_.buffer = std::max(usage_.buffer, to_stream_seconds(node_->buffered()));
    };
    if (host_.cpu() != nullptr) weigh({});
  }

  void wipe() override { drive_.wipe(); }
  ReadTimer& disk() override { return timer_; }
  FlashDrive* flash() override { return &drive_; }

  void pool_viewings() override {
    if (!host_.running() || !client_.reachable || !world_.store.available) return;
    world_.popularity.add(world_.scheduler.seconds(), node_->take_viewings());
  }

  void follow(const flash::Ranking& ranking) override {
    if (host_.running()) host_.run([this, ranking](Time now) { node_->follow(now, ranking); });
  }

  void reach_store(bool reachable) override {
    cuts_from_store_ += reachable ? -1 : 1;
    client_.reachable = cuts_from_store_ == 0;
  }

 private:
  void note_strain(Time now, double share) override { node_->note_strain(now, {share}); }

  void boot(std::uint64_t seed, bool restarted) override {
    const Scenario& scenario = world_.scenario;
    const access::Config config{.id = static_cast<AccessId>(name_.index),
                                .streams = from_streams(scenario.cluster.access_streams),
                                .synch_buffer = from_stream_seconds(scenario.cluster.synch_buffer),
                                .box_buffer = scenario.cluster.box_buffer,
                                .bitrate_kbps = static_cast<double>(scenario.catalog.bitrate_kbps),
                                .groups = stream_groups(name_),
                                .cluster_key = world_.keys.cluster,
                                .token_key = world_.keys.billing,
                                .seed = seed,
                                .restarted = restarted,
                                .flash = {scenario.cluster.flash > 0 ? &drive_ : nullptr, &drive_,
                                          from_stream_seconds(scenario.cluster.flash)},
                                .service_groups = ServiceGroupMap(scenario).groups(),
                                .lanes = &*lanes_};
    drive_.remount();
    counted_ = {};
    host_.start(node_.emplace(config, directory(), port_, static_cast<SessionStore&>(*this)));
  }

  void halt() override { node_.reset(); }

  void collect() override {
    const access::Status status = node_->status(host_.now());
    *usage_.feedback += static_cast<double>(growth("feedback", status.feedback_datagrams));
    const sharing::AccessFigures& figures = status.policy;
    usage_.groups = static_cast<double>(status.shared_streams);
    usage_.room = to_streams(figures.free_for_controls);
    if (std::exchange(longest_turn_, figures.longest_turn) < figures.longest_turn) {
      usage_.turn_ms = 1000 * figures.longest_turn;
      double& longest = world_.counters["longest_turn_ms"];
      longest = std::max(longest, usage_.turn_ms);
    }
    usage_.joins = static_cast<double>(port_.take_joins());
    usage_.merges += count("merges", figures.merges);
    usage_.merges_failed += count("merges_failed", figures.merges_failed);
    if (status.flash) {
      const flash::Status before = std::exchange(counted_, *status.flash);
      usage_.flash_read_streams += to_stream_seconds(counted_.read - before.read);
      usage_.flash_written += to_stream_seconds(counted_.written - before.written);
    }
    count("delayed_controls", figures.delayed_controls);
    for (std::size_t cause = 0; cause < figures.waited.size(); ++cause) {
      count(fmt::format("control_wait_ms.{}", sharing::kWaitCauseNames.at(cause)),
            static_cast<std::uint64_t>(1000 * figures.waited.at(cause)));
    }
    for (const auto& [event, total] : status.events) count(event, total);
    std::ranges::copy(node_->take_merge_times(), std::back_inserter(usage_.merge_times));
  }

  // The store answers in true time, and the node must hear it by its own clock.
  template <typename Result>
  auto on_host(std::function<void(Time, Result)> done) {
    return [answer = host_.completion(std::move(done))](Time /*true_time*/, Result result) {
      answer(result);
    };
  }
  std::optional<store::Date> agreed_date(Time /*own_time*/) const override {
    return client_.agreed_date(world_.scheduler.now());
  }
  void recall(store::Viewing viewing, std::uint8_t screen,
              std::function<void(Time, const store::Recalled&)> done) override {
    client_.recall(viewing, screen, on_host(std::move(done)));
  }
  void save(const store::Save& save, std::function<void(Time, store::SaveOutcome)> done) override {
    client_.save(save, on_host(std::move(done)));
  }
  void list(SubscriberId subscriber,
            std::function<void(Time, const std::vector<store::Position>&)> done) override {
    client_.list(subscriber, on_host(std::move(done)));
  }
  void report(const store::SessionReport& report, std::function<void(Time)> done) override {
    const auto answer = on_host<bool>([done = std::move(done)](Time now, bool) { done(now); });
    client_.report(report, [answer](Time true_time) { answer(true_time, true); });
  }
  const store::StopList& stop_list() const override { return client_.stop_list(); }

  store::MemoryStore::Client client_;
  int cuts_from_store_ = 0;
  ReadTimer timer_;
  FlashDrive drive_;
  flash::Status counted_;
  Seconds longest_turn_ = 0;
  std::optional<access::AccessNode> node_;
};

}  // namespace

Address address_of(NodeName name) {
  const std::uint32_t network = 10 + static_cast<std::uint32_t>(name.role);
  return {(network << 24) + static_cast<std::uint32_t>(name.index) + 1, kPort};
}

World::World(const Scenario& scenario)
    : scenario(scenario),
      keys(auth::Keys::from_seed(scenario.seed)),
      films(scenario.catalog),
      fabric(scheduler),
      store(
          [this](Duration delay, std::function<void(Time)> task) {
            scheduler.after(delay, [this, task = std::move(task)] { task(scheduler.now()); });
          },
          scenario.seed) {
  directory = scenario.cluster.directory();
  directory.level = supported_levels().oldest;
  for (const Title& title : films.titles()) directory.put(title);
  for (int index = 0; index < scenario.cluster.servers; ++index) {
    directory.servers[static_cast<ServerId>(index)] = address_of({Role::kServer, index});
  }
  for (int index = 0; index < scenario.cluster.access_nodes; ++index) {
    const NodeName name{Role::kAccess, index};
    directory.access_nodes[static_cast<AccessId>(index)] = {
        address_of(name), first_group(name), std::to_string(scenario.cluster.hub_of(index))};
  }
}

Node::Node(World& world, NodeName name)
    : world_(world),
      name_(name),
      random_(world.scenario.seed, address_of(name).ip),
      host_(world.scheduler, name, draw_clock(random_)),
      port_(world.fabric, host_, address_of(name), link_of(world.scenario, name.role),
            Random(random_.next())),
      usage_{.node = name, .feedback = 0} {
  if (const auto speed = world.scenario.cluster.cpu_speed) host_.limit_speed(*speed);
  lanes_.emplace(world.scheduler, host_, port_, count_lanes(world.scenario, name.role),
                 Random(~world.scenario.seed, address_of(name).ip));
  if (supported_levels().newest > supported_levels().oldest) draw_raise();
}

// Any node may hear of the raise at any time, or not before the end.
void Node::draw_raise() {
  constexpr double kLatestShareOfRun = 1.2;
  own_directory_ = world_.directory;
  Random random(mix(world_.scenario.seed), address_of(name_).ip);
  const Seconds when = random.between(0, kLatestShareOfRun * world_.scenario.duration);
  world_.scheduler.after(to_duration(when),
                         [this] { own_directory_->level = supported_levels().newest; });
}

void Node::weigh(Duration busy_before) {
  world_.scheduler.after(kWeighEvery, [this, busy_before] {
    const Duration busy = host_.cpu()->busy_so_far(world_.scheduler.now());
    const Duration busiest = std::max(busy - busy_before, lanes_->take_longest_work());
    const double strain = to_seconds(busiest) / to_seconds(kWeighEvery);
    if (host_.running()) host_.run([this, strain](Time now) { note_strain(now, strain); });
    weigh(busy);
  });
}

void Node::kill() {
  if (kills_++ > 0) return;
  collect();
  usage_.reserved.reset();
  usage_.room.reset();
  totals_.clear();
  host_.stop();
  halt();
  port_.leave_all();
}

void Node::restart() {
  if (--kills_ == 0) boot(random_.next(), world_.scheduler.now() > Time{});
}

history::Usage Node::take_usage(Seconds second) {
  if (kills_ == 0) collect();
  history::Usage usage = std::exchange(usage_, {.node = name_, .feedback = 0});
  for (const auto& [purpose, bytes] : port_.take_traffic()) {
    const double streams = bytes / world_.scenario.stream_bytes_per_s();
    usage.streams += streams;
    if (purpose == wire::Purpose::kInteraction) usage.interaction_streams += streams;
    if (purpose >= wire::Purpose::kParity) usage.repair_streams += streams;
  }
  const std::set<std::uint64_t> titles = port_.take_titles();
  if (name_.role == Role::kServer &&
      history::is_near_a_servers_fault(second, world_.scenario.faults)) {
    usage.titles.emplace(titles.begin(), titles.end());
  }
  if (flash() != nullptr && world_.scenario.cluster.flash > 0 &&
      history::owes_flash_list(second, world_.scenario.faults)) {
    usage.titles = flash()->titles();
  }
  if (const Cpu* cpu = host_.cpu()) {
    const Duration busy = cpu->busy_so_far(world_.scheduler.now());
    usage.cpu_cores = to_seconds(busy - std::exchange(busy_reported_, busy));
    usage.busiest_thread = *usage.cpu_cores;  // only the head's time is counted
  }
  usage.t = second;
  last_streams_ = usage.streams;
  return usage;
}

std::uint64_t Node::growth(std::string_view name, std::uint64_t total) {
  return total - std::exchange(totals_[std::string(name)], total);
}

std::uint64_t Node::count(std::string_view name, std::uint64_t total) {
  const std::uint64_t more = growth(name, total);
  world_.counters[fmt::format("{}.{}", group_name(name_.role), name)] += static_cast<double>(more);
  if (name == "beats_without_time" && more > 0) usage_.lacks_time = true;
  return more;
}

std::unique_ptr<Node> make_server(World& world, int index) {
  return std::make_unique<ServerNode>(world, index);
}

std::unique_ptr<Node> make_access_node(World& world, int index) {
  return std::make_unique<AccessNode>(world, index);
}

}  // namespace kvod::lab::simulate
