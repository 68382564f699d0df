#pragma once

#include <openssl/evp.h>

#include "film/media/mp4/nal_units.h"
#include "film/media/mp4/track.h"

namespace kvod::media::mp4 {

// Encrypts one fragment's samples in place, by ISO/IEC 23001-7, 9.5 to 10.4.
class Encryptor {
 public:
  static constexpr int kLengthBytes = 4;  // before each NAL unit of a sample
  static constexpr int kCencIvBytes = 8;
  static constexpr int kSkippedBlocks = 9;  // after each one that cbcs encrypts of a picture

  // Keeps the reference.
  explicit Encryptor(const Track& track);

  // Returns the sample's entry in the senc box. Throws Error if a picture's headers are damaged.
  Bytes encrypt(std::span<std::uint8_t> sample);

 private:
  using Range = std::span<std::uint8_t>;

  std::vector<Range> slice_data_of(Range sample);
  void restart(const std::uint8_t* iv);
  void transform(Range bytes);
  void transform_every_tenth_block(Range bytes);

  const Track& track_;
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher_;
  std::unique_ptr<SliceHeaders> slices_;
};

}  // namespace kvod::media::mp4
