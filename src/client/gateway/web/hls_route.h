#pragma once

#include "client/gateway/pass.h"
#include "client/gateway/services.h"
#include "client/gateway/url.h"
#include "client/gateway/web/response.h"

namespace kvod::gateway::web {

// Whether one of the next two answers it.
bool is_for_apps(const Url& url);

// The viewing that such a URL goes on with, if its pass is genuine. For a licence that is asked for
// by a token, the pass has no grant.
std::optional<Pass> viewing_named_by(const Url& url, const Services& services);

// Answers /hls/TITLE/index.m3u8?token=TOKEN, and the /hls/TITLE/PASS/FILE that it leads to. So too
// for cmaf.m3u8, and for /dash/TITLE/manifest.mpd.
boost::asio::awaitable<Response> serve_hls(const Url& url, const Request& request, Channel& channel,
                                           const Services& services);

// Answers a ClearKey request (W3C's Encrypted Media Extensions, 9.1.3) with the keys of a viewing
// that is under way. The URL has its pass, or its screen's token.
boost::asio::awaitable<Response> serve_licence(const Url& url, const Request& request,
                                               Channel& channel, const Services& services);

}  // namespace kvod::gateway::web
