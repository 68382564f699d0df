#include "service/store/etcd/member_link.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kGuardDeadline = 1s;
constexpr Duration kBetweenDoubts = 5s;

}  // namespace

MemberLink::MemberLink(StoreConfig config, std::size_t member, std::stop_token stop)
    : config_(std::move(config)),
      member_(member),
      stop_(std::move(stop)),
      address_(config_.members[member]),
      etcd_(config_, address_, stop_) {}

Connection& MemberLink::etcd() {
  const Address latest = config_.latest_move->members_or(config_.members)[member_];
  if (std::exchange(address_, latest) != latest) etcd_ = Connection(config_, latest, stop_);
  if (!etcd_.is_open()) consulted_.reset();
  return etcd_;
}

Json MemberLink::post(std::string_view path, const std::string& body, Duration deadline) {
  Json answer = parse_answer(etcd().post(path, body, deadline));
  if (!answer.contains("header") && !answer.contains("result")) {
    throw Unanswered("an answer has no header");
  }
  return answer;
}

GuardReport::Data MemberLink::data(Duration age) {
  if (consulted_ && std::chrono::steady_clock::now() - *consulted_ < age) return data_;
  try {
    const GuardReport report = ask_guard(config_, address_, kGuardDeadline, stop_);
    config_.latest_move->hear(report.placement);
    data_ = report.data;
  } catch (const Unanswered&) {
    data_ = GuardReport::Data::kUnchecked;
  }
  consulted_ = std::chrono::steady_clock::now();
  return data_;
}

void MemberLink::raise_doubt() {
  const Time now = std::chrono::steady_clock::now();
  if (now < next_doubt_) return;
  next_doubt_ = now + kBetweenDoubts;
  store::raise_doubt(config_, address_, stop_);
}

}  // namespace kvod::store
