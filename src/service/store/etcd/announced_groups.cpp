#include "service/store/etcd/announced_groups.h"

#include "service/store/etcd/client.h"
#include "service/store/format/groups.pb.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"
#include "service/store/known_groups.h"

namespace kvod::store {
namespace {

std::string encode_groups(const StoreConfig& config) {
  stored::Groups out;
  for (const StoreConfig& group : config.groups()) {
    const std::vector<Address> members = group.current().members;
    stored::Groups::Group& listed = *out.add_groups();
    for (std::size_t i = 0; i < members.size(); ++i) {
      stored::Groups::Member& member = *listed.add_members();
      member.set_id(group.ids[i]);
      member.set_ip(members[i].ip);
      member.set_port(members[i].port);
    }
  }
  return versioned(out);
}

}  // namespace

void announce_groups(Client& first, const StoreConfig& config) {
  while (true) {
    const std::string before = first.read(keys::kGroups).value_or(Entry{}).value;
    if (!before.empty()) learn_groups(config, before);
    const std::string after = encode_groups(config);
    if (after == before || config.count_groups() == 1) return;
    const Json change = when({has_value(keys::kGroups, before)}, {put(keys::kGroups, after)});
    if (held(first.commit({change}).results.at(0))) return;
  }
}

void learn_groups(const StoreConfig& config, std::string_view announced) {
  stored::Groups in;
  parse_into(in, announced);
  std::vector<KnownGroups::Group> groups;
  for (const stored::Groups::Group& listed : in.groups()) {
    if (groups.size() == KnownGroups::kMost ||
        (listed.members_size() != 1 && listed.members_size() != 3)) {
      throw Error("the store's list of its groups is damaged");
    }
    KnownGroups::Group& group = groups.emplace_back();
    for (const stored::Groups::Member& member : listed.members()) {
      group.ids.push_back(member.id());
      group.members.push_back({member.ip(), static_cast<std::uint16_t>(member.port())});
    }
  }
  if (config.known) config.known->hear(groups);
}

void learn_groups(const StoreConfig& config, Client& first) {
  if (const std::optional<Entry> announced = first.read(keys::kGroups)) {
    learn_groups(config, announced->value);
  }
}

}  // namespace kvod::store
