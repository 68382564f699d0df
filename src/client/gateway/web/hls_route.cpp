#include "client/gateway/web/hls_route.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <nlohmann/json.hpp>

#include "base/io/loop.h"
#include "client/gateway/attachments.h"
#include "client/gateway/hls/cmaf.h"
#include "client/gateway/hls/refusals.h"
#include "client/gateway/hls/sessions.h"
#include "client/gateway/peers.h"
#include "client/gateway/web/catalog.h"
#include "client/settop/remote.h"
#include "protocol/auth/grant.h"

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

bool is_news_file(const std::string& file) {
  return file == "place" || file == "leave" || file == hls::kSteeringName;
}

// The gateway's own page reads the master playlist again from the folder, so that it knows which
// viewing its video element has.
bool is_in_folder(const Url& url, const std::string& file) {
  if (is_news_file(file) || url.query.contains("again")) return true;
  const auto resource = hls::Resource::parse(file);
  return resource && !resource->begins_viewing();
}

// The pass, and the place at which the viewing resumed.
std::pair<std::string, std::string> take_folder(std::string& path) {
  return absl::StrSplit(take_last(path), hls::kFolderMark);
}

hls::Cmcd cmcd_of(const Url& url, const Request& request) {
  return hls::Cmcd::parse(url.parameter("CMCD") + ',' + std::string(request["CMCD-Request"]) + ',' +
                          std::string(request["CMCD-Status"]));
}

hls::PageReport page_report_of(const Url& url, bool leaves, auth::WallTime date) {
  using Key = hls::PageReport::Key;
  constexpr std::uint32_t kMostStalls = 1000;  // so that no sum of reports overflows
  hls::PageReport report{.place = settop::parse_clock(url.parameter("at")), .leaves = leaves};
  if (url.query.contains("key")) {
    report.key = url.parameter("key") == "seek" ? Key::kSeek : Key::kOther;
  }
  if (std::uint32_t pressed = 0; absl::SimpleAtoi(url.parameter("pressed"), &pressed)) {
    constexpr std::chrono::seconds kLongestDelay = 1h;
    const auth::WallTime then{std::chrono::seconds(pressed)};
    report.pressed_at = io::Loop::now() - std::clamp(date - then, 0s, kLongestDelay);
  }
  if (std::uint32_t stalls = 0; absl::SimpleAtoi(url.parameter("stalls"), &stalls)) {
    report.stalls = std::min(stalls, kMostStalls);
  }
  return report;
}

std::string_view type_of(const hls::Resource& resource) {
  using enum hls::Resource::Kind;
  if (resource.kind == kManifest) return "application/dash+xml";
  if (resource.kind == kKey) return "application/octet-stream";
  if (resource.kind != kSegment && resource.kind != kHeader) return kPlaylistType;
  if (!resource.form.is_mp4()) return "video/mp2t";
  return resource.rendition > hls::kMainRendition ? "audio/mp4" : "video/mp4";
}

// A HEAD must change nothing (RFC 9110, 9.2.1), so it neither begins a viewing nor takes one up.
Response head_with_no_viewing(const hls::Sessions::Order& order, const hls::Resource& resource,
                              const Services& services) {
  if (!services.library.is_loaded()) {
    return Response::say(HttpStatus::service_unavailable, Library::kNotLoaded);
  }
  const std::optional<Title> title = order.find_title(services.library);
  if (!title) return Response::say(HttpStatus::not_found, "no such title");
  if (!resource.exists_in(*title)) {
    return Response::say(HttpStatus::not_found, "the film has no such track or segment");
  }
  const bool is_new = order.pass.grant.empty();
  auto why_not = services.library.why_not(order.pass.token.claim, *title,
                                          is_new ? std::optional(services.date()) : std::nullopt);
  if (is_new && title->protection && !resource.form.is_mp4()) why_not = Protection::kOnlyEncrypted;
  return why_not ? Response::say(HttpStatus::forbidden, *why_not)
                 : Response{.type = type_of(resource)};
}

HttpStatus status_of(Outcome outcome) {
  switch (outcome) {
    case Outcome::kForbidden:
      return HttpStatus::forbidden;
    case Outcome::kNotFound:
      return HttpStatus::not_found;
    case Outcome::kDisplaced:
      return HttpStatus::conflict;
    case Outcome::kElsewhere:
      return HttpStatus::misdirected_request;
    default:
      return HttpStatus::service_unavailable;
  }
}

std::string base64url(ByteView bytes) {
  return absl::WebSafeBase64Escape(std::string(bytes.begin(), bytes.end()));
}

