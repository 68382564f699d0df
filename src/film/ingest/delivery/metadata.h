#pragma once

#include <filesystem>

#include "base/core/title.h"

namespace kvod::ingest {

// What a sidecar says of a film.
struct Metadata {
  std::string name;  // empty if it gives none
  About about;       // but for the poster
  LicenceWindow window;
  std::string window_as_written;  // the same in every time zone
  std::vector<std::string> labels;
  std::filesystem::path poster;  // empty if it has none
  bool clears_labels = false;    // it has a list of them, and that is empty
  std::string movie_md5;         // in small hexadecimal digits; empty if it gives none
  std::chrono::system_clock::time_point written;  // when its file last was
};

// Each takes 2027-01-31, 2027-01-31T20:00:00, or that with a zone. With no zone it is this
// machine's time, and a date alone stands for the whole day. They only ever narrow the window.
// Throw Error.
void open_no_sooner_than(const std::string& time, Metadata& metadata);
void close_no_later_than(const std::string& time, Metadata& metadata);

// Reads a sidecar of kvod's own. Throws Error.
Metadata read_toml_sidecar(const std::filesystem::path& file);

}  // namespace kvod::ingest
