#include "service/store/member/log_copy.h"

#include <spdlog/spdlog.h>

#include <fstream>
#include <set>

#include "base/os/durable.h"
#include "service/store/etcd/requests.h"
#include "service/store/member/continuation.h"
#include "service/store/member/etcd_process.h"
#include "service/store/member/rejoin.h"

namespace kvod::store {
namespace {

namespace fs = std::filesystem;
using Record = wal::Record;

constexpr std::uint64_t kMostToReplay = 5000;  // entries; past that, the database is quicker

// A member that has lost its disk has lost its id too, and finds it by its address: in the entry
// that added it, or in the snapshot that has replaced that. These return 0 if it is not there.
std::uint64_t id_in_entry(const wal::Entry& entry, const std::string& peer_url) {
  const Json member = Json::parse(parsed<wal::MemberAdded>(entry.data()).member(), nullptr, false);
  const bool ours = member.contains("peerURLs") && member["peerURLs"] == Json::array({peer_url});
  return ours ? member.at("id").get<std::uint64_t>() : 0;
}

std::uint64_t id_in_snapshot(const fs::path& path, const std::string& peer_url) {
  std::ifstream file(path, std::ios::binary);
  const auto snapshot = parsed<wal::SnapshotFile>({std::istreambuf_iterator<char>(file), {}});
  const Json tree = Json::parse(snapshot.content().tree(), nullptr, false);
  const Json::json_pointer members("/Root/Children/0/Children/members/Children");
  if (!tree.contains(members)) return 0;
  for (const auto& [id, member] : tree[members].items()) {
    const std::string urls = member.value("/Children/raftAttributes/Value"_json_pointer, "");
    if (urls.find('"' + peer_url + '"') != std::string::npos) return std::stoull(id, nullptr, 16);
  }
  return 0;
}

void move_files(const fs::path& from, const fs::path& to) {
  make_private_folder(to);
  // Backwards by name, which puts the database before the snapshot that needs it.
  for (const fs::path& file :
       std::set<fs::path, std::greater<>>(fs::directory_iterator(from), {})) {
    os::move_durably(file, to / file.filename());
  }
}

}  // namespace

LogCopy::LogCopy(const StoreConfig& config, std::size_t self, const MemberFolder& folder,
                 const Source& source, const std::stop_token& stop)
    : folder_(folder),
      incoming_(folder.incoming_data() / "member"),
      peer_url_(url(peer_address(config.members[self]))),
      source_(source),
      disk_(config, source.member, stop),
      own_(read_log_tail(folder.data())) {
  spdlog::info("store: catching up with member {} from term {}, entry {}", source.member,
               own_.log.end.term, own_.log.end.index);
  if (own_.file.empty()) own_ = {};
  fs::remove_all(incoming_);
  for (const fs::path& path : {folder.incoming_data(), incoming_, incoming_ / "snap"}) {
    make_private_folder(path);
  }
  name_self(source.seat);
  if (own_.metadata.empty()) find_self_in_log();
  // A database that no other member bears out may be damaged, so it is taken only if it must be.
  const bool far_behind = source.witnessed && source.log.end.index > own_.commit + kMostToReplay;
  if (!far_behind && fetch_log(std::nullopt)) return;
  if (source.in_doubt) {
    throw Unanswered("the database of member {} is not yet checked", source.member);
  }
  if (!fetch_log(fetch_snapshot())) {
    if (own_.metadata.empty()) throw NoSeat();
    throw BrokenLog("the log of member {} cannot be read to its end", source.member);
  }
}

LogCopy::~LogCopy() {
  std::error_code ignored;  // the next copy clears it too
  fs::remove_all(folder_.incoming_data(), ignored);
}

void LogCopy::name_self(std::uint64_t member) {
  if (member == 0 || !own_.metadata.empty()) return;
  wal::Metadata metadata;
  metadata.set_member(member);
  metadata.set_cluster(source_.log.cluster);
  own_.metadata = metadata.SerializeAsString();
}

// Returns nothing if the source has none that is newer than this log.
std::optional<LogEnd> LogCopy::fetch_snapshot() {
  const PeerDisk::Listing files = disk_.list("snap");
  std::string name;
  LogEnd newest;
  for (const auto& [file, size] : files) {
    if (!is_named_as(".snap", file)) continue;
    const auto [term, index] = numbers_in_name(file);
    if (index <= own_.commit || index > source_.log.end.index) continue;
    name = file;
    newest = {term, index};
  }
  if (name.empty()) return std::nullopt;
  spdlog::info("store: too far behind member {}; copying its database", source_.member);
  disk_.copy("snap", *files.find(name), incoming_ / "snap" / name);
  name_self(id_in_snapshot(incoming_ / "snap" / name, peer_url_));

  // The database is at least as new as the snapshot, and etcd skips entries that it already has.
  if (source_.runs) {
    disk_.copy_live_database(incoming_ / "snap/db");
  } else {
    auto database = files.find(fmt::format("{:016x}.snap.db", newest.index));  // not yet in use
    if (database == files.end()) database = files.find("db");
    if (database == files.end()) throw Unanswered("member {} has no database", source_.member);
    disk_.copy("snap", *database, incoming_ / "snap/db");
  }
  return newest;
}

// An address may have had several members in turn.
void LogCopy::find_self_in_log() {
  std::map<std::uint64_t, std::uint64_t> added;  // by the entry's index
  disk_.read_log(1, [&](const Record& record) {
    if (record.type() != Record::ENTRY) return true;
    const auto entry = parsed<wal::Entry>(record.data());
    added.erase(added.lower_bound(entry.index()), added.end());  // a new leader overwrote those
    const std::uint64_t id = entry.changes_members() ? id_in_entry(entry, peer_url_) : 0;
    if (id != 0) added[entry.index()] = id;
    return true;
  });
  if (!added.empty()) name_self(added.rbegin()->second);
}

// Returns whether the source's log leads from the snapshot, or from this log, to where it should.
bool LogCopy::fetch_log(std::optional<LogEnd> snapshot) {
  if (own_.metadata.empty()) return false;
  const LogEnd start = snapshot.value_or(LogEnd{0, own_.commit});
  if (own_.file.empty()) snapshot = start;  // even a whole log begins with an empty one

  const std::uint64_t place =
      own_.file.empty() ? 0 : numbers_in_name(own_.file.filename().string()).first + 1;
  const std::string name =
      fmt::format("{:016x}-{:016x}.wal", place, start.index + (snapshot ? 0 : 1));
  fs::remove_all(incoming_ / "wal");
  make_private_folder(incoming_ / "wal");
  RecordWriter file(incoming_ / "wal" / name, own_.checksum);
  file.add(Record::METADATA, own_.metadata);
  if (snapshot) {
    wal::Snapshot mark;
    mark.set_term(start.term);
    mark.set_index(start.index);
    file.add(Record::SNAPSHOT, mark.SerializeAsString());
  }

  Continuation log(start);
  wal::State state;
  disk_.read_log(start.index + 1, [&](const Record& record) {
    if (record.type() == Record::ENTRY && log.add_entry(place_of<wal::Entry>(record))) {
      file.add(Record::ENTRY, record.data());
    }
    if (record.type() == Record::SNAPSHOT) log.add_snapshot(place_of<wal::Snapshot>(record));
    if (record.type() == Record::STATE) state = parsed<wal::State>(record.data());
    return !log.is_broken();
  });
  end_ = log.end();
  if (!log.is_whole(state.commit()) || end_ < source_.log.end) return false;

  // The source's vote is not copied. This member keeps its own, if that is of this term.
  state.set_term(std::max({state.term(), end_.term, own_.term}));
  state.set_vote(state.term() == own_.term ? own_.vote : 0);
  state.set_commit(std::clamp(state.commit(), start.index, end_.index));
  file.add(Record::STATE, state.SerializeAsString());
  return true;
}

void LogCopy::install() {
  if (fs::exists(incoming_ / "snap/db")) folder_.expect_a_copy();
  if (own_.file.empty()) {
    for (const fs::path& path : fs::recursive_directory_iterator(folder_.incoming_data())) {
      os::sync(path);
    }
    if (fs::exists(folder_.data())) folder_.set_data_aside("its log cannot be read");
    os::move_durably(folder_.incoming_data(), folder_.data());
  } else {
    // etcd forgives a torn record only in the last file.
    media::File last(own_.file, media::File::Mode::kWrite);
    last.resize(own_.sound_bytes);
    os::sync(own_.file);
    // A snapshot counts only once the log names it.
    move_files(incoming_ / "snap", folder_.data() / "member/snap");
    move_files(incoming_ / "wal", folder_.data() / "member/wal");
  }
  spdlog::info("store: caught up to term {}, entry {}", end_.term, end_.index);
}

}  // namespace kvod::store
