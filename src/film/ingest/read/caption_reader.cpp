#include "film/ingest/read/caption_reader.h"

namespace kvod::ingest {

void CaptionReader::add(std::size_t picture, ByteView constructs) {
  for (; constructs.size() >= 3; constructs = constructs.subspan(3)) {
    const bool valid = (constructs[0] & 4) != 0;
    const std::size_t type = constructs[0] & 3;
    if (!valid) continue;
    if (type < 2) {
      add_608(type, {picture, static_cast<std::uint8_t>(constructs[1] & 0x7F),
                     static_cast<std::uint8_t>(constructs[2] & 0x7F)});
    } else {
      add_708(type == 3, constructs.subspan(1, 2));
    }
  }
}

// Each field has two channels. A control code names one, and the letters after it belong to that
// one. Lower codes begin data about the programme (XDS).
void CaptionReader::add_608(std::size_t field, Keystroke keystroke) {
  constexpr std::uint8_t kSecondChannel = 0x08;
  auto& [picture, first, second] = keystroke;
  if (first == 0) return;
  std::optional<std::size_t>& channel = addressed_.at(field);
  const bool is_text = first >= 0x20;
  if (first < 0x10) {
    channel.reset();
  } else if (!is_text) {
    channel = 2 * field + ((first & kSecondChannel) != 0 ? 1 : 0);
    first &= ~kSecondChannel;
    if (first == 0x15 && second < 0x40) first = 0x14;  // the second field's commands
  }
  if (!channel) return;
  bool& is_captioning = is_captioning_.at(*channel);
  if (first == 0x14) {
    // Pop-on, roll-up and paint-on captions; and then the two commands for pages of text.
    if (second == 0x20 || (second >= 0x25 && second <= 0x27) || second == 0x29) {
      is_captioning = true;
    }
    if (second == 0x2A || second == 0x2B) is_captioning = false;
  }
  if (!is_captioning) return;
  keystrokes_.at(*channel).push_back(keystroke);
  if (is_text) services_.cea608 |= 1U << *channel;
}

// CEA-708, 5 and 6.2: a packet gives its size in pairs of bytes, and holds a block for each
// service.
void CaptionReader::add_708(bool starts_packet, ByteView bytes) {
  constexpr int kExtended = 7;
  if (starts_packet) packet_.clear();
  if (!starts_packet && packet_.empty()) return;
  packet_.insert(packet_.end(), bytes.begin(), bytes.end());
  const std::size_t pairs = packet_[0] & 0x3F;
  if (packet_.size() < 2 * (pairs == 0 ? 64 : pairs)) return;
  for (std::size_t at = 1; at + 1 < packet_.size();) {
    const std::size_t size = packet_[at] & 0x1F;
    int service = packet_[at++] >> 5;
    if (service == kExtended) service = packet_[at++] & 0x3F;
    at += size;
    if (service == 0 || at > packet_.size()) break;
    if (size > 0) services_.cea708 |= std::uint64_t{1} << (service - 1);
  }
  packet_.clear();
}

}  // namespace kvod::ingest
