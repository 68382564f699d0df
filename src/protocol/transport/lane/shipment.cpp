#include "protocol/transport/lane/shipment.h"

#include <numeric>

#include "protocol/transport/parity.h"

namespace kvod::transport {

wire::Train run_of(const wire::BlockRef& block, wire::Purpose purpose, std::size_t first,
                   std::size_t count) {
  wire::Train train{block, purpose};
  if (count < block->count()) {
    train.slots.resize(count);
    std::iota(train.slots.begin(), train.slots.end(), static_cast<wire::PacketIndex>(first));
  }
  return train;
}

Trains Shipment::cut(std::size_t most) {
  const std::size_t until = sent_ + std::min(most, left());
  Trains trains;
  if (const std::size_t own_until = std::min(until, own()); sent_ < own_until) {
    trains.push_back(packets_.empty()
                         ? run_of(block_, purpose_, sent_, own_until - sent_)
                         : wire::Train{block_,
                                       purpose_,
                                       {packets_.begin() + sent_, packets_.begin() + own_until}});
    sent_ = own_until;
  }
  if (sent_ < until) {
    if (!parity_) {
      parity_ = cache_ != nullptr ? cache_->parity_of(block_, parity_count_)
                                  : make_parity(*block_, 0, parity_count_);
    }
    trains.push_back(run_of(parity_, wire::Purpose::kParity, sent_ - own(), until - sent_));
    sent_ = until;
  }
  return trains;
}

double bytes_of(const Trains& trains) {
  std::size_t bytes = 0;
  for (const wire::Train& train : trains) bytes += train.packets() * train.block->shape().payload();
  return static_cast<double>(bytes);
}

}  // namespace kvod::transport
