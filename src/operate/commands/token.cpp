#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/core/error.h"
#include "operate/cluster/credentials.h"
#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"
#include "operate/commands/subscriber_options.h"
#include "operate/office/tokens.h"

namespace kvod::commands {

void add_token(CLI::App& app) {
  struct Arguments : office::TokenOrder {
    std::uint64_t subscriber = 0;
    bool admin = false;
    bool json = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  auto* command = app.add_subcommand("token", "Print a subscriber's token, as billing would");
  auto* subscriber = command->add_option("subscriber", arguments->subscriber, "Their number")
                         ->transform(subscriber_number())
                         ->capture_default_str();
  command->add_option("--hours", arguments->hours, "How long it admits new sessions")
      ->check(CLI::Range(0.0, office::TokenOrder::kMostHours))
      ->capture_default_str();
  command->add_option("--screen", arguments->screen, "Which of the household's screens it is for")
      ->check(CLI::Range(0, UINT8_MAX))
      ->capture_default_str();
  command->add_option("--screens", arguments->screens, "How many of them may play at once")
      ->check(CLI::Range(1, auth::Terms::kMostScreens))
      ->capture_default_str();
  command->add_option("--allow", arguments->labels, "Open only titles with these labels");
  command->add_option("--film", arguments->films,
                      "Open only the films with these ids, and those of --allow");
  command->add_flag("--box", arguments->is_for_a_box,
                    "For a set-top box, which gets protected films in the clear");
  command->add_flag("--admin", arguments->admin, "Print the admin password instead")
      ->excludes(subscriber);
  command->add_flag("--json", arguments->json, "Print JSON");

  command->callback([arguments, subscriber, load = add_cluster_option(*command)] {
    if ((!arguments->labels.empty() || !arguments->films.empty()) && !*subscriber) {
      throw UsageError(
          "--allow and --film take every word after them, so give the subscriber's number first");
    }
    const auth::Keys keys = cluster::load_keys(load());
    const std::string token =
        arguments->admin
            ? auth::admin_password(keys)
            : office::issue_token(keys, SubscriberId{arguments->subscriber}, *arguments)
                  .to_string();
    fmt::print("{}\n", arguments->json ? nlohmann::json{{"token", token}}.dump() : token);
  });
}

}  // namespace kvod::commands
