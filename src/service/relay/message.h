#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/core/address.h"
#include "base/core/bytes.h"

// What overlays and relays say to each other. Each message begins with a header of the same size,
// so that no answer is larger than what drew it.
namespace kvod::relay {

inline constexpr std::size_t kHeaderBytes = 24;
inline constexpr std::size_t kMaxChanges = 200;  // they fit one datagram

// Shows that its bearer can receive at the host that it sends from.
enum class Cookie : std::uint64_t {};

struct Change {
  Address group;
  bool joined = false;

  bool operator==(const Change&) const = default;
};

// Overlay to relay: the next changes to its memberships, or with none a sign of life.
struct Report {
  Cookie cookie{};
  std::uint64_t session = 0;
  std::uint32_t sequence = 0;  // counts the session's reports that had changes, this one included
  std::vector<Change> changes;
  bool unanswered = false;  // its last few reports were, so it does not hear the relay
};

struct Receipt {
  Cookie cookie{};
  std::uint64_t session = 0;
  std::uint32_t sequence = 0;
  bool known = false;  // false: start a new session with this cookie, and report every group
  // How many overlays are in touch with the relay, on a scale whose steps are a tenth. Up to 127.
  std::uint8_t reach = 0;
};

// A multicast datagram on its way to a relay, or from there to a member.
struct Cargo {
  Cookie cookie{};  // toward the relay only
  Address group;
  Address source;  // from the relay only, which stamps what it saw
  ByteView datagram;
};

// A datagram reaches a group by going to `relay` behind `prefix`, which makes it cargo.
struct Detour {
  Address relay;
  std::array<std::uint8_t, kHeaderBytes> prefix{};
};

using Message = std::variant<Report, Receipt, Cargo>;

std::optional<Message> decode(ByteView datagram);

// Each overwrites `out`, and returns a view of it.
ByteView encode(const Report& report, Bytes& out);
ByteView encode(const Receipt& receipt, Bytes& out);
ByteView encode(const Cargo& cargo, Bytes& out);

}  // namespace kvod::relay
