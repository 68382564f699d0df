#pragma once

#include <thread>

#include "base/core/directory.h"
#include "film/media/generated.h"
#include "film/recording/learner.h"
#include "film/recording/recordings.h"
#include "film/recording/remote_log.h"

namespace kvod::recording {

// Does the I/O of one server's learners, on a thread of its own. It also takes up a recording that
// has come to belong here, and deletes those that were purged.
class LogKeeper {
 public:
  // Keeps the references.
  LogKeeper(ServerId self, const auth::Keys& keys, Recordings& recordings,
            const media::GeneratedCatalog& generated);

  // Call whenever the directory has changed. Nothing is fetched or deleted before the first call.
  void follow(const Directory& directory, std::span<const TitleId> changed);

 private:
  struct Plan {
    std::map<TitleId, Learner::Task> tasks;
    std::map<ServerId, Address> servers;
    std::set<TitleId> purged;
  };
  struct Source {
    Address address;
    std::unique_ptr<RemoteLog> log;
  };

  void run(const std::stop_token& stop);
  void tidy(const Plan& plan);
  Time learn(const Plan& plan);
  std::optional<Reply> ask(const Plan& plan, TitleId title, const Learner::Question& question);

  ServerId self_;
  auth::Keys keys_;
  Recordings& recordings_;
  const media::GeneratedCatalog& generated_;
  std::set<TitleId> live_;  // the catalog's live editions; only for `follow`
  std::mutex mutex_;        // guards the next
  std::shared_ptr<const Plan> plan_;
  std::map<ServerId, Source> sources_;
  Learner::Shunned shunned_;
  std::map<TitleId, Learner> learners_;
  std::jthread thread_;  // last, so that it ends first
};

}  // namespace kvod::recording
