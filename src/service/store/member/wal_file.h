#pragma once

#include <cstdint>
#include <istream>
#include <string>
#include <string_view>

#include "film/media/file.h"
#include "service/store/member/raft_log.h"
#include "service/store/member/wal.pb.h"

// One file of etcd's write-ahead log: records, each with a checksum of the whole log so far.
namespace kvod::store {

// CRC-32C, carried on from `checksum`.
std::uint32_t extend_checksum(std::uint32_t checksum, std::string& data);

// Whether etcd would take this for one of its files that end in `extension`.
bool is_named_as(std::string_view extension, const std::string& name);

// The two numbers in the name of a log file (its place in line, its first index) or of a snapshot
// (its term, its index).
std::pair<std::uint64_t, std::uint64_t> numbers_in_name(std::string_view name);

// Yields records for as long as their checksums hold.
class RecordReader {
 public:
  explicit RecordReader(std::istream& file) : file_(file) {}

  bool next(wal::Record& record);

  // Both as of the last sound record.
  std::uint64_t offset() const { return offset_; }
  std::uint32_t checksum() const { return checksum_; }

 private:
  std::istream& file_;
  std::string bytes_;
  std::uint64_t offset_ = 0;
  std::uint32_t checksum_ = 0;
};

class RecordWriter {
 public:
  // Makes the file that follows one that ended on `checksum`.
  RecordWriter(const std::filesystem::path& path, std::uint32_t checksum);

  void add(wal::Record::Type type, std::string data);

 private:
  media::File file_;
  std::uint64_t offset_ = 0;
  std::uint32_t checksum_;
};

template <typename Message>
Message parsed(const std::string& bytes) {
  Message message;
  message.ParseFromString(bytes);
  return message;
}

template <typename EntryOrSnapshot>
LogEnd place_of(const wal::Record& record) {
  const auto message = parsed<EntryOrSnapshot>(record.data());
  return {message.term(), message.index()};
}

inline ByteView view_of(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

}  // namespace kvod::store
