#include "client/gateway/web/response.h"

#include <absl/time/clock.h>
#include <fmt/core.h>

#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <nlohmann/json.hpp>

#include "client/gateway/reason_phrase.h"

namespace kvod::gateway::web {
namespace {

namespace asio = boost::asio;

std::string head_of(const Response& response, bool keep_alive) {
  std::size_t length = response.text.size();
  for (const ByteView piece : response.film) length += piece.size();
  const std::string phrase =
      reason_phrase(boost::beast::http::obsolete_reason(response.status), response.cause);
  std::string head = fmt::format(
      "HTTP/1.1 {} {}\r\nDate: {}\r\nContent-Type: {}\r\nConnection: {}\r\n"
      "Cache-Control: {}\r\nX-Content-Type-Options: nosniff\r\n",
      static_cast<int>(response.status), phrase,
      absl::FormatTime("%a, %d %b %Y %H:%M:%S GMT", absl::Now(), absl::UTCTimeZone()),
      response.type, keep_alive ? "keep-alive" : "close",
      response.immutable ? "max-age=31536000, immutable" : "no-store");
  // The answer to a HEAD need not know its length.
  if (length > 0 || !response.head_only) head += fmt::format("Content-Length: {}\r\n", length);
  head += response.for_any_site
              ? "Access-Control-Allow-Origin: *\r\nAccess-Control-Allow-Headers: *\r\n"
              : "Content-Security-Policy: default-src 'self'; img-src 'self' data:; "
                "media-src 'self' blob:; frame-ancestors 'none'\r\n";
  if (response.status == HttpStatus::unauthorized) head += "WWW-Authenticate: Bearer\r\n";
  if (response.status == HttpStatus::service_unavailable) head += "Retry-After: 5\r\n";
  return head + "\r\n";
}

// By default Asio would write 64 KB at a time.
std::size_t all_at_once(const boost::system::error_code& failure, std::size_t /*written*/) {
  return failure ? 0 : SIZE_MAX;
}

}  // namespace

Response Response::of(const nlohmann::json& json) {
  return {.type = "application/json; charset=utf-8",
          .text = json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
}

asio::awaitable<void> send(Channel& channel, Response response, bool keep_alive) {
  if (response.status == HttpStatus::bad_request) channel.count(Incident::kMalformed);
  std::string text = head_of(response, keep_alive);
  if (response.head_only) {
    response.film.clear();
  } else {
    text += response.text;
  }
  std::vector<asio::const_buffer> pieces(1, asio::buffer(text));
  for (const ByteView piece : response.film) pieces.emplace_back(piece.data(), piece.size());
  co_await asio::async_write(channel, pieces, all_at_once, asio::use_awaitable);
}

}  // namespace kvod::gateway::web
