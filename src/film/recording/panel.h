#pragma once

#include <deque>
#include <map>
#include <variant>

#include "base/core/random.h"
#include "film/recording/call.h"
#include "film/recording/look.h"
#include "film/recording/seating.h"

namespace kvod::recording {

// The servers that vote on one recording, as a recorder sees them. It puts one question at a time,
// and each voter has a queue of its own, so that one which hangs holds up nobody. It takes its time
// from outside, and does no I/O.
class Panel {
 public:
  // One that the store does not list has no address. It abstains, so the majority stays what it
  // was.
  using Voters = std::map<ServerId, std::optional<Address>>;

  Panel(TitleId title, const Voters& voters, std::uint64_t term, std::uint64_t seed);

  // The questions. Each has its result below, once the panel is no longer busy.
  // Asks who would vote on the block, and leaves the note, if any. It waits for all to answer.
  void call_roll(Time now, BlockIndex block, const std::string& note = "");
  // `requests` are by the voters' places in a roll.
  void seat(Time now, const std::map<std::size_t, Request>& requests);
  void look(Time now, BlockIndex block, const std::optional<Bid>& bid = {});
  void propose(Time now, BlockIndex block, const Chunk& chunk, OldLogs old_logs);
  void mend(Time now, BlockIndex block, const Chunk& chunk);

  void hear(Time now, const Answer& answer);  // it ignores those to another's calls
  // Gives up a question whose time is over, and returns the calls that are to be made.
  std::vector<Call> advance(Time now);
  Time deadline() const { return gives_up_at_; }
  bool is_busy() const { return gives_up_at_ != kNever; }

  const Roll& roll() const { return std::get<Roll>(tally_); }
  const Sighting& sighting() const { return std::get<Look>(tally_).sighting(); }
  // The cursor of the chunk that was chosen, which may be another. Empty if this try has failed.
  std::optional<Cursor> chosen() const;
  // Whether a majority has synced the mend, or one that has as much.
  bool has_mended() const;

  // A sentence for each server that has not answered its last request.
  std::vector<std::string> absentees() const;

 private:
  using RequestRef = std::shared_ptr<const Request>;
  struct Voter {
    ServerId id{};
    std::optional<Address> address;
    std::deque<RequestRef> waiting;
    std::optional<Call> under_way;
    RequestRef awaited;  // its part of the present question, until it has answered
    std::string absence;
  };
  struct Grants {
    std::size_t count = 0;
  };

  void ask_all(Time now, Request request);
  void ask(Time now, const std::map<std::size_t, RequestRef>& requests);
  RequestRef in_this_term(Request request) const;
  void count(Time now, std::size_t voter, const std::optional<Reply>& reply);
  void close();

  TitleId title_;
  std::uint64_t term_;
  Random random_;
  std::vector<Voter> voters_;
  std::variant<std::monostate, Roll, Look, Proposal, Grants> tally_;  // of the latest question
  Time gives_up_at_ = kNever;
  std::pair<BlockIndex, std::uint64_t> beaten_;  // the highest ballot seen for that block
};

}  // namespace kvod::recording
