#pragma once

#include <set>

#include "base/core/ids.h"
#include "film/recording/recording.pb.h"

namespace kvod::recording {

constexpr std::size_t majority_of(std::size_t voters) { return voters / 2 + 1; }

// Whether the promise of a log that was read back from a disk counts while any voter is away.
enum class OldLogs : std::uint8_t { kBelieved, kDoubted };

// One try at having a chunk chosen for one block: a round of Paxos, with no I/O. It ends once a
// majority has synced the choice, which may be another recorder's chunk.
class Proposal {
 public:
  enum class State : std::uint8_t { kOpen, kChosen, kOutbid };

  // A ballot above `beaten`. `drawn` is random, and keeps two proposers' ballots apart.
  static std::uint64_t ballot_after(std::uint64_t beaten, std::uint32_t drawn);

  Proposal(BlockIndex block, std::size_t voters, std::uint64_t ballot, Chunk chunk,
           OldLogs old_logs = OldLogs::kBelieved);

  // For every voter.
  const Request& request() const { return request_; }
  // Returns whether that has changed the request, or the state.
  bool hear(std::size_t voter, Request::Kind asked, const Reply& reply);

  State state() const { return state_; }
  const Chunk& chunk() const { return chunk_; }
  std::uint64_t highest_ballot() const { return highest_; }

 private:
  void ask(Request::Kind kind);

  std::size_t voters_;
  OldLogs old_logs_;
  std::set<std::size_t> witnesses_;  // have answered from a log with a seat
  std::set<std::size_t> sure_ayes_;
  Request request_;
  Chunk chunk_;
  std::uint64_t accepted_at_ = 0;  // of that chunk, if a voter has named it
  std::uint64_t highest_;
  std::set<std::size_t> ayes_;
  State state_ = State::kOpen;
};

}  // namespace kvod::recording
