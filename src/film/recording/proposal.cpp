#include "film/recording/proposal.h"

namespace kvod::recording {

std::uint64_t Proposal::ballot_after(std::uint64_t beaten, std::uint32_t drawn) {
  return ((beaten >> 32) + 1) << 32 | drawn;
}

Proposal::Proposal(BlockIndex block, std::size_t voters, std::uint64_t ballot, Chunk chunk,
                   OldLogs old_logs)
    : voters_(voters), old_logs_(old_logs), chunk_(std::move(chunk)), highest_(ballot) {
  request_.set_block(block);
  request_.set_ballot(ballot);
  ask(Request::PREPARE);
}

bool Proposal::hear(std::size_t voter, Request::Kind asked, const Reply& reply) {
  if (state_ != State::kOpen || asked != request_.kind()) return false;
  const bool announces = asked == Request::COMMIT || asked == Request::TEACH;
  if (reply.verdict() == Reply::OUTBID) {
    highest_ = std::max(highest_, reply.ballot());
    state_ = State::kOutbid;
    return true;
  }
  if (reply.verdict() == Reply::CHOSEN && !announces) {
    chunk_ = reply.chunk();
    ask(Request::TEACH);
    return true;
  }
  if (reply.has_votes_from()) witnesses_.insert(voter);
  if (asked == Request::PREPARE && reply.has_chunk() && reply.ballot() > accepted_at_) {
    accepted_at_ = reply.ballot();
    chunk_ = reply.chunk();
  }
  if (reply.verdict() != Reply::ABSTAINS) {
    ayes_.insert(voter);
    if (!reply.may_be_old() || old_logs_ == OldLogs::kBelieved) sure_ayes_.insert(voter);
  }
  if (ayes_.size() < majority_of(voters_)) return false;
  // Whatever one old log has forgotten, another of the voters knows.
  if (asked == Request::PREPARE && sure_ayes_.size() < majority_of(voters_) &&
      witnesses_.size() < voters_) {
    return false;
  }
  if (announces) {
    state_ = State::kChosen;
  } else {
    ask(asked == Request::PREPARE ? Request::ACCEPT : Request::COMMIT);
  }
  return true;
}

void Proposal::ask(Request::Kind kind) {
  ayes_.clear();
  request_.set_kind(kind);
  request_.clear_chunk();
  if (kind == Request::ACCEPT || kind == Request::TEACH) *request_.mutable_chunk() = chunk_;
}

}  // namespace kvod::recording
