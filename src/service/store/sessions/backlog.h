#pragma once

#include <deque>
#include <unordered_map>

#include "service/store/sessions/batch_writer.h"

namespace kvod::store {

// The requests that wait for a batch, and the order in which they go. After an outage every box
// waits, and has asked again through other nodes. Serving all those copies would keep the store
// overloaded for good, so each node first makes up what it owes its own viewers.
class Backlog {
 public:
  // A node has one batch out at a time, so this must hold its saves for as long as a busy store
  // takes to answer: half a second's, with 5,000 viewers. A larger one would only be answered
  // later.
  static constexpr std::size_t kBatchKeys = 256;

  // Repeats multiply when answers are slow, so a slow store is given no more of them than their
  // share.
  enum class Store : std::uint8_t { kPrompt, kSlow };

  enum class Lane : std::uint8_t {
    kResumes,  // a viewer waits, so these have first call on half of a batch; the newest first
    kOwed,     // the oldest first, with their repeats, and kept for as long as an election takes
    kOthers,   // the newest first, since whoever still cares will ask again
    kRelayed,  // likewise, but only in room that is left: the box's own node mostly has a copy
  };
  struct Request {
    std::string key;
    BatchWriter::Kind kind;
    std::string anchor;
    BatchWriter::Request request;
    Time arrived;
  };

  void add(Lane lane, Request request);
  // Also drops what has waited too long.
  void fill(Time now, Store store, BatchWriter::Batch& batch);

  bool empty() const {
    return resumes_.empty() && owed_keys_.empty() && others_.empty() && relayed_.empty();
  }
  std::uint64_t dropped() const { return dropped_; }

 private:
  using Queue = std::deque<Request>;

  void take_newest(Queue& waiting, BatchWriter::Batch& batch, std::size_t most_keys);
  std::vector<Request> take_oldest_owed();
  void drop_oldest(Queue& waiting);

  Queue resumes_;
  Queue others_;
  Queue relayed_;
  std::unordered_map<std::string, std::vector<Request>> owed_;
  std::deque<std::string> owed_keys_;  // by their first request
  std::size_t owed_requests_ = 0;
  std::uint64_t dropped_ = 0;
};

}  // namespace kvod::store
