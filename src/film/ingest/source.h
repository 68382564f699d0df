#pragma once

#include <filesystem>
#include <optional>

#include "base/core/time.h"

namespace kvod::ingest {

// What a film file's header says. Only a survey of the whole file is trusted for the rest.
struct Source {
  // How the file stood when it was first looked at. The times are in nanoseconds.
  struct State {
    std::int64_t bytes = 0;
    std::int64_t written = 0;
    std::int64_t touched = 0;  // also by a new owner, mode or link
    std::uint64_t inode = 0;

    bool operator==(const State&) const = default;
  };

  std::filesystem::path path;  // absolute
  State state;
  std::optional<Seconds> declared_length;  // if the container records one that can be true
  std::optional<Seconds> estimated_length;
};

// Throws Error, saying why, if the file is plainly no film, or is too long or cut short.
Source probe(const std::filesystem::path& file);

// Each pass of ingest opens the file again. Throws Error if it has been written or replaced since
// it was probed. Returns false if only its contents can tell.
bool require_unchanged(const Source& source);
[[noreturn]] void refuse_as_changed();

// Reads the file through. `md5` is in small hexadecimal digits. Throws Error.
void require_checksum(const Source& source, std::string_view md5);

}  // namespace kvod::ingest
