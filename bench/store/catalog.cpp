// A large catalog on many real nodes: a cold start, the operator's commands, and a dead leader.
// The titles have no assets, so `kvod status` fails, and the servers keep looking for copies.
#include "service/store/catalog/catalog.h"

#include <CLI/CLI.hpp>
#include <thread>

#include "entry.h"
#include "operate/cluster/credentials.h"
#include "real_store.h"
#include "service/store/etcd/health.h"

namespace kvod::store {
namespace {

namespace fs = std::filesystem;
using cluster::Role;

struct Options {
  std::uint64_t titles = 60'000;
  cluster::LoopbackSlice::Size size{.servers = 3, .access_nodes = 77};
  fs::path program = KVOD_PROGRAM;
  fs::path folder;
  fs::path film;
};

class Bench {
 public:
  explicit Bench(const Options& options)
      : options_(options),
        nodes_(slice_.lay_out(options.folder, options.size), options.program),
        config_(cluster::store_config(nodes_.cluster())) {}

  void run() {
    start(Role::kStore);
    publish();
    fmt::print("{:22} {:>7}  {:>24}\n", "", "seconds", "CPU s: store, access");
    measure("cold start", [this] { start_cold(); });
    measure("10 s, settling", [] { std::this_thread::sleep_for(10s); });
    measure("10 s of rest", [] { std::this_thread::sleep_for(10s); });
    measure("status", [this] { command({"status"}); });
    measure("titles", [this] { command({"titles"}); });
    if (!options_.film.empty()) measure("ingest", [this] { command({"ingest", options_.film}); });
    measure("10 s with 20 renames", [this] { rename_some(); });
    measure("10 s, leader killed", [this] {
      nodes_.kill({Role::kStore, static_cast<std::uint32_t>(find_leader(config_).value())});
      std::this_thread::sleep_for(10s);
    });
  }

 private:
  void start(Role role) {
    for (const cluster::Node& node : nodes_.cluster().all(role)) nodes_.start(node.name);
  }

  void publish() const {
    std::vector<Title> titles;
    for (std::uint64_t id = 1; id <= options_.titles; ++id) {
      titles.push_back(make_title(id, fmt::format("Film number {}", id)));
      titles.back().about.summary.assign(200, 'x');
    }
    Catalog(config_, kPatience).publish(titles);
  }

  // A node writes its copy of the catalog as soon as it has read it.
  void start_cold() {
    start(Role::kServer);
    start(Role::kAccess);
    for (const cluster::Node& node : nodes_.cluster().all(Role::kAccess)) {
      await([&] { return exists(node.folder / "catalog"); });
    }
  }

  void rename_some() const {
    Catalog catalog(config_, kPatience);
    const Time began = io::Loop::now();
    for (int id = 1; id <= 20; ++id) {
      catalog.rename(fmt::format("Film number {}", id), fmt::format("Renamed {}", id));
      std::this_thread::sleep_until(began + id * 500ms);
    }
  }

  void command(std::vector<std::string> words) const {
    const fs::path log = options_.folder / (words.front() + ".log");
    words.insert(words.begin(), options_.program);
    words.insert(words.end(), {"--cluster", nodes_.cluster().file});
    const int status = cluster::Process(words, log).wait(kPatience).value();
    if (status != 0) fmt::print("The next exited with {}: see {}\n", status, log.string());
  }

  Seconds cpu_time(Role role) {
    Seconds total = 0;
    for (const cluster::Node& node : nodes_.cluster().all(role)) {
      total += nodes_.cpu_time(node.name);
    }
    return total;
  }

  void measure(std::string_view name, const std::function<void()>& phase) {
    const Time began = io::Loop::now();
    const Seconds store = cpu_time(Role::kStore);
    const Seconds access = cpu_time(Role::kAccess);
    phase();
    fmt::print("{:22} {:7.1f}  {:16.1f} {:7.1f}\n", name, to_seconds(io::Loop::now() - began),
               cpu_time(Role::kStore) - store, cpu_time(Role::kAccess) - access);
    std::fflush(stdout);
  }

  Options options_;
  cluster::LoopbackSlice slice_;
  cluster::LocalCluster nodes_;
  StoreConfig config_;
};

}  // namespace

int run_bench(int argc, char** argv) {
  Options options;
  CLI::App app("Times a cluster with a large catalog");
  app.add_option("folder", options.folder, "For the cluster; it is left there")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--titles", options.titles)->check(CLI::Range(20, 10'000'000));
  app.add_option("--access-nodes", options.size.access_nodes)->check(CLI::PositiveNumber);
  app.add_option("--kvod", options.program, "Another build")->check(CLI::ExistingFile);
  app.add_option("--film", options.film, "A master to ingest")->check(CLI::ExistingFile);
  CLI11_PARSE(app, argc, argv);
  fs::create_directories(options.folder);
  Bench(options).run();
  return 0;
}

}  // namespace kvod::store
