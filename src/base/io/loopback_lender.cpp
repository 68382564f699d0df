#include "base/io/loopback_lender.h"

#include <fcntl.h>

#include <array>

namespace kvod::io {
namespace {

// A pipe holds whole pages, and a message of 64 KiB may touch one more than it fills.
constexpr int kPipeBytes = 128 << 10;

}  // namespace

bool LoopbackLender::load(iovec bytes) {
  // A pipe is emptied of what a failed send left by closing it.
  if (!pipe_ || loaded_ > 0) pipe_ = open_pipe();
  const ssize_t taken = pipe_ ? vmsplice(pipe_->in.get(), &bytes, 1, SPLICE_F_NONBLOCK) : 0;
  loaded_ = taken > 0 ? taken : 0;
  return loaded_ == bytes.iov_len;
}

bool LoopbackLender::unload(const os::Descriptor& socket) {
  const ssize_t sent =
      splice(pipe_->out.get(), nullptr, socket.get(), nullptr, loaded_, SPLICE_F_NONBLOCK);
  if (sent > 0) loaded_ -= sent;
  return loaded_ == 0;
}

std::optional<LoopbackLender::Pipe> LoopbackLender::open_pipe() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return std::nullopt;
  fcntl(ends[0], F_SETPIPE_SZ, kPipeBytes);  // if refused, the longest messages are copied
  return Pipe{os::Descriptor(ends[0]), os::Descriptor(ends[1])};
}

}  // namespace kvod::io
