#pragma once

#include "protocol/transport/send/sender.h"
#include "service/access/fetcher.h"
#include "service/access/session.h"

namespace kvod::access {

// Gives the viewers' streams and repairs their film out of the synch buffer. It is the safety net
// too: whatever should be there and is not, it has fetched.
class Supply final : public transport::BlockSource {
 public:
  Supply(const Directory& directory, const sharing::AccessPolicy& policy, transport::Sender& sender,
         SynchBuffer& buffer, Fetcher& fetcher, transport::Counters& counters)
      : directory_(directory),
        policy_(policy),
        sender_(sender),
        buffer_(buffer),
        fetcher_(fetcher),
        counters_(counters) {}

  wire::BlockRef find(Time now, const wire::BlockName& name) override;
  void expect(Time now, const wire::BlockName& name) override;
  void overdue(Time now, const wire::BlockName& name) override;

  void serve(Time now, Session& session, const wire::Fetch& fetch);
  std::vector<BlockRange> pins(Time now, TitleId title, Track track) const;

 private:
  std::optional<sharing::RingView> ring_with(Time now, const wire::BlockName& name) const;

  const Directory& directory_;
  const sharing::AccessPolicy& policy_;
  transport::Sender& sender_;
  SynchBuffer& buffer_;
  Fetcher& fetcher_;
  transport::Counters& counters_;
};

}  // namespace kvod::access
