// Friday's saves against three members on loopback: at rest, then through each fault of the leader.
#include <CLI/CLI.hpp>
#include <thread>

#include "entry.h"
#include "evening.h"
#include "savers.h"
#include "service/store/backup/backup.h"
#include "service/store/etcd/health.h"

namespace kvod::store {
namespace {

class Bench {
 public:
  explicit Bench(Savers::Size size) : savers_(store_.start_all().config(), size) {
    for (const std::size_t member : {0, 1, 2}) store_.copy_disk(member);
    fmt::print("{:9} {:>7} {:>16} {:>16} {:>5} {:>6} {:>8}\n", "", "saves/s", "save p50 p99 max",
               "recall, in ms", "cores", "db MB", "back, s");
  }

  bool run(Duration rest) {
    measure("start", [] { std::this_thread::sleep_for(12s); });
    measure("rest", [&] { std::this_thread::sleep_for(rest); });
    measure("backup", [&] { back_up(store_.config(), store_.scratch("backup")); });
    measure("pause", [&] {
      const std::size_t leader = store_.leader();
      store_.pause(leader);
      std::this_thread::sleep_for(8s);
      store_.wake(leader);
      await_return();
    });
    measure("kill", [&] { restart_leader([](std::size_t) {}); });
    measure("rollback", [&] { restart_leader([&](std::size_t m) { store_.roll_back(m); }); });
    measure("wipe", [&] { restart_leader([&](std::size_t m) { store_.wipe(m); }); });
    measure("all three", [&] {
      for (const std::size_t member : {0, 1, 2}) store_.kill(member);
      await_return();
    });
    measure("after", [&] { savers_.await_reboots(); });
    fmt::print("acknowledged and lost: {}\n", lost_);
    return lost_ == 0;
  }

 private:
  void restart_leader(const std::function<void(std::size_t)>& change_disk) {
    const std::size_t leader = store_.leader();
    store_.kill(leader);
    change_disk(leader);
    std::this_thread::sleep_for(5s);
    await_return();
  }

  void await_return() {
    const Time start = io::Loop::now();
    store_.start_all();
    back_after_ = fmt::format("{:.1f}", to_seconds(io::Loop::now() - start));
    std::this_thread::sleep_for(4s);
  }

  void measure(std::string_view name, const std::function<void()>& phase) {
    const Time start = io::Loop::now();
    const Seconds cpu_before = store_.cpu_time();
    phase();
    const Seconds length = to_seconds(io::Loop::now() - start);
    const Savers::Tally tally = savers_.take_tally();
    lost_ += tally.lost;
    fmt::print("{:9} {:7.0f} {:>16} {:>16} {:5.2f} {:6} {:>8}\n", name,
               static_cast<double>(tally.save_waits.size()) / length, summarize(tally.save_waits),
               summarize(tally.recall_waits), (store_.cpu_time() - cpu_before) / length,
               probe_members(store_.config())[0].database_bytes / 1'000'000,
               std::exchange(back_after_, ""));
    std::fflush(stdout);
  }

  RealStore store_;
  Savers savers_;
  std::string back_after_;
  std::uint64_t lost_ = 0;
};

}  // namespace

int run_bench(int argc, char** argv) {
  Savers::Size size{.boxes = 70'000, .nodes = 16, .save_every = 10s, .reboot_every = 100};
  Seconds rest = 30;
  Evening evening;
  CLI::App app("Measures the store under Friday's saves and each fault");
  app.add_option("--boxes", size.boxes)->check(CLI::PositiveNumber);
  app.add_option("--nodes", size.nodes)->check(CLI::PositiveNumber);
  app.add_option("--rest", rest, "Seconds with no fault");
  const CLI::Option& is_an_evening = add_options(app, evening);
  CLI11_PARSE(app, argc, argv);
  const bool kept_all =
      is_an_evening ? run_evening(evening, size) : Bench(size).run(to_duration(rest));
  return kept_all ? 0 : 1;
}

}  // namespace kvod::store
