#pragma once

#include <sys/uio.h>

#include <optional>

#include "base/os/descriptor.h"

namespace kvod::io {

// Passes memory to a socket by reference, through a pipe, since loopback copies for MSG_ZEROCOPY.
// The kernel never says when it has done with these pages. So only a BlockPool's may be lent, and
// only within a LoopbackNetwork or from there to a group, so that no packet waits for ARP.
class LoopbackLender {
 public:
  // Takes hold of one message's bytes. False if the kernel will not, as some sandboxes forbid it.
  bool load(iovec bytes);
  // Ends with them the message that `socket` has begun with MSG_MORE. False if it was not sent.
  bool unload(const os::Descriptor& socket);

 private:
  struct Pipe {
    os::Descriptor out;
    os::Descriptor in;
  };
  static std::optional<Pipe> open_pipe();

  std::optional<Pipe> pipe_;
  std::size_t loaded_ = 0;  // bytes that are in it
};

}  // namespace kvod::io
