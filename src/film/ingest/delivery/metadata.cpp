#include "film/ingest/delivery/metadata.h"

#include <absl/strings/strip.h>
#include <absl/time/time.h>
#include <unicode/timezone.h>

#include <memory>
#include <sstream>

#include "base/config/table.h"
#include "base/core/error.h"

namespace kvod::ingest {
namespace {

absl::TimeZone load_zone(const std::string& name) {
  absl::TimeZone zone;
  if (absl::LoadTimeZone(name, &zone)) return zone;
  throw Error(
      "it has a time with no zone, and '{}' names none: set time_zone in the cluster file to one "
      "such as America/Chicago",
      name);
}

// TOML has dates of its own, but people put them in quotes too.
std::string text_of(const toml::node& node) {
  if (const auto text = node.value<std::string>()) return *text;
  std::ostringstream out;
  out << toml::node_view(node);
  return out.str();
}

}  // namespace

std::chrono::sys_seconds parse_time(const std::string& text, int days, const std::string& local) {
  absl::Time time = absl::InfinitePast();
  const bool has_zone = absl::ParseTime("%E4Y-%m-%d%ET%H:%M:%E*S%Ez", text, &time, nullptr) ||
                        absl::ParseTime("%E4Y-%m-%d%ET%H:%M%Ez", text, &time, nullptr);
  const absl::TimeZone zone = has_zone ? absl::UTCTimeZone() : load_zone(local);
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

void WrittenWindow::add(Bound bound) {
  parse_time(bound.second, 0, "UTC");
  bounds_.push_back(std::move(bound));
}

LicenceWindow WrittenWindow::in(const std::string& zone) const {
  LicenceWindow window;
  for (const auto& [edge, text] : bounds_) {
    const std::chrono::sys_seconds time = parse_time(text, edge == Edge::kOpens ? 0 : 1, zone);
    if (edge == Edge::kOpens) {
      window.opens = std::max(time, window.opens.value_or(time));
    } else {
      window.closes = std::min(time, window.closes.value_or(time));
    }
  }
  return window;
}

std::string WrittenWindow::text() const {
  std::string all;
  for (const auto& [edge, time] : bounds_) {
    all += (edge == Edge::kOpens ? " from " : " until ") + time;
  }
  return all;
}

// ICU takes the system's zone in place of a TZ that it cannot read, which would hide the mistake.
std::string machines_zone() {
  const char* variable = std::getenv("TZ");  // NOLINT(concurrency-mt-unsafe): nothing sets it
  const std::string name(absl::StripPrefix(variable == nullptr ? "/etc/localtime" : variable, ":"));
  if (name == "/etc/localtime") {
    const std::unique_ptr<icu::TimeZone> zone(icu::TimeZone::detectHostTimeZone());
    icu::UnicodeString id;
    std::string text;
    return zone->getID(id).toUTF8String(text);
  }
  return name.empty() ? "UTC" : name;
}

bool is_zone(const std::string& name) {
  absl::TimeZone zone;
  return absl::LoadTimeZone(name, &zone);
}

Metadata read_toml_sidecar(const std::filesystem::path& file) {
  const toml::table document = config::parse_file(file);
  // A full disk, or a copy that is under way, leaves one so.
  if (document.empty()) throw Error("it is empty");
  config::Table table(document);
  const auto count = [&](std::string_view key) {
    return static_cast<std::uint32_t>(table.integer(key, 0, 1'000'000, 0));
  };
  Metadata metadata{.id = table.text("id", ""),
                    .name = table.text("title", ""),
                    .about = {.series = table.text("series", ""),
                              .season = count("season"),
                              .episode = count("episode"),
                              .rating = table.text("rating", ""),
                              .summary = table.text("summary", "")},
                    .year = count("year"),
                    .labels = table.texts("labels")};
  if (table.has("id") && metadata.id.empty()) table.reject("id", "is empty");
  metadata.clears_labels = table.has("labels") && metadata.labels.empty();
  if (table.has("poster")) metadata.poster = file.parent_path() / table.text("poster");
  if (const toml::node* time = table.node("licence_opens")) {
    metadata.window.open_no_sooner_than(text_of(*time));
  }
  if (const toml::node* time = table.node("licence_closes")) {
    metadata.window.close_no_later_than(text_of(*time));
  }
  table.finish();
  return metadata;
}

}  // namespace kvod::ingest
