#include "real_store.h"

#include <fstream>
#include <thread>

#include "disk_faults.h"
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

// Of the process and all its descendants. A thread that has ended counts as stopped.
bool every_thread_has_stopped(pid_t process) {
  std::error_code gone;
  for (fs::directory_iterator thread(fmt::format("/proc/{}/task", process), gone);
       thread != fs::directory_iterator(); thread.increment(gone)) {
    const std::string stat = content_of(thread->path() / "stat");
    const char state = stat.empty() ? 'Z' : stat.at(stat.rfind(')') + 2);
    if (state == 'R' || state == 'S') return false;
    std::ifstream children(thread->path() / "children");
    bool has_children = false;
    for (pid_t child = 0; children >> child; has_children = true) {
      if (!every_thread_has_stopped(child)) return false;
    }
    // It finishes its write first. But one that is spawning a stopped child waits so for good.
    if (state == 'D' && !has_children) return false;
  }
  return true;
}

}  // namespace

RealStore::RealStore(std::size_t members, std::size_t groups) {
  std::string pattern = fs::temp_directory_path() / "kvod-store-test-XXXXXX";
  ensure(mkdtemp(pattern.data()) != nullptr, "a test gets a folder");
  root_ = pattern;
  cluster::Cluster layout = slice_.lay_out(
      root_, {.servers = 1, .access_nodes = 1, .store_groups = static_cast<std::uint32_t>(groups)});
  std::erase_if(layout.nodes,
                [&](const cluster::Node& node) { return node.name.id % 3 >= members; });
  nodes_.emplace(layout, KVOD_PROGRAM);
  config_ = cluster::store_config(layout);
}

RealStore::~RealStore() {
  for (const cluster::Node& node : cluster().all(cluster::Role::kStore)) {
    const std::size_t member = node.name.id;
    if (testing::Test::HasFailure() || std::uncaught_exceptions() > 0) {
      fmt::print("--- member {}\n{}", member, nodes_->log_tail(name(member)));
    }
    kill(member);
  }
  fs::remove_all(root_);
}

fs::path RealStore::folder(std::size_t member) const { return cluster().node(name(member)).folder; }

RealStore& RealStore::start_all(Duration patience) {
  for (const cluster::Node& node : cluster().all(cluster::Role::kStore)) start(node.name.id);
  for (const StoreConfig& group : config_.groups()) await_healthy(group, patience);
  return *this;
}

void RealStore::kill(std::size_t member) { nodes_->kill(name(member)); }

void RealStore::pause(std::size_t member) {
  await([&] {
    nodes_->pause(name(member));
    return every_thread_has_stopped(guard_pid(member));
  });
}

void RealStore::copy_disk(std::size_t member) {
  const fs::path copy = folder(member).string() + ".old";
  fs::remove_all(copy);
  pause(member);
  fs::copy(folder(member), copy, fs::copy_options::recursive);
  wake(member);
}

void RealStore::roll_back(std::size_t member) const {
  wipe(member);
  fs::copy(folder(member).string() + ".old", folder(member), fs::copy_options::recursive);
}

void RealStore::move(std::size_t member, std::uint32_t host) {
  const Address address{slice_.box_ip(host), config_.members[member].port};
  const fs::path output = scratch("replace.log");
  fs::remove(output);
  cluster::Process command({KVOD_PROGRAM, "store", "replace", std::to_string(member),
                            address.to_string(), "--cluster", cluster().file},
                           output);
  if (const int exit_code = command.wait(kPatience).value(); exit_code != 0) {
    throw Error("the move exited with {}: {}", exit_code, content_of(output));
  }
  config_.members[member] = address;
  config_.latest_move = std::make_shared<LatestMove>();  // as in a process that reads the file anew
}

std::size_t RealStore::leader() const {
  std::optional<std::size_t> leader;
  await([&] { return (leader = find_leader(config_)).has_value(); });
  return *leader;
}

pid_t RealStore::guard_pid(std::size_t member) const {
  pid_t guard = 0;
  std::ifstream(cluster().pid_file(name(member))) >> guard;
  return guard;
}

pid_t RealStore::etcd_pid(std::size_t member) const { return child_of(guard_pid(member)); }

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

void await(const std::function<bool()>& condition, std::source_location caller) {
  io::Loop loop;
  run_until(loop, condition, caller);
}

void run_until(io::Loop& loop, const std::function<bool()>& condition,
               std::source_location caller) {
  const Time give_up = io::Loop::now() + kPatience;
  io::Timer pause(loop, [&](Time) { loop.stop(); });
  while (!condition()) {
    if (io::Loop::now() > give_up) {
      throw Error("{}:{}: what the test waited for did not happen", caller.file_name(),
                  caller.line());
    }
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
