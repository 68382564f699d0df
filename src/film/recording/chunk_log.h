#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>

#include "base/core/blocks.h"
#include "base/core/bytes.h"
#include "film/recording/recording.pb.h"

namespace kvod::recording {

// The bytes of one log. Each call throws Error if the disk fails.
class Medium {
 public:
  virtual ~Medium() = default;
  virtual std::uint64_t size() const = 0;
  virtual Bytes read(std::uint64_t offset, std::size_t bytes) const = 0;
  // Replaces everything from `offset` on, and returns once that would survive a power cut.
  virtual void append(std::uint64_t offset, ByteView bytes) = 0;
};

// One server's part in one recording: its votes, the chunks that were chosen, and their mends. It
// is a Paxos acceptor for each block, and says nothing that it has not synced. Any thread may use
// it, and no read waits for a sync. docs/formats.md has the layout.
class ChunkLog {
 public:
  // A server that lacks more of the earlier blocks may have an old disk. It neither votes nor
  // serves until it has caught up. A new log does not vote at all until a recorder gives it a seat.
  static constexpr BlockIndex kMostLacking = 8;

  // Takes up what the medium holds, as far as that is sound.
  explicit ChunkLog(std::unique_ptr<Medium> medium);

  Reply answer(const Request& request);
  // Empty if it has none. A chunk that proves to be damaged is forgotten.
  std::optional<Chunk> read(BlockIndex block);

  bool has(BlockIndex block) const;
  BlockSet chosen() const;
  BlockIndex voting_on() const;  // the furthest block for which a recorder has asked its vote
  bool is_seated() const;
  void unseat();  // since the server has voted in another file meanwhile

 private:
  enum class Record : std::uint32_t {
    kPromised,
    kAccepted,
    kCommitted,
    kTaught,
    kSeated,
    kUnseated,
    kTerm,
    kNote,
    kMend
  };
  struct Place {
    std::uint64_t offset = 0;
    std::uint32_t bytes = 0;
    std::uint64_t checksum = 0;
  };
  struct Slot {
    std::uint64_t promised = 0;
    std::uint64_t accepted = 0;
    std::optional<Place> chunk;  // that was accepted, or chosen
    bool damaged = false;
    std::optional<Place> mend;
  };

  void recover();
  Reply take_mend(const Request& request);
  Reply tell_nth_mend(std::size_t number) const;
  std::optional<Chunk> read_mend(BlockIndex block) const;
  Reply answer_roll_call(const Request& request);
  bool may_vote_on(BlockIndex block) const;
  Reply vote(const Request& request);
  std::optional<Reply> tell_chosen(const Request& request);
  void write(Record record, const Request& request);
  void apply(Record record, BlockIndex block, std::uint64_t ballot, Place place);
  std::optional<Chunk> read_at(Place place) const;
  std::optional<Chunk> load(BlockIndex block, Place place);
  Slot slot_of(BlockIndex block) const;

  std::unique_ptr<Medium> medium_;
  // Tells this reading of the file from any other, so that a seat goes to the log that was called.
  const std::uint64_t incarnation_;
  const bool may_be_old_;
  std::mutex writing_;  // held across a sync, and guards the next three
  std::uint64_t end_ = 0;
  std::uint64_t term_ = 0;
  std::optional<Place> note_;
  mutable std::mutex mutex_;  // guards the rest
  absl::flat_hash_map<BlockIndex, Slot> slots_;
  BlockSet chosen_;
  std::vector<BlockIndex> mended_;  // in the order in which the mends came
  BlockIndex voting_on_ = 0;
  std::optional<BlockIndex> votes_from_;
};

}  // namespace kvod::recording
