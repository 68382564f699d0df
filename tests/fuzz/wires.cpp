#include "wires.h"

#include "base/core/error.h"

namespace kvod::fuzz {
namespace {

constexpr Duration kDelay = std::chrono::milliseconds(1);
constexpr std::size_t kMostInFlight = 20'000;
constexpr int kMostTurnsInDelay = 10'000;

}  // namespace

void Wires::Host::send(Address to, ByteView datagram) {
  ensure(wires_.tasks_.size() < kMostInFlight, "no endpoint floods the network");
  Bytes bytes(datagram.begin(), datagram.end());
  if (tamper) tamper(bytes);
  wires_.after(kDelay, [this, to, bytes = std::move(bytes)](Time /*now*/) {
    wires_.deliver(address, to, bytes);
  });
}

void Wires::Host::send(Address to, wire::Train train) {
  for (std::size_t i = 0; i < train.packets(); ++i) {
    const std::size_t slot = train.slots.empty() ? i : train.slots[i];
    ensure(slot < train.block->count(), "a train names only packets of its block");
    send(to, train.block->datagram(slot));
  }
}

Wires::Host& Wires::add_host() {
  return hosts_.emplace_back(*this,
                             Address{0x0A000001 + static_cast<std::uint32_t>(hosts_.size()), 1});
}

void Wires::after(Duration delay, std::function<void(Time)> task) {
  tasks_.emplace(now_ + delay, std::move(task));
}

void Wires::deliver(Address from, Address to, ByteView datagram) {
  for (Host& host : hosts_) {
    if (host.endpoint != nullptr && (host.address == to || host.groups_.contains(to))) {
      host.endpoint->receive(now_, from, datagram);
    }
  }
}

void Wires::run(Duration length) {
  const Time until = now_ + length;
  Time counted_from = now_;
  for (int turns = 0; now_ < until; ++turns) {
    turn();
    Time next = tasks_.empty() ? until : std::min(until, tasks_.begin()->first);
    for (const Host& host : hosts_) {
      if (host.endpoint != nullptr) next = std::min(next, host.endpoint->deadline());
    }
    now_ = std::max(now_, next);
    if (now_ > counted_from + kDelay) {
      counted_from = now_;
      turns = 0;
    }
    ensure(turns < kMostTurnsInDelay, "no endpoint spins");
  }
}

void Wires::turn() {
  while (!tasks_.empty() && tasks_.begin()->first <= now_) {
    tasks_.extract(tasks_.begin()).mapped()(now_);
  }
  for (const Host& host : hosts_) {
    if (host.endpoint != nullptr && host.endpoint->deadline() <= now_) host.endpoint->advance(now_);
  }
}

}  // namespace kvod::fuzz
