#include "protocol/auth/token.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/core/error.h"
#include "base/core/time.h"
#include "base/core/unicode.h"
#include "operate/cluster/credentials.h"
#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"
#include "operate/commands/subscriber_options.h"

namespace kvod::commands {
namespace {

std::optional<auth::Terms> terms_of(int screen, int screens, const std::vector<std::string>& labels,
                                    const std::vector<std::string>& films, bool is_for_a_box) {
  auth::Terms terms{static_cast<std::uint8_t>(screen), static_cast<std::uint8_t>(screens)};
  if (is_for_a_box) terms.rights.push_back(auth::Terms::kBoxMark);
  if (const std::size_t room = auth::Terms::kMostRights - terms.rights.size();
      labels.size() + films.size() > room) {
    throw UsageError("a token holds at most {} labels and films; give the films a label", room);
  }
  for (const std::string& label : labels) {
    if (label.empty() || label == auth::Terms::kFilm) {
      throw UsageError("--allow needs a label, or film:ID");
    }
    terms.rights.push_back(auth::Terms::right_to(canonical(label)));
  }
  for (const std::string& id : films) {
    if (id.empty()) throw UsageError("--film needs a film's id, which `kvod titles --json` shows");
    terms.rights.push_back(auth::Terms::right_to_film(canonical(id)));
  }
  if (terms == auth::Terms{}) return std::nullopt;
  return terms;
}

}  // namespace

void add_token(CLI::App& app) {
  struct Arguments {
    std::uint64_t subscriber = 0;
    double hours = 24;
    int screen = 0;
    int screens = 1;
    std::vector<std::string> labels;
    std::vector<std::string> films;
    bool box = false;
    bool admin = false;
    bool json = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  auto* command = app.add_subcommand("token", "Print a subscriber's token, as billing would");
  auto* subscriber = command->add_option("subscriber", arguments->subscriber, "Their number")
                         ->transform(subscriber_number())
                         ->capture_default_str();
  command->add_option("--hours", arguments->hours, "How long it admits new sessions")
      ->check(CLI::Range(0.0, 24.0 * 366 * 10))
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
  command->add_flag("--box", arguments->box,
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
    const auto life =
        std::chrono::floor<std::chrono::seconds>(to_duration(arguments->hours * 3600));
    const auth::Claim claim{SubscriberId{arguments->subscriber}, auth::wall_now() + life,
                            terms_of(arguments->screen, arguments->screens, arguments->labels,
                                     arguments->films, arguments->box)};
    const std::string token =
        arguments->admin ? auth::admin_password(keys) : auth::Token::issue(keys, claim).to_string();
    fmt::print("{}\n", arguments->json ? nlohmann::json{{"token", token}}.dump() : token);
  });
}

}  // namespace kvod::commands
