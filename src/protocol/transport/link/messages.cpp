#include "protocol/transport/link/messages.h"

#include <array>
#include <cmath>

namespace kvod::transport {
namespace {

using wire::link::Message;

using Edges = google::protobuf::RepeatedField<std::int32_t>;

// So that a message fits a datagram, the last run that it names swallows any beyond.
void put_blocks(Edges& out, const BlockSet& blocks) {
  constexpr int kMostEdges = 100;
  for (const BlockRange run : blocks) {
    if (out.size() == kMostEdges) {
      out.Set(kMostEdges - 1, run.until);
    } else {
      out.Add(run.from);
      out.Add(run.until);
    }
  }
}

BlockSet blocks_of(const Edges& in) {
  BlockSet blocks;
  for (int edge = 1; edge < in.size(); edge += 2) {
    blocks.insert({std::max(0, in[edge - 1]), in[edge]});
  }
  return blocks;
}

// No clock or film is so far from another. A phase may also be "never".
bool is_phase(Seconds offset) { return std::abs(offset) < 1e9 || Phase(offset) == Phase::never(); }
float on_wire(Rate rate) { return static_cast<float>(to_streams(rate)); }

bool is_amount(double amount) { return amount >= 0 && amount < 1e9; }
bool is_use(std::uint32_t use) { return use <= raw(sharing::Use::kScan); }

void put_turnout(wire::link::Turnout& out, const sharing::Turnout& in) {
  out.set_present(on_wire(in.present));
  out.set_guests(on_wire(in.guests));
  out.set_absent(on_wire(in.absent));
  out.set_came(on_wire(in.came));
  out.set_forgotten(on_wire(in.forgotten));
}

std::optional<sharing::Turnout> turnout_of(const wire::link::Turnout& in) {
  const std::array amounts{in.present(), in.guests(), in.absent(), in.came(), in.forgotten()};
  if (!std::ranges::all_of(amounts, is_amount)) return std::nullopt;
  return sharing::Turnout{.present = from_streams(in.present()),
                          .guests = from_streams(in.guests()),
                          .absent = from_streams(in.absent()),
                          .came = from_streams(in.came()),
                          .forgotten = from_streams(in.forgotten())};
}

void put_occupancy(wire::link::Occupancy& out, const sharing::Occupancy& in) {
  constexpr int kMostHomes = 64;  // so that it fits a datagram
  out.set_node(raw(in.node));
  out.set_capacity(on_wire(in.capacity));
  out.set_streams(on_wire(in.streams));
  out.set_exposure(on_wire(in.exposure));
  out.set_pool(on_wire(in.pool));
  out.set_scattering(on_wire(in.scattering));
  out.set_paused(on_wire(in.paused));
  out.set_absent(on_wire(in.absent));
  out.set_hub_had(on_wire(in.hub_had));
  out.set_short_of_time(in.short_of_time);
  out.set_door_shut(in.door_shut);
  out.set_processors(on_wire(in.processors));
  out.set_sessions(on_wire(in.sessions));
  out.set_on_servers(on_wire(in.on_servers));
  put_turnout(*out.mutable_turnout(), in.turnout);
  out.set_life(in.life);
  auto& page = *out.mutable_on_flash();
  page.set_first(in.on_flash.first);
  page.set_last(in.on_flash.last);
  page.mutable_marks()->Add(in.on_flash.marks.begin(), in.on_flash.marks.end());
  for (const auto& [home, streams] : in.guests) {
    if (out.guests_size() == kMostHomes) break;
    auto& guests = *out.add_guests();
    guests.set_home(raw(home));
    guests.set_streams(on_wire(streams));
  }
}

std::optional<sharing::Occupancy> occupancy_of(const wire::link::Occupancy& in) {
  const std::array amounts{in.capacity(),   in.streams(),  in.exposure(),  in.pool(),
                           in.scattering(), in.paused(),   in.absent(),    in.hub_had(),
                           in.processors(), in.sessions(), in.on_servers()};
  const std::optional<sharing::Turnout> turnout = turnout_of(in.turnout());
  if (!turnout || !std::ranges::all_of(amounts, is_amount)) return std::nullopt;
  sharing::Occupancy out{.node = AccessId{in.node()},
                         .capacity = from_streams(in.capacity()),
                         .streams = from_streams(in.streams()),
                         .exposure = from_streams(in.exposure()),
                         .pool = from_streams(in.pool()),
                         .scattering = from_streams(in.scattering()),
                         .paused = from_streams(in.paused()),
                         .absent = from_streams(in.absent()),
                         .hub_had = from_streams(in.hub_had())};
  out.short_of_time = in.short_of_time();
  out.door_shut = in.door_shut();
  out.processors = from_streams(in.processors());
  out.sessions = from_streams(in.sessions());
  out.on_servers = from_streams(in.on_servers());
  out.turnout = *turnout;
  out.life = in.life();
  const auto& page = in.on_flash();
  if (std::cmp_greater(page.marks_size(), sharing::FlashPage::kMostTitles)) return std::nullopt;
  out.on_flash = {page.first(), page.last(), {page.marks().begin(), page.marks().end()}};
  for (const auto& guests : in.guests()) {
    if (!is_amount(guests.streams())) continue;
    out.guests[AccessId{guests.home()}] = from_streams(guests.streams());
  }
  return out;
}

std::optional<sharing::ServiceGroupReport> report_of(const wire::link::ServiceGroupReport& in) {
  if (std::cmp_greater(in.shares_size(), sharing::ServiceGroupReport::kMostShares)) return {};
  sharing::ServiceGroupReport out{.node = AccessId{in.node()}, .life = in.life()};
  for (const auto peer : in.peers()) out.peers.push_back(AccessId{peer});
  for (const auto& share : in.shares()) {
    const std::array amounts{share.leased(), share.paused(),  share.booked(), share.in_crowds(),
                             share.spread(), share.absent(),  share.guests(), share.claimed(),
                             share.turn(),   share.starting()};
    const std::optional<sharing::Turnout> turnout = turnout_of(share.turnout());
    if (!turnout || !std::ranges::all_of(amounts, is_amount)) return {};
    out.shares.push_back({.group = ServiceGroupId{share.group()},
                          .leased = from_streams(share.leased()),
                          .paused = from_streams(share.paused()),
                          .booked = from_streams(share.booked()),
                          .in_crowds = from_streams(share.in_crowds()),
                          .spread = from_streams(share.spread()),
                          .absent = from_streams(share.absent()),
                          .guests = from_streams(share.guests()),
                          .claimed = from_streams(share.claimed()),
                          .turn = from_streams(share.turn()),
                          .ticket = share.ticket(),
                          .starting = from_streams(share.starting()),
                          .is_short = share.is_short(),
                          .start_waited = share.start_waited_s(),
                          .room_waited = share.room_waited_s(),
                          .turnout = *turnout});
  }
  return out;
}

struct Encoder {
  Message& message;
  Seconds offset = 0;

