#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <thread>

#include "base/core/random.h"
#include "film/recording/remote_log.h"

namespace kvod::recording {

// The servers that vote on one recording, as a recorder sees them. Each is asked from a thread of
// its own, so that one which hangs holds up nobody. The calls block, and are for one thread.
class Panel {
 public:
  struct Sighting {
    std::optional<Cursor> cursor;  // once a majority has the block
    BlockIndex chosen_until = 0;   // at any voter that answered
  };

  // One that has been removed has no address. It abstains, so the majority stays what it was.
  using Voters = std::map<ServerId, std::optional<Address>>;

  Panel(TitleId title, const Voters& voters, const auth::Keys& keys);
  ~Panel();

  Sighting look(BlockIndex block);
  // The cursor of the chunk that was chosen, which may be another. Empty if this try has failed.
  std::optional<Cursor> propose(BlockIndex block, const Chunk& chunk);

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

  bool ask(const Request& request, const Listener& hear);
  void serve(std::size_t voter, ServerId id, std::optional<RemoteLog>& log,
             const std::stop_token& stop);

  TitleId title_;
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
