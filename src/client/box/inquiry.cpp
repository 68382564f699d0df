#include "client/box/inquiry.h"

#include <fmt/core.h>

#include <ranges>

#include "client/box/box.h"
#include "protocol/wire/location.h"

namespace kvod::box {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRepeat = 40ms;
constexpr Duration kSlowRepeat = 500ms;
constexpr Duration kLongestWayBack = 2s;
constexpr std::size_t kTriesForHome = 6;
constexpr Duration kAfterRejection = 3s;  // for some other node to answer
constexpr Duration kSecondOpinion = 500ms;
constexpr std::size_t kMostOpinions = 3;  // by then it is the store that is down

// Of two nodes that are out of touch. One that lacks a title has probably never heard of it. A key
// that has been given cannot be taken back, so one that takes the film for protected is believed.
bool knows_better(const wire::Description& one, const wire::Description& other) {
  if (one.refusal_code() == other.refusal_code()) {
    return one.is_protected() && !other.is_protected();
  }
  const auto rank = [](const wire::Description& description) {
    return std::tuple(description.refusal_code() != wire::NO_SUCH_TITLE, description.known_at_ms(),
                      description.refusal_code());
  };
  return rank(one) > rank(other);
}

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

void Inquiry::receive(Time now, Answer answer) {
  const wire::Description& description = answer.description;
  if (!description.out_of_touch()) {
    answer_ = std::move(answer);
    believe_at_ = now;
    return;
  }
  if (std::ranges::count(out_of_touch_, answer.from) > 0) return;
  out_of_touch_.push_back(answer.from);
  // The node lists itself first, perhaps at another address than it is reached at.
  for (const wire::AccessEntry& peer : description.hub().nodes() | std::views::drop(1)) {
    const Address address = address_of(peer.address());
    if (std::ranges::count(nodes_, address) == 0) nodes_.push_back(address);
  }
  std::erase_if(nodes_, [&](Address node) { return std::ranges::count(out_of_touch_, node) > 0; });
  const bool last = nodes_.empty() || out_of_touch_.size() == kMostOpinions;
  believe_at_ = std::min(believe_at_, last ? now : now + kSecondOpinion);
  tries_ = std::max(tries_, kTriesForHome);
  next_ = now;
  if (!answer_ || knows_better(description, answer_->description)) answer_ = std::move(answer);
}

std::optional<Inquiry::Answer> Inquiry::take_answer(Time now) {
  if (now < std::min(believe_at_, give_up_at_)) return std::nullopt;
  return std::exchange(answer_, std::nullopt);
}

// After its first tries it takes the nodes in turn, so that many dead ones cannot use up its time.
std::optional<Inquiry::Failure> Inquiry::advance(Time now, Uplink& uplink, const Options& options) {
  if (now >= give_up_at_) return failure_;
  if (now < next_) return std::nullopt;
  wire::FromBox message;
  message.mutable_describe()->set_title(title_);
  message.mutable_describe()->set_id(raw(id_));
  message.mutable_describe()->set_plays_live(true);
  wire::Describe::Abilities& abilities = *message.mutable_describe()->mutable_abilities();
  abilities.set_hevc(options.video.hevc);
  abilities.set_uhd(options.video.uhd);
  abilities.set_hdr(options.video.hdr);
  abilities.set_buffer_s(static_cast<float>(options.buffer));
  const std::size_t turn = std::max(++tries_, kTriesForHome) - kTriesForHome;
  uplink.send(nodes_[turn % nodes_.size()], message);
  next_ = now + std::clamp((now - began_) / 16, kRepeat, kSlowRepeat);
  asked_for_ += next_ - now;
  return std::nullopt;
}

Duration Inquiry::held_up() const {
  return std::max(Duration(), asked_for_ - kSlowRepeat - kLongestWayBack);
}

Refusal refusal_of(wire::RefusalCode code) {
  switch (code) {
    case wire::NO_SUCH_TITLE:
    case wire::TITLE_ERASED:
      return Refusal::kNoSuchTitle;
    case wire::TOKEN_EXPIRED:
      return Refusal::kTokenExpired;
    case wire::NOT_ALLOWED:
      return Refusal::kNotAllowed;
    case wire::KEY_WITHDRAWN:
      return Refusal::kTokenRejected;
    case wire::CANNOT_PLAY:
      return Refusal::kCannotPlay;
    case wire::LINE_TOO_SLOW:
      return Refusal::kLineTooSlow;
    case wire::BLOCKED:
      return Refusal::kBlocked;
    case wire::DISPLACED:
      return Refusal::kDisplaced;
    case wire::GRANT_ENDED:
      return Refusal::kGrantEnded;
    default:
      return Refusal::kNoRoom;
  }
}

}  // namespace kvod::box
