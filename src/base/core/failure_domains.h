#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/core/ids.h"

namespace kvod {

class Directory;

enum class DomainId : std::uint64_t {};

// The nodes that room is kept for losing at once. A domain is a site if the service could outlast
// that, and otherwise one node. See journal/sites.md.
class FailureDomains {
 public:
  // With fewer, one of them has most of a recording's voters, and half of the servers would idle.
  static constexpr std::size_t kFewestSites = 3;

  FailureDomains() = default;  // each node alone
  explicit FailureDomains(const Directory& directory);

  DomainId of(ServerId server) const;
  DomainId of(AccessId node) const;

  // The sites of servers are the domains that are numbered below this. It is 0 or at least three.
  std::size_t sites() const { return sites_; }
  std::vector<ServerId> servers_in(DomainId site) const;  // none, unless it is a site
  int most_servers() const { return most_servers_; }      // in any one domain
  // The copies that a title needs so that this many are left after any one failure.
  std::size_t copies_to_leave(std::size_t left) const;

  bool operator==(const FailureDomains&) const = default;

 private:
  // In order of id, and only those whose domain is a site.
  std::vector<std::pair<ServerId, DomainId>> servers_;
  std::vector<std::pair<AccessId, DomainId>> access_nodes_;
  std::size_t sites_ = 0;  // of servers
  int most_servers_ = 1;
};

}  // namespace kvod
