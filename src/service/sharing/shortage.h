#pragma once

#include <cstdint>
#include <string_view>

namespace kvod::sharing {

// Why a newcomer who has the right to a film is refused it.
enum class Shortage : std::uint8_t {
  kRoom,    // on a link, or in a buffer
  kTime,    // of an access node's processors, or of the servers'
  kServer,  // none that holds the title answers
};

// What the viewer is told. Only people and checkers read it.
constexpr std::string_view text_of(Shortage shortage) {
  switch (shortage) {
    case Shortage::kRoom:
      return "the service is full";
    case Shortage::kTime:
      return "the service is busy";
    case Shortage::kServer:
      break;
  }
  return "no server can start this title now";
}

}  // namespace kvod::sharing
