#pragma once

#include "base/os/descriptor.h"
#include "film/capture/feed/url.h"

namespace kvod::capture {

// Whether this machine has a unicast feed's address, or is on the network of a group's `localaddr`.
bool is_within_reach(const FeedUrl& url);

// A group is joined at `own_ip`, unless its URL names another network. A read gives up after a
// second. Throws Error.
os::Descriptor open_socket(const FeedUrl& url, std::uint32_t own_ip);

// The kernel forgets a membership with its interface, and says nothing when that is made anew.
// This is harmless while the membership stands. Throws Error.
void join_again(const os::Descriptor& socket, const FeedUrl& url, std::uint32_t own_ip);

}  // namespace kvod::capture
