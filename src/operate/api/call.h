#pragma once

#include <functional>

#include "operate/api/fields.h"
#include "operate/api/router.h"
#include "operate/office/subscriber_number.h"

namespace kvod::api {

// A request that has passed the gate.
struct Call {
  // Of the path or the query. Empty if it is absent.
  std::string parameter(const std::string& name) const {
    const auto found = match.parameters.find(name);
    return found == match.parameters.end() ? "" : found->second;
  }
  SubscriberId subscriber() const { return office::parse_subscriber(parameter("subscriber")); }

  Match match;
  Fields fields;
  std::string key_name;
  std::string file;  // the body, if the operation takes one that is not JSON
};

// By the ids of their operations. One may block, and may throw.
using Handlers = std::map<std::string, std::function<Answer(const Call&)>>;

}  // namespace kvod::api
