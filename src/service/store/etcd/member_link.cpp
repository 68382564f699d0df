#include "service/store/etcd/member_link.h"

#include <algorithm>

#include "service/store/etcd/kv_codec.h"
#include "service/store/etcd/verdicts.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kGuardDeadline = 1s;
constexpr Duration kLongestGuardDeadline = 4s;  // for one that is short of processors
constexpr Duration kBetweenDoubts = 5s;

}  // namespace

MemberLink::MemberLink(StoreConfig config, std::size_t member, std::stop_token stop)
    : config_(std::move(config)),
      member_(member),
      stop_(std::move(stop)),
      address_(config_.members[member]),
      etcd_(config_, address_, stop_),
      grpc_(config_, address_, stop_),
      guard_deadline_(kGuardDeadline) {}

Connection& MemberLink::prepare(Connection& connection) {
  const Address latest = config_.latest_move->members_or(config_.members)[member_];
  if (std::exchange(address_, latest) != latest) {
    etcd_ = Connection(config_, latest, stop_);
    grpc_ = Connection(config_, latest, stop_);
  }
  if (!connection.is_open()) consulted_.reset();
  return connection;
}

kv::TransactionResult MemberLink::transact(const kv::Transaction& request, Duration deadline) {
  return parse_result(
      prepare(grpc_).call("/etcdserverpb.KV/Txn", request.SerializeAsString(), deadline), request);
}

Json MemberLink::post(std::string_view path, const std::string& body, Duration deadline) {
  Json answer = parse_answer(etcd().post(path, body, deadline));
  if (!answer.contains("header") && !answer.contains("result")) {
    throw Unanswered("an answer has no header");
  }
  return answer;
}

GuardReport::Data MemberLink::data(Duration age) {
  static Verdicts shared;
  const Time now = std::chrono::steady_clock::now();
  const Verdicts::Verdict last = shared.of(address_);
  // One from before this link's own may be of an etcd that has since been restarted.
  if (consulted_ && last.asked > *consulted_) {
    consulted_ = last.asked;
    data_ = last.data;
  }
  if (consulted_ && now - *consulted_ < age) return data_;
  if (!shared.may_ask(address_, now, guard_deadline_)) return shared.of(address_).data;
  try {
    const GuardReport report = ask_guard(config_, address_, guard_deadline_, stop_);
    config_.latest_move->hear(report.placement);
    // Until it has matched the third member too, a copy may only repeat its source's damage.
    // Nor does damage that is found in it clear its source.
    data_ = report.is_copy ? GuardReport::Data::kDisputed : report.data;
    shared.note(address_, {now, data_}, std::chrono::steady_clock::now());
    guard_deadline_ = std::clamp(3 * (std::chrono::steady_clock::now() - now), kGuardDeadline,
                                 kLongestGuardDeadline);
  } catch (const Unanswered&) {
    data_ = GuardReport::Data::kUnchecked;
    if (std::chrono::steady_clock::now() - now >= guard_deadline_) {
      guard_deadline_ = std::min(2 * guard_deadline_, kLongestGuardDeadline);
    }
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
