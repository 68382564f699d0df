#pragma once

#include <unordered_map>

#include "base/core/directory.h"
#include "film/media/asset_folder.h"
#include "film/media/generated.h"
#include "film/media/read_pool.h"
#include "film/media/shelf.h"

namespace kvod::media {

// A server's shelf: the assets in its folder, and the generated films that the directory places on
// it. Files are read on other threads.
class DiskShelf final : public Shelf {
 public:
  // Runs a task on the thread that uses the shelf. Called from any thread.
  using Post = std::function<void(std::function<void(Time)>)>;
  using Done = std::function<void(Time, wire::BlockRef)>;

  // Keeps the references. Once it is destroyed, no more answers are given.
  DiskShelf(ServerId self, const Directory& directory, AssetFolder& assets,
            const GeneratedCatalog& generated, Post post);

  void directory_changed() { holds_generated_.clear(); }

  bool holds(TitleId title) const override;
  bool awaits(const wire::BlockName& name) const override;
  void read(wire::BlockName name, Done done) override;
  // Calls `read` on one of the threads that read files.
  void read_aside(TitleId title, std::function<wire::BlockRef()> read, Done done);

 private:
  void answer(Done done, wire::BlockRef block) const;

  ServerId self_;
  const Directory& directory_;
  AssetFolder& assets_;
  const GeneratedCatalog& generated_;
  // A server asks of each title in use at every beat, and an answer takes a ranking of all servers.
  mutable std::unordered_map<TitleId, bool> holds_generated_;
  Post post_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  ReadPool pool_;  // last, so that its threads end first
};

}  // namespace kvod::media
