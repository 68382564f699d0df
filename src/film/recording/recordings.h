#pragma once

#include <map>
#include <set>

#include "film/media/asset_folder.h"
#include "film/recording/bids.h"
#include "film/recording/chunk_log.h"

namespace kvod::recording {

// The recordings in one server's folder, each a ChunkLog in ID.recording. Any thread may use it;
// `find`, `serves` and `served` do not touch the disk.
class Recordings {
 public:
  // Keeps the reference.
  explicit Recordings(media::AssetFolder& assets) : assets_(assets) {}

  // Answers a serialized Request. Throws Error if it is none, or the disk cannot take it.
  std::string answer(TitleId title, const std::string& request);

  std::shared_ptr<ChunkLog> find(TitleId title) const;
  std::shared_ptr<ChunkLog> open(TitleId title);  // makes it if need be; throws Error
  std::vector<TitleId> list() const;
  // Takes up the logs that have appeared, and lets go of those that have vanished. A path that
  // has come to lead to another file, as when a disk is mounted, is opened anew.
  void scan();
  void remove(TitleId title);
  std::filesystem::path path_of(TitleId title) const;

  // Whether the server has caught up with a recording, and so offers it to viewers.
  void set_served(TitleId title, bool served);
  bool serves(TitleId title) const;
  std::set<TitleId> served() const;

 private:
  using FileId = std::pair<std::uint64_t, std::uint64_t>;  // device and inode

  void forget(TitleId title);
  void follow_path(TitleId title);

  media::AssetFolder& assets_;
  std::mutex opening_;  // held across disk access, and guards the next two
  std::map<TitleId, FileId> files_;
  std::map<TitleId, FileId> last_seated_in_;  // of files that have left their paths
  mutable std::mutex mutex_;                  // guards the next three
  std::map<TitleId, std::shared_ptr<ChunkLog>> logs_;
  std::set<TitleId> served_;
  std::map<TitleId, Bids> bids_;
};

}  // namespace kvod::recording
