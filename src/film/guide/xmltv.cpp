#include "film/guide/xmltv.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <unicode/unistr.h>

#define ZLIB_CONST
#include <zlib.h>

#include "base/core/error.h"
#include "base/core/unicode.h"
#include "film/ingest/delivery/xml.h"

namespace kvod::guide {
namespace {

constexpr std::int64_t kHourInMs = 3'600'000;
constexpr std::int64_t kLongestInMs = 20 * kHourInMs;  // which leaves a recording room for padding
constexpr std::size_t kMostTitleBytes = 200;
constexpr std::size_t kMostSummaryBytes = 2000;

void require_room(std::size_t bytes) {
  if (bytes > Guide::kMostBytes) throw Error("it has over {} MiB", Guide::kMostBytes >> 20);
}

// Files that were packed one after another count as one, as they do for gzip.
std::string unpacked(std::string_view packed) {
  constexpr int kWithGzipsHeader = 16 + MAX_WBITS;
  constexpr std::size_t kStep = 1 << 16;
  z_stream stream{.next_in = reinterpret_cast<const Bytef*>(packed.data()),
                  .avail_in = static_cast<uInt>(packed.size())};
  ensure(inflateInit2(&stream, kWithGzipsHeader) == Z_OK, "zlib has memory");
  const absl::Cleanup end = [&] { inflateEnd(&stream); };
  std::string text;
  while (true) {
    text.resize(text.size() + kStep);
    stream.next_out = reinterpret_cast<Bytef*>(&text[text.size() - kStep]);
    stream.avail_out = kStep;
    const int outcome = inflate(&stream, Z_NO_FLUSH);
    text.resize(text.size() - stream.avail_out);
    require_room(text.size());
    if (outcome == Z_OK) continue;
    if (outcome != Z_STREAM_END) throw Error("its gzip is damaged, or cut short");
    if (stream.avail_in == 0) return text;
    inflateReset(&stream);
  }
}

// One line of valid UTF-8.
std::string tidy(std::string_view text, std::size_t most_bytes) {
  std::string line;
  icu::UnicodeString::fromUTF8(shortened(text, 4 * most_bytes)).toUTF8String(line);
  std::ranges::replace_if(line, absl::ascii_iscntrl, ' ');
  absl::RemoveExtraAsciiWhitespace(&line);
  return shortened(canonical(line), most_bytes);
}

// Of those in several languages, the first that says anything.
std::string first_text(const pugi::xml_node& parent, const char* name, std::size_t most_bytes) {
  for (const pugi::xml_node& node : parent.children(name)) {
    if (std::string text = tidy(node.text().get(), most_bytes); !text.empty()) return text;
  }
  return "";
}

// Names such as IST and CST mean different zones in different lands, so few are taken.
std::string offset_of(std::string_view zone) {
  static const std::map<std::string_view, const char*> kOffsets{
      {"", "+0000"},    {"Z", "+0000"},    {"UT", "+0000"},   {"UTC", "+0000"}, {"GMT", "+0000"},
      {"BST", "+0100"}, {"WET", "+0000"},  {"WEST", "+0100"}, {"CET", "+0100"}, {"CEST", "+0200"},
      {"EET", "+0200"}, {"EEST", "+0300"}, {"EST", "-0500"},  {"EDT", "-0400"}, {"MST", "-0700"},
      {"MDT", "-0600"}, {"PST", "-0800"},  {"PDT", "-0700"}};
  const auto named = kOffsets.find(zone);
  return named != kOffsets.end() ? named->second : std::string(zone);
}

// YYYYMMDDhhmmss or some first part of it, and then perhaps a zone. With none it is in UTC.
std::int64_t ms_of_time(const char* written) {
  constexpr std::size_t kDigits = 14;
  const std::string text = tidy(written, 40);
  const std::size_t digits = std::min(text.find_first_not_of("0123456789"), text.size());
  std::string full(text.substr(0, digits));
  full.resize(kDigits, '0');
  const std::string spelt =
      fmt::format("{}-{}-{} {}:{}:{} {}", full.substr(0, 4), full.substr(4, 2), full.substr(6, 2),
                  full.substr(8, 2), full.substr(10, 2), full.substr(12),
                  offset_of(tidy(text.substr(digits), 40)));
  absl::Time time;
  if (digits < 8 || digits > kDigits || digits % 2 != 0 ||
      !absl::ParseTime("%E4Y-%m-%d %H:%M:%S %Ez", spelt, &time, nullptr) ||
      time < absl::FromCivil(absl::CivilYear(2000), absl::UTCTimeZone()) ||
      time >= absl::FromCivil(absl::CivilYear(2099), absl::UTCTimeZone())) {
    throw Error("'{}' is no time such as 20270131200000 +0100", text);
  }
  return absl::ToUnixMillis(time);
}

// "1 . 11/24 . 0/2" is the second season's twelfth episode. Any part may be empty.
void read_xmltv_ns(const char* text, Listing& listing) {
  const std::vector<std::string> parts = absl::StrSplit(text, '.');
  const auto number = [&](std::size_t part) -> std::uint32_t {
    std::uint32_t from_zero = 0;
    const bool is_given =
        part < parts.size() &&
        absl::SimpleAtoi(parts[part].substr(0, parts[part].find('/')), &from_zero);
    return is_given ? from_zero + 1 : 0;
  };
  listing.set_season(number(0));
  listing.set_episode(number(1));
}

// As in "S02E12", "2x12", "Season 2, Episode 12", "Ep. 12/24" and "12".
void read_onscreen(std::string_view text, Listing& listing) {
  const std::string line = absl::AsciiStrToLower(tidy(text, 60));
  std::vector<std::pair<char, std::uint32_t>> numbers;  // each after the first letter of its word
  char word = 0;
  for (std::size_t at = 0; at < line.size();) {
    const std::size_t end = std::min(line.find_first_not_of("0123456789", at), line.size());
    if (std::uint32_t number = 0; absl::SimpleAtoi(line.substr(at, end - at), &number)) {
      numbers.emplace_back(std::exchange(word, 0), number);
    } else if (word == 0 && (absl::ascii_isalpha(line[at]) || line[at] == '/')) {
      word = line[at];
    }
    at = std::max(end, at + 1);
  }
  for (std::size_t i = 0; i < numbers.size(); ++i) {
    const auto [letter, number] = numbers[i];
    const bool is_before_an_x = i + 1 < numbers.size() && numbers[i + 1].first == 'x';
    if (letter == 's' || is_before_an_x) {
      listing.set_season(number);
    } else if (listing.episode() == 0 && (letter == 'e' || letter == 'x' || i == 0)) {
      listing.set_episode(number);
    }
  }
}

void read_numbers(const pugi::xml_node& programme, Listing& listing) {
  read_xmltv_ns(programme.find_child_by_attribute("episode-num", "system", "xmltv_ns").text().get(),
                listing);
  for (const pugi::xml_node& node : programme.children("episode-num")) {
    const std::string_view system = node.attribute("system").as_string("onscreen");
    if (listing.episode() == 0 &&
        (system == "onscreen" || system == "SxxExx" || system == "common")) {
      read_onscreen(node.text().get(), listing);
    }
  }
}

// Its end is 0 if it has none.
Listing read_programme(const pugi::xml_node& programme) {
  Listing listing;
  listing.set_starts_ms(ms_of_time(programme.attribute("start").value()));
  if (const char* stop = programme.attribute("stop").value(); *stop != 0) {
    listing.set_ends_ms(ms_of_time(stop));
    if (listing.ends_ms() <= listing.starts_ms()) throw Error("it does not end after its start");
    if (listing.ends_ms() > listing.starts_ms() + kLongestInMs) {
      throw Error("it lasts over {} hours", kLongestInMs / kHourInMs);
    }
  }
  listing.set_title(first_text(programme, "title", kMostTitleBytes));
  if (listing.title().empty()) throw Error("it has no title");
  listing.set_subtitle(first_text(programme, "sub-title", kMostTitleBytes));
  listing.set_summary(first_text(programme, "desc", kMostSummaryBytes));
  listing.set_rating(first_text(programme.child("rating"), "value", kMostTitleBytes));
  read_numbers(programme, listing);
  return listing;
}

// A programme with no end lasts until the next begins, or else for an hour.
void settle_ends(std::vector<Listing>& listings) {
  for (Listing& listing : listings) {
    if (listing.ends_ms() != 0) continue;
    const auto next =
        std::ranges::upper_bound(listings, listing.starts_ms(), {}, &Listing::starts_ms);
    const bool has_a_next =
        next != listings.end() && next->starts_ms() <= listing.starts_ms() + kLongestInMs;
    listing.set_ends_ms(has_a_next ? next->starts_ms() : listing.starts_ms() + kHourInMs);
  }
}

// Merged guides list a programme twice. Two may overlap, but each takes a recorder's cores, so a
// third is left out.
void thin_out(const std::string& id, std::vector<Listing>& listings,
              std::vector<std::string>& faults) {
  constexpr std::size_t kMostAtOnce = 2;
  std::vector<Listing> kept;
  std::vector<std::size_t> on_the_air;
  for (Listing& listing : listings) {
    std::erase_if(on_the_air,
                  [&](std::size_t i) { return kept[i].ends_ms() <= listing.starts_ms(); });
    const auto is_the_same = [&](std::size_t i) {
      return kept[i].starts_ms() == listing.starts_ms() && kept[i].title() == listing.title();
    };
    if (std::ranges::any_of(on_the_air, is_the_same)) continue;
    if (on_the_air.size() == kMostAtOnce) {
      faults.push_back(fmt::format(
          "\"{}\" on {} at {} is left out: two others are on the air then", listing.title(), id,
          absl::FormatTime("%Y%m%d%H%M%S %z", absl::FromUnixMillis(listing.starts_ms()),
                           absl::UTCTimeZone())));
      continue;
    }
    on_the_air.push_back(kept.size());
    kept.push_back(std::move(listing));
  }
  listings = std::move(kept);
}

}  // namespace

std::string shortened(std::string_view text, std::size_t most_bytes) {
  const auto goes_on = [](char byte) { return (byte & 0xC0) == 0x80; };
  std::size_t end = std::min(text.size(), most_bytes);
  while (end > 0 && end < text.size() && goes_on(text[end])) --end;
  std::string kept(text.substr(0, end));
  absl::StripTrailingAsciiWhitespace(&kept);
  return kept;
}

Guide read_xmltv(std::string_view file, const std::set<std::string>& guide_ids) try {
  require_room(file.size());
  const std::string plain = file.starts_with("\x1F\x8B") ? unpacked(file) : std::string(file);
  pugi::xml_document document;
  // Half a guide would call off the programmes of the other half.
  if (const pugi::xml_parse_result parsed = ingest::load_xml(document, plain); !parsed) {
    throw Error("it is not sound XML: {} at byte {}", parsed.description(), parsed.offset);
  }
  if (!document.child("tv")) throw Error("it is not XMLTV, since it has no <tv>");
  Guide guide;
  for (const pugi::xml_node& programme : document.child("tv").children("programme")) {
    const std::string id = tidy(programme.attribute("channel").value(), kMostTitleBytes);
    if (!guide_ids.contains(id)) continue;
    try {
      Listing listing = read_programme(programme);
      guide.channels[id].push_back(std::move(listing));
    } catch (const Error& error) {
      guide.faults.push_back(fmt::format(
          "\"{}\" on {} at {} is left out: {}", first_text(programme, "title", kMostTitleBytes), id,
          tidy(programme.attribute("start").value(), 40), error.what()));
    }
  }
  for (auto& [id, listings] : guide.channels) {
    std::ranges::stable_sort(listings, {}, &Listing::starts_ms);
    settle_ends(listings);
    thin_out(id, listings, guide.faults);
  }
  return guide;
} catch (const Error& error) {
  throw UsageError("cannot read the guide: {}", error.what());
}

}  // namespace kvod::guide
