#include "client/gateway/web/reading.h"

#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>

namespace kvod::gateway::web {

namespace asio = boost::asio;
namespace http = boost::beast::http;

asio::awaitable<Reading> read_request(
    net::Connection& connection, boost::beast::flat_buffer& input,
    const std::function<std::size_t(const Request&)>& most_body_bytes) {
  // A browser adds the cookies of the whole domain, though kvod sets none.
  constexpr std::uint32_t kMostHeadBytes = 32 << 10;
  constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
  http::request_parser<Request::body_type> parser;
  parser.header_limit(kMostHeadBytes);
  parser.body_limit(boost::none);
  boost::system::error_code failure;
  auto noting_failure = asio::redirect_error(asio::use_awaitable, failure);
  co_await http::async_read_header(connection, input, parser, noting_failure);
  if (!failure && !parser.is_done()) {
    // From here on, the parser holds only a chunked body to its limit.
    const std::size_t most = most_body_bytes(parser.get());
    if (parser.content_length().value_or(0) > most) {
      co_return Reading{parser.release(), http::error::body_limit};
    }
    parser.body_limit(most);
    if (parser.get().version() >= 11 &&
        boost::beast::iequals(parser.get()[http::field::expect], "100-continue")) {
      co_await asio::async_write(connection, asio::buffer(kContinue), asio::use_awaitable);
    }
    co_await http::async_read(connection, input, parser, noting_failure);
  }
  co_return Reading{parser.release(), failure};
}

bool is_malformed(const boost::system::error_code& failure) {
  return failure != http::error::end_of_stream &&
         failure.category() == make_error_code(http::error::end_of_stream).category();
}

LastHop last_hop_of(const net::Connection& connection) {
  if (connection.is_encrypted()) return LastHop::kEncrypted;
  return connection.is_private() ? LastHop::kWithinMachine : LastHop::kClear;
}

}  // namespace kvod::gateway::web
