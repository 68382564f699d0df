#pragma once

#include "lab/plan/flash.h"
#include "lab/plan/nodes.h"

// One planned node: its policy, its meter, and the letters that it has for its peers.
namespace kvod::lab::plan {

template <typename Message>
struct Letter {
  Seconds at;
  int from;
  int to;
  Message message;
};

template <typename Message>
using Mail = std::vector<Letter<Message>>;

struct Nodes::Node {
  Node(Nodes& nodes, int number, const line::Impairment& line)
      : all(nodes),
        index(number),
        meter(nodes.scenario_.duration, nodes.directory_,
              Overhead(line, nodes.directory_.titles().begin()->second.timeline,
                       nodes.scenario_.stream_bytes_per_s())) {}

  Nodes& all;
  int index;
  Meter meter;
  bool up = true;
  Seconds now = 0;
  Seconds bursting_until = 0;
  std::uint64_t messages = 0;  // received in the measured period
  double most_reserved = 0;
  std::vector<history::Usage> usage;  // by second; streams are filled in at the end
};

struct Nodes::Server : Node, sharing::ServerEffects {
  using Node::Node;

  void send(AccessId node, const sharing::ToAccess& message) override {
    outbox.push_back({now, index, static_cast<int>(raw(node)), message});
  }
  const Title* held(TitleId title) const override { return all.directory_.find(title); }
  std::vector<ServerId> other_holders(TitleId title) const override {
    std::vector<ServerId> others = all.holders_.at(title);
    std::erase(others, ServerId(index));
    return others;
  }
  void run_turn(Seconds until);

  std::optional<sharing::ServerPolicy> policy;
  Rate reserved;  // as its latest turn began
  Mail<sharing::ToServer> inbox;
  Mail<sharing::ToAccess> outbox;
};

struct Nodes::Access : Node, sharing::AccessEffects {
  using Node::Node;

  void send(ServerId server, const sharing::ToServer& message) override {
    outbox.push_back({now, index, static_cast<int>(raw(server)), message});
  }
  std::vector<ServerId> holders(TitleId title) const override { return all.holders_.at(title); }
  void granted(Time at, ViewerId viewer, std::uint32_t command) override {
    answers.push_back({to_seconds(at), index, viewer, Answer::Kind::kGranted, command});
  }
  void refused(Time at, ViewerId viewer, std::string_view /*reason*/) override {
    answers.push_back({to_seconds(at), index, viewer, Answer::Kind::kRefused});
  }
  void crowded_out(Time at, ViewerId viewer) override {
    answers.push_back({to_seconds(at), index, viewer, Answer::Kind::kCrowdedOut});
  }
  void run_turn(Seconds until);
  void run_until(Seconds until);

  std::optional<sharing::AccessPolicy> policy;
  std::optional<Flash> flash;
  Flash::Contents on_drive;  // as it starts
  bool drive_is_dead = false;
  Mail<sharing::ToAccess> inbox;
  Mail<sharing::ToServer> outbox;
  std::vector<std::pair<Seconds, std::function<void(sharing::AccessPolicy&, Time)>>> calls;
  std::vector<Answer> answers;
  sharing::AccessFigures last;
  std::size_t most_feeds = 0;
};

}  // namespace kvod::lab::plan
