#pragma once

#include "base/io/udp.h"
#include "client/box/box.h"
#include "client/settop/fuse.h"
#include "client/settop/narrator.h"
#include "client/settop/remote.h"
#include "operate/cluster/cluster.h"
#include "protocol/auth/token.h"

namespace kvod::settop {

io::UdpOptions udp_options(const cluster::Cluster& cluster);

// A box on real sockets, with a remote control and a screen. It lives on its loop's thread.
class SetTop {
 public:
  struct Options {
    auth::Token token;
    std::optional<std::uint32_t> home;     // its access node; by default the subscriber decides
    std::optional<line::Impairment> line;  // emulated, in both directions
    std::uint32_t line_kbps = 0;           // these two are as in box::Options
    std::uint32_t queue_kb = 0;
    std::optional<box::Decoder> decoder;
    bool owner_names_place = false;
    bool owner_proves_play = false;
    bool is_part_of_cluster = false;
    bool waits_at_end = false;
    bool takes_no_newcomer = false;
    bool passes_film_on_clear = false;
    bool brings_no_grant = false;  // its player cannot show one, so only the cluster knows of it
    // If there are any, these are the access nodes, and not those of the cluster file.
    std::vector<cluster::Node> access_nodes;
    std::string hub;  // if it is named, the box asks no access node of another
    // If set, it takes each block of play as it arrives, and the screen is shown runs with no
    // bytes. All such boxes of one Udp must have the same film, for they take turns to receive it.
    std::shared_ptr<BlockStore> block_store;
    VideoSupport video = VideoSupport::all();  // a stock player says itself what it cannot decode
    // If set, it is told of an exception from the network's side, which then does not end the loop.
    Fuse::Alarm on_failure;
  };

  SetTop(io::Udp& udp, const cluster::Cluster& cluster, const Options& options, Screen& screen);

  void open(Time now, std::string title, std::optional<FrameIndex> frame,
            box::Opening opening = box::Opening::kChosen);
  void reopen(Time now, box::Reopening reopening, std::optional<FrameIndex> frame,
              box::Opening opening = box::Opening::kChosen);
  void close(Time now, box::CloseReason reason);
  void press(Time now, Press press);
  void showing(Time now, FrameIndex frame);  // needs Options::decoder
  void list_unfinished(Time now);
  void renew_token(const std::string& token) { box_.renew_token(token); }
  void use_box(const std::function<void(box::Box&)>& call);  // for what has no button

  // Pauses for a screen that has fallen behind, so that it misses nothing. `release` goes on as
  // before, unless the viewer has pressed something since. It would cancel a control that waits, so
  // then it does nothing, and must be called again.
  void hold(Time now);
  void release(Time now);

  const box::Box& box() const { return box_; }

 private:
  Narrator narrator_;
  io::Port port_;
  std::unique_ptr<wire::Network> line_;  // only if one is emulated
  box::Box box_;
  Fuse fuse_;
  double scan_speed_ = 0;
  std::optional<Press> held_;
};

// The access nodes that such a box asks, in order: its home, and then the rest of that hub.
std::vector<Address> access_nodes(const cluster::Cluster& cluster, const SetTop::Options& options);

}  // namespace kvod::settop
