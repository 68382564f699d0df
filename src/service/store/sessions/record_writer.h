#pragma once

#include <functional>
#include <map>
#include <vector>

#include "service/store/etcd/client.h"
#include "service/store/viewing_record.h"

namespace kvod::store {

// Changes many viewings in one transaction, each by compare-and-swap. It starts from the record
// that it last saw, which is nearly always still the stored one, so a save takes one round trip.
class RecordWriter {
 public:
  // Gives the outcome to the caller, once the record that it came from is known to be committed.
  using Answer = std::function<void(Time)>;
  // Applies one request to a record. It is run again if the record turns out to be stale.
  using Change = std::function<Answer(ViewingRecord&)>;
  struct Requests {
    std::string anchor;  // unless empty, a key without which the viewing is not created
    std::vector<Change> changes;
  };
  using Batch = std::map<Viewing, Requests>;

  explicit RecordWriter(Client& client) : client_(client) {}

  // One round trip. Leaves in `batch` the viewings whose records were stale, to be tried again.
  // Those that lack their anchor are dropped.
  std::vector<Answer> commit(Batch& batch);

 private:
  struct Seen {
    ViewingRecord record;
    // As stored, or empty. Not its revision, which a store that is made anew gives out again.
    std::string value;
  };

  Seen guess(Viewing viewing) const;
  void remember(Viewing viewing, Seen seen);
  bool learn(Viewing viewing, const std::optional<Entry>& stored);

  Client& client_;
  std::map<Viewing, Seen> recent_;
  std::map<Viewing, Seen> older_;  // what `recent_` held when it was last full
};

}  // namespace kvod::store
