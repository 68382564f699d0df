#pragma once

#include <boost/asio/any_io_executor.hpp>

#include "base/core/address.h"
#include "client/gateway/channel.h"
#include "client/gateway/services.h"

namespace kvod::gateway {

using Protocol = boost::asio::awaitable<void> (*)(std::shared_ptr<Channel>, const Services&);

// Serves each connection to `address` on a strand of its own, for as long as `threads` run. Throws
// Error if the address is taken.
void listen(const boost::asio::any_io_executor& threads, Address address, Protocol serve,
            const Services& services);

}  // namespace kvod::gateway
