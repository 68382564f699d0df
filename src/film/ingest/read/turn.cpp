#include "film/ingest/read/turn.h"

#include <algorithm>
#include <array>
#include <string_view>

namespace kvod::ingest {
namespace {

using namespace std::string_view_literals;

// EXIF is a TIFF file, which begins a few bytes after its name in JPEG, PNG and WebP.
std::string_view find_exif(std::string_view image) {
  constexpr auto kNames = std::to_array<std::pair<std::string_view, std::size_t>>(
      {{"Exif\0\0"sv, 6}, {"eXIf", 4}, {"EXIF", 8}});
  for (const auto& [name, offset] : kNames) {
    const std::size_t at = image.find(name);
    if (at == image.npos) continue;
    const std::string_view tiff = image.substr(std::min(at + offset, image.size()));
    if (tiff.starts_with("II*\0"sv) || tiff.starts_with("MM\0*"sv)) return tiff;
  }
  return {};
}

}  // namespace

Turn Turn::by_exif(ByteView image) {
  constexpr std::size_t kOrientation = 0x112;
  constexpr std::size_t kEntryBytes = 12;
  const std::string_view tiff =
      find_exif({reinterpret_cast<const char*>(image.data()), image.size()});
  const auto number_at = [&](std::size_t at, std::size_t bytes) {
    std::size_t number = 0;
    for (std::size_t byte = 0; byte < bytes && at + bytes <= tiff.size(); ++byte) {
      const std::size_t place = tiff[0] == 'M' ? byte : bytes - 1 - byte;
      number = number << 8 | static_cast<std::uint8_t>(tiff[at + place]);
    }
    return number;
  };
  const std::size_t directory = number_at(4, 4);
  for (std::size_t entry = 0; entry < number_at(directory, 2); ++entry) {
    const std::size_t at = directory + 2 + kEntryBytes * entry;
    if (number_at(at, 2) != kOrientation) continue;
    const std::size_t value = number_at(at + 8, 2);
    if (value < 1 || value > 8) break;
    const std::size_t corner = (value - 1) % 4;
    return {.transpose = value > 4, .mirror = corner == 1 || corner == 2, .flip = corner >= 2};
  }
  return {};
}

std::string Turn::filters() const {
  return std::string(transpose ? ",transpose=cclock_flip" : "") + (mirror ? ",hflip" : "") +
         (flip ? ",vflip" : "");
}

}  // namespace kvod::ingest
