#include "service/server/server.h"

#include <fmt/core.h>

#include <set>

#include "protocol/transport/link/links.h"
#include "protocol/transport/link/messages.h"
#include "protocol/transport/send/sender.h"
#include "protocol/wire/message.h"
#include "protocol/wire/session.pb.h"
#include "service/server/admission_registry.h"
#include "service/server/gauges.h"
#include "service/server/read_ahead.h"
#include "service/sharing/server_policy.h"

namespace kvod::server {
namespace {

using transport::Links;

constexpr Duration kBeat = std::chrono::milliseconds(50);
constexpr Duration kReviewEvery = std::chrono::seconds(1);
// Titles in use whose presence is checked at each beat. All of them took a twelfth of a server.
constexpr std::size_t kChecked = 32;

transport::Hop core_of(const Config& config) {
  return {transport::Hop::Kind::kCore, config.streams, config.bitrate_kbps, config.groups};
}

}  // namespace

class Server::State final : Links::Listener, transport::Sender::Listener, sharing::ServerEffects {
 public:
  State(const Config& config, const Directory& directory, wire::Network& network,
        media::Shelf& shelf)
      : id_(config.id),
        date_(config.date),
        directory_(directory),
        shelf_(shelf),
        network_(network),
        disk_(core_of(config).bytes_at(config.streams)),
        blocks_(shelf, disk_, counters_,
                [this](Time now, const wire::BlockName& name) { sender_.arrived(now, name); }),
        links_(raw(config.id), {.cluster = config.cluster_key}, config.seed, network, *this,
               counters_),
        sender_(core_of(config), directory, network, blocks_, *this, counters_, config.lanes),
        policy_({config.streams, static_cast<int>(directory.servers.size())}, sender_, *this),
        gauges_(core_of(config), directory, sender_, policy_, disk_),
        beacon_(sender_.reserve_group()) {
    if (!config.restarted) starts_at_ = Time::min();
  }

  void receive(Time now, Address from, ByteView datagram) {
    if (!starts_at_) starts_at_ = now + sender_.rest_after_restart();
    if (now < *starts_at_) return;
    links_.check_for_pause(now);
    if (wire::kind_of(datagram) == wire::Kind::kLink) {
      links_.receive(now, from, datagram);
    } else {
      ++counters_["datagram_malformed"];
    }
  }

  void advance(Time now) {
    links_.check_for_pause(now);
    if (now >= beat_at_) beat(now);
    if (links_.awaits_verdict()) return links_.advance(now);
    if (now >= policy_.deadline()) policy_.advance(now);
    links_.advance(now);
    sender_.advance(now);
  }

  Time deadline() const {
    if (links_.awaits_verdict()) return std::min(beat_at_, links_.deadline());
    return std::min({beat_at_, policy_.deadline(), links_.deadline(), sender_.deadline()});
  }

  void drain(Time now) {
    draining_ = true;
    beat_at_ = now;
  }

  void undrain() { draining_ = false; }

  Status status() const {
    const transport::Sender::Census census = sender_.census();
    return {.draining = draining_,
            .budget = gauges_.budget(),
            .nodes_up = links_.count_up(),
            .load = policy_.load(),
            .streams = census.streams,
            .shared_streams = census.shared,
            .interaction_streams = census.interaction,
            .sent = sender_.sent(),
            .feedback_datagrams = feedback_datagrams_,
            .events = counters_};
  }

  Troubles troubles() const {
    Troubles troubles = gauges_.troubles();
    const auto deaf = [this](Links::PeerId node) { return !sender_.receiver(node).hears_groups(); };
    if (nodes_.size() > 1 && std::ranges::all_of(nodes_, deaf)) {
      troubles.push_back(
          {"multicast_unheard",
           fmt::format("no access node hears its multicast to port {}, so it sends each a copy",
                       beacon_.value_or(Address{}).port)});
    }
    return troubles;
  }

  const AdmissionRegistry& registry() const { return registry_; }
  Gauges& gauges() { return gauges_; }
  const sharing::ServerPolicy& policy() const { return policy_; }

