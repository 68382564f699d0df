#pragma once

#include <functional>
#include <map>
#include <unordered_map>
#include <vector>

#include "service/store/etcd/client.h"

namespace kvod::store {

// Changes many keys in one transaction, each by compare-and-swap. It starts from the value that it
// last saw, which is nearly always still the stored one, so a save takes one round trip. A key that
// is not there starts from its entry in its pack. While many values turn out to be stale, as when
// boxes turn to other nodes, it reads them first, which costs the store far less than a failed
// swap.
class BatchWriter {
 public:
  // Gives the outcome to the caller, once the value that it came from is known to be committed.
  using Answer = std::function<void(Time)>;
  // Applies one request to a value, which is empty if there is none. It is run again if the value
  // turns out to be stale.
  using Change = std::function<Answer(std::string& value)>;
  struct Kind {
    void (*check)(std::string_view value) = nullptr;  // throws Error unless it can be read
    // What is written to replace one value by another. An empty value erases its key.
    std::vector<Entry> (*write)(const std::string& key, const std::string& before,
                                const std::string& after) = nullptr;
  };
  // While the store has a key in this range, a request changes nothing and gets this answer.
  struct Bar {
    std::string from;
    std::string until;  // the same for all of one key's requests
    Answer answer;
  };
  struct Request {
    Change change;
    std::optional<Bar> bar;
  };
  struct Requests {
    Kind kind;
    std::string anchor;  // unless empty, a key without which this one is not taken to be absent
    std::vector<Request> queue;
    Entry packed;  // for the writer: what the key's pack has for it, and the pack's revision
    bool was_tried = false;  // likewise
  };
  using Batch = std::map<std::string, Requests>;

  explicit BatchWriter(Client& client) : client_(client) {}

  // One transaction. Leaves in `batch` the keys whose values were stale, to be tried again. Those
  // that lack their anchor are dropped.
  std::vector<Answer> commit(Batch& batch);

 private:
  class Attempt;

  std::string guess(const std::string& key) const;
  void read_ahead(const Batch& batch);
  void note_whether_stale(bool stale);
  void remember(const std::string& key, std::string value);
  bool learn(const std::string& key, Requests& requests, const std::optional<Entry>& stored);

  Client& client_;
  // Values and not revisions, which a store that is made anew gives out again.
  std::unordered_map<std::string, std::string> recent_;
  std::unordered_map<std::string, std::string> older_;  // what `recent_` held when it was last full
  double stale_share_ = 0;                              // of the latest first guesses
};

}  // namespace kvod::store
