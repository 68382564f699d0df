#pragma once

#include <memory>

#include "film/media/disk_shelf.h"
#include "service/flash/drive.h"

namespace kvod::flash {

// A drive that is a folder of track files. It touches no other files there, and reads blocks past
// the page cache. All that may block is done on other threads.
class FolderDrive final : public Drive {
 public:
  // Keeps the reference. Once it is destroyed, no more answers are given.
  FolderDrive(std::filesystem::path folder, double stream_bytes,
              const media::GeneratedCatalog& generated, media::DiskShelf::Post post);
  ~FolderDrive() override;

  bool holds(TitleId title) const override;
  void read(wire::BlockName name, std::function<void(Time, wire::BlockRef)> done) override;
  void survey(std::function<void(Time, Survey)> done) override;
  void write(wire::BlockRef block, const Key& key,
             std::function<void(Time, bool, std::string)> done) override;
  void finish(TrackId id, BlockIndex blocks,
              std::function<void(Time, ByteCount, std::string)> done) override;
  void erase(TrackId id) override;
  void record(const Wear& wear) override;

 private:
  struct Workers;
  template <typename Done, typename... Results>
  void answer(const Done& done, const Results&... results);

  media::DiskShelf::Post post_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  std::unique_ptr<Workers> workers_;  // last, so that its threads end first
};

}  // namespace kvod::flash
