#pragma once

#include <exception>
#include <functional>

#include "protocol/wire/network.h"

namespace kvod::settop {

// Stands between a port and a box that shares its thread with others, so that an exception ends
// only that box. Once it has blown, the box is given nothing more.
class Fuse final : public wire::Endpoint {
 public:
  using Alarm = std::function<void(const std::exception&)>;

  Fuse(wire::Endpoint& box, Alarm alarm) : box_(&box), alarm_(std::move(alarm)) {}

  void receive(Time now, Address from, ByteView datagram) override {
    pass([&] { box_->receive(now, from, datagram); });
  }
  void receive_packets(Time now, Address from, const wire::Packets& packets) override {
    pass([&] { box_->receive_packets(now, from, packets); });
  }
  void advance(Time now) override {
    pass([&] { box_->advance(now); });
  }
  Time deadline() const override {
    Time due = kNever;
    pass([&] { due = box_->deadline(); });
    return due;
  }

 private:
  template <typename Call>
  void pass(Call call) const try {
    if (box_ != nullptr) call();
  } catch (const std::exception& error) {
    box_ = nullptr;
    alarm_(error);
  }

  mutable wire::Endpoint* box_;  // null once it has blown
  Alarm alarm_;
};

}  // namespace kvod::settop
