#include "operate/cluster/admin_client.h"

#include <httplib.h>

#include <nlohmann/json.hpp>

#include "base/core/error.h"

namespace kvod::cluster {
namespace {

httplib::Client connect_to(const Node& node) {
  httplib::Client client("http://" + node.second_address().to_string());
  client.set_connection_timeout(1);
  client.set_read_timeout(3);
  client.set_write_timeout(1);
  return client;
}

nlohmann::json answer_of(const Node& node, const httplib::Result& result) {
  const std::string name = node.name.to_string();
  if (!result) throw Error("{} does not answer at {}", name, node.second_address().to_string());
  nlohmann::json body = nlohmann::json::parse(result->body, nullptr, false);
  if (!body.is_object()) throw Error("{} gave HTTP {} without JSON", name, result->status);
  if (result->status != 200) throw Error("{}: {}", name, body.value("error", "failed"));
  return body;
}

}  // namespace

nlohmann::json AdminClient::get(const Node& node, const std::string& path,
                                const Query& query) const {
  const httplib::Headers headers{{"Authorization", "Bearer " + password_}};
  return answer_of(node, connect_to(node).Get(path, query, headers));
}

nlohmann::json AdminClient::post(const Node& node, const std::string& path) const {
  const httplib::Headers headers{{"Authorization", "Bearer " + password_}};
  return answer_of(node, connect_to(node).Post(path, headers, "", "application/json"));
}

bool is_healthy(const Node& node) {
  const httplib::Result result = connect_to(node).Get("/health");
  return result && result->status == 200;
}

}  // namespace kvod::cluster
