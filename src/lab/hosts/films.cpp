#include "lab/hosts/films.h"

#include <fmt/core.h>

#include "base/core/error.h"
#include "lab/hosts/tool.h"
#include "operate/cluster/credentials.h"
#include "operate/cluster/process.h"
#include "service/store/catalog/catalog.h"

namespace kvod::lab {
namespace {

std::string real_name(std::size_t index) { return fmt::format("real-{}", index + 1); }

}  // namespace

void ingest_films(const Scenario& scenario, const cluster::Cluster& cluster) {
  for (std::size_t i = 0; i < scenario.films.size(); ++i) {
    run_program({cluster::this_program(), "ingest", "--cluster", cluster.file, "--name",
                 real_name(i), std::filesystem::absolute(scenario.films[i])});
    if (i >= scenario.catalog.copies.size()) continue;
    run_program({cluster::this_program(), "titles", "--cluster", cluster.file, "copies",
                 real_name(i), std::to_string(scenario.catalog.copies[i])});
  }
}

std::vector<Title> ranked_catalog(const Scenario& scenario, const cluster::Cluster& cluster) {
  std::vector<Title> titles = media::GeneratedCatalog(scenario.catalog).titles();
  for (std::size_t i = 0; i < scenario.films.size(); ++i) {
    std::optional<Title> real = store::Catalog(cluster::store_config(cluster)).find(real_name(i));
    if (!real) {
      throw Error("{} has not been ingested as {}", scenario.films[i].string(), real_name(i));
    }
    real->count_in_streams_of(cluster.budgets.bitrate_kbps);
    titles.at(i) = std::move(*real);
  }
  return titles;
}

void put_on_air(const Scenario& scenario, const cluster::Cluster& cluster, Date start) {
  if (scenario.catalog.live_since.empty()) return;
  const media::GeneratedCatalog films(scenario.catalog);
  store::Catalog catalog(cluster::store_config(cluster));
  for (const auto& [rank, since] : scenario.catalog.live_since) {
    Title title = films.titles().at(rank - 1);
    title.timeline.extent.live_since = since + start.time_since_epoch();
    catalog.publish(title);
  }
}

history::Facts facts_of_run(const Scenario& scenario, const cluster::Cluster& cluster,
                            const std::vector<Title>& catalog) {
  Directory directory = cluster.directory();
  for (const Title& title : catalog) directory.put(title);
  return history::facts_of(scenario, "run", directory);
}

}  // namespace kvod::lab
