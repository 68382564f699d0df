#include "client/gateway/rtsp/connection.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <boost/asio/read.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/tcp_stream.hpp>

#include "base/os/entropy.h"
#include "client/gateway/rtsp/session.h"
#include "client/gateway/url.h"

namespace kvod::gateway::rtsp {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;
using asio::awaitable;
using asio::use_awaitable;

constexpr Duration kTimeToSetUp = 30s;
constexpr Duration kTimeToStart = 15s;

class Connection final : public Outbox, public Session::Player {
 public:
  Connection(asio::ip::tcp::socket socket, const Services& services)
      : stream_(std::move(socket)), services_(services), answered_(stream_.get_executor()) {}

  awaitable<void> run() {
    stream_.expires_after(kTimeToSetUp);
    while (const auto request = co_await read_request()) {
      sequence_ = request->sequence;
      awaiting_answer_ = true;
      handle(*request);
      if (!awaiting_answer_) continue;
      boost::system::error_code cancelled;
      answered_.expires_after(kTimeToStart);
      co_await answered_.async_wait(asio::redirect_error(use_awaitable, cancelled));
      if (!awaiting_answer_) continue;
      end_session();
      answer(Response::refusal(kUnavailable, "the cluster does not answer"));
    }
    end_session();
    send(Response{kBadRequest}.to_string(0));
  }

 private:
  struct Order {
    auth::Token token;
    Session::Film film;
  };

  awaitable<void> fill(std::size_t bytes) {
    if (input_.size() >= bytes) co_return;
    co_await asio::async_read(stream_, asio::dynamic_buffer(input_),
                              asio::transfer_exactly(bytes - input_.size()), use_awaitable);
  }

  awaitable<void> discard(std::size_t bytes) {
    co_await fill(bytes);
    input_.erase(0, bytes);
  }

  awaitable<std::optional<Request>> read_request() {
    co_await fill(4);
    while (input_[0] == '$' || input_[0] == '\r' || input_[0] == '\n') {
      const bool report = input_[0] == '$';  // the player's RTCP; or else an empty line
      co_await discard(report ? 4 + (input_[2] & 0xFF) * 256 + (input_[3] & 0xFF) : 1);
      co_await fill(4);
    }
    std::optional<std::size_t> head;
    while (!(head = Request::head_bytes(input_))) {
      if (input_.size() >= kMaxRequestBytes) co_return std::nullopt;
      co_await asio::async_read(stream_, asio::dynamic_buffer(input_, kMaxRequestBytes),
                                asio::transfer_at_least(1), use_awaitable);
    }
    auto request = Request::parse(std::string_view(input_).substr(0, *head));
    if (request) co_await discard(*head + request->body_bytes);
    co_return request;
  }

  void handle(const Request& request) {
    if (request.version != "RTSP/1.0") return answer({kVersionNotSupported});
    const std::string& method = request.method;
    const auto id = request.header("session");
    const bool in_session = session_ && id && id->substr(0, id->find(';')) == session_id_;
    if (id && !in_session) return answer({kSessionNotFound});
    for (const char* demand : {"require", "proxy-require"}) {  // RFC 2326, 12.32 and 12.27
      if (const auto options = request.header(demand)) {
        return answer({kOptionNotSupported, {{"Unsupported", *options}}});
      }
    }

    if (method == "OPTIONS") {
      answer({kOk,
              {{"Public",
                "OPTIONS, DESCRIBE, SETUP, PLAY, PAUSE, TEARDOWN, GET_PARAMETER, SET_PARAMETER"}}});
    } else if (method == "GET_PARAMETER" || method == "SET_PARAMETER") {
      const bool sets_one = method == "SET_PARAMETER" && request.body_bytes > 0;
      answer({sets_one ? kParameterNotUnderstood : kOk});
    } else if (method == "DESCRIBE") {
      describe(request);
    } else if (method == "SETUP") {
      set_up(request);
    } else if (method != "PLAY" && method != "PAUSE" && method != "TEARDOWN") {
      answer({kNotImplemented});
    } else if (!in_session) {
      answer({kSessionNotFound});
    } else if (method == "PLAY") {
      play(request);
    } else {
      method == "PAUSE" ? session_->pause() : end_session();
      answer({});
    }
  }

