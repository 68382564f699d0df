#include "evening.h"

#include <deque>
#include <thread>

#include "database.h"
#include "machines.h"
#include "service/store/etcd/client.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"
#include "service/store/moves/rebalance.h"

namespace kvod::store {
namespace {

constexpr std::size_t kThreadsOfBoxes = 4;  // one cannot offer five times the load
constexpr std::uint64_t kHomes = 1'000'000;

void sleep_for(Seconds time) { std::this_thread::sleep_for(to_duration(time)); }

void append(std::vector<Seconds>& to, const std::vector<Seconds>& more) {
  to.insert(to.end(), more.begin(), more.end());
}

void add(Savers::Tally& to, const Savers::Tally& more) {
  append(to.save_waits, more.save_waits);
  append(to.recall_waits, more.recall_waits);
  to.reports += more.reports;
  to.lost += more.lost;
}

Seconds p99_of(std::vector<Seconds> waits) {
  if (waits.empty()) return std::numeric_limits<Seconds>::infinity();
  const auto p99 = waits.begin() + std::ssize(waits) * 99 / 100;
  std::ranges::nth_element(waits, p99);
  return *p99;
}

class Bench {
 public:
  Bench(const Evening& evening, Savers::Size size)
      : evening_(evening),
        save_every_(size.save_every),
        machines_(evening.groups == 1 ? 1 : evening.groups + 1, evening.cores_each) {
    if (std::ranges::count(evening.phases, "split") > 0) {
      start_undealt();
    } else {
      machines_.start_all();
      rebalance(config());
    }
    if (evening.cold_keys > 0) {
      fill(machines_.store(),
           {.subscribers = kHomes, .positions = evening.cold_keys, .days = 0, .loose = true});
      machines_.start_all();
    }
    size.evening = to_duration(evening.ramp);
    size.reports = true;
    size.boxes /= kThreadsOfBoxes;
    size.nodes = std::max<std::size_t>(2, size.nodes / kThreadsOfBoxes);
    for (; savers_.size() < kThreadsOfBoxes; size.first_box += size.boxes) {
      savers_.emplace_back(config(), size);
    }
    last_measured_ = io::Loop::now();
    fmt::print("{:9} {:>4} {:>7} {:>9} {:>16} {:>16} {:>5} {:>6} {:>9}\n", "", "s", "saves/s",
               "reports/s", "save p50 p99 max", "resume, in ms", "cores", "db MB", "elections");
  }

  bool run() {
    measure("ramp", evening_.ramp + 1);
    for (const std::string& phase : evening_.phases) go_through(phase);
    set_pace(1);
    for (Savers& savers : savers_) savers.reboot_all();
    for (Savers& savers : savers_) savers.await_rebooted();
    lost_ += take_tally().lost;
    fmt::print("acknowledged and lost: {}\n", lost_);
    return lost_ == 0;
  }

 private:
  const StoreConfig& config() { return machines_.store().config(); }

  // The members deal out only a store that has no places.
  void start_undealt() {
    machines_.start_first_group();
    Client first(config(), kPatience);
    first.commit({put(keys::of(Viewing{}), encode(ViewingRecord{}))});
    machines_.start_all();
    await([&] { return read_deed(first, 0, config().count_groups()).held().all(); });
  }

  void go_through(const std::string& phase) {
    set_pace(phase.starts_with('x') ? std::stod(phase.substr(1)) : 1);
    if (phase == "rest" || phase.starts_with('x')) return measure(phase, evening_.phase);
    if (phase == "compact") return measure(phase, evening_.phase, [&] { compact(); });
    if (phase == "split") return measure(phase, 1, [&] { rebalance(config()); });
    const std::size_t machine = machines_.with_most_leaders();
    std::jthread thief;
    measure(phase, evening_.phase / 2, [&] {
      if (phase == "slow") thief = machines_.steal_from(machine);
      if (phase == "kill") machines_.kill(machine);
      if (phase == "pause") machines_.pause(machine);
      if (phase == "cut") machines_.cut(machine);
    });
    measure("  return", evening_.phase / 2, [&] {
      thief = {};
      if (phase == "pause") machines_.wake(machine);
      Machines::heal();
      machines_.start_all();
    });
  }

