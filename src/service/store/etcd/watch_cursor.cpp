#include "service/store/etcd/watch_cursor.h"

#include <algorithm>

namespace kvod::store {

std::vector<Entry> WatchCursor::advance(const Json& message) {
  const Json header = message.value("header", Json::object());
  const std::uint64_t cluster = number_in(header, "cluster_id");
  if (cluster_.value_or(cluster) != cluster) throw Error("the store has been made anew");
  cluster_ = cluster;
  // A header has the member's newest revision, which is the watch's own only in a notice of
  // progress. A watch that is catching up gets 1,000 revisions at a time under that same header.
  const auto events = message.find("events");
  if (events == message.end()) {
    if (!message.value("created", false)) {
      reached_before_ = reached_;
      reached_ = std::max(reached_, static_cast<std::int64_t>(number_in(header, "revision")));
    }
    return {};
  }
  // A member that takes a snapshot from the leader may go back before the watch's start. One
  // revision's changes always come in one message, so an equal revision is a repeat too.
  std::vector<Entry> changes;
  for (const Json& event : *events) {
    Entry change = entry_in(event.at("kv"));
    if (change.revision > last_change_) changes.push_back(std::move(change));
  }
  if (!changes.empty()) last_change_ = changes.back().revision;
  reached_ = std::max(reached_, last_change_);
  return changes;
}

}  // namespace kvod::store