  // Answers with the refusal if it returns nothing.
  std::optional<Order> take_order(const Request& request) {
    const auto refuse = [&](Status status, std::string why) {
      answer(Response::refusal(status, std::move(why)));
      return std::nullopt;
    };
    const auto url = Url::parse(request.target);
    if (!url || url->path.empty()) return refuse(kBadRequest, "malformed URL");
    const auto token = services_.check_token(url->parameter("token"));
    if (!token) return refuse(kForbidden, "the URL needs ?token= with a current token");
    auto title = services_.library.find(url->path.substr(1));
    if (!title) return refuse(kNotFound, "no such title");
    std::size_t track = 0;
    if (url->query.contains("audio") && (!absl::SimpleAtoi(url->parameter("audio"), &track) ||
                                         track >= title->audio_tracks.size())) {
      return refuse(kNotFound, "no such audio track");
    }
    return Order{*token, {std::move(*title), track, request.target}};
  }

  void describe(const Request& request) {
    const auto order = take_order(request);
    if (!order) return;
    // The control URL is absolute, since players append a relative one after the query.
    answer({kOk,
            {{"Content-Type", "application/sdp"}},
            fmt::format("v=0\r\no=- 0 0 IN IP4 0.0.0.0\r\ns=kvod\r\nc=IN IP4 0.0.0.0\r\nt=0 0\r\n"
                        "a=range:npt=0-{0:.3f}\r\nm=video 0 RTP/AVP {1}\r\n"
                        "a=rtpmap:{1} MP2T/90000\r\na=control:{2}\r\n",
                        order->film.title.timeline.length(), RtpStream::kPayloadType,
                        request.target)});
  }

  void set_up(const Request& request) {
    if (session_) return answer(Response::refusal(kNotValidInThisState, "one film a connection"));
    auto order = take_order(request);
    if (!order) return;
    const auto transport = Transport::parse(request.header("transport").value_or(""));
    if (!transport) return answer({kUnsupportedTransport});

    session_id_ = fmt::format("{:016x}", os::fresh_seed());
    carrier_.emplace(*transport, stream_.socket(), *this);
    session_ = std::make_shared<Session>(std::move(order->film), *this);
    tuner_.emplace(services_.rack, order->token, session_, stream_.get_executor());
    stream_.expires_never();
    answer({kOk, {{"Transport", carrier_->describe()}}});
  }

  void end_session() {
    session_.reset();
    tuner_.reset();
    carrier_.reset();
    stream_.expires_after(kTimeToSetUp);
  }

  void play(const Request& request) {
    const auto range = Range::parse(request.header("range").value_or("npt=now-"));
    const auto scale = parse_scale(request.header("scale").value_or("1"));
    if (!range) return answer({kInvalidRange});
    if (!scale) return answer(Response::refusal(kBadRequest, "malformed Scale"));
    session_->play(*range, *scale);
  }

  void answer(Response response) override {
    if (session_) response.headers.emplace_back("Session", session_id_);
    send(response.to_string(sequence_));
    awaiting_answer_ = false;
    answered_.cancel();
  }
  Tuner& tuner() override { return *tuner_; }
  Carrier& carrier() override { return *carrier_; }
  void abandon(std::string_view reason) override {
    spdlog::warn("ending an RTSP session: {}", reason);
    hang_up();
  }

  void start_write(const std::string& message) override {
    asio::async_write(stream_.socket(), asio::buffer(message), on_written());
  }
  void backlog_changed(std::size_t bytes) override {
    if (tuner_) return tuner_->note_backlog(bytes);
    if (bytes > Tuner::kMaxBacklogBytes) hang_up();
  }
  void hang_up() override { stream_.close(); }

  boost::beast::tcp_stream stream_;
  const Services& services_;
  std::string input_;
  std::string session_id_;
  std::uint32_t sequence_ = 0;
  bool awaiting_answer_ = false;
  asio::steady_timer answered_;
  std::optional<Carrier> carrier_;
  std::optional<Tuner> tuner_;
  std::shared_ptr<Session> session_;
};

}  // namespace

awaitable<void> serve(asio::ip::tcp::socket socket, const Services& services) {
  const auto connection = std::make_shared<Connection>(std::move(socket), services);
  co_await connection->run();
}

}  // namespace kvod::gateway::rtsp
