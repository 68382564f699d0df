#pragma once

#include <boost/asio/ssl/context.hpp>
#include <filesystem>
#include <memory>

namespace kvod::tls {

// For serving HTTPS with an operator's PEM files. Throws Error if they will not do.
std::unique_ptr<boost::asio::ssl::context> load_certificate(const std::filesystem::path& chain,
                                                            const std::filesystem::path& key);

}  // namespace kvod::tls
