#pragma once

#include <functional>
#include <string>
#include <vector>

#include "service/store/etcd/client.h"
#include "service/store/format/values.h"

// Nodes remember titles and purges that a store which was made anew has lost. They may not put them
// back themselves, or viewers could open films before their places were restored. So they offer
// them, and a restore takes them up.
namespace kvod::store {

// Then marks `node` as heard, even if it offers nothing.
void make_offer(Client& client, const std::string& node, const Entries& entries);

// Waits a few seconds for these nodes to be heard, and returns those that were not.
std::vector<std::string> await_offers(Client& client, std::vector<std::string> nodes);

void visit_offers(
    Client& client,
    const std::function<void(const std::string& key, const std::string& value)>& visit);

}  // namespace kvod::store
