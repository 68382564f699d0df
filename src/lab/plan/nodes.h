#pragma once

#include <tbb/task_group.h>

#include <functional>
#include <memory>

#include "base/core/directory.h"
#include "lab/plan/docket.h"
#include "lab/plan/meter.h"
#include "lab/report/report.h"
#include "service/flash/popularity.h"
#include "service/sharing/access_policy.h"
#include "service/sharing/server_policy.h"

namespace kvod::lab::plan {

// What an access node told a viewer.
struct Answer {
  enum class Kind : std::uint8_t { kGranted, kRefused, kCrowdedOut };

  Seconds at = 0;
  int node = 0;
  ViewerId viewer{};
  Kind kind = Kind::kGranted;
  std::uint32_t command = 0;  // that was granted
};

// The production policies of all servers and access nodes, joined by links that only delay.
//
// Time goes in turns, so that nodes can run side by side: first the access nodes, then the servers.
// What a server says therefore reaches an access node only in the next turn. The servers' part goes
// on after run_turn() has returned, while the viewers act, so nothing that viewers ask reads them.
class Nodes {
 public:
  static constexpr Seconds kTurn = 0.125;

  Nodes(const Scenario& scenario, const Directory& directory, flash::Popularity popularity);
  ~Nodes();

  // Has `call` made on the node's policy at time `at`, in the coming turn.
  void tell(int node, Seconds at, std::function<void(sharing::AccessPolicy&, Time)> call);
  std::vector<Answer> run_turn(Seconds until);

  const sharing::AccessPolicy& access(int node) const;
  bool is_up(NodeName node) const;
  std::vector<int> hub_of(int node) const;  // the access nodes that its boxes reach
  bool share_a_server(TitleId one, TitleId other) const;
  // A scan with no server lives on pictures that the node fetches for others.
  void add_scan(int node, TitleId title, std::optional<ServerId> server, Seconds from,
                Seconds until);
  // Queues a burst behind those that the node is still sending, and returns how long it waits.
  Seconds queue_burst(NodeName node, Seconds film, Seconds now);

  // A stopped node forgets everything. Its peers find that out a little later.
  void stop(NodeName node, Seconds now);
  void notice_stopped(NodeName node, Seconds now);
  void start(NodeName node, Seconds now);
  void lose_drive(int node, Seconds now);
  void replace_drive(int node, Seconds now);  // with an empty one
  bool shuns(int node, TitleId title) const;  // which was on its dead drive
  int busiest(Role role, Seconds now);

  void sample(Seconds now);  // once a second
  void report(Report& report, Docket& docket);

 private:
  struct Node;
  struct Server;
  struct Access;
  struct Scan {
    ServerId server;
    TitleId title;
    Seconds from;
    Seconds until;
  };

  void await_servers();
  Node& node_of(NodeName name) const;
  void connect(int server, int access, Seconds now);
  void mount_flash(int node, Seconds now);
  void tend_flash(Seconds now);
  void report_usage(Node& node, NodeName name, double budget, Report& report, Docket& docket);

  const Scenario& scenario_;
  const Directory& directory_;
  flash::Popularity popularity_;
  flash::Ranking ranking_;
  Seconds pooled_at_ = 0;

  absl::flat_hash_map<TitleId, std::vector<ServerId>> holders_;
  std::vector<std::unique_ptr<Server>> servers_;
  std::vector<std::unique_ptr<Access>> access_;
  double most_reserved_ = 0;         // on all servers together
  std::vector<Scan> servers_scans_;  // not yet on their meters
  tbb::task_group servers_turn_;
};

}  // namespace kvod::lab::plan
