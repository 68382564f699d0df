#include "film/replication/peer.h"

#include "base/core/error.h"
#include "base/http/client.h"
#include "film/replication/film_service.h"

namespace kvod::replication {
namespace {

using namespace std::chrono_literals;

constexpr auto kPatience = 5s;
constexpr auto kPatienceWithUpload = 10min;  // the server reads and syncs gigabytes first
constexpr std::size_t kUploadPieceBytes = 1 << 20;

std::string path_of(TitleId title) { return "/films/" + media::to_hex(title); }

}  // namespace

Peer::Peer(Address server, const auth::Keys& keys, std::optional<ServerId> id)
    : name_(film_address(server).to_string()),
      http_(http::make_client(
          film_address(server), auth::admin_secret(keys),
          id ? httplib::Headers{{kServerHeader, std::to_string(raw(*id))}} : httplib::Headers())) {
  http_->set_connection_timeout(kPatience);
  http_->set_write_timeout(1min);
}

Peer::~Peer() = default;

bool Peer::confirms(TitleId title) {
  const httplib::Result result = get(path_of(title));
  return result && result->status == 204;
}

bool Peer::verifies(TitleId title, Throttle& throttle) {
  for (std::string entry = "0";;) {
    throttle.wait_to_spend(kVerifiedAtOnce);
    const httplib::Result result = get(fmt::format("{}/verify/{}", path_of(title), entry));
    if (!result || result->status != 200) return result && result->status == 204;
    entry = result->body;
  }
}

Bytes Peer::read(TitleId title, std::uint64_t offset, std::size_t bytes) {
  const httplib::Result result = get(fmt::format("{}/{}/{}", path_of(title), offset, bytes));
  require(result, 200);
  if (result->body.size() != bytes) throw Error("server {} sent too few or too many bytes", name_);
  return {result->body.begin(), result->body.end()};
}

std::string Peer::attachments(TitleId title) {
  const httplib::Result result = get(path_of(title) + "/attached");
  require(result, 200);
  return result->body;
}

void Peer::upload(TitleId title, const std::filesystem::path& asset) {
  const media::File file(asset, media::File::Mode::kRead);
  // Asking first shows quickly that it is up, takes our credentials and has room.
  require(get(fmt::format("/room/{}", file.size())), 204);
  const auto send_piece = [&file](std::size_t offset, std::size_t rest, httplib::DataSink& sink) {
    const Bytes piece = file.read(offset, std::min(rest, kUploadPieceBytes));
    return sink.write(reinterpret_cast<const char*>(piece.data()), piece.size());
  };
  http_->set_read_timeout(kPatienceWithUpload);
  require(http_->Put(path_of(title), file.size(), send_piece, "application/octet-stream"), 204);
}

httplib::Result Peer::get(const std::string& path) {
  if (silence_) return {nullptr, httplib::Error::Connection};
  http_->set_read_timeout(kPatience);
  httplib::Result result = http_->Get(path);
  if (!result) silence_ = http::why_no_answer();
  return result;
}

void Peer::require(const httplib::Result& result, int status) const {
  if (!result) throw Error("server {} {}", name_, silence_.value_or("does not answer"));
  if (result->status != status) throw Error("server {} refused: {}", name_, result->body);
}

Peer& Peers::operator[](ServerId server) {
  return peers_.try_emplace(server, addresses_.at(server), keys_, server).first->second;
}

std::vector<Peer*> Peers::operator[](const std::vector<ServerId>& servers) {
  std::vector<Peer*> chosen;
  chosen.reserve(servers.size());
  for (const ServerId server : servers) chosen.push_back(&(*this)[server]);
  return chosen;
}

}  // namespace kvod::replication
