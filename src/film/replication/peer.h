#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>

#include "base/core/directory.h"
#include "film/replication/throttle.h"
#include "protocol/auth/keys.h"

namespace httplib {
class Client;
class Result;
}  // namespace httplib

namespace kvod::replication {

// Another server's FilmService. Every call blocks, and throws Error naming the server. Once it has
// failed to answer, it is not waited for again: make a new Peer to try anew.
class Peer {
 public:
  // With an `id`, another server at that address refuses every request.
  Peer(Address server, const auth::Keys& keys, std::optional<ServerId> id = {});
  ~Peer();

  bool confirms(TitleId title);  // that it has the film whole; silence is a no, and no error
  bool verifies(TitleId title, Throttle& throttle);  // the same, once it has read every block
  Bytes read(TitleId title, std::uint64_t offset, std::size_t bytes);  // unverified
  std::string attachments(TitleId title);
  // Returns once the server has verified the film and has it on disk for good.
  void upload(TitleId title, const std::filesystem::path& asset);

 private:
  httplib::Result get(const std::string& path);
  void require(const httplib::Result& result, int status) const;

  std::string name_;
  std::unique_ptr<httplib::Client> http_;
  std::optional<std::string_view> silence_;  // why it gave no answer, once it has not
};

// A Peer for each server in a directory, for one round of work. Each is made at its first use,
// because deriving its certificates takes 2 ms.
class Peers {
 public:
  Peers(const Directory& directory, const auth::Keys& keys)
      : addresses_(directory.servers), keys_(keys) {}

  Peer& operator[](ServerId server);
  std::vector<Peer*> operator[](const std::vector<ServerId>& servers);

 private:
  std::map<ServerId, Address> addresses_;
  auth::Keys keys_;
  std::map<ServerId, Peer> peers_;
};

}  // namespace kvod::replication
