#include "film/capture/feed/spool.h"

#include <charconv>
#include <condition_variable>
#include <fstream>

#include "base/os/durable.h"
#include "base/os/entropy.h"
#include "film/capture/feed/sealing.h"
#include "film/media/asset_folder.h"
#include "film/media/file.h"
#include "protocol/auth/primitives.h"

namespace kvod::capture {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::string_view kExtension = ".feed";
constexpr std::string_view kLabelExtension = ".label";  // of an empty file, named by the label
constexpr auto kBetweenPieces = 100ms;                  // which is what a kill loses
// The next block's first picture may need a key frame from so long before it.
constexpr auto kLeadIn = 10s;
// A recorder that keeps up erases its pieces before the system has written them out. One that is
// further behind syncs them, so that they outlast a power cut.
constexpr auto kWorthSyncing = 3s;
constexpr std::size_t kMostUnwritten = 64 << 20;  // in memory, while the disk hangs
constexpr std::uint64_t kLeftFree = 256 << 20;    // for the nodes that share the disk

Date date_of(std::int64_t ms) { return Date(std::chrono::milliseconds(ms)); }

// Empty if the folder cannot be read.
std::vector<fs::path> files_in(const fs::path& folder) {
  std::vector<fs::path> files;
  std::error_code error;
  for (fs::directory_iterator each(folder, error), end; each != end; each.increment(error)) {
    files.push_back(each->path());
  }
  return files;
}

std::map<std::int64_t, std::uint64_t> pieces_in(const fs::path& folder) {
  std::map<std::int64_t, std::uint64_t> pieces;
  for (const fs::path& file : files_in(folder)) {
    const std::string text = file.filename();
    std::int64_t name = 0;
    std::from_chars(text.data(), text.data() + text.size(), name);
    std::error_code error;
    const std::uint64_t bytes = fs::file_size(file, error);
    if (!error && std::to_string(name) == text) pieces[name] = bytes;
  }
  return pieces;
}

fs::path path_of_label(const fs::path& folder, std::uint64_t label) {
  return folder / media::to_hex(TitleId{label}).append(kLabelExtension);
}

std::uint64_t label_in(const fs::path& folder) {
  for (const fs::path& file : files_in(folder)) {
    const std::optional<TitleId> label = media::title_from_hex(file.stem().string());
    if (label && file.extension() == kLabelExtension) return raw(*label);
  }
  return 0;
}

// The machine's own clock may have been set since, so it is the last resort.
Date arrival_of(const SpoolPiece::Datagram& datagram, const SpoolPiece& piece,
                const Spool::Clocks& clocks) {
  const Date noted = date_of(datagram.arrival_ms());
  if (!datagram.has_steady_ms()) return noted;
  if (piece.boot().empty() || piece.boot() != clocks.boot) return noted + clocks.own_is_behind;
  return clocks.steady_began + std::chrono::milliseconds(datagram.steady_ms());
}

}  // namespace

std::string this_boot() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

Spool::Spool(fs::path folder, const Key& key, Date from, std::uint64_t most_bytes)
    : folder_(std::move(folder)),
      key_(key),
      most_bytes_(most_bytes),
      inherited_(pieces_in(folder_)),
      on_disk_(inherited_),
      label_(label_in(folder_)),
      stored_until_(from),
      thread_(std::bind_front(&Spool::keep, this)) {}

void Spool::recall(const std::function<void(FeedPacket)>& use, const Clocks& clocks) const {
  for (auto next = inherited_.begin(); next != inherited_.end();) {
    Name name = (next++)->first;
    std::optional<SpoolPiece> piece = read(name);  // empty at the run's end
    int place = 0;
    ByteView unread;
    Date arrival = piece ? arrival_of(piece->datagrams(0), *piece, clocks) : Date();
    const auto give = [&](std::span<std::uint8_t> out) -> std::size_t {
      if (unread.empty() && piece && place == piece->datagrams_size()) {
        piece = next == inherited_.end() ? std::nullopt : read(next->first);
        if (piece && piece->follows() != name) piece.reset();
        if (piece) name = (next++)->first;
        place = 0;
      }
      if (unread.empty() && piece) {
        const SpoolPiece::Datagram& datagram = piece->datagrams(place++);
        arrival = arrival_of(datagram, *piece, clocks);
        unread = auth::bytes_of(datagram.bytes());
      }
      return give_from(unread, out);
    };
    FeedReader reader(give, [&] { return arrival; });
    for (bool is_over = false; !is_over;) {
      FeedPacket packet = reader.next();
      is_over = !piece && !packet.coded;
      use(std::move(packet));
    }
  }
}

void Spool::add(Date arrival, ByteView datagram, std::optional<Time> steady) {
  const std::scoped_lock lock(mutex_);
  unwritten_bytes_ += sizeof(SpoolPiece::Datagram) + datagram.size();
  if (unwritten_bytes_ > kMostUnwritten) {
    failure_ = "the disk is too slow";
    return;
  }
  SpoolPiece::Datagram& added = *unwritten_.add_datagrams();
  added.set_arrival_ms(arrival.time_since_epoch().count());
  if (steady) added.set_steady_ms(steady->time_since_epoch() / 1ms);
  added.mutable_bytes()->assign(datagram.begin(), datagram.end());
}

