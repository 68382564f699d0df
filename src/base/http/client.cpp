#include "base/http/client.h"

#include <csignal>
#include <utility>

#include "base/core/level_headers.h"
#include "base/tls/credentials.h"

namespace kvod::http {
namespace {

// The library reports every failed handshake alike, a timeout too.
thread_local bool met_a_stranger = false;

int note_verdict(int verified, X509_STORE_CTX* /*chain*/) {
  met_a_stranger = verified == 0;
  return verified;
}

}  // namespace

std::unique_ptr<httplib::Client> make_client(Address server, const KeyRing& secret,
                                             httplib::Headers headers) {
  std::signal(SIGPIPE, SIG_IGN);
  auto client = std::make_unique<httplib::Client>("https://" + server.to_string());
  // The library's own check wants a host's name and the system's authorities. Without it, the
  // context's check holds.
  client->enable_server_certificate_verification(false);
  tls::use_credentials(client->ssl_context(), tls::derive_credentials(secret));
  SSL_CTX_set_verify(client->ssl_context(), SSL_VERIFY_PEER, note_verdict);
  client->set_tcp_nodelay(true);
  headers.emplace(kNewestLevelHeader, newest_level_header());
  client->set_default_headers(std::move(headers));
  client->set_logger([server](const httplib::Request&, const httplib::Response& response) {
    if (response.status != kUpgradeRequired) return;
    hear_refusal_of_level(response.get_header_value(kClusterLevelHeader), server.to_string());
  });
  return client;
}

std::string_view why_no_answer() {
  return std::exchange(met_a_stranger, false) ? "has another cluster key or release"
                                              : "does not answer";
}

}  // namespace kvod::http
