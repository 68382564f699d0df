#include "base/http/server.h"

#include "base/core/error.h"
#include "base/core/time.h"

namespace kvod::http {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kMaxHeadBytes = 8 << 10;
constexpr Duration kTimeForHead = std::chrono::seconds(5);

// Fails once the head of its request is too long, or overdue.
class BoundedStream final : public httplib::Stream {
 public:
  explicit BoundedStream(Stream& inner) : inner_(inner) {}

  void end_head() { in_head_ = false; }

  ssize_t read(char* bytes, std::size_t size) override {
    asked_ += size;
    if (in_head_ && (asked_ > kMaxHeadBytes || Clock::now() > give_up_)) return -1;
    return inner_.read(bytes, size);
  }

  ssize_t write(const char* bytes, std::size_t size) override { return inner_.write(bytes, size); }
  bool is_readable() const override { return inner_.is_readable(); }
  bool is_writable() const override { return inner_.is_writable(); }
  socket_t socket() const override { return inner_.socket(); }
  void get_remote_ip_and_port(std::string& ip, int& port) const override {
    inner_.get_remote_ip_and_port(ip, port);
  }
  void get_local_ip_and_port(std::string& ip, int& port) const override {
    inner_.get_local_ip_and_port(ip, port);
  }

 private:
  Stream& inner_;
  bool in_head_ = true;
  std::size_t asked_ = 0;  // the library reads a head a byte at a time
  Time give_up_ = Clock::now() + kTimeForHead;
};

}  // namespace

Server::Server(std::size_t threads) {
  new_task_queue = [threads] { return new httplib::ThreadPool(threads); };
  set_tcp_nodelay(true);
  // The library's default, SO_REUSEPORT, would let a second copy of a node listen here too.
  set_socket_options([](int socket) {
    const int on = 1;
    ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
}

Server::~Server() {
  stop();
  if (thread_.joinable()) thread_.join();
}

void Server::start(Address address) {
  if (!bind_to_port(address.host(), address.port)) {
    throw Error("cannot listen on TCP {}", address.to_string());
  }
  thread_ = std::thread([this] { listen_after_bind(); });
  while (!is_running()) std::this_thread::yield();  // until then, `stop` does nothing
}

bool Server::process_and_close_socket(socket_t socket) {
  const auto serve = [this](httplib::Stream& connection) {
    BoundedStream stream(connection);
    bool closed = false;
    return process_request(stream, true, closed, [&](httplib::Request& request) {
      stream.end_head();
      request.ranges.clear();  // each would draw another copy of the answer
    });
  };
  const bool stopping = svr_sock_ == INVALID_SOCKET;
  // Despite its name, this only makes a stream of a socket.
  const bool served = !stopping && httplib::detail::process_client_socket(
                                       socket, read_timeout_sec_, read_timeout_usec_,
                                       write_timeout_sec_, write_timeout_usec_, serve);
  ::shutdown(socket, SHUT_RDWR);
  ::close(socket);
  return served;
}

}  // namespace kvod::http
