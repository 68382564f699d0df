#include "operate/api/api.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "base/io/loop.h"
#include "operate/api/backend.h"
#include "operate/api/ingest_jobs.h"
#include "operate/api/port.h"
#include "operate/api/routes.h"
#include "operate/api/stored_keys.h"
#include "operate/cluster/credentials.h"
#include "operate/upkeep/survey.h"

namespace kvod::api {
namespace {

void follow_keys(const std::stop_token& stop, const store::StoreConfig& config, Gate& gate) {
  store::Client client(config, Gate::kKeysStandFor, stop);
  do {
    try {
      const Time asked = std::chrono::steady_clock::now();
      gate.learn(asked, list_keys(client));
    } catch (const std::exception& error) {
      spdlog::debug("store: no word of the keys: {}", error.what());
    }
  } while (store::rest(stop, kReadKeysEvery));
}

}  // namespace

void run(const cluster::Cluster& cluster, const cluster::Node& node, const Inbox& inbox,
         const std::filesystem::path& program) {
  std::signal(SIGPIPE, SIG_IGN);
  io::Loop loop;
  const io::StopSignals signals(loop, [&](Time) { loop.stop(); });
  Backend backend(cluster);
  IngestJobs jobs(backend, program, inbox);
  Gate gate;
  const std::jthread key_follower(follow_keys, cluster::store_config(cluster), std::ref(gate));

  Handlers handlers{{"showStatus", [&](const Call&) {
                       return Answer{.body = upkeep::survey_with_titles(cluster)};
                     }}};
  for (Handlers some : {route_titles(backend), route_ingests(jobs), route_subscribers(backend),
                        route_places(backend)}) {
    handlers.merge(some);
  }
  const Service service(gate, std::move(handlers));
  const Port port(node, service);
  spdlog::info("the API is at {}", node.address.to_string());
  loop.run();
}

}  // namespace kvod::api
