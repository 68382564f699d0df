#include "film/capture/steward.h"

#include "film/capture/cut/format.h"
#include "film/capture/voters.h"
#include "film/recording/proposal.h"

namespace kvod::capture {
namespace {

using recording::LostVotes;

constexpr Seconds kWorthTelling = 3;
// Longer than a server takes to restart. A needless change costs only one more copy of the chunks.
constexpr Seconds kReplaceAfter = 10;
// For disks that are mounted late. A recorder's backlog lasts so long at up to 34 Mbit/s.
constexpr Seconds kAwaitDisks = 120;

}  // namespace

recording::Panel& CurrentPanel::of(const Order& order, const ServerAddresses& servers,
                                   const auth::Keys& keys) {
  recording::Panel::Voters voters;
  for (const std::uint32_t voter : order.voters()) {
    const auto found = servers.find(ServerId{voter});
    voters[ServerId{voter}] = found == servers.end() ? std::nullopt : std::optional(found->second);
  }
  if (!panel_ || made_for_ != std::pair(order.term(), voters)) {
    made_for_ = {order.term(), voters};
    panel_ = std::make_unique<recording::Panel>(TitleId{order.id()}, voters, keys, order.term());
  }
  return *panel_;
}

std::vector<std::string> Steward::call_roll(const Order& order, const ServerAddresses& servers,
                                            Progress progress) {
  recording::Panel& panel = panel_.of(order, servers, site_.cluster.keys);
  const std::string note = note_of(order);
  const recording::Roll roll = panel.call_roll(progress.block, note == noted_ ? "" : note);
  const Date now = site_.date();
  const std::size_t able = recording::count_able(roll);
  noted_ = able == roll.size() ? note : "";
  no_majority_since_ = able >= recording::majority_of(roll.size())
                           ? std::nullopt
                           : std::optional(no_majority_since_.value_or(now));

  std::vector<std::string> sentences = panel.absentees();
  const std::map<ServerId, Date> before = std::exchange(unable_since_, {});
  absent_.clear();
  bool is_worth_telling = false;
  std::size_t place = 0;
  for (const std::uint32_t id : std::set(order.voters().begin(), order.voters().end())) {
    const ServerId voter{id};
    const std::optional<recording::Reply>& reply = roll.at(place++);
    if (reply && reply->verdict() == recording::Reply::GRANTED) continue;
    const Date since = unable_since_[voter] = before.contains(voter) ? before.at(voter) : now;
    // A seat that begins with a later block is as good as any, once the recording has got there.
    if (reply && reply->votes_from() > progress.block && !no_majority_since_) continue;
    is_worth_telling |= now > after(since, kWorthTelling);
    if (!reply) {
      absent_.insert(voter);
    } else if (reply->has_votes_from()) {
      sentences.push_back(fmt::format("server:{} is catching up", id));
    } else {
      sentences.push_back(fmt::format(
          "server:{} is without its log: mount its disk, or see `kvod capture disks-gone`", id));
    }
  }
  panel.seat(roll, progress.block, judge_lost_votes(order, progress));
  return is_worth_telling ? sentences : std::vector<std::string>();
}

// A recorder that has heard the block can only put the same pictures in its place. One that has not
// would put slates over what late disks still hold, so that takes the operator's word.
LostVotes Steward::judge_lost_votes(const Order& order, Progress progress) const {
  if (!no_majority_since_) return LostVotes::kMayReturn;
  const Timeline timeline = timeline_of(order);
  const Date aired = air_date(timeline, timeline.first_frame(progress.block));
  const bool has_waited = progress.listening_since <= aired && progress.block < timeline.blocks() &&
                          site_.date() > after(*no_majority_since_, kAwaitDisks);
  return has_waited || ms_of(aired) < order.disks_gone_ms() ? LostVotes::kGivenUp
                                                            : LostVotes::kMayReturn;
}

void Steward::replace_an_absentee(const Order& order, const std::stop_token& stop) {
  // Without a majority, those that are away may have the only copies of some blocks.
  const Seconds patience = no_majority_since_ ? kAwaitDisks : kReplaceAfter;
  for (const ServerId voter : absent_) {
    if (site_.date() > after(unable_since_.at(voter), patience)) {
      return replace_voter(order, voter, site_, stop);
    }
  }
}

}  // namespace kvod::capture
