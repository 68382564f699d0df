#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/core/bytes.h"
#include "client/gateway/channel.h"
#include "client/gateway/web/reading.h"

namespace kvod::gateway::web {

using HttpStatus = boost::beast::http::status;

struct Response {
  HttpStatus status = HttpStatus::ok;
  std::string_view type;
  std::string text;
  // The body goes on with these, which are sent from where they lie and kept there by `owner`.
  std::vector<ByteView> film;
  std::shared_ptr<const void> owner;
  std::string cause;          // of a refusal or a gap, for the status line
  bool for_any_site = false;  // pages of other origins may read it
  bool immutable = false;     // its URL will never stand for anything else
  bool head_only = false;     // the answer to a HEAD

  static Response of(const nlohmann::json& json);
  static Response say(HttpStatus status, const std::string& words) {
    return {.status = status,
            .type = "text/plain; charset=utf-8",
            .text = words,
            .cause = status == HttpStatus::ok ? "" : words};
  }
};

boost::asio::awaitable<void> send(Channel& channel, Response response, bool keep_alive);

}  // namespace kvod::gateway::web
