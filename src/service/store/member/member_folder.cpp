#include "service/store/member/member_folder.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <fstream>

#include "base/core/error.h"
#include "base/core/ids.h"
#include "base/core/known_level.h"
#include "base/os/durable.h"
#include "base/os/replace_file.h"
#include "service/store/etcd/credentials.h"
#include "service/store/etcd/guard_report.h"
#include "service/store/etcd/requests.h"
#include "service/store/member/wal_file.h"

namespace kvod::store {
namespace {

namespace fs = std::filesystem;

// Such as "member 1 of", and the addresses. In group 2 it is "member 2.1 of".
std::string describe(const StoreConfig& config, std::size_t index) {
  std::string text = config.group == 0 ? fmt::format("member {} of", index)
                                       : fmt::format("member {}.{} of", config.group, index);
  for (const Address& member : config.members) text += " " + member.to_string();
  return text;
}

// The identity on the disk ends like " (level 2, of kvod 7.0.0)". Releases that know of no level
// take that for another member's, so they refuse the folder. These words are frozen.
constexpr std::string_view kBeforeLevel = " (level ";
constexpr std::string_view kBeforeRelease = ", of kvod ";

// Empty for a folder from before there were levels.
std::optional<LevelMark> level_in(const std::string& identity) {
  using Halves = std::pair<std::string, std::string>;
  const Halves ending = absl::StrSplit(identity, std::string(kBeforeLevel));
  const Halves parts = absl::StrSplit(ending.second, std::string(kBeforeRelease));
  std::uint32_t level = 0;
  if (!absl::SimpleAtoi(parts.first, &level) || !parts.second.ends_with(')')) return std::nullopt;
  return LevelMark{Level{level}, parts.second.substr(0, parts.second.size() - 1)};
}

constexpr std::size_t kWordsBeforeAddresses = 3;

std::vector<std::string> words_of(const std::string& identity) {
  return absl::StrSplit(identity, ' ');
}

std::string group_in(const std::string& identity) {
  const std::size_t dot = identity.find('.');
  const std::size_t number = identity.find(' ') + 1;
  return dot < identity.find(" of") ? identity.substr(number, dot - number) : "0";
}

constexpr std::string_view kChecksumMark = "crc32c";
constexpr std::string_view kVouched = "vouched";  // the file that names the database vouched for

std::string with_its_checksum(std::string line) {
  const std::uint32_t checksum = extend_checksum(0, line);
  return fmt::format("{}\n{} {:08x}\n", line, kChecksumMark, checksum);
}

std::string text_of(const fs::path& path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator<char>(file), {}};
}

}  // namespace

void make_private_folder(const fs::path& folder) {
  os::make_folders_durably(folder);
  fs::permissions(folder, fs::perms::owner_all);
}

MemberFolder::MemberFolder(fs::path root, const StoreConfig& config, std::size_t index)
    : root_(std::move(root)),
      index_(index),
      identity_(describe(config, index)),
      credentials_(credentials_of(config)) {
  make_private_folder(root_);
  if (const auto mark = level_in(read("identity")); mark && fs::exists(data())) {
    require_supported(*mark, root_.string(), "; to go back to a backup, empty that folder");
    learn_level(*mark);
  }

  // etcd would carry on under the identity and addresses in its data, whatever it is told.
  const std::string before = read_identity();
  if (!fs::exists(data()) || !before.starts_with("member")) {
    write_identity(identity_);
  } else if (group_in(before) != group_in(identity_)) {
    throw Error(
        "{} holds the data of the store's group {}, and the cluster file has store:{} in group {}: "
        "mend the file, or give this member a folder of its own",
        root_.string(), group_in(before), config.ids[index], config.group);
  } else if (const std::vector was = words_of(before), is = words_of(identity_);
             was.size() != is.size() || was[1] != is[1] ||
             (config.members.size() == 1 && was != is)) {
    throw Error("{} holds the data of {}, not of {}; to move a store, back it up and restore it",
                root_.string(), before, identity_);
  } else {
    write_identity(before);
  }

  write_credentials();
}

