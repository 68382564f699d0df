#include "operate/upkeep/survey.h"

#include <fmt/format.h>

#include <future>
#include <map>
#include <set>

#include "base/core/error.h"
#include "base/core/timecode.h"
#include "film/guide/channels.h"
#include "film/guide/outlook.h"
#include "operate/cluster/credentials.h"
#include "operate/cluster/program_status.h"
#include "operate/upkeep/quality.h"
#include "operate/upkeep/site_loss.h"
#include "operate/upkeep/upgrade.h"
#include "service/store/catalog/catalog.h"
#include "service/store/etcd/agreed_clock.h"
#include "service/store/etcd/announced_groups.h"
#include "service/store/etcd/health.h"
#include "service/store/etcd/router.h"
#include "service/store/subscribers/whole_groups.h"

namespace kvod::upkeep {
namespace {

using cluster::Node;
using cluster::Role;

Json status_of(const cluster::Cluster& cluster, const std::vector<store::MemberHealth>& members,
               const Node& node) {
  const std::size_t index = cluster::place_in_group(cluster, node);
  const store::MemberHealth& member = members[index];
  Json status{{"healthy", true},
              {"group", node.group},
              {"sound", member.is_sound()},
              {"troubles", Json::array()}};
  for (const Trouble& trouble : store::troubles_of(members, index)) {
    status["troubles"].push_back({{"kind", trouble.kind},
                                  {"sentence", trouble.sentence},
                                  {"fault", trouble.grade == Trouble::Grade::kFault}});
  }
  if (const Address listed = cluster.node(node.name).address; listed != node.address) {
    const std::string sentence = fmt::format(
        "the cluster file has it at {}: mend the file, or move it with `kvod store replace`",
        listed.to_string());
    status["troubles"].push_back(
        {{"kind", "address_differs"}, {"sentence", sentence}, {"fault", false}});
  }
  if (const auto& guard = member.guard) {
    status["compaction_s"] = guard->compaction_s;
    status.update(cluster::program_status(guard->release, guard->supported_levels, guard->level));
  }
  if (member.answers) {
    status.update({{"leads", member.leads}, {"database_bytes", member.database_bytes}});
  }
  return status;
}

std::string node_text(const Json& node) {
  if (node.contains("leads")) {
    return fmt::format("{}{}, {:.1f} MB", node["leads"] ? "leads" : "follows",
                       node["group"] == 0 ? "" : " in group " + node["group"].dump(),
                       node["database_bytes"].get<double>() / 1e6);
  }
  if (node.contains("recordings")) {
    return fmt::format("{} recordings", node["recordings"].value("blocks", Json()).size());
  }
  if (!node.contains("budget")) return "";
  const auto number = [&](const char* where) {
    return node.at(Json::json_pointer(where)).get<double>();
  };
  const std::string sending = fmt::format("sends {:.1f} of {:.0f} streams", number("/streams_sent"),
                                          number("/budget/streams"));
  if (node.contains("films")) {
    return fmt::format("{}, holds {} films, lacks {}", sending, number("/films/held"),
                       number("/films/missing"));
  }
  const std::string flash = node.value("flash", Json()).is_null()
                                ? ""
                                : fmt::format(", flash {:.0f}% full with {} titles, for {} viewers",
                                              100 * number("/flash/used_bytes") /
                                                  std::max(1.0, number("/flash/size_bytes")),
                                              number("/flash/titles"), number("/flash/viewers"));
  const double absent = number("/policy/absent_viewers");
  const std::string kept =
      absent == 0 ? "" : fmt::format(", room kept for {} who may come back", absent);
  return fmt::format("{}, {} viewers{}, buffer {:.0f}% full, {} controls waiting{}", sending,
                     number("/sessions"), kept,
                     100 * number("/buffered") / number("/budget/buffer_s"),
                     number("/policy/waiting_controls"), flash);
}

// A node that can still serve is not healthy while it has a fault.
Json judged(Json node) {
  for (const Json& trouble : node.value("troubles", Json::array())) {
    if (!trouble["fault"] || !node["healthy"]) continue;
    node.update({{"healthy", false}, {"trouble", trouble["sentence"]}});
  }
  return node;
}

// A port in the clear answers whatever its release. Gateways before 5.0.0 do not say which.
Json program_in(const Json& answer) {
  const std::string version = answer.value("version", "4.0.0 or earlier");
  if (!answer.contains("level")) {
    throw Error("runs kvod {}, which knows of no cluster level and cannot take part", version);
  }
  return cluster::program_status(version, {answer["oldest_level"], answer["newest_level"]},
                                 answer["level"]);
}

// A gateway's /health fails with its hub too, but the hub's own nodes are to be blamed for that.
Json status_of_public(const Node& node) {
  if (!cluster::ask_health(node).has_value()) throw Error("does not answer");
  const Json answer = cluster::ask_troubles(node);
  Json status = program_in(answer);
  const auto unfit = [&](const char* why) {
    status.update({{"healthy", false}, {"trouble", why}});
    return status;
  };
  if (answer.value("draining", false)) return unfit("draining");
  if (!answer.value("has_catalog", true)) return unfit("waiting for the store");
  status.update({{"healthy", true}, {"troubles", answer["troubles"]}});
  return judged(std::move(status));
}

// The operator's machine need not reach a relay, so the nodes that use it are asked.
Json relay_status(const Node& relay, const std::vector<Json>& nodes) {
  const auto hears_it = [&](const Json& node) {
    const std::vector silent = node.value("silent_relays", std::vector<std::string>());
    return node.contains("udp") && std::ranges::count(silent, relay.address.to_string()) == 0;
  };
  if (std::ranges::none_of(nodes, hears_it)) throw Error("no node hears this relay");
  return {{"healthy", true}};
}

// Says why the viewer gets what it gets.
std::string source_of(const Json& session) {
  if (session["film_lost"]) return "no server has a whole copy of its film, so the picture stops";
  if (session.value("no_picture", false)) return "its box has no picture: film does not reach it";
  if (session["waiting"]) return "its last control waits for capacity, and the picture goes on";
  const std::string server =
      session["server"].is_null() ? "" : fmt::format("server:{}", session["server"].dump());
  if (session["mode"] == "pause") return "paused, keeping its reservation";
  if (session["mode"] == "scan") return "scanning on a private interaction stream";
  const std::string feed =
      session["on_flash"] ? "from the node's flash"
      : server.empty()    ? "from the synch buffer alone"
                          : fmt::format("fed by stream {} of {}", session["stream"].dump(), server);
  if (session["merging"]) return fmt::format("merging: on a private patch, then {}", feed);
  return fmt::format("on a virtual stream with {} others, {}", session["fellow_riders"].dump(),
                     feed);
}

Json gather_sessions(const cluster::Cluster& cluster, const std::string& path,
                     const cluster::AdminClient::Query& query) {
  const cluster::AdminClient admin(cluster::load_keys(cluster));
  std::vector<Json> sessions;
  std::vector<Json> unanswered;
  for (const Json& answer : ask_all(cluster.all(Role::kAccess), [&](const Node& node) {
         return admin.get(node, path, query);
       })) {
    if (answer.contains("trouble")) unanswered.push_back(answer["trouble"]);
    for (Json session : answer.value("sessions", Json::array())) {
      session["node"] = answer["node"];
      session["why"] = source_of(session);
      sessions.push_back(std::move(session));
    }
  }
  return {{"sessions", one_for_each_box(std::move(sessions))}, {"unanswered", unanswered}};
}

// A survey by such a file would say nothing of those groups' members.
void require_every_group_listed(const store::StoreConfig& config) {
  const std::size_t listed = config.count_groups();
  store::Client first(config, 5 * store::kTimeToAnswer);
  store::learn_groups(config, first);
  if (config.count_groups() == listed) return;
  throw Error("the store has {} groups, and the cluster file lists only {}: use the new file",
              config.count_groups(), listed);
}

// Throws Error if some subscribers have no group.
Json shares_of_groups(const store::StoreConfig& config) {
  std::vector<std::size_t> shares(config.count_groups());
  store::Router(config, store::kTimeToAnswer)
      .in_every_slice([&](store::Client& client, const store::Slices& slices) {
        shares.resize(config.count_groups());
        shares[client.deed()->group] += slices.count();
      });
  Json groups = Json::array();
  for (const std::size_t slices : shares) {
    groups.push_back({{"group", groups.size()}, {"slices", slices}});
  }
  return groups;
}

std::string shares_text(const Json& groups) {
  std::vector<int> shares;
  for (const Json& group : groups) shares.push_back(group["slices"]);
  const auto [least, most] = std::minmax_element(shares.begin() + 1, shares.end());
  const bool is_even = shares[0] == 0 && *most - *least <= 1;
  return fmt::format("the store's groups serve {} slices of the subscribers{}\n",
                     fmt::join(shares, ", "),
                     is_even ? "" : ": `kvod store rebalance` evens that out");
}

std::vector<std::string> warnings_about_channels(const store::StoreConfig& config,
                                                 const Json& nodes) {
  double free_bytes = 0;
  for (const Json& node : nodes) free_bytes += node.value("/films/free_bytes"_json_pointer, 0.0);
  return guide::warnings_about(guide::Channels(config, store::date_now).list(), free_bytes,
                               store::date_now());
}

// Recorders take some seconds to miss one that has stopped, and it is not asked if it has left the
// cluster file.
void require_listed_recorders(const cluster::Cluster& cluster, const Json& nodes) {
  for (const Json& node : nodes) {
    for (const std::uint32_t id :
         node.value("recorders_counted_on", std::vector<std::uint32_t>())) {
      const cluster::NodeName name{Role::kRecorder, id};
      if (std::ranges::count(cluster.nodes, name, &Node::name) > 0) continue;
      throw Error(
          "an order counts on {}, which is not in the cluster file: once that has stopped, a free "
          "recorder takes its place",
          name.to_string());
    }
  }
}

}  // namespace

std::size_t count_viewers(std::vector<Json>& nodes) {
  std::size_t sessions = 0;
  std::vector<ScreenId> screens;
  for (Json& node : nodes) {
    sessions += node.value("sessions", 0);
    for (const Json& screen : node["screens"]) screens.push_back(screen.get<ScreenId>());
    node.erase("screens");
  }
  std::ranges::sort(screens);
  const auto repeats = std::ranges::unique(screens);
  return sessions - repeats.size();
}

// Nodes do not answer at one instant, so both may claim the box. Two boxes that claim one screen
// are both kept, since the operator needs to see that.
std::vector<Json> one_for_each_box(std::vector<Json> sessions) {
  const auto serves = [](const Json& session) { return !session.value("on_trial", false); };
  std::ranges::stable_partition(sessions, serves);
  std::map<ScreenId, std::set<std::string>> boxes;
  std::vector<Json> kept;
  for (Json& session : sessions) {
    auto& listed =
        boxes[{session["subscriber"].get<SubscriberId>(), session["screen"].get<std::uint8_t>()}];
    if ((serves(session) || listed.empty()) &&
        listed.insert(session["box"].get<std::string>()).second) {
      kept.push_back(std::move(session));
    }
  }
  return kept;
}

std::vector<Json> ask_all(const std::vector<Node>& nodes,
                          const std::function<Json(const Node&)>& ask) {
  std::vector<std::future<Json>> asked;
  asked.reserve(nodes.size());
  for (const Node& node : nodes) asked.push_back(std::async(std::launch::async, ask, node));
  std::vector<Json> answers(nodes.size());
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    try {
      answers[i] = asked[i].get();
    } catch (const Error& error) {
      answers[i] = {{"healthy", false}, {"trouble", error.what()}};
    }
    answers[i]["node"] = nodes[i].name.to_string();
    answers[i]["address"] = nodes[i].address.to_string();
  }
  return answers;
}

