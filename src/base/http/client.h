#pragma once

#include <httplib.h>

#include <memory>
#include <string_view>

#include "base/core/address.h"
#include "base/core/key_ring.h"

namespace kvod::http {

// A client for an http::Server. Each proves to the other that it holds `secret`, which is never
// sent. The process ignores SIGPIPE from then on, as it does once it has a server. Every request
// has `headers`, and names the program's newest level.
std::unique_ptr<httplib::Client> make_client(Address server, const KeyRing& secret,
                                             httplib::Headers headers = {});

// Of the server, just after this thread's request has failed: "does not answer", or the like.
std::string_view why_no_answer();

}  // namespace kvod::http
