#pragma once

#include <string>
#include <string_view>

#include "base/core/directory.h"
#include "service/store/viewing_record.h"

namespace kvod::store {

inline constexpr char kFormatVersion = 1;

std::string encode(const ViewingRecord& record);
std::string encode(const Title& title);
std::string encode(TitleId named);
std::string encode(const Directory::AccessEntry& node);  // a server's has no beacon

// These throw Error for a value of another version, or a damaged one.
ViewingRecord decode_viewing(std::string_view value);
Title decode_title(std::string_view value);
TitleId decode_name(std::string_view value);
Directory::AccessEntry decode_node(std::string_view value);

}  // namespace kvod::store