std::vector<Node> possibly_running(const std::vector<Node>& nodes) {
  const std::vector<Json> answers =
      ask_all(nodes, [](const Node& node) { return Json{{"stopped", cluster::is_stopped(node)}}; });
  std::vector<Node> running;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (!answers[i].value("stopped", false)) running.push_back(nodes[i]);
  }
  return running;
}

Json survey(const cluster::Cluster& cluster, Duration member_patience) {
  const cluster::AdminClient admin(cluster::load_keys(cluster));
  const std::vector<store::GroupHealth> groups =
      store::find_all_members(cluster::store_config(cluster), member_patience);
  std::vector<Node> asked = cluster.nodes;
  for (Node& node : asked) {
    if (node.name.role != Role::kStore) continue;
    node.address = groups[node.group].config.members[cluster::place_in_group(cluster, node)];
  }
  std::erase_if(asked, [](const Node& node) { return node.name.role == Role::kRelay; });
  std::vector<Json> nodes = ask_all(asked, [&](const Node& node) -> Json {
    if (node.name.role == Role::kStore) {
      return judged(status_of(cluster, groups[node.group].members, node));
    }
    if (!cluster::is_public(node)) return judged(admin.get(node, "/status", {{"screens", "1"}}));
    return status_of_public(node);
  });
  std::ranges::move(ask_all(cluster.all(Role::kRelay),
                            [&](const Node& relay) { return relay_status(relay, nodes); }),
                    std::back_inserter(nodes));

  bool healthy = true;
  const std::size_t viewers = count_viewers(nodes);
  std::map<std::string, double> streams;
  for (const Json& node : nodes) {
    healthy &= node["healthy"].get<bool>();
    streams[node.value("role", "")] += node.value("streams_sent", 0.0);
  }
  Json survey{{"healthy", healthy},
              {"viewers", viewers},
              {"server_streams", streams["server"]},
              {"plant_streams", streams["access"]},
              {"nodes", nodes}};
  survey.update(quality_of(nodes));
  if (const std::string notice = upgrade_notice(survey["nodes"]); !notice.empty()) {
    survey["upgrade"] = notice;
  }
  return survey;
}

