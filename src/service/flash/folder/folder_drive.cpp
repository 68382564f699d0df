#include "service/flash/folder/folder_drive.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "film/media/seal.h"
#include "service/flash/folder/track_folder.h"

namespace kvod::flash {
namespace {

// Why the work failed, if it did.
template <typename Work>
std::string trouble_with(const Work& work) {
  try {
    work();
    return "";
  } catch (const std::runtime_error& error) {
    return error.what();
  }
}

}  // namespace

struct FolderDrive::Workers {
  TrackFolder folder;
  Bytes plaintext;
  media::ReadPool readers;
  boost::asio::thread_pool writer{1};
};

FolderDrive::FolderDrive(std::filesystem::path folder, double stream_bytes,
                         const media::GeneratedCatalog& generated, media::DiskShelf::Post post)
    : post_(std::move(post)), workers_(new Workers{{std::move(folder), stream_bytes, generated}}) {}

FolderDrive::~FolderDrive() = default;

template <typename Done, typename... Results>
void FolderDrive::answer(const Done& done, const Results&... results) {
  post_([=, alive = std::weak_ptr(alive_)](Time now) {
    if (!alive.expired()) done(now, results...);
  });
}

bool FolderDrive::holds(TitleId title) const {
  return workers_->folder.holds({title, Track::kPlay});
}

void FolderDrive::read(wire::BlockName name, std::function<void(Time, wire::BlockRef)> done) {
  const auto read = [=, this, &folder = workers_->folder] { answer(done, folder.read(name)); };
  if (!workers_->readers.submit(name.title, read)) answer(done, nullptr);
}

void FolderDrive::survey(std::function<void(Time, Survey)> done) {
  post(workers_->writer, [=, this, &folder = workers_->folder] {
    Survey survey;
    survey.trouble = trouble_with([&] { survey = folder.survey(); });
    answer(done, survey);
  });
}

// What is damaged on its way is soon gone from the synch buffer, but on flash it would stay.
void FolderDrive::write(wire::BlockRef block, const Key& key,
                        std::function<void(Time, bool, std::string)> done) {
  post(workers_->writer, [=, this, &workers = *workers_] {
    if (!media::unseal(key, *block, workers.plaintext)) return answer(done, false, std::string());
    const std::string trouble = trouble_with([&] { workers.folder.write(*block); });
    answer(done, trouble.empty(), trouble);
  });
}

void FolderDrive::finish(TrackId id, BlockIndex blocks,
                         std::function<void(Time, ByteCount, std::string)> done) {
  post(workers_->writer, [=, this, &folder = workers_->folder] {
    ByteCount size;
    const std::string trouble = trouble_with([&] { size = folder.finish(id, blocks); });
    answer(done, size, trouble);
  });
}

void FolderDrive::erase(TrackId id) {
  post(workers_->writer, [id, &folder = workers_->folder] { folder.erase(id); });
}

void FolderDrive::record(const Wear& wear) {
  post(workers_->writer, [wear, &folder = workers_->folder] {
    const std::string trouble = trouble_with([&] { folder.record(wear); });
    if (!trouble.empty()) spdlog::warn("flash: {}", trouble);
  });
}

}  // namespace kvod::flash
