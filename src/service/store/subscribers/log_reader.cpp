#include "service/store/subscribers/log_reader.h"

#include <absl/strings/escaping.h>

#include <set>

#include "service/store/etcd/connection.h"
#include "service/store/format/subscriber.pb.h"
#include "service/store/sessions/pack.h"

namespace kvod::store {
namespace {

constexpr std::uint64_t kMostEntriesAtOnce = 256 * LogHead::kPageLength;
constexpr std::size_t kKeysAskedAtOnce = 800;

struct LogEntry {
  int slice = 0;
  std::uint64_t position = 0;
  SessionName name;
};

class LogReader {
 public:
  LogReader(const InEverySlice& store, std::string_view cursor, Date kept_from)
      : store_(store), kept_from_(kept_from) {
    const std::uint64_t logs = cursor.empty() ? hash_logs() : open(cursor);
    // A member that is behind must not cost a reader its cursor.
    for (const auto ask : {&GroupLink::look_up, &GroupLink::commit}) {
      read_heads(ask);
      if (hash_logs() == logs &&
          std::ranges::equal(positions_, heads_, std::less_equal(), {}, &LogHead::length)) {
        return;
      }
    }
    throw CursorLost("the store has been restored or made anew since this cursor was given");
  }

  // The window widens over entries that are struck out, so that even a small page soon passes them.
  std::vector<Bill::Issue> read(std::size_t limit) {
    std::vector<Bill::Issue> issues;
    for (std::uint64_t window = limit; issues.size() < limit; window *= 2) {
      window = std::min(window, kMostEntriesAtOnce);
      std::vector<LogEntry> entries = plan(window);
      if (entries.empty()) break;
      read_names(entries);
      read_records(advance_over(entries, limit - issues.size()), issues);
    }
    return issues;
  }

  std::string cursor() const {
    stored::LogCursor out;
    out.set_logs(hash_logs());
    out.set_next_slice(next_slice_);
    out.mutable_positions()->Add(positions_.begin(), positions_.end());
    return absl::WebSafeBase64Escape(versioned(out));
  }

 private:
  std::uint64_t open(std::string_view cursor) try {
    std::string value;
    stored::LogCursor in;
    if (absl::WebSafeBase64Unescape(std::string(cursor), &value)) parse_into(in, value);
    if (in.positions_size() != kSlices || in.next_slice() >= kSlices) {
      throw Error("it is cut short");
    }
    std::ranges::copy(in.positions(), positions_.begin());
    next_slice_ = static_cast<int>(in.next_slice());
    return in.logs();
  } catch (const Error&) {
    throw UsageError("after must be the `next` of an earlier page");
  }

  std::uint64_t hash_logs() const {
    std::uint64_t hash = 0;
    for (int slice = 0; slice < kSlices; ++slice) {
      hash = mix(hash + (positions_[slice] > 0 ? heads_[slice].log : 0));
    }
    return hash;
  }

  void read_heads(GroupLink::Ask ask) {
    store_([&](GroupLink& link, const Slices& slices) {
      kv::Transaction request;
      ask_for_heads(request);
      const LogHeads found = heads_in((link.*ask)(request).responses(0));
      for (int slice = 0; slice < kSlices; ++slice) {
        if (slices[slice]) heads_[slice] = found[slice];
      }
    });
  }

  // The slices take turns, so a reader that cannot keep up starves none.
  std::vector<LogEntry> plan(std::uint64_t window) const {
    std::vector<LogEntry> entries;
    for (int step = 0; step < kSlices; ++step) {
      const int slice = (next_slice_ + step) % kSlices;
      for (std::uint64_t position = std::max(positions_[slice], heads_[slice].first);
           position < heads_[slice].length && entries.size() < window; ++position) {
        entries.push_back({slice, position});
      }
    }
    return entries;
  }

