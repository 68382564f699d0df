#pragma once

#include <string>

#include "service/store/store_config.h"

namespace kvod::store {

// One self-signed certificate, which every member and client both shows and trusts. It follows
// from the secret alone, so there is nothing to hand out or renew, and no clock can be too wrong.
struct Credentials {
  std::string certificate_pem;
  std::string key_pem;
};

Credentials derive_credentials(const StoreConfig& config);

}  // namespace kvod::store
