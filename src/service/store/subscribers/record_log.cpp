#include "service/store/subscribers/record_log.h"

#include <spdlog/spdlog.h>

#include "service/store/format/subscriber.pb.h"
#include "service/store/sessions/pack.h"

namespace kvod::store {
namespace {

constexpr std::uint64_t kPageLength = LogHead::kPageLength;
constexpr std::int64_t kLooseReadAtOnce = 1000;
constexpr std::int64_t kPacksReadAtOnce = 16;
constexpr std::int64_t kPagesReadAtOnce = 200;
constexpr std::size_t kMostBytesHeld = 16 << 20;
constexpr std::size_t kMostBytesAtOnce = 16 << 10;  // of records; a pack may be larger

std::string encode_head(const LogHead& head) {
  stored::LogHead out;
  out.set_log(head.log);
  out.set_first(head.first);
  out.set_length(head.length);
  return versioned(out);
}

// A page that names nobody has no value.
std::string encode_log_page(std::vector<SessionName> names) {
  while (!names.empty() && names.back() == SessionName{}) names.pop_back();
  stored::LogPage out;
  for (const SessionName& name : names) {
    stored::SessionName& entry = *out.add_records();
    entry.set_subscriber(raw(name.subscriber));
    entry.set_number(name.number);
    entry.set_began(name.began.time_since_epoch().count());
  }
  return names.empty() ? "" : versioned(out);
}

void scan_keys(GroupLink& link, GroupLink::Ask ask, std::string from, const std::string& until,
               std::int64_t page, const std::function<void(Entry)>& visit) {
  for (bool more = true; more;) {
    kv::Transaction reads;
    kv::Range& range = kv::add_get(*reads.mutable_success(), from);
    range.set_range_end(until);
    range.set_limit(page);
    const kv::TransactionResult answer = (link.*ask)(reads);
    more = answer.responses(0).range().more();
    for (const kv::Pair& pair : answer.responses(0).range().kvs()) {
      from = pair.key() + '\0';
      visit({pair.key(), toggle_key_mark(pair.key(), pair.value())});
    }
  }
}

std::string look_up_value(GroupLink& link, const std::string& key) {
  kv::Transaction reads;
  kv::add_get(*reads.mutable_success(), key);
  return kv::first_found(link.look_up(reads).responses(0)).value_or(Entry{}).value;
}

// Changes several keys, or none if any has another value than it was thought to have.
class Swap {
 public:
  void add(const std::string& key, const std::string& before, const std::string& after) {
    kv::require_value(swap_, key, before);
    kv::add_write(*swap_.mutable_success(), {key, after});
  }
  bool commit(GroupLink& link) {
    return link.commit(request_).responses(0).transaction().succeeded();
  }

