#include "service/store/member/audit.h"

#include <algorithm>

#include "base/os/entropy.h"
#include "service/store/etcd/connection.h"
#include "service/store/etcd/requests.h"
#include "service/store/format/keys.h"
#include "service/store/member/differences.h"
#include "service/store/member/rejoin.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;
using Data = GuardReport::Data;

constexpr Duration kShortestPatience = 1s;
constexpr Duration kLongestPatience = 4s;
constexpr int kFailingForEachPatience = 4;
constexpr Duration kTimeToHashAByte = 250ns;  // a busy machine took 17

// Of every key and value that a member holds up to one revision, and what its guard said then.
struct Fingerprint {
  bool taken = false;
  bool lacks_the_revision = false;
  std::int64_t compacted_to = 0;
  std::uint32_t hash = 0;
  GuardReport guard;

  bool counts() const { return taken && guard.data != Data::kDamaged; }
  bool equals(const Fingerprint& other) const {
    return taken && other.taken && !lacks_the_revision && !other.lacks_the_revision &&
           compacted_to == other.compacted_to && hash == other.hash;
  }
  bool backs(const Fingerprint& other) const { return counts() && equals(other); }
  bool witnesses(const Fingerprint& other) const {
    return backs(other) && !guard.is_copy && !other.guard.is_copy;
  }
};

class Audit {
 public:
  Audit(const StoreConfig& config, std::size_t self, Duration patience, const std::stop_token& stop)
      : config_(config), self_(self), patience_(patience), stop_(stop) {
    // One member may number its writes wrongly. The middle revision is one that the others reach.
    std::vector<std::int64_t> revisions{write_through(config, self, patience, stop)};
    answers_[self] = true;
    for (const std::size_t other : others(self)) {
      try {
        revisions.push_back(write_through(config, other, patience, stop));
        answers_[other] = true;
      } catch (const Unanswered&) {
        answers_[other] = false;
      }
    }
    if (revisions.size() == 1) throw Unanswered("no other member answers");
    std::ranges::sort(revisions);
    revision_ = revisions[(revisions.size() - 1) / 2];
  }

  // This member's turn comes between the others'. If no compaction separates those two, then none
  // separates this one from them.
  Verdict conclude(const std::function<void()>& on_outvoted) {
    const auto [first, second] = others(self_);
    const Fingerprint& before = take(first);
    const Fingerprint& own = take(self_);
    if (!own.taken) return {};
    if (before.witnesses(own)) return {.data = Data::kSound, .witnessed = true};
    const Fingerprint& after = take(second);
    if (after.backs(own) && before.backs(own)) {
      return {.data = Data::kSound, .matches_both = true, .witnessed = true};
    }
    if (after.witnesses(own)) return {.data = Data::kSound, .witnessed = true};

    const bool backed = before.backs(own) || after.backs(own);
    const bool outvoted = after.counts() && before.witnesses(after);
    if (outvoted) on_outvoted();
    bool opposed = false;
    for (const std::size_t other : others(self_)) {
      const Fingerprint& theirs = prints_[other];
      if (!theirs.counts() || theirs.equals(own)) continue;
      if (backed && !theirs.lacks_the_revision && theirs.compacted_to != own.compacted_to) continue;
      if (const Data data = weigh(other, backed, outvoted); data != Data::kUnchecked) return {data};
      opposed = true;
    }
    if (opposed) return {own.guard.is_copy ? Data::kDisputed : Data::kUnchecked};
    // The only member that answers may be the source of this copy, and of any damage in it.
    if (own.guard.is_copy && backed && !(before.taken && after.taken) &&
        holds_damage(config_, self_, stop_)) {
      return {Data::kDisputed};
    }
    // Whoever differs from this one has been found damaged.
    const auto differs = [&](const Fingerprint& other) {
      return other.taken && !other.equals(own);
    };
    return {backed || differs(before) || differs(after) ? Data::kSound : Data::kUnchecked};
  }

