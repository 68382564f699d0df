#include <spdlog/spdlog.h>

#include "base/core/darkness.h"
#include "base/io/huge_heap.h"
#include "film/media/asset_folder.h"
#include "operate/daemon/anchor.h"
#include "operate/daemon/daemon.h"
#include "operate/daemon/findings_file.h"
#include "operate/daemon/node_flash.h"
#include "operate/daemon/outbox_folder.h"
#include "operate/daemon/shell.h"
#include "service/access/access_node.h"
#include "service/flash/folder/track_file.h"
#include "service/store/catalog/directory_file.h"
#include "service/store/catalog/enrolment.h"
#include "service/store/sessions/etcd_session_store.h"

namespace kvod::sharing {
NLOHMANN_JSON_SERIALIZE_ENUM(Mode, {{Mode::kPlay, "play"},
                                    {Mode::kPause, "pause"},
                                    {Mode::kScan, "scan"}})
}  // namespace kvod::sharing

namespace kvod::daemon {
namespace {

constexpr std::size_t kTopTitles = 10;
// A smaller node would gain nothing for the memory that huge pages keep.
constexpr std::size_t kSessionsWorthHugePages = 300;

std::vector<ServiceGroup> service_groups_of(const Shell& shell) {
  std::vector<ServiceGroup> groups = shell.cluster.service_groups;
  std::erase_if(groups, [&](const ServiceGroup& group) { return group.hub != shell.node.hub; });
  return groups;
}

Directory::AccessEntry entry_in_file(const Shell& shell) {
  return shell.cluster.directory().access_nodes.at(AccessId{shell.node.name.id});
}

access::Config config_of(Shell& shell, NodeFlash* flash, const access::Findings& findings,
                         access::Outbox& outbox) {
  const cluster::Budgets& budgets = shell.cluster.budgets;
  return {
      .id = AccessId{shell.node.name.id},
      .streams = from_streams(budgets.access_streams),
      .synch_buffer = from_stream_seconds(budgets.synch_buffer_s),
      .box_buffer = budgets.box_buffer_s,
      .bitrate_kbps = budgets.bitrate_kbps,
      .groups = shell.cluster.groups(shell.node.name),
      .cluster_key = shell.keys.cluster,
      .token_key = shell.keys.billing,
      .date = [](Time) { return to_seconds(std::chrono::system_clock::now().time_since_epoch()); },
      .seed = shell.incarnation,
      .restarted = true,
      .findings = findings,
      .flash = flash != nullptr ? flash->config() : flash::Config{},
      .service_groups = service_groups_of(shell),
      .records_days = shell.cluster.keep.records_days,
      .lanes = &shell.lanes(),
      .outbox = &outbox};
}

Json figures_of(const sharing::AccessFigures& policy) {
  Json waited = Json::object();
  for (std::size_t cause = 0; cause < policy.waited.size(); ++cause) {
    waited[sharing::kWaitCauseNames.at(cause)] = policy.waited.at(cause);
  }
  return {{"viewers", policy.viewers},
          {"absent_viewers", policy.absent_viewers},
          {"waiting_controls", policy.waiting_controls},
          {"reserved_streams", to_streams(policy.reserved_streams)},
          {"starting_streams", to_streams(policy.starting_streams)},
          {"exposure", to_streams(policy.exposure)},
          {"feeds", policy.feeds},
          {"buffered", to_stream_seconds(policy.buffered)},
          {"stream_worth", policy.stream_worth},
          {"merges", policy.merges},
          {"merges_failed", policy.merges_failed},
          {"delayed_controls", policy.delayed_controls},
          {"control_wait_s", waited},
          {"free_for_controls", to_streams(policy.free_for_controls)},
          {"only_on_flash", to_streams(policy.only_on_flash)}};
}

Json trouble_of(const access::Status& status) {
  if (status.draining) return "draining";
  if (status.stands_aside) return "too slow, so its boxes go to its peers";
  return status.serving ? Json() : Json("hears too few servers");
}

Json json_of(std::optional<ServerId> server) { return server ? Json(*server) : Json(); }

Json json_of(const access::StartTimes& starts) {
  return {
      {"bounds_s", access::StartTimes::kBounds}, {"counts", starts.counts}, {"sum_s", starts.sum}};
}

Json json_of(const std::vector<access::ServiceGroupStatus>& groups) {
  Json by_name = Json::object();
  for (const auto& [name, budget, leased, quality] : groups) {
    by_name[name] = {
        {"budget_streams", to_streams(budget)}, {"streams", to_streams(leased)},
        {"sessions", quality.sessions},         {"sessions_refused", quality.refused},
        {"stalls", quality.harm.stalls},        {"gap_frames", quality.harm.gap_frames},
        {"starts", json_of(quality.starts)}};
  }
  return by_name;
}

Json json_of(const access::BoxFigures& boxes) {
  Json by_version = Json::object();
  for (const auto& [version, count] : boxes.by_version) by_version[std::to_string(version)] = count;
  return {{"stalls", boxes.harm.stalls},
          {"gap_frames", boxes.harm.gap_frames},
          {"line_failures", boxes.harm.line_failures},
          {"starts", json_of(boxes.starts)},
          {"guests", boxes.guests},
          {"without_multicast", boxes.without_multicast},
          {"without_picture", boxes.without_picture},
          {"by_version", by_version}};
}

// Some homes' routers pass no multicast, which is no fault of the cluster's.
Troubles deafness_of(const access::Status& status) {
  constexpr std::size_t kFewestToJudge = 5;
  const std::size_t deaf = status.boxes.long_without_multicast;
  if (deaf < kFewestToJudge || 4 * deaf <= status.sessions) return {};
  return {{"boxes_unshared",
           fmt::format("{} of its {} boxes hear no multicast, so each takes a stream of its own: "
                       "check the plant's IGMP querier and routing, plant.interface and plant.ttl",
                       deaf, status.sessions),
           2 * deaf > status.sessions ? Trouble::Grade::kFault : Trouble::Grade::kNotice}};
}

class AccessService final : public Service {
 public:
  explicit AccessService(Shell& shell)
      : shell_(shell),
        orders_(shell.node.folder / "orders", true),
        store_(shell.store, shell.loop().poster(),
               [&shell](store::Viewing viewing) {
                 return anchor_of(viewing, shell.directory(), shell.stored_directory(),
                                  shell.generated());
               },
               {std::bind_front(&store::DirectoryFile::read, &orders_),
                std::bind_front(&store::DirectoryFile::write_soon, &orders_)}),
        flash_(shell.node.flash ? std::make_unique<NodeFlash>(shell) : nullptr),
        findings_(shell.node.folder),
        outbox_(shell.node.folder / "outbox"),
        node_(config_of(shell, flash_.get(), findings_.kept(), outbox_), shell.directory(),
              shell.network(), store_),
        enrolment_(shell.store, AccessId{shell.node.name.id}, entry_in_file(shell),
                   to_duration(shell.cluster.gone_after_s)) {
    if (flash_) flash_->steer(node_);
  }

