#pragma once

#include <stop_token>

#include "service/store/store_config.h"

namespace kvod::store {

// What a reading of every key on two members shows.
struct Differences {
  bool any = false;  // in keys or values; etcd's own notes on them are not compared
  // It has a value that fails its checksum where the other's passes, a key that its own index
  // does not know, or one that fails its value's mark where the other's passes.
  bool own_is_faulty = false;
  bool other_is_faulty = false;
  bool in_a_records_key = false;  // both have one write, with its value, but under different keys
};

// The store may be in use meanwhile. Throws Error if either member stops answering.
Differences find_differences(const StoreConfig& config, std::size_t self, std::size_t other,
                             const std::stop_token& stop);

// Reads every key of one member, for a value that fails its checksum or its mark. Throws likewise.
bool holds_damage(const StoreConfig& config, std::size_t member, const std::stop_token& stop);

}  // namespace kvod::store
