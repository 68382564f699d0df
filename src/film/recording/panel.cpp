#include "film/recording/panel.h"

#include <fmt/core.h>

#include "base/os/entropy.h"
#include "film/recording/proposal.h"

namespace kvod::recording {
namespace {

constexpr Duration kPatience = std::chrono::seconds(2);
// Two blocks' worth. A server that falls further behind fetches what it has missed from its peers.
constexpr std::size_t kMostWaiting = 8;

}  // namespace

Panel::Panel(TitleId title, const Voters& voters, const auth::Keys& keys, std::uint64_t term)
    : title_(title), term_(term), random_(os::fresh_seed()), voters_(voters.size()) {
  for (const auto& voter : voters) {
    threads_.emplace_back(
        [this, voter, keys, number = threads_.size()](const std::stop_token& stop) {
          std::optional<RemoteLog> log;
          if (voter.second) log.emplace(voter.first, *voter.second, keys, kPatience);
          serve(number, voter.first, log, stop);
        });
  }
}

Panel::~Panel() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

Roll Panel::call_roll(BlockIndex block, const std::string& note) {
  Request request;
  request.set_kind(Request::ROLL_CALL);
  request.set_block(block);
  if (!note.empty()) request.mutable_chunk()->set_note(note);
  Roll roll(threads_.size());
  ask(request, [&](std::size_t voter, const std::optional<Reply>& reply) {
    roll[voter] = reply;
    return false;
  });
  return roll;
}

void Panel::seat(const Roll& roll, BlockIndex stuck_at, LostVotes lost_votes) {
  const auto abstains = [](const auto& one) { return one && one->verdict() != Reply::GRANTED; };
  if (std::ranges::none_of(roll, abstains)) return;
  const Roll later = call_roll(stuck_at);
  for (std::size_t voter = 0; voter < roll.size(); ++voter) {
    const std::optional<Request> request = seat_for(voter, roll, later, stuck_at, lost_votes);
    if (request) ask(*request, [](std::size_t, const auto&) { return true; }, voter);
  }
}

Sighting Panel::look(BlockIndex block, const std::optional<Bid>& bid) {
  Request request;
  if (bid) *request.mutable_bid() = *bid;
  request.set_block(block);
  Look look(threads_.size());
  // A dead voter fails sooner than the others answer, so it must not count toward the majority.
  ask(request,
      [&](std::size_t /*voter*/, const auto& reply) { return reply && look.hear(*reply); });
  return look.sighting();
}

std::optional<Cursor> Panel::propose(BlockIndex block, const Chunk& chunk, OldLogs old_logs) {
  const std::uint64_t ballot = Proposal::ballot_after(beaten_.first == block ? beaten_.second : 0,
                                                      static_cast<std::uint32_t>(random_.next()));
  Proposal proposal(block, threads_.size(), ballot, chunk, old_logs);
  for (bool moves = true; moves && proposal.state() == Proposal::State::kOpen;) {
    moves = ask(proposal.request(),
                [&, asked = proposal.request().kind()](std::size_t voter, const auto& reply) {
                  return proposal.hear(voter, asked, reply.value_or(Reply()));
                });
  }
  beaten_ = {block, proposal.highest_ballot()};
  if (proposal.state() != Proposal::State::kChosen) return std::nullopt;
  return proposal.chunk().cursor();
}

bool Panel::mend(BlockIndex block, const Chunk& chunk) {
  std::size_t holders = 0;
  return ask(mend_for(block, chunk), [&](std::size_t /*voter*/, const auto& reply) {
    return reply && reply->verdict() == Reply::GRANTED && ++holders == majority_of(threads_.size());
  });
}

// False if all have answered, or time is up, and that was not enough.
bool Panel::ask(Request request, const Listener& hear, std::optional<std::size_t> only) {
  request.set_term(term_);
  const Time give_up = std::chrono::steady_clock::now() + kPatience;
  std::unique_lock lock(mutex_);
  current_ = std::make_shared<const Request>(std::move(request));
  replies_.clear();
  for (Voter& voter : only ? std::span(voters_).subspan(*only, 1) : std::span(voters_)) {
    std::erase_if(voter.waiting,
                  [](const RequestRef& old) { return old->kind() == Request::LOOK; });
    voter.waiting.push_back(current_);
    if (voter.waiting.size() > kMostWaiting) voter.waiting.pop_front();
  }
  changed_.notify_all();
  for (std::size_t heard = 0; heard < voters_.size(); ++heard) {
    if (!changed_.wait_until(lock, give_up, [this] { return !replies_.empty(); })) return false;
    const auto [voter, reply] = std::move(replies_.front());
    replies_.pop_front();
    if (hear(voter, reply)) return true;
  }
  return false;
}

void Panel::serve(std::size_t voter, ServerId id, std::optional<RemoteLog>& log,
                  const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  Voter& own = voters_[voter];
  while (changed_.wait(lock, stop, [&] { return !own.waiting.empty(); }) &&
         !stop.stop_requested()) {
    const RequestRef request = std::move(own.waiting.front());
    own.waiting.pop_front();
    lock.unlock();
    std::optional<Reply> reply = log ? log->ask(title_, *request) : std::nullopt;
    lock.lock();
    // A server whose disk is full still answers a look.
    if (!reply || request->kind() != Request::LOOK || reply->verdict() == Reply::CHOSEN) {
      own.absence =
          reply ? ""
                : fmt::format("server:{} {}", raw(id),
                              log ? log->why_unanswered() : "is not among the running servers");
    }
    if (request != current_) continue;
    replies_.emplace_back(voter, std::move(reply));
    changed_.notify_all();
  }
}

std::vector<std::string> Panel::absentees() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> sentences;
  for (const Voter& voter : voters_) {
    if (!voter.absence.empty()) sentences.push_back(voter.absence);
  }
  return sentences;
}

}  // namespace kvod::recording
