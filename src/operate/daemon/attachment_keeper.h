#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "base/core/directory.h"
#include "film/media/asset_folder.h"
#include "service/store/store_config.h"

namespace kvod::store {
class Client;
}

namespace kvod::daemon {

// Copies the poster and subtitles of each film that a server has from the store to its disk, on a
// thread of its own. A restore finds there those that no backup has.
class AttachmentKeeper {
 public:
  // Keeps the reference.
  AttachmentKeeper(const store::StoreConfig& config, media::AssetFolder& assets);

  void follow(const Directory& directory, const std::vector<TitleId>& changed);

 private:
  // Of a film's attachments, only the poster ever changes.
  struct Progress {
    std::uint64_t poster = 0;
    Time next_try;
  };

  void run(const std::stop_token& stop, const store::StoreConfig& config);
  bool keep(const Title& title, store::Client& client);

  std::optional<Title> attached_to(TitleId film);

  media::AssetFolder& assets_;
  std::mutex mutex_;
  std::map<TitleId, Title> titles_;  // with no more than says what is attached
  std::jthread thread_;              // last, so that it ends first
};

}  // namespace kvod::daemon