  wire::Endpoint& endpoint() override { return node_; }
  bool hears(ServerId server) const override { return node_.hears(server); }
  bool hears_peer(AccessId peer, Time now) const override { return node_.hears(peer, now); }
  // Once the old billing key has left the file, no restarted peer takes a box with a token of it.
  // Such a box, perhaps a thief's, would hold up the drain, and so keep the key in use.
  void drain(Time now) override {
    node_.drain(now);
    try {
      if (!cluster::load_keys(shell_.cluster).billing.previous) {
        node_.drop_previous_billing_key(now);
      }
    } catch (const Error& error) {
      spdlog::warn("draining with the keys that it started with: {}", error.what());
    }
  }
  void join_hub(const std::string& hub) override {
    Directory::AccessEntry entry = entry_in_file(shell_);
    entry.hub = hub;
    enrolment_.amend(entry);
  }
  void undrain() override {
    node_.undrain();
    enrolment_.amend(entry_in_file(shell_));
  }
  void set_budget(double streams) override { node_.set_budget(from_streams(streams)); }
  void note_strain(Time now, const Strain& strain) override {
    node_.note_strain(now, strain);
    findings_.keep(now, node_.findings());
    if (status_.sessions >= kSessionsWorthHugePages) io::use_huge_pages_for_heap();
  }
  Seconds buffered() const override { return to_stream_seconds(node_.buffered()); }
  std::vector<Seconds> take_merge_times() override { return node_.take_merge_times(); }

  Json status(Time now) const override {
    const access::Status& status = status_at(now);
    const store::EtcdSessionStore::Counters saves = store_.counters();
    const cluster::Budgets& budgets = shell_.cluster.budgets;
    return {
        {"trouble", trouble_of(status)},
        {"serving", status.serving},
        {"draining", status.draining},
        {"busy", status.busy},
        {"lag_s", status.lag},
        {"drained", status.drained},
        {"budget", {{"streams", to_streams(status.budget)}, {"buffer_s", budgets.synch_buffer_s}}},
        {"capacity", to_streams(status.capacity)},
        {"servers_up", status.servers_up},
        {"sessions", status.sessions},
        {"sessions_refused", status.sessions_refused},
        {"boxes", json_of(status.boxes)},
        {"hub", shell_.node.hub},
        {"hub_nodes", shell_.directory().hub_of(AccessId{shell_.node.name.id})},
        {"service_groups", json_of(status.service_groups)},
        {"flash", flash_ ? flash_->describe(*status.flash) : Json()},
        {"policy", figures_of(status.policy)},
        {"streams", status.streams},
        {"shared_streams", status.shared_streams},
        {"interaction_streams", status.interaction_streams},
        {"buffered", to_stream_seconds(status.buffered)},
        {"buffered_peak", to_stream_seconds(status.buffered_peak)},
        {"sent", status.sent},
        {"feedback_datagrams", status.feedback_datagrams},
        {"events", status.events},
        {"top_titles", top_titles()},
        {"store",
         {{"batches", saves.batches},
          {"failed_batches", saves.failed_batches},
          {"dropped", saves.dropped}}}};
  }

