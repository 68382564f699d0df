#include "service/store/etcd/connection.h"

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>

#include "base/core/level_headers.h"
#include "service/store/etcd/credentials.h"
#include "service/store/etcd/grpc_session.h"
#include "service/store/etcd/requests.h"

namespace kvod::store {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using Clock = std::chrono::steady_clock;
using Parser = http::response_parser<http::string_body>;

constexpr std::uint64_t kMaxBodyBytes = 256 << 20;
constexpr std::size_t kTlsRecordBytes = 16 << 10;
constexpr std::array<unsigned char, 3> kHttp2{2, 'h', '2'};  // as TLS names it

// The end of a wait. Time in which this process did not run shows nothing of the peer, so a wait
// that it has slept through begins again. Otherwise one stop of the machine would close every
// connection and send every request twice.
class Limit {
 public:
  enum class IfOverslept : std::uint8_t { kEnds, kBeginsAgain };

  Limit(Duration length, IfOverslept rule) : length_(length), rule_(rule) {}

  Time end() const { return end_; }
  // Once at most, so that a machine which is always late still gives up.
  bool renew_if_overslept() {
    constexpr Duration kOverslept = std::chrono::milliseconds(200);
    if (rule_ == IfOverslept::kEnds || Clock::now() < end_ + kOverslept) return false;
    *this = Limit(length_, IfOverslept::kEnds);
    return true;
  }

 private:
  Duration length_;
  IfOverslept rule_;
  Time end_ = Clock::now() + length_;
};
using enum Limit::IfOverslept;

// Deriving the credentials costs more than a handshake, so connections share their group's last
// ones.
std::shared_ptr<asio::ssl::context> tls_for(const StoreConfig& config) {
  struct Last {
    KeyRing secret;
    std::vector<Address> members;
    std::shared_ptr<asio::ssl::context> context;
  };
  struct Shared {
    std::mutex mutex;
    std::map<std::uint32_t, Last> by_group;
  };
  static Shared& shared = *new Shared;  // never destroyed, as OpenSSL may have gone by then
  const std::scoped_lock lock(shared.mutex);
  Last& last = shared.by_group[config.group];
  if (!last.context || last.secret != config.secret || last.members != config.members) {
    auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_client);
    tls::use_credentials(context->native_handle(), credentials_of(config));
    last.secret = config.secret;
    last.members = config.members;
    last.context = std::move(context);
  }
  return last.context;
}

}  // namespace

// Asio's blocking calls have no deadline, so each step is an asynchronous one that is waited for.
class Connection::Channel {
 public:
  Channel(const StoreConfig& config, Address address, std::stop_token stop)
      : address_(address),
        source_ip_(config.source_ip),
        tls_(tls_for(config)),
        stop_(std::move(stop)) {}

  void send(http::verb verb, std::string_view path, std::string body, Limit& deadline) {
    ensure(!grpc_, "a connection speaks one protocol");
    if (!stream_) connect(deadline);
    http::request<http::string_body> request(verb, path, 11, std::move(body));
    request.set(http::field::host, address_.to_string());
    // A member that has no leader then says so at once, and ends its watches.
    request.set("Grpc-Metadata-Hasleader", "true");
    request.set(kNewestLevelHeader, newest_level_header());  // for a guard
    request.prepare_payload();
    await(deadline, [&](auto done) { http::async_write(*stream_, request, done); });
  }

  void receive_some(Parser& parser, Limit& deadline) {
    await(deadline, [&](auto done) { http::async_read_some(*stream_, buffer_, parser, done); });
  }

  // The rest of an answer, which is a failure whatever it says unless its status is 200.
  std::string receive_all(Parser& parser, Limit& deadline) {
    parser.eager(true);
    while (!parser.is_done()) receive_some(parser, deadline);
    if (!parser.keep_alive()) close();
    http::response<http::string_body>& answer = parser.get();
    if (answer.result_int() == kUpgradeRequired) {
      hear_refusal_of_level(answer[kClusterLevelHeader], address_.to_string());
      fail("it is at a level that this program does not support");
    }
    if (answer.result() != http::status::ok) throw_refusal(answer.result_int(), answer.body());
    return std::move(answer.body());
  }