 private:
  void link_up(Time now, Links::PeerId node) override {
    const transport::Receiver& receiver = sender_.add_receiver(node, links_.address_of(node), 0);
    if (beacon_) regrouped(receiver, *beacon_, true);
    nodes_.insert(node);
    policy_.node_up(now, AccessId{node});
  }

  void link_down(Time now, Links::PeerId node) override {
    policy_.node_down(now, AccessId{node});
    sender_.remove_receiver(now, node);
    nodes_.erase(node);
    gauges_.forget(node);
    registry_.lose(now, AccessId{node});
    wire::link::Message message;
    message.set_lost_node(node);
    for (const Links::PeerId other : nodes_) links_.send(other, message);
  }

  void echoed(Time now, Links::PeerId node, const transport::Link::Echo& echo) override {
    gauges_.echoed(now, node, echo);
  }

  void message(Time now, Links::PeerId node, const wire::link::Message& message) override {
    if (message.has_membership_seen()) {
      sender_.receiver(node).confirm(message.membership_seen());
    } else if (message.has_hears_groups()) {
      sender_.receiver(node).set_hears_groups(message.hears_groups());
    } else if (message.has_intake_share()) {
      sender_.limit_intake(node, from_streams(message.intake_share()));
    } else if (message.has_viewing()) {
      testify(now, node, message.viewing());
    } else if (message.has_asks_date()) {
      tell_date(now, node);
    } else if (const auto decoded = transport::decode_to_server(message)) {
      const TitleId title{message.subscribe().title()};
      if (message.has_subscribe() && held(title) != nullptr) customers_[title].insert(node);
      policy_.receive(now, AccessId{node}, *decoded);
    } else {
      ++counters_["link_message_malformed"];
    }
  }

  void tell_date(Time now, Links::PeerId node) {
    wire::link::Message message;
    message.set_date_ms(static_cast<std::int64_t>(1000 * date_(now)));
    links_.send(node, std::move(message));
  }

  void testify(Time now, Links::PeerId node, const wire::link::Viewing& viewing) {
    if (auto reply = registry_.hear(now, AccessId{node}, viewing)) {
      // A node gives no newcomer the key before this answer, even if it is cut from the store.
      const Title* title = directory_.find(TitleId{viewing.title()});
      if (title != nullptr && title->protection) {
        reply->set_protected_ms(title->protection_set_at.count());
      }
      wire::link::Message message;
      *message.mutable_viewing_reply() = *reply;
      links_.send(node, std::move(message));
    }
  }

  void asks(Time now, Links::PeerId node, const Links::Asks& asks) override {
    const auto is_repair = [](const auto& ask) { return !ask.scan() || !ask.packets().empty(); };
    if (std::ranges::any_of(asks, is_repair)) ++feedback_datagrams_;
    for (const wire::link::Ask& ask : asks) {
      const Title* title = directory_.find(TitleId{ask.title()});
      if (title == nullptr || !shelf_.holds(title->id) || ask.block() < 0 ||
          ask.block() >= title->timeline.blocks()) {
        ++counters_["ask_not_held"];
        continue;
      }
      const wire::Track track = ask.scan() ? wire::Track::kScan : wire::Track::kPlay;
      sender_.repair(now, node, {title->id, track, ask.block()},
                     {ask.packets().begin(), ask.packets().end()}, ask.second_source());
    }
  }

  void regrouped(const transport::Receiver& node, Address group, bool member) override {
    wire::link::Message message;
    wire::link::Membership& membership = *message.mutable_membership();
    membership.set_ip(group.ip);
    membership.set_port(group.port);
    membership.set_member(member);
    membership.set_beacon(group == beacon_);
    membership.set_version(node.version());
    links_.send(node.id(), std::move(message));
  }

  void send(AccessId node, const sharing::ToAccess& message) override {
    links_.send(raw(node), transport::encode(message));
  }

