#include "service/store/format/keys.h"

#include <fmt/core.h>

#include <charconv>

#include "base/core/crowd_subscribers.h"
#include "base/core/random.h"

namespace kvod::store::keys {

std::string slice(int index) { return fmt::format("{}{:02x}/", kViewings, index); }

std::vector<std::string> all_ranges() {
  std::vector<std::string> ranges{std::string(kDirectory), std::string(kNames)};
  for (int index = 0; index < kSlices; ++index) ranges.push_back(slice(index));
  return ranges;
}

std::string of(Viewing viewing) {
  const std::uint64_t subscriber = raw(viewing.subscriber);
  const std::optional<int> its_crowd = crowd_of(viewing.subscriber);
  return fmt::format(
      "{}{:x}/{:x}",
      its_crowd ? crowd(*its_crowd) : slice(static_cast<int>(mix(subscriber) % kSlices)),
      subscriber, raw(viewing.title));
}

std::string of(TitleId id) { return fmt::format("{}{:x}", kTitles, raw(id)); }
std::string of(ServerId id) { return fmt::format("{}{:x}", kServers, raw(id)); }
std::string of(AccessId id) { return fmt::format("{}{:x}", kAccessNodes, raw(id)); }
std::string of_name(std::string_view name) { return fmt::format("{}{}", kNames, name); }
std::string arriving(TitleId id) { return fmt::format("{}{:x}", kArriving, raw(id)); }
std::string purged(TitleId id) { return fmt::format("{}{:x}", kPurged, raw(id)); }

std::string crowd(int number) { return fmt::format("crowd/{:02x}/", number); }
std::string crowd_present(int number) { return crowd(number) + "present"; }

std::uint64_t id_in(std::string_view key) {
  key.remove_prefix(key.rfind('/') + 1);
  std::uint64_t id = 0;
  std::from_chars(key.data(), key.data() + key.size(), id, 16);
  return id;
}

}  // namespace kvod::store::keys
