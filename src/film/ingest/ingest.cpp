#include "film/ingest/ingest.h"

#include <absl/strings/ascii.h>
#include <xxhash.h>

#include <algorithm>
#include <random>
#include <set>
#include <thread>

#include "film/ingest/scratch_file.h"
#include "film/media/file.h"
#include "film/replication/place.h"
#include "film/replication/refill.h"
#include "service/store/catalog/catalog.h"

namespace kvod::ingest {
namespace {

namespace fs = std::filesystem;

// Half of a title's id is a hash of its source, by which a repeated ingest knows its own work. The
// other half is random, as no two ingests make the same asset.
std::uint32_t fingerprint_of(TitleId id) { return raw(id) >> 32; }

TitleId draw_id(const fs::path& source) {
  constexpr std::uint64_t kPieceBytes = 1 << 20;
  const media::File file(source, media::File::Mode::kRead);
  std::uint64_t hash = 0;
  for (std::uint64_t offset = 0, size = file.size(); offset < size; offset += kPieceBytes) {
    const Bytes piece = file.read(offset, std::min(kPieceBytes, size - offset));
    hash = XXH3_64bits_withSeed(piece.data(), piece.size(), hash);
  }
  return TitleId{hash << 32 | std::random_device()() | 1};
}

bool has_film_extension(const fs::path& path) {
  static const std::set<std::string> kExtensions{
      ".3gp",  ".asf", ".avi", ".divx", ".dv",  ".flv", ".m2t", ".m2ts", ".m4v",
      ".mkv",  ".mov", ".mp4", ".mpeg", ".mpg", ".mts", ".mxf", ".ogv",  ".rm",
      ".rmvb", ".ts",  ".vob", ".webm", ".wmv", ".wtv", ".y4m"};
  return kExtensions.contains(absl::AsciiStrToLower(path.extension().string()));
}

std::set<fs::path> films_in(const fs::path& folder) {
  std::set<fs::path> films;
  for (fs::recursive_directory_iterator entry(folder), end; entry != end; ++entry) {
    if (entry->path().filename().string().starts_with('.')) {
      entry.disable_recursion_pending();
    } else if (!entry->is_directory() && has_film_extension(entry->path())) {
      films.insert(entry->path());
    }
  }
  if (films.empty()) throw Error("there is no film in {}", folder.string());
  return films;
}

// Servers that have lapsed, or have yet to enrol, must not make one copy seem enough.
Directory await_servers(store::Catalog& catalog, const Destination& cluster) {
  constexpr int kSecondsToEnrol = 10;
  const std::size_t needed = std::min(cluster.servers, Title::kUsualCopies);
  for (int waited = 0;; ++waited) {
    Directory directory = catalog.read();
    if (directory.servers.size() >= needed) return directory;
    if (waited == kSecondsToEnrol) {
      throw Error("only {} of the {} servers that a film needs are running",
                  directory.servers.size(), needed);
    }
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
}

}  // namespace

Outcome ingest(const Request& request, const std::function<void(double)>& progress) {
  const Source source = probe(request.file);
  store::Catalog::check_name(request.name);
  const TitleId id = draw_id(source.path);
  std::optional<store::Catalog> catalog;
  if (request.destination) {
    if (const auto known = catalog.emplace(request.destination->store).find(request.name)) {
      if (fingerprint_of(known->id) == fingerprint_of(id)) return {*known, Work::kAlreadyThere};
      throw Error("another film is called \"{}\": retire it, or give this one a --name",
                  request.name);
    }
  }

  const ScratchFile asset;
  Made made = make_asset(source, id, request.stream_kbps, asset.path(), [&](Seconds done) {
    if (source.estimated_length) progress(std::min(1.0, done / *source.estimated_length));
  });
  made.title.name = request.name;
  if (catalog) {
    const Directory directory = await_servers(*catalog, *request.destination);
    replication::place(id, asset.path(), directory, request.destination->keys);
    catalog->publish(made.title);
  }
  return {made.title, made.transcoded ? Work::kTranscoded : Work::kCopied, made.changes};
}

void export_title(const Destination& cluster, std::string_view name,
                  const std::function<std::ostream&()>& open) {
  const Directory directory = store::Catalog(cluster.store).read();
  const Title* title = directory.find(name);
  if (title == nullptr) throw Error("no title is called \"{}\"", name);
  const ScratchFile asset;
  replication::Peers peers(directory, cluster.keys);
  replication::Throttle unlimited;
  replication::refill(title->id, asset.path(), peers[directory.rank_servers(title->id)], unlimited);
  export_asset(asset.path(), title->key, open());
}

std::vector<fs::path> find_films(const std::vector<fs::path>& paths) {
  std::vector<fs::path> films;
  for (const fs::path& path : paths) {
    const std::set<fs::path> found = fs::is_directory(path) ? films_in(path) : std::set{path};
    films.insert(films.end(), found.begin(), found.end());
  }
  return films;
}

}  // namespace kvod::ingest
