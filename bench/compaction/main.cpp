// Friday's saves against a store that is years old: does each compaction end before the next?
#include <CLI/CLI.hpp>
#include <thread>

#include "database.h"
#include "entry.h"
#include "savers.h"
#include "service/store/etcd/compactions.h"
#include "service/store/etcd/connection.h"
#include "service/store/etcd/health.h"

namespace kvod::store {
namespace {

constexpr Duration kArrival = 30s;  // every box opens its film in the first ten

Seconds since(Time start) { return to_seconds(io::Loop::now() - start); }

// One line for each compaction of the first member, and one for the time before it. Of three
// members, one is then lost and moved. Returns whether the store kept up.
bool measure(RealStore& store, Savers& savers, std::uint64_t rounds) {
  fmt::print("{:10} {:>7} {:>7} {:>16} {:>5} {:>6}\n", "", "seconds", "saves/s", "save p50 p99 max",
             "cores", "db MB");
  auto report = [&, start = io::Loop::now(), cpu = store.cpu_time()](const char* phase) mutable {
    const Savers::Tally tally = savers.take_tally();
    fmt::print("{:10} {:7.0f} {:7.0f} {:>16} {:5.2f} {:6}\n", phase, since(start),
               static_cast<double>(tally.save_waits.size()) / since(start),
               summarize(tally.save_waits), (store.cpu_time() - cpu) / since(start),
               probe_members(store.config())[0].database_bytes / 1'000'000);
    std::fflush(stdout);
    start = io::Loop::now();
    cpu = store.cpu_time();
    return tally.lost == 0;
  };
  Compactions compactions;
  std::this_thread::sleep_for(kArrival);
  bool kept_up = report("arriving");
  for (std::uint64_t phase = 0; phase < 2 * rounds; ++phase) {
    const bool compacting = phase % 2 == 1;
    while (compactions.finished() <= phase / 2 && (compacting || !compactions.is_under_way())) {
      std::this_thread::sleep_for(1s);
      Connection etcd(store.config(), store.config().members[0]);
      compactions.observe(io::Loop::now(), etcd.get("/metrics", kPatience));
      kept_up &= compactions.waiting() == 0;
    }
    kept_up &= report(compacting ? "compacting" : "between");
  }
  if (store.config().members.size() == 1) return kept_up;
  store.kill(2);
  store.wipe(2);
  store.move(2, 1);
  kept_up &= report("replace");
  store.start_all(1h);
  return report("moving") && kept_up;
}

}  // namespace

int run_bench(int argc, char** argv) {
  Savers::Size size{.boxes = 70'000, .nodes = 16, .save_every = 10s, .reboot_every = 100};
  Contents contents;
  std::size_t members = 1;
  std::uint64_t rounds = 2;
  CLI::App app("Measures the compaction of a large store under Friday's saves");
  add_options(app, contents);
  app.add_option("--boxes", size.boxes)->check(CLI::PositiveNumber);
  app.add_option("--members", members)->check(CLI::IsMember({1, 3}));
  app.add_option("--rounds", rounds, "Compactions to wait for");
  CLI11_PARSE(app, argc, argv);
  RealStore store(members);
  start_with(store, contents);
  Savers savers(store.config(), size);
  const bool kept_up = measure(store, savers, rounds);
  fmt::print("A member holds {:.1f} GB\n", resident_gb(store));
  return kept_up ? 0 : 1;
}

}  // namespace kvod::store
