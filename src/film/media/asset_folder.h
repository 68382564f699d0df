#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <string_view>

#include "film/media/asset.h"

namespace kvod::media {

// The asset files of one server. A film is either whole (ID.asset), and served, or partial
// (ID.partial): half copied or known to be damaged, and kept for the blocks that are good.
// Any thread may use it; only `holds` and `counters` are free of disk access.
class AssetFolder {
 public:
  struct Counters {
    std::size_t films = 0;
    std::uint64_t withdrawn = 0;
  };

  // Creates the folder if need be, and takes up the films whose header, index and size are sound.
  explicit AssetFolder(std::filesystem::path folder);

  bool holds(TitleId title) const { return index_of(title) != nullptr; }
  std::shared_ptr<const AssetIndex> index_of(TitleId title) const;
  std::set<TitleId> list() const;  // partial ones too
  Counters counters() const;

  // The verified block, or null. A film whose block is bad or unreadable is withdrawn at once.
  wire::BlockRef read(wire::BlockName name);
  // Withdraws the film unless its header, index and size are still sound.
  void check_index(TitleId title);

  // Verifies all of `file`, which must lie in this folder, makes it durable and serves it.
  // Throws Error if it is not that film, whole.
  void install(TitleId title, const std::filesystem::path& file);
  void remove(TitleId title);

  std::filesystem::path whole_path(TitleId title) const;
  std::filesystem::path partial_path(TitleId title) const;
  // A new name in this folder. Any such file is deleted at the next start.
  std::filesystem::path scratch_path();

 private:
  using IndexRef = std::shared_ptr<const AssetIndex>;

  void take_up(TitleId title);
  void withdraw(TitleId title, const IndexRef& suspect, std::string_view reason);
  void set(TitleId title, IndexRef index);

  std::filesystem::path folder_;
  std::mutex renaming_;       // held across disk access, so `holds` must never wait for it
  mutable std::mutex mutex_;  // guards whole_
  std::map<TitleId, IndexRef> whole_;
  std::atomic<std::uint64_t> withdrawn_ = 0;
  std::atomic<std::uint64_t> scratch_files_ = 0;
};

// A title's id as it appears in file names and addresses: sixteen hexadecimal digits.
std::string to_hex(TitleId title);
std::optional<TitleId> title_from_hex(std::string_view text);

}  // namespace kvod::media
