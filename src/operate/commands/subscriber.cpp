#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/core/timecode.h"
#include "operate/cluster/credentials.h"
#include "operate/cluster/generated.h"
#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"
#include "operate/commands/subscriber_options.h"
#include "operate/office/accounts.h"
#include "service/store/catalog/catalog.h"
#include "service/store/subscribers/subscribers.h"

namespace kvod::commands {
namespace {

using OrderedJson = nlohmann::ordered_json;

std::string account_text(const OrderedJson& account) {
  const auto or_dash = [](const OrderedJson& text) {
    return text.is_null() ? "-" : text.get<std::string>();
  };
  std::string text = account["blocked"] ? "is blocked, since " + or_dash(account["blocked_since"])
                                        : "is not blocked";
  for (const OrderedJson& refund : account["revoked"]) {
    text += fmt::format("\nThe film {} is closed to them, since {}", or_dash(refund["film_id"]),
                        or_dash(refund["revoked_at"]));
  }
  for (const OrderedJson& seat : account["playing"]) {
    text +=
        fmt::format("\nScreen {} is on, since {}", seat["screen"].dump(), or_dash(seat["began"]));
  }
  if (account["positions"].empty()) return text + "\nNo position is stored";
  constexpr std::string_view kRow = "\n{:24}  {:>8}  {:>9}  {}";
  text += fmt::format(kRow, "SAVED", "POSITION", "BOOKMARKS", "TITLE");
  for (const OrderedJson& place : account["positions"]) {
    text += fmt::format(kRow, or_dash(place["saved_at"]),
                        place["position_s"].is_null() ? "-" : timecode(place["position_s"]),
                        place["bookmarks"].size(), or_dash(place["title"]));
  }
  return text;
}

// What an action has to say, as JSON and as words.
struct Outcome {
  OrderedJson json;
  std::string text;
};
using Action = Outcome (*)(const cluster::Cluster&, store::Subscribers&, SubscriberId);

Outcome show(const cluster::Cluster& cluster, store::Subscribers& store, SubscriberId subscriber) {
  const store::Subscribers::Account stored = store.read(subscriber);
  Directory directory = store::Catalog(cluster::store_config(cluster)).read();
  const media::GeneratedCatalog generated(cluster::generated_spec(cluster));
  for (const Title& title : generated.titles()) directory.put(title);
  const OrderedJson account = office::describe_account(stored, directory);
  return {account, account_text(account)};
}

Outcome block(const cluster::Cluster& cluster, store::Subscribers& store, SubscriberId subscriber) {
  const OrderedJson done = office::block(cluster, store, subscriber);
  const std::vector<std::string> unreached = done["unreached"];
  if (unreached.empty()) return {done, "is blocked"};
  return {done, fmt::format("is blocked, at {} only by way of the hub's other nodes",
                            fmt::join(unreached, ", "))};
}

Outcome unblock(const cluster::Cluster& /*cluster*/, store::Subscribers& store,
                SubscriberId subscriber) {
  return {office::unblock(store, subscriber), "is not blocked"};
}

Outcome forget(const cluster::Cluster& /*cluster*/, store::Subscribers& store,
               SubscriberId subscriber) {
  const OrderedJson done = office::forget(store, subscriber);
  return {done, fmt::format("is forgotten (positions: {}, records: {}){}",
                            done["positions_erased"].dump(), done["records_erased"].dump(),
                            done["blocked"] ? ", and stays blocked" : "")};
}

}  // namespace

void add_subscriber(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("subscriber", "Show, block or forget a subscriber");
  const auto load_cluster = add_cluster_option(command);
  const CLI::Option* json = command.add_flag("--json")->description("Print JSON");
  command.require_subcommand(1)->fallthrough();
  const auto add = [&](const char* name, const char* description, Action action) {
    CLI::App& verb = *command.add_subcommand(name, description);
    const auto number = std::make_shared<std::uint64_t>();
    verb.add_option("subscriber", *number, "Their number")
        ->required()
        ->transform(subscriber_number());
    verb.callback([=] {
      const cluster::Cluster cluster = load_cluster();
      store::Subscribers store(cluster::store_config(cluster));
      const Outcome outcome = action(cluster, store, SubscriberId{*number});
      if (!*json) return fmt::print("Subscriber {} {}\n", *number, outcome.text);
      OrderedJson all{{"subscriber", *number}};
      all.update(outcome.json);
      fmt::print("{}\n", all.dump(2, ' ', false, OrderedJson::error_handler_t::replace));
    });
  };
  add("show", "List their positions, and the screens that are on", show);
  add("block", "End their sessions, and refuse more", block);
  add("unblock", "Let them watch again", unblock);
  add("forget", "Erase their positions, bookmarks and records", forget);
}

}  // namespace kvod::commands
