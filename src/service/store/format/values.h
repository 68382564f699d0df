#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/core/directory.h"
#include "base/core/error.h"
#include "base/core/inventory.h"
#include "service/store/bill.h"
#include "service/store/viewing_record.h"

namespace google::protobuf {
class MessageLite;
}

namespace kvod::store {

inline constexpr char kFormatVersion = 2;  // version 1 had no checksum, and is still read
inline constexpr std::size_t kMostAttachmentBytes = 1'000'000;

struct ServerEntry {
  Address address;
  std::string site;
  Inventory inventory;
};

using Entries = std::map<std::string, std::string>;  // keys and their values

std::string versioned(const google::protobuf::MessageLite& message);  // any value is stored so
std::string encode(const Entries& entries);
std::string encode(const ViewingRecord& record);
std::string encode(const Bill& bill);
std::string encode(const SessionReport& report);  // as a bill of one session
std::string encode(const Household& household);
std::string encode(const Orders& orders);
std::string encode(Date date);
std::string encode_attachment(std::string_view content);
std::string encode(TitleId named);  // in the index, and as the mark of a purge
std::string encode(const Directory::AccessEntry& node);
std::string encode(const ServerEntry& server);

// Whether the value's checksum holds, as far as it has one.
bool is_intact(std::string_view value);

// In the store a value bears a mark of its key, by which a flipped key shows. Everywhere else the
// mark is blank. This turns either form into the other, and leaves a damaged value damaged. It does
// not change a value that has no mark.
std::string toggle_key_mark(std::string_view key, std::string_view value);
// Gives a value that has no mark a blank one. Any other, or a damaged one, stays as it is.
std::string with_key_mark(std::string_view value);
// Whether a value that was read from the store had been written under another key.
bool is_misfiled(std::string_view value);
// Whether any key's value, also a plain note's, shows by itself that it or its key is damaged.
bool shows_damage(std::string_view value);

// For a decoder that meets a form which only migrations read. So nobody misreads or overwrites it.
[[noreturn]] void refuse_unmigrated();

// These throw Error for a value of another version, a damaged one, or one that is not migrated yet.
void parse_into(google::protobuf::MessageLite& message, std::string_view value);
Entries decode_entries(std::string_view value);
ViewingRecord decode_viewing(std::string_view value);
Bill decode_bill(std::string_view value);
SessionReport decode_report(std::string_view value);  // the bill's total
Household decode_household(std::string_view value);
Orders decode_orders(std::string_view value);
Date decode_date(std::string_view value);
std::string decode_attachment(std::string_view value);
TitleId decode_name(std::string_view value);
Directory::AccessEntry decode_node(std::string_view value);
ServerEntry decode_server(std::string_view value);

// For a reader of many values, whose operator must learn which one cannot be read.
template <typename Decoded>
Decoded decode_at(std::string_view key, std::string_view value,
                  Decoded (*decode)(std::string_view)) {
  try {
    return decode(value);
  } catch (const Error& error) {
    throw Error("{}: {}", key, error.what());
  }
}

}  // namespace kvod::store