  // These reads bypass Raft's log, in which they would hold up the saves. So each comes with the
  // heads, which show that its member has all that was issued when this page was begun.
  Entries fetch(GroupLink& link, const Slices& slices, const std::set<std::string>& keys) const {
    kv::Transaction reads;
    ask_for_heads(reads);
    for (const std::string& key : keys) kv::add_get(*reads.mutable_success(), key);
    const kv::TransactionResult answer = link.look_up(reads);
    const LogHeads seen = heads_in(answer.responses(0));
    for (int slice = 0; slice < kSlices; ++slice) {
      if (!slices[slice] || heads_[slice].log == 0) continue;
      if (seen[slice].log != heads_[slice].log || seen[slice].length < heads_[slice].length) {
        throw Unanswered("a member of the store is behind");
      }
    }
    std::vector<Entry> found;
    for (int i = 1; i < answer.responses_size(); ++i) {
      if (auto entry = kv::first_found(answer.responses(i))) found.push_back(*std::move(entry));
    }
    return unpacked(found);
  }

  // Gives `take` each entry's index and value, which is empty if there is none. A key is read at
  // the same instant as its pack.
  void fetch_each(const std::vector<LogEntry>& entries, std::string (*key_of)(const LogEntry&),
                  const std::function<void(std::size_t, const std::string&)>& take) const {
    store_([&](GroupLink& link, const Slices& slices) {
      for (std::size_t next = 0; next < entries.size();) {
        std::set<std::string> keys;
        std::vector<std::pair<std::size_t, std::string>> asked;
        for (; next < entries.size() && keys.size() < kKeysAskedAtOnce; ++next) {
          if (!slices[entries[next].slice]) continue;
          const std::string& key = asked.emplace_back(next, key_of(entries[next])).second;
          keys.insert(key);
          if (std::string pack = keys::pack_of(key); !pack.empty()) keys.insert(std::move(pack));
        }
        if (keys.empty()) return;
        Entries found = fetch(link, slices, keys);
        for (const auto& [index, key] : asked) take(index, found[key]);
      }
    });
  }

  void read_names(std::vector<LogEntry>& entries) const {
    const auto page_of = [](const LogEntry& entry) {
      return keys::log_page(entry.slice, entry.position / LogHead::kPageLength);
    };
    std::string opened;
    std::vector<SessionName> names = decode_log_page(opened);
    fetch_each(entries, page_of, [&](std::size_t index, const std::string& page) {
      if (page != opened) names = decode_log_page(opened = page);
      entries[index].name = names[entries[index].position % LogHead::kPageLength];
    });
  }

  // Returns those that it passed which name a record that is kept.
  std::vector<LogEntry> advance_over(const std::vector<LogEntry>& entries, std::size_t most) {
    std::vector<LogEntry> named;
    for (const LogEntry& entry : entries) {
      if (named.size() == most) break;
      positions_[entry.slice] = entry.position + 1;
      next_slice_ = (entry.slice + 1) % kSlices;
      if (entry.name != SessionName{} && entry.name.began >= kept_from_) named.push_back(entry);
    }
    return named;
  }

  void read_records(const std::vector<LogEntry>& entries, std::vector<Bill::Issue>& into) const {
    std::vector<std::optional<Bill::Issue>> issues(entries.size());
    const auto record_of = [](const LogEntry& entry) { return keys::of(entry.name); };
    fetch_each(entries, record_of, [&](std::size_t index, const std::string& value) {
      const LogEntry& entry = entries[index];
      const Bill bill = value.empty() ? Bill{} : decode_bill(value);
      issues[index] = bill.issue_at(heads_[entry.slice].log, entry.position);
    });
    for (std::optional<Bill::Issue>& issue : issues) {
      if (issue) into.push_back(*std::move(issue));
    }
  }

  const InEverySlice& store_;
  Date kept_from_;
  LogHeads heads_;
  std::array<std::uint64_t, kSlices> positions_{};
  int next_slice_ = 0;
};

}  // namespace

IssuedRecords read_issued(const InEverySlice& store, std::string_view cursor, std::size_t limit,
                          Date kept_from) {
  LogReader reader(store, cursor, kept_from);
  std::vector<Bill::Issue> issues = reader.read(limit);
  return {std::move(issues), reader.cursor()};
}

}  // namespace kvod::store
