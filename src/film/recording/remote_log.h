#pragma once

#include <memory>
#include <optional>

#include "base/core/address.h"
#include "base/core/ids.h"
#include "base/core/time.h"
#include "film/recording/recording.pb.h"
#include "protocol/auth/keys.h"

namespace httplib {
class Client;
}

namespace kvod::recording {

// The ChunkLogs of another server. For one thread at a time.
class RemoteLog {
 public:
  RemoteLog(ServerId id, Address server, const auth::Keys& keys, Duration patience);
  ~RemoteLog();

  // Blocks. Empty if the server does not answer, or its disk has failed.
  std::optional<Reply> ask(TitleId title, const Request& request);
  const std::string& why_unanswered() const { return why_unanswered_; }

 private:
  std::unique_ptr<httplib::Client> http_;
  std::string why_unanswered_;
};

}  // namespace kvod::recording
