#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/core/directory.h"

namespace kvod::gateway {

// The titles on offer, for any thread to read.
class Library {
 public:
  struct Matches {
    std::size_t total = 0;
    std::vector<Title> page;  // by name
  };

  void replace(const Directory& directory);

  bool is_loaded() const { return snapshot() != nullptr; }
  std::optional<Title> find(std::string_view name) const;
  // The titles whose names hold every word, whatever its case and accents.
  Matches search(std::string_view words, std::size_t skip, std::size_t limit) const;

 private:
  struct Entry {
    std::string name;  // canonical
    std::string searchable;
    Title title;
  };
  using Entries = std::vector<Entry>;

  std::shared_ptr<const Entries> snapshot() const;

  mutable std::mutex mutex_;
  std::shared_ptr<const Entries> entries_;
};

}  // namespace kvod::gateway
