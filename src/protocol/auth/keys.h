#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/core/bytes.h"

namespace kvod::auth {

// A cluster's two secrets. Boxes hold neither.
struct Keys {
  Key billing{};  // shared with the billing system, which signs tokens with it
  Key cluster{};  // never leaves the cluster; every other key is derived from it

  static Keys generate();
  static Keys from_seed(std::uint64_t seed);  // guessable: for simulations and tests

  // Throws Error. `save` makes a file that only its owner can read, and never replaces one.
  static Keys load(const std::filesystem::path& file);
  void save(const std::filesystem::path& file) const;

  Key derive(std::string_view purpose) const;
  std::string password(std::string_view purpose) const;  // 32 hexadecimal digits

  bool operator==(const Keys&) const = default;
};

// Administration over HTTP carries "Authorization: Bearer <admin_password>".
std::string admin_password(const Keys& keys);
bool is_admin(const Keys& keys, std::string_view authorization_header);

// Proves that a datagram between nodes comes from the cluster. It hides nothing, and the link's
// own sequence numbers must deal with repeats.
class LinkSigner {
 public:
  static constexpr std::size_t kBytes = 16;

  explicit LinkSigner(const Keys& keys) : key_(keys.derive("link")) {}

  void sign(Bytes& datagram) const;                         // appends kBytes
  std::optional<ByteView> verify(ByteView datagram) const;  // the datagram without them

 private:
  Key key_;
};

}  // namespace kvod::auth
