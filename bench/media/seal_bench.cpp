// How fast one core makes, opens and verifies blocks of generated film.

#include <fmt/core.h>

#include <ctime>

#include "base/core/error.h"
#include "film/media/frames.h"
#include "film/media/generated.h"
#include "film/media/seal.h"

namespace {

using namespace kvod;

void measure(const char* name, double bytes, const auto& step) {
  const std::clock_t start = std::clock();
  double steps = 0;
  for (; std::clock() - start < CLOCKS_PER_SEC; steps += 100) {
    for (int i = 0; i < 100; ++i) step();
  }
  const Seconds each = static_cast<Seconds>(std::clock() - start) / CLOCKS_PER_SEC / steps;
  fmt::print("  {:14} {:7.2f} GB/s {:8.2f} us a block\n", name, bytes / each / 1e9, each * 1e6);
}

void measure_rate(int kbps) {
  fmt::print("{} kbit/s\n", kbps);
  const media::GeneratedCatalog catalog({.titles = 1, .bitrate_kbps = kbps});
  const Title& title = catalog.titles()[0];
  const wire::BlockRef block = catalog.make_block({title.id});
  const double bytes = block->shape().bytes;
  Bytes plaintext;
  measure("make and seal", bytes, [&] { catalog.make_block({title.id}); });
  measure("open", bytes, [&] { ensure(media::unseal(title.key, *block, plaintext), "it opens"); });
  measure("verify", bytes, [&] {
    const media::Frames frames = media::Frames::parse(plaintext).value();
    for (std::size_t i = 0; i < frames.size(); ++i) {
      ensure(catalog.verify_frame(title.id, i, frames[i]), "it verifies");
    }
  });
}

}  // namespace

int main() try {
  measure_rate(6000);
  measure_rate(60);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
