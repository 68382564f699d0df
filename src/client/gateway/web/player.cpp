#include "client/gateway/web/player.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <nlohmann/json.hpp>

#include "client/gateway/attachments.h"
#include "client/gateway/outbox.h"
#include "client/gateway/pass.h"
#include "client/gateway/player_session.h"
#include "client/gateway/tuner.h"
#include "client/gateway/web/approach.h"
#include "client/gateway/web/catalog.h"
#include "client/gateway/web/feed.h"
#include "client/gateway/web/transit.h"

namespace kvod::gateway {

// Beast finds this by the type of the stream.
template <typename Handler>
void async_teardown(boost::beast::role_type role, Channel& channel, Handler&& handler) {
  boost::beast::websocket::async_teardown(role, channel.socket(), std::forward<Handler>(handler));
}

}  // namespace kvod::gateway
#include "protocol/auth/grant.h"

namespace kvod::gateway::web {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using namespace std::chrono_literals;
using settop::Notice;

constexpr std::size_t kMaxMessageBytes = 4096;
constexpr std::string_view kSubtitles = "subtitles ";
constexpr const char* kNoLongerOffered = "this film is no longer offered";
constexpr Duration kTimeToOpen = 10s;
// A page that has vanished keeps its box for this long. It is pinged halfway.
constexpr Duration kLongestSilence = 20s;
// The page's own cushion, and a round trip of up to a third of a second.
constexpr box::Decoder kPageDecoder{.delay = 0.5, .capacity = 2};
// What took this long on its way says nothing of the present. site/viewing.js has the same figure.
constexpr Duration kLate = 2500ms;

enum class Cause : std::uint8_t {
  kViewer,
  kReconnection,
  kErrand,  // the page only has bookmarks to change, so the session neither plays nor saves a place
};

struct Opening {
  std::string token;
  std::string title;
  std::optional<FrameIndex> frame;
  std::string pass;  // of a page that connects again
  // As `describe` gave them, if the page has had a description.
  std::string film;
  std::string edition;
  Cause cause = Cause::kViewer;
};

// The parser's own errors quote the text, and so would put the token in the log.
std::optional<Opening> parse_opening(const std::string& text) {
  auto json = nlohmann::json::parse(text, nullptr, false);
  if (!json.is_object() || !json["token"].is_string() || !json["title"].is_string()) return {};
  Opening opening{json["token"], json["title"]};
  if (json["frame"].is_number_integer()) opening.frame = json["frame"].get<FrameIndex>();
  if (json["frame"] == "live") opening.frame = box::kLiveEdge;
  if (json["pass"].is_string()) opening.pass = json["pass"];
  if (json["film"].is_string()) opening.film = json["film"];
  if (json["edition"].is_string()) opening.edition = json["edition"];
  if (json["reconnect"] == true) opening.cause = Cause::kReconnection;
  if (json["errand"] == true) opening.cause = Cause::kErrand;
  return opening;
}

class Player final : public Outbox, public settop::Screen {
 public:
  Player(std::shared_ptr<Channel> channel, const Services& services)
      : channel_(std::move(channel)),
        socket_(*channel_),
        services_(services),
        tuner_(services.rack) {}

  asio::awaitable<void> run(Request upgrade) {
    const absl::Cleanup close_box = [this] {
      // A browser says this when its tab is closed or reloaded. The grant stays for the reload.
      if (session_ && socket_.reason().code == beast::websocket::close_code::going_away) {
        session_->viewer_leaves();
      }
      tuner_.unplug();
      channel_->set_watching(false);
      channel_->close_after(kTimeToOpen);
    };
    socket_.binary(true);
    socket_.auto_fragment(false);
    socket_.read_message_max(kMaxMessageBytes);
    socket_.set_option(beast::websocket::stream_base::timeout{kTimeToOpen, kLongestSilence, true});
    channel_->close_after(kTimeToOpen);
    co_await socket_.async_accept(upgrade, asio::use_awaitable);
    const Time greeted_at = io::Loop::now();
    const std::string opening = co_await read();
    if (!open(opening, io::Loop::now() - greeted_at)) co_return;
    while (obey(co_await read())) {
    }
  }

  void tune(const Title& title) override {
    title_ = title.edition_id();
    timeline_ = title.timeline;
    if (cause_ != Cause::kErrand) feed_.emplace(title);
  }

  void show(const box::FrameRun& run) override {
    if (!feed_) return;
    try {
      for (std::string& message : feed_->present(run)) send(std::move(message));
    } catch (const Error& error) {
      feed_.reset();
      session_->quit();
      tell({Notice::Kind::kRefused, error.what()});
    }
  }

  void recall(const box::Recalled& recalled) override {
    say({{"event", "recalled"}, {"bookmarks", recalled.bookmarks}});
  }

