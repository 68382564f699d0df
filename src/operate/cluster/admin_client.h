#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "operate/cluster/cluster.h"
#include "protocol/auth/keys.h"

namespace kvod::cluster {

// Gateways and API nodes are. They have no port for administration.
bool is_public(const Node& node);

// Asks a node's administration port. A public node answers only /status and
// the orders of a DrainSwitch. Each call blocks for a few seconds at
// most, and throws Error, naming the node, unless the answer is a success.
class AdminClient {
 public:
  using Query = std::multimap<std::string, std::string>;

  explicit AdminClient(const auth::Keys& keys) : secret_(auth::admin_secret(keys)) {}

  nlohmann::json get(const Node& node, const std::string& path, const Query& query = {}) const;
  nlohmann::json post(const Node& node, const std::string& path, const Query& query = {}) const;

 private:
  KeyRing secret_;
};

// Whether a server, access node or gateway says that it is fit to serve.
bool is_healthy(const Node& node);
std::optional<bool> ask_health(const Node& node);  // empty if it does not answer
// Whether the node's machine says that nothing listens for it. One that is only silent may be
// serving viewers behind a cut.
bool is_stopped(const Node& node);
// A gateway's or an API node's {troubles}. Throws Error if it does not answer.
nlohmann::json ask_troubles(const Node& node);

}  // namespace kvod::cluster
