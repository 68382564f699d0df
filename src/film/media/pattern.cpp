#include "film/media/pattern.h"

#include <cstring>

#include "base/core/random.h"

namespace kvod::media {
namespace {

using Line [[gnu::vector_size(Pattern::kLineBytes)]] = std::uint64_t;

constexpr std::uint64_t kStep = 0x9E3779B97F4A7C15;  // of each of the two counters, which alternate
constexpr std::uint64_t kLineStep = 4 * kStep;

// With AVX-512 a line is one register, and the work takes a fifth of the time.
#ifdef __x86_64__
[[gnu::target("avx512f"), gnu::flatten]] void do_wide(auto work) { work(); }
void do_fastest(auto work) { __builtin_cpu_supports("avx512f") ? do_wide(work) : work(); }
#else
void do_fastest(auto work) { work(); }
#endif

}  // namespace

Pattern::Pattern(TitleId title, FrameIndex frame)
    : next_{mix(raw(title) + frame), mix(raw(title) + ~frame)} {
  for (std::size_t word = 2; word < next_.size(); ++word) next_[word] = next_[word - 2] + kStep;
}

void Pattern::fill_next(std::span<std::uint8_t> out) {
  const std::span rest = out.last(out.size() % kLineBytes);
  do_fastest([start = out.data(), end = rest.data(), next = next_.data()] {
    Line line;
    std::memcpy(&line, next, sizeof line);
    for (std::uint8_t* at = start; at != end; at += sizeof line, line += kLineStep) {
      std::memcpy(at, &line, sizeof line);
    }
    std::memcpy(next, &line, sizeof line);
  });
  std::memcpy(rest.data(), next_.data(), rest.size());
}

bool Pattern::matches(ByteView frame) const {
  const ByteView rest = frame.last(frame.size() % kLineBytes);
  auto next = next_;
  decltype(next) wrong_bits;
  do_fastest([&, start = frame.data(), end = rest.data()] {
    Line line;
    Line difference{};
    std::memcpy(&line, next.data(), sizeof line);
    for (const std::uint8_t* at = start; at != end; at += sizeof line, line += kLineStep) {
      Line found;
      std::memcpy(&found, at, sizeof found);
      difference |= found ^ line;
    }
    std::memcpy(next.data(), &line, sizeof line);
    std::memcpy(wrong_bits.data(), &difference, sizeof difference);
  });
  return wrong_bits == decltype(next){} && std::memcmp(rest.data(), next.data(), rest.size()) == 0;
}

}  // namespace kvod::media
