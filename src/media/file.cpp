#include "media/file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

#include "core/error.h"

namespace kvod::media {

File::File(std::filesystem::path path, Mode mode)
    : path_(std::move(path)),
      descriptor_(::open(path_.c_str(),
                         O_CLOEXEC | (mode == Mode::kRead ? O_RDONLY : O_RDWR | O_CREAT), 0644)) {
  check(descriptor_ >= 0, "open");
}

File::~File() { ::close(descriptor_); }

std::uint64_t File::size() const {
  struct stat status{};
  check(::fstat(descriptor_, &status) == 0, "measure");
  return status.st_size;
}

void File::read(std::uint64_t offset, std::span<std::uint8_t> out) const {
  while (!out.empty()) {
    const ssize_t got = ::pread(descriptor_, out.data(), out.size(), offset);
    check(got >= 0, "read");
    if (got == 0) throw Error("{} is cut short", path_.string());
    offset += got;
    out = out.subspan(got);
  }
}

Bytes File::read(std::uint64_t offset, std::size_t bytes) const {
  Bytes out(bytes);
  read(offset, out);
  return out;
}

void File::write(std::uint64_t offset, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t put = ::pwrite(descriptor_, bytes.data(), bytes.size(), offset);
    check(put > 0, "write");
    offset += put;
    bytes = bytes.subspan(put);
  }
}

void File::resize(std::uint64_t bytes) { check(::ftruncate(descriptor_, bytes) == 0, "resize"); }

void File::sync() { check(::fsync(descriptor_) == 0, "sync"); }

void File::check(bool succeeded, const char* action) const {
  if (succeeded) return;
  const std::string cause = std::generic_category().message(errno);
  throw Error("cannot {} {}: {}", action, path_.string(), cause);
}

void move_durably(const std::filesystem::path& from, const std::filesystem::path& to) {
  File(from, File::Mode::kRead).sync();
  std::filesystem::rename(from, to);
  File(to.parent_path(), File::Mode::kRead).sync();
}

}  // namespace kvod::media
