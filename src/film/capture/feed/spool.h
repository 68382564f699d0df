#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <mutex>
#include <thread>

#include "film/capture/feed/reader.h"
#include "film/capture/order.pb.h"

namespace kvod::capture {

std::string this_boot();  // of the machine. Empty if it is unknown

// A copy on disk of what a recorder has heard for one order and not yet seen stored, so that a
// restart loses none of it. It writes on a thread of its own, so that a slow, full or broken disk
// costs only the copy. Each piece is a sealed file, named by the date of its last datagram.
class Spool {
 public:
  static constexpr std::uint64_t kMostBytes = 1 << 30;  // past this, the oldest pieces go

  // What makes agreed dates of the readings of this machine's clocks, as they are now.
  struct Clocks {
    Date::duration own_is_behind{};
    Date steady_began;
    std::string boot = this_boot();
  };

  // `from` is the programme's start.
  Spool(std::filesystem::path folder, const Key& key, Date from,
        std::uint64_t most_bytes = kMostBytes);

  // Reads what earlier runs left. A break in the feed ends each run, and stands for a lost piece.
  void recall(const std::function<void(FeedPacket)>& use, const Clocks& clocks) const;

  // All four are for any thread, and never wait for the disk.
  // A datagram is empty at a silence. It has a `steady` time if its date is by the machine's clock.
  void add(Date arrival, ByteView datagram, std::optional<Time> steady = {});
  void note_stored(Date until);
  std::string failure() const;  // empty if the last piece was written
  // Tells this spool from one on another disk. It is 0 until it is on the disk, with the first
  // piece.
  std::uint64_t label() const { return label_; }

 private:
  using Name = std::int64_t;

  std::filesystem::path path_of(Name piece) const;
  std::optional<SpoolPiece> read(Name piece) const;
  void keep(const std::stop_token& stop);
  void write(SpoolPiece piece);
  void write_label();
  void trim(Date stored_until);
  void sync();

  const std::filesystem::path folder_;
  const Key key_;
  const std::uint64_t most_bytes_;
  const std::map<Name, std::uint64_t> inherited_;  // the size of each
  std::map<Name, std::uint64_t> on_disk_;          // like the next three, only for the thread
  std::uint64_t bytes_ = 0;
  Name last_written_ = 0;  // or 0 if the next piece does not follow it
  Name last_synced_ = 0;
  std::atomic<std::uint64_t> label_;
  mutable std::mutex mutex_;  // guards the next four
  SpoolPiece unwritten_;
  std::size_t unwritten_bytes_ = 0;
  Date stored_until_;
  std::string failure_;
  std::jthread thread_;  // last, so that it ends first
};

// Where an order's spool is, in a recorder's folder.
std::filesystem::path spool_of(const std::filesystem::path& folder, std::uint64_t order);

// Erases each spool in a recorder's folder that is of no more use. `idle` is since it last changed.
void erase_spools(const std::filesystem::path& folder,
                  const std::function<bool(std::uint64_t order, Duration idle)>& is_useless);

}  // namespace kvod::capture