  void operator()(const sharing::Subscribe& in) const {
    auto& out = *message.mutable_subscribe();
    out.set_feed(raw(in.feed));
    out.set_title(raw(in.title));
    out.set_scan_track(in.track == Track::kScan);
    out.set_use(raw(in.use));
    out.set_stream(raw(in.stream));
    put_blocks(*out.mutable_blocks(), in.blocks);
    out.set_phase((in.phase - offset).offset());
    out.set_priority(raw(in.priority));
    out.set_replaces(raw(in.replaces));
    out.set_unicast(in.unicast);
    out.set_hurried(in.hurried);
    out.set_has_choice(in.has_choice);
  }
  void operator()(const sharing::Amend& in) const {
    auto& out = *message.mutable_amend();
    out.set_feed(raw(in.feed));
    put_blocks(*out.mutable_blocks(), in.blocks);
    put_blocks(*out.mutable_leading(), in.leading);
  }
  void operator()(const sharing::Unsubscribe& in) const {
    message.mutable_unsubscribe()->set_feed(raw(in.feed));
    message.mutable_unsubscribe()->set_at_once(in.at_once);
  }
  void operator()(const sharing::Position& in) const {
    auto& out = *message.mutable_position();
    out.set_title(raw(in.title));
    out.set_viewer(raw(in.viewer));
    out.set_need((in.need - offset).offset());
    out.set_room(static_cast<float>(in.room));
    out.set_reach(static_cast<float>(in.reach));
    out.set_playing(in.playing);
    out.set_to_planner(in.to_planner);
  }
  void operator()(const sharing::Outlook& in) const {
    auto& out = *message.mutable_outlook();
    out.set_exposure(on_wire(in.exposure));
    out.set_stream_worth(static_cast<float>(in.stream_worth));
    out.set_lacks_a_server(in.lacks_a_server);
    out.set_absent(on_wire(in.absent));
    out.set_hub(raw(in.hub));
    if (in.lost_site) out.set_lost_site(raw(*in.lost_site));
    out.set_paused(on_wire(in.paused));
  }
  void operator()(const sharing::ForPeers& in) const {
    auto& out = *message.mutable_for_peers();
    for (const AccessId peer : in.peers) out.add_peers(raw(peer));
    put_occupancy(*out.mutable_occupancy(), in.occupancy);
  }
  void operator()(const sharing::Occupancy& in) const {
    put_occupancy(*message.mutable_occupancy(), in);
  }
  void operator()(const sharing::ServiceGroupReport& in) const {
    auto& report = *message.mutable_service_groups();
    report.set_node(raw(in.node));
    report.set_life(in.life);
    for (const AccessId peer : in.peers) report.add_peers(raw(peer));
    for (const sharing::ServiceGroupShare& share : in.shares) {
      auto& out = *report.add_shares();
      out.set_group(raw(share.group));
      out.set_leased(on_wire(share.leased));
      out.set_paused(on_wire(share.paused));
      out.set_start_waited_s(share.start_waited);
      out.set_room_waited_s(share.room_waited);
      out.set_booked(on_wire(share.booked));
      out.set_in_crowds(on_wire(share.in_crowds));
      out.set_spread(on_wire(share.spread));
      out.set_absent(on_wire(share.absent));
      out.set_guests(on_wire(share.guests));
      out.set_claimed(on_wire(share.claimed));
      out.set_turn(on_wire(share.turn));
      out.set_ticket(share.ticket);
      out.set_starting(on_wire(share.starting));
      out.set_is_short(share.is_short);
      put_turnout(*out.mutable_turnout(), share.turnout);
    }
  }
  void operator()(const sharing::Granted& in) const {
    auto& out = *message.mutable_granted();
    out.set_feed(raw(in.feed));
    out.set_stream(raw(in.stream));
    out.set_phase(in.phase.offset());
  }
  void operator()(const sharing::Denied& in) const {
    auto& out = *message.mutable_denied();
    out.set_feed(raw(in.feed));
    out.set_reason(raw(in.reason));
  }
  void operator()(const sharing::StreamNews& in) const {
    auto& out = *message.mutable_news();
    out.set_title(raw(in.title));
    out.set_stream(raw(in.stream));
    put_blocks(*out.mutable_blocks(), in.blocks);
    out.set_phase(in.phase.offset());
  }
  void operator()(const sharing::Advice& in) const {
    auto& out = *message.mutable_advice();
    out.set_viewer(raw(in.viewer));
    out.set_leads(in.leads);
  }
  void operator()(const sharing::Load& in) const {
    auto& out = *message.mutable_load();
    out.set_reserved(on_wire(in.reserved));
    out.set_capacity(on_wire(in.capacity));
    out.set_for_newcomers(on_wire(in.for_newcomers));
    out.set_waiting(in.waiting);
    out.set_lasting(on_wire(in.lasting));
    out.set_free(on_wire(in.free));
    out.set_lacks_time(in.lacks_time);
  }
};

}  // namespace

Message encode(const sharing::ToServer& message, Seconds offset) {
  Message out;
  std::visit(Encoder{out, offset}, message);
  return out;
}

Message encode(const sharing::ToAccess& message) {
  Message out;
  std::visit(Encoder{out}, message);
  return out;
}

std::optional<sharing::ToServer> decode_to_server(const Message& message) {
  switch (message.body_case()) {
    case Message::kSubscribe: {
      const auto& in = message.subscribe();
      if (!is_phase(in.phase()) || !is_use(in.use())) break;
      if (in.priority() > raw(sharing::Priority::kNewcomer)) break;
      return sharing::Subscribe{.feed = FeedId{in.feed()},
                                .title = TitleId{in.title()},
                                .track = in.scan_track() ? Track::kScan : Track::kPlay,
                                .use = static_cast<sharing::Use>(in.use()),
                                .stream = StreamId{in.stream()},
                                .blocks = blocks_of(in.blocks()),
                                .phase = Phase(in.phase()),
                                .priority = static_cast<sharing::Priority>(in.priority()),
                                .replaces = FeedId{in.replaces()},
                                .unicast = in.unicast(),
                                .hurried = in.hurried(),
                                .has_choice = in.has_choice()};
    }
    case Message::kAmend: {
      const auto& in = message.amend();
      return sharing::Amend{FeedId{in.feed()}, blocks_of(in.blocks()), blocks_of(in.leading())};
    }
    case Message::kUnsubscribe:
      return sharing::Unsubscribe{FeedId{message.unsubscribe().feed()},
                                  message.unsubscribe().at_once()};
    case Message::kPosition: {
      const auto& in = message.position();
      if (!is_phase(in.need()) || !is_amount(in.room()) || !is_amount(in.reach())) break;
      return sharing::Position{.title = TitleId{in.title()},
                               .viewer = ViewerId{in.viewer()},
                               .need = Phase(in.need()),
                               .room = in.room(),
                               .reach = in.reach(),
                               .playing = in.playing(),
                               .to_planner = in.to_planner()};
    }
    case Message::kOutlook: {
      const auto& in = message.outlook();
      const std::array amounts{in.exposure(), in.stream_worth(), in.paused(), in.absent()};
      if (!std::ranges::all_of(amounts, is_amount)) break;
      return sharing::Outlook{
          .exposure = from_streams(in.exposure()),
          .stream_worth = in.stream_worth(),
          .lacks_a_server = in.lacks_a_server(),
          .paused = from_streams(in.paused()),
          .absent = from_streams(in.absent()),
          .hub = AccessId{in.hub()},
          .lost_site = in.has_lost_site() ? std::optional(ServerId{in.lost_site()}) : std::nullopt};
    }
    case Message::kServiceGroups:
      return report_of(message.service_groups());
    case Message::kForPeers: {
      const auto occupancy = occupancy_of(message.for_peers().occupancy());
      if (!occupancy) break;
      sharing::ForPeers word{.occupancy = *occupancy};
      for (const auto peer : message.for_peers().peers()) word.peers.push_back(AccessId{peer});
      return word;
    }
    default:
      break;
  }
  return std::nullopt;
}

std::optional<sharing::ToAccess> decode_to_access(const Message& message, Seconds offset) {
  switch (message.body_case()) {
    case Message::kGranted: {
      const auto& in = message.granted();
      if (!is_phase(in.phase())) break;
      return sharing::Granted{FeedId{in.feed()}, StreamId{in.stream()}, Phase(in.phase()) + offset};
    }
    case Message::kDenied: {
      const auto& in = message.denied();
      if (in.reason() > raw(sharing::Denied::Reason::kNoTime)) break;
      return sharing::Denied{FeedId{in.feed()}, static_cast<sharing::Denied::Reason>(in.reason())};
    }
    case Message::kNews: {
      const auto& in = message.news();
      if (!is_phase(in.phase())) break;
      return sharing::StreamNews{.title = TitleId{in.title()},
                                 .stream = StreamId{in.stream()},
                                 .blocks = blocks_of(in.blocks()),
                                 .phase = Phase(in.phase()) + offset};
    }
    case Message::kAdvice:
      return sharing::Advice{ViewerId{message.advice().viewer()}, message.advice().leads()};
    case Message::kLoad: {
      const auto& in = message.load();
      if (!is_amount(in.reserved()) || !is_amount(in.capacity())) break;
      if (!is_amount(in.for_newcomers()) || !is_amount(in.lasting())) break;
      if (!is_amount(std::abs(in.free()))) break;
      return sharing::Load{.reserved = from_streams(in.reserved()),
                           .capacity = from_streams(in.capacity()),
                           .for_newcomers = from_streams(in.for_newcomers()),
                           .waiting = in.waiting(),
                           .lasting = from_streams(in.lasting()),
                           .free = from_streams(in.free()),
                           .lacks_time = in.lacks_time()};
    }
    case Message::kServiceGroups:
      return report_of(message.service_groups());
    case Message::kOccupancy:
      return occupancy_of(message.occupancy());
    default:
      break;
  }
  return std::nullopt;
}

}  // namespace kvod::transport