 private:
  kv::Transaction request_;
  kv::Transaction& swap_ = *request_.add_success()->mutable_transaction();
};

Entries records_under(const Entry& stored) { return unpacked({stored}); }

}  // namespace

void ask_for_heads(kv::Transaction& request) {
  kv::add_get(*request.mutable_success(), std::string(keys::kLogHeads))
      .set_range_end(past(keys::kLogHeads));
}

LogHeads heads_in(const kv::Result& answer) {
  LogHeads heads;
  for (const kv::Pair& pair : answer.range().kvs()) {
    const std::optional<int> slice = slice_of_key(pair.key());
    if (!slice) throw Error("{} is no key of a log", pair.key());
    std::string value = toggle_key_mark(pair.key(), pair.value());
    stored::LogHead in;
    parse_into(in, value);
    heads[*slice] = {in.log(), in.first(), in.length(), std::move(value)};
  }
  return heads;
}

std::vector<SessionName> decode_log_page(const std::string& value) {
  stored::LogPage in;
  if (!value.empty()) parse_into(in, value);
  std::vector<SessionName> names;
  for (const stored::SessionName& name : in.records()) {
    names.push_back(
        {SubscriberId{name.subscriber()}, name.number(), Date(Date::duration(name.began()))});
  }
  names.resize(kPageLength);
  return names;
}

Issuer::Issuer(GroupLink& link, Deed deed, Date now, std::uint64_t seed)
    : link_(link), deed_(std::move(deed)), now_(now), seed_(seed) {
  kv::Transaction request;
  ask_for_heads(request);
  heads_ = heads_in(link_.commit(request).responses(0));
}

// These are gone through again and again, so it does no harm if the member is behind.
void Issuer::take_loose(const std::string& folder) {
  take(&GroupLink::look_up, folder, folder + keys::kPackMark, kLooseReadAtOnce);
}

void Issuer::take_packs(const std::string& folder) {
  take(&GroupLink::commit, folder + keys::kPackMark, past(folder), kPacksReadAtOnce);
}

bool Issuer::finish() {
  issue_all();
  return !std::exchange(left_some_, false);
}

bool Issuer::is_settled(const Bill& bill) const {
  const SessionReport total = bill.total();
  return is_finished(total, now_) && bill.is_issued_in(heads_[slice_of(total.name.subscriber)].log);
}

bool Issuer::is_due(const Bill& bill, std::uint32_t log) const {
  return !bill.is_issued_in(log) && is_finished(bill.total(), now_);
}

void Issuer::take(GroupLink::Ask ask, std::string from, const std::string& until,
                  std::int64_t page) {
  scan_keys(link_, ask, std::move(from), until, page, [this](Entry stored) {
    const std::optional<int> slice = slice_of_key(stored.key);
    if (!slice || !deed_.holds(*slice) || !has_any_due(stored, heads_[*slice].log)) return;
    due_bytes_ += stored.value.size();
    due_[*slice].push_back(std::move(stored));
    if (due_bytes_ > kMostBytesHeld) issue_all();
  });
}

// A value that cannot be read holds up no other. Earlier releases packed sessions that were open.
bool Issuer::has_any_due(const Entry& stored, std::uint32_t log) try {
  bool any = false;
  for (const auto& [key, value] : records_under(stored)) {
    const Bill bill = decode_bill(value);
    any |= is_due(bill, log);
    left_some_ |= keys::is_pack(stored.key) && !is_finished(bill.total(), now_);
  }
  return any;
} catch (const Error& error) {
  spdlog::error("store: {}: {}", stored.key, error.what());
  return false;
}

void Issuer::issue_all() {
  for (int slice = 0; slice < kSlices; ++slice) {
    const std::vector<Entry> due = std::exchange(due_[slice], {});
    for (std::span left(due); !left.empty();) {
      std::size_t count = 0;
      for (std::size_t bytes = 0; count < left.size() && bytes < kMostBytesAtOnce; ++count) {
        bytes += left[count].key.size() + left[count].value.size();
      }
      if (!deed_.serves(slice) || !issue(slice, left.first(count))) {
        left_some_ = true;
        break;
      }
      left = left.subspan(count);
    }
  }
  due_bytes_ = 0;
}

// The records, their entries and the head change together.
bool Issuer::issue(int slice, std::span<const Entry> stored) {
  LogHead head = heads_[slice];
  if (head.log == 0) head.log = static_cast<std::uint32_t>(mix(seed_ + slice)) | 1;
  const std::uint64_t first_page = head.length / kPageLength;
  const std::string tail = look_up_value(link_, keys::log_page(slice, first_page));
  std::vector<std::vector<SessionName>> pages{decode_log_page(tail)};
  Swap swap;
  for (const Entry& entry : stored) {
    Entries records = records_under(entry);
    for (auto& [key, value] : records) {
      Bill bill = decode_bill(value);
      if (!is_due(bill, head.log)) continue;
      pages.resize(head.length / kPageLength - first_page + 1,
                   std::vector<SessionName>(kPageLength));
      pages.back()[head.length % kPageLength] = bill.sessions.front().name;
      bill.issue(head.log, head.length++);
      value = encode(bill);
    }
    swap.add(entry.key, entry.value,
             keys::is_pack(entry.key) ? close_pack(entry.key, records) : records.at(entry.key));
  }
  for (std::size_t i = 0; i < pages.size(); ++i) {
    swap.add(keys::log_page(slice, first_page + i), i == 0 ? tail : "", encode_log_page(pages[i]));
  }
  head.stored = encode_head(head);
  swap.add(keys::log_head(slice), heads_[slice].stored, head.stored);
  if (!swap.commit(link_)) return false;
  heads_[slice] = std::move(head);
  return true;
}

void strike_from_log(GroupLink& link, int slice,
                     const std::function<bool(const SessionName&)>& goes) {
  for (bool again = true; std::exchange(again, false);) {
    kv::Transaction request;
    ask_for_heads(request);
    LogHead head = heads_in(link.commit(request).responses(0))[slice];
    std::uint64_t first = head.length;
    const std::string pages = keys::log_pages(slice);
    scan_keys(link, &GroupLink::commit, pages, past(pages), kPagesReadAtOnce,
              [&](const Entry& page) {
                std::vector<SessionName> names = decode_log_page(page.value);
                std::ranges::replace_if(names, std::cref(goes), SessionName{});
                const std::string after = encode_log_page(std::move(names));
                if (!after.empty()) first = std::min(first, keys::id_in(page.key) * kPageLength);
                if (after == page.value) return;
                Swap swap;
                swap.add(page.key, page.value, after);
                again |= !swap.commit(link);
              });
    if (again || first <= head.first) continue;
    // It only spares readers the empty pages, so it need not succeed.
    head.first = first;
    Swap swap;
    swap.add(keys::log_head(slice), head.stored, encode_head(head));
    swap.commit(link);
  }
}

}  // namespace kvod::store
