#include "film/ingest/delivery/listing.h"

#include <absl/strings/ascii.h>

#include <regex>
#include <set>

#include "base/core/unicode.h"

namespace kvod::ingest {

namespace fs = std::filesystem;

Listing::Listing(const fs::path& folder) {
  for (fs::directory_iterator entry(folder, error_), end; entry != end; entry.increment(error_)) {
    entries_.emplace(loose(entry->path().filename()), entry->path());
  }
}

std::string Listing::loose(const fs::path& name) {
  return absl::AsciiStrToLower(folded(name.string()));
}

std::vector<fs::path> Listing::called(const std::string& name) const {
  std::vector<fs::path> found;
  for (auto [at, end] = entries_.equal_range(loose(name)); at != end; ++at) {
    found.push_back(at->second);
  }
  return found;
}

std::vector<fs::path> Listing::beginning_with(const std::string& name) const {
  std::vector<fs::path> found;
  for (const std::string& start : {loose(name), "." + loose(name)}) {
    for (auto at = entries_.lower_bound(start);
         at != entries_.end() && at->first.starts_with(start); ++at) {
      found.push_back(at->second);
    }
  }
  return found;
}

fs::path place_of(const fs::path& file) {
  const fs::path path = fs::absolute(file);
  std::error_code unreachable;
  const fs::path folder = fs::canonical(path.parent_path(), unreachable);
  return (unreachable ? path : folder / path.filename()).lexically_normal();
}

bool has_film_extension(const fs::path& file) {
  static const std::set<std::string> kExtensions{
      ".3gp",  ".asf", ".avi", ".divx", ".dv",  ".flv", ".m2t", ".m2ts", ".m4v",
      ".mkv",  ".mov", ".mp4", ".mpeg", ".mpg", ".mts", ".mxf", ".ogv",  ".rm",
      ".rmvb", ".ts",  ".vob", ".webm", ".wmv", ".wtv", ".y4m"};
  return kExtensions.contains(Listing::loose(file.extension()));
}

bool is_xml(const fs::path& file) {
  const std::string extension = Listing::loose(file.extension());
  return extension == ".xml" || extension == ".adi";
}

bool is_hidden(const fs::path& file) { return file.filename().string().starts_with('.'); }

bool is_a_systems_own(const fs::path& folder) {
  static const std::regex kNames(
      R"([#@$~_](recycle|recycled|recycle[. _-]?bin|trash|snapshots?))"     // most makers'
      R"(|@(eadir|tmp|sharebin|sharesnap|syno.*))"                          // Synology
      R"(|@(recently-snapshot|__thumb|transcode))"                          // QNAP
      R"(|@gmt-[0-9.-]+|trashbox|(network )?recycle[. _-]?bin)"             // Samba, Buffalo
      R"(|recycler|system volume information|dfsrprivate|found\.[0-9]{3})"  // Windows
      R"(|plex versions)"                                                   // Plex's smaller copies
      R"(|__macosx|network trash folder|temporary items)");                 // macOS
  // "Recycled" could be a film, but Windows writes its own in capitals.
  return folder.filename() == "RECYCLED" ||
         std::regex_match(Listing::loose(folder.filename()), kNames);
}

}  // namespace kvod::ingest
