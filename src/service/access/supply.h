#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/transport/send/sender.h"
#include "service/access/fetcher.h"
#include "service/access/session.h"
#include "service/flash/tier.h"

namespace kvod::access {

// Gives the viewers' streams and repairs their film out of the synch buffer, or the flash under
// it. It is the safety net too: whatever should be there and is not, or is late, it has fetched.
class Supply final : public transport::BlockSource, public SynchBuffer::Readers {
 public:
  Supply(const Directory& directory, sharing::AccessPolicy& policy, transport::Sender& sender,
         SynchBuffer& buffer, std::optional<flash::Tier>& flash, Fetcher& fetcher,
         transport::Counters& counters)
      : directory_(directory),
        policy_(policy),
        sender_(sender),
        buffer_(buffer),
        flash_(flash),
        fetcher_(fetcher),
        counters_(counters) {}

  wire::BlockRef find(Time now, const wire::BlockName& name) override;
  void expect(Time now, const wire::BlockName& name) override;
  void prefetch(const wire::BlockName& name) const override { buffer_.prefetch(name); }
  void note_use(Time now, const wire::BlockName& name) override { buffer_.use(now, name); }
  void overdue(Time now, const wire::BlockName& name) override;

  // A node that is late has yet to read much of what seems overdue, or its servers to send it.
  void set_late(Time now, bool late);

  bool is_wanted(Time now, const wire::BlockName& name) const;  // by any viewer
  void serve(Time now, Session& session, const wire::Fetch& fetch);
  std::vector<BlockRange> pins(Time now, TitleId title, Track track) const override;
  std::vector<sharing::Reading> readings(Time now, TitleId title) const override;
  void evicted(Time now, const wire::BlockName& name) override;

 private:
  bool repair(Time now, const Session& session, const wire::BlockName& name,
              const wire::Hole& hole);
  bool is_on_flash(const wire::BlockName& name) const { return flash_ && flash_->serves(name); }
  bool may_yet_come(Time now, const wire::BlockName& name);
  std::optional<sharing::RingView> ring_with(Time now, const wire::BlockName& name);

  const Directory& directory_;
  sharing::AccessPolicy& policy_;
  transport::Sender& sender_;
  SynchBuffer& buffer_;
  std::optional<flash::Tier>& flash_;
  Fetcher& fetcher_;
  transport::Counters& counters_;
  absl::flat_hash_map<std::pair<TitleId, Track>, std::vector<sharing::RingView>> rings_;
  Time rings_listed_at_;
  bool late_ = false;
  absl::flat_hash_map<wire::BlockName, Time> overdue_since_;  // while it is late
  Time tidy_at_{};
};

}  // namespace kvod::access
