#pragma once

#include "base/core/blocks.h"
#include "lab/simulate/disk.h"
#include "service/flash/drive.h"

namespace kvod::lab::simulate {

// An access node's drive. It keeps only the names of its tracks, since their blocks can be made.
class FlashDrive final : public flash::Drive {
 public:
  FlashDrive(const media::GeneratedCatalog& films, Host& host, ReadTimer& timer)
      : films_(films), host_(host), timer_(timer) {}

  void preload(flash::TrackId id);
  // For the next process, which knows nothing of it.
  void remount();
  void wipe();
  // Faults may overlap, so it works again, empty, only once every one is over.
  void die() { ++deaths_; }
  void replace();
  std::vector<std::uint64_t> titles() const;  // the ids of those that can be read whole

  bool holds(TitleId title) const override { return whole_.contains({title, Track::kPlay}); }
  void read(wire::BlockName name, std::function<void(Time, wire::BlockRef)> done) override;
  void survey(std::function<void(Time, Survey)> done) override;
  void write(wire::BlockRef block, const Key& key,
             std::function<void(Time, bool, std::string)> done) override;
  void finish(flash::TrackId id, BlockIndex blocks,
              std::function<void(Time, ByteCount, std::string)> done) override;
  void erase(flash::TrackId id) override;
  void record(const Wear& wear) override { wear_ = wear; }

 private:
  std::string trouble() const { return deaths_ > 0 ? "the drive is dead" : ""; }
  ByteCount size_of(flash::TrackId id) const;

  const media::GeneratedCatalog& films_;
  Host& host_;
  ReadTimer& timer_;
  int deaths_ = 0;
  Wear wear_;
  bool seen_ = false;
  std::set<flash::TrackId> whole_;
  std::set<flash::TrackId> reported_;
  std::map<flash::TrackId, BlockSet> drafts_;
};

}  // namespace kvod::lab::simulate
