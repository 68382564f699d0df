#include "service/store/catalog/directory_entries.h"

#include <spdlog/spdlog.h>

#include "base/core/error.h"
#include "service/store/etcd/level_keys.h"
#include "service/store/format/film_values.h"
#include "service/store/format/keys.h"

namespace kvod::store {
namespace {

void erase_server(Directory& directory, ServerId id) {
  directory.servers.erase(id);
  directory.sites.erase(id);
  directory.inventories.erase(id);
}

void put_server(Directory& directory, ServerId id, ServerEntry server) {
  erase_server(directory, id);
  directory.servers[id] = server.address;
  if (!server.site.empty()) directory.sites[id] = server.site;
  directory.inventories[id] = std::make_shared<const Inventory>(std::move(server.inventory));
}

// A title leaves the directory only by the mark of its purge.
void erase_from(Directory& directory, std::string_view key) {
  const std::uint64_t id = keys::id_in(key);
  if (key.starts_with(keys::kServers)) erase_server(directory, static_cast<ServerId>(id));
  if (key.starts_with(keys::kAccessNodes)) directory.access_nodes.erase(static_cast<AccessId>(id));
}

std::vector<TitleId> put_into(Directory& directory, std::string_view key, std::string_view value) {
  std::vector<TitleId> titles;
  const std::uint64_t id = keys::id_in(key);
  if (key.starts_with(keys::kFilms)) {
    Film film = decode_film(value);
    film.drop_editions(directory.purged);
    for (const auto& [asset, edition] : film.editions) {
      for (Title& title : film.titles(edition)) {
        titles.push_back(title.id);
        directory.put(std::move(title));
      }
    }
  }
  if (key.starts_with(keys::kPurged)) {
    const TitleId title = decode_name(value);
    directory.purged.insert(title);
    directory.erase(title);
    titles.push_back(title);
  }
  if (key.starts_with(kLevelKeys)) {
    directory.level = std::max(directory.level, static_cast<Level>(id));
  }
  if (key.starts_with(keys::kServers)) {
    put_server(directory, static_cast<ServerId>(id), decode_server(value));
  }
  if (key.starts_with(keys::kAccessNodes)) {
    directory.access_nodes.insert_or_assign(static_cast<AccessId>(id), decode_node(value));
  }
  return titles;
}

}  // namespace

std::vector<TitleId> apply(const Entry& entry, Directory& directory) {
  try {
    if (!entry.value.empty()) return put_into(directory, entry.key, entry.value);
    erase_from(directory, entry.key);
  } catch (const Error& error) {
    spdlog::error("store: {}: {}", entry.key, error.what());
  }
  return {};
}

}  // namespace kvod::store
