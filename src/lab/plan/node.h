#pragma once

#include "lab/plan/nodes.h"

// One planned node: its policy, its meter, and the letters that it has for its peers.
namespace kvod::lab::plan {

template <typename Message>
struct Letter {
  Seconds at;
  int from;
  Message message;
};

// One node's letters to each of its peers. Only the sender writes them, and only in its own part of
// a turn, so nothing needs a lock.
template <typename Message>
using Outboxes = std::vector<std::vector<Letter<Message>>>;

struct Nodes::Node {
  Node(Nodes& nodes, int number, const Timeline& blocks, const line::Impairment& line)
      : all(nodes),
        index(number),
        meter(nodes.scenario_.duration, blocks,
              Overhead(line, blocks, nodes.scenario_.stream_bytes_per_s())) {}

  Nodes& all;
  int index;
  Meter meter;
  bool up = true;
  Seconds now = 0;
  Seconds bursting_until = 0;
  std::uint64_t messages = 0;  // received in the measured period
  std::size_t most_reserved = 0;
};

struct Nodes::Server : Node, policy::ServerEffects {
  using Node::Node;

  void send(AccessId node, const policy::ToAccess& message) override {
    outboxes[raw(node)].push_back({now, index, message});
  }
  bool holds(TitleId /*title*/) const override { return true; }
  std::size_t copies_of(TitleId title) const override { return all.holders_.at(title).size(); }
  void run_turn(Seconds until);

  std::optional<policy::ServerPolicy> policy;
  Outboxes<policy::ToAccess> outboxes{static_cast<std::size_t>(all.scenario_.cluster.access_nodes)};
};

struct Nodes::Access : Node, policy::AccessEffects {
  using Node::Node;

  void send(ServerId server, const policy::ToServer& message) override {
    outboxes[raw(server)].push_back({now, index, message});
  }
  std::vector<ServerId> holders(TitleId title) const override { return all.holders_.at(title); }
  void granted(Seconds at, ViewerId viewer, std::uint32_t command) override {
    answers.push_back({at, index, viewer, command});
  }
  void refused(Seconds at, ViewerId viewer, std::string_view /*reason*/) override {
    answers.push_back({at, index, viewer, std::nullopt});
  }
  void run_turn(Seconds until);
  void run_until(Seconds until);

  std::optional<policy::AccessPolicy> policy;
  Outboxes<policy::ToServer> outboxes{static_cast<std::size_t>(all.scenario_.cluster.servers)};
  std::vector<std::pair<Seconds, std::function<void(policy::AccessPolicy&, Seconds)>>> calls;
  std::vector<Answer> answers;
  policy::AccessFigures last;
  std::vector<history::Usage> usage;  // by second; streams are filled in at the end
  std::size_t most_feeds = 0;
};

}  // namespace kvod::lab::plan
