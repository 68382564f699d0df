#pragma once

#include "base/core/address.h"
#include "client/gateway/channel.h"
#include "client/gateway/services.h"

namespace kvod::gateway {

using Protocol = boost::asio::awaitable<void> (*)(std::shared_ptr<Channel>, const Services&);

// Serves each connection to `address` on a strand of its own. Throws Error if the address is taken.
// Returns the listening socket.
int listen(Address address, Protocol serve, const Services& services);

}  // namespace kvod::gateway