// Servers count the films of a peer whose entry has lapsed for a while longer, in case it enrols
// again. If the cluster file no longer has that peer, no node is unwell meanwhile.
Json survey_with_titles(const cluster::Cluster& cluster) {
  Json found = survey(cluster);
  found["sites"] = judge_sites(cluster, found["nodes"]);
  if (!found["healthy"]) return found;
  try {
    require_listed_recorders(cluster, found["nodes"]);
    const store::StoreConfig config = cluster::store_config(cluster);
    require_every_group_listed(config);
    if (config.count_groups() > 1) {
      store::Client first(config, store::kTimeToAnswer);
      store::require_whole_groups(config, first);
      found["store_groups"] = shares_of_groups(config);
    }
    for (const std::string& warning : warnings_about_channels(config, found["nodes"])) {
      found["warnings"].push_back(warning);
    }
    const Directory directory = store::Catalog(config).read();
    for (const Title& title : directory.on_offer()) {
      // A recording is listed before its servers report it.
      if (title.timeline.extent.live_since || !directory.lacks_an_asset_of(title)) continue;
      throw Error("no server has a whole copy of \"{}\": see `kvod titles`", title.name);
    }
  } catch (const Error& trouble) {
    found.update({{"healthy", false}, {"trouble", trouble.what()}});
  }
  return found;
}

