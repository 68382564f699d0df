#include "film/media/file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

#include "base/core/error.h"

namespace kvod::media {
namespace {

int flags_for(File::Mode mode) {
  if (mode == File::Mode::kWrite) return O_RDWR | O_CREAT;
  return mode == File::Mode::kReadUncached ? O_RDONLY | O_DIRECT : O_RDONLY;
}

}  // namespace

File::File(std::filesystem::path path, Mode mode)
    : path_(std::move(path)),
      descriptor_(::open(path_.c_str(), O_CLOEXEC | flags_for(mode), 0644)) {
  // A file system that lives in memory has no cache to pass by.
  if (descriptor_.get() < 0 && errno == EINVAL && mode == Mode::kReadUncached) {
    descriptor_ = os::Descriptor(::open(path_.c_str(), O_CLOEXEC | flags_for(Mode::kRead)));
  }
  check(descriptor_.get() >= 0, "open");
}

std::uint64_t File::size() const {
  struct stat status{};
  check(::fstat(descriptor_.get(), &status) == 0, "measure");
  return status.st_size;
}

void File::read(std::uint64_t offset, std::span<std::uint8_t> out) const {
  read_at_least(offset, out, out.size());
}

void File::read_sectors(std::uint64_t offset, std::span<std::uint8_t> out) const {
  const std::size_t lead = offset % kSectorBytes;
  ensure(reinterpret_cast<std::uintptr_t>(out.data()) % kSectorBytes == lead,
         "memory and file are aligned alike");
  const std::size_t sectors = (lead + out.size() + kSectorBytes - 1) / kSectorBytes;
  read_at_least(offset - lead, {out.data() - lead, sectors * kSectorBytes}, lead + out.size());
}

Bytes File::read(std::uint64_t offset, std::size_t bytes) const {
  Bytes out(bytes);
  read(offset, out);
  return out;
}

void File::write(std::uint64_t offset, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t put = ::pwrite(descriptor_.get(), bytes.data(), bytes.size(), offset);
    check(put > 0, "write");
    offset += put;
    bytes = bytes.subspan(put);
  }
}

void File::write_back(std::uint64_t offset, std::uint64_t bytes) {
  constexpr unsigned kAndWait =
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  check(::sync_file_range(descriptor_.get(), offset, bytes, kAndWait) == 0, "write");
  ::posix_fadvise(descriptor_.get(), offset, bytes, POSIX_FADV_DONTNEED);
}

void File::resize(std::uint64_t bytes) {
  check(::ftruncate(descriptor_.get(), bytes) == 0, "resize");
}

void File::read_at_least(std::uint64_t offset, std::span<std::uint8_t> out,
                         std::size_t bytes) const {
  for (std::size_t done = 0; done < bytes;) {
    const ssize_t got = ::pread(descriptor_.get(), &out[done], out.size() - done, offset + done);
    check(got >= 0, "read");
    if (got == 0) throw Error("{} is cut short", path_.string());
    done += got;
  }
}

void File::check(bool succeeded, const char* action) const {
  if (succeeded) return;
  const std::string cause = std::generic_category().message(errno);
  throw Error("cannot {} {}: {}", action, path_.string(), cause);
}

}  // namespace kvod::media
