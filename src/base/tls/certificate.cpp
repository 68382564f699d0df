#include "base/tls/certificate.h"

#include <boost/system/system_error.hpp>

#include "base/core/error.h"

namespace kvod::tls {

std::unique_ptr<boost::asio::ssl::context> load_certificate(const std::filesystem::path& chain,
                                                            const std::filesystem::path& key) try {
  using boost::asio::ssl::context;
  auto tls = std::make_unique<context>(context::tls_server);
  tls->set_options(context::no_tlsv1 | context::no_tlsv1_1);
  tls->use_private_key_file(key, context::pem);
  tls->use_certificate_chain_file(chain);
  if (SSL_CTX_check_private_key(tls->native_handle()) != 1) {
    throw Error("{} is not the key of {}", key.string(), chain.string());
  }
  return tls;
} catch (const boost::system::system_error& error) {
  throw Error("cannot serve HTTPS with {} and {}: {}", chain.string(), key.string(), error.what());
}

}  // namespace kvod::tls
