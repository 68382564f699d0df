#include "film/capture/steward.h"

#include "film/capture/cut/format.h"
#include "film/capture/voters.h"

namespace kvod::capture {
namespace {

using recording::LostVotes;

constexpr Duration kBetweenRollCalls = std::chrono::seconds(1);
constexpr Seconds kWorthTelling = 3;
// Longer than a server takes to restart. A needless change costs only one more copy of the chunks.
constexpr Seconds kReplaceAfter = 10;
// For disks that are mounted late. A recorder's backlog lasts so long at up to 34 Mbit/s.
constexpr Seconds kAwaitDisks = 120;

bool abstains(const std::optional<recording::Reply>& reply) {
  return reply && reply->verdict() != recording::Reply::GRANTED;
}

}  // namespace

recording::Panel& CurrentPanel::of(const Order& order, const ServerAddresses& servers) {
  recording::Panel::Voters voters;
  for (const std::uint32_t voter : order.voters()) {
    const auto found = servers.find(ServerId{voter});
    voters[ServerId{voter}] = found == servers.end() ? std::nullopt : std::optional(found->second);
  }
  if (!panel_ || made_for_ != std::pair(order.term(), voters)) {
    made_for_ = {order.term(), voters};
    panel_.emplace(TitleId{order.id()}, voters, order.term(), random_.next());
  }
  return *panel_;
}

void CurrentPanel::hear(Time now, const recording::Answer& answer) {
  if (panel_) panel_->hear(now, answer);
}

Time CurrentPanel::advance(Time now, std::vector<recording::Call>& calls) {
  if (!panel_) return kNever;
  std::ranges::move(panel_->advance(now), std::back_inserter(calls));
  return panel_->deadline();
}

Steward::Steward(Time now, std::uint64_t seed)
    : panel_(seed), rests_until_(now + kBetweenRollCalls) {}

Steward::Wants Steward::advance(Moment now, const Order& order, const ServerAddresses& servers,
                                Progress progress) {
  Wants wants;
  while ((wants.deadline = panel_.advance(now.time, wants.calls)) == kNever) {
    if (phase_ == Phase::kResting) {
      wants.deadline = rests_until_;
      if (now.time < rests_until_) break;
      order_ = order;
      progress_ = progress;
      const std::string note = note_of(order);
      panel_.of(order, servers).call_roll(now.time, progress.block, note == noted_ ? "" : note);
      phase_ = Phase::kCallingTheRoll;
    } else if (phase_ == Phase::kCallingTheRoll) {
      roll_ = panel_->roll();
      take_attendance(now.date);
      const bool may_seat = std::ranges::any_of(roll_, abstains);
      if (may_seat) panel_->call_roll(now.time, progress_.block);
      phase_ = may_seat ? Phase::kCallingItAgain : Phase::kSeating;
    } else if (phase_ == Phase::kCallingItAgain) {
      seat(now);
      phase_ = Phase::kSeating;
    } else {
      wants.replacement = find_an_absentee(now.date);
      rests_until_ = now.time + kBetweenRollCalls;
      phase_ = Phase::kResting;
    }
  }
  return wants;
}

void Steward::take_attendance(Date now) {
  const std::size_t able = recording::count_able(roll_);
  noted_ = able == roll_.size() ? note_of(order_) : "";
  no_majority_since_ = able >= recording::majority_of(roll_.size())
                           ? std::nullopt
                           : std::optional(no_majority_since_.value_or(now));

  unable_voters_ = panel_->absentees();
  const std::map<ServerId, Date> before = std::exchange(unable_since_, {});
  absent_.clear();
  bool is_worth_telling = false;
  std::size_t place = 0;
  for (const std::uint32_t id : std::set(order_.voters().begin(), order_.voters().end())) {
    const ServerId voter{id};
    const std::optional<recording::Reply>& reply = roll_.at(place++);
    if (reply && reply->verdict() == recording::Reply::GRANTED) continue;
    const Date since = unable_since_[voter] = before.contains(voter) ? before.at(voter) : now;
    // A seat that begins with a later block is as good as any, once the recording has got there.
    if (reply && reply->votes_from() > progress_.block && !no_majority_since_) continue;
    is_worth_telling |= now > after(since, kWorthTelling);
    if (!reply) {
      absent_.insert(voter);
    } else if (reply->votes_from() > progress_.block) {
      unable_voters_.push_back(fmt::format(
          "server:{} has been without its log, and votes only on later blocks: if no majority "
          "returns, see `kvod capture disks-gone`",
          id));
    } else if (reply->has_votes_from()) {
      unable_voters_.push_back(fmt::format("server:{} is catching up", id));
    } else {
      unable_voters_.push_back(fmt::format(
          "server:{} is without its log: mount its disk, or see `kvod capture disks-gone`", id));
    }
  }
  if (!is_worth_telling) unable_voters_.clear();
}

void Steward::seat(Moment now) {
  std::map<std::size_t, recording::Request> seats;
  for (std::size_t voter = 0; voter < roll_.size(); ++voter) {
    if (const std::optional<recording::Request> request = recording::seat_for(
            voter, roll_, panel_->roll(), progress_.block, judge_lost_votes(now.date))) {
      seats[voter] = *request;
    }
  }
  panel_->seat(now.time, seats);
}

// A recorder that has heard the block can only put the same pictures in its place. One that has not
// would put slates over what late disks still hold, so that takes the operator's word.
LostVotes Steward::judge_lost_votes(Date now) const {
  if (!no_majority_since_) return LostVotes::kMayReturn;
  const Timeline timeline = timeline_of(order_);
  const Date aired = air_date(timeline, timeline.first_frame(progress_.block));
  const bool has_waited = progress_.listening_since <= aired &&
                          progress_.block < timeline.blocks() &&
                          now > after(*no_majority_since_, kAwaitDisks);
  return has_waited || ms_of(aired) < order_.disks_gone_ms() ? LostVotes::kGivenUp
                                                             : LostVotes::kMayReturn;
}

std::optional<Steward::Absentee> Steward::find_an_absentee(Date now) const {
  // Without a majority, those that are away may have the only copies of some blocks.
  const Seconds patience = no_majority_since_ ? kAwaitDisks : kReplaceAfter;
  for (const ServerId voter : absent_) {
    if (now > after(unable_since_.at(voter), patience)) return Absentee{order_, voter};
  }
  return std::nullopt;
}

}  // namespace kvod::capture
