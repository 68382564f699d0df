#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/tracks.h"

namespace kvod::ingest {

// Sorts the closed captions of a stream's pictures by service.
class CaptionReader {
 public:
  static constexpr std::size_t kChannels = 4;  // of CEA-608: CC1 to CC4

  // Two bytes of CEA-608 as they would be in CC1, without their parity.
  struct Keystroke {
    std::size_t picture = 0;
    std::uint8_t first = 0;
    std::uint8_t second = 0;
  };

  // Takes the cc_data of ATSC A/53 part 4, three bytes to a construct.
  void add(std::size_t picture, ByteView constructs);

  // Those that say anything. Most encoders send padding whether there are captions or not.
  const CaptionServices& services() const { return services_; }
  const std::vector<Keystroke>& keystrokes(std::size_t channel) const {
    return keystrokes_.at(channel);
  }

 private:
  void add_608(std::size_t field, Keystroke keystroke);
  void add_708(bool starts_packet, ByteView bytes);

  CaptionServices services_;
  std::array<std::vector<Keystroke>, kChannels> keystrokes_;
  std::array<bool, kChannels> is_captioning_{};          // and not sending a page of text
  std::array<std::optional<std::size_t>, 2> addressed_;  // the channel, in each field
  Bytes packet_;                                         // of CEA-708, until it is whole
};

}  // namespace kvod::ingest
