#include "client/gateway/rtsp/connection.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <deque>

#include "base/os/entropy.h"
#include "client/gateway/rtsp/pass_book.h"
#include "client/gateway/rtsp/reader.h"
#include "client/gateway/rtsp/session.h"
#include "client/gateway/url.h"
#include "protocol/auth/grant.h"
#include "service/access/rights.h"

namespace kvod::gateway::rtsp {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;
using asio::awaitable;
using asio::use_awaitable;

constexpr Duration kTimeToSetUp = 30s;
constexpr Duration kTimeToStart = 20s;  // longer than a box waits for the store
constexpr Duration kLookEvery = 500ms;
constexpr std::size_t kMostReadAhead = 16;  // messages

class Connection final : public Outbox, public Session::Player {
 public:
  Connection(std::shared_ptr<Channel> channel, const Services& services)
      : channel_(std::move(channel)), services_(services), answered_(channel_->get_executor()) {}

  awaitable<void> run() {
    channel_->close_after(kTimeToSetUp);
    while (const auto request = co_await read_request()) {
      if (session_) session_->heard_request();
      sequence_ = request->sequence;
      awaiting_answer_ = true;
      handle(*request);
      if (awaiting_answer_) co_await await_answer();
    }
    end_session();
  }

 private:
  // Empty if there will be no more.
  awaitable<std::optional<Request>> read_request() {
    while (true) {
      Reader::Message message =
          read_ahead_.empty() ? reader_.next() : std::move(read_ahead_.front());
      if (!read_ahead_.empty()) read_ahead_.pop_front();
      if (std::holds_alternative<Reader::NeedsMore>(message)) {
        std::array<char, 2048> bytes;
        boost::system::error_code ended;
        const std::size_t count = co_await channel_->socket().async_read_some(
            asio::buffer(bytes), asio::redirect_error(use_awaitable, ended));
        if (ended) co_return std::nullopt;
        reader_.add({bytes.data(), count});
        continue;
      }
      co_await channel_->take_turn();
      if (auto* request = std::get_if<Request>(&message)) co_return std::move(*request);
      if (std::holds_alternative<Reader::Malformed>(message)) {
        channel_->count(Incident::kMalformed);
        send(Response{kBadRequest}.to_string(0));
        co_return std::nullopt;
      }
      const auto* interleaved = std::get_if<Reader::Interleaved>(&message);
      if (session_ && interleaved != nullptr) session_->heard_rtcp(interleaved->packet);
    }
  }

  // Reads what has come, with no wait. Answers go in order, so requests are kept for their turn.
  bool has_later_control() {
    const auto is_control = [](const Reader::Message& message) {
      const auto* request = std::get_if<Request>(&message);
      return request != nullptr && (request->method == "PAUSE" || request->method == "PLAY" ||
                                    request->method == "TEARDOWN");
    };
    boost::system::error_code ended;
    if (read_ahead_.size() < kMostReadAhead && channel_->socket().available(ended) > 0) {
      std::array<char, 2048> bytes;
      reader_.add({bytes.data(), channel_->socket().read_some(asio::buffer(bytes), ended)});
    }
    while (read_ahead_.size() < kMostReadAhead) {
      Reader::Message message = reader_.next();
      if (std::holds_alternative<Reader::NeedsMore>(message)) break;
      if (const auto* interleaved = std::get_if<Reader::Interleaved>(&message)) {
        session_->heard_rtcp(interleaved->packet);
      } else {
        read_ahead_.push_back(std::move(message));
      }
    }
    return std::ranges::any_of(read_ahead_, is_control);
  }

  // An admitted viewer's control waits its turn for as long as the player stays, and presses
  // nothing else.
  awaitable<void> await_answer() {
    for (Duration unadmitted{}; unadmitted < kTimeToStart;) {
      boost::system::error_code cancelled;
      answered_.expires_after(kLookEvery);
      co_await answered_.async_wait(asio::redirect_error(use_awaitable, cancelled));
      if (!awaiting_answer_) co_return;
      if (channel_->peer_has_hung_up()) break;
      if (!channel_->is_watching()) unadmitted += kLookEvery;
      if (channel_->is_watching() && has_later_control()) session_->call_off_play();
      if (!awaiting_answer_) co_return;
    }
    end_session();
    answer(Response::refusal(kUnavailable, "the cluster does not answer"));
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
    } else if (method == "GET_PARAMETER") {
      get_parameters(request);
    } else if (method == "SET_PARAMETER") {
      answer({request.body.empty() ? kOk : kParameterNotUnderstood});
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
    } else if (method == "PAUSE") {
      session_->pause();
      answer({});
    } else {
      session_->tear_down();
      end_session();
      answer({});
    }
  }

