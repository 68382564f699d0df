#include "client/gateway/web/hls_route.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "client/gateway/attachments.h"
#include "client/gateway/hls/sessions.h"
#include "client/settop/remote.h"

namespace kvod::gateway::web {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;
using Outcome = hls::Answer::Outcome;

// A title may have slashes in it, so a path is taken apart from its end.
std::string take_last(std::string& path) {
  const std::size_t slash = path.rfind('/');
  std::string last = path.substr(slash + 1);
  path.resize(slash == std::string::npos ? 0 : slash);
  return last;
}

// The key "bl" of CMCD (CTA-5004), in milliseconds.
std::optional<Seconds> buffer_length(const Url& url, const Request& request) {
  const std::string keys = url.parameter("CMCD") + ',' + std::string(request["CMCD-Request"]);
  for (const auto key : absl::StrSplit(keys, ',')) {
    std::uint32_t length = 0;
    if (key.substr(0, 3) == "bl=" && absl::SimpleAtoi(key.substr(3), &length)) {
      return length / 1000.0;
    }
  }
  return std::nullopt;
}

HttpStatus status_of(Outcome outcome) {
  switch (outcome) {
    case Outcome::kForbidden:
      return HttpStatus::forbidden;
    case Outcome::kNotFound:
      return HttpStatus::not_found;
    case Outcome::kDisplaced:
      return HttpStatus::conflict;
    default:
      return HttpStatus::service_unavailable;
  }
}

Response to_response(hls::Answer answer) {
  const bool gap = answer.outcome == Outcome::kGap;
  if (answer.outcome != Outcome::kOk && !gap) {
    return Response::say(status_of(answer.outcome), answer.text);
  }
  std::string cause = gap ? std::exchange(answer.text, "") : "";
  return {.type = answer.film.empty() ? "application/vnd.apple.mpegurl" : "video/mp2t",
          .text = std::move(answer.text),
          .film = std::move(answer.film),
          .owner = std::make_shared<std::vector<hls::Cache::Ref>>(std::move(answer.packages)),
          .cause = std::move(cause)};
}

// A player that seeks hangs up on its last request, which must then stop steering the box.
asio::awaitable<hls::Answer> await_answer(hls::Sessions::Order order, hls::Request request,
                                          Channel& channel, const Services& services) {
  // Players come back at once after a restart, and need the catalog for their subtitles.
  asio::steady_timer nap(channel.get_executor());
  for (Duration waited{}; !services.library.is_loaded() && waited < 3s; waited += 20ms) {
    nap.expires_after(20ms);
    co_await nap.async_wait(asio::use_awaitable);
  }
  const auto answer = std::make_shared<std::optional<hls::Answer>>();
  const auto reply = std::make_shared<hls::Request::Reply>(
      [answer, channel = channel.shared_from_this()](hls::Answer given) {
        asio::post(channel->get_executor(), [answer, channel, given = std::move(given)]() mutable {
          *answer = std::move(given);
          channel->wake();
        });
      });
  request.reply = reply;
  channel.keep_open();  // an admitted viewer waits its turn, and the viewing gives up on any other
  services.hls.ask(order, std::move(request), channel.shared_from_this(), services);
  while (!*answer) co_await channel.sleep_until_woken();
  co_return std::move(**answer);
}

}  // namespace

asio::awaitable<Response> serve_hls(const Url& url, const Request& request, Channel& channel,
                                    const Services& services) {
  hls::Sessions::Order order{.title = url.path.substr(kHlsPrefix.size())};
  const std::string file = take_last(order.title);
  const bool is_news = file == "place" || file == "leave" || file == hls::kSteeringName;
  const auto resource = is_news ? hls::Resource{} : hls::Resource::parse(file);
  if (!resource) co_return Response::say(HttpStatus::not_found, "no such playlist or segment");
  // The gateway's own page reads the master playlist again from the folder, so that it knows which
  // viewing its video element has.
  const bool in_folder =
      is_news || resource->kind != hls::Resource::Kind::kMaster || url.query.contains("again");
  std::optional<FrameIndex> resumed_at;
  if (!in_folder) {
    order.name = {url.parameter("token"), Pass::fresh_serial(auth::wall_now())};
  } else {
    const auto [folder, resume] = std::pair<std::string, std::string>(
        absl::StrSplit(take_last(order.title), hls::kResumeMark));
    if (FrameIndex frame = 0; absl::SimpleAtoi(resume, &frame)) resumed_at = frame;
    const std::size_t dot = folder.rfind('.');
    order.pass = Pass::parse(folder.substr(dot + 1));
    order.name = {folder.substr(0, dot), order.pass ? order.pass->serial : 0};
  }

  // A viewing goes on after its token has expired.
  const std::string& secret = order.name.token;
  const bool under_way = services.hls.contains(order.name);
  const auto token =
      under_way ? auth::Token::parse(secret) : services.check_token(secret, order.pass);
  if (!token) co_return Response::say(HttpStatus::forbidden, services.fault_of_token(secret));
  if (in_folder && !order.pass) {
    co_return Response::say(HttpStatus::not_found, "no such viewing; load the film again");
  }
  if (file == hls::kSteeringName) {
    services.hls.note_heartbeat(order.name);
    co_return Response{.type = "application/json", .text = std::string(hls::kSteeringManifest)};
  }
  if (is_news) {
    const auto place = settop::parse_clock(url.parameter("at"));
    if (file == "leave") {
      services.hls.leave(order.name, place);
    } else if (place) {
      services.hls.note_place(order.name, *place);
    }
    co_return Response::say(HttpStatus::ok, "ok");
  }
  order.token = *token;
  if (!in_folder) order.name.token = token->to_string();  // with no blanks, since URLs will have it
  const auto cue = Cue::of(url);
  if (!cue) co_return Response::say(HttpStatus::bad_request, Cue::kUsage);
  const auto capacity =
      hls::Capacity::of(request["User-Agent"], services.cluster.budgets.bitrate_kbps);
  const hls::Request asked{
      *resource, cue->time, url.parameter("trim") == "1", buffer_length(url, request), capacity,
      in_folder, resumed_at};
  hls::Answer answer = co_await await_answer(order, asked, channel, services);
  if (!answer.subtitles_of) co_return to_response(std::move(answer));
  const auto webvtt =
      co_await services.attachments.subtitles(*answer.subtitles_of, resource->rendition);
  const std::optional<Title> title = services.library.find(*answer.subtitles_of);
  if (!webvtt || !title) {
    co_return Response::say(HttpStatus::service_unavailable, "the store does not answer");
  }
  co_return Response{.type = "text/vtt; charset=utf-8",
                     .text = hls::subtitle_segment(*webvtt, title->timeline, resource->segment)};
}

}  // namespace kvod::gateway::web
