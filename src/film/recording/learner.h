#pragma once

#include <map>

#include "base/core/timeline.h"
#include "film/recording/chunk_log.h"
#include "film/recording/mends.h"

namespace kvod::recording {

// Keeps one server's log of one recording up with its peers'. It fetches the chunks and mends that
// the log has missed. It takes its time from outside, and does no I/O.
//
// Its owner calls `advance`, has the question put, and gives the answer to `hear`, until there is
// no question. It begins again at the deadline.
class Learner {
 public:
  struct Task {
    std::optional<Timeline> timeline;  // once the catalog lists the recording
    std::vector<ServerId> sources;
  };
  struct Question {
    ServerId server{};  // its own, for what it has fetched
    Request request;
  };
  // Until when each server that has failed to answer is left alone.
  using Shunned = std::map<ServerId, Time>;

  // Keeps the reference, which all of a server's learners share.
  Learner(ServerId self, Shunned& shunned) : self_(self), shunned_(shunned) {}

  // `task` and `log` stay the same until there is no question.
  std::optional<Question> advance(Time now, Date date, const Task& task, const ChunkLog& log);
  void hear(Time now, const std::optional<Reply>& reply);
  Time deadline() const { return std::min(fetches_at_, copies_mends_at_); }

  // Whether the log has caught up, so that it may be offered to viewers.
  bool may_serve(const ChunkLog& log) const;

 private:
  enum class Work : std::uint8_t { kNone, kFetching, kCopyingMends };

  void begin(Work work);
  std::optional<Question> fetch(Time now, const Task& task, const ChunkLog& log);
  bool goes_past_a_failure(Time now, const ChunkLog& log);
  std::optional<Question> copy_mends(Time now, const Task& task);
  std::optional<ServerId> next_source(Time now, const Task& task);
  BlockSet settled(const ChunkLog& log) const;

  ServerId self_;
  Shunned& shunned_;
  Time fetches_at_;
  Time copies_mends_at_ = kNever;  // until the catalog lists the recording
  BlockIndex known_until_ = 0;     // some server has the blocks before this
  BlockSet nowhere_;               // earlier blocks that every peer has said that it lacks
  Time doubts_that_at_;
  std::map<ServerId, MendCopier> mends_;

  Work work_ = Work::kNone;  // the rest are of this spell of it
  BlockIndex due_ = 0;
  BlockIndex block_ = 0;
  std::size_t source_ = 0;  // its place in the task
  bool lacks_an_answer_ = false;
  int taken_ = 0;
  ServerId asked_{};
  std::optional<Request> lesson_;
};

}  // namespace kvod::recording
