#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>

#include "base/core/address.h"
#include "base/net/lobby.h"

namespace kvod::net {

using Conversation =
    std::function<boost::asio::awaitable<void>(boost::asio::ip::tcp::socket, Lobby::Host)>;

// Every TCP port of kvod listens by this. It holds a conversation with each peer, on a strand of
// its own, for as long as `threads` run. No failure ends it, of a conversation or of the kernel.
// Returns the listening socket, which `threads` own. Throws Error if it cannot listen.
// Once that socket is shut down, the kernel refuses newcomers, and the conversations go on.
int listen(const boost::asio::any_io_executor& threads, Address address, Conversation converse);

// Runs one conversation, or a later part of one, and logs how it failed.
void carry_on(const boost::asio::any_io_executor& strand, boost::asio::awaitable<void> talk);

}  // namespace kvod::net
