#pragma once

#include <optional>

#include "protocol/wire/link.pb.h"
#include "service/sharing/messages.h"

// Policy's messages as they go on a link. Only the access node converts phases, both ways and with
// one `offset` (the server's clock minus its own), so that a phase comes back as it was sent.
namespace kvod::transport {

wire::link::Message encode(const sharing::ToServer& message, Seconds offset);
wire::link::Message encode(const sharing::ToAccess& message);

// Empty for a message that is not policy's, or that holds an impossible value.
std::optional<sharing::ToServer> decode_to_server(const wire::link::Message& message);
std::optional<sharing::ToAccess> decode_to_access(const wire::link::Message& message,
                                                  Seconds offset);

}  // namespace kvod::transport
