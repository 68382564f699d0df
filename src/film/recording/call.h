#pragma once

#include <memory>
#include <optional>

#include "base/core/address.h"
#include "base/core/ids.h"
#include "base/core/time.h"
#include "film/recording/recording.pb.h"

namespace kvod::recording {

// How long a recorder waits for a voter.
inline constexpr Duration kVotersPatience = std::chrono::seconds(2);

// A request that logic wants sent to one server's log. Each gets exactly one Answer.
struct Call {
  std::uint64_t number = 0;
  ServerId server{};
  Address address;
  TitleId title{};
  std::shared_ptr<const Request> request;
};

struct Answer {
  std::uint64_t number = 0;  // of the call
  std::optional<Reply> reply;
  std::string why_unanswered;
};

}  // namespace kvod::recording
