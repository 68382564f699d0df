#include "client/box/inquiry.h"

#include <fmt/core.h>

namespace kvod::box {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRepeat = 40ms;
constexpr Duration kSlowRepeat = 500ms;
constexpr std::size_t kTriesForHome = 6;
constexpr Duration kAfterRejection = 3s;  // for some other node to answer

}  // namespace

Inquiry::Inquiry(Time now, std::string title, std::vector<Address> nodes, Time give_up_at,
                 TitleId id)
    : title_(std::move(title)),
      id_(id),
      nodes_(std::move(nodes)),
      began_(now),
      next_(now),
      give_up_at_(give_up_at) {}

void Inquiry::receive(Time now, Address from, const wire::Rejection& rejection) {
  if (std::erase(nodes_, from) == 0) return;
  if (rejection.cause == wire::Rejection::Cause::kKey) {
    failure_ = {Refusal::kTokenRejected, "the token was not made with this cluster's billing key"};
  } else {
    failure_ = {
        Refusal::kWrongVersion,
        fmt::format("the cluster speaks version {} of the protocol, and this box version {}",
                    rejection.version, wire::kVersion)};
  }
  give_up_at_ = std::min(give_up_at_, nodes_.empty() ? now : now + kAfterRejection);
  next_ = now;
}

// After its first tries it takes the nodes in turn, so that many dead ones cannot use up its time.
std::optional<Inquiry::Failure> Inquiry::advance(Time now, Uplink& uplink) {
  if (now >= give_up_at_) return failure_;
  if (now < next_) return std::nullopt;
  wire::FromBox message;
  message.mutable_describe()->set_title(title_);
  message.mutable_describe()->set_id(raw(id_));
  const std::size_t turn = std::max(++tries_, kTriesForHome) - kTriesForHome;
  uplink.send(nodes_[turn % nodes_.size()], message);
  next_ = now + std::clamp((now - began_) / 16, kRepeat, kSlowRepeat);
  return std::nullopt;
}

Refusal refusal_of(wire::RefusalCode code) {
  switch (code) {
    case wire::NO_SUCH_TITLE:
      return Refusal::kNoSuchTitle;
    case wire::TOKEN_EXPIRED:
      return Refusal::kTokenExpired;
    case wire::NOT_ALLOWED:
      return Refusal::kNotAllowed;
    case wire::BLOCKED:
      return Refusal::kBlocked;
    default:
      return Refusal::kNoRoom;
  }
}

}  // namespace kvod::box