  void get_parameters(const Request& request) {
    Response response{.body = session_ ? session_->parameters(request.body) : ""};
    if (!response.body.empty()) response.headers.emplace_back("Content-Type", "text/parameters");
    answer(std::move(response));
  }

  // Answers with the refusal if it returns nothing.
  std::optional<Session::Order> take_order(const Request& request) {
    const auto refuse = [&](Status status, std::string why) {
      answer(Response::refusal(status, std::move(why)));
      return std::nullopt;
    };
    if (!services_.takes_tokens_by(*channel_)) return refuse(kForbidden, Services::kNeedsTls);
    const auto url = Url::parse(request.target);
    if (!url) return refuse(kBadRequest, "malformed URL");
    const std::string text = url->parameter("token");
    const auth::Keys keys = services_.keys.get();
    auto token = auth::Token::parse(text);
    std::string key = token && token->is_genuine(keys) ? PassBook::key_of(*token, url->path) : "";
    std::string grant =
        key.empty() ? ""
                    : services_.passes.find(key, token->claim.screen_id(), keys, services_.date());
    const auto granted = auth::Grant::read(grant);
    const bool is_loaded = services_.library.is_loaded();
    auto title = granted ? services_.library.find(granted->title) : std::nullopt;
    if (is_loaded && !(title && still_means(*title, url->path.substr(1), key, token->claim))) {
      grant.clear();
    }
    if (grant.empty()) token = services_.check_token(text);
    if (!token) return refuse(kForbidden, services_.fault_of_token(text));
    if (!is_loaded) return refuse(kUnavailable, Library::kNotLoaded);
    if (grant.empty()) title = services_.library.find(url->path.substr(1));
    // A node lets a viewer who was cut off finish it, and refuses any other at the PLAY.
    if (!title) title = services_.library.find_retired(url->path.substr(1));
    if (!title) return refuse(kNotFound, "no such title");
    if (title->protection) return refuse(kForbidden, Protection::kOnlyEncrypted);
    std::string name = grant.empty() ? title->name : url->path.substr(1);
    const auto listed = services_.library.find(name);
    const bool name_means_another = listed && !listed->shares_edition_with(title->id);
    auto replacement = replacement_of(*title, name, text);
    // Only the PLAY tells which of the two masters is meant.
    const std::size_t tracks =
        std::max(title->audio_tracks.size(), replacement ? replacement->audio_tracks.size() : 0);
    std::size_t track = 0;
    if (url->query.contains("audio") &&
        (!absl::SimpleAtoi(url->parameter("audio"), &track) || track >= tracks)) {
      return refuse(kNotFound, Session::kNoSuchTrack);
    }
    const auto cue = Cue::of(*url);
    if (!cue) return refuse(kBadRequest, Cue::kUsage);
    return Session::Order{.token = *token,
                          .title = std::move(*title),
                          .audio_track = track,
                          .url = request.target,
                          .cue = *cue,
                          .user_agent = request.header("user-agent").value_or(""),
                          .key = std::move(key),
                          .film = {std::move(name), std::move(grant), name_means_another},
                          .replacement = std::move(replacement)};
  }

  // A URL means whatever has its name now, if its token no longer opens the title of its grant, or
  // if that was seen to its end and another film has taken the name.
  bool still_means(const Title& granted, const std::string& name, const std::string& key,
                   const auth::Claim& claim) const {
    const auto listed = services_.library.find(name);
    const bool name_is_taken = listed && listed->film_key() != granted.film_key();
    return access::opens(claim, granted) && !(name_is_taken && services_.passes.is_at_the_end(key));
  }

