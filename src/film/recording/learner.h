#pragma once

#include <thread>

#include "base/core/directory.h"
#include "film/media/generated.h"
#include "film/recording/mends.h"
#include "film/recording/recordings.h"
#include "film/recording/remote_log.h"

namespace kvod::recording {

// Keeps one server's recordings up with its peers', on a thread of its own. It fetches the chunks
// and mends that the server has missed, takes up a recording that has come to belong here, and
// deletes those that were purged.
class Learner {
 public:
  // Keeps the references.
  Learner(ServerId self, const auth::Keys& keys, Recordings& recordings,
          const media::GeneratedCatalog& generated);

  // Call whenever the directory has changed. Nothing is fetched or deleted before the first call.
  void follow(const Directory& directory, std::span<const TitleId> changed);

 private:
  struct Task {
    std::optional<Timeline> timeline;  // once the catalog lists the recording
    std::vector<ServerId> sources;
  };
  struct Plan {
    std::map<TitleId, Task> tasks;
    std::map<ServerId, Address> servers;
    std::set<TitleId> purged;
  };
  struct Source {
    Address address;
    std::unique_ptr<RemoteLog> log;
    Time shunned_until;
  };
  struct Progress {
    BlockIndex known_until = 0;  // some server has the blocks before this
    Time rests_until;
    BlockSet nowhere;  // earlier blocks that every peer has said that it lacks
    Time doubts_that_at;
    std::map<ServerId, MendCopier> mends;
    Time copy_mends_at;
  };
  enum class Fetched : std::uint8_t { kIt, kNobodyHasIt, kNoAnswer };

  void run(const std::stop_token& stop);
  void tidy(const Plan& plan);
  bool catch_up(const Plan& plan, TitleId title, const Task& task);
  Fetched fetch(const Plan& plan, TitleId title, BlockIndex block, const Task& task, ChunkLog& log);
  void copy_mends(const Plan& plan, TitleId title, const Task& task);
  std::optional<Reply> ask(const Plan& plan, ServerId server, TitleId title,
                           const Request& request);

  ServerId self_;
  auth::Keys keys_;
  Recordings& recordings_;
  const media::GeneratedCatalog& generated_;
  std::set<TitleId> live_;  // the catalog's live editions; only for `follow`
  std::mutex mutex_;        // guards the next
  std::shared_ptr<const Plan> plan_;
  std::map<ServerId, Source> sources_;
  std::map<TitleId, Progress> progress_;
  std::jthread thread_;  // last, so that it ends first
};

}  // namespace kvod::recording
