#include "service/store/member/wal_file.h"

#include <isa-l/crc.h>

#include <bit>
#include <regex>

namespace kvod::store {
namespace {

constexpr std::uint64_t kMaxRecordBytes = 16 << 20;  // more than the largest request
constexpr std::uint64_t kFileBytes = 64'000'000;     // as etcd's own, so that it need not grow

// A record follows its length, whose top byte says how much padding comes after the record.
using Frame = std::uint64_t;
static_assert(std::endian::native == std::endian::little);

}  // namespace

std::uint32_t extend_checksum(std::uint32_t checksum, std::string& data) {
  return ~crc32_iscsi(reinterpret_cast<unsigned char*>(data.data()), static_cast<int>(data.size()),
                      ~checksum);
}

bool is_named_as(std::string_view extension, const std::string& name) {
  static const std::regex numbers("[0-9a-f]{16}-[0-9a-f]{16}");
  return name.ends_with(extension) &&
         std::regex_match(name.substr(0, name.size() - extension.size()), numbers);
}

std::pair<std::uint64_t, std::uint64_t> numbers_in_name(std::string_view name) {
  const auto number = [&](std::size_t at) {
    return std::stoull(std::string(name.substr(at, 16)), nullptr, 16);
  };
  return {number(0), number(17)};
}

bool RecordReader::next(wal::Record& record) {
  Frame frame = 0;
  file_.read(reinterpret_cast<char*>(&frame), sizeof frame);
  const std::uint64_t size = frame << 8 >> 8;
  if (!file_ || size == 0 || size > kMaxRecordBytes) return false;
  bytes_.resize(size + (frame >> 56 & 7));
  file_.read(bytes_.data(), std::ssize(bytes_));
  if (!file_ || !record.ParseFromArray(bytes_.data(), static_cast<int>(size))) return false;
  if (record.type() != wal::Record::CHECKSUM &&
      record.checksum() != extend_checksum(checksum_, *record.mutable_data())) {
    return false;
  }
  checksum_ = record.checksum();
  offset_ += sizeof frame + bytes_.size();
  return true;
}

RecordWriter::RecordWriter(const std::filesystem::path& path, std::uint32_t checksum)
    : file_(path, media::File::Mode::kWrite), checksum_(checksum) {
  file_.resize(kFileBytes);
  add(wal::Record::CHECKSUM, "");
}

void RecordWriter::add(wal::Record::Type type, std::string data) {
  checksum_ = extend_checksum(checksum_, data);
  wal::Record record;
  record.set_type(type);
  record.set_checksum(checksum_);
  record.set_data(std::move(data));

  const std::uint64_t size = record.ByteSizeLong();
  const std::uint64_t padding = -size % sizeof(Frame);
  const Frame frame = padding == 0 ? size : size | (0x80 | padding) << 56;
  std::string bytes(reinterpret_cast<const char*>(&frame), sizeof frame);
  record.AppendToString(&bytes);
  bytes.append(padding, '\0');
  file_.write(offset_, view_of(bytes));
  offset_ += bytes.size();
}

}  // namespace kvod::store
