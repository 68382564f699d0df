#pragma once

#include <map>
#include <mutex>
#include <set>

#include "film/media/generated.h"
#include "service/flash/drive.h"
#include "service/flash/folder/track_file.h"

namespace kvod::flash {

// The bytes on a drive that a second of film takes, with its datagrams' headers and its index.
constexpr double stored_bytes_per_s(double stream_bytes) { return 1.03 * stream_bytes; }

// The track files in one folder, which may hold other things too. Its calls block. Any thread may
// call `holds` and `read`, and one at a time the others, which throw if the drive refuses.
class TrackFolder {
 public:
  // Keeps the reference.
  TrackFolder(std::filesystem::path folder, double stream_bytes,
              const media::GeneratedCatalog& generated)
      : folder_(std::move(folder)), stream_bytes_(stream_bytes), generated_(generated) {}

  bool holds(TrackId id) const { return index_of(id) != nullptr; }
  // The verified block, or null. A track with a bad block is given up.
  wire::BlockRef read(const wire::BlockName& name);

  // Makes the folder if it can, and checks the index of each track that is new to it.
  Drive::Survey survey();
  void write(const wire::Block& block);
  ByteCount finish(TrackId id, BlockIndex blocks);
  void erase(TrackId id);
  void record(const Drive::Wear& wear);

 private:
  struct Whole {
    std::shared_ptr<const TrackIndex> index;  // null once it is found damaged
    std::uint64_t file_bytes = 0;
  };

  std::shared_ptr<const TrackIndex> index_of(TrackId id) const;
  std::filesystem::path path_of(TrackId id) const { return folder_ / file_name(id); }
  std::filesystem::path draft_of(TrackId id) const;
  std::uint64_t edition_of(TitleId title) const;
  std::optional<Drive::Wear> mount();
  std::set<TrackId> list() const;
  ByteCount take_up(TrackId id, TrackIndex index);
  ByteCount room() const;

  std::filesystem::path folder_;
  double stream_bytes_;
  const media::GeneratedCatalog& generated_;
  std::uint64_t label_ = 0;  // drawn for each drive
  std::map<TrackId, TrackWriter> drafts_;
  std::set<TrackId> unerasable_;
  mutable std::mutex mutex_;  // guards the next
  std::map<TrackId, Whole> whole_;
};

}  // namespace kvod::flash
