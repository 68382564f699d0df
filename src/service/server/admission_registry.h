#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "base/core/ids.h"
#include "base/core/time.h"
#include "protocol/auth/grant.h"
#include "protocol/wire/link.pb.h"

namespace kvod::server {

// Who has been admitted to which of this server's titles, and who has closed. It is what proves a
// rebooted box to be no newcomer, when the store never heard of it and its access node has failed.
class AdmissionRegistry {
 public:
  // The store may be out of reach for all of a grant.
  static constexpr Duration kMemory = auth::Grant::kLasts;
  static constexpr std::size_t kMaxViewings = 1'000'000;

  // The answer, if one is due.
  std::optional<wire::link::ViewingReply> hear(Time now, AccessId node,
                                               const wire::link::Viewing& viewing);
  // Any node may have taken a close, and none repeats it on a new link.
  void lose(Time now, AccessId node) { lost_at_[node] = now; }
  // The grants for this edition whose close it has not heard. It reads every admission.
  std::vector<std::pair<ScreenId, auth::Grant>> open_grants(TitleId edition) const;

 private:
  struct Admission {
    TitleId title{};
    std::uint64_t session = 0;
    Time until;
    // These are for an access node to judge, which knows the date and can ask the store.
    std::int64_t began_ms = 0;
    std::int64_t ends_ms = 0;
    std::int64_t opened_ms = 0;
    bool has_left = false;  // its viewer has said goodbye, which ends all of the viewing's sessions
    bool closed = false;    // a restored store may say that the grant is open
  };

  void forget_old(Time now);

  absl::flat_hash_map<ScreenId, Admission> admissions_;
  Time tidy_at_{};
  absl::flat_hash_map<AccessId, Time> lost_at_;
};

}  // namespace kvod::server
