#include "service/store/backup/archive.h"

#include <unistd.h>

#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <fstream>

#include "base/core/error.h"
#include "base/os/durable.h"
#include "base/os/write_error.h"
#include "service/store/etcd/requests.h"

namespace kvod::store {
namespace {

namespace fs = std::filesystem;
using Length = boost::endian::little_uint32_t;

constexpr std::string_view kMagic = "KVODBAK";
constexpr char kVersion = 1;  // of the layout; each value has its own

void begin(crypto_generichash_state& digest) {
  crypto_generichash_init(&digest, nullptr, 0, crypto_generichash_BYTES);
}

void absorb(crypto_generichash_state& digest, std::string_view bytes) {
  crypto_generichash_update(&digest, reinterpret_cast<const unsigned char*>(bytes.data()),
                            bytes.size());
}

std::string conclude(crypto_generichash_state& digest) {
  std::string bytes(crypto_generichash_BYTES, '\0');
  crypto_generichash_final(&digest, reinterpret_cast<unsigned char*>(bytes.data()), bytes.size());
  return bytes;
}

// A rename would replace the link itself. What it leads to need not exist yet.
fs::path writable_target(fs::path path) {
  if (!may_become_an_archive(path)) {
    throw Error("{} exists and is not a kvod backup: name a new file", path.string());
  }
  while (fs::is_symlink(path)) path = path.parent_path() / fs::read_symlink(path);
  return path;
}

class Reader {
 public:
  explicit Reader(const fs::path& path) : path_(path), file_(path, std::ios::binary) {
    if (!file_) throw Error("cannot read {}: {}", path.string(), std::strerror(errno));
    begin(digest_);
    if (fs::file_size(path) <= kMagic.size() || read(kMagic.size()) != kMagic) {
      throw Error("{} is not a kvod backup", path.string());
    }
    if (const char version = read(1)[0]; version != kVersion) {
      throw Error("{} has format version {}, and this program reads version {}", path.string(),
                  int{version}, int{kVersion});
    }
  }

  std::string read_field() {
    Length length;
    std::memcpy(length.data(), read(sizeof length).data(), sizeof length);
    if (length > kMaxValueBytes) damaged("an entry has an impossible length");
    return read(length);
  }

  std::string read_end() {
    std::string digest = conclude(digest_);
    begin(digest_);
    if (read(digest.size()) != digest) damaged("its checksum is wrong");
    if (file_.peek() != EOF) damaged("it goes on past its end");
    return digest;
  }

 private:
  std::string read(std::size_t size) {
    std::string bytes(size, '\0');
    if (!file_.read(bytes.data(), std::ssize(bytes))) damaged("it is cut short");
    absorb(digest_, bytes);
    return bytes;
  }

  [[noreturn]] void damaged(std::string_view how) const {
    throw Error("{} is damaged: {}", path_.string(), how);
  }

  fs::path path_;
  std::ifstream file_;
  crypto_generichash_state digest_{};
};

}  // namespace

// `kvod backup cluster.toml` is an easy slip, and the rename would replace even a device.
bool may_become_an_archive(const fs::path& path) {
  if (!fs::exists(path)) return true;
  if (!fs::is_regular_file(path)) return false;
  std::string start(kMagic.size(), '\0');
  std::ifstream(path, std::ios::binary).read(start.data(), std::ssize(start));
  return start == kMagic || fs::is_empty(path);
}

ArchiveWriter::ArchiveWriter(fs::path path)
    : path_(writable_target(std::move(path))),
      draft_(path_.string() + ".XXXXXX"),
      file_(nullptr, std::fclose) {
  const int descriptor = mkstemp(draft_.data());
  check(descriptor >= 0);
  file_.reset(fdopen(descriptor, "w"));
  check(file_ != nullptr);
  begin(digest_);
  write(std::string(kMagic) + kVersion);
}

ArchiveWriter::~ArchiveWriter() { unlink(draft_.c_str()); }

void ArchiveWriter::add(std::string_view key, std::string_view value) {
  if (value.size() > kMaxValueBytes) throw Error("{} is too large to be restored", key);
  write_field(key);
  write_field(value);
}

void ArchiveWriter::finish() {
  write_field("");
  const std::string digest = conclude(digest_);
  check(std::fwrite(digest.data(), digest.size(), 1, file_.get()) == 1);
  check(std::fflush(file_.get()) == 0);
  os::move_durably(draft_, path_);
}

void ArchiveWriter::write(std::string_view bytes) {
  check(std::fwrite(bytes.data(), 1, bytes.size(), file_.get()) == bytes.size());
  absorb(digest_, bytes);
}

void ArchiveWriter::write_field(std::string_view field) {
  const Length length(field.size());
  write({reinterpret_cast<const char*>(length.data()), sizeof length});
  write(field);
}

void ArchiveWriter::check(bool succeeded) const {
  if (!succeeded) os::cannot_write(path_.string());
}

std::string read_archive(const fs::path& path,
                         const std::function<void(const std::string&, const std::string&)>& visit) {
  Reader reader(path);
  for (std::string key = reader.read_field(); !key.empty(); key = reader.read_field()) {
    visit(key, reader.read_field());
  }
  return reader.read_end();
}

}  // namespace kvod::store
