#include "service/relay/message.h"

#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "base/core/ids.h"
#include "protocol/wire/packet.h"

namespace kvod::relay {
namespace {

using boost::endian::big_uint16_t;
using boost::endian::big_uint32_t;
using boost::endian::big_uint64_t;

enum class Type : std::uint8_t { kReport = 1, kReceipt = 2, kCargo = 3 };

struct AddressLayout {
  big_uint32_t ip;
  big_uint16_t port;

  static AddressLayout of(Address address) { return {address.ip, address.port}; }
  Address value() const { return {ip, port}; }
};

struct Prefix {
  std::uint8_t version;
  wire::Kind kind;
  Type type;
  std::uint8_t flags;  // the lowest bit is `unanswered` or `known`, and the others are `reach`
  big_uint64_t cookie;

  static Prefix of(Type type, Cookie cookie, bool flag = false, std::uint8_t reach = 0) {
    const auto flags = static_cast<std::uint8_t>(reach << 1 | (flag ? 1 : 0));
    return {wire::kVersion, wire::Kind::kRelay, type, flags, raw(cookie)};
  }
};

struct ControlLayout {
  Prefix prefix;
  big_uint64_t session;
  big_uint32_t sequence;
};

struct CargoLayout {
  Prefix prefix;
  AddressLayout group;
  AddressLayout source;
};

struct ChangeLayout {
  AddressLayout group;
  std::uint8_t joined;
};

static_assert(sizeof(ControlLayout) == kHeaderBytes && sizeof(CargoLayout) == kHeaderBytes);
static_assert(kMaxChanges * sizeof(ChangeLayout) <= wire::kMaxDatagram);

template <typename Layout>
Layout read(ByteView bytes) {
  Layout layout;
  std::memcpy(&layout, bytes.data(), sizeof layout);
  return layout;
}

template <typename Layout>
void append(const Layout& layout, Bytes& out) {
  out.resize(out.size() + sizeof layout);
  std::memcpy(out.data() + out.size() - sizeof layout, &layout, sizeof layout);
}

std::optional<Message> decode_report(Report report, ByteView body) {
  if (body.size() % sizeof(ChangeLayout) != 0) return std::nullopt;
  for (; !body.empty(); body = body.subspan(sizeof(ChangeLayout))) {
    const auto change = read<ChangeLayout>(body);
    if (!change.group.value().is_multicast()) return std::nullopt;
    report.changes.push_back({change.group.value(), change.joined != 0});
  }
  return report;
}

}  // namespace

std::optional<Message> decode(ByteView datagram) {
  if (datagram.size() < kHeaderBytes || datagram.size() > kHeaderBytes + wire::kMaxDatagram ||
      wire::kind_of(datagram) != wire::Kind::kRelay) {
    return std::nullopt;
  }
  const auto control = read<ControlLayout>(datagram);
  const Cookie cookie{control.prefix.cookie.value()};
  const ByteView body = datagram.subspan(kHeaderBytes);
  const bool flag = (control.prefix.flags & 1) != 0;
  switch (control.prefix.type) {
    case Type::kReport:
      return decode_report({cookie, control.session, control.sequence, {}, flag}, body);
    case Type::kReceipt:
      return Receipt{cookie, control.session, control.sequence, flag,
                     static_cast<std::uint8_t>(control.prefix.flags >> 1)};
    case Type::kCargo: {
      const auto cargo = read<CargoLayout>(datagram);
      return Cargo{cookie, cargo.group.value(), cargo.source.value(), body};
    }
  }
  return std::nullopt;
}

ByteView encode(const Report& report, Bytes& out) {
  out.clear();
  append(ControlLayout{Prefix::of(Type::kReport, report.cookie, report.unanswered), report.session,
                       report.sequence},
         out);
  for (const Change& change : report.changes) {
    append(ChangeLayout{AddressLayout::of(change.group), change.joined}, out);
  }
  return out;
}

ByteView encode(const Receipt& receipt, Bytes& out) {
  out.clear();
  append(ControlLayout{Prefix::of(Type::kReceipt, receipt.cookie, receipt.known, receipt.reach),
                       receipt.session, receipt.sequence},
         out);
  return out;
}

ByteView encode(const Cargo& cargo, Bytes& out) {
  out.clear();
  append(CargoLayout{Prefix::of(Type::kCargo, cargo.cookie), AddressLayout::of(cargo.group),
                     AddressLayout::of(cargo.source)},
         out);
  out.insert(out.end(), cargo.datagram.begin(), cargo.datagram.end());
  return out;
}

}  // namespace kvod::relay