std::string survey_text(const Json& survey) {
  std::string text;
  for (const Json& node : survey["nodes"]) {
    const Json troubles = node.value("troubles", Json::array());
    std::string state = node["healthy"] ? "ok" : node["trouble"].get<std::string>();
    std::string sentences;
    for (const Json& trouble : troubles) {
      if (trouble["sentence"] == state) state = "in trouble";
      sentences += fmt::format("{:<12}{}\n", "", trouble["sentence"].get<std::string>());
    }
    text += fmt::format("{:<11} {:<21} {}  {}\n", node["node"].get<std::string>(),
                        node["address"].get<std::string>(), state, node_text(node));
    text += sentences;
  }
  if (survey.contains("trouble")) text += survey["trouble"].get<std::string>() + '\n';
  if (survey.contains("upgrade")) text += survey["upgrade"].get<std::string>() + '\n';
  if (survey.contains("store_groups")) text += shares_text(survey["store_groups"]);
  for (const Json& warning : survey.value("warnings", Json::array())) {
    text += warning.get<std::string>() + '\n';
  }
  text += sites_text(survey.value("sites", Json::array()));
  text += quality_text(survey);
  return text + fmt::format("{} viewers on {:.1f} server streams and {:.1f} plant streams\n",
                            survey["viewers"].dump(), survey["server_streams"].get<double>(),
                            survey["plant_streams"].get<double>());
}