  // The master that has replaced this one, if a newcomer could open it here by that name.
  std::optional<Title> replacement_of(const Title& title, const std::string& name,
                                      const std::string& token_text) const {
    auto listed = title.retired ? services_.library.find(name) : std::nullopt;
    if (!listed || listed->protection || listed->film_key() != title.film_key()) {
      return std::nullopt;
    }
    const auto token = services_.check_token(token_text);
    if (!token || services_.library.why_not(token->claim, *listed, services_.date())) {
      return std::nullopt;
    }
    return listed;
  }

  // While its screen has a grant for one master and its name means another, only the PLAY shows
  // which of them a URL opens. If their lengths differ, the range is left open until then.
  std::string end_to_describe(const Session::Order& order) const {
    const auto end_of = [](const Title& title) {
      return fmt::format("{:.3f}", title.timeline.length());
    };
    std::optional<Title> other = order.replacement;
    if (!other && order.film.name_means_another) {
      other = services_.library.find(order.film.title);
    }
    return other && end_of(*other) != end_of(order.title) ? "" : end_of(order.title);
  }

  void describe(const Request& request) {
    const auto order = take_order(request);
    if (!order) return;
    // Only a node knows whether the viewer began within the licence, perhaps at another gateway.
    if (const auto why = services_.library.why_not(order->token.claim, order->title, {})) {
      return answer(Response::refusal(kForbidden, *why));
    }
    // The control URL is absolute, since players append a relative one after the query.
    answer({kOk,
            {{"Content-Type", "application/sdp"}},
            fmt::format("v=0\r\no=- 0 0 IN IP4 0.0.0.0\r\ns=kvod\r\nc=IN IP4 0.0.0.0\r\nt=0 0\r\n"
                        "a=range:npt=0-{0}\r\nm=video 0 RTP/AVP {1}\r\n"
                        "a=rtpmap:{1} MP2T/90000\r\na=control:{2}\r\n",
                        end_to_describe(*order), RtpStream::kPayloadType, request.target)});
  }

  void set_up(const Request& request) {
    if (session_ && request.header("session")) {
      return answer(Response::refusal(kNotValidInThisState, "one film a connection"));
    }
    auto order = take_order(request);
    if (!order) return;
    // Only TCP holds the film back for a player that pauses by ceasing to read.
    const bool allows_udp = services_.node.rtsp_udp && !order->pauses_unheard();
    const auto transport = Transport::parse(request.header("transport").value_or(""), allows_udp);
    if (!transport) {
      return answer(Response::refusal(
          kUnsupportedTransport, allows_udp ? "ask for unicast, by TCP or UDP" : "ask for TCP"));
    }

    // FFmpeg starts over like this, by TCP, when no datagram has come.
    if (session_) end_session();
    session_id_ = fmt::format("{:016x}", os::fresh_seed());
    Carrier carrier(*transport, channel_->socket(), *this);
    const std::string agreed = carrier.describe();
    session_ = std::make_shared<Session>(std::move(*order), std::move(carrier), *this, services_,
                                         channel_->get_executor());
    session_->attach();
    channel_->keep_open();
    answer({kOk, {{"Transport", agreed}}});
  }

  void end_session() {
    session_.reset();
    channel_->set_watching(false);
    channel_->close_after(kTimeToSetUp);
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
  void set_watching(bool watching) override { channel_->set_watching(watching); }
  void close_if_vanished() override { channel_->close_if_vanished(); }
  void abandon(std::string_view reason) override {
    spdlog::warn("ending an RTSP session: {}", reason);
    hang_up();
  }

  void start_write(const std::string& message) override {
    asio::async_write(channel_->socket(), asio::buffer(message), on_written());
  }
  void hang_up() override { channel_->close(); }

  std::shared_ptr<Channel> channel_;
  const Services& services_;
  Reader reader_;
  std::deque<Reader::Message> read_ahead_;
  std::string session_id_;
  std::uint32_t sequence_ = 0;
  bool awaiting_answer_ = false;
  asio::steady_timer answered_;
  std::shared_ptr<Session> session_;
};

}  // namespace

awaitable<void> serve(std::shared_ptr<Channel> channel, const Services& services) {
  const auto connection = std::make_shared<Connection>(std::move(channel), services);
  co_await connection->run();
}

}  // namespace kvod::gateway::rtsp
