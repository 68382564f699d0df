#include "protocol/auth/keys.h"

#include <fcntl.h>
#include <sodium.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <fstream>
#include <regex>

#include "base/core/error.h"
#include "protocol/auth/primitives.h"

namespace kvod::auth {
namespace {

constexpr std::size_t kMaxFileBytes = 4096;

Key read_key(const std::string& text, std::string_view name, const std::filesystem::path& file) {
  // At the start of a line, or after a byte-order mark: an old key may be kept in a comment.
  const std::regex line(
      fmt::format(R"re((?:^|\n)(?:\xEF\xBB\xBF)?[ \t]*{}\s*=\s*"([0-9a-fA-F]{{64}})")re", name));
  std::smatch match;
  if (!std::regex_search(text, match, line)) {
    throw Error("{} has no line {} = \"<64 hexadecimal digits>\"", file.string(), name);
  }
  Key key;
  const std::string digits = match[1];
  sodium_hex2bin(key.data(), key.size(), digits.data(), digits.size(), nullptr, nullptr, nullptr);
  return key;
}

}  // namespace

Keys Keys::generate() {
  start_sodium();
  Keys keys;
  randombytes_buf(keys.billing.data(), keys.billing.size());
  randombytes_buf(keys.cluster.data(), keys.cluster.size());
  return keys;
}

Keys Keys::from_seed(std::uint64_t seed) {
  return {Keys{}.derive(fmt::format("billing {}", seed)),
          Keys{}.derive(fmt::format("cluster {}", seed))};
}

Keys Keys::load(const std::filesystem::path& file) {
  std::ifstream in(file, std::ios::binary);
  if (!in) throw Error("cannot read the keys in {}: {}", file.string(), std::strerror(errno));
  std::string text(kMaxFileBytes, '\0');
  text.resize(in.read(text.data(), kMaxFileBytes).gcount());
  return {read_key(text, "billing", file), read_key(text, "cluster", file)};
}

void Keys::save(const std::filesystem::path& file) const {
  const std::string text =
      fmt::format("billing = \"{}\"\ncluster = \"{}\"\n", to_hex(billing), to_hex(cluster));
  const int fd = ::open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC | O_SYNC, 0600);
  if (fd < 0) throw Error("cannot create {}: {}", file.string(), std::strerror(errno));
  const bool written = ::write(fd, text.data(), text.size()) == std::ssize(text);
  const int cause = errno;
  ::close(fd);
  if (!written) {
    std::filesystem::remove(file);
    throw Error("cannot write {}: {}", file.string(), std::strerror(cause));
  }
}

Key Keys::derive(std::string_view purpose) const {
  start_sodium();
  return keyed_hash<sizeof(Key)>(cluster, bytes_of(purpose));
}

std::string Keys::password(std::string_view purpose) const {
  const Key key = derive(fmt::format("password {}", purpose));
  return to_hex(ByteView(key).first(16));
}

std::string admin_password(const Keys& keys) { return keys.password("admin"); }

bool is_admin(const Keys& keys, std::string_view authorization_header) {
  return secrets_equal(bytes_of(authorization_header), bytes_of("Bearer " + admin_password(keys)));
}

void LinkSigner::sign(Bytes& datagram) const {
  const auto mac = keyed_hash<kBytes>(key_, datagram);
  datagram.insert(datagram.end(), mac.begin(), mac.end());
}

std::optional<ByteView> LinkSigner::verify(ByteView datagram) const {
  if (datagram.size() < kBytes) return std::nullopt;
  const ByteView body = datagram.first(datagram.size() - kBytes);
  if (!secrets_equal(keyed_hash<kBytes>(key_, body), datagram.last(kBytes))) return std::nullopt;
  return body;
}

}  // namespace kvod::auth