KeyCensus take_key_census(const cluster::Cluster& cluster) {
  const auto answering_to = [&](const auth::Keys& keys) {
    const cluster::AdminClient admin(keys);
    std::set<std::string> names;
    std::vector<Node> nodes = cluster.streaming_nodes();
    std::ranges::copy(cluster.all(Role::kRecorder), std::back_inserter(nodes));
    for (const Json& node :
         ask_all(nodes, [&](const Node& one) { return admin.get(one, "/status"); })) {
      if (node.contains("role")) names.insert(node["node"].get<std::string>());
    }
    store::StoreConfig config = cluster::store_config(cluster);
    config.secret = keys.derive("store");
    for (const store::GroupHealth& group : store::find_all_members(config, store::kTimeToAnswer)) {
      for (const store::MemberHealth& member : group.members) {
        if (!member.answers && !member.guard) continue;
        names.insert(cluster::NodeName{Role::kStore, member.number}.to_string());
      }
    }
    return names;
  };
  auth::Keys keys = cluster::load_keys(cluster);
  std::set<std::string> running = answering_to(keys);
  keys.cluster.previous.reset();
  std::set<std::string> renewed = answering_to(keys);
  std::vector<Node> public_nodes;
  std::ranges::copy_if(cluster.nodes, std::back_inserter(public_nodes), cluster::is_public);
  for (const Json& node : ask_all(public_nodes, cluster::ask_troubles)) {
    if (node.contains("troubles")) running.insert(node["node"].get<std::string>());
    if (node.value("key_fingerprint", "") == auth::fingerprint(keys)) {
      renewed.insert(node["node"].get<std::string>());
    }
  }
  KeyCensus census;
  if (running.empty() && possibly_running(cluster.streaming_nodes()).empty()) return census;
  for (const Node& node : cluster.nodes) {
    const std::string name = node.name.to_string();
    if (node.name.role == Role::kRelay || renewed.contains(name)) continue;
    (running.contains(name) ? census.behind : census.silent).push_back(name);
  }
  if (census.behind.empty() && census.silent.empty()) {
    require_every_group_listed(cluster::store_config(cluster));
  }
  return census;
}

Json sessions_of_subscriber(const cluster::Cluster& cluster, SubscriberId subscriber) {
  return gather_sessions(cluster, "/session", {{"subscriber", std::to_string(raw(subscriber))}});
}

Json sessions_of_title(const cluster::Cluster& cluster, const std::string& title) {
  return gather_sessions(cluster, "/title", {{"name", title}});
}

std::string sessions_text(const Json& found) {
  std::string text = found["sessions"].empty() ? "no open session\n" : "";
  for (const Json& session : found["sessions"]) {
    const double position = session["position"];
    text +=
        fmt::format("subscriber {} at {} on {}: {} at {}, sent {:.1f} s ahead\n  {}\n",
                    session["subscriber"].dump(), session["box"].get<std::string>(),
                    session["node"].get<std::string>(), session["title"].dump(), timecode(position),
                    std::max(0.0, session["sent_until"].get<double>() - position),
                    session["why"].get<std::string>());
  }
  for (const Json& reason : found["unanswered"]) text += reason.get<std::string>() + '\n';
  return text;
}

}  // namespace kvod::upkeep
