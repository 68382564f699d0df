#include <cmath>

#include "base/core/lookouts.h"
#include "film/media/disk_shelf.h"
#include "film/recording/live_shelf.h"
#include "operate/daemon/daemon.h"
#include "operate/daemon/film_library.h"
#include "operate/daemon/member_watch.h"
#include "operate/daemon/shell.h"
#include "service/access/grants.h"
#include "service/server/server.h"

namespace kvod::daemon {
namespace {

// Longer than it takes to link up after a start.
constexpr Duration kLongestUnheard = std::chrono::seconds(5);
constexpr const char* kCutOff =
    "it hears no access node, so no viewer can use it: if they are running, check its path to them";

class ServerService final : public Service {
 public:
  explicit ServerService(Shell& shell)
      : id_{shell.node.name.id},
        assets_(shell.node.folder, id_),
        films_(id_, shell.directory(), assets_, shell.generated(), shell.loop().poster()),
        shelf_(recordings_, films_),
        server_({.id = id_,
                 .streams = from_streams(shell.cluster.budgets.server_streams),
                 .bitrate_kbps = shell.cluster.budgets.bitrate_kbps,
                 .groups = shell.cluster.groups(shell.node.name),
                 .cluster_key = shell.keys.cluster,
                 .seed = shell.incarnation,
                 .restarted = true,
                 .lanes = &shell.lanes(),
                 .date = [](Time) { return to_seconds(store::date_now().time_since_epoch()); }},
                shell.directory(), shell.network(), shell.disk(shelf_)),
        library_(shell, assets_, recordings_, server_),
        members_(shell.store),
        directory_(shell.directory()) {}

  wire::Endpoint& endpoint() override { return server_; }
  void drain(Time now) override { server_.drain(now); }
  void give_up_films() override { library_.set_leaving(true); }
  void undrain() override {
    server_.undrain();
    library_.set_leaving(false);
  }
  void note_strain(Time now, const Strain& strain) override { server_.note_strain(now, strain); }
  void set_budget(double streams) override { server_.set_budget(from_streams(streams)); }
  void directory_changed(const std::vector<TitleId>& titles) override {
    films_.directory_changed();
    library_.directory_changed(titles);
    members_.set_on_duty(is_lookout(directory_, id_));
  }

  Json status(Time now) const override {
    const server::Status status = server_.status();
    return {{"trouble", why_unfit(now, status)},
            {"draining", status.draining},
            {"drained", status.draining && status.load.reserved == Rate{} && status.streams == 0},
            {"budget", {{"streams", to_streams(status.budget)}}},
            {"nodes_up", status.nodes_up},
            {"load",
             {{"reserved", to_streams(status.load.reserved)},
              {"capacity", to_streams(status.load.capacity)},
              {"filling", to_streams(status.load.filling)},
              {"for_newcomers", to_streams(status.load.for_newcomers)},
              {"for_anyone", to_streams(status.load.for_anyone)},
              {"lasting", to_streams(status.load.lasting)},
              {"for_guests", to_streams(status.load.for_guests)}}},
            {"streams", status.streams},
            {"shared_streams", status.shared_streams},
            {"interaction_streams", status.interaction_streams},
            {"sent", status.sent},
            {"feedback_datagrams", status.feedback_datagrams},
            {"events", status.events},
            {"members_faulty", members_.faulty()},
            {"films", library_.status()}};
  }

  Troubles troubles(Time now) const override {
    Troubles all = joined({server_.troubles(), library_.troubles()});
    if (is_cut_off(now, server_.status())) all.push_back({"cut_off", kCutOff});
    return all;
  }

  Json title(const Title& title, Time now) const override {
    const Seconds length = title.timeline.length();
    Json streams = Json::array();
    for (const sharing::StreamView& stream : server_.streams_of(title.id, now)) {
      const Seconds from = title.timeline.start_of(stream.blocks.from);
      const Seconds position = stream.phase.position_at(now);
      streams.push_back({{"stream", stream.stream},
                         {"from", from},
                         {"until", std::min(title.timeline.start_of(stream.blocks.until), length)},
                         {"position", std::min(std::max(position, from), length)},
                         {"parked", position < from - title.timeline.block_length()},
                         {"subscribers", stream.subscribers}});
    }
    return {{"length_s", length},
            {"held", shelf_.holds(title.id)},
            {"streams", streams},
            {"witness_for_s", to_seconds(now - started_)}};
  }

  Json open_grants(TitleId edition, Time /*now*/) const override {
    Json grants = Json::array();
    for (const auto& [screen, grant] : server_.open_grants(edition)) {
      grants.push_back(store::ScreensGrant{screen, access::to_stored(grant)});
    }
    return grants;
  }

 private:
  bool is_cut_off(Time now, const server::Status& status) const {
    alone_since_ = status.nodes_up > 0 ? kNever : std::min(alone_since_, now);
    return now - kLongestUnheard > alone_since_;
  }

  // Null if some viewer could be served from here.
  Json why_unfit(Time now, const server::Status& status) const {
    if (status.draining) return "draining";
    if (is_cut_off(now, status)) return kCutOff;
    if (status.load.capacity == Rate{}) return "its disk answers no read";
    if (library_.lacks_its_disk()) return "the disk that held its films is not mounted";
    return nullptr;
  }

  ServerId id_;
  media::AssetFolder assets_;
  recording::Recordings recordings_{assets_};
  media::DiskShelf films_;
  recording::LiveShelf shelf_;
  server::Server server_;
  FilmLibrary library_;
  MemberWatch members_;
  const Directory& directory_;
  mutable Time alone_since_ = kNever;
  Time started_ = io::Loop::now();
};

}  // namespace

void run_server(const cluster::Cluster& cluster, std::uint32_t id, const MakeHarness& harness) {
  io::raise_file_limit();
  const cluster::NodeName name{cluster::Role::kServer, id};
  const cluster::Cluster own = cluster.as_run_by(name);
  Shell shell(own, name, harness);
  ServerService service(shell);
  shell.run(service);
}

}  // namespace kvod::daemon
