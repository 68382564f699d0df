#include "client/gateway/rtsp/pass_book.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "protocol/auth/grant.h"
#include "protocol/auth/primitives.h"

namespace kvod::gateway::rtsp {
namespace {

// Several times the players that a gateway takes. The whole file is written at each change.
constexpr std::size_t kMostEntries = 4096;

// 3.0.0 stored "TITLE-SERIAL-PROOF" in hexadecimal, and a serial's upper half is its date. The file
// is the gateway's own, so the proof is not needed.
std::optional<auth::Grant> read_old_pass(const std::string& entry) {
  const std::vector<std::string> parts = absl::StrSplit(entry, '-');
  std::uint64_t title = 0;
  std::uint64_t serial = 0;
  if (parts.size() != 3 || !absl::SimpleHexAtoi(parts[0], &title) ||
      !absl::SimpleHexAtoi(parts[1], &serial)) {
    return std::nullopt;
  }
  const auth::Grant::Date opened{std::chrono::seconds(serial >> 32)};
  return auth::Grant{TitleId{title}, serial, opened, opened + auth::Grant::kLasts};
}

auth::Grant::Date end_of(const store::Entries::value_type& entry) {
  std::optional<auth::Grant> grant = read_old_pass(entry.second);
  if (!grant) grant = auth::Grant::read(absl::HexStringToBytes(entry.second));
  return grant.value_or(auth::Grant{}).ends;
}

// The mark is in the key, so that an earlier release can still read every value.
std::string marked_as_ended(const std::string& key) { return key + "-ended"; }

}  // namespace

PassBook::PassBook(std::filesystem::path file)
    : file_(std::move(file), true), entries_(file_.read().value_or(store::Entries{})) {}

std::string PassBook::key_of(const auth::Token& token, const std::string& path) {
  return auth::to_hex(
      auth::keyed_hash<auth::kMacBytes>(Key{}, auth::bytes_of(token.to_string() + path)));
}

store::Entries::const_iterator PassBook::entry_of(const std::string& key) const {
  const auto under_way = entries_.find(key);
  return under_way != entries_.end() ? under_way : entries_.find(marked_as_ended(key));
}

std::string PassBook::find(const std::string& key, ScreenId screen, const auth::Keys& keys,
                           auth::WallTime now) const {
  const std::scoped_lock lock(mutex_);
  const auto found = entry_of(key);
  if (found == entries_.end() || end_of(*found) <= now) return "";
  const std::optional<auth::Grant> old = read_old_pass(found->second);
  return old ? auth::GrantSigner(keys).sign(*old, screen) : absl::HexStringToBytes(found->second);
}

void PassBook::keep(const std::string& key, const std::string& grant, auth::WallTime now) {
  const std::scoped_lock lock(mutex_);
  entries_.erase(marked_as_ended(key));
  std::erase_if(entries_, [now](const auto& entry) { return end_of(entry) <= now; });
  if (entries_.size() >= kMostEntries) {
    entries_.erase(std::ranges::min_element(entries_, {}, end_of));
  }
  entries_[key] = absl::BytesToHexString(grant);
  file_.write_soon(entries_);
}

void PassBook::drop(const std::string& key, const std::string& grant) {
  const std::scoped_lock lock(mutex_);
  const auto found = entry_of(key);
  // A newer player with the same URL may have taken its place.
  if (found == entries_.end() || found->second != absl::BytesToHexString(grant)) return;
  entries_.erase(found);
  file_.write_soon(entries_);
}

void PassBook::note_end(const std::string& key, const std::string& grant) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(key);
  if (found == entries_.end() || found->second != absl::BytesToHexString(grant)) return;
  entries_.erase(found);
  entries_[marked_as_ended(key)] = absl::BytesToHexString(grant);
  file_.write_soon(entries_);
}

bool PassBook::is_at_the_end(const std::string& key) const {
  const std::scoped_lock lock(mutex_);
  return entries_.contains(marked_as_ended(key));
}

}  // namespace kvod::gateway::rtsp
