#include "operate/daemon/network_troubles.h"

#include <fmt/format.h>

#include <algorithm>
#include <system_error>

namespace kvod::daemon {
namespace {

using io::UdpCounters;
using Grade = Trouble::Grade;

constexpr std::size_t kSecondsKept = kTroubleLingers / std::chrono::seconds(1);
// Loss is a fault if it has come in so many of those seconds, and is such a share. Repair mends
// less.
constexpr int kLastingSeconds = 3;
constexpr double kHarmfulShare = 0.01;

std::string reason_of(const io::Refusal& refusal) {
  const auto likely_cause = [&]() -> std::string_view {
    switch (refusal.error) {
      case EPERM:
        return "; see the firewall";
      case ENOBUFS:
        return "; the interface's queue is full, or else the table of neighbors";
      case EMSGSIZE:
      case EINVAL:
        return "; see the path's MTU";
      case EIO:
        return "; see the interface's transmit checksum offload";
      default:
        return "";
    }
  };
  return fmt::format("{}: {}{}", refusal.address.to_string(),
                     std::system_category().message(refusal.error), likely_cause());
}

}  // namespace

void NetworkTroubles::add(Sample sample) {
  samples_.push_back(std::move(sample));
  if (samples_.size() > kSecondsKept + 1) samples_.pop_front();
}

Troubles NetworkTroubles::troubles() const {
  Troubles troubles;
  add_refused_sends(troubles);
  add_overflows(troubles);
  if (const Rise joins = rise_of(&UdpCounters::join_failures); joins.total > 0) {
    troubles.push_back({"joins_refused",
                        "multicast groups could not be joined, the latest being " +
                            reason_of(samples_.back().udp.last_join_failure),
                        joins.seconds >= kLastingSeconds ? Grade::kFault : Grade::kNotice});
  }
  for (const Address relay : samples_.back().silent_relays) {
    troubles.push_back(
        {"relay_silent", fmt::format("the relay at {} does not answer", relay.to_string())});
  }
  return troubles;
}

NetworkTroubles::Rise NetworkTroubles::rise_of(std::uint64_t UdpCounters::* counter) const {
  Rise rise;
  for (std::size_t i = 1; i < samples_.size(); ++i) {
    const std::uint64_t step = samples_[i].udp.*counter - samples_[i - 1].udp.*counter;
    rise.total += step;
    if (step > 0) ++rise.seconds;
  }
  return rise;
}

// Once boxes have fallen back on unicast, a node that may not multicast is refused very little.
void NetworkTroubles::add_refused_sends(Troubles& troubles) const {
  const Rise refused = rise_of(&UdpCounters::send_drops);
  if (refused.total == 0) return;
  const std::uint64_t tried = refused.total + rise_of(&UdpCounters::datagrams_sent).total;
  const io::Refusal& latest = samples_.back().udp.last_send_drop;
  const bool harmful = refused.total >= kHarmfulShare * tried ||
                       (latest.address.is_multicast() && latest.error != ENOBUFS);
  troubles.push_back(
      {"sends_refused",
       fmt::format("the kernel did not send {} of {} datagrams in {} s, the latest being to {}",
                   refused.total, tried, kSecondsKept, reason_of(latest)),
       harmful && refused.seconds >= kLastingSeconds ? Grade::kFault : Grade::kNotice});
}

void NetworkTroubles::add_overflows(Troubles& troubles) const {
  const Rise lost = rise_of(&UdpCounters::receive_overflows);
  if (lost.total == 0) return;
  const bool harmful =
      lost.total >= kHarmfulShare * rise_of(&UdpCounters::datagrams_received).total;
  troubles.push_back(
      {"reads_lost",
       fmt::format("{} reads were lost to a full socket buffer in {} s; see `kvod doctor`",
                   lost.total, kSecondsKept),
       harmful && lost.seconds >= kLastingSeconds ? Grade::kFault : Grade::kNotice});
}

}  // namespace kvod::daemon
