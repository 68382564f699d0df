#pragma once

#include <memory>
#include <optional>

#include "base/core/bytes.h"
#include "base/core/error.h"

namespace kvod::media::mp4 {

// The units of a picture in Annex B, without their start codes. None is empty.
std::vector<ByteView> split_units(ByteView picture);

// Finds where each slice's header ends, since common encryption must leave it clear. That depends
// on the parameter sets, so it must be shown all units in order, from a key frame on.
class SliceHeaders {
 public:
  static std::unique_ptr<SliceHeaders> of_h264();
  static std::unique_ptr<SliceHeaders> of_hevc();

  virtual ~SliceHeaders() = default;
  // The bytes that hold any of the header. Empty if the unit is no slice. Throws Error.
  virtual std::optional<std::size_t> measure(ByteView unit) = 0;

 protected:
  static const auto& set_of(const auto& sets, std::uint32_t id) {
    if (!sets.contains(id)) throw Error("a picture names a parameter set that it lacks");
    return sets.at(id);
  }
};

}  // namespace kvod::media::mp4
