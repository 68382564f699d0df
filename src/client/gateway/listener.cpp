#include "client/gateway/listener.h"

#include "base/net/listener.h"

namespace kvod::gateway {

int listen(Address address, Protocol serve, const Services& services) {
  return net::listen(services.threads, address, [serve, &services](auto socket, Lobby::Host host) {
    return serve(Channel::open(std::move(socket), host, services.lobby, services.incidents),
                 services);
  });
}

}  // namespace kvod::gateway
