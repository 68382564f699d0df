#include "service/store/member/audit.h"

#include "service/store/etcd/client.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"
#include "service/store/member/rejoin.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;
using Data = GuardReport::Data;

constexpr Duration kTimeToWrite = 1s;
constexpr Duration kPatience = 5s;
constexpr Duration kTimeToHashAByte = 250ns;  // a busy machine took 17

// Of every key and value that a member holds up to one revision.
struct Fingerprint {
  std::int64_t compacted_to = 0;
  std::uint32_t hash = 0;
  bool lacks_the_revision = false;

  bool operator==(const Fingerprint&) const = default;
};

class Audit {
 public:
  Audit(const StoreConfig& config, std::size_t self, const std::stop_token& stop)
      : config_(config), self_(self), stop_(stop), revision_(write_through(self)) {}

  // This member's turn comes between the others'. If no compaction separates those two, then none
  // separates this one from them.
  Data conclude() {
    const std::size_t first = (self_ + 1) % kMembers;
    const std::size_t second = (self_ + 2) % kMembers;
    const std::optional<Fingerprint> before = fingerprint(first);
    const std::optional<Fingerprint> own = fingerprint(self_);
    if (!own) return Data::kUnchecked;
    if (own == before) return Data::kSound;
    const std::optional<Fingerprint> after = fingerprint(second);
    if (own == after) return Data::kSound;
    if (before && before == after) return Data::kDamaged;

    const std::optional<Fingerprint> other = before ? before : after;
    if (!other || other->compacted_to != own->compacted_to) return Data::kUnchecked;
    if (!has_intact_values(self_)) return Data::kDamaged;
    return has_intact_values(before ? first : second) ? Data::kUnchecked : Data::kSound;
  }

 private:
  Json call(std::size_t member, std::string_view path, const Json& request) const {
    Connection etcd(config_, config_.members[member], stop_);
    return parse_answer(etcd.post(path, request.dump(), kTimeToWrite));
  }

  // Returns the write's revision, once the member has applied it and all before it. A member that
  // has skipped an entry, or applied one more, numbers it otherwise than the rest.
  std::int64_t write_through(std::size_t member) const {
    const Json answer =
        call(member, "/v3/kv/txn", {{"success", Json::array({put(keys::kAudit, "")})}});
    return static_cast<std::int64_t>(number_in(answer.at("header"), "revision"));
  }

  // The clients' port has no way to this hash: in etcd 3.4 another call has taken its path.
  std::optional<Fingerprint> fingerprint(std::size_t member) const {
    try {
      if (write_through(member) < revision_) return Fingerprint{.lacks_the_revision = true};
      const auto bytes = static_cast<std::int64_t>(
          number_in(call(member, "/v3/maintenance/status", Json::object()), "dbSize"));
      Connection peer(config_, peer_address(config_.members[member]), stop_);
      const Json answer =
          parse_answer(peer.get("/members/hashkv", kTimeToWrite + bytes * kTimeToHashAByte,
                                Json{{"revision", revision_}}.dump()));
      return Fingerprint{answer.value("compact_revision", std::int64_t{0}), answer.at("hash")};
    } catch (const Unanswered&) {
      return std::nullopt;
    }
  }

  bool has_intact_values(std::size_t member) const {
    Client client = Client::of_member(config_, member, kPatience, stop_);
    bool intact = true;
    for (const std::string& range : keys::all_ranges()) {
      client.scan(range, 0, [&](const Entry& entry) { intact &= is_intact(entry.value); });
      if (!intact) break;
    }
    return intact;
  }

  const StoreConfig& config_;
  std::size_t self_;
  std::stop_token stop_;
  std::int64_t revision_;
};

}  // namespace

Data audit(const StoreConfig& config, std::size_t self, const std::stop_token& stop) {
  if (config.members.size() == 1) return Data::kSound;  // there is nothing to compare it with
  try {
    return Audit(config, self, stop).conclude();
  } catch (const Error&) {
    return Data::kUnchecked;
  }
}

}  // namespace kvod::store
