#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "base/core/title.h"
#include "film/media/seal.h"

namespace kvod::media {

struct CatalogSpec {
  int titles = 0;
  Seconds shortest = 5400;
  Seconds longest = 9000;
  int bitrate_kbps = 6000;
  int fps = 25;
  std::uint64_t seed = 1;
  std::vector<int> copies;         // of the first titles, by rank
  std::map<int, Date> live_since;  // by rank, for programmes that are being recorded
  std::vector<double> rates;       // in streams, dealt to the ranks in turn; none: one stream each
  Seconds borrow = 0;  // how far busy scenes run ahead of a title's rate, until quiet ones repay it

  static constexpr Seconds kMostBorrowed = 2;
  static constexpr double kLeastRate = 0.01;
  static constexpr double kMostRate = 3;  // so that every title plays and starts on the usual line
};

// Films that are made as they are read. Every process that has the same spec has the same films,
// and the bit rate changes only their bytes. It never changes, so any thread may use it.
class GeneratedCatalog {
 public:
  // Throws UsageError, naming the key, if no such films can be made.
  explicit GeneratedCatalog(const CatalogSpec& spec);

  // By rank: titles()[0] is "film-1".
  const std::vector<Title>& titles() const { return titles_; }
  const Title* find(TitleId id) const;

  // Sealed and ready for the wire, or null if there is no such block. The payload of the play
  // track, frame tables included, comes to exactly the title's rate.
  wire::BlockRef make_block(wire::BlockName name) const;
  // For a film that the store has put on the air.
  wire::BlockRef make_block(wire::BlockName name, Sealing sealing) const;

  // Whether `bytes` are that frame of that title, whole. A scan picture is its block's first frame.
  bool verify_frame(TitleId title, FrameIndex frame, ByteView bytes) const;

 private:
  std::size_t frame_bytes(const Title& title, FrameIndex frame) const;

  CatalogSpec spec_;
  std::vector<Title> titles_;
  absl::flat_hash_map<TitleId, std::size_t> ranks_;
};

}  // namespace kvod::media