  // All groups at once, which their guards would do only by chance.
  void compact() {
    std::vector<std::jthread> threads;
    for (const StoreConfig& group : config().groups()) {
      threads.emplace_back([group] {
        Client client(group, kPatience);
        const std::int64_t revision = client.commit({}).revision;
        sleep_for(2);  // no answer awaits its second word by then
        try {
          client.call("/v3/kv/compaction", {{"revision", revision}});
        } catch (const Compacted&) {
          return;  // by an earlier try
        }
      });
    }
  }

  void set_pace(double times) {
    for (Savers& savers : savers_) savers.set_pace(to_duration(to_seconds(save_every_) / times));
  }

  Savers::Tally take_tally() {
    Savers::Tally tally;
    for (Savers& savers : savers_) add(tally, savers.take_tally());
    return tally;
  }

  // A phase lasts for `length` after its `act`, and has every wait that ends in it.
  void measure(std::string_view name, Seconds length, const std::function<void()>& act = [] {}) {
    const Seconds cpu_before = machines_.store().cpu_time();
    act();
    Savers::Tally tally;
    std::string seconds;
    for (int second = 0; second < length; ++second) {
      sleep_for(1);
      const Savers::Tally part = take_tally();
      seconds += fmt::format(" {:.0f}", 1e3 * p99_of(part.save_waits));
      add(tally, part);
    }
    const Time now = io::Loop::now();
    const Seconds taken = to_seconds(now - std::exchange(last_measured_, now));
    const Seconds cpu = machines_.store().cpu_time() - cpu_before;
    const std::uint64_t terms = machines_.count_terms();
    lost_ += tally.lost;
    fmt::print("{:9} {:4.0f} {:7.0f} {:9.0f} {:>16} {:>16} {:5.2f} {:6} {:9}\n", name, taken,
               static_cast<double>(tally.save_waits.size()) / taken,
               static_cast<double>(tally.reports) / taken, summarize(tally.save_waits),
               summarize(tally.recall_waits), cpu / taken, machines_.database_bytes() / 1'000'000,
               terms > terms_ && terms_ > 0 ? terms - terms_ : 0);
    terms_ = std::max(terms_, terms);
    if (evening_.shows_seconds) fmt::print("  p99:{}\n", seconds);
    std::fflush(stdout);
  }

  const Evening& evening_;
  Duration save_every_;
  Machines machines_;
  std::deque<Savers> savers_;
  Time last_measured_;
  std::uint64_t terms_ = 0;
  std::uint64_t lost_ = 0;
};

}  // namespace

CLI::Option& add_options(CLI::App& app, Evening& evening) {
  CLI::Option* ramp = app.add_option(
      "--ramp", evening.ramp, "An evening: boxes come in these seconds, and back off. Needs root");
  app.add_option("--groups", evening.groups, "For viewers")->check(CLI::Range(1, 64))->needs(ramp);
  app.add_option("--cores-each", evening.cores_each, "That each of those has to itself")
      ->needs(ramp);
  app.add_option("--cold-keys", evening.cold_keys, "Positions that nobody saves")->needs(ramp);
  app.add_option("--phases", evening.phases,
                 "Faults hit one machine, split deals out group 0, and x5 is five times the load")
      ->check(CLI::IsMember(
          {"rest", "compact", "kill", "pause", "cut", "slow", "split", "x2", "x3", "x4", "x5"}))
      ->needs(ramp);
  app.add_option("--phase", evening.phase, "The seconds of each")->needs(ramp);
  app.add_flag("--seconds", evening.shows_seconds, "Also give each second's p99")->needs(ramp);
  return *ramp;
}

bool run_evening(const Evening& evening, Savers::Size size) { return Bench(evening, size).run(); }

}  // namespace kvod::store
