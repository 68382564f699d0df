#include "protocol/transport/send/consignment.h"

#include "base/core/prefetch.h"
#include "protocol/transport/send/rider.h"

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

constexpr BlockIndex kLookAhead = 2;
// A server's stream may run a tenth of a second behind the one that reads it, and clocks drift.
constexpr Duration kOverdue = 180ms;
constexpr Duration kLookAgain = 200ms;  // in case the news of a block is missed
// By then the box has shown the block as a gap, and wants the ones after it.
constexpr Duration kPatience = 4s;

}  // namespace

Consignment::Consignment(Depot& depot, LaneIndex lane, const Course& course, Rider* rider)
    : depot_(depot), id_{lane, ++depot.serials_}, course_(course), rider_(rider) {
  depot.consignments_[id_.serial] = this;
}

void Consignment::add(Time now, const BlockSet& blocks, std::optional<order::Grant> grant,
                      std::size_t hearers) {
  due_.insert(blocks);
  depot_.arrears.count_owed(now, blocks.size());
  depot_.lanes.post(id_.lane, order::Add{id_, blocks, course_.purpose, grant, hearers});
  depot_.timers_.fire_soon(*this);
}

void Consignment::skip_to(BlockIndex block) {
  if (empty() || block <= first()) return;
  depot_.lanes.post(id_.lane, order::Skip{id_, block});
  forget({first(), block});
}

void Consignment::prefetch() const {
  if (rider_ != nullptr) kvod::prefetch(&rider_->receiver.losses, sizeof(LossRecord));
}

void Consignment::hear(Time now, const report::Gone& gone) {
  if (gone.packets > 0) {
    sent_last_ = gone.blocks.from;
    depot_.arrears.count_sent(now);
  }
  if (gone.packets > 0 && rider_ != nullptr) {
    rider_->receiver.losses.add_film(static_cast<double>(gone.packets));
    rider_->receiver.note_sent(course_);
    rider_->start.count_block();
  }
  forget(gone.blocks);
  if (!empty() && delivered_.contains(first())) {
    depot_.source.note_use(now, course_.name_of(first()));
  }
}

void Consignment::forget(BlockRange blocks) {
  if (empty()) return;
  if (blocks.contains(first())) missing_since_ = kNever;
  due_.erase(blocks);
  delivered_.erase(blocks);
  if (!empty()) depot_.timers_.fire_soon(*this);
}

Time Consignment::supply(Time now) {
  while (!empty()) {
    deliver_first_few(now);
    if (delivered_.contains(first())) break;
    missing_since_ = std::min(missing_since_, now);
    if (now < missing_since_ + kOverdue) return missing_since_ + kOverdue;
    if (now < missing_since_ + kPatience) {
      for (BlockIndex each = first(); each <= first() + kLookAhead; ++each) {
        if (due_.contains(each)) depot_.source.overdue(now, course_.name_of(each));
      }
      return now + kLookAgain;
    }
    ++depot_.counters["block_given_up"];
    const Time since = missing_since_;
    skip_first();
    missing_since_ = since + to_duration(course_.cadence.block_length());
  }
  missing_since_ = kNever;
  return kNever;
}

void Consignment::deliver_first_few(Time now) {
  const BlockRange few{first(), first() + 1 + kLookAhead};
  for (BlockIndex index = few.from; index < few.until; ++index) {
    if (!due_.contains(index) || delivered_.contains(index)) continue;
    const wire::BlockName name = course_.name_of(index);
    if (index != few.from && index >= expected_until_) depot_.source.expect(now, name);
    if (wire::BlockRef block = depot_.find(now, name, id_)) {
      delivered_.insert(index);
      depot_.lanes.post(id_.lane, order::Deliver{id_, std::move(block)});
    }
  }
  expected_until_ = few.until;
}

}  // namespace kvod::transport
