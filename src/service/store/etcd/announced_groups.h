#pragma once

#include <string_view>

#include "service/store/store_config.h"

// Group 0 says where the other groups are. So a node or a command follows its subscribers to a
// group that its own cluster file does not have yet.
namespace kvod::store {

class Client;

inline constexpr std::string_view kTwoOwners =
    "group 0 of the store has places and has never been split, but other groups have subscribers. "
    "If their folders are from an earlier store, empty them. If group 0 was restored while they "
    "were "
    "down, theirs are the newer places: empty group 0, and restore it again while they run";

// `first` is a client of group 0. It never takes a group off the list. Throws Error.
void announce_groups(Client& first, const StoreConfig& config);

// Adds those of a value of keys::kGroups to the process's own. Throws Error if it cannot be read.
void learn_groups(const StoreConfig& config, std::string_view announced);
void learn_groups(const StoreConfig& config, Client& first);

}  // namespace kvod::store
