#include "film/media/mp4/nal_units.h"

#include <cstring>

namespace kvod::media::mp4 {

std::vector<ByteView> split_units(ByteView picture) {
  static constexpr std::array<std::uint8_t, 3> kStartCode{0, 0, 1};
  const auto bytes_before_start_code = [](ByteView rest) -> std::size_t {
    if (rest.empty()) return 0;
    const void* found = memmem(rest.data(), rest.size(), kStartCode.data(), kStartCode.size());
    return found == nullptr ? rest.size() : static_cast<const std::uint8_t*>(found) - rest.data();
  };
  std::vector<ByteView> units;
  for (ByteView rest = picture.subspan(bytes_before_start_code(picture)); !rest.empty();) {
    rest = rest.subspan(kStartCode.size());
    ByteView unit = rest.first(bytes_before_start_code(rest));
    rest = rest.subspan(unit.size());
    while (!unit.empty() && unit.back() == 0) unit = unit.first(unit.size() - 1);
    if (!unit.empty()) units.push_back(unit);
  }
  return units;
}

}  // namespace kvod::media::mp4
