#include "base/http/streams.h"

#include <fcntl.h>

namespace kvod::http {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kMaxHeadBytes = 8 << 10;

int at_most_an_int(std::size_t size) {
  return static_cast<int>(std::min<std::size_t>(size, INT_MAX));
}

}  // namespace

ssize_t BoundedStream::read(char* bytes, std::size_t size) {
  asked_ += size;
  if (in_head_ && (asked_ > kMaxHeadBytes || Clock::now() > give_up_)) return -1;
  return inner.read(bytes, size);
}

TlsStream::TlsStream(Stream* inner, SSL_CTX* context)
    : LayeredStream(inner), session_(SSL_new(context), SSL_free) {}

bool TlsStream::accept(Time give_up) {
  return session_ && ::fcntl(socket(), F_SETFL, O_NONBLOCK) == 0 &&
         SSL_set_fd(session_.get(), socket()) == 1 &&
         complete([this] { return SSL_accept(session_.get()); }, give_up) > 0;
}

ssize_t TlsStream::read(char* bytes, std::size_t size) {
  return complete([&] { return SSL_read(session_.get(), bytes, at_most_an_int(size)); });
}

ssize_t TlsStream::write(const char* bytes, std::size_t size) {
  return complete([&] { return SSL_write(session_.get(), bytes, at_most_an_int(size)); });
}

// Repeats an OpenSSL call for as long as it only waits for the socket. Negative if it fails.
template <typename Step>
int TlsStream::complete(Step step, Time give_up) {
  for (;;) {
    ERR_clear_error();  // or an earlier connection's failure would pass for this one's
    const int result = step();
    if (result > 0) return result;
    const int need = SSL_get_error(session_.get(), result);
    const bool ready = (need == SSL_ERROR_WANT_READ && inner.is_readable()) ||
                       (need == SSL_ERROR_WANT_WRITE && inner.is_writable());
    if (!ready || Clock::now() > give_up) return -1;
  }
}

}  // namespace kvod::http
