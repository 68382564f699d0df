#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/core/key_ring.h"

namespace kvod::auth {

// A cluster's two secrets. Boxes hold neither.
struct Keys {
  KeyRing billing;  // shared with the billing system, which signs tokens with it
  KeyRing cluster;  // never leaves the cluster; every other key is derived from it

  static Keys generate();
  static Keys from_seed(std::uint64_t seed);  // guessable: for simulations and tests

  // Throws Error. `save` makes a file that only its owner can read, and never replaces one.
  static Keys load(const std::filesystem::path& file);
  void save(const std::filesystem::path& file) const;
  // The keys as a file holds them, followed by whatever else an `earlier` file said.
  std::string to_text(const std::string& earlier = "") const;

  KeyRing derive(std::string_view purpose) const;

  bool operator==(const Keys&) const = default;
};

// Draws a new key, and keeps the present one as the previous.
void rotate(KeyRing& ring);

// For the TLS of the administration and film ports, which alone can change anything.
inline KeyRing admin_secret(const Keys& keys) { return keys.derive("admin"); }
// A person may look, by "Authorization: Bearer <admin_password>". No kvod program sends it.
std::string admin_password(const Keys& keys);
bool is_admin(const Keys& keys, std::string_view authorization_header);
// Tells one current cluster key from another, and opens nothing.
std::string fingerprint(const Keys& keys);

// Proves that a datagram between nodes comes from the cluster. It hides nothing, and the link's
// own sequence numbers must deal with repeats.
class LinkSigner {
 public:
  static constexpr std::size_t kBytes = 17;  // and 16 more while there is a previous key

  explicit LinkSigner(const Keys& keys) : keys_(keys.derive("link")) {}

  void sign(Bytes& datagram) const;  // appends a MAC for each key, and their number
  std::optional<ByteView> verify(ByteView datagram) const;  // the datagram without them

 private:
  KeyRing keys_;
};

}  // namespace kvod::auth
