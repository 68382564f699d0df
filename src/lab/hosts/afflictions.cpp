#include "lab/hosts/afflictions.h"

#include "base/os/replace_file.h"
#include "lab/history/json_file.h"

// The processes of one machine share its steady clock.
template <>
struct nlohmann::adl_serializer<kvod::Time> {
  static void to_json(json& out, kvod::Time time) { out = time.time_since_epoch().count(); }
  static void from_json(const json& in, kvod::Time& time) {
    time = kvod::Time(kvod::Duration(in.get<kvod::Duration::rep>()));
  }
};

namespace kvod::line {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Flap, on, off)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LinkFault, since, flap, peers, outbound_loss, inbound_loss, mtu,
                                   multicast, share)
}  // namespace kvod::line

namespace kvod::lab {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Afflictions, links, read_times)

std::filesystem::path Afflictions::file_of(const cluster::Cluster& cluster,
                                           cluster::NodeName node) {
  return cluster.deaf_file(node).replace_extension("faults");
}

Afflictions Afflictions::load(const std::filesystem::path& file) {
  return exists(file) ? read_json<Afflictions>(file) : Afflictions();
}

void Afflictions::save(const std::filesystem::path& file) const {
  os::replace_file(file, nlohmann::json(*this).dump());
}

}  // namespace kvod::lab
