#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/core/directory.h"
#include "base/core/key_ring.h"
#include "base/core/strain.h"
#include "base/core/trouble.h"
#include "protocol/transport/counters.h"
#include "protocol/wire/lanes.h"
#include "service/access/box_figures.h"
#include "service/flash/tier.h"
#include "service/sharing/access_policy.h"
#include "service/store/screens_grant.h"
#include "service/store/session_store.h"
#include "service/store/store_config.h"

namespace kvod::access {

class Outbox;

// The limits that a node has measured. A restarted one would otherwise fill its whole budget with
// newcomers before its own viewers had come home.
struct Findings {
  std::optional<Rate> link_streams;
  std::optional<Rate> processors;  // the work that they can do

  bool operator==(const Findings&) const = default;
};

struct Config {
  AccessId id{};  // its beacon group is the directory's
  Rate streams;   // the most that it may send to boxes over any second
  ByteCount synch_buffer;
  Seconds box_buffer = 0;
  double bitrate_kbps = 0;  // of one stream
  GroupRange groups;        // one for each virtual stream that several boxes share
  KeyRing cluster_key;
  KeyRing token_key;  // checks the subscribers' tokens
  // Seconds since 1970, by which tokens expire. Asked each time, since the date may be corrected.
  std::function<Seconds(Time now)> date = [](Time now) { return to_seconds(now); };
  std::uint64_t seed = 0;  // must differ at each start
  // An earlier process may have spent the budget of the last second, so this one waits that out.
  bool restarted = false;
  Findings findings;  // of an earlier process
  flash::Config flash;
  std::vector<ServiceGroup> service_groups;  // of its hub
  double records_days = store::Retention().records_days;
  wire::Lanes* lanes = nullptr;  // without any, its own thread sends the film
  Outbox* outbox = nullptr;      // without one, the reports that it owes end with it
};

struct ServiceGroupStatus {
  std::string name;
  Rate budget;  // for all the nodes of the hub
  Rate leased;  // by this one
  Quality quality;
};

struct Status {
  bool serving = false;  // as the beacon says
  bool stands_aside = false;
  bool draining = false;
  bool drained = false;  // no session is left, nor anything that it owes one
  bool busy = false;     // it is short of processor time, and takes no newcomer
  Seconds lag = 0;       // how late its timers have been of late
  Rate budget;
  Rate capacity;  // as much of that as it has found that it can send
  std::size_t servers_up = 0;
  std::size_t sessions = 0;
  sharing::AccessFigures policy;
  std::size_t streams = 0;
  std::size_t shared_streams = 0;
  std::size_t interaction_streams = 0;
  ByteCount buffered;  // all the film that the synch buffer holds
  ByteCount buffered_peak;
  transport::Traffic sent;
  std::uint64_t feedback_datagrams = 0;  // asking for repair
  std::uint64_t sessions_refused = 0;
  Troubles troubles;
  BoxFigures boxes;
  std::vector<ServiceGroupStatus> service_groups;
  std::optional<flash::Status> flash;
  transport::Counters events;
};

// What one screen is getting.
struct SessionView {
  SubscriberId subscriber{};
  Address box;
  Cadence cadence;
  sharing::ViewerView viewer;
  std::uint8_t screen = 0;
  sharing::FeedView feed;
  bool no_picture = false;
  bool on_trial = false;  // the box is trying this node, and has not left its last
};

struct TitleView {
  std::vector<sharing::RingView> rings;
  std::vector<SessionView> sessions;
  std::vector<store::ScreensGrant> open_grants;
};

// A neighborhood's access node: the boxes' sessions, the synch buffer, and the streams out of it.
class AccessNode final : public wire::Endpoint {
 public:
  // Keeps the references. Callbacks that `store` has not yet made must die with the node.
  AccessNode(const Config& config, const Directory& directory, wire::Network& network,
             store::SessionStore& store);
  ~AccessNode() override;

  void receive(Time now, Address from, ByteView datagram) override;
  void receive_packets(Time now, Address from, const wire::Packets& packets) override;
  void overwhelmed(Time now) override;
  void advance(Time now) override;
  Time deadline() const override;

  // Sends the boxes elsewhere, a few at a time. It is drained once no session is left.
  void drain(Time now);
  // Sessions on that key's tokens are stopped, and told why.
  void drop_previous_billing_key(Time now);
  void undrain();
  void set_budget(Rate streams);
  // The share of the time since the last call that its busiest thread ran or waited to.
  void note_strain(Time now, const Strain& strain);
  // For a node with flash: what the cluster watches most, and what this node has to add to that.
  void follow(Time now, const flash::Ranking& ranking);
  flash::Viewings take_viewings();
  bool has_on_flash(TitleId title) const;
  std::vector<flash::TrackId> flash_contents() const;

  bool hears(ServerId server) const;
  bool hears(AccessId peer, Time now) const;
  Findings findings() const;
  Status status(Time now) const;
  ByteCount buffered() const;  // as in Status, but cheap enough for every turn
  std::vector<SessionView> sessions_of(SubscriberId subscriber, Time now) const;
  TitleView view_of(TitleId title, Time now) const;
  std::vector<ScreenId> screens() const;  // those that have a session here
  // The most watched titles, with their viewers, most first.
  std::vector<std::pair<TitleId, std::size_t>> top_titles(std::size_t count) const;
  // How long each merge took, from the resume, since the last call.
  std::vector<Seconds> take_merge_times();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace kvod::access
