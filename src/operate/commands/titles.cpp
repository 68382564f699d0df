#include "operate/office/titles.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/core/timecode.h"
#include "film/ingest/batch.h"
#include "film/ingest/copies.h"
#include "film/ingest/delivery/delivery.h"
#include "operate/cluster/credentials.h"
#include "operate/commands/cluster_option.h"
#include "operate/commands/commands.h"
#include "operate/commands/destination.h"
#include "operate/commands/key_options.h"
#include "operate/commands/print_json.h"
#include "operate/upkeep/purge.h"
#include "operate/upkeep/reach.h"
#include "service/store/catalog/catalog.h"
#include "service/store/subscribers/subscribers.h"

namespace kvod::commands {
namespace {

void print_table(const office::Json& titles) {
  constexpr std::string_view kRow = "{:16}  {:>8}  {:7}  {:6}  {:11}  {}\n";
  fmt::print(kRow, "ID", "LENGTH", "STATE", "COPIES", "AUDIO", "NAME");
  for (const office::Json& title : titles) {
    const auto text = [&](const char* field) { return title[field].get<std::string>(); };
    const Seconds missing = title["missing_s"];
    const std::string lack = missing > 0 ? fmt::format(" ({:.2f} s missing)", missing) : "";
    std::string copies = title["copies"].dump();
    if (title["copies_under_way"] != 0) copies += '+' + title["copies_under_way"].dump();
    const std::vector<std::string> audio = title["audio_tracks"];
    fmt::print(kRow, text("id"), timecode(title["duration_s"]), text("state"), copies,
               fmt::to_string(fmt::join(audio, ",")), text("name") + lack);
  }
}

std::vector<Title> list_by_name(const Directory& directory) {
  std::vector<Title> titles;
  for (const auto& [id, title] : directory.titles()) {
    if (!title.is_rendition()) titles.push_back(title);
  }
  std::ranges::sort(titles, {}, [](const Title& title) {
    return std::tuple(std::string_view(title.name), !title.retired, title.retired_at, title.id);
  });
  return titles;
}

Title set_copies(const cluster::Cluster& cluster, const std::string& name, std::size_t copies) {
  std::vector<ServerId> told;
  return ingest::set_copies(connect_to(cluster), name, copies, [&](const auto& servers) {
    if (std::exchange(told, servers) == servers) return;
    fmt::print(stderr, "Waiting for a copy on");
    for (const ServerId server : servers) fmt::print(stderr, " server:{}", raw(server));
    fmt::print(stderr, "\n");
  });
}

Title change(store::Catalog& catalog, const CLI::Option& name, const office::TitleChange& wanted) {
  return catalog.amend(name.as<std::string>(), office::change_of(wanted)).title();
}

Title set_protection(store::Catalog& catalog, const std::string& name,
                     const std::optional<Protection>& protection) {
  return catalog.amend(name, [&](store::Film& film) { ingest::set_protection(film, protection); })
      .title();
}

Title set_metadata(store::Catalog& catalog, const std::string& name,
                   const std::filesystem::path& sidecar, const std::string& zone,
                   const ingest::ProtectionOrder& order) {
  const ingest::GuideEntry guide(ingest::read_sidecar(sidecar), {}, zone);
  std::vector<std::string> notes;
  const auto apply = [&](store::Film& film) {
    notes = ingest::apply_terms(guide, order, ingest::Occasion::kDescription, film);
  };
  Title title = catalog.amend(name, apply, guide.poster()).title();
  for (const std::string& note : notes) fmt::print(stderr, "{}: {}\n", title.name, note);
  return title;
}

// A name stands for its film's last edition. If several films have the name, it takes an id.
Title unretire(const cluster::Cluster& cluster, store::Catalog& catalog,
               const std::string& name_or_id, bool keep_places) {
  const Directory directory = catalog.read();
  const std::vector<const Title*> titles = upkeep::find_retired_by(directory, name_or_id);
  if (titles.empty()) throw Error("no retired title is named '{}'", name_or_id);
  Title title = catalog.unretire(*titles.front(), [&](FilmKey film) {
    return !keep_places &&
           store::Subscribers(cluster::store_config(cluster)).anybody_has_place(film);
  });
  if (title.window == store::Film::kClosedUntilDescribed) {
    fmt::print(
        stderr,
        "Its editions had different rights, so it stays closed until `kvod titles describe`\n");
  }
  return title;
}

const CLI::Option* add_keep_places(CLI::App& command) {
  return command.add_option("--places", "Leave viewers' places at their times, in another length")
      ->check(CLI::IsMember({"keep"}));
}

std::shared_ptr<ingest::Batch::Options> add_answers_to_a_package(CLI::App& command) {
  auto answer = std::make_shared<ingest::Batch::Options>();
  command.add_flag("--clear", answer->clear, "Leave unprotected what asks for protection");
  command.add_flag("--protect", answer->protect, "Give it to apps only encrypted")
      ->excludes("--clear");
  return answer;
}

// Shows the titles that were changed, or else all.
void show_titles(const cluster::Cluster& cluster, store::Catalog& catalog,
                 const std::optional<std::vector<Title>>& changed, bool are_purged, bool as_json) {
  const Directory directory =
      !changed ? catalog.read()
               : office::directory_of(are_purged ? std::vector<Title>() : *changed, catalog);
  const std::vector<Title> listed = changed ? *changed : list_by_name(directory);
  office::Json described = office::describe_titles(cluster, catalog, listed, directory);
  as_json ? print_json({{"titles", std::move(described)}}) : print_table(described);
}

// Returns why the protection cannot be relied on yet, if so.
std::vector<std::string> await_protection(const cluster::Cluster& cluster, TitleId title) {
  const auto [unreached, holds] = upkeep::await_protection(cluster, title);
  const std::string news =
      fmt::format("the protection is stored, but has not reached {}", fmt::join(unreached, ", "));
  if (!holds) {
    return {news + ", which can give the film in the clear until they have read the store"};
  }
  if (!unreached.empty()) {
    fmt::print(stderr, "kvod: {}, which refuses the film to apps until it has read the store\n",
               news);
  }
  return {};
}

}  // namespace

void add_titles(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("titles", "List the catalog, or change a title");
  const auto load_cluster = add_cluster_option(command);
  const CLI::Option* json = command.add_flag("--json")->description("Print JSON");
  command.require_subcommand(0, 1)->fallthrough();
  command.add_subcommand("list", "List every title (the default)");
  CLI::App* retire =
      command.add_subcommand("retire", "Take no new sessions; those watching may finish");
  const CLI::Option* name = retire->add_option("name", "The title's name")->required();
  CLI::App* back = command.add_subcommand("unretire", "Put a retired title back on view");
  const CLI::Option* retired = back->add_option("name", "The title's name or id")->required();
  const CLI::Option* keep_places = add_keep_places(*back);
  CLI::App* rename = command.add_subcommand("rename", "Give a title another name");
  const CLI::Option* old_name = rename->add_option("name", "The title's name")->required();
  const CLI::Option* new_name = rename->add_option("new-name", "Its new one")->required();
  CLI::App* label =
      command.add_subcommand("label", "Set the labels by which tokens may name a title");
  const CLI::Option* labelled = label->add_option("name", "The title's name")->required();
  const auto labels = std::make_shared<std::vector<std::string>>();
  label->add_option("labels", *labels, "All of them; give none to take them away");
  CLI::App* guide = command.add_subcommand(
      "describe", "Take a title's licence window, poster and so on from a sidecar");
  const CLI::Option* described = guide->add_option("name", "The title's name")->required();
  const CLI::Option* sidecar =
      guide->add_option("sidecar", "A TOML file, or an ADI package's XML")->required();
  const auto answer = add_answers_to_a_package(*guide);
  CLI::App* protect = command.add_subcommand("protect", "Give a title new content keys");
  const CLI::Option* to_protect = protect->add_option("name", "The title's name")->required();
  const auto keys = std::make_shared<ingest::KeyOrder>();
  add_key_options(*protect, *keys);
  CLI::App* unprotect = command.add_subcommand("unprotect", "Let apps have a title in the clear");
  const CLI::Option* to_clear = unprotect->add_option("name", "The title's name")->required();
  CLI::App* copies =
      command.add_subcommand("copies", "Set the least number of servers that have a title");
  const CLI::Option* copied = copies->add_option("name", "The title's name")->required();
  const CLI::Option* count =
      copies->add_option("count", "At least 3")->required()->check(CLI::Range(0, 1'000'000));
  CLI::App* purge =
      command.add_subcommand("purge", "Erase a retired title that nobody is watching");
  const CLI::Option* purged =
      purge->add_option("name", "The title's name or id (default: every retired title)");
  const CLI::Option* force = purge->add_flag("--force")->description("Even if it is being watched");

  command.callback([=] {
    const cluster::Cluster cluster = load_cluster();
    store::Catalog catalog(cluster::store_config(cluster));
    std::optional<std::vector<Title>> changed;
    std::vector<std::string> refusals;
    if (*retire) {
      changed = {change(catalog, *name, {.retires = true})};
    } else if (*back) {
      changed = {unretire(cluster, catalog, retired->as<std::string>(), keep_places->count() > 0)};
    } else if (*rename) {
      changed = {change(catalog, *old_name, {.name = new_name->as<std::string>()})};
    } else if (*label) {
      changed = {change(catalog, *labelled, {.labels = *labels})};
    } else if (*guide) {
      changed = {set_metadata(catalog, described->as<std::string>(), sidecar->as<std::string>(),
                              ingest::zone_of_licences(connect_to(cluster)),
                              answer->protection_order())};
    } else if (*protect) {
      changed = {set_protection(catalog, to_protect->as<std::string>(), keys->fulfil())};
    } else if (*unprotect) {
      changed = {set_protection(catalog, to_clear->as<std::string>(), std::nullopt)};
    } else if (*copies) {
      changed = {set_copies(cluster, copied->as<std::string>(), count->as<std::size_t>())};
    } else if (*purge) {
      // An empty word, as from a variable that is not set, must not mean every title.
      const auto named = *purged ? std::optional(purged->as<std::string>()) : std::nullopt;
      upkeep::Purge done = upkeep::purge(cluster, named, force->as<bool>());
      changed = std::move(done.erased);
      refusals = std::move(done.refusals);
    }
    if ((*protect || *guide) && changed->front().protection) {
      refusals = await_protection(cluster, changed->front().id);
    }
    show_titles(cluster, catalog, changed, purge->parsed(), json->count() > 0);
    for (const std::string& refusal : refusals) fmt::print(stderr, "kvod: {}\n", refusal);
    if (!refusals.empty()) throw CLI::RuntimeError(1);
  });
}

}  // namespace kvod::commands
