#pragma once

#include <string>

namespace kvod::store {

class Client;

// A store is named by the date at which a node first found it, so one that is made anew has another
// name. Blocks, and throws Error.
std::string name_of_store(Client& client);

}  // namespace kvod::store
