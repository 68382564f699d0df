#include "service/store/format/values.h"

#include <isa-l/crc.h>
#include <zlib.h>

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <boost/endian/conversion.hpp>

#include "base/core/error.h"
#include "service/store/format/values.pb.h"

namespace kvod::store {
namespace {

using Checksum = boost::endian::little_uint32_t;

constexpr char kWithoutChecksum = 1;

// The version, and the tag of the key's mark. That is the fixed32 field 2047 of any message, so
// earlier releases pass over it.
constexpr std::string_view kBeforeKeyMark = "\x02\xFD\x7F";
static_assert(kBeforeKeyMark.front() == kFormatVersion);
constexpr std::string_view kBlankKeyMark("\0\0\0\0", sizeof(Checksum));

bool has_key_mark(std::string_view value) {
  return value.starts_with(kBeforeKeyMark) &&
         value.size() >= kBeforeKeyMark.size() + kBlankKeyMark.size() + sizeof(Checksum);
}

std::uint32_t crc32c(std::string_view bytes) {
  // ISA-L only reads them.
  return ~crc32_iscsi(reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data())),
                      static_cast<int>(bytes.size()), ~0U);
}

void xor_into(std::string& value, std::size_t at, std::uint32_t bits) {
  auto* const bytes = reinterpret_cast<unsigned char*>(&value[at]);
  boost::endian::store_little_u32(bytes, boost::endian::load_little_u32(bytes) ^ bits);
}

std::string with_checksum(std::string bytes) {
  const Checksum checksum = crc32c(bytes);
  return bytes.append(reinterpret_cast<const char*>(checksum.data()), sizeof checksum);
}

template <typename Message>
Message parse(std::string_view value) {
  Message message;
  parse_into(message, value);
  return message;
}

using Milliseconds = std::chrono::milliseconds;

}  // namespace

std::string versioned(const google::protobuf::MessageLite& message) {
  std::string value = std::string(kBeforeKeyMark).append(kBlankKeyMark);
  message.AppendToString(&value);
  return with_checksum(std::move(value));
}

std::string toggle_key_mark(std::string_view key, std::string_view value) {
  std::string toggled(value);
  if (!has_key_mark(value)) return toggled;
  const std::size_t summed = value.size() - sizeof(Checksum);
  xor_into(toggled, kBeforeKeyMark.size(), crc32c(key));
  xor_into(toggled, summed, crc32c(value.substr(0, summed)) ^ crc32c({toggled.data(), summed}));
  return toggled;
}

std::string with_key_mark(std::string_view value) {
  const bool is_summed = value.starts_with(kFormatVersion);
  if (!(is_summed || value.starts_with(kWithoutChecksum)) || !is_intact(value) ||
      has_key_mark(value)) {
    return std::string(value);
  }
  if (is_summed) value.remove_suffix(sizeof(Checksum));
  return with_checksum(std::string(kBeforeKeyMark).append(kBlankKeyMark).append(value.substr(1)));
}

bool is_misfiled(std::string_view value) {
  return has_key_mark(value) && !value.substr(kBeforeKeyMark.size()).starts_with(kBlankKeyMark);
}

bool shows_damage(std::string_view value) {
  return value.starts_with(kFormatVersion) && (!is_intact(value) || is_misfiled(value));
}

void refuse_unmigrated() {
  throw Error(
      "the store has yet to convert an earlier release's data: see `kvod upgrade status`, and its "
      "members' logs");
}

void parse_into(google::protobuf::MessageLite& message, std::string_view value) {
  if (!value.empty() && value.front() != kFormatVersion && value.front() != kWithoutChecksum) {
    throw Error("a stored value has format version {}, and this program reads up to version {}",
                int{value.front()}, int{kFormatVersion});
  }
  if (!is_intact(value)) throw Error("a stored value is damaged");
  const std::size_t head = has_key_mark(value) ? kBeforeKeyMark.size() + kBlankKeyMark.size() : 1;
  if (value.front() == kFormatVersion) value.remove_suffix(sizeof(Checksum));
  value.remove_prefix(head);
  if (!message.ParseFromArray(value.data(), static_cast<int>(value.size()))) {
    throw Error("a stored value is damaged");
  }
}

