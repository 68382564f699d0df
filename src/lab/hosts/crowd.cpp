#include "lab/hosts/crowd.h"

#include <algorithm>
#include <future>
#include <map>

#include "lab/hosts/box_host.h"
#include "lab/hosts/films.h"
#include "lab/hosts/run_clock.h"
#include "lab/hosts/tool.h"
#include "lab/hosts/usage_feed.h"
#include "operate/cluster/credentials.h"
#include "operate/cluster/generated.h"
#include "operate/upkeep/survey.h"
#include "service/store/catalog/catalog.h"
#include "service/store/catalog/crowd_visit.h"
#include "service/store/etcd/health.h"

namespace kvod::lab {
namespace {

using nlohmann::json;

// The real films in order of name, then the generated ones.
std::vector<Title> films_of(const cluster::Cluster& cluster, const media::CatalogSpec& generated) {
  std::vector<Title> titles = store::Catalog(cluster::store_config(cluster)).read().on_offer();
  std::ranges::copy(media::GeneratedCatalog(generated).titles(), std::back_inserter(titles));
  if (titles.empty()) throw Error("the cluster has no films; add one with `kvod ingest`");
  return titles;
}

// What a node did in each second between two of its statuses. Empty if it was down or restarted.
std::optional<history::Usage> usage_between(const json& before, const json& after) {
  if (!after.contains("sent") || before.value("incarnation", json()) != after["incarnation"]) {
    return std::nullopt;
  }
  const auto grown = [&](const std::string& where) {
    const json::json_pointer pointer(where);
    return after.value(pointer, 0.0) - before.value(pointer, 0.0);
  };
  const Seconds elapsed = grown("/uptime_s");
  history::Usage usage{.node = NodeName::parse(after.at("node").get<std::string>()).value(),
                       .buffer = after.value("buffered", 0.0),
                       .feedback = grown("/feedback_datagrams") / elapsed,
                       .cpu_cores = grown("/cpu_s") / elapsed,
                       .merges = static_cast<std::uint64_t>(grown("/policy/merges")),
                       .merges_failed = static_cast<std::uint64_t>(grown("/policy/merges_failed"))};
  usage.lacks_time = grown("/events/beats_without_time") > 0;
  json payload_bytes;
  for (const auto& [purpose, total] : after.at("sent").items()) {
    payload_bytes[purpose] = grown("/sent/" + purpose) / elapsed;
  }
  note_levels(usage, levels_in(after));
  count_streams(usage, payload_bytes, after.at("budget").at("stream_bytes_per_s"));
  return usage;
}

// Such a cluster keeps no usage files, so its nodes are asked, off the boxes' thread.
class Surveyor {
 public:
  Surveyor(const cluster::Cluster& cluster, const std::filesystem::path& out)
      : cluster_(cluster), history_(out, "nodes") {
    survey(-1);
  }

  // Records the second that begins at `t`, unless the last survey is still waiting for a node.
  void ask(Seconds t) {
    if (asking_.valid()) {
      if (asking_.wait_for(Duration::zero()) != std::future_status::ready) return;
      server_streams_ = asking_.get();
    }
    asking_ = std::async(std::launch::async, [this, t] { return survey(t); });
  }

  double server_streams() const { return server_streams_; }

 private:
  double survey(Seconds t) {
    // A silent member of the store must not cost the next second its record.
    const json answers = upkeep::survey(cluster_, store::kQuickProbe);
    for (const json& status : answers.at("nodes")) {
      json& last = statuses_.try_emplace(status.at("node"), json::object()).first->second;
      if (std::optional<history::Usage> usage = usage_between(last, status)) {
        usage->t = t;
        history_.write(*usage);
      }
      last = status;
    }
    history_.flush();
    return answers.at("server_streams");
  }

  const cluster::Cluster& cluster_;
  history::Writer history_;
  std::map<std::string, json> statuses_;
  double server_streams_ = 0;
  std::future<double> asking_;
};

}  // namespace

bool play_crowd(const std::filesystem::path& scenario_file, std::vector<std::string> settings,
                const cluster::Cluster& cluster, const std::filesystem::path& out) {
  const media::CatalogSpec generated = cluster::generated_spec(cluster);
  const std::vector<Title> films = films_of(cluster, generated);
  const cluster::Budgets& budgets = cluster.budgets;
  settings.insert(
      settings.end(),
      {fmt::format("catalog.titles={}", films.size()),
       fmt::format("cluster.servers={}", cluster.all(cluster::Role::kServer).size()),
       fmt::format("cluster.access_nodes={}", cluster.all(cluster::Role::kAccess).size())});
  Scenario scenario = load_scenario(scenario_file, settings);
  refuse_history(scenario);
  if (!scenario.faults.empty()) throw UsageError("fault: only `kvod run` can make faults");
  if (!scenario.catalog.live_since.empty()) {
    throw UsageError("catalog.live: only `kvod run` can put a generated film on the air");
  }
  scenario.catalog = generated;
  scenario.cluster.server_streams = budgets.server_streams;
  scenario.cluster.access_streams = budgets.access_streams;
  scenario.cluster.synch_buffer = budgets.synch_buffer_s;
  scenario.cluster.box_buffer = budgets.box_buffer_s;

  const store::CrowdVisit visit(cluster::store_config(cluster));
  say("The viewers are the subscribers from {} up.", raw(visit.first_subscriber()));
  history::Facts facts = facts_of_run(scenario, cluster, films);
  facts.has_other_viewers = true;
  history::begin_run(out, facts);
  Surveyor surveyor(cluster, out);
  const auto each_second = [&](Seconds t, const HostProgress& progress) {
    surveyor.ask(t - 1);
    show_progress(t, surveyor.server_streams(), progress);
  };
  return host_boxes({.start_unix_s = start_in(1),
                     .first_subscriber = visit.first_subscriber(),
                     .out = out,
                     .each_second = each_second},
                    Audience(scenario, films), cluster);
}

}  // namespace kvod::lab
