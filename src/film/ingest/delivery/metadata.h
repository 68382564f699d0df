#pragma once

#include <filesystem>

#include "service/store/film.h"

namespace kvod::ingest {

// In the zone `local`, unless it has its own. A date with no time of day stands for the midnight
// `days` after its start. Throws Error.
std::chrono::sys_seconds parse_time(const std::string& text, int days, const std::string& local);

// A licence window as a sidecar spells it, which is the same in every time zone.
class WrittenWindow {
 public:
  // Each takes 2027-01-31, 2027-01-31T20:00:00, or that with a zone. A date alone stands for the
  // whole day. They only ever narrow the window. Throw Error.
  void open_no_sooner_than(const std::string& time) { add({Edge::kOpens, time}); }
  void close_no_later_than(const std::string& time) { add({Edge::kCloses, time}); }

  // Throws Error if a time has no zone, and `zone` names none.
  LicenceWindow in(const std::string& zone) const;
  std::string text() const;
  bool empty() const { return bounds_.empty(); }
  bool operator==(const WrittenWindow&) const = default;

 private:
  enum class Edge : std::uint8_t { kOpens, kCloses };
  using Bound = std::pair<Edge, std::string>;

  void add(Bound bound);

  std::vector<Bound> bounds_;
};

std::string machines_zone();  // its name, which may not be a valid one
bool is_zone(const std::string& name);

// What a sidecar says of a film.
struct Metadata {
  std::string id;  // empty if it gives none, like the next
  std::string name;
  About about;  // but for the poster
  std::uint32_t year = 0;
  WrittenWindow window;
  std::vector<std::string> labels;
  std::filesystem::path poster;                   // empty if it has none
  bool clears_labels = false;                     // it has a list of them, and that is empty
  std::chrono::system_clock::time_point written;  // when its file last was

  // Only a package has these.
  std::uint64_t package = 0;  // the checksum of its file
  store::Revision revision;
  std::string movie_md5;  // in small hexadecimal digits; empty if it gives none
  std::optional<Seconds> run_time;
  std::string protection;  // the field that asks for some, if any does
};

// Reads a sidecar of kvod's own. Throws Error.
Metadata read_toml_sidecar(const std::filesystem::path& file);

}  // namespace kvod::ingest
