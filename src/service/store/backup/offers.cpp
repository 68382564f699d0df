#include "service/store/backup/offers.h"

#include <xxhash.h>

#include <algorithm>
#include <random>

#include "service/store/backup/stored_catalog.h"
#include "service/store/format/keys.h"
#include "service/store/migrations/first_level/to_first_level.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kBytesInAPart = 100'000;
constexpr Duration kTimeToOffer = 15s;

}  // namespace

// Most nodes have the same to offer. Parts are named by their content and sent in a random order,
// so each is sent about once.
void make_offer(Client& client, const std::string& node, const Entries& entries) {
  std::vector<Entries> parts;
  std::size_t bytes = kBytesInAPart;
  for (const auto& entry : entries) {
    if (bytes >= kBytesInAPart) {
      parts.emplace_back();
      bytes = 0;
    }
    bytes += entry.first.size() + entry.second.size();
    parts.back().insert(entry);
  }
  std::ranges::shuffle(parts, std::random_device());
  for (const Entries& part : parts) {
    const std::string value = encode(part);
    const std::string key =
        fmt::format("{}{:x}", keys::kOffers, XXH3_64bits(value.data(), value.size()));
    if (held(client.commit({when({last_changed(one_key(key), 0)}, {})}).results.at(0))) {
      client.commit({put(key, value)});
    }
  }
  client.commit({put(std::string(keys::kHeard) + node, "yes")});
}

std::vector<std::string> await_offers(Client& client, std::vector<std::string> nodes) {
  const Time give_up = std::chrono::steady_clock::now() + kTimeToOffer;
  do {
    client.scan(keys::kHeard, 0, [&](const Entry& heard) {
      std::erase(nodes, heard.key.substr(keys::kHeard.size()));
    });
  } while (!nodes.empty() && std::chrono::steady_clock::now() < give_up && rest({}, 100ms));
  return nodes;
}

Offers read_offers(Client& client) {
  Offers offers;
  client.scan(keys::kOffers, 0, [&](const Entry& part) {
    for (const auto& [key, value] : decode_entries(part.value)) offers.catalog.add(key, value);
    offers.keys.push_back(part.key);
  });
  return offers;
}

void require_whole_catalog(Client& client) {
  await_migrated_catalog(client);
  if (client.read(keys::kRestoring)) throw Error("the store is being restored; finish that first");
  const Offers offers = read_offers(client);
  if (offers.keys.empty()) return;
  // A node may have made its offer just as a restore ended.
  if (const std::size_t lost = offers.catalog.lead_over(read_catalog(client)); lost > 0) {
    throw Error(
        "the store has lost its catalog, or part of it: nodes remember {} titles that it lacks or "
        "has out of date. First `kvod restore FILE`, or `kvod restore --from-nodes`",
        lost);
  }
}

void note_that_a_node_is_awaited(Client& client) { client.commit({put(keys::kUnheard, "yes")}); }

void require_a_node_heard(Client& client) {
  if (!client.read(keys::kUnheard) || !client.read_all(keys_under(keys::kHeard)).empty()) return;
  throw Error(
      "no node has said what it remembers since the restore: start them, and use `kvod restore "
      "--from-nodes`");
}

}  // namespace kvod::store
