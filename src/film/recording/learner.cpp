#include "film/recording/learner.h"

namespace kvod::recording {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenRounds = 100ms;
constexpr Duration kShunFor = 3s;
// For a recording that has stopped coming, or of which some block is nowhere.
constexpr Duration kRestWhenStuck = 1s;
// A block that no peer had may come back with a disk.
constexpr Duration kBetweenSearches = 10s;
// Several times the programme's own speed, and then the other recordings have their turn.
constexpr int kMostAtOnce = 16;
// A server with no vote hears of a block only by asking, so it begins before the block is due.
constexpr std::chrono::milliseconds kAskEarly{500};

}  // namespace

std::optional<Learner::Question> Learner::advance(Time now, Date date, const Task& task,
                                                  const ChunkLog& log) {
  if (lesson_) return Question{asked_ = self_, *std::exchange(lesson_, std::nullopt)};
  copies_mends_at_ = task.timeline ? (copies_mends_at_ == kNever ? now : copies_mends_at_) : kNever;
  if (work_ == Work::kNone && now >= fetches_at_) {
    due_ = task.timeline ? task.timeline->blocks_stored(date + kAskEarly) : 0;
    known_until_ = std::max({known_until_, log.voting_on(), log.chosen().hull().until});
    if (now >= doubts_that_at_) nowhere_ = {};
    fetches_at_ = now + kBetweenRounds;
    begin(Work::kFetching);
    block_ = settled(log).first_absent(0);
  }
  if (work_ == Work::kFetching) {
    if (std::optional<Question> question = fetch(now, task, log)) return question;
    if (taken_ > 0) fetches_at_ = taken_ == kMostAtOnce ? now : now + kBetweenRounds;
    work_ = Work::kNone;
  }
  // No viewer waits for a mend, so this is seldom, and after the chunks.
  if (work_ == Work::kNone && now >= copies_mends_at_) begin(Work::kCopyingMends);
  if (work_ != Work::kCopyingMends) return std::nullopt;
  if (std::optional<Question> question = copy_mends(now, task)) return question;
  copies_mends_at_ = now + (taken_ == kMostAtOnce ? kBetweenRounds : kBetweenSearches);
  work_ = Work::kNone;
  return std::nullopt;
}

void Learner::begin(Work work) {
  work_ = work;
  source_ = 0;
  lacks_an_answer_ = false;
  taken_ = 0;
}

std::optional<Learner::Question> Learner::fetch(Time now, const Task& task, const ChunkLog& log) {
  while (block_ < std::max(due_, known_until_) && taken_ < kMostAtOnce) {
    if (log.has(block_)) {
      ++taken_;
    } else if (const std::optional<ServerId> source = next_source(now, task)) {
      Question question{*source};
      question.request.set_kind(Request::FETCH);
      question.request.set_block(block_);
      return question;
    } else if (!goes_past_a_failure(now, log)) {
      break;
    }
    block_ = settled(log).first_absent(block_ + 1);
    source_ = 0;
    lacks_an_answer_ = false;
  }
  return std::nullopt;
}

bool Learner::goes_past_a_failure(Time now, const ChunkLog& log) {
  if (!lacks_an_answer_ && block_ + ChunkLog::kMostLacking < known_until_) {
    nowhere_.insert(block_);
    doubts_that_at_ = now + kBetweenSearches;
    return true;
  }
  const BlockIndex behind = std::max(due_, known_until_) - block_;
  if (behind > ChunkLog::kMostLacking) fetches_at_ = now + kRestWhenStuck;
  // One lost block must not keep a server from the rest, but a long run of them is an outage.
  const BlockIndex failures = block_ + 1 - (settled(log) & BlockRange{0, block_}).size();
  return block_ < known_until_ && failures <= ChunkLog::kMostLacking;
}

std::optional<Learner::Question> Learner::copy_mends(Time now, const Task& task) {
  const std::optional<ServerId> source =
      taken_ < kMostAtOnce ? next_source(now, task) : std::nullopt;
  if (!source) return std::nullopt;
  return Question{*source, mends_[*source].request()};
}

std::optional<ServerId> Learner::next_source(Time now, const Task& task) {
  for (; source_ < task.sources.size(); ++source_) {
    const ServerId server = task.sources[source_];
    if (server == self_) continue;
    if (now >= shunned_[server]) return asked_ = server;
    lacks_an_answer_ = true;
  }
  return std::nullopt;
}

void Learner::hear(Time now, const std::optional<Reply>& reply) {
  if (asked_ == self_) {
    if (reply) return;
    // Its own disk has failed, so a mend that was not kept must be asked for again.
    mends_.clear();
    if (work_ == Work::kCopyingMends) copies_mends_at_ = now + kBetweenSearches;
    fetches_at_ = now + kBetweenRounds;
    work_ = Work::kNone;
  } else if (!reply) {
    shunned_[asked_] = now + kShunFor;
    lacks_an_answer_ = true;
    ++source_;
  } else if (work_ == Work::kCopyingMends) {
    const bool has_more = mends_[asked_].hear(*reply, [&](const Request& mend) { lesson_ = mend; });
    taken_ += has_more ? 1 : 0;
    source_ += has_more ? 0 : 1;
  } else {
    known_until_ = std::max(known_until_, reply->chosen_until());
    ++source_;
    if (reply->verdict() != Reply::CHOSEN) return;
    lacks_an_answer_ = true;  // unless the log takes it
    lesson_.emplace().set_kind(Request::TEACH);
    lesson_->set_block(block_);
    *lesson_->mutable_chunk() = reply->chunk();
  }
}

bool Learner::may_serve(const ChunkLog& log) const {
  return !log.chosen().empty() && known_until_ - settled(log).size() <= ChunkLog::kMostLacking;
}

BlockSet Learner::settled(const ChunkLog& log) const {
  BlockSet blocks = log.chosen();
  blocks.insert(nowhere_);
  return blocks;
}

}  // namespace kvod::recording