  std::string exchange(http::verb verb, std::string_view path, std::string body,
                       Duration deadline) {
    Limit until(deadline, kEnds);
    send(verb, path, std::move(body), until);
    Parser parser;
    parser.body_limit(kMaxBodyBytes);
    return receive_all(parser, until);
  }

  std::string call(std::string_view method, std::string_view message, Limit& deadline) {
    if (!stream_) {
      grpc_ = std::make_unique<GrpcSession>(address_.to_string());
      connect(deadline);
    }
    ensure(grpc_ != nullptr, "a connection speaks one protocol");
    grpc_->begin(method, message);
    while (grpc_->state() == GrpcSession::State::kCalling) {
      if (const std::string output = grpc_->take_output(); !output.empty()) {
        await(deadline,
              [&](auto done) { asio::async_write(*stream_, asio::buffer(output), done); });
      } else if (grpc_->state() == GrpcSession::State::kCalling) {
        const asio::mutable_buffer room = buffer_.prepare(kTlsRecordBytes);
        const std::size_t bytes =
            await(deadline, [&](auto done) { stream_->async_read_some(room, done); });
        grpc_->receive({static_cast<const char*>(room.data()), bytes});
      }
    }
    if (grpc_->state() == GrpcSession::State::kBroken) fail("the call was broken off");
    return grpc_->answer();
  }

  bool is_open() const { return stream_.has_value(); }
  const asio::ssl::context* tls() const { return tls_.get(); }
  void heed(std::stop_token stop) { stop_ = std::move(stop); }

  void close() {
    stream_.reset();
    grpc_.reset();
    buffer_.clear();
  }

  [[noreturn]] void fail(std::string_view reason) {
    close();
    throw Unanswered("{}: {}", address_.to_string(), reason);
  }

 private:
  // Asio opens descriptors of its own with the first socket, and throws if it cannot.
  tcp::socket& make_socket() try {
    return stream_.emplace(io_, *tls_).next_layer();
  } catch (const boost::system::system_error& error) {
    fail(error.code().message());
  }

  void connect(Limit& deadline) {
    tcp::socket& socket = make_socket();
    boost::system::error_code error;
    if (socket.open(tcp::v4(), error) || socket.set_option(tcp::no_delay(true), error) ||
        (source_ip_ != 0 && socket.bind({asio::ip::address_v4(source_ip_), 0}, error))) {
      fail(error.message());
    }
    if (grpc_) SSL_set_alpn_protos(stream_->native_handle(), kHttp2.data(), kHttp2.size());
    const tcp::endpoint remote(asio::ip::address_v4(address_.ip), address_.port);
    await(deadline, [&](auto done) { socket.async_connect(remote, done); });
    await(deadline, [&](auto done) { stream_->async_handshake(stream_->client, done); });
  }

  // Returns how many bytes were moved.
  template <typename Start>
  std::size_t await(Limit& deadline, Start start) {
    std::optional<boost::system::error_code> result;
    std::size_t moved = 0;
    start([&](boost::system::error_code error, std::size_t bytes = 0) {
      result = error;
      moved = bytes;
    });
    io_.restart();
    {
      const std::stop_callback interrupt(stop_, [this] { io_.stop(); });
      do {
        io_.run_until(deadline.end());
      } while (!result && !stop_.stop_requested() && deadline.renew_if_overslept());
    }
    if (!result) {
      stream_->next_layer().close();
      io_.restart();
      io_.run();
      fail("no answer in time");
    }
    if (*result) fail(result->message());
    return moved;
  }

  Address address_;
  std::uint32_t source_ip_;
  asio::io_context io_{1};
  std::shared_ptr<asio::ssl::context> tls_;
  std::optional<asio::ssl::stream<tcp::socket>> stream_;
  std::unique_ptr<GrpcSession> grpc_;  // null if the stream speaks plain HTTP
  boost::beast::flat_buffer buffer_;
  std::stop_token stop_;
};

