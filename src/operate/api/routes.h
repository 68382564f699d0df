#pragma once

#include "operate/api/call.h"

// Each function gives the handlers of some routes.
namespace kvod::api {

class Backend;
class IngestJobs;

using Routes = std::map<std::string, std::function<Answer(Backend&, const Call&)>>;

Routes route_titles();
Routes route_subscribers();
Routes route_places();
Routes route_records();
Routes route_channels();
Handlers route_ingests(IngestJobs& jobs);  // they keep the reference

}  // namespace kvod::api
