#include "film/ingest/publish.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/core/error.h"
#include "film/replication/place.h"

namespace kvod::ingest {
namespace {

using namespace std::chrono_literals;

// The servers as they are once `enough` says so, or after ten seconds.
Directory await_servers(store::Catalog& catalog,
                        const std::function<bool(const Directory&)>& enough) {
  const Time give_up = std::chrono::steady_clock::now() + 10s;
  while (true) {
    Directory directory = catalog.read_servers();
    if (enough(directory) || std::chrono::steady_clock::now() > give_up) return directory;
    std::this_thread::sleep_for(100ms);
  }
}

std::vector<std::string> names_of(const std::vector<ServerId>& servers) {
  std::vector<std::string> names;
  names.reserve(servers.size());
  for (const ServerId server : servers) names.push_back(fmt::format("server:{}", raw(server)));
  return names;
}

[[noreturn]] void refuse_for_disks(std::string_view why, const std::vector<ServerId>& servers) {
  throw Error(
      "{} ({}): start those servers and mount their disks or, if the disks are gone for good, add "
      "--disks-gone",
      why, fmt::join(names_of(servers), ", "));
}

// The servers on whose disks the film was last seen. One that runs takes a moment to note that a
// file has gone from its disk.
std::vector<ServerId> last_seen_on(TitleId film, store::Catalog& catalog) {
  const Time give_up = std::chrono::steady_clock::now() + 10s;
  while (true) {
    std::vector<ServerId> servers;
    bool awaited = false;
    for (const auto& [server, disk] : catalog.read_disks()) {
      awaited |= disk.awaited.contains(film);
      if (disk.films.contains(film) || disk.awaited.contains(film)) servers.push_back(server);
    }
    if (servers.empty() || awaited || std::chrono::steady_clock::now() > give_up) return servers;
    std::this_thread::sleep_for(200ms);
  }
}

// Until a disk is on record as holding it, a power cut would leave no sign that the film's disks
// are only away. Servers note that within half a second.
void await_record_on_a_disk(TitleId film, store::Catalog& catalog) {
  const Time give_up = std::chrono::steady_clock::now() + 10s;
  const auto holds_it = [&](const auto& disk) { return disk.second.films.contains(film); };
  while (std::ranges::none_of(catalog.read_disks(), holds_it) &&
         std::chrono::steady_clock::now() < give_up) {
    std::this_thread::sleep_for(50ms);
  }
}

void place(TitleId title, const std::filesystem::path& asset, store::Catalog& catalog,
           const Destination& cluster) {
  // Servers that have lapsed, or have yet to enrol, must not make one copy seem enough.
  const std::size_t needed = std::min(cluster.servers, Title::kUsualCopies);
  const Directory directory =
      await_servers(catalog, [&](const Directory& now) { return now.servers.size() >= needed; });
  if (directory.servers.size() < needed) {
    throw Error("only {} of the {} servers that a film needs are running", directory.servers.size(),
                needed);
  }
  // If the store has only just been lost, they may not yet have said so.
  catalog.require_whole(names_of(directory.rank_servers(title, needed)));
  replication::place(title, asset, directory, cluster.keys);
  // The copies are safe already. This only lets the first viewers find all of them.
  await_servers(catalog,
                [&](const Directory& now) { return now.copies_of(title).size() >= needed; });
  await_record_on_a_disk(title, catalog);
}

bool is_on_the_air(TitleId title, const Directory& directory, const auth::Keys& keys) {
  replication::Peers peers(directory, keys);
  std::vector<ServerId> servers = directory.holders(title);
  std::ranges::copy(directory.rank_servers(title), std::back_inserter(servers));
  return std::ranges::any_of(peers[servers], [&](auto* peer) { return peer->confirms(title); });
}

}  // namespace

std::vector<TitleId> assets_off_the_air(const Title& edition, const Directory& directory,
                                        const auth::Keys& keys) {
  std::vector<TitleId> assets = edition.assets_of_edition();
  std::erase_if(assets, [&](TitleId asset) { return is_on_the_air(asset, directory, keys); });
  return assets;
}

void require_disks(TitleId title, const std::optional<Title>& old, store::Catalog& catalog,
                   const Destination& cluster) {
  const Directory directory = catalog.read_servers();
  for (const TitleId lost :
       old ? assets_off_the_air(*old, directory, cluster.keys) : std::vector<TitleId>()) {
    const std::vector<ServerId> servers = last_seen_on(lost, catalog);
    if (!servers.empty()) refuse_for_disks("its copies lie on disks that are away", servers);
  }
  std::map<ServerId, store::DiskRecord> disks = catalog.read_disks();
  const auto is_on_view = [&](TitleId film) {
    const std::optional<Title> listed = catalog.find(film);
    return listed && !listed->retired;
  };
  const std::vector<ServerId> keepers = directory.rank_servers(title, Title::kUsualCopies);
  const auto awaits_its_disk = [&](ServerId server) {
    return std::ranges::any_of(disks[server].awaited, is_on_view);
  };
  if (!keepers.empty() && std::ranges::all_of(keepers, awaits_its_disk)) {
    refuse_for_disks("every server that would keep it is without its disk", keepers);
  }
}

void publish(const std::vector<AssetFile>& assets, const std::string& film_id,
             const store::Attachments& attachments, const std::function<void()>& list,
             store::Catalog& catalog, const Destination& cluster) {
  for (const AssetFile& asset : assets) catalog.announce(asset.id, film_id);
  try {
    catalog.attach(assets.at(0).id, attachments);
    for (const auto& [id, path] : assets) place(id, path, catalog, cluster);
    list();
  } catch (const Error& failure) {
    try {
      for (const AssetFile& asset : assets) catalog.abandon(asset.id);
    } catch (const Error&) {
      throw Error("{}; its copies will be deleted once it is ingested again", failure.what());
    }
    throw;
  }
  catalog.abandon_rivals_of(film_id);
}

}  // namespace kvod::ingest