Response to_response(const hls::Resource& resource, hls::Answer answer) {
  const bool gap = answer.outcome == Outcome::kGap;
  if (answer.outcome != Outcome::kOk && !gap) {
    return Response::say(status_of(answer.outcome), answer.text);
  }
  std::string cause = gap ? std::exchange(answer.text, "") : "";
  if (answer.licence) {
    const ContentKey& key = hls::cmaf::key_of(*answer.licence, resource.rendition);
    answer.text.assign(key.secret.begin(), key.secret.end());
  }
  return {.type = type_of(resource),
          .text = std::move(answer.text),
          .film = std::move(answer.film),
          .owner = std::make_shared<std::vector<hls::Cache::Ref>>(std::move(answer.packages)),
          .cause = std::move(cause)};
}

// A player that seeks hangs up on its last request, which must then stop steering the box.
asio::awaitable<hls::Answer> ask_once(hls::Sessions::Order order, hls::Request request,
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

asio::awaitable<hls::Answer> await_answer(const hls::Sessions::Order& order,
                                          const hls::Request& request, Channel& channel,
                                          const Services& services) {
  constexpr Duration kAskAgainAfter = 250ms;
  constexpr Duration kLongestHandOver = 3s;
  asio::steady_timer nap(channel.get_executor());
  hls::Answer first = co_await ask_once(order, request, channel, services);
  if (!first.next_session_decides || !request.in_folder) co_return first;
  for (Duration waited{}; waited < kLongestHandOver; waited += kAskAgainAfter) {
    nap.expires_after(kAskAgainAfter);
    co_await nap.async_wait(asio::use_awaitable);
    if (services.peers.size() > 0 && !services.hls.holds(order.pass)) {
      co_return hls::Answer{Outcome::kElsewhere, first.text};
    }
    hls::Answer next = co_await ask_once(order, request, channel, services);
    if (next.outcome != first.outcome) co_return next;
    if (!next.next_session_decides) break;
  }
  co_return first;
}

Response hear_news(const Url& url, const std::string& file, const Pass& pass,
                   const Services& services) {
  const auth::WallTime date = services.date();
  const bool is_heard =
      services.hls.hear(pass, page_report_of(url, file == "leave", date), services);
  if (file == hls::kSteeringName) {
    return {.type = "application/json", .text = std::string(hls::kSteeringManifest)};
  }
  std::string words = is_heard ? "ok" : "no session";
  // The page dates its keys by this, so that any gateway can tell how long one was on its way.
  if (url.query.contains("date")) words += '\n' + std::to_string(date.time_since_epoch().count());
  return Response::say(HttpStatus::ok, words);
}

// The page names its film too. Once that is off view, its name means whatever has it now.
std::string name_meant(const Url& url, const std::string& name, const Library& library) {
  if (!url.query.contains("film")) return name;
  return name_of_film(url.parameter("film"), library).value_or(name);
}

}  // namespace