  const Title* held(TitleId title) const override {
    return !draining_ && shelf_.holds(title) ? directory_.find(title) : nullptr;
  }

  std::vector<ServerId> other_holders(TitleId title) const override {
    std::vector<ServerId> others = directory_.holders(title);
    std::erase(others, id_);
    return others;
  }

  void beat(Time now) {
    gauges_.advance(now, now - std::exchange(beat_at_, now + kBeat), links_);
    if (!gauges_.admits_newcomers()) ++counters_["beats_without_time"];
    links_.review(now, directory_);
    blocks_.drop_stale(now, links_.lateness());
    if (disk_.is_limited()) blocks_.exercise(now);
    if (now >= review_at_) review_losses(now);
    if (beacon_) network_.send(*beacon_, wire::framed(wire::Kind::kBeacon, wire::Beacon()));
    withdraw_titles();
  }

  // Goes on round the titles from where it left off. Those that are lost do not count against the
  // beat's share, so a drain or a dead disk is told at once.
  void withdraw_titles() {
    auto entry = customers_.lower_bound(check_from_);
    for (std::size_t left = customers_.size(), sound = 0; left > 0 && sound < kChecked; --left) {
      if (entry == customers_.end()) entry = customers_.begin();
      const auto& [title, nodes] = *entry;
      if (held(title) != nullptr) {
        ++sound;
        ++entry;
        continue;
      }
      ++counters_["title_withdrawn"];
      wire::link::Message message;
      message.set_avoid_title(raw(title));
      for (const Links::PeerId node : nodes) links_.send(node, message);
      entry = customers_.erase(entry);
    }
    check_from_ = entry == customers_.end() ? TitleId{} : entry->first;
  }

  void review_losses(Time now) {
    review_at_ = now + kReviewEvery;
    for (const Links::PeerId node : nodes_) {
      policy_.set_repair_share(now, AccessId{node}, sender_.receiver(node).losses.repair_share());
    }
  }

  ServerId id_;
  std::function<Seconds(Time)> date_;
  const Directory& directory_;
  media::Shelf& shelf_;
  wire::Network& network_;
  transport::Counters counters_;
  DiskMeter disk_;
  ReadAhead blocks_;
  Links links_;
  transport::Sender sender_;
  sharing::ServerPolicy policy_;
  Gauges gauges_;
  AdmissionRegistry registry_;
  std::optional<Address> beacon_;  // a group by which each node can tell that multicast reaches it

  std::set<Links::PeerId> nodes_;  // that are up
  // The nodes that must be told if a title can no longer be sent.
  std::map<TitleId, std::set<Links::PeerId>> customers_;
  TitleId check_from_{};
  std::optional<Time> starts_at_;  // until then it answers no node
  bool draining_ = false;
  Time beat_at_{};
  Time review_at_{};
  std::uint64_t feedback_datagrams_ = 0;
};

Server::Server(const Config& config, const Directory& directory, wire::Network& network,
               media::Shelf& shelf)
    : state_(std::make_unique<State>(config, directory, network, shelf)) {}

Server::~Server() = default;

void Server::receive(Time now, Address from, ByteView datagram) {
  state_->receive(now, from, datagram);
}
void Server::advance(Time now) { state_->advance(now); }
Time Server::deadline() const { return state_->deadline(); }
void Server::drain(Time now) { state_->drain(now); }

void Server::note_strain(Time now, const Strain& strain) {
  state_->gauges().note_strain(now, strain);
}
void Server::undrain() { state_->undrain(); }
void Server::set_budget(Rate streams) { state_->gauges().set_budget(streams); }
Troubles Server::troubles() const { return state_->troubles(); }
Status Server::status() const { return state_->status(); }

std::vector<sharing::StreamView> Server::streams_of(TitleId title, Time now) const {
  return state_->policy().streams_of(title, now);
}

std::vector<std::pair<ScreenId, auth::Grant>> Server::open_grants(TitleId edition) const {
  return state_->registry().open_grants(edition);
}

}  // namespace kvod::server
