#include "operate/office/records.h"

#include <absl/strings/numbers.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include "base/core/error.h"
#include "operate/cluster/credentials.h"
#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"
#include "operate/commands/subscriber_options.h"
#include "service/store/subscribers/subscribers.h"

namespace kvod::commands {
namespace {

store::Date parse_since(const std::string& text) {
  constexpr double kYear10000 = 2.5e11;
  absl::Time time = absl::InfiniteFuture();
  if (double seconds = 0; absl::SimpleAtod(text, &seconds)) {
    time = absl::UnixEpoch() + absl::Seconds(seconds);
  }
  for (const char* format :
       {"%Y-%m-%d%ET%H:%M:%E*S%Ez", "%Y-%m-%d%ET%H:%M:%E*S", "%Y-%m-%d%ET%H:%M%Ez",
        "%Y-%m-%d%ET%H:%M", "%Y-%m-%d %H:%M:%E*S", "%Y-%m-%d"}) {
    if (absl::Time parsed; absl::ParseTime(format, text, &parsed, nullptr)) time = parsed;
  }
  if (time < absl::UnixEpoch() || time > absl::UnixEpoch() + absl::Seconds(kYear10000)) {
    throw UsageError(
        "--since takes a time such as 2027-01-31 or 2027-01-31T20:00:00Z, or seconds since 1970, "
        "not '{}'",
        text);
  }
  return store::Date(std::chrono::milliseconds(absl::ToUnixMillis(time)));
}

void print_record(const store::SessionReport& record) {
  fmt::memory_buffer line;
  office::write_record(record, line);
  fmt::print("{}\n", std::string_view(line.data(), line.size()));
}

}  // namespace

void add_records(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("records", "Print a JSON line for each finished session");
  const auto subscriber = std::make_shared<std::optional<std::uint64_t>>();
  const auto since = std::make_shared<std::optional<std::string>>();
  command.add_option("--subscriber", *subscriber, "Only this subscriber's")
      ->transform(subscriber_number());
  command.add_option("--since", *since, "Only those that ended then or later; UTC unless it says");
  command.add_flag("--json")->description("Changes nothing: the lines are JSON");
  command.callback([=, load_cluster = add_cluster_option(command)] {
    store::Subscribers::Filter filter;
    if (*subscriber) filter.subscriber = SubscriberId{**subscriber};
    if (*since) filter.ended_since = parse_since(**since);
    store::Subscribers(cluster::store_config(load_cluster())).visit_records(filter, print_record);
  });
}

}  // namespace kvod::commands
