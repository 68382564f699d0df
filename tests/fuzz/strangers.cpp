#include <sys/socket.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>

#include "base/core/error.h"
#include "base/os/descriptor.h"
#include "client/gateway/attachments.h"
#include "client/gateway/hls/sessions.h"
#include "client/gateway/households.h"
#include "client/gateway/listener.h"
#include "client/gateway/peers.h"
#include "client/gateway/rack.h"
#include "client/gateway/rtsp/connection.h"
#include "client/gateway/rtsp/pass_book.h"
#include "client/gateway/web/site.h"
#include "client/gateway/whereabouts.h"
#include "mutate.h"
#include "targets.h"

namespace kvod::fuzz {
namespace {

namespace asio = boost::asio;
using namespace std::string_literals;

// Well formed, so that its signature is checked.
const std::string kForgedToken = auth::Token{}.to_string();

void mangle(Dice& dice, std::string& text) {
  constexpr std::string_view kPunctuation = "a1:/?#[]@%&=+.>\\\"{} \xFF";
  do {
    if (dice.one_in(2)) {
      mutate_text(dice, text);
      continue;
    }
    std::string word(dice.below(6), ' ');
    for (char& letter : word) letter = dice.pick(kPunctuation);
    const std::size_t at = dice.one_in(3) ? 0 : dice.below(text.size() + 1);
    text.replace(at, dice.one_in(2) ? 0 : text.npos, word);
  } while (dice.one_in(2));
}

std::string perhaps_mangled(Dice& dice, std::string text) {
  if (dice.one_in(2)) mangle(dice, text);
  return text;
}

// All that the gateway answers to a peer that sends `input` and no more.
std::string converse(gateway::Protocol serve, const std::string& input) {
  static const cluster::Cluster cluster;
  static const cluster::Node node;
  static const gateway::CurrentKeys keys(cluster, {}, {});
  gateway::Incidents incidents;
  cluster::DrainSwitch drain;
  gateway::Library library;
  gateway::Lobby lobby(1);
  gateway::Rack rack(cluster, 0, incidents);
  gateway::hls::Cache cache(0);
  gateway::hls::Sessions sessions(cache);
  static gateway::rtsp::PassBook passes("");  // nobody is admitted, so it writes nothing
  asio::io_context context;
  gateway::Peers peers(cluster, node, keys, context.get_executor());
  gateway::Whereabouts whereabouts;
  gateway::Attachments attachments(keys, context.get_executor());
  gateway::Households households(keys, context.get_executor());
  const gateway::Services services{cluster,
                                   node,
                                   keys,
                                   library,
                                   attachments,
                                   households,
                                   rack,
                                   sessions,
                                   peers,
                                   whereabouts,
                                   passes,
                                   lobby,
                                   incidents,
                                   drain,
                                   context.get_executor(),
                                   context.get_executor(),
                                   context.get_executor()};

  std::array<int, 2> ends{};
  os::checked(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), "make a connection");
  const os::Descriptor peer(ends[0]);
  os::checked(::write(peer.get(), input.data(), input.size()), "send the input");
  ::shutdown(peer.get(), SHUT_WR);
  asio::co_spawn(
      context,
      serve(gateway::Channel::open({context, asio::ip::tcp::v4(), ends[1]}, 0, lobby, incidents),
            services),
      [](const std::exception_ptr& failure) {
        // Any other exception is logged with its text, which might quote the peer.
        try {
          if (failure) std::rethrow_exception(failure);
        } catch (const boost::system::system_error&) {  // NOLINT(bugprone-empty-catch)
        }
      });
  context.run();
  std::string output(4096, '\0');
  output.resize(std::max<ssize_t>(0, ::read(peer.get(), output.data(), output.size())));
  return output;
}

}  // namespace

bool rtsp_stranger(Dice& dice) {
  constexpr std::array kMethods{"OPTIONS", "DESCRIBE", "SETUP", "PLAY", "GET_PARAMETER"};
  const std::string request = fmt::format(
      "{} {} RTSP/1.0\r\nCSeq: 1\r\nTransport: RTP/AVP/TCP\r\nContent-Length: 8\r\n\r\nposition",
      dice.pick(kMethods), perhaps_mangled(dice, "rtsp://host:7554/a%20b?token=" + kForgedToken));
  const std::string output = converse(
      gateway::rtsp::serve, perhaps_mangled(dice, "$\x01\x00\x02..\r\n"s + request + request));
  ensure(output.find("\nSession:") == output.npos, "a stranger gets no session");
  return output.starts_with("RTSP/1.0 403");
}

bool web_stranger(Dice& dice) {
  constexpr std::array kPaths{"/",
                              "/api/titles?q=a&skip=1&token=",
                              "/api/console?title=",
                              "/api/unfinished?",
                              "/api/guide?channel=a&from=1&until=",
                              "/poster?title=a&checksum=",
                              "/hls/a%20b/index.m3u8?token=",
                              "/hls/a/"};
  std::string input =
      fmt::format("GET {} HTTP/1.1\r\nHost: kvod\r\nAuthorization: Bearer {}\r\n\r\n",
                  perhaps_mangled(dice, dice.pick(kPaths) + kForgedToken +
                                            ".1/0-1.ts"s.substr(0, 9 * dice.below(2))),
                  kForgedToken);
  if (dice.one_in(2)) {
    const std::string opening =
        perhaps_mangled(dice, R"({"token":")" + kForgedToken + R"(","title":"a","frame":1})");
    input =
        "GET /api/play HTTP/1.1\r\nHost: kvod\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
        "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n\x81\xFD\0\0\0\0"s +
        (opening + std::string(125, ' ')).substr(0, 125);
  }
  const std::string output = converse(gateway::web::serve, perhaps_mangled(dice, input));
  ensure(!output.starts_with("HTTP/1.1 200") || output.find("application/") == output.npos,
         "a stranger gets only the pages");
  return output.starts_with("HTTP/1.1 401") || output.find("not valid") != output.npos;
}

}  // namespace kvod::fuzz
