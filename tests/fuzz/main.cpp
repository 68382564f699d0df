#include "targets.h"

// libFuzzer's entry. The first byte picks the target, and the rest load the dice.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace kvod::fuzz;
  if (size == 0) return -1;
  Dice dice(size, {data + 1, size - 1});
  kTargets[data[0] % kTargets.size()].trial(dice);
  return 0;
}
