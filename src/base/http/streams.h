#pragma once

#include <httplib.h>

#include <memory>

#include "base/core/time.h"

// The layers of a server's connection.
namespace kvod::http {

// Passes every call on.
class LayeredStream : public httplib::Stream {
 public:
  explicit LayeredStream(Stream* inner) : inner(*inner) {}

  ssize_t read(char* bytes, std::size_t size) override { return inner.read(bytes, size); }
  ssize_t write(const char* bytes, std::size_t size) override { return inner.write(bytes, size); }
  bool is_readable() const override { return inner.is_readable(); }
  bool is_writable() const override { return inner.is_writable(); }
  socket_t socket() const override { return inner.socket(); }
  void get_remote_ip_and_port(std::string& ip, int& port) const override {
    inner.get_remote_ip_and_port(ip, port);
  }
  void get_local_ip_and_port(std::string& ip, int& port) const override {
    inner.get_local_ip_and_port(ip, port);
  }

 protected:
  Stream& inner;
};

// Fails once the head of its request is too long, or overdue.
class BoundedStream final : public LayeredStream {
 public:
  BoundedStream(Stream* inner, Time give_up) : LayeredStream(inner), give_up_(give_up) {}

  void end_head() { in_head_ = false; }
  ssize_t read(char* bytes, std::size_t size) override;

 private:
  Time give_up_;
  bool in_head_ = true;
  std::size_t asked_ = 0;  // the library reads a head a byte at a time
};

// The server's end of TLS on the inner stream's socket, with that stream's timeouts.
class TlsStream final : public LayeredStream {
 public:
  TlsStream(Stream* inner, SSL_CTX* context);

  // False if the client did not prove itself by then.
  bool accept(Time give_up);
  const SSL* session() const { return session_.get(); }

  ssize_t read(char* bytes, std::size_t size) override;
  ssize_t write(const char* bytes, std::size_t size) override;

 private:
  template <typename Step>
  int complete(Step step, Time give_up = kNever);

  std::unique_ptr<SSL, void (*)(SSL*)> session_;
};

}  // namespace kvod::http
