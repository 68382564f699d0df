#include "lab/simulate/simulate.h"

#include <deque>

#include "base/core/error.h"
#include "lab/past/past.h"
#include "lab/report/assess.h"
#include "lab/simulate/faults.h"
#include "lab/viewer/streets.h"
#include "lab/viewer/viewer.h"

namespace kvod::lab::simulate {
namespace {

using namespace std::chrono_literals;

Address address_of_box(const Streets& streets, SeatIndex seat) {
  const Address usual = address_of({Role::kBoxes, static_cast<int>(seat)});
  return {streets.ip_of(seat).value_or(usual.ip), usual.port};
}

// A box's clock is the true one, since the history is written by it.
struct SeatHost {
  SeatHost(World& world, Stage& stage, Streets& streets, SeatIndex seat)
      : host(world.scheduler, {Role::kBoxes, static_cast<int>(seat)}, {}),
        port(world.fabric, host, address_of_box(streets, seat), streets.line_to(seat),
             line_from_box(stage.audience, seat)),
        viewer(stage, seat, port, port.inbound()) {
    host.start(viewer);
  }

  Host host;
  BoxPort port;
  Viewer viewer;
};

class Simulation {
 public:
  Simulation(const Scenario& scenario, const std::filesystem::path& dir)
      : world_(scenario),
        audience_(scenario, world_.films.titles()),
        history_(begin_history(dir)),
        stage_{audience_, world_.films, history_, {}, world_.keys.billing},
        faults_(world_, nodes_, history_) {
    for (int index = 0; index < scenario.cluster.servers; ++index) {
      nodes_.servers.emplace_back(make_server(world_, index))->restart();
    }
    for (int index = 0; index < scenario.cluster.access_nodes; ++index) {
      nodes_.access.emplace_back(make_access_node(world_, index))->restart();
      stage_.access_nodes.push_back(address_of({Role::kAccess, index}));
    }
    preload_flash();
    for (SeatIndex seat = 0; seat < audience_.seats(); ++seat) {
      seats_.emplace_back(world_, stage_, streets_, seat);
    }
  }

  Counters run(const Watcher& watcher, const Rigger& rigger) {
    if (rigger) rigger(nodes_);
    const Time end = to_time(world_.scenario.duration);
    for (Time second{}; second < end; second += 1s) {
      world_.scheduler.run_until(std::min(second + 1s, end));
      record_usage(to_seconds(second));
      tend_flash(to_seconds(second) + 1);
      if (watcher) watcher(world_.scheduler.seconds(), stage_.progress);
    }
    for (SeatHost& seat : seats_) seat.viewer.finish(end);
    streets_.write_loads(history_);
    history_.flush();
    world_.counters["store.fenced_saves"] = static_cast<double>(world_.store.fenced_saves());
    return world_.counters;
  }

 private:
  history::Writer begin_history(const std::filesystem::path& dir) const {
    history::begin_run(dir, history::facts_of(world_.scenario, "simulate", world_.directory));
    return {dir, "all"};
  }

  void preload_flash() {
    world_.popularity = learn_the_past(audience_);
    const Directory& directory = world_.directory;
    const ByteCount drive = from_stream_seconds(world_.scenario.cluster.flash);
    for (const flash::TrackId id :
         flash::best_contents(world_.popularity.rank(directory), drive, directory)) {
      for (const auto& node : nodes_.access) node->flash()->preload(id);
    }
  }

  void tend_flash(Seconds now) {
    if (world_.scenario.cluster.flash == 0 || std::fmod(now, flash::Stock::kFollowEvery) != 0) {
      return;
    }
    if (now >= pooled_at_ + world_.popularity.period()) {
      pooled_at_ = now;
      for (const auto& node : nodes_.access) node->pool_viewings();
    }
    const flash::Ranking ranking = world_.popularity.rank(world_.directory);
    for (const auto& node : nodes_.access) node->follow(ranking);
  }

  void record_usage(Seconds second) {
    for (const Role role : {Role::kServer, Role::kAccess}) {
      for (const auto& node : nodes_.of(role)) {
        history_.write(node->take_usage(second));
      }
    }
  }

  World world_;
  Audience audience_;
  history::Writer history_;
  Stage stage_;
  Streets streets_{audience_, Time{}};
  Nodes nodes_;
  Faults faults_;
  std::deque<SeatHost> seats_;
  Seconds pooled_at_ = 0;
};

}  // namespace

Report simulate(const Scenario& scenario, const std::filesystem::path& dir, const Watcher& watcher,
                const Rigger& rigger) {
  if (!scenario.films.empty()) {
    throw UsageError(
        "catalog.files: real films are for `kvod run`; a simulation generates its own");
  }
  Counters counters = Simulation(scenario, dir).run(watcher, rigger);
  Report report = assess(dir);
  report.counters.merge(counters);
  return report;
}

}  // namespace kvod::lab::simulate
