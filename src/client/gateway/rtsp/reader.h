#pragma once

#include <variant>

#include "client/gateway/rtsp/message.h"

namespace kvod::gateway::rtsp {

// Cuts what a player sends on its control connection into messages.
class Reader {
 public:
  struct NeedsMore {};
  struct Malformed {};  // nothing after it can be read
  struct Interleaved {
    std::string packet;
  };
  using Message = std::variant<NeedsMore, Malformed, Interleaved, Request>;

  void add(std::string_view bytes) { input_ += bytes; }
  Message next();

 private:
  Message next_interleaved();
  Message next_request();

  std::string input_;
  std::optional<Request> awaiting_body_;
};

}  // namespace kvod::gateway::rtsp
