#include "film/ingest/delivery/metadata.h"

#include <absl/strings/strip.h>
#include <absl/time/time.h>

#include <sstream>

#include "base/config/table.h"
#include "base/core/error.h"

namespace kvod::ingest {
namespace {

// Abseil's own LocalTimeZone takes whatever it cannot load for UTC.
absl::TimeZone local_zone() {
  const char* name = std::getenv("TZ");  // NOLINT(concurrency-mt-unsafe): nothing sets it
  absl::TimeZone zone = absl::LocalTimeZone();
  if (name == nullptr || *name == '\0' || absl::LoadTimeZone(absl::StripPrefix(name, ":"), &zone)) {
    return zone;
  }
  throw Error(
      "it has a time with no zone, and TZ is '{}', which names none: give one such as "
      "America/Chicago",
      name);
}

// A date with no time of day stands for the midnight `days` after its start.
std::chrono::sys_seconds parse_time(const std::string& text, int days) {
  absl::Time time = absl::InfinitePast();
  const bool has_zone = absl::ParseTime("%E4Y-%m-%d%ET%H:%M:%E*S%Ez", text, &time, nullptr);
  const absl::TimeZone zone = has_zone ? absl::UTCTimeZone() : local_zone();
  for (const char* format :
       {"%E4Y-%m-%d%ET%H:%M:%E*S", "%E4Y-%m-%d %H:%M:%E*S", "%E4Y-%m-%d%ET%H:%M"}) {
    if (absl::Time parsed; absl::ParseTime(format, text, zone, &parsed, nullptr)) time = parsed;
  }
  if (absl::Time day; absl::ParseTime("%E4Y-%m-%d", text, zone, &day, nullptr)) {
    time = absl::FromCivil(absl::ToCivilDay(day, zone) + days, zone);
  }
  if (const auto year = absl::ToCivilYear(time, zone).year(); year < 1 || year > 10'000) {
    throw Error("'{}' is no time such as 2027-01-31 or 2027-01-31T20:00:00", text);
  }
  return std::chrono::sys_seconds(std::chrono::seconds(absl::ToUnixSeconds(time)));
}

// TOML has dates of its own, but people put them in quotes too.
std::string text_of(const toml::node& node) {
  if (const auto text = node.value<std::string>()) return *text;
  std::ostringstream out;
  out << toml::node_view(node);
  return out.str();
}

}  // namespace

void open_no_sooner_than(const std::string& time, Metadata& metadata) {
  const std::chrono::sys_seconds opens = parse_time(time, 0);
  metadata.window.opens = std::max(opens, metadata.window.opens.value_or(opens));
  metadata.window_as_written += " from " + time;
}

void close_no_later_than(const std::string& time, Metadata& metadata) {
  const std::chrono::sys_seconds closes = parse_time(time, 1);
  metadata.window.closes = std::min(closes, metadata.window.closes.value_or(closes));
  metadata.window_as_written += " until " + time;
}

Metadata read_toml_sidecar(const std::filesystem::path& file) {
  const toml::table document = config::parse_file(file);
  // A full disk, or a copy that is under way, leaves one so.
  if (document.empty()) throw Error("it is empty");
  config::Table table(document);
  const auto count = [&](std::string_view key) {
    return static_cast<std::uint32_t>(table.integer(key, 0, 1'000'000, 0));
  };
  Metadata metadata{.name = table.text("title", ""),
                    .about = {.series = table.text("series", ""),
                              .season = count("season"),
                              .episode = count("episode"),
                              .rating = table.text("rating", ""),
                              .summary = table.text("summary", "")},
                    .labels = table.texts("labels")};
  metadata.clears_labels = table.has("labels") && metadata.labels.empty();
  if (table.has("poster")) metadata.poster = file.parent_path() / table.text("poster");
  if (const toml::node* time = table.node("licence_opens")) {
    open_no_sooner_than(text_of(*time), metadata);
  }
  if (const toml::node* time = table.node("licence_closes")) {
    close_no_later_than(text_of(*time), metadata);
  }
  table.finish();
  return metadata;
}

}  // namespace kvod::ingest
