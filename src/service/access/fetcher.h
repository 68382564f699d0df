#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <functional>
#include <optional>

#include "base/core/directory.h"
#include "base/core/random.h"
#include "protocol/transport/link/links.h"
#include "protocol/transport/measure/intake_meter.h"
#include "protocol/transport/meters.h"
#include "protocol/transport/reassembly.h"
#include "protocol/transport/send/hop.h"
#include "service/access/server_health.h"
#include "service/access/synch_buffer.h"

namespace kvod::access {

// Fills the synch buffer from the servers' packets, and asks them for what is lost or missing.
// However many viewers want a block, it is asked for once at a time.
class Fetcher final : transport::Reassembler::Owner {
 public:
  using Arrived = std::function<void(Time, const wire::BlockName&)>;
  using IsWanted = std::function<bool(Time, const wire::BlockName&)>;

  Fetcher(const Directory& directory, const transport::Hop& plant, SynchBuffer& buffer,
          transport::Links& links, ServerHealth& health, transport::Counters& counters,
          Arrived arrived, IsWanted is_wanted);

  // Film is taken only from servers that have been introduced.
  void introduce(ServerId server, Address address) { servers_[address] = server; }
  void receive(Time now, Address from, ByteView datagram);
  void receive(Time now, Address from, const wire::Packets& packets);

  // Asks `first`, and then each live holder in turn. False if there was no need to start.
  bool fetch(Time now, const wire::BlockName& name, std::optional<ServerId> first);
  // True if the block is here or under way, and then it is not given up for a while yet.
  bool pursue(Time now, const wire::BlockName& name);
  // Asks for so much of these titles, only to try the link. It is thrown away as it comes.
  void pad(Time now, ByteCount film, std::span<const TitleId> titles, Date date);
  // Their blocks are then opened as they come, until many in a row have been sound.
  void suspect_holders_of(TitleId title) { health_.suspect_holders_of(title); }

  // The node or its servers are, so much of what seems missing is only waiting in a queue.
  void set_late(bool late) { late_ = late; }
  // Every 50 ms or so. Under a limit, it asks only for film that a viewer still wants.
  void limit_asks(Time now, Rate most);
  const transport::IntakeMeter::Use& use() const { return use_; }
  void advance(Time now);
  Time deadline() const {
    return std::min(agenda_.next(), std::max(reassembler_.deadline(), datagrams_.open_at()));
  }

  const transport::ReassemblyCounters& reassembly() const { return reassembler_.counters(); }

 private:
  struct Missing : transport::Appointment {
    wire::BlockName name;
    std::optional<ServerId> first;
    int asked = 0;
    Time expires;
  };

  bool wants(Time now, const wire::BlockName& name) override;
  void abandoned(const wire::BlockName& name) override { buffer_.abandon(name); }
  void assembled(Time now, wire::BlockRef block) override;

  void replace_damaged(Time now, const wire::Block& block);
  void note_withheld(ServerId server, const wire::BlockName& name);
  bool trusts(Address from, std::size_t packets);
  bool may_ask(Time now, const wire::BlockName& name, std::size_t packets, bool doubtful = false);
  std::optional<ServerId> choose(TitleId title, std::optional<ServerId> first, int turn) const;

  const Directory& directory_;
  double stream_bytes_;
  SynchBuffer& buffer_;
  transport::Links& links_;
  ServerHealth& health_;
  transport::IntakeMeter::Use use_;
  bool late_ = false;
  transport::Counters& counters_;
  Arrived arrived_;
  IsWanted is_wanted_;
  std::optional<Seconds> ask_credit_;  // of one stream, while the link is choked
  Time credited_at_{};
  absl::flat_hash_map<wire::BlockName, Time> answers_due_;  // likewise
  transport::Reassembler reassembler_;
  absl::flat_hash_map<Address, ServerId> servers_;
  std::optional<Address> last_server_;  // packets come in runs
  ServerHealth::Record* last_record_ = nullptr;
  transport::SlidingWindow taken_in_{std::chrono::seconds(1)};  // seconds of one stream
  transport::SlidingWindow asked_for_{std::chrono::seconds(1)};
  transport::TokenBucket datagrams_;  // of asks
  Random random_{1};
  absl::flat_hash_set<wire::BlockName> padding_;
  Time padding_ends_at_{};
  transport::Agenda<Missing> agenda_;
  absl::node_hash_map<wire::BlockName, Missing> missing_;
};

}  // namespace kvod::access
