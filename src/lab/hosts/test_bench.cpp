#include "lab/hosts/test_bench.h"

#include <fstream>

#include "base/io/lane_threads.h"
#include "base/os/resources.h"
#include "base/os/thread_times.h"
#include "base/os/write_error.h"
#include "lab/emulator/node_link.h"
#include "lab/hosts/afflictions.h"
#include "lab/hosts/layout.h"
#include "lab/hosts/usage_feed.h"

namespace kvod::lab {
namespace {

using daemon::Json;

// Puts off each read of a real shelf.
class SlowShelf final : public media::Shelf {
 public:
  SlowShelf(io::Loop& loop, media::Shelf& shelf)
      : shelf_(shelf), waiting_(loop, [&shelf](Time, Read& read) {
          shelf.read(read.name, std::move(read.done));
        }) {}

  void take(Seconds read_time) { read_time_ = read_time; }

  bool holds(TitleId title) const override { return shelf_.holds(title); }
  void read(wire::BlockName name, std::function<void(Time, wire::BlockRef)> done) override {
    if (read_time_ == 0) return shelf_.read(name, std::move(done));
    waiting_.add(io::Loop::now() + to_duration(read_time_), {name, std::move(done)});
  }

 private:
  struct Read {
    wire::BlockName name;
    std::function<void(Time, wire::BlockRef)> done;
  };

  media::Shelf& shelf_;
  Seconds read_time_ = 0;
  io::Schedule<Read> waiting_;
};

line::Link link_of(const cluster::Cluster& cluster, cluster::NodeName name) {
  const cluster::Emulation& settings = *cluster.emulation;
  return {{lab_name(name).role, bytes_per_s(cluster.budgets.kbps_of(name.role)), settings.core,
           settings.plant},
          Random(settings.seed, std::uint64_t{raw(name.role)} << 32 | name.id)};
}

absl::flat_hash_map<Address, Role> roles_in(const cluster::Cluster& cluster) {
  absl::flat_hash_map<Address, Role> roles;
  for (const cluster::Node& node : cluster.streaming_nodes()) {
    roles[node.address] = lab_name(node.name).role;
  }
  return roles;
}

// Only the events that have happened since `before`.
Json events_since(const Json& before, const Json& status) {
  const Json earlier = before.contains("events") ? before["events"] : Json::object();
  const Json totals = status.value("events", Json::object());
  Json counts = Json::object();
  for (const auto& [name, total] : totals.items()) {
    const std::uint64_t count = total.get<std::uint64_t>() - earlier.value(name, std::uint64_t{0});
    if (count > 0) counts[name] = count;
  }
  return counts;
}

// What `bench/timeline` shows of an access node.
Json state_in(const Json& status) {
  if (!status.contains("sessions")) return Json::object();
  return {{"sessions", status["sessions"]}, {"serving", status["serving"]},
          {"busy", status["busy"]},         {"waiting", status["policy"]["waiting_controls"]},
          {"capacity", status["capacity"]}, {"feeds", status["policy"]["feeds"]}};
}

class TestBench final : public daemon::Harness {
 public:
  TestBench(const cluster::Cluster& cluster, cluster::NodeName name, io::Loop& loop, io::Port& port)
      : loop_(loop),
        deaf_file_(cluster.deaf_file(name)),
        faults_file_(Afflictions::file_of(cluster, name)),
        link_(loop, port, link_of(cluster, name), roles_in(cluster)) {
    const std::filesystem::path path = cluster.usage_file(name);
    std::filesystem::create_directories(path.parent_path());
    usage_file_.open(path, std::ios::app);
    if (!usage_file_) os::cannot_write(path.string());
  }

  wire::Network& network() override { return link_; }
  std::unique_ptr<wire::Network> wrap_lane(io::Loop& loop, io::LanePort& lane) override {
    return link_.wrap_lane(loop, lane);
  }
  media::Shelf& wrap(media::Shelf& shelf) override { return shelf_.emplace(loop_, shelf); }

  void sample(Seconds buffered) override {
    most_buffered_ = std::max(most_buffered_, buffered);
    follow_deaf_file();
    follow_faults_file();
  }

