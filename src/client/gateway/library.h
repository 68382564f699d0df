#pragma once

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

  bool is_loaded() const;
  std::optional<Title> find(std::string_view name) const;
  // The titles whose names hold every word, in any case.
  Matches search(std::string_view words, std::size_t skip, std::size_t limit) const;

 private:
  mutable std::mutex mutex_;
  std::vector<Title> titles_;
  bool loaded_ = false;
};

}  // namespace kvod::gateway
