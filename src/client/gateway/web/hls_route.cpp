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

constexpr std::string_view kPlaylistType = "application/vnd.apple.mpegurl";

// A title may have slashes in it, so a path is taken apart from its end.
std::string take_last(std::string& path) {
  const std::size_t slash = path.rfind('/');
  std::string last = path.substr(slash + 1);
  path.resize(slash == std::string::npos ? 0 : slash);
  return last;
}

hls::Cmcd cmcd_of(const Url& url, const Request& request) {
  return hls::Cmcd::parse(url.parameter("CMCD") + ',' + std::string(request["CMCD-Request"]) + ',' +
                          std::string(request["CMCD-Status"]));
}

hls::PageReport page_report_of(const Url& url, bool leaves) {
  using Key = hls::PageReport::Key;
  constexpr std::uint32_t kMostStalls = 1000;  // so that no sum of reports overflows
  hls::PageReport report{.place = settop::parse_clock(url.parameter("at")), .leaves = leaves};
  if (url.query.contains("key")) {
    report.key = url.parameter("key") == "seek" ? Key::kSeek : Key::kOther;
  }
  if (std::uint32_t stalls = 0; absl::SimpleAtoi(url.parameter("stalls"), &stalls)) {
    report.stalls = std::min(stalls, kMostStalls);
  }
  return report;
}

// A HEAD must change nothing (RFC 9110, 9.2.1), so it begins no viewing.
Response head_of_master_playlist(const hls::Sessions::Order& order, const Services& services) {
  if (!services.library.is_loaded()) {
    return Response::say(HttpStatus::service_unavailable, Library::kNotLoaded);
  }
  const std::optional<Title> title = services.library.find(order.title);
  if (!title) return Response::say(HttpStatus::not_found, "no such title");
  const auto why_not = services.library.why_not(order.pass.token.claim, *title, services.date());
  return why_not ? Response::say(HttpStatus::forbidden, *why_not) : Response{.type = kPlaylistType};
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
  return {.type = answer.film.empty() ? kPlaylistType : "video/mp2t",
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
  if (in_folder) {
    const auto [folder, resume] = std::pair<std::string, std::string>(
        absl::StrSplit(take_last(order.title), hls::kFolderMark));
    if (FrameIndex frame = 0; absl::SimpleAtoi(resume, &frame)) resumed_at = frame;
    const auto pass = Pass::parse(folder, services.keys.get());
    if (!pass) {
      channel.count(Incident::kBadToken);
      co_return Response::say(HttpStatus::forbidden,
                              "this viewing's token is not valid; load the film again");
    }
    order = {*pass};
  } else if (const auto token = services.check_token(url.parameter("token"))) {
    order.pass.token = *token;
  } else {
    co_return Response::say(HttpStatus::forbidden, services.fault_of_token(url.parameter("token")));
  }
  const bool is_heard =
      is_news && services.hls.hear(order.pass, page_report_of(url, file == "leave"));
  if (file == hls::kSteeringName) {
    co_return Response{.type = "application/json", .text = std::string(hls::kSteeringManifest)};
  }
  if (is_news) co_return Response::say(HttpStatus::ok, is_heard ? "ok" : "no session");
  const auto cue = Cue::of(url);
  if (!cue) co_return Response::say(HttpStatus::bad_request, Cue::kUsage);
  const auto capacity =
      hls::Capacity::of(request["User-Agent"], services.cluster.budgets.bitrate_kbps);
  const hls::Request asked{.resource = *resource,
                           .start = cue->time,
                           .starts_live = cue->is_live,
                           .trim = url.parameter("trim") == "1",
                           .cmcd = cmcd_of(url, request),
                           .capacity = capacity,
                           .in_folder = in_folder,
                           .resumed_at = resumed_at,
                           .head_only = request.method() == boost::beast::http::verb::head};
  if (asked.head_only && !in_folder) co_return head_of_master_playlist(order, services);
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