std::string MemberFolder::read_identity() const {
  const std::string identity = read("identity");
  return identity.substr(0, identity.find(" ("));
}

void MemberFolder::write_identity(const std::string& identity) const {
  const LevelMark mark = known_mark();
  write("identity", fmt::format("{}{}{}{}{})", identity, kBeforeLevel, raw(mark.level),
                                kBeforeRelease, mark.release));
}

void MemberFolder::keep_level() {
  const Level level = known_level();
  if (level == level_kept_) return;
  write_identity(read_identity());
  level_kept_ = level;
}

void MemberFolder::write_credentials() const {
  for (const auto& [path, text] : {std::pair(certificate(), credentials_.certificate_pem),
                                   std::pair(key(), credentials_.key_pem)}) {
    if (text_of(path) != text) os::replace_file(path, text);
  }
}

// By way of a synced draft, so that a power cut leaves the old line or the new.
void MemberFolder::write(std::string_view name, const std::string& line) const {
  const std::string text = with_its_checksum(line);
  if (text_of(root_ / name) == text) return;
  const fs::path draft = root_ / fmt::format("{}.draft", name);
  os::replace_file(draft, text);
  os::move_durably(draft, root_ / name);
}

// Earlier releases wrote the line alone.
std::string MemberFolder::read(std::string_view name) const {
  const std::string text = text_of(root_ / name);
  std::string line = text.substr(0, text.find('\n'));
  const bool bare = text == line + '\n' && line.find(kChecksumMark) == std::string::npos;
  return bare || text == with_its_checksum(line) ? line : "";
}

std::uint64_t MemberFolder::room_bytes() const {
  std::error_code unknown;
  return std::filesystem::space(root_, unknown).available;
}

MemberFolder::Database MemberFolder::database() const {
  const fs::path folder = database_file().parent_path();
  struct statx file{};
  if (statx(AT_FDCWD, database_file().c_str(), 0, STATX_INO | STATX_BTIME | STATX_SIZE, &file) !=
      0) {
    return {};
  }
  Database found{
      fmt::format("{} {}.{}", file.stx_ino, file.stx_btime.tv_sec, file.stx_btime.tv_nsec),
      static_cast<std::int64_t>(file.stx_size), fs::file_time_type::min()};
  std::error_code gone;  // etcd renames and removes files as it runs
  for (const auto& entry : fs::directory_iterator(folder, gone)) {
    found.written = std::max(found.written, entry.last_write_time(gone));
  }
  return found;
}

bool MemberFolder::database_is_copy() const {
  const std::string vouched = read(kVouched);
  return !vouched.empty() && vouched != database().identity;
}

void MemberFolder::expect_a_copy() const { write(kVouched, "none"); }
void MemberFolder::vouch_for(const std::string& identity) const { write(kVouched, identity); }

bool MemberFolder::has_moved() const {
  const std::size_t own = kWordsBeforeAddresses + index_;
  const std::vector<std::string> was = words_of(read_identity());
  return fs::exists(data()) && own < was.size() && was[own] != words_of(identity_)[own];
}

std::optional<Placement> MemberFolder::placement() const {
  if (!fs::exists(data())) return std::nullopt;
  try {
    return Json::parse(read("placement")).get<Placement>();
  } catch (const Json::exception&) {
    return std::nullopt;  // the other members will say
  }
}

void MemberFolder::keep(const Placement& placement) const {
  write("placement", Json(placement).dump());
}

void MemberFolder::make_data_folders() const {
  for (const fs::path& folder : {data(), data() / "member", data() / "member/snap"}) {
    make_private_folder(folder);
  }
  if (database().identity.empty()) write(kVouched, "");
}

void MemberFolder::adopt_database() const {
  os::sync(data() / "member/snap");
  if (read(kVouched).empty()) vouch_for(database().identity);
}

void MemberFolder::set_data_aside(std::string_view reason) const {
  spdlog::warn("store: {}; moving the data to {}", reason, damaged_data().string());
  fs::remove_all(damaged_data());
  os::move_durably(data(), damaged_data());
  write_identity(identity_);
}

}  // namespace kvod::store
