#pragma once

#include <nlohmann/json_fwd.hpp>

#include "client/gateway/services.h"
#include "client/gateway/url.h"
#include "client/gateway/web/response.h"

namespace kvod::gateway::web {

nlohmann::json describe(const Title& title);
// What was described as this `film`, if it is on view.
std::optional<Title> find_film(const std::string& film, const Library& library);
// The present name of what was described as this `film`, if it is on view.
std::optional<std::string> name_of_film(const std::string& film, const Library& library);

// One page of the titles that match the URL's words, or its `film`, and with `no_programmes` none
// of a channel. With a token, only those that it could play now; with the admin password, all.
Response list_titles(const Url& url, std::string_view authorization, const Services& services);

// Of the programmes that the token could play: those of the URL's `channel` that start `from` one
// date `until` another, or the first `after` that `film`. Dates are in seconds since 1970. It also
// names each channel, with its first and last start.
Response list_programmes(const Url& url, std::string_view authorization, const Services& services);

// The films that the token's household has begun, newest first. With `others` in the URL, those
// that it could not play count too, but only their ages are given.
boost::asio::awaitable<Response> list_unfinished(const Url& url, std::string_view authorization,
                                                 Channel& channel, const Services& services);

// Takes the URL's `film` off that list.
boost::asio::awaitable<Response> remove_unfinished(const Url& url, std::string_view authorization,
                                                   const Services& services);
// The episode to watch next in each series that the household has begun, if the token could play
// it.
boost::asio::awaitable<Response> list_next_up(std::string_view authorization,
                                              const Services& services);

// It needs no token, since a page's images carry none. Its URL has the poster's checksum instead,
// which only the lists give out.
boost::asio::awaitable<Response> poster(const Url& url, const Services& services);

}  // namespace kvod::gateway::web
