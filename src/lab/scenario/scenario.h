#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/directory.h"
#include "base/core/random.h"
#include "base/core/time.h"
#include "film/media/generated.h"
#include "lab/line/link.h"
#include "lab/scenario/node_name.h"

// A scenario file, read and validated. docs/scenarios.md describes every key.
namespace kvod::lab {

// A number that is drawn: uniformly from [low, high], or exponentially with the mean `low`.
struct Draw {
  double low = 0;
  double high = 0;
  bool exponential = false;

  double operator()(Random& random) const {
    return exponential ? random.exponential(low) : random.between(low, high);
  }
};

struct ClusterSpec {
  static constexpr int kStoreMembers = 3;

  int servers = 40;
  int access_nodes = 16;
  double server_streams = 750;
  double access_streams = 4200;
  Seconds synch_buffer = 183000;
  Seconds box_buffer = 44;
  Seconds flash = 0;                // of film, on each access node
  int hub_size = 0;                 // 0: all the access nodes are one hub
  std::optional<int> lanes;         // of each server and access node; absent: as its budget needs
  std::optional<double> cpu_speed;  // of each simulated node; absent: infinite
  std::vector<double> service_groups;  // the streams that each carries
  int sites = 0;                       // of the servers and the store's machines; 0: none is named
  bool site_room = true;               // as in the cluster file
  int store_groups = 1;                // that hold viewers' data

  // Boxes reach only the nodes that are in the same hub as their home.
  int hub_of(int access_node) const { return hub_size > 0 ? access_node / hub_size : 0; }
  // With several for viewers, group 0 has none.
  int all_store_groups() const { return store_groups == 1 ? 1 : 1 + store_groups; }
  std::optional<int> site_of(NodeName node) const;
  std::vector<NodeName> nodes_of_site(int site) const;
  // The servers, with their sites and no addresses.
  Directory directory() const;
};

// What the cluster may know of earlier evenings.
struct PastSpec {
  int evenings = 0;       // with the same audiences and other seeds
  double new_titles = 0;  // the share of the titles that was not there then
  // Forecasts of their ranks are out by this factor, as a standard deviation. 0: there are none.
  double forecast_error = 0;
};

struct NetworkSpec {
  line::Impairment core;
  line::Impairment plant;
};

struct ControlSpec {
  enum class Kind : std::uint8_t { kPause, kScan, kSkip, kJump, kBookmark, kReboot };

  Kind kind = Kind::kPause;
  double weight = 1;
  Draw lasts;              // pause, scan, reboot
  int speed = 0;           // scan
  Draw by;                 // skip
  std::optional<Draw> to;  // jump; absent: anywhere
  Draw presses{1, 1};
  Draw every;
};

// What an audience's boxes do wrong, from some time on.
struct Misconduct {
  enum class Kind : std::uint8_t { kVanish, kFalsePositions, kUnconfirmedGroups, kGreedyFetch };

  Kind kind = Kind::kVanish;
  Seconds from = 0;
};

struct AudienceSpec {
  enum class Start : std::uint8_t { kSpread, kAt, kTogether, kLive };

  std::string name;
  int viewers = 0;
  Draw arrive;
  int first_rank = 1;
  int last_rank = 1;
  double zipf = 1;
  Start start = Start::kAt;
  Draw start_at;
  bool replace = false;
  std::vector<int> nodes;  // never empty
  std::optional<int> service_group;
  double quit_share = 0;
  Draw quit_after;
  line::Impairment plant;             // the network's, with this audience's own keys laid over it
  std::optional<Seconds> box_buffer;  // absent: the cluster's
  Seconds save_every = 10;
  double controls_per_hour = 0;
  std::vector<ControlSpec> controls;
  std::optional<Misconduct> misconduct;

  bool lies() const { return misconduct && misconduct->kind != Misconduct::Kind::kVanish; }
};

struct EventSpec {
  Seconds at = 0;
  Seconds over = 0;
  std::size_t audience = 0;  // an index into Scenario::audiences
  int viewers = 0;
  ControlSpec control;
};

enum class FaultKind : std::uint8_t {
  kKill,
  kPause,
  kCut,
  kWipe,
  kRollback,
  kNarrow,
  kLossy,
  kMtu,
  kNoMulticast,
  kSlowDisk,
  kFlash,
  kSlowCpu,
};
std::string_view name_of(FaultKind kind);
bool is_of_network(FaultKind kind);

struct FaultSpec {
  Seconds at = 0;
  Seconds lasts = 0;
  FaultKind kind = FaultKind::kKill;
  Role role = Role::kServer;
  std::optional<int> index;        // absent: the busiest, or the store's leader
  std::optional<int> site;         // the fault is one of those that strike all its nodes at once
  std::optional<int> hub;          // likewise
  std::optional<Role> from;        // a network fault on the links to these only
  std::optional<line::Flap> flap;  // a network fault that comes and goes
  bool one_way = false;            // a cut that loses only what the target sends
  double share = 1;                // narrow: of what the target was sending
  std::optional<double> intake;    // narrow, inward: the streams that still come from the servers
  double intake_bytes_per_s = 0;
  double loss = 0;        // lossy
  std::size_t mtu = 0;    // mtu: the largest IP packet that passes
  Seconds read_time = 0;  // slow-disk
  double speed = 1;       // slow-cpu: of what the target had

  // What a network fault that begins then does to its target's link.
  line::LinkFault on_link(Time since) const;
};

struct Replay;

struct Scenario {
  std::string name;
  std::uint64_t seed = 1;
  Seconds duration = 0;
  Seconds measure_from = 0;
  ClusterSpec cluster;
  std::optional<PastSpec> past;  // the file's [history]
  media::CatalogSpec catalog;    // with the scenario's seed, and dates from the run's start
  std::vector<std::filesystem::path> films;  // real ones, which replace the top ranks
  NetworkSpec network;
  std::vector<AudienceSpec> audiences;
  std::vector<EventSpec> events;
  std::vector<FaultSpec> faults;
  std::shared_ptr<const Replay> replay;  // real sessions, which the one audience then plays

  double stream_bytes_per_s() const { return bytes_per_s(catalog.bitrate_kbps); }
  Seconds box_buffer_of(const AudienceSpec& audience) const {
    return audience.box_buffer.value_or(cluster.box_buffer);
  }
  int viewers() const {
    int all = 0;
    for (const AudienceSpec& audience : audiences) all += audience.viewers;
    return all;
  }
};

// Each of `settings` is KEY=VALUE, as given to --set. These throw UsageError, naming the key.
Scenario load_scenario(const std::filesystem::path& file,
                       const std::vector<std::string>& settings = {});
Scenario parse_scenario(std::string_view text, const std::vector<std::string>& settings = {});

// For a cluster whose flash cannot be filled beforehand. Throws UsageError if the scenario has one.
void refuse_history(const Scenario& scenario);

}  // namespace kvod::lab
