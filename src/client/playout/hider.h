#pragma once

#include <map>

#include "base/core/bytes.h"

namespace kvod::playout {

// Rewrites one group of HEVC pictures, so that a decoder shows only some. The others are still
// decoded, so play can begin or end anywhere in the group with the film's very pictures.
// Both calls take the group's pictures in the order of decoding, and throw Error for a broken one.
class Hider {
 public:
  // For a picture that the decoder has had as it is.
  void pass(ByteView picture);
  // Once one is rewritten, all that follow must be.
  Bytes rewrite(ByteView picture, bool shown);

 private:
  // What a picture parameter set says of the start of a slice's header.
  struct Parameters {
    std::uint32_t sequence = 0;
    bool dependent_slices = false;
    bool has_output_flag = false;
    int extra_bits = 0;
  };

  void read_parameters(ByteView nal);
  void write_slice(Bytes& out, ByteView nal, bool shown) const;

  std::map<std::uint32_t, int> address_bits_;  // of a slice, by sequence parameter set
  std::map<std::uint32_t, Parameters> parameters_;
  Bytes unsent_parameters_;  // rewritten
};

}  // namespace kvod::playout
