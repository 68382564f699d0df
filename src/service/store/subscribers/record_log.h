#pragma once

#include <array>
#include <functional>
#include <span>

#include "service/store/bill.h"
#include "service/store/etcd/group_link.h"
#include "service/store/slices/deed.h"

// Each slice has a log, which names its records in the order in which their versions were issued.
// A reader's cursor is a position in each. The figures stay in the record, which says at which
// positions it stands, so an entry that its record does not bear out is passed over.
//
// A log is a head and pages, which move with their slice and are in no backup. One that is begun
// anew has another number. Nothing here has a clock, or I/O but for its link, and every call throws
// whatever that does. journal/a-cursor-over-records.md has the argument.
namespace kvod::store {

struct LogHead {
  static constexpr std::uint64_t kPageLength = 128;

  std::uint32_t log = 0;    // 0 if the slice has none yet
  std::uint64_t first = 0;  // all entries before this have been struck out
  std::uint64_t length = 0;
  std::string stored;
};
using LogHeads = std::array<LogHead, kSlices>;

void ask_for_heads(kv::Transaction& request);
LogHeads heads_in(const kv::Result& answer);
// As long as a page, with an empty name for each entry that is struck out or yet to come.
std::vector<SessionName> decode_log_page(const std::string& value);

// Issues a version of each finished record that its log lacks as it stands. Any number may be at
// work at once, and one may be dropped at any point.
class Issuer {
 public:
  // The link holds `deed`. `seed` is one that no other issuer has had.
  Issuer(GroupLink& link, Deed deed, Date now, std::uint64_t seed);

  // Both take the folder of an hour's records.
  void take_loose(const std::string& folder);
  void take_packs(const std::string& folder);
  // Returns false if some that it has taken are left for another time.
  bool finish();

  // Whether a record may be packed, after which no issuer looks at it.
  bool is_settled(const Bill& bill) const;

 private:
  void take(GroupLink::Ask ask, std::string from, const std::string& until, std::int64_t page);
  bool is_due(const Bill& bill, std::uint32_t log) const;
  bool has_any_due(const Entry& stored, std::uint32_t log);
  void issue_all();
  bool issue(int slice, std::span<const Entry> stored);

  GroupLink& link_;
  Deed deed_;
  Date now_;
  std::uint64_t seed_;
  LogHeads heads_;
  std::array<std::vector<Entry>, kSlices> due_;  // loose records, and packs
  std::size_t due_bytes_ = 0;
  bool left_some_ = false;
};

// For records that have been erased, whose names must not stay.
void strike_from_log(GroupLink& link, int slice,
                     const std::function<bool(const SessionName&)>& goes);

}  // namespace kvod::store
