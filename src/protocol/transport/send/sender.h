#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <map>
#include <vector>

#include "base/core/directory.h"
#include "protocol/transport/measure/link_meter.h"
#include "protocol/transport/send/stream.h"

namespace kvod::transport {

// Sends what policy has leased, at either hop. This is its head, which thinks in whole blocks: a
// Stream consigns them to flows as they fall due. The flows are on Lanes, which cut the trains.
class Sender final : public sharing::Streams {
 public:
  using Listener = GroupListener;

  struct Census {
    std::size_t streams = 0;
    std::size_t shared = 0;
    std::size_t interaction = 0;
  };

  Sender(const Hop& hop, const Directory& directory, wire::Network& network, BlockSource& source,
         Listener& listener, Counters& counters, wire::Lanes* threads = nullptr,
         LaneReaders* readers = nullptr);

  // A receiver comes before its first ride. Removing it ends them all.
  Receiver& add_receiver(ReceiverId id, Address address, Receiver::Version version,
                         Appetite appetite = {});
  void remove_receiver(Time now, ReceiverId id);
  Receiver& receiver(ReceiverId id) { return clients_.at(id).receiver; }
  const Receiver& receiver(ReceiverId id) const { return clients_.at(id).receiver; }

  void open(Time now, StreamId stream, TitleId title, Track track, Phase phase) override;
  void ride(Time now, StreamId stream, sharing::RiderId rider, const BlockSet& blocks) override;
  void close(Time now, StreamId stream) override;
  void finish_showing(Time now, sharing::RiderId viewer) override;
  void skip_to(sharing::RiderId rider, BlockIndex block) override;
  void drop(Time now, sharing::RiderId rider) override;
  void lease_start(Time now, sharing::RiderId rider, Rate rate, Time until) override;
  void lease_asks(Time now, sharing::RiderId rider, Rate rate) override;
  void limit_spare(const ServiceGroup& group, Rate spare) override;
  // The most that a node is sent beyond the pace of its streams.
  void limit_intake(ReceiverId node, Rate share);
  bool is_short_of_spare(Time now) const override { return lanes_.is_short_of_spare(now); }
  void show(sharing::RiderId viewer, Phase picture) override;
  ByteCount backlog(sharing::RiderId rider) const override;
  // Its lead may come no faster than it is shown, as any may on a link that is in doubt.
  bool gains_slowly(Time now, sharing::RiderId rider) const;
  bool is_behind(Time now) const override { return lanes_.is_behind(now); }
  int free_groups(Time now, sharing::RiderId viewer) override;
  bool owes_film() const override { return lanes_.owes_film(); }

  // With no `packets`, the whole block. False if it is on its way already, which its lane may yet
  // find too. What a `second_source` is asked for says nothing of its own link.
  bool repair(Time now, ReceiverId id, const wire::BlockName& name, PacketList packets,
              bool second_source = false);
  // The block is on its way to the box, or is the last that one of its rides has sent.
  bool has_just_sent(ReceiverId box, const wire::BlockName& name) const;
  void arrived(Time now, const wire::BlockName& name);

  // How long a restarted node must send nothing, for it and its predecessor to keep the budget of
  // the second that they share.
  Duration rest_after_restart() const;
  void set_budget(Rate streams) { shares_.set_budget(streams); }
  LinkMeter::Use link_use() const;
  void leave_room(Time now, double bytes) { shares_.leave_room(now, bytes); }
  void follow(const LinkMeter::Orders& orders);
  bool has_narrow_link() const { return narrow_; }
  // While there is too little processor time for all the film, it goes by its worth, and a server
  // drops what has missed its picture.
  void ration(bool rationed) { shares_.ration(rationed); }
  Arrears& arrears() { return depot_.arrears; }
  // An address that no stream will be given, if there is one left.
  std::optional<Address> reserve_group() { return surroundings_.groups.take(); }

  void advance(Time now);
  Time deadline() const { return std::min({ticks_.next(), depot_.deadline(), lanes_.deadline()}); }

  // The blocks of a track that are due to some rider, or next to be.
  std::vector<BlockRange> awaited(TitleId title, Track track) const;
  Census census() const;
  Traffic sent() const { return lanes_.sent(); }
  // The threads that send its film. With none, its own does.
  std::size_t lanes() const { return lanes_.threads(); }
  Work work() const { return lanes_.work(); }
  Duration lateness(Time now) const { return lanes_.lateness(now); }

 private:
  struct Seat {
    sharing::RiderId rider;
    Stream* stream;
    Track track = stream->course().track;

    bool operator==(const Seat&) const = default;
  };
  // A title's streams may outlast its entry in the catalog.
  struct Running {
    Timeline timeline;
    std::vector<const Stream*> streams;
  };
  struct Client {
    Client(const Hop& hop, LaneSet& lanes, ReceiverId id, Address address,
           Receiver::Version version, Appetite appetite)
        : receiver(hop, lanes, id, address, version, appetite),
          own{hop.first_rider_of(id), receiver.lane(), receiver} {}

    std::span<const Seat> seats_in(TitleId title) const;

    Receiver receiver;
    Rider own;  // whose flow carries what the receiver asks for
    std::map<sharing::RiderId, Rider> feeds;
    std::map<sharing::RiderId, Rate> asks_leased;
    Rate asks;  // their sum
    // Oldest first. A node has hundreds in a popular title, and each of its asks walks them.
    std::map<TitleId, absl::InlinedVector<Seat, 2>> seats;
  };

  void hear_reports(Time now);
  void hear(Time now, const report::Gone& report);
  void hear(Time now, const report::GroupBegan& report);
  void hear(Time now, const report::Asked& report);
  void hear(Time now, const report::Lacks& report);
  void hear(Time now, const report::LineBusy& report);
  void hear(Time now, const report::Event& report);

  void follow_extension(TitleId title);
  Client* find_client(ReceiverId id);
  Client* client_of(sharing::RiderId rider) { return find_client(hop_.receiver_of(rider)); }
  const Rider* find_rider(sharing::RiderId id) const;
  Rider& rider_of(Client& client, sharing::RiderId id) const;
  Time shown_at(Time now, const Client& client, const wire::BlockName& name) const;
  void unseat(Time now, Client& client, Seat seat);
  void retire_feed(Client& client, sharing::RiderId rider);
  void review_soon(Time now, Stream& stream);
  void tick_all_due(Time now);
  void tick(Time now, Stream& stream);

  Hop hop_;
  const Directory& directory_;
  LaneSet lanes_;
  Depot depot_;
  Stream::Surroundings surroundings_;
  LinkShares shares_;
  std::vector<Report> reports_;  // in hand
  ByteCount asked_;
  ByteCount lost_;
  bool congested_ = false;
  bool narrow_ = false;
  bool in_doubt_ = false;
  TimerWheel<Stream> ticks_;
  absl::node_hash_map<ServiceGroupId, std::shared_ptr<SharedSpare>> spares_;
  absl::node_hash_map<TitleId, Running> by_title_;
  absl::node_hash_map<ReceiverId, Client> clients_;
  absl::node_hash_map<StreamId, Stream> streams_;  // nothing may depend on the order of these
};

}  // namespace kvod::transport