 private:
  Data weigh(std::size_t other, bool backed, bool outvoted) const {
    const Differences found = find_differences(config_, self_, other, stop_);
    // Only its own audit puts a member out of use, and that may not be due for an hour.
    for (const std::size_t member : others(self_)) {
      raise_doubt(config_, config_.members[member], stop_);
    }
    for (const std::size_t member : {self_, other}) insist_on_the_same_database(member);
    if (found.other_is_faulty) return found.own_is_faulty ? Data::kUnchecked : Data::kSound;
    if (found.own_is_faulty || outvoted) return Data::kDamaged;
    // A restart makes a flipped key pass for true. An index that has had a witness still knows.
    if (const bool ours = prints_[self_].guard.witnessed;
        found.in_a_records_key && ours != prints_[other].guard.witnessed) {
      return ours ? Data::kSound : Data::kDamaged;
    }
    if (found.any) return Data::kUnchecked;
    // They differ only in etcd's notes, so either will do, and the odd one out gives way.
    const auto [first, second] = others(self_);
    if (backed || !prints_[first].counts() || !prints_[second].counts()) return Data::kSound;
    return prints_[first].equals(prints_[second]) ? Data::kDamaged : Data::kUnchecked;
  }

  GuardReport report_of(std::size_t member) const {
    return ask_guard(config_, config_.members[member], patience_, stop_);
  }

  // One that was replaced meanwhile, perhaps by a copy of this member's, shows nothing.
  void insist_on_the_same_database(std::size_t member) const {
    if (report_of(member).database != prints_[member].guard.database) {
      throw Unanswered("member {} has another database now", member);
    }
  }

  const Fingerprint& take(std::size_t member) {
    Fingerprint& print = prints_[member];
    if (!answers_[member]) return print;
    try {
      print.guard = report_of(member);
      print.lacks_the_revision = write_through(config_, member, patience_, stop_) < revision_;
      if (!print.lacks_the_revision) hash(member, print);
      insist_on_the_same_database(member);
      print.taken = true;
    } catch (const Unanswered&) {
      print = {};
    }
    return print;
  }

  // The clients' port has no way to this hash: in etcd 3.4 another call has taken its path.
  void hash(std::size_t member, Fingerprint& print) const {
    Connection etcd(config_, config_.members[member], stop_);
    const auto bytes = static_cast<std::int64_t>(
        number_in(parse_answer(etcd.post("/v3/maintenance/status", "{}", patience_)), "dbSize"));
    Connection peer(config_, peer_address(config_.members[member]), stop_);
    try {
      const Json answer =
          parse_answer(peer.get("/members/hashkv", patience_ + bytes * kTimeToHashAByte,
                                Json{{"revision", revision_}}.dump()));
      print.compacted_to = answer.value("compact_revision", std::int64_t{0});
      print.hash = answer.at("hash");
    } catch (const Unanswered& failure) {
      // Only a damaged member has compacted a revision that is this new.
      print.lacks_the_revision =
          std::string_view(failure.what()).find("compacted") != std::string_view::npos;
      if (!print.lacks_the_revision) throw;
    }
  }

  const StoreConfig& config_;
  std::size_t self_;
  Duration patience_;
  std::stop_token stop_;
  std::int64_t revision_ = 0;
  std::array<bool, kMembers> answers_{};
  std::array<Fingerprint, kMembers> prints_;
};

}  // namespace

Duration patience_after(Duration failing) {
  return std::clamp(failing / kFailingForEachPatience, kShortestPatience, kLongestPatience);
}

// No two of these writes are alike, so that one cannot stand in for another that was skipped.
std::int64_t write_through(const StoreConfig& config, std::size_t member, Duration patience,
                           const std::stop_token& stop) {
  const Json request{
      {"success", Json::array({put(keys::kAudit, std::to_string(os::fresh_seed()))})}};
  Connection etcd(config, config.members[member], stop);
  const Json answer = parse_answer(etcd.post("/v3/kv/txn", request.dump(), patience));
  return static_cast<std::int64_t>(number_in(answer.at("header"), "revision"));
}

Verdict audit(const StoreConfig& config, std::size_t self, Duration patience,
              const std::stop_token& stop, const std::function<void()>& outvoted) {
  // A lone member has nobody to compare its data with, nor to have copied it from.
  if (config.members.size() == 1) return {.data = Data::kSound, .matches_both = true};
  try {
    return Audit(config, self, patience, stop).conclude(outvoted);
  } catch (const Error&) {
    return {};
  }
}

}  // namespace kvod::store
