#pragma once

#include "client/gateway/services.h"
#include "client/gateway/url.h"
#include "client/gateway/web/response.h"

namespace kvod::gateway::web {

inline constexpr std::string_view kHlsPrefix = "/hls/";

// Answers /hls/TITLE/index.m3u8?token=TOKEN, and the /hls/TITLE/TOKEN.VIEWING/FILE that it leads
// to.
boost::asio::awaitable<Response> serve_hls(const Url& url, const Request& request, Channel& channel,
                                           const Services& services);

}  // namespace kvod::gateway::web
