#include "film/recording/panel.h"

#include <fmt/core.h>

namespace kvod::recording {
namespace {

// Two blocks' worth. A server that falls further behind fetches what it has missed from its peers.
constexpr std::size_t kMostWaiting = 8;

}  // namespace

Panel::Panel(TitleId title, const Voters& voters, std::uint64_t term, std::uint64_t seed)
    : title_(title), term_(term), random_(seed) {
  for (const auto& [id, address] : voters) {
    Voter& voter = voters_.emplace_back(Voter{id, address});
    if (address) continue;
    voter.absence = fmt::format("server:{} is not among the running servers", raw(id));
  }
}

void Panel::call_roll(Time now, BlockIndex block, const std::string& note) {
  Request request;
  request.set_kind(Request::ROLL_CALL);
  request.set_block(block);
  if (!note.empty()) request.mutable_chunk()->set_note(note);
  tally_ = Roll(voters_.size());
  ask_all(now, std::move(request));
}

void Panel::seat(Time now, const std::map<std::size_t, Request>& requests) {
  std::map<std::size_t, RequestRef> each;
  for (const auto& [voter, request] : requests) each[voter] = in_this_term(request);
  tally_ = std::monostate();
  ask(now, each);
}

void Panel::look(Time now, BlockIndex block, const std::optional<Bid>& bid) {
  Request request;
  if (bid) *request.mutable_bid() = *bid;
  request.set_block(block);
  tally_ = Look(voters_.size());
  ask_all(now, std::move(request));
}

void Panel::propose(Time now, BlockIndex block, const Chunk& chunk, OldLogs old_logs) {
  const std::uint64_t ballot = Proposal::ballot_after(beaten_.first == block ? beaten_.second : 0,
                                                      static_cast<std::uint32_t>(random_.next()));
  beaten_ = {block, ballot};
  ask_all(now, tally_.emplace<Proposal>(block, voters_.size(), ballot, chunk, old_logs).request());
}

void Panel::mend(Time now, BlockIndex block, const Chunk& chunk) {
  tally_ = Grants();
  ask_all(now, mend_for(block, chunk));
}

std::optional<Cursor> Panel::chosen() const {
  const auto& proposal = std::get<Proposal>(tally_);
  if (proposal.state() != Proposal::State::kChosen) return std::nullopt;
  return proposal.chunk().cursor();
}

bool Panel::has_mended() const {
  return std::get<Grants>(tally_).count >= majority_of(voters_.size());
}

Panel::RequestRef Panel::in_this_term(Request request) const {
  request.set_term(term_);
  return std::make_shared<const Request>(std::move(request));
}

void Panel::ask_all(Time now, Request request) {
  const RequestRef shared = in_this_term(std::move(request));
  std::map<std::size_t, RequestRef> each;
  for (std::size_t voter = 0; voter < voters_.size(); ++voter) each[voter] = shared;
  ask(now, each);
}

void Panel::ask(Time now, const std::map<std::size_t, RequestRef>& requests) {
  close();
  for (const auto& [place, request] : requests) {
    Voter& voter = voters_.at(place);
    if (!voter.address) continue;
    std::erase_if(voter.waiting,
                  [](const RequestRef& old) { return old->kind() == Request::LOOK; });
    voter.waiting.push_back(request);
    if (voter.waiting.size() > kMostWaiting) voter.waiting.pop_front();
    voter.awaited = request;
    gives_up_at_ = now + kVotersPatience;
  }
}

// What is waiting is still sent, so that a slow voter has each chunk too.
void Panel::close() {
  for (Voter& voter : voters_) voter.awaited = nullptr;
  gives_up_at_ = kNever;
}

void Panel::hear(Time now, const Answer& answer) {
  const auto voter = std::ranges::find_if(voters_, [&](const Voter& one) {
    return one.under_way && one.under_way->number == answer.number;
  });
  if (voter == voters_.end()) return;
  const RequestRef request = std::exchange(voter->under_way, std::nullopt)->request;
  if (!answer.reply) {
    voter->absence = fmt::format("server:{} {}", raw(voter->id), answer.why_unanswered);
  } else if (request->kind() != Request::LOOK || answer.reply->verdict() == Reply::CHOSEN) {
    voter->absence.clear();  // a server whose disk is full still answers a look
  }
  if (request != voter->awaited) return;
  voter->awaited = nullptr;
  count(now, voter - voters_.begin(), answer.reply);
  const auto is_awaited = [](const Voter& one) { return one.awaited != nullptr; };
  if (std::ranges::none_of(voters_, is_awaited)) close();
}

// A dead voter fails sooner than the others answer, so it must not count toward a majority.
void Panel::count(Time now, std::size_t voter, const std::optional<Reply>& reply) {
  if (!reply) return;
  if (auto* roll = std::get_if<Roll>(&tally_)) {
    roll->at(voter) = reply;
  } else if (auto* look = std::get_if<Look>(&tally_)) {
    if (look->hear(*reply)) close();
  } else if (auto* grants = std::get_if<Grants>(&tally_)) {
    grants->count += reply->verdict() == Reply::GRANTED ? 1 : 0;
    if (has_mended()) close();
  } else if (auto* proposal = std::get_if<Proposal>(&tally_)) {
    if (!proposal->hear(voter, proposal->request().kind(), *reply)) return;
    beaten_.second = proposal->highest_ballot();
    close();
    if (proposal->state() == Proposal::State::kOpen) ask_all(now, proposal->request());
  }
}

std::vector<Call> Panel::advance(Time now) {
  if (now >= gives_up_at_) close();
  std::vector<Call> calls;
  for (Voter& voter : voters_) {
    if (voter.under_way || voter.waiting.empty()) continue;
    voter.under_way = {random_.next(), voter.id, *voter.address, title_, voter.waiting.front()};
    voter.waiting.pop_front();
    calls.push_back(*voter.under_way);
  }
  return calls;
}

std::vector<std::string> Panel::absentees() const {
  std::vector<std::string> sentences;
  for (const Voter& voter : voters_) {
    if (!voter.absence.empty()) sentences.push_back(voter.absence);
  }
  return sentences;
}

}  // namespace kvod::recording
