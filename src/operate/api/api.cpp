#include "operate/api/api.h"

#include <spdlog/spdlog.h>

#include "base/io/loop.h"
#include "operate/api/backend.h"
#include "operate/api/ingest_jobs.h"
#include "operate/api/port.h"
#include "operate/api/routes.h"
#include "operate/api/stored_keys.h"
#include "operate/cluster/credentials.h"
#include "operate/cluster/process.h"
#include "operate/cluster/program_status.h"
#include "operate/upkeep/survey.h"
#include "service/store/subscribers/issuing.h"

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

// Anybody may read them, so they name no address or path.
Json describe_troubles(const Gate& gate, const Backend& backend, const std::string& fingerprint,
                       const nlohmann::json& drain) {
  Json troubles = Json::array();
  if (!gate.knows_keys(io::Loop::now())) {
    troubles.push_back({{"kind", "store_unreachable"},
                        {"sentence", "cannot reach the store, so it takes no key"},
                        {"fault", true}});
  }
  const char* why = drain["draining"]                               ? "draining"
                    : !backend.has_directory() || !troubles.empty() ? "waiting for the store"
                                                                    : nullptr;
  Json status{{"troubles", troubles},
              {"healthy", why == nullptr},
              {"trouble", why == nullptr ? Json() : why},
              {"has_catalog", backend.has_directory()},
              {"key_fingerprint", fingerprint}};
  status.update(Json(drain));
  status.update(Json(cluster::program_status()));
  return status;
}

Handlers route_the_node(const Gate& gate, Backend& backend, IngestJobs& jobs,
                        const cluster::DrainSwitch& drain) {
  const std::string fingerprint = auth::fingerprint(cluster::load_keys(backend.cluster()));
  const auto check_health = [&backend, &drain](const Call&) {
    if (drain.is_draining()) throw Problem(Status::kUnavailable, "draining");
    backend.date();
    if (!backend.has_directory()) throw Problem(Status::kUnavailable, "waiting for the store");
    return Answer{.body = {{"healthy", true}}};
  };
  return {{"checkHealth", check_health},
          {"showTroubles",
           [&, fingerprint](const Call&) {
             return Answer{.body = describe_troubles(gate, backend, fingerprint,
                                                     drain.status(jobs.has_unfinished()))};
           }},
          {"showStatus", [&backend](const Call&) {
             return Answer{.body = upkeep::survey_with_titles(backend.cluster())};
           }}};
}

}  // namespace

void run(const cluster::Cluster& cluster, std::uint32_t id) {
  const cluster::Node& node = cluster.node({cluster::Role::kApi, id});
  io::Loop loop;
  const io::StopSignals signals(loop, [&](Time) { loop.stop(); });
  Backend backend(cluster);
  IngestJobs jobs(backend, cluster::this_program(), node.inbox);
  Gate gate;
  const std::jthread key_follower(follow_keys, backend.store_config(), std::ref(gate));
  // While nobody could read them, records are issued only as they are packed.
  const std::jthread issuer([&](const std::stop_token& stop) {
    store::run_issuing(
        backend.store_config(),
        [&] { return gate.has_a_key_for("records") ? backend.date_if_known() : std::nullopt; },
        stop);
  });

  cluster::DrainSwitch drain;
  Handlers handlers = route_the_node(gate, backend, jobs, drain);
  handlers.merge(route_ingests(jobs));
  handlers.at("startIngest") = [&drain, start = handlers.at("startIngest")](const Call& call) {
    if (drain.is_draining()) throw Problem(Status::kUnavailable, "this node is draining");
    return start(call);
  };
  for (const Routes& routes :
       {route_titles(), route_subscribers(), route_places(), route_records(), route_channels()}) {
    for (const auto& [operation, route] : routes) {
      handlers[operation] = std::bind_front(route, std::ref(backend));
    }
  }
  const Service service(gate, std::move(handlers));
  const Port port(node, service, cluster::load_keys(cluster), drain);
  spdlog::info("the API is at {}", node.address.to_string());
  drain.serve(loop, {port.socket()});
}

}  // namespace kvod::api
