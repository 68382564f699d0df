#include "film/media/ts/light_levels.h"

#include "film/media/ts/nal.h"

namespace kvod::media::ts {
namespace {

struct Message {
  std::uint8_t type;
  std::uint8_t bytes;
  Bytes LightLevels::* payload;
};
constexpr std::array<Message, 2> kMessages{
    {{137, 24, &LightLevels::mastering_display}, {144, 4, &LightLevels::content}}};

// A type or a size is the sum of its bytes, of which all but the last are 255.
std::size_t take_number(ByteView& rest) {
  std::size_t number = 0;
  for (std::uint8_t byte = 255; byte == 255 && !rest.empty(); rest = rest.subspan(1)) {
    byte = rest[0];
    number += byte;
  }
  return number;
}

void read_messages(ByteView rest, LightLevels& levels) {
  while (!rest.empty()) {
    const std::size_t type = take_number(rest);
    const std::size_t bytes = take_number(rest);
    if (bytes > rest.size()) return;
    for (const Message& message : kMessages) {
      if (type != message.type || bytes != message.bytes) continue;
      (levels.*message.payload).assign(rest.begin(), rest.begin() + message.bytes);
    }
    rest = rest.subspan(bytes);
  }
}

bool is_before_slices(ByteView nal) { return !nal.empty() && hevc_type_of(nal) >= HevcNal::kVps; }

}  // namespace

LightLevels LightLevels::of(ByteView hevc_picture) {
  LightLevels levels;
  for (ByteView nal = next_nal(hevc_picture); is_before_slices(nal); nal = next_nal(nal)) {
    if (hevc_type_of(nal) != HevcNal::kPrefixSei) continue;
    read_messages(contents_of(first_nal(nal)), levels);
  }
  return levels;
}

LightLevels LightLevels::or_else(const LightLevels& other) const {
  return {mastering_display.empty() ? other.mastering_display : mastering_display,
          content.empty() ? other.content : content};
}

void LightLevels::put_on(Bytes& hevc_picture) const {
  ByteView slices = next_nal(hevc_picture);
  while (is_before_slices(slices)) slices = next_nal(slices);
  if (slices.empty()) return;
  const LightLevels own = of(hevc_picture);
  Bytes units;
  for (const auto& [type, bytes, payload] : kMessages) {
    if ((this->*payload).size() != bytes || !(own.*payload).empty()) continue;
    NalWriter nal(units, HevcNal::kPrefixSei);
    nal.byte(type);
    nal.byte(bytes);
    for (const std::uint8_t byte : this->*payload) nal.byte(byte);
    nal.finish();
  }
  hevc_picture.insert(hevc_picture.end() - std::ssize(slices) - std::ssize(kStartCode),
                      units.begin(), units.end());
}

}  // namespace kvod::media::ts
