#include "operate/daemon/findings_file.h"

#include <absl/strings/numbers.h>

namespace kvod::daemon {
namespace {

constexpr const char* kLinkStreams = "link_streams";
constexpr const char* kProcessors = "processor_streams";
constexpr Duration kRest = std::chrono::seconds(5);

std::optional<double> number_at(const store::Entries& entries, const char* key) {
  const auto found = entries.find(key);
  double number = 0;
  const bool sound =
      found != entries.end() && absl::SimpleAtod(found->second, &number) && number > 0;
  return sound ? std::optional(number) : std::nullopt;
}

}  // namespace

FindingsFile::FindingsFile(const std::filesystem::path& folder) : file_(folder / "limits", true) {
  const store::Entries entries = file_.read().value_or(store::Entries{});
  if (const auto link = number_at(entries, kLinkStreams)) kept_.link_streams = from_streams(*link);
  if (const auto work = number_at(entries, kProcessors)) kept_.processors = from_streams(*work);
}

void FindingsFile::keep(Time now, const access::Findings& findings) {
  if (now < rests_until_ || findings == kept_) return;
  rests_until_ = now + kRest;
  kept_ = findings;
  store::Entries entries;
  if (findings.link_streams) {
    entries[kLinkStreams] = std::to_string(to_streams(*findings.link_streams));
  }
  if (findings.processors) entries[kProcessors] = std::to_string(to_streams(*findings.processors));
  file_.write_soon(std::move(entries));
}

}  // namespace kvod::daemon
