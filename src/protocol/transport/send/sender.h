#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <vector>

#include "base/core/directory.h"
#include "protocol/transport/measure/link_meter.h"
#include "protocol/transport/send/stream.h"

namespace kvod::transport {

// Sends what policy has leased, at either hop. It only keeps the parts: a Stream hands blocks to
// flows as they fall due, each Flow paces itself, and the Scheduler gives the flows their turns.
class Sender final : public sharing::Streams {
 public:
  using Listener = GroupListener;

  struct Census {
    std::size_t streams = 0;
    std::size_t shared = 0;
    std::size_t interaction = 0;
  };

  Sender(const Hop& hop, const Directory& directory, wire::Network& network, BlockSource& source,
         Listener& listener, Counters& counters);

  // A receiver comes before its first ride. Removing it ends them all.
  Receiver& add_receiver(ReceiverId id, Address address, Receiver::Version version);
  void remove_receiver(Time now, ReceiverId id);
  Receiver& receiver(ReceiverId id) { return clients_.at(id).receiver; }
  const Receiver& receiver(ReceiverId id) const { return clients_.at(id).receiver; }

  void open(Time now, StreamId stream, TitleId title, Track track, Phase phase) override;
  void ride(Time now, StreamId stream, sharing::RiderId rider, const BlockSet& blocks) override;
  void close(Time now, StreamId stream) override;
  void finish_showing(Time now, sharing::RiderId viewer) override;
  void drop(Time now, sharing::RiderId rider) override;
  void lease_start(Time now, sharing::RiderId rider, Rate rate, Time until) override;
  void lease_asks(Time now, sharing::RiderId rider, Rate rate) override;
  bool is_short_of_spare(Time now) const override { return scheduler_.is_short_of_spare(now); }
  void show(sharing::RiderId viewer, Phase picture) override;
  ByteCount backlog(sharing::RiderId rider) const override;
  bool gains_slowly(Time now, sharing::RiderId rider) const;
  bool is_behind(Time now) const override { return scheduler_.is_behind(now); }

  // With no `packets`, the whole block. False if nothing will be sent for it, as when it is on its
  // way already. What a `second_source` is asked for says nothing of its own link.
  bool repair(Time now, ReceiverId id, const wire::BlockName& name, PacketList packets,
              bool second_source = false);
  void arrived(Time now, const wire::BlockName& name);

  Duration rest_after_restart() const {
    return Outlet::rest_after_restart(hop_.bytes_at(hop_.streams));
  }
  void set_budget(Rate streams) { outlet_.set_budget(hop_.bytes_at(streams)); }
  LinkMeter::Use link_use() const;
  void leave_room(Time now, double bytes) { outlet_.leave_room(now, meant_for(now), bytes); }
  void follow(const LinkMeter::Orders& orders);
  // An address that no stream will be given, if there is one left.
  std::optional<Address> reserve_group() { return surroundings_.groups.take(); }

  void advance(Time now);
  Time deadline() const { return std::min(ticks_.next(), scheduler_.deadline()); }

  // The blocks of a track that are due to some rider, or next to be.
  std::vector<BlockRange> awaited(TitleId title, Track track) const;
  Census census() const;
  const Traffic& sent() const { return outlet_.sent(); }

 private:
  struct Seat {
    sharing::RiderId rider;
    Stream* stream;

    bool operator==(const Seat&) const = default;
  };
  // A title's streams may outlast its entry in the catalog.
  struct Running {
    Timeline timeline;
    std::vector<const Stream*> streams;
  };
  struct Client {
    Client(const Hop& hop, ReceiverId id, Address address, Receiver::Version version)
        : receiver(hop, id, address, version) {}

    Receiver receiver;
    std::map<sharing::RiderId, PrivateFlow> flows;
    std::map<sharing::RiderId, Rate> asks_leased;
    std::vector<Seat> seats;
  };

  Client* client_of(sharing::RiderId rider);
  const PrivateFlow* own_flow(sharing::RiderId rider) const;
  PrivateFlow& flow_of(Client& client, sharing::RiderId rider);
  Flow* find_flow(Time now, FlowId id, const wire::BlockName& arrived);
  Time shown_at(Time now, const Receiver& receiver, const wire::BlockName& name) const;
  void unseat(Time now, Client& client, Seat seat);
  void retire_flow(Client& client, sharing::RiderId rider) const;
  // When this turn was due.
  Time meant_for(Time now) const;
  void tick(Time now, Stream& stream);

  Hop hop_;
  const Directory& directory_;
  Depot depot_;
  Outlet outlet_;
  Scheduler scheduler_{outlet_};
  Stream::Surroundings surroundings_;
  std::optional<Address> nobody_;  // where padding goes
  Time advanced_at_;
  ByteCount asked_;
  ByteCount lost_;
  bool congested_ = false;
  TimerWheel<Stream> ticks_;
  absl::node_hash_map<TitleId, Running> by_title_;
  absl::node_hash_map<ReceiverId, Client> clients_;
  absl::node_hash_map<StreamId, Stream> streams_;  // nothing may depend on the order of these
};

}  // namespace kvod::transport
