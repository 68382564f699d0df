#include "service/store/member/peer_disk.h"

#include <absl/strings/escaping.h>

#include <fstream>
#include <optional>

#include "base/http/server.h"
#include "service/store/etcd/requests.h"

namespace kvod::store {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::size_t kPieceBytes = 1 << 20;
constexpr Duration kSilence = 5s;

// A stream of whatever `fetch` returns for each offset, until that is nothing.
class Pieces : public std::streambuf {
 public:
  explicit Pieces(std::function<std::string(std::uint64_t)> fetch) : fetch_(std::move(fetch)) {}

 private:
  int_type underflow() override {
    piece_ = fetch_(offset_);
    offset_ += piece_.size();
    setg(piece_.data(), piece_.data(), piece_.data() + piece_.size());
    return piece_.empty() ? traits_type::eof() : traits_type::to_int_type(piece_[0]);
  }

  std::function<std::string(std::uint64_t)> fetch_;
  std::string piece_;
  std::uint64_t offset_ = 0;
};

std::vector<std::string> log_files(const PeerDisk::Listing& listing) {
  std::vector<std::string> names;
  for (const auto& [name, size] : listing) {
    if (is_named_as(".wal", name)) names.push_back(name);
  }
  return names;
}

}  // namespace

void serve_disk(http::Server& server, const fs::path& data_folder) {
  const fs::path root = data_folder / "member";
  server.Get("/v1/disk/(wal|snap)", [root](const auto& request, httplib::Response& response) {
    PeerDisk::Listing listing;
    std::error_code gone;  // etcd renames and removes files as it runs
    for (const auto& file : fs::directory_iterator(root / request.matches.str(1), gone)) {
      const std::uint64_t size = file.file_size(gone);
      if (!gone) listing[file.path().filename()] = size;
    }
    response.set_content(Json(listing).dump(), "application/json");
  });
  server.Get(R"(/v1/disk/((?:wal|snap)/\w[-.\w]*)/(\d{1,18}))",
             [root](const auto& request, httplib::Response& response) {
               std::ifstream file(root / request.matches.str(1), std::ios::binary);
               std::string piece(kPieceBytes, '\0');
               file.seekg(std::stoll(request.matches.str(2))).read(piece.data(), kPieceBytes);
               response.set_content(piece.data(), file.gcount(), "application/octet-stream");
             });
}

PeerDisk::PeerDisk(const StoreConfig& config, std::size_t member, const std::stop_token& stop)
    : guard_(config, guard_address(config.members[member]), stop),
      etcd_(config, config.members[member], stop) {}

std::string PeerDisk::fetch(const std::string& path) {
  try {
    return guard_.get(path, kSilence);
  } catch (const Unanswered&) {
    return guard_.get(path, kSilence);  // a guard soon closes a connection that is idle
  }
}

std::string PeerDisk::piece(std::string_view folder, std::string_view name, std::uint64_t offset) {
  return fetch(fmt::format("/v1/disk/{}/{}/{}", folder, name, offset));
}

PeerDisk::Listing PeerDisk::list(std::string_view folder) {
  return parse_answer(fetch(fmt::format("/v1/disk/{}", folder))).get<Listing>();
}

void PeerDisk::copy(std::string_view folder, const Listing::value_type& file, const fs::path& to) {
  media::File out(to, media::File::Mode::kWrite);
  for (std::uint64_t offset = 0; offset < file.second;) {
    const std::string bytes = piece(folder, file.first, offset);
    if (bytes.empty()) throw Unanswered("the other member cannot read {}", file.first);
    out.write(offset, view_of(bytes));
    offset += bytes.size();
  }
}

void PeerDisk::copy_live_database(const fs::path& to) {
  media::File out(to, media::File::Mode::kWrite);
  std::uint64_t offset = 0;
  etcd_.listen("/v3/maintenance/snapshot", "{}", kSilence, [&](std::string_view line) {
    const Json result = parse_answer(line).value("result", Json::object());
    std::string bytes;
    if (!absl::Base64Unescape(result.value("blob", ""), &bytes) || bytes.empty()) {
      throw Unanswered("the leader sends no database");
    }
    out.write(offset, view_of(bytes));
    offset += bytes.size();
    return number_in(result, "remaining_bytes") > 0;  // only a digest follows the last
  });
}

void PeerDisk::read_log(std::uint64_t first, const std::function<bool(const wal::Record&)>& visit) {
  std::vector<std::string> names = log_files(list("wal"));
  auto next = names.begin();
  for (auto name = names.begin(); name != names.end(); ++name) {
    if (numbers_in_name(*name).second <= first) next = name;
  }

  std::optional<std::uint32_t> checksum;  // on which the file before ended
  while (next != names.end()) {
    const std::string name = *next;
    Pieces pieces([&](std::uint64_t offset) { return piece("wal", name, offset); });
    std::istream file(&pieces);
    file.exceptions(std::ios::badbit);  // or it would swallow what fetching throws
    RecordReader reader(file);
    wal::Record record;
    if (!reader.next(record) || (checksum && record.checksum() != *checksum)) return;
    while (reader.next(record)) {
      if (!visit(record)) return;
    }
    checksum = reader.checksum();
    names = log_files(list("wal"));  // a log that is in use may have gone on in a new file
    next = std::ranges::upper_bound(names, name);
  }
}

}  // namespace kvod::store
