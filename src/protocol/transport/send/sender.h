#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <map>
#include <vector>

#include "base/core/directory.h"
#include "protocol/transport/send/repairs.h"
#include "protocol/transport/send/stream.h"

namespace kvod::transport {

// Sends what policy has scheduled, at either hop: each block whole and once, by multicast when
// several receivers want it, within the node's budget and each receiver's line.
class Sender final : public sharing::Streams {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // The receiver must be told, and must confirm its new version. May not re-enter the sender.
    virtual void regrouped(const Receiver& receiver, Address group, bool member) = 0;
  };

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

  void pace(Seconds now, StreamId stream, TitleId title, Seconds phase, bool interaction) override;
  void ride(Seconds now, StreamId stream, sharing::RiderId rider, sharing::Span span) override;
  void drop(Seconds now, sharing::RiderId rider) override;
  void show(sharing::RiderId rider, Seconds picture) override;
  Seconds arrears(Seconds now) const override { return to_seconds(outlet_.arrears(to_time(now))); }

  // With no `packets`, the whole block. False if nothing will be sent for it, as when the block is
  // on its way already.
  bool repair(Time now, ReceiverId id, const wire::BlockName& name, PacketList packets);
  void arrived(Time now, const wire::BlockName& name);

  void advance(Time now);
  Time deadline() const;

  // The blocks of a title that are due to some rider, or next to be.
  std::vector<BlockRange> awaited(TitleId title) const;
  Census census() const;
  const Traffic& sent() const { return outlet_.sent(); }

 private:
  struct Client {
    Client(const Hop& hop, ReceiverId id, Address address, Receiver::Version version)
        : receiver(hop, id, address, version) {}

    Receiver receiver;
    std::vector<Ride*> rides;
  };

  // sender.cpp: what exists
  void end(Time now, Ride& ride);
  void tidy(Time now);

  // sender_streams.cpp: blocks falling due, and multicast
  void tick(Time now, Stream& stream);
  Time multicast_head(Time now, Stream& stream);
  void release(Time now, Stream& stream, BlockIndex until);
  void regroup(Time now, Stream& stream);
  bool may_join(Time now, const Ride& ride) const;
  void seat(Ride& ride, bool member);
  void look_ahead(Time now, Stream& stream);
  Time await(Time now, const Stream& stream, BlockIndex block, Time needed_at);

  // sender_backlogs.cpp: unicast
  void begin_backlog(Time now, Ride& ride);
  void line_up(Time now, Ride& ride);
  void send_backlogs(Time now, Agenda<Ride::Place>& queue);
  bool send_next(Time now, Ride& ride);
  bool yields(const Ride& ride) const;

  Hop hop_;
  const Directory& directory_;
  BlockSource& source_;
  Listener& listener_;
  Counters& counters_;
  Outlet outlet_;
  Repairs repairs_;

  Agenda<Stream> ticks_;
  Agenda<Ride> asleep_;  // until the source or the line may be ready, or its turn comes
  // Backlogs that wait for the budget, by when their next blocks are shown.
  Agenda<Ride::Place> in_turn_;
  Agenda<Ride::Place> out_of_turn_;
  Time ready_at_ = kNever;
  Time backlogs_wait_until_ = Time::min();  // for a shared block
  Time tidy_at_{};

  absl::node_hash_map<ReceiverId, Client> clients_;
  std::map<StreamId, Stream> streams_;
  absl::flat_hash_map<TitleId, std::vector<const Stream*>> by_title_;
  Waiters<StreamId> waiters_;
  ParityLevel::Experience parity_experience_{};
  std::uint32_t groups_used_ = 0;
  std::deque<Address> free_groups_;  // longest free first, so that its last members have left
};

}  // namespace kvod::transport
