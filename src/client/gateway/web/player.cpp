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
#include "client/gateway/tuner.h"
#include "client/gateway/web/catalog.h"
#include "client/gateway/web/feed.h"

namespace kvod::gateway {

// Beast finds this by the type of the stream.
template <typename Handler>
void async_teardown(boost::beast::role_type role, Channel& channel, Handler&& handler) {
  boost::beast::websocket::async_teardown(role, channel.socket(), std::forward<Handler>(handler));
}

}  // namespace kvod::gateway

namespace kvod::gateway::web {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using namespace std::chrono_literals;
using settop::Notice;

constexpr std::size_t kMaxMessageBytes = 4096;
constexpr std::string_view kSubtitles = "subtitles ";
constexpr Duration kTimeToOpen = 10s;
// It is pinged halfway. Until then, a page that has vanished counts as one of its household's
// screens.
constexpr Duration kLongestSilence = 20s;
// The page's own cushion, and a round trip of up to a third of a second.
constexpr box::Decoder kPageDecoder{.delay = 0.5, .capacity = 2};

struct Opening {
  std::string token;
  std::string title;
  std::optional<FrameIndex> frame;
  std::optional<Pass> pass;  // of a page that connects again
};

// The parser's own errors quote the text, and so would put the token in the log.
std::optional<Opening> parse_opening(const std::string& text) {
  auto json = nlohmann::json::parse(text, nullptr, false);
  if (!json.is_object() || !json["token"].is_string() || !json["title"].is_string()) return {};
  Opening opening{json["token"], json["title"]};
  if (json["frame"].is_number_integer()) opening.frame = json["frame"].get<FrameIndex>();
  if (json["pass"].is_string()) opening.pass = Pass::parse(json["pass"].get<std::string>());
  return opening;
}

class Player final : public Outbox, public settop::Screen {
 public:
  Player(std::shared_ptr<Channel> channel, const Services& services)
      : channel_(std::move(channel)), socket_(*channel_), services_(services) {}

  asio::awaitable<void> run(Request upgrade) {
    const absl::Cleanup close_box = [this] {
      tuner_.reset();
      channel_->set_watching(false);
      channel_->close_after(kTimeToOpen);
    };
    socket_.binary(true);
    socket_.auto_fragment(false);
    socket_.read_message_max(kMaxMessageBytes);
    socket_.set_option(beast::websocket::stream_base::timeout{kTimeToOpen, kLongestSilence, true});
    channel_->close_after(kTimeToOpen);
    co_await socket_.async_accept(upgrade, asio::use_awaitable);
    if (!open(co_await read())) co_return;
    while (obey(co_await read())) {
    }
  }

  void tune(const Title& title) override {
    title_ = title.id;
    feed_.emplace(title);
  }

  void show(const box::FrameRun& run) override {
    if (!feed_) return;
    try {
      for (std::string& message : feed_->present(run)) send(std::move(message));
    } catch (const Error& error) {
      feed_.reset();
      if (tuner_) tuner_->press({settop::Press::Button::kQuit});
      tell({Notice::Kind::kRefused, error.what()});
    }
  }

  void tell(const Notice& notice) override {
    using enum Notice::Kind;
    if (notice.kind == kAdmitted || notice.kind == kClosed) {
      channel_->set_watching(notice.kind == kAdmitted);
    }
    // The page drops the frames that it holds when the viewer's control takes effect.
    const bool effect =
        notice.kind == kPlaying || notice.kind == kPaused || notice.kind == kScanning;
    if (feed_ && effect && !notice.automatic) feed_->start_afresh();
    if (notice.kind != kAdmitted) return send(notice.to_json() + "\n");
    auto admission = nlohmann::json::parse(notice.to_json());
    admission["pass"] = Pass::issue(services_.keys.get(), screen_, title_, serial_).to_string();
    admission["screens"] = screens_;
    if (const auto title = services_.library.find(title_)) admission["title"] = describe(*title);
    send(admission.dump() + "\n");
  }

 private:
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

  bool open(const std::string& text) {
    const auto opening = parse_opening(text);
    if (!opening) return refuse_as_malformed();
    const auto token = services_.check_token(opening->token, opening->pass);
    if (!token) return refuse(services_.fault_of_token(opening->token));

    channel_->keep_open();
    tuner_.emplace(services_.rack,
                   settop::SetTop::Options{.token = *token, .decoder = kPageDecoder},
                   std::static_pointer_cast<Player>(shared_from_this()), channel_->get_executor());
    screen_ = token->claim.screen_id();
    screens_ = token->claim.screens();
    Film film = opening->title;
    serial_ = Pass::fresh_serial(auth::wall_now());
    if (opening->pass) {
      const auto reopening = opening->pass->redeem(services_.keys.get(), screen_, auth::wall_now());
      // A viewing that goes on keeps its date, or each pass would buy a later one.
      if (!reopening.grant.empty()) serial_ = opening->pass->serial;
      film = reopening;
    }
    tuner_->open(std::move(film), opening->frame);
    return true;
  }

  bool obey(const std::string& text) try {
    const auto [number, line] =
        std::pair<std::string, std::string>(absl::StrSplit(text, absl::MaxSplits(' ', 1)));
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
    tuner_->run([frame, press](Time now, settop::SetTop& set_top) {
      if (frame >= 0) set_top.showing(now, frame);
      if (press) set_top.press(now, *press);
    });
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
  std::optional<Tuner> tuner_;
  std::optional<Feed> feed_;
  ScreenId screen_{};
  int screens_ = 1;
  TitleId title_{};
  std::uint64_t serial_ = 0;  // of its pass
  bool reading_subtitles_ = false;
};

}  // namespace

asio::awaitable<void> serve_player(std::shared_ptr<Channel> channel, Request upgrade,
                                   const Services& services) {
  const auto player = std::make_shared<Player>(std::move(channel), services);
  co_await player->run(std::move(upgrade));
}

}  // namespace kvod::gateway::web
