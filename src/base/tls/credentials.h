#pragma once

#include <openssl/types.h>

#include <string>
#include <vector>

#include "base/core/address.h"
#include "base/core/key_ring.h"

namespace kvod::tls {

// What every holder of a secret both shows and trusts, for mutual TLS. It follows from the secret
// alone, so there is nothing to hand out or renew, and no clock can be too wrong.
//
// Each key has a self-signed authority. While there is a previous key, its authority also signs the
// current one's, so that a peer which knows only the previous key finds a path to its own root.
struct Credentials {
  std::string certificate_pem;  // the chain, then the roots
  std::string key_pem;
};

// `hosts` are for clients that check a server's address, as etcd does.
Credentials derive_credentials(const KeyRing& secret, const std::vector<Address>& hosts = {});

// Has the context show these credentials, and accept only a peer that shares a key with them.
void use_credentials(SSL_CTX* context, const Credentials& credentials);

}  // namespace kvod::tls
