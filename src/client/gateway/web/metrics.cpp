#include "client/gateway/web/metrics.h"

#include "client/gateway/hls/sessions.h"
#include "client/gateway/rack.h"
#include "operate/daemon/metrics.h"
#include "operate/daemon/trouble_log.h"

namespace kvod::gateway::web {

std::string metrics(const Services& services) {
  const Rack::Load load = services.rack.load();
  const hls::Cache::Counters cache = services.hls.cache().counters();
  return daemon::to_prometheus(
      {{"role", "gateway"},
       {"node", services.node.name.to_string()},
       {"healthy", services.why_unhealthy() == nullptr},
       {"draining", services.drain.is_draining()},
       {"cpu_s", static_cast<double>(std::clock()) / CLOCKS_PER_SEC},
       {"troubles", services.troubles()},
       {"events", services.incidents.totals()},
       {"gateway",
        {{"players",
          {{"hls", load.boxes - load.private_boxes}, {"rtsp_or_web", load.private_boxes}}},
         {"idle_connections", services.lobby.size()},
         {"pressure", load.pressure},
         {"full", !load.has_room()},
         {"cache_bytes", cache.bytes},
         {"blocks", {{"packaged", cache.packaged}, {"reused", cache.reused}}}}}});
}

}  // namespace kvod::gateway::web
