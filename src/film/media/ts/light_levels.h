#pragma once

#include "base/core/bytes.h"

namespace kvod::media::ts {

// HDR10's static metadata, as the payloads of HEVC's two SEI messages (ITU-T H.265, D.2.28 and
// D.2.35). A viewer may begin at any key frame, so each must carry them. Either may be empty.
struct LightLevels {
  Bytes mastering_display;
  Bytes content;

  static LightLevels of(ByteView hevc_picture);
  // These, and for each that is empty, the other's.
  LightLevels or_else(const LightLevels& other) const;
  // Adds whichever the picture lacks.
  void put_on(Bytes& hevc_picture) const;

  bool operator==(const LightLevels&) const = default;
};

}  // namespace kvod::media::ts
