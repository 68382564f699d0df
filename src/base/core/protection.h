#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

// Common encryption (ISO/IEC 23001-7), under which apps get a protected film. It has nothing to do
// with the seal, whose key every admitted box is told.
namespace kvod {

using Uuid = std::array<std::uint8_t, 16>;

// What one vendor's players need in order to ask for a key. Any of the texts may be empty.
struct DrmSystem {
  // W3C's common system, by which ClearKey players ask.
  static constexpr Uuid kCommon{0x10, 0x77, 0xef, 0xec, 0xc0, 0xb2, 0x4d, 0x02,
                                0xac, 0xe3, 0x3c, 0x1e, 0x52, 0xe2, 0xfb, 0x4b};

  Uuid id{};
  std::string pssh;      // a whole box
  std::string dash_xml;  // the children of its ContentProtection element
  std::string hls_key;   // the attributes of its EXT-X-KEY tag

  bool operator==(const DrmSystem&) const = default;
};

struct ContentKey {
  Uuid id{};
  std::array<std::uint8_t, 16> secret{};
  std::array<std::uint8_t, 16> constant_iv{};  // for cbcs
  std::vector<DrmSystem> systems;

  bool operator==(const ContentKey&) const = default;
};

struct Protection {
  enum class Scheme : std::uint8_t { kCbcs = 0, kCenc = 1 };  // the numbers are stored
  // A ClearKey licence shows the key to the viewer, so a vendor's keys are never given that way.
  enum class Licensor : std::uint8_t { kVendors = 0, kGatewayToo = 1 };

  static constexpr const char* kOnlyEncrypted =
      "this film is protected, so it plays only encrypted, by manifest.mpd or cmaf.m3u8";

  const char* scheme_name() const { return scheme == Scheme::kCbcs ? "cbcs" : "cenc"; }
  const char* hls_method() const {
    return scheme == Scheme::kCbcs ? "SAMPLE-AES" : "SAMPLE-AES-CTR";
  }
  const ContentKey& picture_key() const { return keys.front(); }
  const ContentKey& sound_key() const { return keys.back(); }
  // Leaves the keys, so that only boxes and a vendor's players get the film.
  void end_trial() {
    licensor = Licensor::kVendors;
    for (ContentKey& key : keys) {
      std::erase_if(key.systems,
                    [](const DrmSystem& each) { return each.id == DrmSystem::kCommon; });
    }
  }
  bool operator==(const Protection&) const = default;

  Scheme scheme = Scheme::kCbcs;
  Licensor licensor = Licensor::kVendors;
  std::vector<ContentKey> keys;  // one or two; a box is told none
};

}  // namespace kvod
