#include "service/store/member/member_folder.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "base/core/error.h"
#include "base/os/durable.h"
#include "base/os/replace_file.h"
#include "base/tls/credentials.h"

namespace kvod::store {
namespace {

namespace fs = std::filesystem;

std::string describe(const StoreConfig& config, std::size_t index) {
  std::string text = fmt::format("member {} of", index);
  for (const Address& member : config.members) text += " " + member.to_string();
  return text;
}

}  // namespace

void make_private_folder(const fs::path& folder) {
  os::make_folders_durably(folder);
  fs::permissions(folder, fs::perms::owner_all);
}

MemberFolder::MemberFolder(fs::path root, const StoreConfig& config, std::size_t index)
    : root_(std::move(root)) {
  make_private_folder(root_);

  // etcd would carry on under the identity and addresses in its data, whatever it is told.
  const std::string identity = describe(config, index);
  std::string before;
  std::getline(std::ifstream(root_ / "identity"), before);
  if (fs::exists(data()) && before.starts_with("member") && before != identity) {
    throw Error("{} holds the data of {}, not of {}; to move a store, back it up and restore it",
                root_.string(), before, identity);
  }
  if (before != identity) {
    os::replace_file(root_ / "identity", identity + "\n");
    os::sync_with_name(root_ / "identity");
  }

  const tls::Credentials credentials = tls::derive_credentials(config.secret, config.members);
  os::replace_file(certificate(), credentials.certificate_pem);
  os::replace_file(key(), credentials.key_pem);
}

void MemberFolder::make_data_folders() const {
  for (const fs::path& folder : {data(), data() / "member", data() / "member/snap"}) {
    make_private_folder(folder);
  }
}

void MemberFolder::sync_database_name() const { os::sync(data() / "member/snap"); }

void MemberFolder::set_data_aside(std::string_view reason) const {
  spdlog::warn("store: {}; moving the data to {}", reason, damaged_data().string());
  fs::remove_all(damaged_data());
  os::move_durably(data(), damaged_data());
}

}  // namespace kvod::store
