#pragma once

#include <cstddef>

// Bounds on what grows with use (journal/what-grows-with-use.md).
namespace kvod {

// So that a title's description fits a datagram.
inline constexpr std::size_t kMostAudioTracks = 40;
// So that a server's inventory fits a value in the store.
inline constexpr std::size_t kMostAssetsOnAServer = 400'000;

}  // namespace kvod
