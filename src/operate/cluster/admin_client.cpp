#include "operate/cluster/admin_client.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <nlohmann/json.hpp>

#include "base/core/error.h"
#include "base/core/known_level.h"
#include "base/http/client.h"
#include "base/os/descriptor.h"
#include "operate/cluster/drain_switch.h"
#include "service/store/etcd/health.h"

namespace kvod::cluster {
namespace {

constexpr int kSecondsToConnect = 2;

httplib::Client& impatient(httplib::Client& client) {
  client.set_connection_timeout(kSecondsToConnect);
  client.set_read_timeout(store::kTimeToAnswer);
  client.set_write_timeout(1);
  return client;
}

nlohmann::json answer_of(const Node& node, const httplib::Result& result) {
  const std::string name = node.name.to_string();
  if (!result) {
    throw Error("{} {} at {}", name, http::why_no_answer(), node.health_address().to_string());
  }
  nlohmann::json body = nlohmann::json::parse(result->body, nullptr, false);
  if (!body.is_object()) throw Error("{} gave HTTP {} without JSON", name, result->status);
  if (result->status != 200) throw Error("{}: {}", name, body.value("error", "failed"));
  return body;
}

nlohmann::json give_order(const Node& node, const KeyRing& secret, const std::string& path) {
  const nlohmann::json status = ask_troubles(node);
  hear_of_peers_level({status.value("level", Level::kFirst), status.value("version", "")},
                      node.name.to_string());
  const std::string proof = DrainSwitch::prove(secret, status.value("challenge", ""), path);
  httplib::Client client("http://" + node.health_address().to_string());
  return answer_of(
      node, impatient(client).Post(path, {{DrainSwitch::kProofHeader, proof}}, "", "text/plain"));
}

}  // namespace

bool is_public(const Node& node) {
  return node.name.role == Role::kGateway || node.name.role == Role::kApi;
}

nlohmann::json AdminClient::get(const Node& node, const std::string& path,
                                const Query& query) const {
  if (is_public(node) && path == "/status") return ask_troubles(node);
  const auto client = http::make_client(node.health_address(), secret_);
  return answer_of(node, impatient(*client).Get(path, query, httplib::Headers()));
}

nlohmann::json AdminClient::post(const Node& node, const std::string& path,
                                 const Query& query) const {
  if (is_public(node)) return give_order(node, secret_, path);
  const auto client = http::make_client(node.health_address(), secret_);
  const std::string target = query.empty() ? path : httplib::append_query_params(path, query);
  return answer_of(node, impatient(*client).Post(target, "", "application/json"));
}

nlohmann::json ask_troubles(const Node& node) {
  httplib::Client client("http://" + node.health_address().to_string());
  return answer_of(node, impatient(client).Get("/troubles"));
}

bool is_stopped(const Node& node) {
  const std::string action = "ask " + node.name.to_string();
  const os::Descriptor fd(os::checked(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), action));
  const timeval patience{.tv_sec = kSecondsToConnect};
  os::checked(setsockopt(fd.get(), SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience), action);
  const Address address = node.health_address();
  const sockaddr_in to{AF_INET, htons(address.port), {htonl(address.ip)}};
  return connect(fd.get(), reinterpret_cast<const sockaddr*>(&to), sizeof to) != 0 &&
         errno == ECONNREFUSED;
}

std::optional<bool> ask_health(const Node& node) {
  httplib::Client client("http://" + node.health_address().to_string());
  const httplib::Result result = impatient(client).Get("/health");
  return result ? std::optional(result->status == 200) : std::nullopt;
}

bool is_healthy(const Node& node) { return ask_health(node).value_or(false); }

}  // namespace kvod::cluster
