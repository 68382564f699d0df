#include "service/store/format/keys.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "base/core/crowd_subscribers.h"

namespace kvod::store::keys {
namespace {

std::string apart(SubscriberId subscriber) {
  const std::optional<int> its_crowd = crowd_of(subscriber);
  return its_crowd ? crowd(*its_crowd) : "";
}

std::string hex_if_any(std::optional<FilmKey> key) {
  return key ? fmt::format("{:x}", raw(*key)) : "";
}

}  // namespace

std::string slice(int index) { return fmt::format("{}{:02x}/", kViewings, index); }

std::vector<std::string> divisions() {
  std::vector<std::string> starts{std::string(kDirectory), std::string(kHouseholds),
                                  std::string(kRecords), std::string(kStopList),
                                  std::string(kRecordLogs)};
  for (int index = 0; index < kSlices; ++index) {
    starts.push_back(attached_in(index));
    starts.push_back(slice(index));
  }
  std::ranges::sort(starts);
  return starts;
}

std::string of(Viewing viewing) {
  return fmt::format("{}{:x}", viewings_of(viewing.subscriber), raw(viewing.title));
}

std::string viewings_of(SubscriberId subscriber) {
  const std::optional<int> its_crowd = crowd_of(subscriber);
  return under(its_crowd ? crowd(*its_crowd) : slice(slice_of(subscriber)), subscriber) + '/';
}

std::string household(SubscriberId subscriber) {
  return apart(subscriber) + under(kHouseholds, subscriber);
}

std::string under(std::string_view prefix, SubscriberId subscriber) {
  return fmt::format("{}{:x}", prefix, raw(subscriber));
}

std::string records_in(Hour hour) {
  return fmt::format("{}{:06x}/", kRecords,
                     std::clamp<std::int64_t>(hour.time_since_epoch().count(), 0, 0xFFFFFF));
}

std::string records_in(Hour hour, SubscriberId subscriber) {
  return apart(subscriber) + under(records_in(hour), subscriber) + '/';
}

std::string of(const SessionName& session) {
  const Hour hour = std::chrono::floor<std::chrono::hours>(session.began);
  return fmt::format("{}{:06x}-{:x}", records_in(hour, session.subscriber),
                     (session.began - hour).count(), session.number);
}

std::string log_head(int slice) { return fmt::format("{}{:02x}", kLogHeads, slice); }
std::string log_pages(int slice) { return fmt::format("{}{:02x}/", kLogPages, slice); }
std::string log_page(int slice, std::uint64_t number) {
  return fmt::format("{}{:08x}", log_pages(slice), number);
}

std::string forgotten(SubscriberId subscriber, Date date) {
  return fmt::format("{}/{:016x}", under(kForgotten, subscriber),
                     std::max(date, Date{}).time_since_epoch().count());
}

bool is_pack(std::string_view key) {
  return (key.starts_with(kViewings) || key.starts_with(kRecords)) &&
         key.find(kPackMark) != std::string_view::npos;
}

std::string_view folder_of_pack(std::string_view pack) {
  return pack.substr(0, pack.find(kPackMark));
}

std::string pack_of(std::string_view key) {
  const std::string_view subscribers = key.substr(0, key.rfind('/'));
  if (key.starts_with(kViewings)) return fmt::format("{}/{}", subscribers, kPackMark);
  if (!key.starts_with(kRecords)) return "";
  return fmt::format("{}/{}{:02x}", subscribers.substr(0, subscribers.rfind('/')), kPackMark,
                     slice_of(SubscriberId{id_in(subscribers)}));
}

std::string film(FilmKey key) { return fmt::format("{}{:x}", kFilms, raw(key)); }
std::string of(ServerId id) { return fmt::format("{}{:x}", kServers, raw(id)); }
std::string of(AccessId id) { return fmt::format("{}{:x}", kAccessNodes, raw(id)); }
std::string claim(std::string_view name) { return fmt::format("claim/{}", name); }
std::string arriving(TitleId id) { return fmt::format("{}{:x}", kArriving, raw(id)); }
std::string purged(TitleId id) { return fmt::format("{}{:x}", kPurged, raw(id)); }

std::string attached_in(int slice) { return fmt::format("{}{:02x}", kAttached, slice); }
std::string attached_to(TitleId id) { return fmt::format("{}{:016x}/", kAttached, raw(id)); }
std::string master_stamp(TitleId id) { return attached_to(id) + "master"; }
std::string poster(TitleId id) { return attached_to(id) + "poster"; }
std::string subtitles(TitleId id, std::size_t track) {
  return fmt::format("{}subtitles/{:x}", attached_to(id), track);
}

std::string of_name(std::string_view name) { return fmt::format("{}name/{}", kIndex, name); }
std::string of_film_id(std::string_view id) { return fmt::format("{}id/{}", kIndex, id); }
std::string listed(TitleId asset) { return fmt::format("{}asset/{:x}", kIndex, raw(asset)); }
// A name may hold a slash, but no tab.
std::string called(std::string_view name_or_id, std::optional<FilmKey> film) {
  return fmt::format("{}called/{}\t{}", kIndex, name_or_id, hex_if_any(film));
}
std::string made_from(std::uint32_t master, std::optional<FilmKey> film) {
  return fmt::format("{}master/{:x}/{}", kIndex, master, hex_if_any(film));
}

std::string crowd(int number) { return fmt::format("crowd/{:02x}/", number); }
std::string crowd_present(int number) { return crowd(number) + "present"; }

std::uint64_t id_in(std::string_view key) {
  key.remove_prefix(key.rfind('/') + 1);
  std::uint64_t id = 0;
  std::from_chars(key.data(), key.data() + key.size(), id, 16);
  return id;
}

SubscriberId subscriber_in(std::string_view key) {
  return SubscriberId{id_in(key.substr(0, key.rfind('/')))};
}

}  // namespace kvod::store::keys
