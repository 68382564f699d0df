#include "protocol/auth/keys.h"

#include <fcntl.h>
#include <sodium.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <fstream>
#include <regex>
#include <sstream>

#include "base/core/error.h"
#include "protocol/auth/primitives.h"

namespace kvod::auth {
namespace {

constexpr std::size_t kMaxFileBytes = 4096;

// At the start of a line, or after a byte-order mark: an old key may be kept in a comment.
std::regex line_of(std::string_view name, std::string_view value) {
  return std::regex(fmt::format(R"re((?:^|\n)(?:\xEF\xBB\xBF)?[ \t]*{}\s*=\s*{})re", name, value));
}

Key read_key(const std::string& text, std::string_view name, const std::filesystem::path& file) {
  std::smatch match;
  if (!std::regex_search(text, match, line_of(name, R"re("([0-9a-fA-F]{64})")re"))) {
    throw Error("{} has no line {} = \"<64 hexadecimal digits>\"", file.string(), name);
  }
  Key key;
  const std::string digits = match[1];
  sodium_hex2bin(key.data(), key.size(), digits.data(), digits.size(), nullptr, nullptr, nullptr);
  return key;
}

KeyRing read_ring(const std::string& text, const std::string& name,
                  const std::filesystem::path& file) {
  KeyRing ring{read_key(text, name, file)};
  const std::string previous = "previous_" + name;
  if (std::regex_search(text, line_of(previous, ""))) {
    ring.previous = read_key(text, previous, file);
  }
  return ring;
}

std::string lines_of(const KeyRing& ring, std::string_view name) {
  std::string text = fmt::format("{} = \"{}\"\n", name, to_hex(ring.current));
  if (ring.previous) text += fmt::format("previous_{} = \"{}\"\n", name, to_hex(*ring.previous));
  return text;
}

Key random_key() {
  start_sodium();
  Key key;
  randombytes_buf(key.data(), key.size());
  return key;
}

std::string password_of(const Key& derived) { return to_hex(ByteView(derived).first(16)); }

}  // namespace

Keys Keys::generate() { return {{random_key()}, {random_key()}}; }

Keys Keys::from_seed(std::uint64_t seed) {
  return {Keys{}.derive(fmt::format("billing {}", seed)),
          Keys{}.derive(fmt::format("cluster {}", seed))};
}

Keys Keys::load(const std::filesystem::path& file) {
  std::ifstream in(file, std::ios::binary);
  if (!in) throw Error("cannot read the keys in {}: {}", file.string(), std::strerror(errno));
  std::string text(kMaxFileBytes, '\0');
  text.resize(in.read(text.data(), kMaxFileBytes).gcount());
  return {read_ring(text, "billing", file), read_ring(text, "cluster", file)};
}

void Keys::save(const std::filesystem::path& file) const {
  const std::string text = to_text();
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

std::string Keys::to_text(const std::string& earlier) const {
  const std::regex key_line = line_of("(previous_)?(billing|cluster)", "");
  std::string text = lines_of(billing, "billing") + lines_of(cluster, "cluster");
  std::istringstream lines(earlier);
  for (std::string line; std::getline(lines, line);) {
    if (!std::regex_search(line, key_line)) text += line + '\n';
  }
  return text;
}

KeyRing Keys::derive(std::string_view purpose) const {
  start_sodium();
  const auto from = [&](const Key& key) { return keyed_hash<sizeof(Key)>(key, bytes_of(purpose)); };
  return {from(cluster.current),
          cluster.previous ? std::optional(from(*cluster.previous)) : std::nullopt};
}

void rotate(KeyRing& ring) { ring = {random_key(), ring.current}; }

std::string admin_password(const Keys& keys) {
  return password_of(keys.derive("password admin").current);
}

std::string fingerprint(const Keys& keys) {
  return password_of(keys.derive("fingerprint").current);
}

bool is_admin(const Keys& keys, std::string_view authorization_header) {
  return std::ranges::any_of(keys.derive("password admin").all(), [&](const Key& key) {
    return secrets_equal(bytes_of(authorization_header), bytes_of("Bearer " + password_of(key)));
  });
}

void LinkSigner::sign(Bytes& datagram) const {
  const Macs macs = macs_of(keys_, datagram);
  datagram.insert(datagram.end(), macs.begin(), macs.end());
  datagram.push_back(macs.size() / kMacBytes);
}

std::optional<ByteView> LinkSigner::verify(ByteView datagram) const {
  if (datagram.empty()) return std::nullopt;
  const std::size_t mac_bytes = datagram.back() * kMacBytes;
  if (datagram.size() <= mac_bytes) return std::nullopt;
  const ByteView body = datagram.first(datagram.size() - 1 - mac_bytes);
  if (!any_mac_holds(keys_, body, datagram.subspan(body.size(), mac_bytes))) return std::nullopt;
  return body;
}

}  // namespace kvod::auth
