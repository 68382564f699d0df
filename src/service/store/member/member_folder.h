#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

#include "base/core/level.h"
#include "base/tls/credentials.h"
#include "service/store/store_config.h"

namespace kvod::store {

// Durably. etcd complains of any other.
void make_private_folder(const std::filesystem::path& folder);

// All that one member keeps on disk.
class MemberFolder {
 public:
  struct Database {
    std::string identity;  // changes when the file is replaced; empty if there is none
    std::int64_t bytes = 0;
    std::filesystem::file_time_type written;  // it, or one that is being received
  };

  // Makes it private and writes the credentials. Throws Error if it is another member's, or
  // holds data of a level that the program lacks.
  MemberFolder(std::filesystem::path root, const StoreConfig& config, std::size_t index);

  std::filesystem::path data() const { return root_ / "etcd"; }
  std::filesystem::path database_file() const { return data() / "member/snap/db"; }
  std::filesystem::path damaged_data() const { return root_ / "etcd.damaged"; }
  std::filesystem::path incoming_data() const { return root_ / "etcd.incoming"; }
  std::filesystem::path certificate() const { return root_ / "certificate.pem"; }
  std::filesystem::path key() const { return root_ / "key.pem"; }

  // etcd reads them for each connection. Does nothing unless they are damaged or missing.
  void write_credentials() const;

  std::uint64_t room_bytes() const;  // free on its disk; the most there can be if that is unknown
  Database database() const;
  // A database that came from another member, by the guard's doing or by etcd's, has that member's
  // damage too. It is a copy until it is vouched for.
  bool database_is_copy() const;
  void expect_a_copy() const;
  void vouch_for(const std::string& identity) const;

  // etcd syncs its log and the log's name, but not the folders that it makes above that, nor the
  // name of its database. These do: the first before it starts, the second once it listens. A
  // database that etcd has made for itself in between is vouched for.
  void make_data_folders() const;
  void adopt_database() const;

  // Writes the level that this process knows into the identity, if that has a lower one.
  void keep_level();

  // Its data was made while this member had another address.
  bool has_moved() const;

  // The one that was last kept, if there is data.
  std::optional<Placement> placement() const;
  void keep(const Placement& placement) const;  // durably

  // Moves data() to damaged_data(), and logs why.
  void set_data_aside(std::string_view reason) const;

 private:
  std::string read_identity() const;
  void write_identity(const std::string& identity) const;
  // Each of these files is a line and its checksum. One that is damaged reads as empty.
  void write(std::string_view name, const std::string& line) const;
  std::string read(std::string_view name) const;

  std::filesystem::path root_;
  std::size_t index_;
  std::string identity_;
  Level level_kept_ = Level::kFirst;
  tls::Credentials credentials_;
};

}  // namespace kvod::store
