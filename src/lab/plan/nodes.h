#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <memory>

#include "core/directory.h"
#include "lab/plan/meter.h"
#include "lab/report/report.h"
#include "policy/access_policy.h"
#include "policy/server_policy.h"

namespace kvod::lab::plan {

// What the nodes tell the viewers. No call may re-enter the nodes.
class Answers {
 public:
  virtual ~Answers() = default;
  virtual void granted(Seconds now, int node, ViewerId viewer, std::uint32_t command) = 0;
  virtual void refused(Seconds now, int node, ViewerId viewer) = 0;
};

// The production policies of all servers and access nodes, joined by links that only delay.
class Nodes {
 public:
  Nodes(const Scenario& scenario, const Directory& directory, Answers& answers);
  ~Nodes();

  // Calls `use` with the node's policy, and follows up what that did.
  template <typename Use>
  void with_access(int node, Seconds now, const Use& use) {
    now_ = now;
    use(access_policy(node));
    reschedule(node);
  }
  const policy::AccessPolicy& access(int node) const;
  bool is_up(NodeName node) const;
  void add_scan(int node, ServerId server, Seconds from, Seconds until);
  // Queues a burst behind those that the node is still sending, and returns how long it waits.
  Seconds queue_burst(NodeName node, Seconds film, Seconds now);

  // A stopped node forgets everything. Its peers find that out a little later.
  void stop(NodeName node, Seconds now);
  void notice_stopped(NodeName node, Seconds now);
  void start(NodeName node, Seconds now);
  int busiest(Role role, Seconds now);

  Seconds deadline() const;
  void advance(Seconds now);
  void sample(Seconds now);  // once a second
  void report(Report& report);

 private:
  struct Node;
  struct Server;
  struct Access;
  struct Letter {
    Seconds arrives;
    int server;
    int access;
    std::uint32_t link;  // which life of the link it was sent in
    std::variant<policy::ToServer, policy::ToAccess> message;
  };

  policy::AccessPolicy& access_policy(int node);
  Node& node_of(NodeName name) const;
  std::uint32_t link(int server, int access) const;
  void post(int server, int access, std::variant<policy::ToServer, policy::ToAccess> message);
  void deliver(const Letter& letter);
  void connect(int server, int access, Seconds now);
  void reschedule(int node);
  void report_usage(Node& node, NodeName name, double budget, Report& report);

  const Scenario& scenario_;
  Answers& answers_;
  Overhead core_;
  Overhead plant_;
  absl::flat_hash_map<TitleId, std::vector<ServerId>> holders_;
  std::vector<std::unique_ptr<Server>> servers_;
  std::vector<std::unique_ptr<Access>> access_;
  std::deque<Letter> mail_;
  absl::btree_set<std::pair<Seconds, int>> deadlines_;  // of access nodes
  Seconds now_ = 0;
  std::size_t most_reserved_ = 0;  // on all servers together
};

}  // namespace kvod::lab::plan
