#pragma once

#include "operate/api/call.h"

// Each function gives the handlers of some routes. They keep the reference.
namespace kvod::api {

class Backend;
class IngestJobs;

Handlers route_titles(Backend& backend);
Handlers route_ingests(IngestJobs& jobs);
Handlers route_subscribers(Backend& backend);
Handlers route_places(Backend& backend);

}  // namespace kvod::api
