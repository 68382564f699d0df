#pragma once

#include <map>
#include <mutex>

#include "protocol/auth/token.h"
#include "service/store/catalog/directory_file.h"

namespace kvod::gateway::rtsp {

// An RTSP player brings back only its URL, so the gateway keeps its grant for it, on disk, until
// the viewing is over. For any thread.
class PassBook {
 public:
  explicit PassBook(std::filesystem::path file);

  // A digest, so that the disk has no token and names no subscriber.
  static std::string key_of(const auth::Token& token, const std::string& path);

  // The grant, or nothing. The screen and the keys make one of a pass that 3.0.0 stored.
  std::string find(const std::string& key, ScreenId screen, const auth::Keys& keys,
                   auth::WallTime now) const;
  void keep(const std::string& key, const std::string& grant, auth::WallTime now);
  void drop(const std::string& key, const std::string& grant);
  // The viewing has reached its film's end. That holds until its grant is next kept.
  void note_end(const std::string& key, const std::string& grant);
  bool is_at_the_end(const std::string& key) const;

 private:
  store::Entries::const_iterator entry_of(const std::string& key) const;

  mutable std::mutex mutex_;
  store::DirectoryFile file_;
  store::Entries entries_;
};

}  // namespace kvod::gateway::rtsp