  void tell(const Notice& notice) override {
    using enum Notice::Kind;
    if (notice.kind == kAdmitted || notice.kind == kClosed) {
      channel_->set_watching(notice.kind == kAdmitted);
    }
    if (notice.live) timeline_.extent = notice.live->extent;
    // The box would start a programme that is over at its beginning, in place of the saved place.
    if (notice.kind == kAdmitted && opens_live_ && !is_on_air()) {
      feed_.reset();
      session_->suspend();
      return say({{"event", "over"}});
    }
    // The page drops the frames that it holds when the viewer's control takes effect.
    const bool effect =
        notice.kind == kPlaying || notice.kind == kPaused || notice.kind == kScanning;
    if (feed_ && effect && !notice.automatic) feed_->start_afresh();
    auto told = nlohmann::json::parse(notice.to_json());
    if (session_ && session_->is_open() &&
        std::exchange(pass_.grant, session_->grant()) != session_->grant()) {
      told["pass"] = pass_.to_string();
    }
    if (notice.kind == kAdmitted) {
      session_->takes_film();
      if (cause_ == Cause::kErrand) tuner_.press({settop::Press::Button::kPause});
      if (!session_->has_recalled()) tuner_.call(Deck::Signal::kRecall);
      told["screens"] = pass_.token.claim.screens();
      if (const auto title = services_.library.find(title_)) told["title"] = describe(*title);
    }
    say(told);
  }

 private:
  void say(const nlohmann::json& notice) { send(notice.dump() + "\n"); }

  // By the box's word, since this gateway's catalog may be out of date.
  bool is_on_air() const {
    return session_->live_edge(io::Loop::now()) < timeline_.time_of(timeline_.extent.last());
  }

  asio::awaitable<std::string> read() {
    beast::flat_buffer message;
    co_await socket_.async_read(message, asio::use_awaitable);
    co_await channel_->take_turn();
    co_return beast::buffers_to_string(message.data());
  }

  bool refuse(std::string why) {
    tell({Notice::Kind::kRefused, std::move(why)});
    return false;
  }

  bool refuse_as_malformed() {
    channel_->count(Incident::kMalformed);
    return refuse("the page sent a malformed message; reload it");
  }

  // A page means its own film, whatever that is called now. Its frames count in one edition, and
  // only a clear film can come this way, so it is told of a change instead, and asks again.
  std::optional<Title> title_meant(const Opening& opening, const auth::Claim& claim,
                                   std::optional<Title> granted) {
    const auto is_changed = [&](const Title& title) {
      return title.protection || describe(title)["id"] != opening.edition;
    };
    std::optional<Title> title =
        granted ? std::move(granted) : find_film(opening.film, services_.library);
    if (opening.edition.empty()) {
      refuse_as_malformed();
    } else if (!services_.library.is_loaded()) {
      tell({.kind = Notice::Kind::kRefused,
            .text = Library::kNotLoaded,
            .refusal = box::Refusal::kStoreDown});
    } else if (!title) {
      refuse(kNoLongerOffered);
    } else if (const auto why = services_.library.why_not(claim, *title, services_.date());
               why && is_changed(*title)) {
      refuse(*why);
    } else if (is_changed(*title)) {
      say({{"event", "changed"}, {"title", describe(*title)}});
    } else {
      return title;
    }
    return std::nullopt;
  }

  bool open(const std::string& text, Duration on_its_way) {
    auto opening = parse_opening(text);
    if (!opening) return refuse_as_malformed();
    // The viewer may have gone to another screen since. The page finds out, and asks again.
    if (!opening->film.empty() && on_its_way >= kLate) return false;
    // A viewing goes on after its token has expired.
    const std::optional<Pass> pass = Pass::parse(opening->pass, services_.keys.get());
    auto token = auth::Token::parse(opening->token);
    const bool goes_on = pass && token && token->is_genuine(services_.keys.get()) &&
                         token->claim.screen_id() == pass->token.claim.screen_id();
    if (!goes_on) token = services_.check_token(opening->token);
    if (!token) return refuse(services_.fault_of_token(opening->token));
    // A node that is cut from the store may not have heard that the film is protected.
    const auto granted = goes_on ? auth::Grant::read(pass->grant) : std::nullopt;
    const std::optional<Title> listed =
        granted ? services_.library.find(granted->title) : services_.library.find(opening->title);
    const bool is_protected = listed && listed->protection;
    if (!opening->film.empty() && (!granted || is_protected)) {
      const std::optional<Title> meant =
          title_meant(*opening, token->claim, granted ? listed : std::nullopt);
      if (!meant) return false;
      opening->title = meant->name;
    } else if (is_protected) {
      return refuse(Protection::kOnlyEncrypted);
    }
    // An errand with no grant would be a new viewing, which stops its screen's older ones.
    if (opening->cause == Cause::kErrand && !granted) return refuse("this viewing is over");

    channel_->keep_open();
    cause_ = opening->cause;
    opens_live_ = opening->frame == box::kLiveEdge;
    pass_.token = *token;
    session_.emplace(
        goes_on ? PlayerSession::Order{.grant = pass->grant} : PlayerSession::Order{opening->title},
        tuner_, *this);
    tuner_.plug({.token = *token,
                 .decoder = kPageDecoder,
                 .owner_names_place = cause_ == Cause::kErrand,
                 .passes_film_on_clear = true,
                 .video = {.uhd = true}},
                std::shared_ptr<Screen>(shared_from_this(), &*session_), channel_->get_executor());
    session_->open(io::Loop::now(), opening->frame,
                   cause_ == Cause::kViewer ? box::Opening::kChosen : box::Opening::kReconnect);
    return true;
  }

