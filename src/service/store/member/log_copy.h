#pragma once

#include <optional>

#include "service/store/member/member_folder.h"
#include "service/store/member/peer_disk.h"
#include "service/store/member/raft_log.h"

namespace kvod::store {

// A member to catch up with.
struct Source {
  std::size_t member = 0;
  bool runs = false;
  bool in_doubt = false;   // its database has not been found sound
  bool witnessed = false;  // and not merely against a copy of itself
  RaftLog log;             // a copy that ends before this is no good
  std::uint64_t seat = 0;  // the id of the member that copies, if the source runs
};

// The source's log knows no member at this one's address.
class NoSeat : public Unanswered {
 public:
  NoSeat() : Unanswered("this member has moved, so the other two must start first") {}
};

// A record of the source's log is damaged, or it no longer reaches back far enough.
class BrokenLog : public Unanswered {
 public:
  using Unanswered::Unanswered;
};

// Brings the log of a member whose etcd is stopped up to date, so that etcd never runs, and so
// never votes, on an old one. What the member lacks becomes one more file of its log, after a
// snapshot if the source's log no longer reaches back far enough or would take long to replay.
class LogCopy {
 public:
  // Fetches it all, and changes nothing in etcd's folder. Throws Unanswered if the source fails.
  LogCopy(const StoreConfig& config, std::size_t self, const MemberFolder& folder,
          const Source& source, const std::stop_token& stop);
  LogCopy(const LogCopy&) = delete;
  ~LogCopy();

  // A crash at any point leaves the old log or the new one.
  void install();

 private:
  std::optional<LogEnd> fetch_snapshot();
  bool fetch_log(std::optional<LogEnd> snapshot);
  void find_self_in_log();
  void name_self(std::uint64_t member);

  const MemberFolder& folder_;
  std::filesystem::path incoming_;  // laid out as etcd's own
  std::string peer_url_;
  Source source_;
  PeerDisk disk_;
  LogTail own_;
  LogEnd end_;
};

}  // namespace kvod::store
