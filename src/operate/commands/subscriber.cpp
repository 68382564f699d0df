#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/core/timecode.h"
#include "film/media/asset_folder.h"
#include "operate/cluster/credentials.h"
#include "operate/cluster/generated.h"
#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"
#include "operate/commands/subscriber_options.h"
#include "operate/upkeep/reach.h"
#include "service/store/catalog/catalog.h"
#include "service/store/subscribers/subscribers.h"

namespace kvod::commands {
namespace {

using OrderedJson = nlohmann::ordered_json;
using Account = store::Subscribers::Account;

OrderedJson date_if_known(store::Date date) {
  if (date == store::Date{}) return {};
  return iso_date(std::chrono::floor<std::chrono::seconds>(date));
}

Place place_in(const Title* title, const store::SavedPlace& saved) {
  return title != nullptr ? saved.in(*title) : saved.place;
}

OrderedJson describe_screens(const store::Places& places, const Title* title) {
  constexpr std::array kEvidence{"shown", "reported", "fetched"};
  OrderedJson screens = OrderedJson::array();
  for (const store::SavedPlace* saved : places.choices()) {
    screens.push_back({{"screen", saved->screen},
                       {"frame", place_in(title, *saved).frame},
                       {"finished", saved->place.finished},
                       {"evidence", kEvidence.at(static_cast<std::size_t>(saved->place.evidence))},
                       {"unattended", saved->unattended},
                       {"reached_at", date_if_known(saved->reached)}});
  }
  return screens;
}

// Those that a shorter master has no frame for stay stored, for a rollback.
std::vector<FrameIndex> bookmarks_within(const Title& title, const store::ViewingRecord& record) {
  std::vector<FrameIndex> bookmarks = store::bookmarks_in(title, record.bookmarks);
  std::erase_if(bookmarks, [&](FrameIndex frame) { return frame >= title.timeline.extent.end; });
  return bookmarks;
}

// A title that has been purged is known only by its id.
OrderedJson describe_viewing(TitleId id, const store::ViewingRecord& record, const Title* title) {
  const store::SavedPlace* saved = record.places.summary();
  std::optional<FrameIndex> frame;
  if (saved != nullptr) frame = place_in(title, *saved).resume_frame();
  return {{"title", title != nullptr ? title->name : media::to_hex(id)},
          {"frame", frame ? OrderedJson(*frame) : OrderedJson()},
          {"position_s", frame && title != nullptr ? OrderedJson(title->timeline.time_of(*frame))
                                                   : OrderedJson()},
          {"saved_at", frame ? date_if_known(saved->saved) : OrderedJson()},
          {"bookmarks", title != nullptr ? bookmarks_within(*title, record) : record.bookmarks},
          {"screens", describe_screens(record.places, title)}};
}

OrderedJson describe_account(const cluster::Cluster& cluster, const Account& account) {
  Directory directory = store::Catalog(cluster::store_config(cluster)).read();
  const media::GeneratedCatalog generated(cluster::generated_spec(cluster));
  for (const Title& title : generated.titles()) directory.put(title);

  std::vector<OrderedJson> positions;
  for (const auto& [id, record] : account.viewings) {
    if (record.places.empty() && record.bookmarks.empty()) continue;
    positions.push_back(describe_viewing(id, record, directory.find_by_viewings(id)));
  }
  std::ranges::stable_sort(positions, std::greater(),
                           [](const OrderedJson& position) { return position["saved_at"]; });
  OrderedJson playing = OrderedJson::array();
  for (const store::Household::Seat& seat : account.playing) {
    playing.push_back({{"screen", seat.screen}, {"began", iso_date(seat.session.began)}});
  }
  const std::optional<store::Date> since = account.blocked_since;
  return {{"blocked", since.has_value()},
          {"blocked_since", since ? OrderedJson(iso_date(*since)) : OrderedJson()},
          {"playing", playing},
          {"positions", positions}};
}

std::string account_text(const OrderedJson& account) {
  const auto or_dash = [](const OrderedJson& text) {
    return text.is_null() ? "-" : text.get<std::string>();
  };
  std::string text = account["blocked"] ? "is blocked, since " + or_dash(account["blocked_since"])
                                        : "is not blocked";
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
  const OrderedJson account = describe_account(cluster, store.read(subscriber));
  return {account, account_text(account)};
}

Outcome block(const cluster::Cluster& cluster, store::Subscribers& store, SubscriberId subscriber) {
  store.block(subscriber);
  const auto [unreached, holds] = upkeep::await_block(cluster, subscriber);
  const std::string names = fmt::to_string(fmt::join(unreached, ", "));
  if (!holds) {
    throw Error(
        "the block is stored, but has not reached {}, where the subscriber can watch until the "
        "store is in reach again",
        names);
  }
  return {{{"blocked", true}, {"unreached", unreached}},
          unreached.empty()
              ? "is blocked"
              : fmt::format("is blocked, at {} only by way of the hub's other nodes", names)};
}

Outcome unblock(const cluster::Cluster& /*cluster*/, store::Subscribers& store,
                SubscriberId subscriber) {
  store.unblock(subscriber);
  return {{{"blocked", false}}, "is not blocked"};
}

Outcome forget(const cluster::Cluster& /*cluster*/, store::Subscribers& store,
               SubscriberId subscriber) {
  const auto [viewings, records] = store.forget(subscriber);
  const bool blocked = store.read(subscriber).blocked_since.has_value();
  return {{{"positions_erased", viewings}, {"records_erased", records}, {"blocked", blocked}},
          fmt::format("is forgotten (positions: {}, records: {}){}", viewings, records,
                      blocked ? ", and stays blocked" : "")};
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
