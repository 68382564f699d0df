#pragma once

#include <cstdint>
#include <type_traits>
#include <utility>

namespace kvod {

// Each kind of id is its own type. Zero means "none" for titles, streams, feeds and viewers.
enum class TitleId : std::uint64_t {};       // one immutable asset
enum class SubscriberId : std::uint64_t {};  // a customer, across sessions
enum class ServerId : std::uint32_t {};
enum class AccessId : std::uint32_t {};
enum class StreamId : std::uint32_t {};  // unique within the node that sends it
enum class FeedId : std::uint32_t {};    // an access node's subscription; unique within that node
enum class ViewerId : std::uint32_t {};  // a session; unique within its access node

// A film is stored under the id of its first asset, and keeps that key through every replacement.
using FilmKey = TitleId;

// One of a household's screens. It has one session at a time.
using ScreenId = std::pair<SubscriberId, std::uint8_t>;

using FrameIndex = std::int64_t;  // from 0, in display order
using BlockIndex = std::int32_t;

enum class Track : std::uint8_t {
  kPlay = 0,  // one group of pictures, with its sound
  kScan = 1,  // the key frame of that group alone
};

template <typename Id>
  requires std::is_enum_v<Id>
constexpr auto raw(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

}  // namespace kvod
