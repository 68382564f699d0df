#pragma once

#include <memory>

#include "base/core/address.h"
#include "film/media/asset_folder.h"
#include "film/replication/throttle.h"
#include "protocol/auth/keys.h"

namespace kvod::http {
class Server;
}

namespace kvod::replication {

// A server's films travel over TCP, two ports above its datagrams.
inline Address film_address(Address server) {
  return {server.ip, static_cast<std::uint16_t>(server.port + 2)};
}

inline constexpr std::size_t kMaxReadBytes = std::size_t{16} << 20;
inline constexpr std::size_t kVerifiedAtOnce = std::size_t{8} << 20;
// Names the server that a request is meant for, since a new one may have a dead one's address.
inline constexpr const char* kServerHeader = "Kvod-Server";

// Gives the answer to a request about a recording, or throws Error. From any thread.
using RecordingsDoor = std::function<std::string(TitleId, const std::string& request)>;

// Offers a folder over HTTP to whoever has the cluster's credentials.
//   GET /films/ID               204 if the film is whole, else 404
//   GET /films/ID/OFFSET/BYTES  that part of the file, even of a partial one: the reader verifies
//   GET /films/ID/verify/ENTRY  reads some blocks from there on: 200 and the next entry, or 204 at
//                               the end; 404 if the film is not whole
//   GET /films/ID/attached      its poster and subtitles, as they were copied from the store
//   PUT /films/ID               204 once the film is verified and on disk for good
//   GET /room/BYTES             204 if the disk can take a film of that size, else 507 and why
//   POST /recordings/ID         200 and what `recordings` answers, else 507 and why
class FilmService {
 public:
  // Throws Error if it cannot listen.
  FilmService(Address server, const auth::Keys& keys, media::AssetFolder& assets,
              RecordingsDoor recordings = {});
  ~FilmService();

  // Holds all that is read from here, together, to this rate.
  void lend_at(double bytes_per_s) { lending_.set_rate(bytes_per_s); }

 private:
  Throttle lending_;
  std::unique_ptr<http::Server> http_;
};

}  // namespace kvod::replication
