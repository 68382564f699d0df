#include "client/watch/watch.h"

#include <nlohmann/json.hpp>

#include "base/core/timecode.h"
#include "client/watch/unfinished.h"
#include "operate/cluster/credentials.h"
#include "operate/commands/at_least.h"
#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"
#include "operate/commands/print_json.h"
#include "operate/commands/subscriber_options.h"
#include "operate/office/json.h"

namespace kvod::commands {
namespace {

struct Arguments {
  watch::Options options;
  std::string token;
  std::uint64_t subscriber = 0;
  line::Impairment line;
};

auth::Token token_for(const Arguments& arguments, const cluster::Cluster& cluster) {
  if (arguments.token.empty()) {
    return auth::Token::issue(
        cluster::load_keys(cluster),
        {SubscriberId{arguments.subscriber}, auth::wall_now() + std::chrono::days(1),
         auth::Terms{.rights = {auth::Terms::kBoxMark}}});
  }
  const auto token = auth::Token::parse(arguments.token);
  if (!token) throw UsageError("--token is malformed; `kvod token` makes one");
  return *token;
}

void print_unfinished(const box::Unfinished& film, bool json) {
  if (!json) {
    return fmt::print("{} of {}  {}\n", timecode(film.position), timecode(film.length), film.title);
  }
  const nlohmann::ordered_json line{{"title", film.title},
                                    {"frame", film.frame},
                                    {"position_s", film.position},
                                    {"duration_s", film.length},
                                    {"saved_at", office::iso_date(film.saved_at)}};
  print_json(line, kOnOneLine);
}

}  // namespace

void add_watch(CLI::App& app) {
  auto* command =
      app.add_subcommand("watch", "Watch a film on one real box, with a remote control");
  command->footer(
      "On a terminal the keys are the remote. Otherwise standard input takes one command a line:\n"
      "play, pause, scan SPEED, skip SECONDS, jump FRAME, goto TIME, bookmark,\n"
      "unbookmark FRAME, live, audio, token TOKEN, quit.");
  const auto arguments = std::make_shared<Arguments>();
  watch::Options& options = arguments->options;
  CLI::Option* title =
      command->add_option("title", options.title, "The film's name in the catalog");
  const CLI::Option* unfinished =
      command->add_flag("--unfinished")
          ->description("List the films that the household has begun, instead of playing one")
          ->excludes(title);
  command->add_option(
      "--output", options.output,
      "Write MPEG-TS to this file, or - for standard output (default: mpv or ffplay)");
  command->add_option("--start", options.start, "First frame, or live (default: resume)")
      ->check(at_least(0))
      ->transform([](const std::string& text) {
        return text == "live" ? std::to_string(box::kLiveEdge) : text;
      });
  command->add_option("--audio", options.audio_track, "Audio track, from 0")->check(at_least(0));
  command->add_flag("--json", options.json, "Write notices to standard error as JSON lines");
  command->add_option("--token", arguments->token, "The subscriber's token")->envname("KVOD_TOKEN");
  command
      ->add_option("--subscriber", arguments->subscriber,
                   "With no token, make one for this subscriber from the cluster's keys")
      ->transform(subscriber_number())
      ->capture_default_str();
  command->add_option("--node", options.box.home, "Home access node");
  command
      ->add_option("--line-kbps", options.box.line_kbps,
                   "What this box's line carries (default: 8 times the cluster's bit rate)")
      ->check(CLI::Range(1, 100'000'000));
  command
      ->add_option("--queue-kb", options.box.queue_kb, "What may wait for that line (default: 64)")
      ->check(CLI::Range(6, 1'000'000));
  command->add_option("--loss", arguments->line.loss, "Emulate a line that loses this share")
      ->check(CLI::Range(0.0, 0.9));
  command->add_option("--delay-ms", arguments->line.delay_ms, "Emulate this delay each way")
      ->check(CLI::Range(0.0, 1000.0));

  command->callback([=, load = add_cluster_option(*command)] {
    if (!*title && !*unfinished) throw CLI::RequiredError("title");
    const cluster::Cluster cluster = load();
    arguments->options.box.token = token_for(*arguments, cluster);
    if (arguments->line != line::Impairment{}) arguments->options.box.line = arguments->line;
    if (!*unfinished) return watch::watch(cluster, arguments->options);
    for (const box::Unfinished& film : watch::list_unfinished(cluster, arguments->options.box)) {
      print_unfinished(film, arguments->options.json);
    }
  });
}

}  // namespace kvod::commands
