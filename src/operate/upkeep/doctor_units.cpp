#include <grp.h>
#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/os/descriptor.h"
#include "operate/upkeep/doctor.h"

namespace kvod::upkeep {
namespace {

namespace fs = std::filesystem;

// These follow packaging/debian/node.service: its ExecStart, User, ProtectHome and ProtectSystem.
constexpr const char* kUnitsClusterFile = "/etc/kvod/cluster.toml";
constexpr const char* kUnitsUser = "kvod";
constexpr std::array kHiddenFromUnits{"/home", "/root", "/run/user"};
constexpr std::array kReadOnlyToUnits{"/usr", "/boot", "/efi", "/etc"};

bool owns_any_of(uid_t user, const cluster::Cluster& cluster) {
  const auto owns = [&](const fs::path& path) {
    struct stat facts{};
    return stat(path.c_str(), &facts) == 0 && facts.st_uid == user;
  };
  return owns(cluster.keys) || std::ranges::any_of(cluster.nodes, [&](const cluster::Node& node) {
           return owns(node.folder) || owns(node.folder.parent_path());
         });
}

std::vector<Finding> check_sandbox(const cluster::Cluster& cluster,
                                   const std::vector<cluster::Node>& local) {
  std::error_code unknown;
  std::vector<Finding> findings;
  const auto forbid = [&](const fs::path& path, const auto& folders, std::string_view how) {
    if (path.empty()) return;
    const std::string real = fs::weakly_canonical(path, unknown).string() + '/';
    for (const std::string_view folder : folders) {
      if (!real.starts_with(fmt::format("{}/", folder))) continue;
      findings.push_back({"units", path, Verdict::kFailure,
                          fmt::format("{} is {} the package's units: move this elsewhere, such as "
                                      "to /var/lib/kvod",
                                      folder, how)});
    }
  };
  forbid(cluster.keys, kHiddenFromUnits, "hidden from");
  for (const cluster::Node& node : local) {
    forbid(node.certificate, kHiddenFromUnits, "hidden from");
    forbid(node.private_key, kHiddenFromUnits, "hidden from");
    for (const fs::path& folder : node.inbox) forbid(folder, kHiddenFromUnits, "hidden from");
    if (!cluster::has_a_folder(node.name.role)) continue;
    for (const fs::path& folder : {node.folder, node.flash ? node.flash->folder : fs::path()}) {
      forbid(folder, kHiddenFromUnits, "hidden from");
      forbid(folder, kReadOnlyToUnits, "read-only to");
    }
  }
  return findings;
}

}  // namespace

std::vector<Finding> enter_units(const cluster::Cluster& cluster,
                                 const std::vector<cluster::Node>& local) {
  const passwd* user = getpwnam(kUnitsUser);
  if (user == nullptr) return {};
  std::error_code unknown;
  const bool packaged = fs::equivalent(cluster.file, kUnitsClusterFile, unknown);
  std::vector<Finding> findings;
  if (packaged) findings = check_sandbox(cluster, local);
  // Root may also have a cluster of its own, of which that user has nothing.
  if (geteuid() == 0 && (packaged || owns_any_of(user->pw_uid, cluster))) {
    const std::string action = fmt::format("become the user {}", kUnitsUser);
    const uid_t uid = user->pw_uid;
    const gid_t gid = user->pw_gid;
    os::checked(initgroups(kUnitsUser, gid), action);
    os::checked(setgid(gid), action);
    os::checked(setuid(uid), action);
    findings.push_back({"units", kUnitsUser, Verdict::kOk, "the checks are made as this user"});
  }
  return findings;
}

}  // namespace kvod::upkeep
