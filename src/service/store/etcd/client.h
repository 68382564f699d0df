#pragma once

#include <functional>
#include <vector>

#include "base/core/level.h"
#include "service/store/etcd/member_link.h"
#include "service/store/etcd/member_ranking.h"
#include "service/store/etcd/watch_cursor.h"
#include "service/store/slices/deed.h"

namespace kvod::store {

class Claims;

// Blocking calls to whichever member answers and has sound data. A request is sent again until
// `patience` runs out, so it must be harmless when it takes effect twice, or late. Reads are
// linearizable. All return the word of two members, but for watch() and where it says otherwise.
// Commits, look-ups and scans throw UnsupportedLevel in a group whose level the program lacks.
class Client {
 public:
  struct Committed {
    Json results;  // one for each operation
    std::int64_t revision = 0;
  };

  Client(const StoreConfig& config, Duration patience, std::stop_token stop = {});
  // Of one member alone, whether it is sound or not.
  static Client of_member(const StoreConfig& config, std::size_t member, Duration patience,
                          std::stop_token stop = {});

  // From now on commits, look-ups and scans happen only while the group has this deed, and throw
  // Moved otherwise. Whoever writes a subscriber's keys must hold one.
  void hold(std::optional<Deed> deed) { deed_ = std::move(deed); }
  const std::optional<Deed>& deed() const { return deed_; }

  // Turns to another member, as when this one has given a damaged value.
  void move_on();

  // One member's word, so not for keys and values.
  Json call(std::string_view path, const Json& request);
  kv::TransactionResult ask_one_member(const kv::Transaction& request);  // likewise
  Committed commit(std::vector<Json> operations);
  // Takes operations for success, and no conditions.
  kv::TransactionResult commit_message(kv::Transaction& request);
  // Results for a few get()s, which bypass Raft's log, and so may be a little behind.
  Json look_up(std::vector<Json> reads);
  kv::TransactionResult look_up_message(kv::Transaction& request);
  std::optional<Entry> read(std::string_view key);

  // Visits every key under `prefix` as it was at `revision` (0 for now), and returns that revision.
  std::int64_t scan(std::string_view prefix, std::int64_t revision,
                    const std::function<void(Entry)>& visit) {
    return scan_range(keys_under(prefix), revision, visit);
  }
  std::int64_t scan_range(Json request, std::int64_t revision,
                          const std::function<void(Entry)>& visit);
  std::vector<Entry> read_all(Json range);

  // Passes on each batch of changes under `prefix` that `cursor` has not passed; an erased key has
  // no value. Returns soon after `until`. Throws Unanswered once the member is lost or lags the
  // store, or `stop` is requested, and another Error if no member can go on from `cursor`.
  void watch(std::string_view prefix, WatchCursor& cursor,
             const std::function<void(std::vector<Entry>)>& on_changes, Time until = kNever);

 private:
  // How long a member is given for one try.
  class Deadline {
   public:
    Deadline();
    Duration for_bytes(std::size_t bytes) const;
    void answered_in(Duration taken);
    void lengthen();

   private:
    Duration length_;
  };
  enum class Word : std::uint8_t { kConfirmed, kDenied, kSilence };

  template <typename Ask>
  auto call_until(Time give_up, std::size_t bytes, const Ask& ask);
  kv::TransactionResult transact_until(Time give_up, const kv::Transaction& request);
  kv::TransactionResult transact(const kv::Transaction& request);
  enum class Path : std::uint8_t { kThroughLog, kPastLog };
  kv::TransactionResult transact_under_deed(kv::Transaction& request, Path path);
  void catch_up_with_level();
  Word seek_second_word(const Claims& claims, std::size_t bytes);
  bool bears_out(std::size_t member, const Claims& claims, Duration allowed);
  void check_soundness();
  void choose_member();
  void choose_witness();

  StoreConfig config_;
  std::vector<MemberLink> members_;
  MemberRanking ranking_;
  std::size_t current_;
  std::size_t witness_;  // the last to confirm an answer
  bool pinned_ = false;
  Duration patience_;
  Deadline deadline_;
  Deadline witness_deadline_;
  std::size_t silences_ = 0;  // since the last answer, in however many calls
  std::stop_token stop_;
  std::optional<Deed> deed_;
  Level level_ = Level::kFirst;  // the highest that the group has been seen to have
};

// Whatever deed the client holds. `groups` is as for decode_deed().
Deed read_deed(Client& client, std::uint32_t group, std::size_t groups);

}  // namespace kvod::store
