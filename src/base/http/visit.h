#pragma once

#include <httplib.h>

#include <atomic>
#include <string>

#include "base/net/connection.h"

namespace kvod::http {

// One connection to a Server. Its coroutines run on its strand. Between them a handler's
// thread has it, as the stream from which cpp-httplib reads a request and to which it answers.
class Visit final : public net::Connection, public httplib::Stream {
 public:
  using Connection::Connection;

  // These throw if the peer hangs up, or takes too long.
  boost::asio::awaitable<void> greet(boost::asio::ssl::context& tls);
  boost::asio::awaitable<void> await_head();
  boost::asio::awaitable<void> send_kept_answer();

  bool is_member() const { return is_encrypted(); }
  bool was_evicted() const { return was_evicted_; }

  ssize_t read(char* bytes, std::size_t size) override;
  ssize_t write(const char* bytes, std::size_t size) override;
  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  void get_remote_ip_and_port(std::string& ip, int& port) const override;
  void get_local_ip_and_port(std::string& ip, int& port) const override;
  socket_t socket() const override { return INVALID_SOCKET; }  // only the library's client asks

 private:
  void note_eviction() override { was_evicted_ = true; }

  std::atomic<bool> was_evicted_ = false;
  boost::asio::ip::tcp::endpoint remote_;
  boost::asio::ip::tcp::endpoint local_;
  std::string input_;
  std::size_t taken_ = 0;  // of the input
  std::string answer_;     // to a stranger
};

}  // namespace kvod::http
