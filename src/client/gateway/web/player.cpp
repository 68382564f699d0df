#include "client/gateway/web/player.h"

#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <nlohmann/json.hpp>

#include "client/gateway/outbox.h"
#include "client/gateway/tuner.h"
#include "client/gateway/web/feed.h"

namespace kvod::gateway::web {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using namespace std::chrono_literals;
using settop::Notice;

constexpr std::size_t kMaxMessageBytes = 2048;

class Player final : public Outbox, public settop::Screen {
 public:
  Player(asio::ip::tcp::socket socket, const Services& services)
      : socket_(std::move(socket)), services_(services) {}

  asio::awaitable<void> run(Request upgrade) {
    socket_.binary(true);
    socket_.auto_fragment(false);
    socket_.read_message_max(kMaxMessageBytes);
    set_patience(10s, false);
    co_await socket_.async_accept(upgrade, asio::use_awaitable);
    while (true) {
      beast::flat_buffer message;
      co_await socket_.async_read(message, asio::use_awaitable);
      const std::string text = beast::buffers_to_string(message.data());
      if (tuner_) {
        tuner_->press(settop::Press::parse(text));
      } else if (!open(text)) {
        tell({Notice::Kind::kRefused, "your link has expired or is not valid"});
        co_return;
      }
    }
  }

  void tune(const Title& title) override { feed_.emplace(title.timeline); }

  void show(const box::FrameRun& run) override {
    if (!feed_) return;
    try {
      for (std::string& message : feed_->present(run)) send(std::move(message));
    } catch (const Error& error) {
      feed_.reset();
      tuner_->press({settop::Press::Button::kQuit});
      tell({Notice::Kind::kRefused, error.what()});
    }
  }

  void tell(const Notice& notice) override { send(notice.to_json() + "\n"); }

 private:
  void set_patience(Duration idle, bool ping) {
    socket_.set_option(beast::websocket::stream_base::timeout{10s, idle, ping});
  }

  bool open(const std::string& text) {
    const auto order = nlohmann::json::parse(text);
    const auto token = services_.check_token(order.at("token").get<std::string>());
    if (!token) return false;
    std::optional<FrameIndex> frame;
    if (!order.at("frame").is_null()) frame = order["frame"].get<FrameIndex>();

    set_patience(2min, true);
    tuner_.emplace(services_.rack, *token, std::static_pointer_cast<Player>(shared_from_this()),
                   socket_.get_executor());
    tuner_->open(order.at("title").get<std::string>(), frame);
    return true;
  }

  void start_write(const std::string& message) override {
    socket_.async_write(asio::buffer(message), on_written());
  }
  void backlog_changed(std::size_t bytes) override {
    if (tuner_) tuner_->note_backlog(bytes);
  }
  void hang_up() override { beast::close_socket(socket_.next_layer()); }

  beast::websocket::stream<asio::ip::tcp::socket, false> socket_;
  const Services& services_;
  std::optional<Tuner> tuner_;
  std::optional<Feed> feed_;
};

}  // namespace

asio::awaitable<void> serve_player(asio::ip::tcp::socket socket, Request upgrade,
                                   const Services& services) {
  const auto player = std::make_shared<Player>(std::move(socket), services);
  co_await player->run(std::move(upgrade));
}

}  // namespace kvod::gateway::web
