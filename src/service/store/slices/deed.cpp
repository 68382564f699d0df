#include "service/store/slices/deed.h"

#include <charconv>

#include "service/store/format/values.h"
#include "service/store/slices/deed.pb.h"

namespace kvod::store {
namespace {

bool skip(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

std::string_view after_folder(std::string_view text) {
  const std::size_t slash = text.find('/');
  return slash == std::string_view::npos ? "" : text.substr(slash + 1);
}

// The hexadecimal number that is the text's whole first folder.
std::optional<std::uint64_t> leading_number(std::string_view text) {
  text = text.substr(0, text.find('/'));
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number, 16);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return number;
}

std::optional<int> slice_of_subscriber(std::string_view text) {
  const std::optional<std::uint64_t> number = leading_number(text);
  return number ? std::optional(keys::slice_of(SubscriberId{*number})) : std::nullopt;
}

std::optional<int> named_slice(std::string_view text) {
  const std::optional<std::uint64_t> number = leading_number(text);
  return number && *number < keys::kSlices ? std::optional<int>(*number) : std::nullopt;
}

}  // namespace

std::optional<int> slice_of_key(std::string_view key) {
  for (const std::string_view prefix : {keys::kViewings, keys::kLogHeads, keys::kLogPages}) {
    if (skip(key, prefix)) return named_slice(key);
  }
  const bool is_a_crowds = skip(key, kCrowdKeys);
  if (is_a_crowds) key = after_folder(key);
  if (skip(key, keys::kRecords)) {
    key = after_folder(key);
    return key.starts_with(keys::kPackMark) ? named_slice(key.substr(1)) : slice_of_subscriber(key);
  }
  for (const std::string_view prefix :
       {keys::kHouseholds, keys::kOrders, keys::kDisplaced, keys::kForgotten}) {
    if (skip(key, prefix)) return slice_of_subscriber(key);
  }
  return is_a_crowds ? slice_of_subscriber(key) : std::nullopt;
}

bool Deed::holds_key(std::string_view key) const {
  const std::optional<int> slice = slice_of_key(key);
  return !slice || holds(*slice);
}

bool Deed::serves_key(std::string_view key) const {
  const std::optional<int> slice = slice_of_key(key);
  return !slice || serves(*slice);
}

Slices Deed::held() const {
  Slices slices;
  for (int slice = 0; slice < keys::kSlices; ++slice) slices[slice] = holds(slice);
  return slices;
}

std::string encode(const Deed& deed) {
  stored::Deed out;
  out.set_group(deed.group);
  out.set_groups(deed.groups_known);
  for (int slice = 0; slice < keys::kSlices; ++slice) {
    out.add_owners(deed.owners[slice].group + 1);  // so that nobody takes one byte
    out.add_epochs(deed.owners[slice].epoch);
    if (deed.departure && deed.departure->slices[slice]) out.add_leaving(slice);
  }
  if (deed.departure) {
    out.set_heir(deed.departure->heir);
    out.set_fenced(deed.departure->stage == Deed::Departure::Stage::kFenced);
  }
  return versioned(out);
}

Deed decode_deed(std::string_view value, std::uint32_t group, std::size_t groups) {
  Deed deed{.group = group, .stored = std::string(value)};
  if (value.empty()) {
    if (groups == 1) deed.owners.fill({.group = group});
    return deed;
  }
  stored::Deed in;
  parse_into(in, value);
  if (in.group() != group) {
    throw Error("group {} of the store has the data of group {}", group, in.group());
  }
  if (in.owners_size() != keys::kSlices || in.epochs_size() != keys::kSlices) {
    throw Error("{} is damaged", kDeedKey);
  }
  for (int slice = 0; slice < keys::kSlices; ++slice) {
    deed.owners[slice] = {in.owners(slice) - 1, in.epochs(slice)};
  }
  deed.groups_known = in.groups();
  if (in.leaving().empty()) return deed;
  using Stage = Deed::Departure::Stage;
  deed.departure = {.heir = in.heir(), .stage = in.fenced() ? Stage::kFenced : Stage::kCopying};
  for (const std::uint32_t slice : in.leaving()) {
    if (slice >= keys::kSlices) throw Error("{} is damaged", kDeedKey);
    deed.departure->slices.set(slice);
  }
  return deed;
}

}  // namespace kvod::store