void Spool::note_stored(Date until) {
  const std::scoped_lock lock(mutex_);
  stored_until_ = until;
}

std::string Spool::failure() const {
  const std::scoped_lock lock(mutex_);
  return failure_;
}

fs::path Spool::path_of(Name piece) const { return folder_ / std::to_string(piece); }

// Empty if it is torn or damaged, or has been erased since.
std::optional<SpoolPiece> Spool::read(Name piece) const try {
  const media::File file(path_of(piece), media::File::Mode::kRead);
  if (file.size() > kSealBytes + kMostUnwritten) return std::nullopt;
  const std::optional<Bytes> plain = unseal(key_, file.read(0, file.size()));
  SpoolPiece parsed;
  if (!plain || !parsed.ParseFromArray(plain->data(), static_cast<int>(plain->size())) ||
      parsed.datagrams().empty()) {
    return std::nullopt;
  }
  return parsed;
} catch (const Error&) {
  return std::nullopt;
}

void Spool::keep(const std::stop_token& stop) {
  for (const auto& [name, bytes] : on_disk_) bytes_ += bytes;
  Date overflowed_until;
  for (bool is_last = false; !is_last;) {
    std::unique_lock lock(mutex_);
    std::condition_variable_any().wait_for(lock, stop, kBetweenPieces, [] { return false; });
    is_last = stop.stop_requested();
    SpoolPiece piece = std::exchange(unwritten_, {});
    const bool is_cut_short = std::exchange(unwritten_bytes_, 0) > kMostUnwritten;
    const Date stored_until = stored_until_;
    lock.unlock();
    if (piece.datagrams().empty()) continue;
    if (bytes_ > most_bytes_) overflowed_until = date_of(on_disk_.begin()->first);
    std::string failure = overflowed_until > stored_until ? "its spool is full" : "";
    try {
      trim(stored_until);
      write(std::move(piece));
      if (label_ == 0) write_label();
      if (date_of(last_written_) > stored_until + kWorthSyncing) sync();
    } catch (const std::runtime_error& error) {
      failure = error.what();
    }
    if (is_cut_short) last_written_ = 0;
    lock.lock();
    failure_ = failure;
  }
}

void Spool::write(SpoolPiece piece) {
  piece.set_follows(std::exchange(last_written_, 0));
  if (piece.datagrams(0).has_steady_ms()) piece.set_boot(this_boot());
  Name name = piece.datagrams().rbegin()->arrival_ms();
  if (!on_disk_.empty()) name = std::max(name, on_disk_.rbegin()->first + 1);
  if (!exists(folder_)) os::make_folders_durably(folder_);
  if (space(folder_).available < kLeftFree) throw Error("{} is nearly full", folder_.string());
  const Bytes sealed = seal(key_, auth::bytes_of(piece.SerializeAsString()));
  media::File file(path_of(name), media::File::Mode::kWrite);
  on_disk_[name] = sealed.size();
  bytes_ += sealed.size();
  file.write(0, sealed);
  last_written_ = name;
}

void Spool::write_label() {
  const std::uint64_t found = label_in(folder_);  // if the last try failed only to sync it
  const std::uint64_t label = found != 0 ? found : os::fresh_seed() | 1;
  const media::File file(path_of_label(folder_, label), media::File::Mode::kWrite);
  os::sync_with_name(path_of_label(folder_, label));
  label_ = label;
}

void Spool::trim(Date stored_until) {
  while (!on_disk_.empty()) {
    const auto [name, bytes] = *on_disk_.begin();
    if (bytes_ <= most_bytes_ && date_of(name) >= stored_until - kLeadIn) return;
    remove(path_of(name));
    bytes_ -= bytes;
    on_disk_.erase(name);
  }
}

void Spool::sync() {
  const Name before = std::exchange(last_synced_, last_written_);
  for (auto each = on_disk_.upper_bound(before); each != on_disk_.end(); ++each) {
    os::sync(path_of(each->first));
  }
  os::sync(folder_);
}

fs::path spool_of(const fs::path& folder, std::uint64_t order) {
  return folder / media::to_hex(TitleId{order}).append(kExtension);
}

void erase_spools(const fs::path& folder,
                  const std::function<bool(std::uint64_t order, Duration idle)>& is_useless) {
  for (const fs::path& spool : files_in(folder)) {
    const std::optional<TitleId> order = media::title_from_hex(spool.stem().string());
    std::error_code error;  // what cannot be erased now is tried again
    const fs::file_time_type changed = last_write_time(spool, error);
    if (error || !order || spool.extension() != kExtension || !is_directory(spool, error) ||
        !is_useless(raw(*order), fs::file_time_type::clock::now() - changed)) {
      continue;
    }
    for (const auto& [name, bytes] : pieces_in(spool)) remove(spool / std::to_string(name), error);
    remove(path_of_label(spool, label_in(spool)), error);
    remove(spool, error);
  }
}

}  // namespace kvod::capture