bool is_intact(std::string_view value) {
  if (value.starts_with(kWithoutChecksum)) return true;
  return value.size() > sizeof(Checksum) &&
         value == with_checksum(std::string(value.substr(0, value.size() - sizeof(Checksum))));
}

std::string encode(const Entries& entries) {
  stored::Entries out;
  for (const auto& [key, value] : entries) {
    stored::Entries::Entry& entry = *out.add_entries();
    entry.set_key(key);
    entry.set_value(value);
  }
  return versioned(out);
}

Entries decode_entries(std::string_view value) {
  const auto in = parse<stored::Entries>(value);
  Entries entries;
  for (const stored::Entries::Entry& entry : in.entries()) entries[entry.key()] = entry.value();
  return entries;
}

std::string encode(Date date) {
  stored::Date out;
  out.set_ms(date.time_since_epoch().count());
  return versioned(out);
}

Date decode_date(std::string_view value) {
  return Date(Milliseconds(parse<stored::Date>(value).ms()));
}

std::string encode_attachment(std::string_view content) {
  stored::Attachment out;
  out.set_size(content.size());
  std::string& deflated = *out.mutable_deflated();
  uLongf size = compressBound(content.size());
  deflated.resize(size);
  ensure(compress(reinterpret_cast<Bytef*>(deflated.data()), &size,
                  reinterpret_cast<const Bytef*>(content.data()), content.size()) == Z_OK,
         "zlib has the room that it asked for");
  deflated.resize(size);
  return versioned(out);
}

std::string decode_attachment(std::string_view value) {
  const auto in = parse<stored::Attachment>(value);
  std::string content(std::min<std::size_t>(in.size(), kMostAttachmentBytes), '\0');
  uLongf size = content.size();
  const int result =
      uncompress(reinterpret_cast<Bytef*>(content.data()), &size,
                 reinterpret_cast<const Bytef*>(in.deflated().data()), in.deflated().size());
  if (result != Z_OK || size != in.size()) throw Error("a stored value is damaged");
  return content;
}

std::string encode(TitleId named) {
  stored::Name out;
  out.set_title(raw(named));
  return versioned(out);
}

TitleId decode_name(std::string_view value) { return TitleId{parse<stored::Name>(value).title()}; }

std::string encode(const Directory::AccessEntry& node) {
  stored::Node out;
  out.set_ip(node.address.ip);
  out.set_port(node.address.port);
  out.set_beacon_ip(node.beacon.ip);
  out.set_beacon_port(node.beacon.port);
  out.set_hub(node.hub);
  out.set_site(node.site);
  return versioned(out);
}

Directory::AccessEntry decode_node(std::string_view value) {
  const auto in = parse<stored::Node>(value);
  return {.address = {in.ip(), static_cast<std::uint16_t>(in.port())},
          .beacon = {in.beacon_ip(), static_cast<std::uint16_t>(in.beacon_port())},
          .hub = in.hub(),
          .site = in.site()};
}

std::string encode(const ServerEntry& server) {
  stored::Node out;
  out.set_ip(server.address.ip);
  out.set_port(server.address.port);
  out.set_site(server.site);
  const auto& [films, load, copies_asked, takes_films, leaving] = server.inventory;
  out.set_takes_no_films(!takes_films);
  out.set_leaving(leaving);
  for (const TitleId film : films) out.add_films(raw(film));
  for (const auto& [film, share] : load) (*out.mutable_load())[raw(film)] = share;
  for (const auto& [film, count] : copies_asked) (*out.mutable_copies_asked())[raw(film)] = count;
  return versioned(out);
}

ServerEntry decode_server(std::string_view value) {
  const auto in = parse<stored::Node>(value);
  ServerEntry server{{in.ip(), static_cast<std::uint16_t>(in.port())}, in.site()};
  auto& [films, load, copies_asked, takes_films, leaving] = server.inventory;
  takes_films = !in.takes_no_films();
  leaving = in.leaving();
  for (const std::uint64_t film : in.films()) films.insert(TitleId{film});
  for (const auto& [film, share] : in.load()) load[TitleId{film}] = share;
  for (const auto& [film, count] : in.copies_asked()) copies_asked[TitleId{film}] = count;
  return server;
}

}  // namespace kvod::store
