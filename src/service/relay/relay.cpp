#include "service/relay/relay.h"

#include <sodium/crypto_shorthash.h>

#include <algorithm>
#include <bit>
#include <cmath>

namespace kvod::relay {
namespace {

constexpr Duration kOutOfTouch = std::chrono::milliseconds(1500);  // overlays report each second
constexpr double kReachStep = 1.1;

}  // namespace

void Relay::receive(Time now, Address from, ByteView datagram) {
  const std::optional<Message> message = decode(datagram);
  if (!message || std::holds_alternative<Receipt>(*message)) {
    ++counters_.malformed;
  } else if (const auto* cargo = std::get_if<Cargo>(&*message)) {
    forward(from, *cargo);
  } else {
    answer(now, from, std::get<Report>(*message));
  }
}

void Relay::advance(Time now) {
  if (now < next_sweep_) return;
  next_sweep_ = now + std::chrono::seconds(1);
  int in_touch = 0;
  for (auto& [address, member] : members_) {
    if (now - member.heard > kLease) leave_all(address, member);
    if (now - member.heard <= kOutOfTouch && !member.deaf) ++in_touch;
  }
  reach_ = static_cast<std::uint8_t>(std::lround(std::log1p(in_touch) / std::log(kReachStep)));
  absl::erase_if(members_, [now](const auto& entry) { return now - entry.second.heard > kLease; });
}

Cookie Relay::cookie_of(Address address) const {
  using Word = std::array<std::uint8_t, crypto_shorthash_BYTES>;
  const auto input = std::bit_cast<Word>(std::uint64_t{address.ip});
  Word hash;
  crypto_shorthash(hash.data(), input.data(), input.size(), secret_.data());
  return std::bit_cast<Cookie>(hash);
}

void Relay::forward(Address from, const Cargo& cargo) {
  if (cargo.cookie != cookie_of(from)) {
    ++counters_.unproven;
    return;
  }
  ++counters_.carried;
  const auto group = groups_.find(cargo.group);
  if (group == groups_.end()) return;
  const ByteView copy = encode(Cargo{{}, cargo.group, from, cargo.datagram}, scratch_);
  for (const Address member : group->second) network_.send(member, copy);
  counters_.copies += group->second.size();
}

void Relay::answer(Time now, Address from, const Report& report) {
  const Cookie cookie = cookie_of(from);
  const bool proven = report.cookie == cookie;
  const auto joins = std::ranges::count_if(report.changes, &Change::joined);
  if (proven && (memberships_ + joins > kMaxMemberships ||
                 (members_.size() >= kMaxMembers && !members_.contains(from)))) {
    ++counters_.refused;
    return;
  }
  const bool known = proven && accept(now, from, report);
  network_.send(from,
                encode(Receipt{cookie, report.session, report.sequence, known, reach_}, scratch_));
}

// False if the report builds on earlier ones that this relay does not have.
bool Relay::accept(Time now, Address from, const Report& report) {
  Member& member = members_[from];
  const std::uint32_t builds_on = report.sequence - (report.changes.empty() ? 0 : 1);
  if (member.session != report.session) {
    if (builds_on != 0) return false;
    leave_all(from, member);
    member = {.session = report.session};
  }
  if (builds_on > member.sequence) return false;
  member.heard = now;
  member.deaf = report.unanswered;
  if (report.sequence > member.sequence) {
    member.sequence = report.sequence;
    for (const Change& change : report.changes) apply(from, member, change);
  }
  return true;
}

void Relay::apply(Address from, Member& member, const Change& change) {
  if (change.joined) {
    if (!member.groups.insert(change.group).second) return;
    groups_[change.group].push_back(from);
    ++memberships_;
  } else if (member.groups.erase(change.group) != 0) {
    auto& members = groups_.at(change.group);
    members.erase(std::ranges::find(members, from));
    if (members.empty()) groups_.erase(change.group);
    --memberships_;
  }
}

void Relay::leave_all(Address from, Member& member) {
  for (const Address group : std::vector(member.groups.begin(), member.groups.end())) {
    apply(from, member, {group, false});
  }
}

}  // namespace kvod::relay
