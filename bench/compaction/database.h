#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>

#include "real_store.h"

namespace kvod::store {

// Of a store that is years old.
struct Contents {
  std::uint64_t subscribers = 220'000;
  std::uint64_t titles = 6000;
  std::uint64_t positions = 25'000'000;
  std::uint64_t days = 34;  // of records, at one session every other day for each subscriber
  bool loose = false;
};

void add_options(CLI::App& app, Contents& contents);

// Kills a store that has only just begun, and writes each group's database for it. Sending 25
// million positions through etcd would take half an hour. Returns the number of keys.
std::uint64_t fill(RealStore& store, const Contents& contents);
void start_with(RealStore& store, const Contents& contents);

double resident_gb(const RealStore& store);  // of the first member

}  // namespace kvod::store
