#include "lab/hosts/box_host.h"

#include <algorithm>
#include <ctime>
#include <deque>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/io/huge_heap.h"
#include "base/io/udp.h"
#include "base/os/entropy.h"
#include "lab/emulator/box_line.h"
#include "lab/hosts/run_clock.h"
#include "lab/hosts/tool.h"
#include "lab/viewer/streets.h"
#include "operate/cluster/credentials.h"

namespace kvod::lab {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Progress, watching, refusals, frames, gap_frames, stalls)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostProgress, viewers, lag_ms, overflows)

namespace {

using namespace std::chrono_literals;

constexpr Duration kLagProbe = 20ms;
constexpr double kNotableLagMs = 30;
constexpr std::size_t kMostNeighbors = 150;
// So many boxes outgrow the caches, and would wake their host in every millisecond. Huge pages and
// a longer nap each save about a tenth of their cost: see journal/cheaper-boxes.md.
constexpr std::size_t kCrowd = 200;
constexpr Duration kCrowdsNap = 2ms;

Seconds cpu_time() { return static_cast<Seconds>(std::clock()) / CLOCKS_PER_SEC; }

// It loses three in a row less than once an hour.
bool keeps_beacons(const line::Impairment& line) { return line.loss <= 0.02 && line.burst <= 1; }

struct SeatedBox {
  SeatedBox(io::Udp& udp, std::uint32_t ip, Stage& stage, Streets& streets, SeatIndex seat)
      : port(udp, {streets.ip_of(seat).value_or(ip), 0}),
        line(udp.loop(), port, streets.line_to(seat), line_from_box(stage.audience, seat)),
        viewer(stage, seat, line, line.inbound()) {
    port.drive_among_many(viewer);
    port.prefetch_by([this](Footprint& inlet, Footprint& endpoint) {
      inlet.add(line);
      line.inbound().outline(inlet);
      viewer.outline(endpoint);
    });
    if (keeps_beacons(stage.audience.spec_of(seat).plant)) {
      port.sleep_amid_beacons([this] { return viewer.deadline_amid_beacons(); });
    }
  }

  io::Port port;
  emulator::BoxLine line;
  Viewer viewer;
};

class Host {
 public:
  Host(const BoxHost& options, const std::vector<SeatIndex>& seats, Duration nap,
       const Audience& audience, const cluster::Cluster& cluster)
      : options_(options),
        films_(audience.scenario().catalog),
        history_(options.out, options.slice.name()),
        stage_{.audience = audience,
               .films = films_,
               .history = history_,
               .token_key = cluster::load_keys(cluster).billing,
               .first_subscriber = options.first_subscriber,
               .origin = origin_of(options.start_unix_s),
               .entropy = os::fresh_seed(),
               .verified_share = options.verified_share},
        end_(stage_.origin + to_duration(audience.scenario().duration)),
        loop_(nap) {
    for (const cluster::Node& node : cluster.all(cluster::Role::kAccess)) {
      stage_.access_nodes.push_back(node.address);
    }
    const std::uint32_t ip =
        options.ip != 0 ? options.ip : io::local_ip_toward(stage_.access_nodes.front());
    udp_.emplace(loop_, io::UdpOptions{.gro = cluster.gro,
                                       .stamp_arrivals = true,
                                       .join_worker = true,
                                       .relays = cluster.relays(),
                                       .own_ip = ip});
    for (const SeatIndex seat : seats) {
      boxes_.emplace_back(*udp_, ip, stage_, streets_, seat);
    }
  }

  bool run() {
    const Seconds late = to_seconds(io::Loop::now() - stage_.origin);
    if (late > 0) throw Error("the boxes were ready {:.1f} s after the run's start", late);
    const io::StopSignals signals(loop_, [this](Time) { loop_.stop(); });
    tick_.set(next_tick_ = stage_.origin);
    loop_.run();

    const Time now = io::Loop::now();
    for (SeatedBox& box : boxes_) box.viewer.finish(now);
    streets_.write_loads(history_);
    history_.flush();
    return now >= end_;
  }

