#include "base/http/visit.h"

#include <boost/asio/read_until.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

namespace kvod::http {
namespace {

namespace asio = boost::asio;

// For a handshake, a head or a stranger's answer, each as a whole.
constexpr Duration kTimeForAStep = std::chrono::seconds(5);
// Nodes ask the store's guards every 10 s, and keep the connection.
constexpr Duration kTimeForAMembersHead = std::chrono::seconds(30);
constexpr std::size_t kMaxHeadBytes = 8 << 10;

}  // namespace

asio::awaitable<void> Visit::greet(asio::ssl::context& tls) {
  remote_ = Connection::socket().remote_endpoint();
  local_ = Connection::socket().local_endpoint();
  enter_lobby();
  close_after(kTimeForAStep);
  co_await offer_tls(tls);
  if (is_member()) leave_lobby();
}

asio::awaitable<void> Visit::await_head() {
  input_.erase(0, std::exchange(taken_, 0));
  close_after(is_member() ? kTimeForAMembersHead : kTimeForAStep);
  co_await asio::async_read_until(static_cast<Connection&>(*this),
                                  asio::dynamic_buffer(input_, kMaxHeadBytes), "\r\n\r\n",
                                  asio::use_awaitable);
  keep_open();
}

asio::awaitable<void> Visit::send_kept_answer() {
  close_after(kTimeForAStep);
  co_await asio::async_write(static_cast<Connection&>(*this), asio::buffer(answer_),
                             asio::use_awaitable);
}

ssize_t Visit::read(char* bytes, std::size_t size) {
  if (taken_ < input_.size()) {
    const std::size_t copied = input_.copy(bytes, size, taken_);
    taken_ += copied;
    return static_cast<ssize_t>(copied);
  }
  const auto heard = is_member() ? read_some_blocking({bytes, size}) : std::nullopt;
  return heard ? static_cast<ssize_t>(*heard) : -1;
}

ssize_t Visit::write(const char* bytes, std::size_t size) {
  if (!is_member()) {
    answer_.append(bytes, size);
  } else if (!write_blocking({bytes, size})) {
    return -1;
  }
  return static_cast<ssize_t>(size);
}

void Visit::get_remote_ip_and_port(std::string& ip, int& port) const {
  ip = remote_.address().to_string();
  port = remote_.port();
}

void Visit::get_local_ip_and_port(std::string& ip, int& port) const {
  ip = local_.address().to_string();
  port = local_.port();
}

}  // namespace kvod::http
