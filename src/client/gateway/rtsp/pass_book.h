#pragma once

#include <map>
#include <mutex>

#include "client/gateway/pass.h"
#include "client/gateway/url.h"
#include "service/store/catalog/directory_file.h"

namespace kvod::gateway::rtsp {

// An RTSP player brings back only its URL, so the gateway keeps its pass for it, on disk. Only a
// viewing that was cut off by the gateway's own end is found again. For any thread.
class PassBook {
 public:
  explicit PassBook(std::filesystem::path file);

  // A digest, so that the disk has no token and names no subscriber.
  static std::string key_of(const Url& url);

  std::optional<Pass> find_cut_off(const std::string& key) const;
  void begin(const std::string& key, const Pass& pass);
  void end(const std::string& key, const Pass& pass);
  // The gateway is stopping, so the viewings that end from now on are cut off.
  void close();

 private:
  struct Entry {
    Pass pass;
    bool cut_off = false;
  };

  void write();

  mutable std::mutex mutex_;
  store::DirectoryFile file_;
  std::map<std::string, Entry> entries_;
  bool closed_ = false;
};

}  // namespace kvod::gateway::rtsp
