#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <string_view>

#include "film/media/asset.h"
#include "film/media/disk_label.h"

namespace kvod::media {

// The asset files of one server. A film is either whole (ID.asset), and served, or partial
// (ID.partial): half copied or known to be damaged, and kept for the blocks that are good.
// Any thread may use it; `holds`, `whole_films`, `condition` and `census` do not touch the disk.
class AssetFolder {
 public:
  struct Condition {
    std::size_t films = 0;
    std::uint64_t withdrawn = 0;
    std::string trouble;           // why the disk cannot take a film, if it cannot
    std::uint64_t free_bytes = 0;  // at the last scan
  };

  // What lay on one disk at one time.
  struct Census {
    std::uint64_t label = 0;  // its number, or 0 if it has none of ours
    std::set<TitleId> films;
  };

  // Creates the folder if it can, and scans it. A disk that is absent or read-only is no error.
  // A folder that vanishes is not made again, since its disk may only be away. An `owner` labels
  // the folder, and leaves alone one that has another server's label.
  explicit AssetFolder(std::filesystem::path folder, std::optional<ServerId> owner = {});

  std::optional<ServerId> owner() const { return owner_; }
  // Not on a read-only disk, nor without its own label, as its files may then be another's too.
  bool may_delete() const;

  // Takes up the films that have appeared, if their header, index and size are sound, and lets go
  // of those that have vanished. Call it often: a disk may be mounted, or lost, at any time.
  void scan();

  bool holds(TitleId title) const { return index_of(title) != nullptr; }
  std::shared_ptr<const AssetIndex> index_of(TitleId title) const;
  std::vector<TitleId> whole_films() const;
  std::set<TitleId> list() const;  // partial ones too, and those of which only attachments are left
  std::vector<std::filesystem::path> files() const;  // of any kind
  Condition condition() const;
  Census census() const;
  double peak_kbps(TitleId title) const;  // see AssetIndex; 0 unless the film is whole

  // The verified block, or null. A film whose block is bad or unreadable is withdrawn at once.
  wire::BlockRef read(wire::BlockName name);
  // Withdraws the film unless its header, index and size are still sound.
  void check_index(TitleId title);

  // Call before writing a film. Throws Error, saying why, unless the disk can take that much.
  void require_room(std::uint64_t bytes);
  // Verifies all of `file`, which must lie in this folder, makes it durable and serves it.
  // Throws Error if it is not that film, whole.
  void install(TitleId title, const std::filesystem::path& file);
  void remove(TitleId title);

  // What the store has attached to a film lies beside it (ID.attached), and goes with it. Both
  // throw std::runtime_error.
  void keep_attachments(TitleId title, std::string_view bytes);
  std::string attachments(TitleId title) const;

  std::filesystem::path whole_path(TitleId title) const;
  std::filesystem::path partial_path(TitleId title) const;
  std::filesystem::path path_of_copy(TitleId title) const;  // whichever of them there is
  // A new name in this folder. The next process to scan it deletes any such file.
  std::filesystem::path scratch_path();

 private:
  using IndexRef = std::shared_ptr<const AssetIndex>;

  struct Whole {
    IndexRef index;
    double peak_kbps = 0;
  };

  void prepare();
  std::filesystem::path attached_path(TitleId title) const;
  std::optional<ServerId> other_owner() const;
  std::string lack_of_room(std::uint64_t bytes) const;
  void take_up(TitleId title);
  void examine(TitleId title, const IndexRef& index, File::Mode mode,
               const std::function<void(const File&)>& check);
  void withdraw(TitleId title, const IndexRef& suspect, std::string_view reason, bool damaged);
  bool set_aside(TitleId title) const;
  void set(TitleId title, IndexRef index);

  std::filesystem::path folder_;
  std::optional<ServerId> owner_;
  std::atomic<bool> had_folder_ = false;
  std::string scratch_prefix_;     // tells this process's uploads from those that others left
  std::recursive_mutex renaming_;  // held across disk access, so `holds` must never wait for it
  std::set<TitleId> misnamed_;     // damaged, on a disk that will not rename them
  mutable std::mutex mutex_;       // guards the next three
  std::map<TitleId, Whole> whole_;
  std::string trouble_;
  std::uint64_t free_bytes_ = 0;
  Census census_;
  std::atomic<std::uint64_t> bytes_refused_ = 0;  // since the last film was installed
  std::atomic<std::uint64_t> withdrawn_ = 0;
  std::atomic<std::uint64_t> scratch_files_ = 0;
};

// A title's id as it appears in file names and addresses: sixteen hexadecimal digits.
std::string to_hex(TitleId title);
std::optional<TitleId> title_from_hex(std::string_view text);

}  // namespace kvod::media
