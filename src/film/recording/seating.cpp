#include "film/recording/seating.h"

#include <algorithm>

#include "film/recording/proposal.h"

namespace kvod::recording {

BlockIndex chosen_until(const Roll& roll) {
  BlockIndex until = 0;
  for (const std::optional<Reply>& reply : roll) {
    if (reply) until = std::max(until, reply->chosen_until());
  }
  return until;
}

std::size_t count_able(const Roll& roll) {
  return std::ranges::count_if(
      roll, [](const auto& reply) { return reply && reply->verdict() == Reply::GRANTED; });
}

std::optional<Request> seat_for(std::size_t voter, const Roll& first, const Roll& later,
                                BlockIndex stuck_at, LostVotes lost_votes) {
  const std::optional<Reply>& own = first.at(voter);
  if (!own || own->verdict() == Reply::GRANTED) return std::nullopt;
  const std::size_t majority = majority_of(later.size());
  const std::size_t present =
      std::ranges::count_if(later, [](const auto& reply) { return reply.has_value(); });
  if (lost_votes == LostVotes::kGivenUp && count_able(later) < majority && present >= majority) {
    return seat_from(std::max(stuck_at, chosen_until(later)), *own);
  }
  if (own->has_votes_from() || later.size() == 1) return std::nullopt;
  // A block is proposed only once a majority has the one before, and every majority includes one
  // of the others. So whatever votes this log has forgotten are for earlier blocks than this.
  BlockIndex untouched = 0;
  for (std::size_t other = 0; other < later.size(); ++other) {
    if (other == voter) continue;
    const std::optional<Reply>& witness = later[other];
    if (!witness || !witness->has_votes_from()) return std::nullopt;
    untouched = std::max({untouched, witness->chosen_until() + 1, witness->votes_from()});
  }
  return seat_from(untouched, *own);
}

// A log that was seated later stands for another, which may have the block on a disk that is away.
bool is_surely_lost(BlockIndex block, const Roll& roll, LostVotes lost_votes) {
  const auto is_seated = [](const auto& reply) { return reply && reply->has_votes_from(); };
  if (lost_votes == LostVotes::kGivenUp) return std::ranges::any_of(roll, is_seated);
  return std::ranges::all_of(
      roll, [&](const auto& reply) { return is_seated(reply) && reply->votes_from() <= block; });
}

Request seat_from(BlockIndex block, const Reply& called) {
  Request request;
  request.set_kind(Request::SEAT);
  request.set_block(block);
  request.set_ballot(called.ballot());
  return request;
}

}  // namespace kvod::recording