  void record(const Json& status, const std::vector<Seconds>& merge_times) override {
    std::ranges::copy(merge_times, std::back_inserter(merge_times_));
    for (const io::Usage& second : link_.take_usage()) append(second, status);
  }

 private:
  void follow_deaf_file() {
    if (!exists(deaf_file_)) return link_.be_deaf_to({});
    absl::flat_hash_set<std::uint32_t> ips;
    std::ifstream file(deaf_file_);
    for (std::string word; file >> word;) {
      if (const auto address = cluster::parse_address(word, 0)) ips.insert(address->ip);
    }
    link_.be_deaf_to(std::move(ips));
  }

  void follow_faults_file() {
    const Afflictions before = std::exchange(afflictions_, Afflictions::load(faults_file_));
    for (const auto& [id, fault] : before.links) {
      if (!afflictions_.links.contains(id)) link_.lift(id);
    }
    for (const auto& [id, fault] : afflictions_.links) link_.impose(id, fault);
    Seconds slowest = 0;
    for (const auto& [id, read_time] : afflictions_.read_times) {
      slowest = std::max(slowest, read_time);
    }
    if (shelf_) shelf_->take(slowest);
  }

  // How long the busiest thread has run since the last call.
  Seconds take_longest_run() {
    auto before = std::exchange(threads_, clocks_.read(io::Loop::now()));
    Duration longest{};
    for (const auto& [id, times] : threads_) {
      longest = std::max(longest, times.running - before[id].running);
    }
    return to_seconds(longest);
  }

  // Counters in `status` count since the last line.
  void append(const io::Usage& usage, const Json& status) {
    const auto since_last = [&]<typename Number>(const char* where, Number none) {
      const Json::json_pointer pointer(where);
      const auto total = [&](const Json& at) {
        return at.contains(pointer) ? at[pointer].get<Number>() : none;
      };
      return total(status) - total(last_status_);
    };
    const auto [service, interaction, parity, repair] = usage.payload_bytes;
    const std::uint64_t count = 0;
    const Json line{{"unix_s", usage.unix_second},
                    {"payload_bytes", transport::Traffic{service, interaction, parity, repair}},
                    {"datagrams_sent", since_last("/udp/datagrams_sent", count)},
                    {"bytes_sent", since_last("/udp/bytes_sent", count)},
                    {"receive_overflows", since_last("/udp/receive_overflows", count)},
                    {"send_drops", since_last("/udp/send_drops", count)},
                    {"feedback", since_last("/feedback_datagrams", count)},
                    {"merges", since_last("/policy/merges", count)},
                    {"merges_failed", since_last("/policy/merges_failed", count)},
                    {"cpu_s", since_last("/cpu_s", 0.0)},
                    {"busiest_thread_s", take_longest_run()},
                    {"cores", os::count_processors()},
                    {"flash_read_s", since_last("/flash/read_s", 0.0)},
                    {"flash_written_s", since_last("/flash/written_s", 0.0)},
                    {"merge_s", std::exchange(merge_times_, {})},
                    {"joins", link_.take_joins()},
                    {"titles", link_.take_titles()},
                    {"levels", levels_in(status)},
                    {"events", events_since(last_status_, status)},
                    {"control_wait_s", status.value("/policy/control_wait_s"_json_pointer, Json())},
                    {"state", state_in(status)},
                    {"buffer_s", std::exchange(most_buffered_, status.value("buffered", 0.0))}};
    usage_file_ << line.dump() << '\n' << std::flush;
    last_status_ = status;
  }

  io::Loop& loop_;
  std::filesystem::path deaf_file_;
  std::filesystem::path faults_file_;
  emulator::NodeLink link_;
  std::optional<SlowShelf> shelf_;
  Afflictions afflictions_;
  std::ofstream usage_file_;
  Seconds most_buffered_ = 0;
  std::vector<Seconds> merge_times_;
  os::ThreadClocks clocks_;
  std::map<std::string, os::ThreadTimes> threads_;
  Json last_status_ = Json::object();
};

}  // namespace

daemon::MakeHarness harness_for(const cluster::Cluster& cluster, cluster::NodeName name) {
  if (!cluster.emulation) return {};
  return [&cluster, name](io::Loop& loop, io::Port& port) {
    return std::make_unique<TestBench>(cluster, name, loop, port);
  };
}

}  // namespace kvod::lab
