#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "service/sharing/messages.h"

// The streams that a server runs.
namespace kvod::sharing {

// A subscription that was slow on the way may be owed a block that the stream has just passed.
inline constexpr Seconds kLateJoin = 0.25;

struct Subscriber {
  AccessId node;
  FeedId feed;
  Span span;
  Seconds need;
};

// A stream belongs to nobody: it runs as late as its foremost subscriber allows.
struct Stream {
  TitleId title{};
  bool scan = false;  // only a reservation: scan pictures are pulled
  absl::InlinedVector<Subscriber, 2> subscribers;
  StreamNews news;
  StreamNews announced;
  bool unannounced = false;
  Seconds opened_at = kForever;
};

using Schedule = absl::flat_hash_map<StreamId, Stream>;
using StreamsByTitle = absl::flat_hash_map<TitleId, absl::btree_set<StreamId>>;

}  // namespace kvod::sharing
