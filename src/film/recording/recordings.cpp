#include "film/recording/recordings.h"

#include <sys/stat.h>

#include <ranges>

#include "base/core/error.h"
#include "base/os/durable.h"
#include "film/recording/mends.h"

namespace kvod::recording {
namespace {

namespace fs = std::filesystem;

constexpr const char* kExtension = ".recording";
// A recording stops this far short of a full disk, so that the server can still write its notes.
constexpr std::uint64_t kRoomLeft = 16 << 20;

// Zeros if there is no such file.
std::pair<std::uint64_t, std::uint64_t> file_at(const fs::path& path) {
  struct stat facts{};
  if (::stat(path.c_str(), &facts) != 0) return {};
  return {facts.st_dev, facts.st_ino};
}

class LogFile final : public Medium {
 public:
  explicit LogFile(const fs::path& path)
      : path_(path),
        writer_(path, media::File::Mode::kWrite),
        reader_(path, media::File::Mode::kRead),
        file_(file_at(path)) {
    os::sync_with_name(path);
  }

  std::uint64_t size() const override { return reader_.size(); }
  Bytes read(std::uint64_t offset, std::size_t bytes) const override {
    return reader_.read(offset, bytes);
  }
  // Syncing by name also notices a file that has been deleted, or whose disk has gone.
  void append(std::uint64_t offset, ByteView bytes) override {
    if (size() > offset) writer_.resize(offset);
    writer_.write(offset, bytes);
    os::sync(path_);
    if (file_at(path_) != file_) throw Error("{} has become another file", path_.string());
  }

 private:
  fs::path path_;
  media::File writer_;
  media::File reader_;
  std::pair<std::uint64_t, std::uint64_t> file_;
};

}  // namespace

std::string Recordings::answer(TitleId title, const std::string& request) {
  Request asked;
  if (!asked.ParseFromString(request)) throw Error("the request is malformed");
  const bool only_reads = asked.kind() == Request::LOOK || asked.kind() == Request::FETCH ||
                          asked.kind() == Request::RECALL || asked.kind() == Request::NTH_MEND;
  if (asked.has_chunk() || asked.kind() == Request::ROLL_CALL || asked.kind() == Request::UNSEAT) {
    assets_.require_room(kRoomLeft);
  }
  const std::shared_ptr<ChunkLog> log = only_reads ? find(title) : open(title);
  Reply reply = log ? log->answer(asked) : Reply();
  if (log && asked.has_bid()) {
    const std::scoped_lock lock(mutex_);
    bids_[title].answer(asked, std::chrono::steady_clock::now(), reply);
  }
  return reply.SerializeAsString();
}

std::shared_ptr<ChunkLog> Recordings::find(TitleId title) const {
  const std::scoped_lock lock(mutex_);
  const auto found = logs_.find(title);
  return found == logs_.end() ? nullptr : found->second;
}

std::shared_ptr<ChunkLog> Recordings::open(TitleId title) {
  if (std::shared_ptr<ChunkLog> log = find(title)) return log;
  const std::scoped_lock opening(opening_);
  if (std::shared_ptr<ChunkLog> log = find(title)) return log;
  if (!fs::exists(path_of(title))) assets_.require_room(kRoomLeft);
  auto log = std::make_shared<ChunkLog>(std::make_unique<LogFile>(path_of(title)));
  files_[title] = file_at(path_of(title));
  const auto seated = last_seated_in_.find(title);
  if (seated != last_seated_in_.end() && seated->second != files_[title]) log->unseat();
  const std::scoped_lock lock(mutex_);
  return logs_[title] = std::move(log);
}

std::vector<TitleId> Recordings::list() const {
  const std::scoped_lock lock(mutex_);
  const auto titles = std::views::keys(logs_);
  return {titles.begin(), titles.end()};
}

void Recordings::scan() {
  for (const TitleId title : list()) follow_path(title);
  for (const fs::path& file : assets_.files()) {
    const std::optional<TitleId> title = media::title_from_hex(file.stem().string());
    if (title && file.extension() == kExtension) open(*title);
  }
}

void Recordings::follow_path(TitleId title) {
  std::unique_lock opening(opening_);
  const std::shared_ptr<ChunkLog> former = find(title);
  if (!former || file_at(path_of(title)) == files_[title]) return;
  if (former->is_seated()) last_seated_in_[title] = files_[title];
  forget(title);
  opening.unlock();
  // A file that a mount has hidden can be read until it is closed, and may have the only copies.
  const BlockSet hidden = former->chosen();
  for (BlockIndex block = 0; block < hidden.hull().until; ++block) {
    std::optional<Chunk> chunk = open(title)->has(block) ? std::nullopt : former->read(block);
    if (!chunk) continue;
    Request lesson;
    lesson.set_kind(Request::TEACH);
    lesson.set_block(block);
    *lesson.mutable_chunk() = *std::move(chunk);
    answer(title, lesson.SerializeAsString());
  }
  MendCopier copier;
  while (copier.hear(former->answer(copier.request()),
                     [&](const Request& mend) { answer(title, mend.SerializeAsString()); })) {
  }
}

void Recordings::remove(TitleId title) {
  const std::scoped_lock opening(opening_);
  fs::remove(path_of(title));
  last_seated_in_.erase(title);
  forget(title);
}

fs::path Recordings::path_of(TitleId title) const {
  return assets_.whole_path(title).replace_extension(kExtension);
}

void Recordings::forget(TitleId title) {
  const std::scoped_lock lock(mutex_);
  files_.erase(title);
  bids_.erase(title);
  logs_.erase(title);
  served_.erase(title);
}

void Recordings::set_served(TitleId title, bool served) {
  const std::scoped_lock lock(mutex_);
  if (served && logs_.contains(title)) {
    served_.insert(title);
  } else {
    served_.erase(title);
  }
}

bool Recordings::serves(TitleId title) const {
  const std::scoped_lock lock(mutex_);
  return served_.contains(title);
}

std::set<TitleId> Recordings::served() const {
  const std::scoped_lock lock(mutex_);
  return served_;
}

}  // namespace kvod::recording
