#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <thread>

#include "base/core/random.h"
#include "film/recording/look.h"
#include "film/recording/remote_log.h"
#include "film/recording/seating.h"

namespace kvod::recording {

// The servers that vote on one recording, as a recorder sees them. Each is asked from a thread of
// its own, so that one which hangs holds up nobody. The calls block, and are for one thread.
class Panel {
 public:
  // One that the store does not list has no address. It abstains, so the majority stays what it
  // was.
  using Voters = std::map<ServerId, std::optional<Address>>;

  Panel(TitleId title, const Voters& voters, const auth::Keys& keys, std::uint64_t term = 0);
  ~Panel();

  // Asks who would vote on the block, and leaves the note, if any. It waits for all to answer.
  Roll call_roll(BlockIndex block, const std::string& note = "");
  // Gives a seat to each voter that `roll` shows to need one, where seat_for() allows that.
  void seat(const Roll& roll, BlockIndex stuck_at, LostVotes lost_votes);

  Sighting look(BlockIndex block, const std::optional<Bid>& bid = {});
  // The cursor of the chunk that was chosen, which may be another. Empty if this try has failed.
  std::optional<Cursor> propose(BlockIndex block, const Chunk& chunk, OldLogs old_logs);
  // Returns whether a majority has synced it, or a mend that has as much.
  bool mend(BlockIndex block, const Chunk& chunk);

  // A sentence for each server that has not answered its last request. From any thread.
  std::vector<std::string> absentees() const;

 private:
  using RequestRef = std::shared_ptr<const Request>;
  // Returns whether it has heard enough. A voter that has failed to answer has no reply.
  using Listener = std::function<bool(std::size_t voter, const std::optional<Reply>&)>;
  struct Voter {
    std::deque<RequestRef> waiting;
    std::string absence;
  };

  bool ask(Request request, const Listener& hear, std::optional<std::size_t> only = {});
  void serve(std::size_t voter, ServerId id, std::optional<RemoteLog>& log,
             const std::stop_token& stop);

  TitleId title_;
  std::uint64_t term_;
  Random random_;
  std::pair<BlockIndex, std::uint64_t> beaten_;  // the highest ballot seen for that block
  mutable std::mutex mutex_;                     // guards the next three
  std::vector<Voter> voters_;
  RequestRef current_;
  std::deque<std::pair<std::size_t, std::optional<Reply>>> replies_;  // to that request
  std::condition_variable_any changed_;
  std::vector<std::jthread> threads_;  // last, so that they end first
};

}  // namespace kvod::recording