  // A line is "FRAME@STAMP+AGE PRESS": the picture, when the line was sent, and how long before
  // that the viewer pressed the key that led to it. All but the frame may be left out.
  bool obey(const std::string& text) try {
    using Halves = std::pair<std::string, std::string>;
    const auto [head, line] = Halves(absl::StrSplit(text, absl::MaxSplits(' ', 1)));
    const auto [number, times] = Halves(absl::StrSplit(head, absl::MaxSplits('@', 1)));
    const auto [stamp, age] = Halves(absl::StrSplit(times, absl::MaxSplits('+', 1)));
    Duration delay{};
    if (std::uint32_t ms = 0; !stamp.empty()) {
      if (!absl::SimpleAtoi(stamp, &ms)) return refuse_as_malformed();
      delay = transit_.delay_of(io::Loop::now(), std::chrono::milliseconds(ms));
    }
    if (std::uint32_t ms = 0; !age.empty()) {
      if (!absl::SimpleAtoi(age, &ms)) return refuse_as_malformed();
      delay += std::chrono::milliseconds(ms);
    }
    FrameIndex frame = 0;
    if (!absl::SimpleAtoi(number, &frame)) return refuse_as_malformed();
    if (std::size_t track = 0;
        line.starts_with(kSubtitles) && absl::SimpleAtoi(line.substr(kSubtitles.size()), &track)) {
      if (channel_->is_watching() && !std::exchange(reading_subtitles_, true)) {
        asio::co_spawn(channel_->get_executor(), send_subtitles(shared_from_this(), track),
                       asio::detached);
      }
      return true;
    }
    const auto press = line.empty() ? std::nullopt : std::optional(settop::Press::parse(line));
    session_->spoke(io::Loop::now());
    // Neither a picture that is being held nor one of long ago shows that this screen plays now.
    const bool may_play = delay < kLate && press != settop::Press{settop::Press::Button::kPause};
    if (frame >= 0) may_play ? session_->shows(frame) : tuner_.call(Deck::Showing{frame});
    if (press && press->button == settop::Press::Button::kLive && !is_on_air()) {
      say({{"event", "over"}});
    } else if (press) {
      session_->press(*press, delay);
    }
    return true;
  } catch (const UsageError&) {
    return refuse_as_malformed();
  }

  // The page asks again if it gets no answer.
  asio::awaitable<void> send_subtitles(std::shared_ptr<Outbox> /*alive*/, std::size_t track) {
    const auto webvtt = co_await services_.attachments.subtitles(title_, track);
    reading_subtitles_ = false;
    if (webvtt) send(fmt::format("{{\"event\":\"subtitles\",\"track\":{}}}\n{}", track, *webvtt));
  }

  void start_write(const std::string& message) override {
    socket_.async_write(asio::buffer(message), on_written());
  }
  void hang_up() override { channel_->close(); }

  std::shared_ptr<Channel> channel_;
  beast::websocket::stream<Channel&, false> socket_;
  const Services& services_;
  Tuner tuner_;
  Transit transit_;
  std::optional<PlayerSession> session_;
  std::optional<Feed> feed_;
  Pass pass_;  // as the page has it
  TitleId title_{};
  Timeline timeline_;
  Cause cause_ = Cause::kViewer;
  bool opens_live_ = false;
  bool reading_subtitles_ = false;
};

// The page connects again by itself, and goes on from its picture.
asio::awaitable<void> hang_up_at_a_drain(std::weak_ptr<Channel> channel,
                                         const cluster::DrainSwitch& drain) {
  asio::steady_timer nap(co_await asio::this_coro::executor);
  while (!channel.expired() && !drain.is_draining()) {
    nap.expires_after(1s);
    co_await nap.async_wait(asio::use_awaitable);
  }
  if (const auto open = channel.lock()) open->close();
}

}  // namespace

asio::awaitable<void> serve_player(std::shared_ptr<Channel> channel, Request upgrade,
                                   const Services& services) {
  if (may_be_balanced(upgrade, services.node)) {
    if (services.drain.is_draining()) co_return;  // with no answer, a proxy asks the next gateway
    asio::co_spawn(channel->get_executor(), hang_up_at_a_drain(channel, services.drain),
                   asio::detached);
  }
  const auto player = std::make_shared<Player>(std::move(channel), services);
  co_await player->run(std::move(upgrade));
}

}  // namespace kvod::gateway::web
