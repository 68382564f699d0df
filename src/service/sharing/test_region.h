#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "service/sharing/access_policy.h"
#include "service/sharing/server_policy.h"

// The policies of one server and some access nodes, with a record in place of transport.
namespace kvod::sharing::test {

using namespace std::chrono_literals;

inline const Title kFilm{.id = TitleId{1}, .timeline = {.extent = {.end = 25 * 900}}};

// Notes when each block falls due for each receiver, and how many streams are sending.
class Record : public Streams {
 public:
  void open(Time /*now*/, StreamId id, TitleId /*title*/, Track track, Phase phase) override {
    streams_[id] = {phase, track};
  }
  void ride(Time now, StreamId id, RiderId rider, const BlockSet& blocks) override {
    send(now, streams_.at(id));
    streams_.at(id).rides[rider] = blocks;
    send(now, streams_.at(id));
  }
  void close(Time now, StreamId id) override {
    send(now, streams_.at(id));
    streams_.erase(id);
  }
  void drop(Time /*now*/, RiderId rider) override {
    for (auto& [id, stream] : streams_) stream.rides.erase(rider);
  }
  void lease_start(Time /*now*/, RiderId /*rider*/, Rate /*rate*/, Time /*until*/) override {}
  void lease_asks(Time /*now*/, RiderId /*rider*/, Rate /*rate*/) override {}
  void show(RiderId /*viewer*/, Phase /*picture*/) override {}
  bool is_behind(Time /*now*/) const override {
    ++tries;
    return false;
  }
  bool owes_film() const override { return owes; }

  void advance(Time now) {
    for (auto& [id, stream] : streams_) send(now, stream);
  }
  int sending(Time now) const {
    return static_cast<int>(std::ranges::count_if(streams_, [now](const auto& entry) {
      const BlockIndex next = due_until(kFilm.timeline, entry.second.phase, now);
      return std::ranges::any_of(entry.second.rides,
                                 [next](const auto& ride) { return ride.second.contains(next); });
    }));
  }

  std::function<void(RiderId, const BlockSet&)> sent;
  bool owes = false;
  mutable int tries = 0;  // at booking a start, each of which asks whether the sender is behind

 private:
  struct Stream {
    Phase phase;
    Track track;
    std::map<RiderId, BlockSet> rides;
  };

  void send(Time now, Stream& stream) const {
    const BlockRange due{0, due_until(kFilm.timeline, stream.phase, now)};
    for (auto& [rider, blocks] : stream.rides) {
      if (stream.track == Track::kPlay && blocks.intersects(due)) sent(rider, blocks & due);
      blocks.erase(due);
    }
  }

  std::map<StreamId, Stream> streams_;
};

class Region : ServerEffects {
 public:
  static constexpr Duration kTick = 20ms;

  struct Watcher {
    std::uint32_t command = 0;
    Command wanted;
    std::optional<Phase> picture;  // while it plays
    BlockSet received;
    bool refused = false;
    std::string reason;
  };

  class Node : AccessEffects {
   public:
    Node(Region& region, AccessId id, const AccessLimits& limits)
        : policy(limits, plant, *this), region_(region), id_(id) {
      plant.sent = [this](RiderId rider, const BlockSet& blocks) {
        watchers[viewer_of(rider)].received.insert(blocks);
        forwarded.insert(blocks);
      };
    }

    Record plant;
    AccessPolicy policy;
    std::map<ViewerId, Watcher> watchers;
    BlockSet buffer;     // what has come from the server, and has been in a ring ever since
    BlockSet forwarded;  // in this tick
    bool is_down = false;

   private:
    void send(ServerId /*server*/, const ToServer& message) override {
      region_.mail_.emplace_back(
          [this, message] { region_.server.receive(region_.now, id_, message); });
    }
    std::vector<ServerId> holders(TitleId /*title*/) const override { return {ServerId{}}; }
    void granted(Time now, ViewerId viewer, std::uint32_t /*command*/) override {
      Watcher& watcher = watchers.at(viewer);
      watcher.picture.reset();
      if (watcher.wanted.mode != Mode::kPlay) return;
      watcher.picture = Phase::passing(kFilm.timeline.time_of(watcher.wanted.frame), now);
    }
    void refused(Time /*now*/, ViewerId viewer, std::string_view reason) override {
      watchers.at(viewer).refused = true;
      watchers.at(viewer).reason = reason;
    }
    void crowded_out(Time /*now*/, ViewerId /*viewer*/) override {}

    Region& region_;
    AccessId id_;
  };

  Region(double server_streams, const AccessLimits& limits)
      : server({from_streams(server_streams), 1}, core, *this) {
    core.sent = [this](RiderId rider, const BlockSet& blocks) {
      nodes[raw(node_of(rider))].buffer.insert(blocks);
    };
    for (int index = 0; index < limits.access_nodes; ++index) {
      nodes.emplace_back(*this, AccessId(index), limits).policy.server_up(now, ServerId{});
      server.node_up(now, AccessId(index));
      server.set_repair_share(now, AccessId(index), 0);
    }
    run(1s);
  }

  // Opens a session, or gives a command in one. The box keeps nothing through it.
  void press(int node, int viewer, Mode mode, Seconds position, Seconds memory = 8,
             Standing standing = Standing::kNewcomer) {
    const auto id = static_cast<ViewerId>(viewer);
    Watcher& watcher = nodes[node].watchers[id];
    watcher.wanted = {++watcher.command, mode, kFilm.timeline.frame_at(position)};
    if (watcher.command > 1) return nodes[node].policy.control(now, id, watcher.wanted);
    nodes[node].policy.open(now, id, kFilm, standing,
                            {.buffer = from_stream_seconds(memory),
                             .home = home,
                             .repair_share = 0,
                             .service_group = service_group,
                             .screen = {SubscriberId(viewer), 0}},
                            watcher.wanted);
  }

  void kill(int node) {
    nodes[node].is_down = true;
    server.node_down(now, AccessId(node));
  }

  void restart(int node, const AccessLimits& limits) {
    mail_.clear();
    server.node_down(now, AccessId(node));
    std::destroy_at(&nodes[node]);
    std::construct_at(&nodes[node], *this, AccessId(node), limits)->policy.server_up(now, {});
    server.node_up(now, AccessId(node));
  }

  void run(Duration duration, const std::function<void()>& each_tick = [] {}) {
    for (const Time end = now + duration; now < end;) {
      now += kTick;
      server.advance(now);
      for (Node& node : nodes) {
        if (!node.is_down) node.policy.advance(now);
      }
      for (; !mail_.empty(); mail_.pop_front()) mail_.front()();
      core.advance(now);
      for (Node& node : nodes) node.plant.advance(now);
      each_tick();
    }
  }

  Time now{1h};
  Record core;
  ServerPolicy server;
  std::deque<Node> nodes;
  // Of the boxes that open sessions from now on.
  const ServiceGroup* service_group = nullptr;
  std::optional<AccessId> home;

 private:
  void send(AccessId node, const ToAccess& message) override {
    mail_.emplace_back(
        [this, node, message] { nodes[raw(node)].policy.receive(now, ServerId{}, message); });
  }
  const Title* held(TitleId /*title*/) const override { return &kFilm; }
  std::vector<ServerId> other_holders(TitleId /*title*/) const override { return {}; }

  std::deque<std::function<void()>> mail_;
};

}  // namespace kvod::sharing::test
