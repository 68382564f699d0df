#pragma once

#include <optional>
#include <vector>

#include "base/core/ids.h"
#include "film/recording/recording.pb.h"

// Who may vote, and from which block on. It does no I/O. See journal/a-vote-needs-a-seat.md.
namespace kvod::recording {

// Each voter's answer to a roll call, if it gave one.
using Roll = std::vector<std::optional<Reply>>;

// Whether a log that has no seat may be given one that could change a block.
enum class LostVotes : std::uint8_t { kMayReturn, kGivenUp };

BlockIndex chosen_until(const Roll& roll);  // at any voter
std::size_t count_able(const Roll& roll);   // to vote

// The request that seats `voter`, if it needs a seat and can be given one. `first` tells of the
// voter, and `later` of the rest: that call must have begun after the first had ended.
// `stuck_at` is the block that the recorder is trying to store.
std::optional<Request> seat_for(std::size_t voter, const Roll& first, const Roll& later,
                                BlockIndex stuck_at, LostVotes lost_votes);

// Whether a block that no server has given can never come back. `roll` has the voters' answers.
bool is_surely_lost(BlockIndex block, const Roll& roll, LostVotes lost_votes);

// `called` is the log's answer to a roll call.
Request seat_from(BlockIndex block, const Reply& called);

}  // namespace kvod::recording
