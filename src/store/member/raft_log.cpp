#include "store/member/raft_log.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <bit>
#include <fstream>
#include <optional>
#include <ranges>
#include <set>
#include <vector>

#include "core/error.h"
#include "store/member/wal.pb.h"

namespace kvod::store {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kMaxRecordBytes = 16 << 20;  // ten times the largest request

// The records of one file, for as long as their checksums hold.
class RecordReader {
 public:
  explicit RecordReader(const fs::path& path) : file_(path, std::ios::binary) {
    if (!file_) throw Error("cannot read {}", path.string());
  }

  bool next(wal::Record& record) {
    // A record follows its length, whose top byte says how much padding comes after the record.
    static_assert(std::endian::native == std::endian::little);
    std::uint64_t frame = 0;
    file_.read(reinterpret_cast<char*>(&frame), sizeof frame);
    const std::uint64_t size = frame << 8 >> 8;
    if (!file_ || size == 0 || size > kMaxRecordBytes) return false;
    bytes_.resize(size + (frame >> 56 & 7));
    file_.read(bytes_.data(), std::ssize(bytes_));
    if (!file_ || !record.ParseFromArray(bytes_.data(), static_cast<int>(size))) return false;

    std::string& data = *record.mutable_data();
    checksum_ = record.type() == wal::Record::CHECKSUM
                    ? record.checksum()
                    : ~crc32_iscsi(reinterpret_cast<unsigned char*>(data.data()),
                                   static_cast<int>(data.size()), ~checksum_);
    return checksum_ == record.checksum();
  }

 private:
  std::ifstream file_;
  std::string bytes_;
  std::uint32_t checksum_ = 0;
};

template <typename Message>
Message content_of(const wal::Record& record) {
  Message message;
  message.ParseFromString(record.data());
  return message;
}

struct Findings {
  std::uint64_t cluster = 0;
  std::uint64_t commit = 0;
  std::optional<LogEnd> last_entry;  // the last written, which overrides any with a higher index
  std::vector<LogEnd> snapshots;
};

void search(const fs::path& file, Findings& findings) {
  RecordReader reader(file);
  for (wal::Record record; reader.next(record);) {
    if (record.type() == wal::Record::METADATA) {
      findings.cluster = content_of<wal::Metadata>(record).cluster();
    } else if (record.type() == wal::Record::ENTRY) {
      const auto entry = content_of<wal::Entry>(record);
      findings.last_entry = {entry.term(), entry.index()};
    } else if (record.type() == wal::Record::STATE) {
      findings.commit = std::max(findings.commit, content_of<wal::State>(record).commit());
    } else if (record.type() == wal::Record::SNAPSHOT) {
      const auto snapshot = content_of<wal::Snapshot>(record);
      findings.snapshots.push_back({snapshot.term(), snapshot.index()});
    }
  }
}

}  // namespace

RaftLog read_raft_log(const fs::path& data_folder) {
  const fs::path folder = data_folder / "member" / "wal";
  if (!fs::exists(folder)) return {};
  std::set<fs::path> files;  // their names begin with a sequence number
  for (const fs::path& file : fs::directory_iterator(folder)) {
    if (file.extension() == ".wal") files.insert(file);
  }

  Findings findings;
  for (const fs::path& file : files | std::views::reverse) {
    search(file, findings);
    if (findings.last_entry) break;
  }

  // A snapshot from the leader replaces the log, but etcd ignores one that it crashed in taking.
  RaftLog log{findings.cluster, findings.last_entry.value_or(LogEnd{})};
  for (const LogEnd& snapshot : findings.snapshots) {
    if (snapshot.index <= findings.commit) log.end = std::max(log.end, snapshot);
  }
  return log;
}

}  // namespace kvod::store