asio::awaitable<Response> serve_hls(const Url& url, const Request& request, Channel& channel,
                                    const Services& services) {
  hls::Sessions::Order order{.title = url.path.substr(url.path.find('/', 1) + 1)};
  const std::string file = take_last(order.title);
  const bool is_news = is_news_file(file);
  const auto resource = is_news ? hls::Resource{} : hls::Resource::parse(file);
  if (!resource) co_return Response::say(HttpStatus::not_found, "no such playlist or segment");
  const bool in_folder = is_in_folder(url, file);
  std::optional<FrameIndex> resumed_at;
  if (in_folder) {
    const auto [folder, resume] = take_folder(order.title);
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
    order.title = name_meant(url, order.title, services.library);
  } else {
    co_return Response::say(HttpStatus::forbidden, services.fault_of_token(url.parameter("token")));
  }
  if (is_news) co_return hear_news(url, file, order.pass, services);
  const auto cue = Cue::of(url);
  if (!cue) co_return Response::say(HttpStatus::bad_request, Cue::kUsage);
  const auto capacity =
      hls::Capacity::of(request["User-Agent"], services.cluster.budgets.bitrate_kbps);
  const bool is_dash = resource->kind == hls::Resource::Kind::kManifest;
  const hls::Request asked{
      .resource = *resource,
      .start = cue->time,
      .starts_live = cue->is_live,
      .trim = url.parameter("trim") == "1" && !is_dash,
      .cmcd = cmcd_of(url, request),
      .capacity = capacity,
      .in_folder = in_folder,
      .resumed_at = resumed_at,
      .is_direct = is_direct(request, last_hop_of(channel), services.node),
      .head_only = request.method() == boost::beast::http::verb::head,
      .site = is_dash ? site_of(request, last_hop_of(channel), services.node) : ""};
  if (asked.head_only && !services.hls.is_under_way(order.pass)) {
    co_return head_with_no_viewing(order, *resource, services);
  }
  // An admission would take the screen from the film that it is playing.
  if (const auto title = in_folder ? std::nullopt : order.find_title(services.library);
      title && resource->form.is_mp4()) {
    if (auto refusal = hls::refusal_of(*resource, *title)) {
      co_return to_response(*resource, std::move(*refusal));
    }
  }
  if (resource->is_of_pictures() && in_folder &&
      services.library.has_lost(auth::Grant::read(order.pass.grant).value_or(auth::Grant{}).title,
                                resource->variant)) {
    co_return Response::say(HttpStatus::not_found, "this rendition is lost; the others are whole");
  }
  // As with a licence, the key is withheld before the block has reached the box.
  if (resource->kind == hls::Resource::Kind::kKey &&
      services.library.blocks(order.pass.token.claim.subscriber)) {
    co_return Response::say(HttpStatus::forbidden, "the account is blocked");
  }
  hls::Answer answer = co_await await_answer(order, asked, channel, services);
  if (!answer.subtitles_of) co_return to_response(*resource, std::move(answer));
  const auto webvtt =
      co_await services.attachments.subtitles(*answer.subtitles_of, resource->rendition);
  const std::optional<Title> title = services.library.find(*answer.subtitles_of);
  if (!webvtt || !title) {
    co_return Response::say(HttpStatus::service_unavailable, "the store does not answer");
  }
  co_return Response{
      .type = "text/vtt; charset=utf-8",
      .text = hls::subtitle_segment(*webvtt, title->timeline, resource->segment, resource->form)};
}

asio::awaitable<Response> serve_licence(const Url& url, const Request& request, Channel& channel,
                                        const Services& services) {
  std::vector<Pass> passes;
  if (const auto pass = Pass::parse(url.parameter("pass"), services.keys.get())) {
    passes = {*pass};
  } else if (const auto token = services.check_token(url.parameter("token"))) {
    passes = services.hls.passes_of(*token);
  } else {
    co_return Response::say(HttpStatus::forbidden, services.fault_of_token(url.parameter("token")));
  }
  auto asked = nlohmann::json::parse(request.body(), nullptr, false);
  if (!asked.is_object() || !asked["kids"].is_array()) {
    co_return Response::say(HttpStatus::bad_request, R"(a ClearKey request is {"kids": [...]})");
  }
  const hls::Request ask_for_keys{
      .resource = {.kind = hls::Resource::Kind::kLicence, .form = {hls::Form::Container::kMp4}},
      .in_folder = true};
  Response refusal =
      Response::say(HttpStatus::forbidden, "this screen is watching no such film here");
  for (const Pass& pass : passes) {
    if (services.library.blocks(pass.token.claim.subscriber)) break;
    const hls::Sessions::Order order{pass};
    hls::Answer answer = co_await await_answer(order, ask_for_keys, channel, services);
    if (!answer.licence) {
      refusal = to_response(ask_for_keys.resource, std::move(answer));
      continue;
    }
    nlohmann::json licence{{"type", "temporary"}};
    for (const ContentKey& key : answer.licence->keys) {
      if (std::ranges::count(asked["kids"], nlohmann::json(base64url(key.id))) == 0) continue;
      licence["keys"] += {{"kty", "oct"}, {"kid", base64url(key.id)}, {"k", base64url(key.secret)}};
    }
    if (licence.contains("keys")) co_return Response::of(licence);
  }
  co_return refusal;
}

std::optional<Pass> viewing_named_by(const Url& url, const Services& services) {
  const auth::Keys keys = services.keys.get();
  if (url.path != hls::kLicencePath) {
    std::string path = url.path;
    if (!is_in_folder(url, take_last(path))) return std::nullopt;
    return Pass::parse(take_folder(path).first, keys);
  }
  if (auto pass = Pass::parse(url.parameter("pass"), keys)) return pass;
  const auto token = auth::Token::parse(url.parameter("token"));
  return token && token->is_genuine(keys) ? std::optional(Pass{*token}) : std::nullopt;
}

bool is_for_apps(const Url& url) {
  return url.path.starts_with("/hls/") || url.path.starts_with("/dash/") ||
         url.path == hls::kLicencePath;
}

}  // namespace kvod::gateway::web
