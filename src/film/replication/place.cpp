#include "film/replication/place.h"

#include <future>

#include "base/core/error.h"

namespace kvod::replication {

void place(TitleId title, const std::filesystem::path& asset, const Directory& directory,
           const auth::Keys& keys) {
  if (directory.servers.empty()) throw Error("the cluster has no stream server");
  const std::size_t wanted = std::min(directory.servers.size(), Title::kUsualCopies);

  Peers peers(directory, keys);
  Directory willing =
      directory;  // a server that fails is left out, and so uses no turn of its site
  std::set<ServerId> placed;
  std::string failures;
  while (placed.size() < std::min(wanted, willing.servers.size())) {
    std::map<ServerId, std::future<void>> uploads;
    for (const ServerId server : willing.rank_servers(title)) {
      if (placed.contains(server) || placed.size() + uploads.size() == wanted) continue;
      uploads[server] = std::async(std::launch::async, &Peer::upload, &peers[server], title, asset);
    }
    for (auto& [server, upload] : uploads) {
      try {
        upload.get();
        placed.insert(server);
      } catch (const Error& error) {
        failures += fmt::format("; {}", error.what());
        willing.servers.erase(server);
      }
    }
  }
  if (placed.size() < wanted) {
    throw Error("only {} of {} copies could be placed{}", placed.size(), wanted, failures);
  }
}

}  // namespace kvod::replication
