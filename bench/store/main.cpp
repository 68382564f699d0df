// Friday's saves against three members on loopback: at rest, then through each fault of the leader.
#include <CLI/CLI.hpp>
#include <thread>

#include "entry.h"
#include "savers.h"
#include "service/store/backup/backup.h"
#include "service/store/etcd/client.h"
#include "service/store/etcd/health.h"

namespace kvod::store {
namespace {

struct Evening {
  Seconds ramp = 0;
  Seconds rest = 30;
  Seconds compaction = 0;
  Seconds death = 0;
  std::vector<double> paces;
};

void sleep_for(Seconds time) { std::this_thread::sleep_for(to_duration(time)); }

class Bench {
 public:
  Bench(Savers::Size size, bool shows_parts)
      : shows_parts_(shows_parts), savers_(store_.start_all().config(), size) {
    for (const std::size_t member : {0, 1, 2}) store_.copy_disk(member);
    fmt::print("{:9} {:>7} {:>16} {:>16} {:>5} {:>6} {:>8}\n", "", "saves/s", "save p50 p99 max",
               "recall, in ms", "cores", "db MB", "back, s");
  }

  // Each phase is one window, so that its percentiles take in all that falls due in it.
  bool run_evening(const Evening& evening) {
    measure("ramp", [&] { sleep_for(evening.ramp + 1); });
    all_waits_.clear();
    measure("rest", [&] { sleep_for(evening.rest); });
    for (const double pace : evening.paces) {
      savers_.set_pace(to_duration(10 / pace));
      sleep_for(10);
      savers_.take_tally();
      measure(fmt::format("x {}", pace), [&] { sleep_for(10); });
    }
    if (evening.compaction > 0) {
      measure("compact", [&] {
        Client client(store_.config(), kPatience);
        const std::int64_t revision = client.commit({}).revision;
        sleep_for(2);  // no answer awaits its second word by then
        client.call("/v3/kv/compaction", {{"revision", revision}});
        sleep_for(evening.compaction);
      });
    }
    if (evening.death > 0) {
      measure("death", [&] {
        store_.kill(store_.leader());
        sleep_for(evening.death);
      });
      fmt::print("{:17} {:>16}\n", "since the ramp", summarize(all_waits_));
      measure("after", [&] { savers_.await_reboots(); });
    }
    return conclude();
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
    return conclude();
  }

 private:
  bool conclude() const {
    fmt::print("acknowledged and lost: {}\n", lost_);
    return lost_ == 0;
  }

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
    all_waits_.insert(all_waits_.end(), tally.save_waits.begin(), tally.save_waits.end());
    fmt::print("{:9} {:7.0f} {:>16} {:>16} {:5.2f} {:6} {:>8}\n", name,
               static_cast<double>(tally.save_waits.size()) / length, summarize(tally.save_waits),
               summarize(tally.recall_waits), (store_.cpu_time() - cpu_before) / length,
               probe_members(store_.config())[0].database_bytes / 1'000'000,
               std::exchange(back_after_, ""));
    if (shows_parts_) show_parts(tally.save_waits);
    std::fflush(stdout);
  }

  // In the order of their answers, so that a slow spell shows when it came and how long it lasted.
  static void show_parts(std::vector<Seconds> waits) {
    constexpr std::ptrdiff_t kParts = 30;
    const std::ptrdiff_t size = std::ssize(waits) / kParts;
    for (auto part = waits.begin(); size > 0 && waits.end() - part >= size; part += size) {
      std::sort(part, part + size);
      fmt::print(" {:.0f}", 1e3 * part[size * 99 / 100]);
    }
    fmt::print("\n");
  }

  bool shows_parts_;
  RealStore store_;
  Savers savers_;
  std::vector<Seconds> all_waits_;
  std::string back_after_;
  std::uint64_t lost_ = 0;
};

}  // namespace

int run_bench(int argc, char** argv) {
  Savers::Size size{.boxes = 70'000, .nodes = 16, .save_every = 10s, .reboot_every = 100};
  Evening evening;
  CLI::App app("Measures the store under Friday's saves and each fault");
  app.add_option("--boxes", size.boxes)->check(CLI::PositiveNumber);
  app.add_option("--nodes", size.nodes)->check(CLI::PositiveNumber);
  app.add_option("--rest", evening.rest, "Seconds with no fault");
  CLI::Option* ramp =
      app.add_option("--ramp", evening.ramp,
                     "Boxes come in these seconds and back off, and only the faults below");
  app.add_option("--compaction", evening.compaction, "Seconds after a compaction")->needs(ramp);
  app.add_option("--death", evening.death, "Seconds after the leader's death")->needs(ramp);
  app.add_option("--paces", evening.paces);
  app.add_flag("--reports", size.reports);
  bool shows_parts = false;
  app.add_flag("--parts", shows_parts, "Also give p99 for each thirtieth of a phase");
  CLI11_PARSE(app, argc, argv);
  if (*ramp) size.evening = to_duration(evening.ramp);
  Bench bench(size, shows_parts);
  const bool kept_all = *ramp ? bench.run_evening(evening) : bench.run(to_duration(evening.rest));
  return kept_all ? 0 : 1;
}

}  // namespace kvod::store