  Troubles troubles(Time now) const override {
    const access::Status& status = status_at(now);
    return joined({status.troubles, store_.troubles(),
                   darkness_of(status.boxes.without_picture, status.sessions,
                               "that the core and the plant pass full-size datagrams"),
                   deafness_of(status)});
  }

  Json title(const Title& title, Time now) const override {
    const access::TitleView view = node_.view_of(title.id, now);
    Json rings = Json::array();
    for (const sharing::RingView& ring : view.rings) {
      rings.push_back(
          {{"from", title.timeline.start_of(ring.held.from)},
           {"until", std::min(title.timeline.start_of(ring.held.until), title.timeline.length())},
           {"server", json_of(ring.server)},
           {"stream", ring.stream}});
    }
    Json sessions = Json::array();
    for (const access::SessionView& session : view.sessions) sessions.push_back(describe(session));
    return {{"length_s", title.timeline.length()}, {"rings", rings}, {"sessions", sessions}};
  }

  Json open_grants(TitleId title, Time now) const override {
    return node_.view_of(title, now).open_grants;
  }

  Json flash() const override {
    Json files = Json::array();
    for (const flash::TrackId id : node_.flash_contents()) files.push_back(file_name(id));
    return {{"tracks", files}};
  }

  std::vector<ScreenId> screens() const override { return node_.screens(); }
  bool blocks(SubscriberId subscriber) const override {
    return store_.stop_list().blocks(subscriber);
  }

  Json sessions(SubscriberId subscriber, Time now) const override {
    Json sessions = Json::array();
    for (const auto& session : node_.sessions_of(subscriber, now)) {
      sessions.push_back(describe(session));
    }
    return sessions;
  }

 private:
  // It takes a walk over every session and stream, and one report asks for it three times.
  const access::Status& status_at(Time now) const {
    if (std::exchange(status_taken_at_, now) != now) status_ = node_.status(now);
    return status_;
  }

  Json describe(const access::SessionView& session) const {
    const sharing::ViewerView& viewer = session.viewer;
    const Cadence& cadence = session.cadence;
    const auto start_of = [&](BlockIndex block) { return cadence.start_of(block); };
    const BlockIndex hole =
        viewer.sent.first_absent(cadence.block_of(cadence.frame_at(viewer.position)));
    const BlockRange ahead = (viewer.sent & BlockRange{hole, kLastBlock}).hull();
    return {{"subscriber", raw(session.subscriber)},
            {"screen", session.screen},
            {"box", session.box.to_string()},
            {"title", name_of(viewer.title)},
            {"title_id", media::to_hex(viewer.title)},
            {"film_lost", is_lost(viewer.title)},
            {"no_picture", session.no_picture},
            {"on_trial", session.on_trial},
            {"on_flash", node_.has_on_flash(viewer.title)},
            {"mode", viewer.mode},
            {"position", viewer.position},
            {"sent_until", start_of(hole)},
            {"sent_ahead", {{"from", start_of(ahead.from)}, {"until", start_of(ahead.until)}}},
            {"waiting", viewer.waiting},
            {"merging", viewer.merging},
            {"fellow_riders", viewer.fellow_riders},
            {"server", json_of(session.feed.server)},
            {"stream", session.feed.stream}};
  }

  Json top_titles() const {
    Json titles = Json::array();
    for (const auto& [id, viewers] : node_.top_titles(kTopTitles)) {
      titles.push_back({{"name", name_of(id)}, {"viewers", viewers}});
    }
    return titles;
  }

  bool is_lost(TitleId id) const {
    return shell_.generated().find(id) == nullptr && shell_.directory().copies_of(id).empty();
  }

  std::string name_of(TitleId id) const {
    const Title* title = shell_.directory().find(id);
    return title == nullptr ? "" : title->name;
  }

  Shell& shell_;
  store::DirectoryFile orders_;
  store::EtcdSessionStore store_;
  std::unique_ptr<NodeFlash> flash_;
  FindingsFile findings_;
  OutboxFolder outbox_;
  access::AccessNode node_;
  store::Enrolment enrolment_;
  mutable access::Status status_;
  mutable Time status_taken_at_ = kNever;
};

}  // namespace

void run_access_node(const cluster::Cluster& cluster, std::uint32_t id,
                     const MakeHarness& harness) {
  io::raise_file_limit();
  if (cluster.reserve_buffer) io::use_huge_pages_for_heap();
  const cluster::NodeName name{cluster::Role::kAccess, id};
  const cluster::Cluster own = cluster.as_run_by(name);
  Shell shell(own, name, harness);
  AccessService service(shell);
  shell.run(service);
}

}  // namespace kvod::daemon
