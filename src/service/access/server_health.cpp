#include "service/access/server_health.h"

#include <fmt/format.h>

#include <cmath>

namespace kvod::access {
namespace {

using namespace std::chrono_literals;

constexpr Seconds kRemembered = 1.5;
// The core should lose a hundredth at most. This is after parity, and leaves out blocks' ends.
constexpr double kMostLost = 0.05;
// A full server also leaves some asks unanswered, but sends far more than it withholds.
constexpr double kMostWithheld = 0.33;
constexpr double kFewestBlocks = 6;  // fewer may be chance, and repair copes with them
constexpr Duration kActAgain = 1s;
constexpr int kChecksAfterDamage = 1000;  // blocks

constexpr Duration kSampleEvery = 250ms;
constexpr double kWholeEnough = 0.95;
constexpr int kCreditToTrust = 20;  // samples
constexpr int kCostOfFailure = 5;
constexpr Duration kWorthTelling = 10s;

}  // namespace

void ServerHealth::Record::lost(TitleId title, std::size_t packets) {
  lost_ += static_cast<double>(packets);
  ++blocks_harmed_;
  title_ = title;
}

void ServerHealth::Record::withheld(TitleId title, double packets) {
  withheld_ += packets;
  ++blocks_harmed_;
  title_ = title;
}

void ServerHealth::Record::damaged(Time now, const wire::BlockName& name, std::size_t packets) {
  lost(name.title, packets);
  checks_left_ = kChecksAfterDamage;
  damaged_at_ = now;
  if (name == sample_) sample_share_ = 0;
}

bool ServerHealth::Record::take_check() {
  return std::exchange(checks_left_, std::max(0, checks_left_ - 1)) > 0;
}

bool ServerHealth::Record::take_sample(const wire::BlockName& name, wire::Shape shape,
                                       std::size_t packets) {
  if (name != sample_) return false;
  sample_share_ += static_cast<double>(packets) / static_cast<double>(shape.packets());
  return checks_left_ == 0;
}

void ServerHealth::Record::fade(double part) {
  for (double* count : {&arrived_, &lost_, &withheld_, &blocks_harmed_}) *count *= part;
}

double ServerHealth::Record::harm() const {
  return (lost_ / kMostLost + withheld_ / kMostWithheld) / (1 + arrived_ + lost_ + withheld_);
}

void ServerHealth::suspect_holders_of(TitleId title) {
  for (const ServerId holder : directory_.holders(title)) {
    records_[holder].checks_left_ = kChecksAfterDamage;
  }
}

void ServerHealth::review(Time now, bool late, bool is_choked) {
  const double kept = std::exp(-to_seconds(now - std::exchange(reviewed_at_, now)) / kRemembered);
  const bool own_fault = is_choked || is_own_fault();
  for (auto& [server, record] : records_) {
    const bool up = links_.is_up(raw(server));
    record.fade(late || !up ? 0 : kept);
    if (own_fault) {
      trust(now, server, record);
    } else if (record.blocks_harmed_ >= kFewestBlocks && record.harm() > 1) {
      distrust(now, server, record);
    }
    if (up && !record.is_trusted() && now >= record.sample_at_) sample(now, server, record);
  }
}

// So it is if most of the servers that it uses seem to lose film, or the only one that it has.
bool ServerHealth::is_own_fault() const {
  int in_use = 0;
  int suspects = 0;
  for (const auto& [server, record] : records_) {
    if (!links_.is_up(raw(server))) continue;
    const bool suspect =
        !record.is_trusted() || (record.blocks_harmed_ >= 1 && record.harm() > 0.5);
    if (suspect) ++suspects;
    if (suspect || record.arrived_ >= 1) ++in_use;
  }
  return links_.count_up() < 2 || (suspects > 1 && 2 * suspects > in_use);
}

bool ServerHealth::most_lose_film() const {
  int losing = 0;
  int sound = 0;
  for (const auto& [server, record] : records_) {
    if (record.arrived_ < 1) continue;
    ++(record.lost_ > kMostLost / 2 * record.arrived_ ? losing : sound);
  }
  return losing > sound && (losing > 1 || links_.count_up() == 1);
}

bool ServerHealth::finds_damage(Time now) const {
  return std::ranges::any_of(records_,
                             [now](const auto& each) { return each.second.damages(now); });
}

void ServerHealth::distrust(Time now, ServerId server, Record& record) {
  if (now < record.act_at_) return;
  record.act_at_ = now + kActAgain;
  record.credit_ = 0;
  if (record.is_trusted()) ++counters_["servers_distrusted"];
  record.distrusted_since_ = std::min(record.distrusted_since_, now);
  judged_(now, server, false);
}

void ServerHealth::trust(Time now, ServerId server, Record& record) {
  if (std::exchange(record.distrusted_since_, kNever) == kNever) return;
  record.sample_.reset();
  ++counters_["servers_trusted_again"];
  judged_(now, server, true);
}

void ServerHealth::sample(Time now, ServerId server, Record& record) {
  if (record.sample_) {
    const bool whole = record.sample_share_ >= kWholeEnough;
    record.credit_ = std::max(0, record.credit_ + (whole ? 1 : -kCostOfFailure));
  }
  // With no title to ask for, only use can show whether it is well.
  const Title* title = directory_.find(record.title_);
  const bool holds = title != nullptr && std::ranges::count(directory_.holders(title->id), server);
  if (record.credit_ >= kCreditToTrust || !holds) return trust(now, server, record);

  // Of a programme that is being recorded, only the beginning is sure to be there.
  const BlockIndex blocks = title->timeline.extent.live_since ? 1 : title->timeline.blocks();
  const auto block = static_cast<BlockIndex>(random_.below(blocks));
  record.sample_ = {title->id, wire::Track::kPlay, block};
  record.sample_at_ = now + kSampleEvery;
  record.sample_share_ = 0;
  wire::link::Ask ask;
  ask.set_title(raw(title->id));
  ask.set_block(block);
  links_.ask(now, raw(server), {&ask, 1});
}

Troubles ServerHealth::troubles(Time now) const {
  std::vector<std::uint32_t> lossy;
  for (const auto& [server, record] : records_) {
    const bool lasts = record.distrusted_since_ <= now - kWorthTelling;
    if ((lasts || record.damages(now)) && links_.is_up(raw(server))) lossy.push_back(raw(server));
  }
  if (lossy.empty()) return {};
  return {{"server_lossy",
           fmt::format("film from server {} is lost or damaged on its way here, so it takes what "
                       "it can from other servers; look at that server's link, MTU and memory",
                       fmt::join(lossy, ", "))}};
}

}  // namespace kvod::access
