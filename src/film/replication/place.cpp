#include "film/replication/place.h"

#include <future>

#include "base/core/error.h"

namespace kvod::replication {

void place(TitleId title, const std::filesystem::path& asset, const Directory& directory,
           const auth::Keys& keys) {
  const std::vector<ServerId> ranked = directory.rank_servers(title);
  if (ranked.empty()) throw Error("the cluster has no stream server");
  const std::size_t wanted = std::min(ranked.size(), Title::kUsualCopies);

  Peers peers(directory, keys);
  std::size_t placed = 0;
  std::string failures;
  auto next = ranked.begin();
  do {
    std::vector<std::future<void>> uploads;
    while (placed + uploads.size() < wanted && next != ranked.end()) {
      uploads.push_back(
          std::async(std::launch::async, &Peer::upload, &peers[*next++], title, asset));
    }
    for (std::future<void>& upload : uploads) {
      try {
        upload.get();
        ++placed;
      } catch (const Error& error) {
        failures += fmt::format("; {}", error.what());
      }
    }
  } while (placed < wanted && next != ranked.end());
  if (placed < wanted) {
    throw Error("only {} of {} copies could be placed{}", placed, wanted, failures);
  }
}

}  // namespace kvod::replication
