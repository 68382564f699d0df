#include "film/media/mp4/encryptor.h"

#include <openssl/rand.h>

#include "film/media/mp4/box_writer.h"

namespace kvod::media::mp4 {
namespace {

using Scheme = Protection::Scheme;

constexpr std::size_t kBlockBytes = 16;

std::size_t whole_blocks(std::size_t bytes) { return bytes - bytes % kBlockBytes; }

void write_subsamples(BoxWriter out, ByteView sample,
                      const std::vector<std::span<std::uint8_t>>& ranges) {
  std::vector<std::pair<std::size_t, std::size_t>> subsamples;
  const auto add = [&](std::size_t clear, std::size_t encrypted) {
    for (; clear > UINT16_MAX; clear -= UINT16_MAX) subsamples.emplace_back(UINT16_MAX, 0);
    subsamples.emplace_back(clear, encrypted);
  };
  for (const ByteView range : ranges) {
    const std::size_t clear = range.data() - sample.data();
    add(clear, range.size());
    sample = sample.subspan(clear + range.size());
  }
  if (!sample.empty()) add(sample.size(), 0);
  if (subsamples.size() > UINT16_MAX) throw Error("a picture has too many slices to encrypt");
  out.number(2, subsamples.size());
  for (const auto& [clear, encrypted] : subsamples) {
    out.number(2, clear);
    out.number(4, encrypted);
  }
}

}  // namespace

Encryptor::Encryptor(const Track& track)
    : track_(track),
      cipher_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free),
      slices_(track.codec == AV_CODEC_ID_HEVC ? SliceHeaders::of_hevc() : SliceHeaders::of_h264()) {
  const EVP_CIPHER* mode = track.scheme == Scheme::kCbcs ? EVP_aes_128_cbc() : EVP_aes_128_ctr();
  ensure(EVP_EncryptInit_ex2(cipher_.get(), mode, track.key->secret.data(), nullptr, nullptr) == 1,
         "OpenSSL has AES");
}

Bytes Encryptor::encrypt(std::span<std::uint8_t> sample) {
  const std::vector<Range> ranges =
      track_.is_picture() ? slice_data_of(sample) : std::vector{sample};
  Bytes entry;
  if (track_.scheme == Scheme::kCenc) {
    // A film's editions, tracks and slates share a key, so no place in the film would be unique.
    std::array<std::uint8_t, kBlockBytes> counter{};
    ensure(RAND_bytes(counter.data(), kCencIvBytes) == 1, "the system has random numbers");
    entry.assign(counter.begin(), counter.begin() + kCencIvBytes);
    restart(counter.data());
    for (const Range range : ranges) transform(range);
  } else {
    for (const Range range : ranges) {
      restart(track_.key->constant_iv.data());
      const Range blocks = range.first(whole_blocks(range.size()));
      track_.is_picture() ? transform_every_tenth_block(blocks) : transform(blocks);
    }
  }
  if (track_.is_picture()) write_subsamples(BoxWriter(entry), sample, ranges);
  return entry;
}

std::vector<Encryptor::Range> Encryptor::slice_data_of(Range sample) {
  std::vector<Range> ranges;
  while (!sample.empty()) {
    const Range unit = sample.subspan(kLengthBytes, boost::endian::load_big_u32(sample.data()));
    sample = sample.subspan(kLengthBytes + unit.size());
    const std::size_t data = unit.size() - slices_->measure(unit).value_or(unit.size());
    const Range range = unit.last(track_.scheme == Scheme::kCenc ? whole_blocks(data) : data);
    if (!range.empty()) ranges.push_back(range);
  }
  return ranges;
}

void Encryptor::restart(const std::uint8_t* iv) {
  ensure(EVP_EncryptInit_ex2(cipher_.get(), nullptr, nullptr, iv, nullptr) == 1, "AES restarts");
}

void Encryptor::transform(Range bytes) {
  const int size = static_cast<int>(bytes.size());
  int done = 0;
  EVP_EncryptUpdate(cipher_.get(), bytes.data(), &done, bytes.data(), size);
  ensure(done == size, "no film is left clear");
}

void Encryptor::transform_every_tenth_block(Range bytes) {
  for (std::size_t at = 0; at < bytes.size(); at += (1 + kSkippedBlocks) * kBlockBytes) {
    transform(bytes.subspan(at, kBlockBytes));
  }
}

}  // namespace kvod::media::mp4
