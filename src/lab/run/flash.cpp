#include "lab/run/flash.h"

#include <fcntl.h>
#include <tbb/parallel_for_each.h>

#include <cstdio>
#include <fstream>

#include "base/os/write_error.h"
#include "film/media/asset_folder.h"
#include "lab/hosts/tool.h"
#include "lab/past/past.h"
#include "operate/cluster/credentials.h"
#include "service/flash/folder/track_folder.h"
#include "service/flash/pool/stored_popularity.h"
#include "service/flash/stock.h"

namespace kvod::lab {
namespace {

namespace fs = std::filesystem;

// Where a generated film is made, or a real one read.
std::function<wire::BlockRef(const wire::BlockName&)> source_of(
    TitleId title, const media::GeneratedCatalog& generated, const cluster::Cluster& cluster) {
  if (generated.find(title) != nullptr) {
    return [&generated](const wire::BlockName& name) { return generated.make_block(name); };
  }
  for (const cluster::Node& server : cluster.all(cluster::Role::kServer)) {
    const fs::path path = server.folder / (media::to_hex(title) + ".asset");
    if (!exists(path)) continue;
    const auto file = std::make_shared<media::File>(path, media::File::Mode::kRead);
    return [file, index = media::AssetIndex::read(*file)](const wire::BlockName& name) {
      return index.read_block(*file, media::AssetIndex::entry_of(name));
    };
  }
  throw Error("no server has film {}", media::to_hex(title));
}

// At one stroke, or the node would make itself a new folder in between.
void swap_with(const fs::path& folder, const fs::path& other) {
  if (renameat2(AT_FDCWD, folder.c_str(), AT_FDCWD, other.c_str(), RENAME_EXCHANGE) != 0) {
    os::cannot_write(folder.string());
  }
}

}  // namespace

// The nodes' files are links to one copy. No page cache is used, so each read is as real.
void preload_flash(const Audience& audience, const cluster::Cluster& cluster) {
  const Scenario& scenario = audience.scenario();
  const Seconds today = to_seconds(std::chrono::system_clock::now().time_since_epoch());
  const flash::Popularity popularity = learn_the_past(audience, today);
  const std::vector<Title>& catalog = audience.catalog();
  Directory directory;
  for (const Title& title : catalog) directory.put(title);
  const flash::Ranking contents = flash::best_contents(
      popularity.rank(directory), from_stream_seconds(scenario.cluster.flash), directory);
  if (contents.empty()) return;

  say("Writing {} tracks to flash", contents.size());
  const std::vector<cluster::Node> nodes = cluster.all(cluster::Role::kAccess);
  const fs::path master = nodes.front().folder.parent_path() / "flash-at-start";
  fs::create_directories(master);
  const media::GeneratedCatalog generated(scenario.catalog);
  tbb::parallel_for_each(contents, [&](flash::TrackId id) {
    flash::TrackFolder folder(master, scenario.stream_bytes_per_s(), generated);
    const auto source = source_of(id.title, generated, cluster);
    const BlockIndex blocks = directory.find(id.title)->timeline.blocks();
    for (BlockIndex block = 0; block < blocks; ++block) {
      folder.write(*source({id.title, id.track, block}));
    }
    folder.finish(id, blocks);
    for (const cluster::Node& node : nodes) {
      fs::create_directories(node.flash->folder);
      fs::create_hard_link(master / file_name(id), node.flash->folder / file_name(id));
    }
  });
  flash::StoredPopularity(cluster::store_config(cluster), std::chrono::seconds(10))
      .amend([&](flash::Popularity& stored) { stored = popularity; });
}

void break_drive(const cluster::Node& node) {
  const fs::path old = node.folder.string() + ".dead-drive";
  fs::remove_all(old);
  fs::create_directories(node.flash->folder);
  std::ofstream(old).close();
  swap_with(node.flash->folder, old);
}

void replace_drive(const cluster::Node& node) { fs::remove_all(node.flash->folder); }

}  // namespace kvod::lab
