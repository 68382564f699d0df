#pragma once

#include "film/media/generated.h"
#include "operate/cluster/cluster.h"

namespace kvod::cluster {

inline media::CatalogSpec generated_spec(const Cluster& cluster) {
  return {.titles = static_cast<int>(cluster.generated.titles),
          .shortest = cluster.generated.shortest_s,
          .longest = cluster.generated.longest_s,
          .bitrate_kbps = static_cast<int>(cluster.budgets.bitrate_kbps),
          .fps = cluster.generated.fps,
          .seed = cluster.generated.seed,
          .copies = cluster.generated.copies,
          .rates = cluster.generated.rates,
          .borrow = cluster.generated.borrow_s};
}

}  // namespace kvod::cluster
