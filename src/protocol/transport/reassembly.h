#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <list>
#include <memory>
#include <vector>

#include "base/core/address.h"
#include "base/core/time.h"
#include "protocol/transport/partial_block.h"
#include "protocol/wire/network.h"

namespace kvod::transport {

// The packets that would make a block whole, given the parity that has come.
struct Hole {
  wire::BlockName block;
  Address source;             // who sent its latest packet
  int asked = 0;              // how often it was asked for before
  PacketList packets;         // empty: most of it, so send it all
  bool may_yet_come = false;  // they are its last, and a slow sender may still be sending them
};

struct ReassemblyLimits {
  std::size_t bytes = std::size_t{8} << 20;  // of partial blocks; the longest idle one gives way
  Duration round_trip = std::chrono::milliseconds(20);  // assumed until one is measured
  Duration give_up = std::chrono::seconds(3);           // on a block that has been idle so long
  bool keeps_payloads = true;  // otherwise it only counts packets, and its blocks come out hollow
  Duration line_pause{};       // a silence that a slow line explains, and so no sign of loss
};

struct ReassemblyCounters {
  std::uint64_t packets = 0;
  std::uint64_t malformed = 0;
  std::uint64_t unwanted = 0;  // duplicates, spare parity and other people's film
  std::uint64_t mended = 0;    // packets rebuilt from parity
  std::uint64_t asked = 0;     // packets asked for
  std::uint64_t blocks = 0;
  std::uint64_t abandoned = 0;
};

// Makes wire-ready blocks from packets of any source, in any order, and says what to ask for.
// It knows only blocks of which a packet has come: a wholly missing one is for its owner to notice.
class Reassembler {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // Asked before a block is begun, and again before each repair. False for one that is held.
    virtual bool wants(Time now, const wire::BlockName& name) = 0;
    // A block that is not urgent waits longer for stragglers before it asks for repair.
    virtual bool urgent(Time /*now*/, const wire::BlockName& /*name*/) { return true; }
    virtual void abandoned(const wire::BlockName& /*name*/) {}
    // May call back into the reassembler.
    virtual void assembled(Time now, wire::BlockRef block) = 0;
  };

  Reassembler(ReassemblyLimits limits, Owner& owner);
  ~Reassembler();

  void receive(Time now, Address from, ByteView datagram);
  void receive(Time now, Address from, const wire::Packets& packets);

  // When take_holes() next has something to say.
  Time deadline() const { return deadline_; }
  // The repairs to ask for now, in order of name. Each comes again about every round trip.
  std::vector<Hole> take_holes(Time now);

  bool has_part_of(const wire::BlockName& name) const { return partials_.contains(name); }
  void forget(const wire::BlockName& name);

  const ReassemblyCounters& counters() const { return counters_; }

 private:
  struct Entry;
  // Repair that came only after it had been asked for again.
  struct LateAnswer {
    wire::BlockName block;
    Duration waited;  // since the first ask
  };

  Entry* entry_for(Time now, const wire::Packets& packets);
  void took(Time now, Address from, Entry& entry, std::size_t reached);
  void abandon(wire::BlockName name);
  void make_room(std::size_t bytes);
  void learn(Time now, Entry& entry, bool in_order);
  void note_duplicate(const wire::BlockName& name);
  Duration patience(const Entry& entry, bool urgent) const;
  Time ask_time(Time now, const Entry& entry) const;
  std::unique_ptr<Entry> remove(wire::BlockName name);

  ReassemblyLimits limits_;
  Owner& owner_;
  absl::flat_hash_map<wire::BlockName, std::unique_ptr<Entry>> partials_;
  std::list<wire::BlockName> by_idleness_;  // the longest idle first
  Entry* latest_ = nullptr;                 // packets come in runs, so most need no look-up
  std::size_t bytes_ = 0;
  Duration round_trip_;
  std::optional<LateAnswer> late_answer_;  // the last
  Duration spread_{};  // how late a packet has come of late, after one that was sent behind it
  // The longest recent pause between the trains of one block: at first, that of the thinnest line.
  Duration pause_ = std::chrono::milliseconds(35);
  Time parity_at_ = Time::min();
  Time deadline_ = kNever;
  ReassemblyCounters counters_;
};

}  // namespace kvod::transport
