#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "service/store/etcd/connection.h"
#include "service/store/member/wal_file.h"

namespace kvod::http {
class Server;
}

namespace kvod::store {

// Lets the other members' guards read the files in etcd's data folder.
void serve_disk(http::Server& server, const std::filesystem::path& data_folder);

// The data folder of another member. Calls throw Unanswered if it cannot be read.
class PeerDisk {
 public:
  using Listing = std::map<std::string, std::uint64_t>;  // names and sizes

  PeerDisk(const StoreConfig& config, std::size_t member, const std::stop_token& stop);

  // `folder` is "wal" or "snap".
  Listing list(std::string_view folder);
  void copy(std::string_view folder, const Listing::value_type& file,
            const std::filesystem::path& to);

  // The database of an etcd that runs, whose file is never whole at any one moment.
  void copy_live_database(const std::filesystem::path& to);

  // Visits the log's records, from the file that should hold entry `first` to the last sound one,
  // or until `visit` returns false.
  void read_log(std::uint64_t first, const std::function<bool(const wal::Record&)>& visit);

 private:
  std::string fetch(const std::string& path);
  std::string piece(std::string_view folder, std::string_view name, std::uint64_t offset);

  Connection guard_;
  Connection etcd_;
};

}  // namespace kvod::store