// The open channels that nobody is using.
class Connection::Kept {
 public:
  // A channel holds its credentials, so no others come to have their address meanwhile.
  using Key = std::tuple<const asio::ssl::context*, std::uint32_t, Address>;

  // Null if there is none.
  std::unique_ptr<Channel> take(const Key& key) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(idle_,
                  [now = Clock::now()](const auto& each) { return each.second.until < now; });
    auto found = idle_.extract(key);
    return found ? std::move(found.mapped().channel) : nullptr;
  }

  void put(const Key& key, std::unique_ptr<Channel> channel) {
    const std::scoped_lock lock(mutex_);
    idle_[key] = {std::move(channel), Clock::now() + kLongestIdle};
  }

 private:
  static constexpr Duration kLongestIdle = std::chrono::seconds(20);  // a guard waits for 30

  struct Idle {
    std::unique_ptr<Channel> channel;
    Time until;
  };

  std::mutex mutex_;
  std::map<Key, Idle> idle_;
};

std::string Connection::get_by_kept(const StoreConfig& config, Address address,
                                    std::string_view path, Duration deadline,
                                    const std::stop_token& stop) {
  static Kept& kept = *new Kept;  // never destroyed, as OpenSSL may have gone by then
  const Time give_up = Clock::now() + deadline;
  const auto ask = [&](std::unique_ptr<Channel> channel) {
    channel->heed(stop);
    std::string answer = channel->exchange(http::verb::get, path, {}, give_up - Clock::now());
    const Kept::Key key{channel->tls(), config.source_ip, address};
    if (channel->is_open()) kept.put(key, std::move(channel));
    return answer;
  };
  if (auto channel = kept.take({tls_for(config).get(), config.source_ip, address})) {
    try {
      return ask(std::move(channel));
    } catch (const Unanswered&) {
      // The peer may have closed it, or have been restarted.
      if (stop.stop_requested() || Clock::now() >= give_up) throw;
    }
  }
  return ask(std::make_unique<Channel>(config, address, stop));
}

Connection::Connection(const StoreConfig& config, Address address, std::stop_token stop)
    : channel_(std::make_unique<Channel>(config, address, std::move(stop))) {}
Connection::Connection(Connection&&) noexcept = default;
Connection& Connection::operator=(Connection&&) noexcept = default;
Connection::~Connection() = default;

std::string Connection::get(std::string_view path, Duration deadline, std::string body) {
  return channel_->exchange(http::verb::get, path, std::move(body), deadline);
}

std::string Connection::post(std::string_view path, std::string body, Duration deadline) {
  return channel_->exchange(http::verb::post, path, std::move(body), deadline);
}

std::string Connection::call(std::string_view method, std::string_view message, Duration deadline) {
  Limit limit(deadline, kBeginsAgain);
  return channel_->call(method, message, limit);
}

bool Connection::is_open() const { return channel_->is_open(); }

void Connection::listen(std::string_view path, std::string body, Duration silence,
                        const std::function<bool(std::string_view)>& on_line) {
  Limit limit(silence, kBeginsAgain);
  channel_->send(http::verb::post, path, std::move(body), limit);
  Parser parser;
  parser.body_limit(std::numeric_limits<std::uint64_t>::max());
  std::string& unread = parser.get().body();
  while (!parser.is_done() && unread.size() < kMaxBodyBytes) {
    limit = Limit(silence, kBeginsAgain);
    channel_->receive_some(parser, limit);
    if (parser.get().result() != http::status::ok) {
      channel_->receive_all(parser, limit);
    }
    for (std::size_t end = unread.find('\n'); end != std::string::npos; end = unread.find('\n')) {
      try {
        if (!on_line(std::string_view(unread).substr(0, end))) return channel_->close();
      } catch (...) {
        channel_->close();  // the rest of this answer must not be taken for the next one
        throw;
      }
      unread.erase(0, end + 1);
    }
  }
  channel_->fail("the stream ended");
}

bool rest(const std::stop_token& stop, Duration duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, duration, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace kvod::store
