#include "real_store.h"

#include <fstream>
#include <thread>

#include "operate/cluster/credentials.h"
#include "service/store/etcd/health.h"

namespace kvod::store {
namespace {

namespace fs = std::filesystem;

void await_healthy(const StoreConfig& config, Duration patience) {
  const Time give_up = std::chrono::steady_clock::now() + patience;
  while (true) {
    const std::vector<MemberHealth> members = probe_members(config);
    const auto silent = std::ranges::find(members, false, &MemberHealth::serves);
    if (silent == members.end() && leader_among(members)) return;
    if (std::chrono::steady_clock::now() >= give_up) {
      if (silent == members.end()) throw Error("the store has no leader");
      throw Error("the store's member at {} does not answer",
                  config.members[silent - members.begin()].to_string());
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
}

}  // namespace

RealStore::RealStore(std::size_t members) {
  std::string pattern = fs::temp_directory_path() / "kvod-store-test-XXXXXX";
  ensure(mkdtemp(pattern.data()) != nullptr, "a test gets a folder");
  root_ = pattern;
  cluster::Cluster layout = slice_.lay_out(root_, {.servers = 1, .access_nodes = 1});
  std::erase_if(layout.nodes, [&](const cluster::Node& node) { return node.name.id >= members; });
  nodes_.emplace(layout, KVOD_PROGRAM);
  config_ = cluster::store_config(layout);
}

RealStore::~RealStore() {
  for (std::size_t member = 0; member < config_.members.size(); ++member) {
    if (testing::Test::HasFailure() || std::uncaught_exceptions() > 0) {
      fmt::print("--- member {}\n{}", member, nodes_->log_tail(name(member)));
    }
    kill(member);
  }
  fs::remove_all(root_);
}

fs::path RealStore::folder(std::size_t member) const { return cluster().node(name(member)).folder; }

RealStore& RealStore::start_all(Duration patience) {
  for (std::size_t member = 0; member < config_.members.size(); ++member) start(member);
  await_healthy(config_, patience);
  return *this;
}

void RealStore::kill(std::size_t member) { nodes_->kill(name(member)); }

void RealStore::copy_disk(std::size_t member) {
  const fs::path copy = folder(member).string() + ".old";
  fs::remove_all(copy);
  pause(member);
  std::this_thread::sleep_for(50ms);  // the signal takes a moment to reach every thread
  fs::copy(folder(member), copy, fs::copy_options::recursive);
  wake(member);
}

void RealStore::roll_back(std::size_t member) const {
  wipe(member);
  fs::copy(folder(member).string() + ".old", folder(member), fs::copy_options::recursive);
}

int RealStore::move(std::size_t member, std::uint32_t host) {
  const Address address{slice_.box_ip(host), config_.members[member].port};
  cluster::Process command({KVOD_PROGRAM, "store", "replace", std::to_string(member),
                            address.to_string(), "--cluster", cluster().file},
                           scratch("replace.log"));
  const int exit_code = command.wait(kPatience).value();
  if (exit_code == 0) {
    config_.members[member] = address;
    config_.latest_move =
        std::make_shared<LatestMove>();  // as in a process that reads the file anew
  }
  return exit_code;
}

std::size_t RealStore::leader() const {
  std::optional<std::size_t> leader;
  await([&] { return (leader = find_leader(config_)).has_value(); });
  return *leader;
}

pid_t RealStore::etcd_pid(std::size_t member) const {
  pid_t guard = 0;
  std::ifstream(cluster().pid_file(name(member))) >> guard;
  return child_of(guard);
}

Seconds RealStore::cpu_time() {
  Seconds total = 0;
  for (const cluster::Node& node : cluster().nodes) total += nodes_->cpu_time(node.name);
  return total;
}

void RealStore::await_log(std::size_t member, std::string_view text) const {
  await([&] { return nodes_->log_tail(name(member)).find(text) != std::string::npos; });
}

pid_t child_of(pid_t parent) {
  for (const fs::path& thread : fs::directory_iterator(fmt::format("/proc/{}/task", parent))) {
    if (pid_t child = 0; std::ifstream(thread / "children") >> child) return child;
  }
  throw Error("process {} has no child", parent);
}

void await(const std::function<bool()>& condition) {
  io::Loop loop;
  run_until(loop, condition);
}

void run_until(io::Loop& loop, const std::function<bool()>& condition) {
  const Time give_up = io::Loop::now() + kPatience;
  io::Timer pause(loop, [&](Time) { loop.stop(); });
  while (!condition()) {
    if (io::Loop::now() > give_up) throw Error("what the test waited for did not happen");
    pause.set(io::Loop::now() + 10ms);
    loop.run();
  }
}

Title make_title(std::uint64_t id, std::string name) {
  return {
      .id = TitleId{id},
      .name = std::move(name),
      .timeline = {{.frames_per_block = 15, .rate_num = 30000, .rate_den = 1001}, {.end = 1000}},
      .key = {1, 2, 3, static_cast<std::uint8_t>(id)},
      .audio_tracks = {"eng", "fra"},
      .film_id = std::to_string(id)};
}

}  // namespace kvod::store
