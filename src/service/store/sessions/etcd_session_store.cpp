#include "service/store/sessions/etcd_session_store.h"

#include "base/core/crowd_subscribers.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"
#include "service/store/sessions/dispatcher.h"
#include "service/store/sessions/households.h"
#include "service/store/sessions/save_request.h"

namespace kvod::store {
namespace {

using Clock = std::chrono::steady_clock;
using Lane = Backlog::Lane;

std::vector<Entry> overwrite(const std::string& key, const std::string& /*before*/,
                             const std::string& after) {
  return {{key, after}};
}

template <typename Record>
Record read_or_new(Record (*decode)(std::string_view), const std::string& value) {
  return value.empty() ? Record{} : decode(value);
}

constexpr BatchWriter::Kind kRecord{[](std::string_view value) { decode_report(value); },
                                    overwrite};
constexpr BatchWriter::Kind kHousehold{
    [](std::string_view value) { decode_household(value); },
    [](const std::string& key, const std::string& before, const std::string& after) {
      return household_entries(SubscriberId{keys::id_in(key)},
                               read_or_new(decode_household, before),
                               read_or_new(decode_household, after));
    }};

// Makes a change to a record into a change to its value. A record that holds nothing has none.
template <typename Record, typename Change>
BatchWriter::Change edit(Record (*decode)(std::string_view), Change change) {
  return [decode, change = std::move(change)](std::string& value) {
    const Record before = read_or_new(decode, value);
    Record after = before;
    BatchWriter::Answer answer = change(after);
    if (after != before) value = after == Record{} ? "" : encode(after);
    return answer;
  };
}

// A session that was paused or cut off must not bring back what has been erased since it began.
BatchWriter::Bar if_forgotten(SubscriberId subscriber, Date began, BatchWriter::Answer answer) {
  return {keys::forgotten(subscriber, began), keys::forgotten(subscriber, Date::max()),
          std::move(answer)};
}

}  // namespace

constexpr BatchWriter::Kind kViewingValue{[](std::string_view value) { decode_viewing(value); },
                                          overwrite};

BatchWriter::Request request_for(const Save& save, std::function<Date()> date,
                                 const std::function<void(Time, SaveOutcome)>& done) {
  const auto apply = [save, date = std::move(date), done](ViewingRecord& record) {
    return [done, outcome = record.save(save, date())](Time now) { done(now, outcome); };
  };
  const auto barred = [done](Time now) { done(now, SaveOutcome::kBarred); };
  return {edit(decode_viewing, apply), if_forgotten(save.viewing.subscriber, save.began, barred)};
}

EtcdSessionStore::EtcdSessionStore(const StoreConfig& config, Post post, AnchorOf anchor_of,
                                   StopListFollower::Memory memory)
    : config_(config),
      post_(std::move(post)),
      anchor_of_(std::move(anchor_of)),
      clock_(config),
      dispatcher_(std::make_unique<Dispatcher>(config, clock_, post_)),
      stop_list_(config, post_, std::move(memory), {},
                 [this](const Deed& deed) { dispatcher_->hear(deed); }) {}

EtcdSessionStore::~EtcdSessionStore() = default;

void EtcdSessionStore::list(SubscriberId subscriber, Lister::Done done) {
  const std::optional<std::uint32_t> group = dispatcher_->map().group_of(slice_of(subscriber));
  if (!group) return;
  listers_
      .try_emplace(*group, config_.of_group(*group), *dispatcher_, post_,
                   std::bind_front(&EtcdSessionStore::list, this))
      .first->second.list(subscriber, std::move(done));
}

void EtcdSessionStore::recall(Viewing viewing, std::uint8_t screen,
                              std::function<void(Time, const Recalled&)> done) {
  // A restore may have brought back what was erased, and not yet have erased it again.
  const auto orders = stop_list().orders.find(viewing.subscriber);
  const std::optional<Date> forgotten =
      orders == stop_list().orders.end() ? std::nullopt : orders->second.forgotten;
  const auto recall = [screen, forgotten, done = std::move(done)](ViewingRecord& stored) {
    ViewingRecord record = stored;
    if (forgotten) record.forget(*forgotten);
    return [done, recalled = record.recall(screen)](Time now) { done(now, recalled); };
  };
  dispatcher_->submit(slice_of(viewing.subscriber), Lane::kResumes,
                      {keys::of(viewing),
                       kViewingValue,
                       anchor_of(viewing),
                       {edit(decode_viewing, recall)},
                       Clock::now()});
}

void EtcdSessionStore::save(const Save& save, std::function<void(Time, SaveOutcome)> done) {
  const std::optional<PendingSaves::Done> answer = pending_saves_.add(save, std::move(done));
  if (!answer) return;
  const auto date = [this] { return clock_.date(Clock::now()).value_or(date_now()); };
  const SubscriberId subscriber = save.viewing.subscriber;
  dispatcher_->submit(slice_of(subscriber), save.is_relayed ? Lane::kRelayed : Lane::kOwed,
                      {keys::of(save.viewing), kViewingValue, anchor_of(save.viewing),
                       request_for(save, date, *answer), Clock::now()});
}

void EtcdSessionStore::report(const SessionReport& report, std::function<void(Time)> done) {
  BatchWriter::Answer half_done = [left = std::make_shared<int>(2),
                                   done = std::move(done)](Time now) {
    if (--*left == 0) done(now);
  };
  const auto merge = [=](Bill& bill) {
    bill.merge(report);
    return half_done;
  };
  const auto seat = [=, this](Household& household) {
    household.hear(report, clock_.date(Clock::now()).value_or(date_now()));
    return half_done;
  };
  const SubscriberId subscriber = report.name.subscriber;
  const std::optional<int> crowd = crowd_of(subscriber);
  const std::string anchor = crowd ? keys::crowd_present(*crowd) : "";
  const BatchWriter::Bar bar = if_forgotten(subscriber, report.name.began, half_done);
  // A closing save is answered only once its last report is stored.
  const Lane lane = report.is_final() ? Lane::kOwed : Lane::kOthers;
  const int slice = slice_of(subscriber);
  dispatcher_->submit(slice, lane,
                      {keys::of(Bill::name_for(report)),
                       kRecord,
                       anchor,
                       {edit(decode_bill, merge), bar},
                       Clock::now()});
  dispatcher_->submit(slice, lane,
                      {keys::household(subscriber),
                       kHousehold,
                       anchor,
                       {edit(decode_household, seat), bar},
                       Clock::now()});
}

EtcdSessionStore::Counters EtcdSessionStore::counters() const { return dispatcher_->counters(); }

}  // namespace kvod::store
