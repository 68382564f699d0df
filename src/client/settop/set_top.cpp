#include "client/settop/set_top.h"

#include <net/if.h>

#include <algorithm>

#include "base/core/random.h"
#include "base/io/interfaces.h"
#include "base/os/entropy.h"
#include "lab/emulator/box_line.h"

namespace kvod::settop {
namespace {

using Button = Press::Button;

box::Options box_options(const cluster::Cluster& cluster, const SetTop::Options& options) {
  return {.token = options.token.to_string(),
          .access_nodes = access_nodes(cluster, options),
          .seed = os::fresh_seed(),
          .buffer = cluster.budgets.box_buffer_s,
          .keep_bytes = !options.block_store,
          .every_frame = !options.block_store,
          .borrows = options.block_store != nullptr,
          .decoder = options.decoder,
          .owner_names_place = options.owner_names_place,
          .owner_proves_play = options.owner_proves_play,
          .waits_at_end = options.waits_at_end,
          .takes_no_newcomer = options.takes_no_newcomer,
          .passes_film_on_clear = options.passes_film_on_clear,
          .video = options.video,
          .line_kbps = options.line_kbps,
          .queue_kb = options.queue_kb,
          .is_part_of_cluster = options.is_part_of_cluster};
}

std::unique_ptr<wire::Network> emulate(const std::optional<line::Impairment>& impairment,
                                       io::Loop& loop, io::Port& port) {
  if (!impairment) return nullptr;
  const auto one_way = [&] { return line::Line(*impairment, Random(os::fresh_seed())); };
  return std::make_unique<emulator::BoxLine>(loop, port, one_way(), one_way());
}

// The cluster file names the interfaces of the operator's machines, and not those of a home.
std::string plant_interface(const cluster::Cluster& cluster) {
  const bool on_a_gateway = std::ranges::any_of(
      cluster.all(cluster::Role::kGateway),
      [](const cluster::Node& node) { return !io::interface_with(node.address.ip).empty(); });
  return on_a_gateway && if_nametoindex(cluster.plant.interface.c_str()) != 0 ? cluster.plant.interface : "";
}

}  // namespace

std::vector<Address> access_nodes(const cluster::Cluster& cluster, const SetTop::Options& options) {
  const auto within_reach = [&](std::vector<cluster::Node> nodes) {
    std::erase_if(nodes, [&](const cluster::Node& node) {
      return !options.hub.empty() && node.hub != options.hub;
    });
    return nodes;
  };
  const std::vector<cluster::Node> filed = within_reach(cluster.all(cluster::Role::kAccess));
  std::vector<cluster::Node> listed = within_reach(options.access_nodes);
  if (listed.empty()) listed = filed;
  if (listed.empty()) throw UsageError("{} lists no access node", cluster.file.string());
  const cluster::Node& home =
      options.home ? cluster.node({cluster::Role::kAccess, *options.home})
                   : listed[mix(raw(options.token.claim.subscriber)) % listed.size()];
  std::vector<Address> order;
  const auto append = [&](const std::vector<cluster::Node>& nodes, bool of_home_hub) {
    for (const cluster::Node& node : nodes) {
      const bool is_missing = std::ranges::count(order, node.address) == 0;
      if (is_missing && (node.hub == home.hub) == of_home_hub) order.push_back(node.address);
    }
  };
  append(listed, true);
  std::ranges::rotate(order, std::ranges::find(order, home.address));
  // A node that the store no longer lists may only be cut from the store.
  append(filed, true);
  // A home that was only drawn by lot says nothing of which hub the box can reach.
  if (!options.home) append(listed, false);
  return order;
}

io::UdpOptions udp_options(const cluster::Cluster& cluster) {
  return {.join_interface = plant_interface(cluster),
          .dscp = cluster.plant.dscp,
          .gro = cluster.gro,
          .stamp_arrivals = true,
          .relays = cluster.relays()};
}

// The port is bound to no address, so the box follows the machine's addresses and routes.
SetTop::SetTop(io::Udp& udp, const cluster::Cluster& cluster, const Options& options,
               Screen& screen)
    : narrator_(screen, options.block_store),
      port_(udp, Address{}),
      line_(emulate(options.line, udp.loop(), port_)),
      box_(box_options(cluster, options), line_ ? *line_ : port_, narrator_),
      fuse_(box_, options.on_failure) {
  options.on_failure ? port_.drive_among_many(fuse_) : port_.drive_among_many(box_);
  if (options.block_store) port_.share_film();
}

void SetTop::open(Time now, std::string title, std::optional<FrameIndex> frame,
                  box::Opening opening) {
  held_.reset();
  box_.open(now, std::move(title), frame, opening);
  port_.refresh();
}

void SetTop::reopen(Time now, box::Reopening reopening, std::optional<FrameIndex> frame,
                    box::Opening opening) {
  held_.reset();
  box_.reopen(now, std::move(reopening), frame, opening);
  port_.refresh();
}

void SetTop::close(Time now, box::CloseReason reason) {
  held_.reset();
  box_.close(now, reason);
  port_.refresh();
}

void SetTop::press(Time now, Press press) {
  if (press.button != Button::kBookmark && press.button != Button::kUnbookmark) held_.reset();
  switch (press.button) {
    case Button::kPlay:
      box_.play(now);
      break;
    case Button::kPause:
      box_.pause(now);
      break;
    case Button::kScan:
      scan_speed_ = press.amount;
      box_.scan(now, static_cast<int>(press.amount));
      break;
    case Button::kSkip:
      box_.skip(now, press.amount);
      break;
    case Button::kJump:
      box_.jump(now, static_cast<FrameIndex>(press.amount));
      break;
    case Button::kGoto:
      if (const Title* title = box_.title()) box_.jump(now, title->timeline.frame_at(press.amount));
      break;
    case Button::kLive:
      if (box_.live_edge(now)) box_.jump(now, box::kLiveEdge);
      break;
    case Button::kBookmark:
      box_.bookmark(now);
      break;
    case Button::kUnbookmark:
      box_.remove_bookmark(now, static_cast<FrameIndex>(press.amount));
      break;
    case Button::kQuit:
      box_.close(now);
      break;
  }
  port_.refresh();
}

void SetTop::list_unfinished(Time now) {
  box_.list_unfinished(now);
  port_.refresh();
}

void SetTop::use_box(const std::function<void(box::Box&)>& call) {
  call(box_);
  port_.refresh();
}

void SetTop::showing(Time now, FrameIndex frame) {
  box_.showing(now, frame);
  port_.refresh();
}

void SetTop::hold(Time now) {
  const box::State state = box_.state();
  if (state != box::State::kPlaying && state != box::State::kScanning) return;
  if (box_.command_waits()) return;
  press(now, {Button::kPause});
  held_ = state == box::State::kPlaying ? Press{Button::kPlay} : Press{Button::kScan, scan_speed_};
}

void SetTop::release(Time now) {
  if (held_) press(now, *held_);
}

}  // namespace kvod::settop
