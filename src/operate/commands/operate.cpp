#include <fmt/ranges.h>

#include <algorithm>

#include "base/core/error.h"
#include "operate/cluster/admin_client.h"
#include "operate/cluster/credentials.h"
#include "operate/cluster/readdress.h"
#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"
#include "operate/commands/subscriber_options.h"
#include "operate/upkeep/doctor.h"
#include "operate/upkeep/drain.h"
#include "operate/upkeep/survey.h"
#include "service/store/member/replace.h"
#include "service/store/moves/rebalance.h"
#include "service/store/subscribers/whole_groups.h"

namespace kvod::upkeep {
NLOHMANN_JSON_SERIALIZE_ENUM(Verdict, {{Verdict::kOk, "ok"},
                                       {Verdict::kWarning, "warning"},
                                       {Verdict::kFailure, "failure"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Finding, check, subject, verdict, detail)
}  // namespace kvod::upkeep

namespace kvod::commands {
namespace {

using upkeep::Json;

// A subcommand with --cluster and --json.
struct Command {
  Command(CLI::App& parent, const std::string& name, const std::string& summary)
      : app(parent.add_subcommand(name, summary)), load_cluster(add_cluster_option(*app)) {
    app->add_flag("--json")->description("Print JSON");
  }

  bool wants_json() const { return app->count("--json") > 0; }
  void conclude(const Json& json, const std::string& text, bool good = true) const {
    fmt::print("{}", wants_json() ? json.dump(2) + '\n' : text);
    if (!good) throw CLI::RuntimeError(1);
  }

  CLI::App* app;
  std::function<cluster::Cluster()> load_cluster;
};

void add_status(CLI::App& app) {
  const Command command(app, "status",
                        "Show every node's health and load; exit 1 if one is unwell");
  command.app->callback([=] {
    const Json survey = upkeep::survey_with_titles(command.load_cluster());
    command.conclude(survey, upkeep::survey_text(survey), survey["healthy"]);
  });
}

void add_sessions(CLI::App& app) {
  const Command command(app, "sessions", "Show what a subscriber is getting, and why");
  const auto subscriber = std::make_shared<std::optional<std::uint64_t>>();
  const auto title = std::make_shared<std::string>();
  CLI::App& which = *command.app->add_option_group("Which sessions")->require_option(1);
  which.add_option("subscriber", *subscriber, "A subscriber's number")
      ->transform(subscriber_number(/*or_a_crowds=*/true));
  which.add_option("--title", *title, "Every session of this title");
  command.app->callback([=] {
    const cluster::Cluster cluster = command.load_cluster();
    const Json found = *subscriber
                           ? upkeep::sessions_of_subscriber(cluster, SubscriberId{**subscriber})
                           : upkeep::sessions_of_title(cluster, *title);
    command.conclude(found, upkeep::sessions_text(found), found["unanswered"].empty());
  });
}

// What one argument of `kvod drain` names.
struct Drainee {
  enum class Kind : std::uint8_t { kNode, kSite, kHub };

  static Drainee parse(const cluster::Cluster& cluster, std::string_view text) {
    const std::string name(text.substr(text.find(':') + 1));
    if (text.starts_with("site:")) {
      return {Kind::kSite, upkeep::streaming_nodes_of_site(cluster, name)};
    }
    if (text.starts_with("hub:")) {
      return {Kind::kHub, upkeep::nodes_of_hub(cluster, name)};
    }
    return {Kind::kNode, {cluster.node(cluster::NodeName::parse(text))}};
  }

  // An outcome for each node.
  Json drain(const cluster::Cluster& cluster, const std::optional<std::string>& into,
             const upkeep::DrainOptions& options) const {
    const cluster::Node& first = nodes.front();
    if (kind == Kind::kSite) return upkeep::drain_site(cluster, first.site, options);
    if (kind == Kind::kHub) return upkeep::drain_hub(cluster, first.hub, into.value(), options);
    return Json::array({upkeep::drain(cluster, first.name, options)});
  }

  Kind kind = Kind::kNode;
  std::vector<cluster::Node> nodes;
};

void add_drain(CLI::App& app) {
  const Command command(app, "drain", "Move a node's work to its peers, unnoticed by viewers");
  const auto names = std::make_shared<std::vector<std::string>>();
  const auto options = std::make_shared<upkeep::DrainOptions>();
  CLI::Option* restart = command.app->add_flag(
      "--restart", options->restart, "Then stop each, and wait for its supervisor to restart it");
  CLI::Option* remove =
      command.app->add_flag("--remove")
          ->description("First have other servers copy its films, so that it can go for good")
          ->excludes(restart);
  CLI::Option* undo = command.app->add_flag("--undo")
                          ->description("Have it take work again")
                          ->excludes(restart, remove);
  const auto into = std::make_shared<std::optional<std::string>>();
  command.app->add_option("--into", *into, "The hub that takes the viewers of hub:NAME")
      ->excludes(restart, remove, undo);
  command.app->add_flag("--force", options->force,
                        "Even if a peer is unhealthy, there is none, or a film has no other copy");
  command.app->add_option("--timeout-s", options->patience, "For each step")
      ->capture_default_str()
      ->check(CLI::Range(0.0, 1e6));
  CLI::App& which = *command.app->add_option_group("Which nodes")->require_option(1);
  which.add_option("node", *names,
                   "Such as server:0, gateway:1, site:north or hub:east; one after another");
  which.add_flag("--all")
      ->description("Every node of every role: a rolling restart")
      ->needs(restart);
  command.app->callback([=] {
    const cluster::Cluster cluster = command.load_cluster();
    std::vector<Drainee> drainees;
    for (const std::string& name : *names) drainees.push_back(Drainee::parse(cluster, name));
    if (names->empty()) {
      for (const cluster::Node& node : upkeep::order_of_restarts(cluster)) {
        drainees.push_back({.nodes = {node}});
      }
    }
    for (const Drainee& each : drainees) {
      const bool is_hub = each.kind == Drainee::Kind::kHub;
      if (*remove && each.kind != Drainee::Kind::kNode) {
        throw UsageError("--remove is for single servers");
      }
      if (!*undo && is_hub != into->has_value()) {
        throw UsageError("hub:NAME and --into go together: its viewers move to that other hub");
      }
    }
    const auto say = [&](const std::string& line) {
      if (!command.wants_json()) fmt::print("{}\n", line);
      std::fflush(stdout);
    };
    Json done = Json::array();
    Json passed_over = Json::array();
    for (const Drainee& each : drainees) {
      if (*undo) {
        for (const cluster::Node& node : each.nodes) {
          done.push_back(upkeep::undrain(cluster, node.name, options->patience));
          say(node.name.to_string() + " takes work again");
        }
      } else if (*remove) {
        const std::string name = each.nodes.front().name.to_string();
        done.push_back(upkeep::remove_server(
            cluster, each.nodes.front().name, *options, [&](std::size_t films) {
              say(fmt::format("{}: {} films are still to be copied", name, films));
            }));
        say(name + " is no longer needed. Stop it, and take its line out of the cluster file");
      } else if (names->empty() && !options->force &&
                 upkeep::strands_players(cluster, each.nodes.front())) {
        const std::string name = each.nodes.front().name.to_string();
        passed_over.push_back(name);
        say(name + " is not restarted: it is the only gateway, so its players would be cut off");
      } else {
        for (const Json& outcome : each.drain(cluster, *into, *options)) {
          done.push_back(outcome);
          say(fmt::format("{} drained in {:.1f} s{}", outcome["node"].get<std::string>(),
                          outcome["drained_s"].get<double>(),
                          options->restart ? ", and is back" : ""));
        }
      }
    }
    command.conclude({{"nodes", done}, {"passed_over", passed_over}}, "");
  });
}

void add_budget(CLI::App& app) {
  const Command command(app, "budget", "Change one running node's budget, until it restarts");
  const auto name = std::make_shared<std::string>();
  const auto streams = std::make_shared<double>();
  command.app->add_option("node", *name, "Such as server:0 or access:1")->required();
  command.app->add_option("streams", *streams, "The most that it may send. Peers take any excess")
      ->required()
      ->check(CLI::Range(cluster::Budgets::kFewestStreams, cluster::Budgets::kMostStreams));
  command.app->callback([=] {
    const cluster::Cluster cluster = command.load_cluster();
    const cluster::Node& node = cluster.node(cluster::NodeName::parse(*name));
    if (node.name.role != cluster::Role::kServer && node.name.role != cluster::Role::kAccess) {
      throw UsageError("only servers and access nodes have a budget, not {}", *name);
    }
    cluster::AdminClient(cluster::load_keys(cluster))
        .post(node, fmt::format("/budget?streams={:f}", *streams));
    command.conclude(
        {{"node", node.name.to_string()}, {"streams", *streams}},
        fmt::format("{} now has a budget of {} streams. To keep it after a restart, set "
                    "`streams` in its entry of the cluster file.\n",
                    node.name.to_string(), *streams));
  });
}

void add_store_replace(CLI::App& store) {
  const Command command(store, "replace", "Move one member of a running store to another address");
  const auto id = std::make_shared<std::uint32_t>();
  const auto text = std::make_shared<std::string>();
  command.app->add_option("id", *id, "The member's number")->required();
  command.app->add_option("address", *text, "Such as 10.0.0.13 or 10.0.0.13:7400")->required();
  command.app->callback([=] {
    const cluster::Cluster cluster = command.load_cluster();
    const cluster::Node& node = cluster.node({cluster::Role::kStore, *id});
    const std::optional<Address> address =
        cluster::parse_address(*text, cluster::facts_of(node.name.role).default_port);
    if (!address) throw UsageError("\"{}\" is not an IPv4 address, such as 10.0.0.13", *text);
    const Address before = store::replace_member(
        cluster::store_config(cluster).of_group(node.group), cluster::place_in_group(cluster, node),
        *address, [&] { cluster::readdress(cluster, node.name, *address); });
    command.conclude(
        {{"node", node.name.to_string()},
         {"from", before.to_string()},
         {"to", address->to_string()}},
        fmt::format("{} is now at {}, in the store and in {}.\n"
                    "Copy that file to every machine, and start `kvod store --id {}` at the new "
                    "address. No other node needs a restart.\n",
                    node.name.to_string(), address->to_string(), cluster.file.string(), *id));
  });
}

void add_store_rebalance(CLI::App& store) {
  const Command command(store, "rebalance", "Deal the subscribers evenly to the store's groups");
  command.app->callback([=] {
    const store::StoreConfig config = cluster::store_config(command.load_cluster());
    store::Client first(config, std::chrono::seconds(10));
    if (first.read(store::keys::kRestoring)) {
      throw Error("a restore has not ended: run `kvod restore` again first");
    }
    store::require_whole_groups(config, first);
    std::size_t moved = 0;
    const store::Deeds deeds = store::rebalance(config, [&](const store::Transfer& transfer) {
      moved += transfer.slices.count();
      fmt::print(stderr, "Moved {} slices from group {} to group {}\n", transfer.slices.count(),
                 transfer.from, transfer.to);
    });
    std::vector<std::size_t> shares;
    for (const auto& [group, deed] : deeds) shares.push_back(deed.held().count());
    command.conclude({{"moved", moved}, {"slices", shares}},
                     fmt::format("{} of {} slices of subscribers have moved. From group 0 on, the "
                                 "groups have {}.\n",
                                 moved, store::keys::kSlices, fmt::join(shares, ", ")));
  });
}

void add_doctor(CLI::App& app) {
  const Command command(app, "doctor", "Check this machine's multicast, MTU, limits and disks");
  command.app->callback([=] {
    const std::vector<upkeep::Finding> findings = upkeep::diagnose(command.load_cluster());
    std::string text;
    for (const upkeep::Finding& finding : findings) {
      text += fmt::format("{:<8}{:<15}{}: {}\n", Json(finding.verdict).get<std::string>(),
                          finding.check, finding.subject, finding.detail);
    }
    const bool fit =
        std::ranges::count(findings, upkeep::Verdict::kFailure, &upkeep::Finding::verdict) == 0;
    command.conclude({{"fit", fit}, {"findings", findings}}, text, fit);
  });
}

struct KeyChange {
  bool rotate = false;
  bool drop_previous = false;
  bool billing = false;
  bool force = false;
};

void require_new_key_everywhere(const cluster::Cluster& cluster, bool silent_are_stopped) {
  const upkeep::KeyCensus census = upkeep::take_key_census(cluster);
  if (!census.behind.empty()) {
    throw Error("the previous key is the only one of {}: first copy {} there, and restart them",
                fmt::join(census.behind, ", "), cluster.keys.string());
  }
  if (!census.silent.empty() && !silent_are_stopped) {
    throw Error(
        "no answer from {}, which may be running with only the previous key. If they are "
        "stopped, add --force",
        fmt::join(census.silent, ", "));
  }
}

// Returns what the operator is to do next.
std::string_view change_key(const cluster::Cluster& cluster, const KeyChange& change) {
  auth::Keys keys = cluster::load_keys(cluster);
  KeyRing& ring = change.billing ? keys.billing : keys.cluster;
  const std::string_view which = change.billing ? "billing" : "cluster";
  if (change.drop_previous && !ring.previous) {
    throw Error("{} has no previous {} key", cluster.keys.string(), which);
  }
  if (change.rotate && ring.previous) {
    throw Error(
        "{} has a previous {} key already, which may still be in use. Finish that change "
        "first: restart every node, and use --drop-previous",
        cluster.keys.string(), which);
  }
  if (change.drop_previous && !change.billing) require_new_key_everywhere(cluster, change.force);
  change.rotate ? auth::rotate(ring) : ring.previous.reset();
  cluster::replace_keys(cluster, keys);
  if (change.drop_previous) return "The old key works until the last of them has restarted.";
  return change.billing ? "Then give billing the new key. The old one works until --drop-previous."
                        : "The old key works until --drop-previous and a second such round.";
}

void add_keys(CLI::App& app) {
  const Command command(app, "keys", "Make a new cluster's keys, or change one");
  const auto change = std::make_shared<KeyChange>();
  CLI::Option* rotate = command.app->add_flag(
      "--rotate", change->rotate, "Draw a new cluster key, and keep the old one as the previous");
  CLI::Option* drop =
      command.app
          ->add_flag("--drop-previous", change->drop_previous, "Forget the previous cluster key")
          ->excludes(rotate);
  command.app->add_flag("--force", change->force, "Take nodes that do not answer to be stopped")
      ->needs(drop);
  command.app->add_flag("--billing", change->billing, "Do either to the billing key instead");
  command.app->callback([=] {
    const cluster::Cluster cluster = command.load_cluster();
    std::string text =
        fmt::format("Wrote {}. Copy it to every node's machine", cluster.keys.string());
    if (change->rotate || change->drop_previous) {
      text += fmt::format(", and restart every node, one at a time.\n{}\n",
                          change_key(cluster, *change));
    } else if (change->billing) {
      throw UsageError("--billing needs --rotate or --drop-previous");
    } else if (cluster::make_keys(cluster)) {
      text += ".\n";
    } else {
      throw Error("{} exists already", cluster.keys.string());
    }
    command.conclude({{"keys", cluster.keys}}, text);
  });
}

}  // namespace

void add_operating(CLI::App& app) {
  add_status(app);
  add_sessions(app);
  add_drain(app);
  add_budget(app);
  add_store_replace(*app.get_subcommand("store"));
  add_store_rebalance(*app.get_subcommand("store"));
  add_doctor(app);
  add_keys(app);
}

}  // namespace kvod::commands