 private:
  void tick(Time now) {
    lag_ = std::max(lag_, now - next_tick_);
    if (now >= stage_.origin + std::chrono::seconds(seconds_)) end_second();
    if (now >= end_) loop_.stop();
    tick_.set(next_tick_ = std::min(now + kLagProbe, end_));
  }

  void end_second() {
    const Seconds cpu = cpu_time();
    const Seconds used = cpu - std::exchange(cpu_, cpu);
    if (seconds_++ == 0) return;
    const Seconds t = seconds_ - 1;
    history_.write(history::Usage{
        .t = t - 1, .node = {Role::kBoxes, options_.slice.index}, .cpu_cores = used});
    options_.each_second(t, {stage_.progress, 1000 * to_seconds(std::exchange(lag_, {})),
                             udp_->counters().receive_overflows});
  }

  const BoxHost& options_;
  media::GeneratedCatalog films_;
  history::Writer history_;
  Stage stage_;
  Streets streets_{stage_.audience, stage_.origin};
  Time end_;
  io::Loop loop_;
  std::optional<io::Udp> udp_;
  std::deque<SeatedBox> boxes_;
  io::Timer tick_{loop_, [this](Time now) { tick(now); }};
  Time next_tick_;
  Duration lag_{};
  int seconds_ = 0;
  Seconds cpu_ = 0;
};

}  // namespace

std::vector<SeatIndex> Slice::seats(const Audience& audience) const {
  std::vector<SeatIndex> all(audience.seats());
  std::iota(all.begin(), all.end(), 0);
  // The boxes of a service group share one emulated link, and so one host.
  std::vector<SeatIndex> own;
  std::erase_if(all, [&](SeatIndex seat) {
    const std::optional<int> group = audience.spec_of(seat).service_group;
    if (group && *group % count == index) own.push_back(seat);
    return group.has_value();
  });
  std::ranges::stable_sort(all, {}, [&](SeatIndex seat) { return audience.home_of(seat); });
  const std::size_t blocks = count * (1 + all.size() / (count * kMostNeighbors));
  for (std::size_t block = index; block < blocks; block += count) {
    own.insert(own.end(), all.begin() + all.size() * block / blocks,
               all.begin() + all.size() * (block + 1) / blocks);
  }
  return own;
}

std::string Slice::name() const { return fmt::format("boxes-{}-of-{}", index, count); }

void HostProgress::add(const HostProgress& other) {
  viewers.watching += other.viewers.watching;
  viewers.refusals += other.viewers.refusals;
  viewers.frames += other.viewers.frames;
  viewers.gap_frames += other.viewers.gap_frames;
  viewers.stalls += other.viewers.stalls;
  lag_ms = std::max(lag_ms, other.lag_ms);
  overflows += other.overflows;
}

void show_progress(Seconds t, double server_streams, const HostProgress& progress) {
  if (t < 1 || static_cast<int>(t) % 5 != 0) return;
  const Progress& viewers = progress.viewers;
  say("{:5.0f} s  {} viewers on {:.0f} server streams; {} refused, {} stalls, {} gap frames{}", t,
      viewers.watching, server_streams, viewers.refusals, viewers.stalls, viewers.gap_frames,
      progress.lag_ms > kNotableLagMs
          ? fmt::format("; a box host ran {:.0f} ms late", progress.lag_ms)
          : "");
}

nlohmann::json HostProgress::to_json() const { return *this; }
HostProgress HostProgress::from_json(const nlohmann::json& json) { return json; }

bool host_boxes(const BoxHost& host, const Audience& audience, const cluster::Cluster& cluster) {
  io::raise_file_limit();
  const std::vector<SeatIndex> seats = host.slice.seats(audience);
  Duration nap = cluster.nap();
  if (seats.size() >= kCrowd) {
    io::use_huge_pages_for_heap();
    nap = std::max(nap, kCrowdsNap);
  }
  return Host(host, seats, nap, audience, cluster).run();
}

}  // namespace kvod::lab
