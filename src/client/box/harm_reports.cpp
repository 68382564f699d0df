#include "client/box/harm_reports.h"

namespace kvod::box {
namespace {

// A whole neighborhood may be owing, and its nodes have better things to do when they are back.
constexpr Duration kRepeat = std::chrono::seconds(5);
constexpr std::size_t kTriesAtOwnNode = 3;
constexpr std::size_t kMostOwed = 100;

}  // namespace

void HarmReports::add(Time now, wire::HarmReport report, Address node) {
  if (owed_.size() < kMostOwed) owed_.push_back({std::move(report), node});
  if (next_ == kNever) next_ = now;
  advance(now);
}

void HarmReports::receive(Time now, const wire::HarmReport& answer) {
  if (owed_.empty() || answer.session() != owed_.front().report.session()) return;
  owed_.pop_front();
  tries_ = 0;
  next_ = owed_.empty() ? kNever : now;
}

void HarmReports::advance(Time now) {
  if (now < next_) return;
  const auto& [report, own_node] = owed_.front();
  wire::FromBox message;
  *message.mutable_harm_report() = report;
  const std::vector<Address> nodes = hub_.addresses();
  uplink_.send(tries_ < kTriesAtOwnNode ? own_node : nodes[tries_ % nodes.size()], message);
  ++tries_;
  next_ = now + kRepeat;
}

}  // namespace kvod::box
