#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "lab/line/link.h"
#include "lab/simulate/host.h"

namespace kvod::lab::simulate {

class Port;

using Traffic = std::map<wire::Purpose, double>;  // payload bytes

// The cable plant and the core: who is where, and who has joined what.
class Fabric {
 public:
  explicit Fabric(Scheduler& scheduler) : scheduler_(scheduler) {}

 private:
  friend class Port;

  struct Member {
    Port* port;
    Address source;
    line::Membership membership;
  };

  Scheduler& scheduler_;
  absl::flat_hash_map<Address, Port*> ports_;
  absl::flat_hash_map<Address, std::vector<Member>> groups_;
};

// A host's place on the fabric. What it sends and hears passes its own line or link.
class Port : public wire::Network {
 public:
  Port(Fabric& fabric, Host& host, Address address, Role role);
  Port(const Port&) = delete;
  Port& operator=(const Port&) = delete;

  void send(Address to, ByteView datagram) override { send(to, datagram, host_); }
  void send(Address to, wire::Train train) final { send(to, std::move(train), host_); }
  // From one of the host's threads, whose processor pays.
  void send(Address to, ByteView datagram, Host& thread);
  virtual void send(Address to, wire::Train train, Host& thread);
  void join(Address group, Address source) override;
  void leave(Address group) override;
  void leave_all();
  Time arrival(Time now) const override { return host_.arrival().value_or(now); }
  Time caught_up_at(Time /*now*/) const override { return host_.caught_up_at(); }

  // The payload that it has sent since the last call, whether or not its link had room.
  Traffic take_traffic() { return std::exchange(traffic_, {}); }
  std::uint64_t take_joins() { return std::exchange(joins_, 0); }

 protected:
  using Departures = absl::InlinedVector<line::Batch, 3>;

  // `to` is absent for multicast.
  virtual Departures depart(const line::Batch& batch, std::optional<Role> to) = 0;
  virtual wire::Arrivals arrive(const line::Batch& batch, Role from,
                                std::optional<Address> group) = 0;
  virtual void arrive_unwanted(const line::Batch& /*batch*/, Address /*group*/) {}
  virtual const line::Impairment& impairment() const = 0;

 private:
  // One datagram, or the packets of a train.
  struct Parcel {
    Address from;
    Bytes datagram;
    wire::Train train;

    std::size_t count() const { return train.block ? train.packets() : 1; }
    std::size_t bytes_each() const { return (*this)[0].size(); }
    ByteView operator[](std::size_t index) const;
    Lane lane() const;
  };
  // The batch of a parcel that begins with its datagram `first`.
  struct Flight {
    std::shared_ptr<const Parcel> parcel;
    std::size_t first = 0;
    line::Batch batch;
  };

  void charge(Host& thread, const Parcel& parcel, std::size_t datagrams);
  Host& reader_of(const Parcel& parcel);
  void dispatch(Address to, const std::shared_ptr<const Parcel>& parcel);
  void fan_out(Address group, const Flight& flight);
  void carry(Port& receiver, const Flight& flight, std::optional<Address> group);
  std::vector<Fabric::Member>::iterator place_in(Address group);

  Fabric& fabric_;
  Host& host_;
  Address address_;
  Role role_;
  std::vector<Address> groups_;
  Traffic traffic_;
  std::uint64_t joins_ = 0;
};

class NodePort final : public Port {
 public:
  NodePort(Fabric& fabric, Host& host, Address address, const line::Link::Spec& spec, Random random)
      : Port(fabric, host, address, spec.role), link_(spec, random) {}

  line::Link& link() { return link_; }
  // The ids of the titles that it has sent any of since the last call.
  std::set<std::uint64_t> take_titles() { return std::exchange(titles_, {}); }

  using Port::send;
  void send(Address to, wire::Train train, Host& thread) override {
    if (link_.role() == Role::kServer) titles_.insert(raw(train.block->name().title));
    Port::send(to, std::move(train), thread);
  }

 private:
  Departures depart(const line::Batch& batch, std::optional<Role> to) override {
    return {link_.send(batch, to)};
  }
  wire::Arrivals arrive(const line::Batch& batch, Role from,
                        std::optional<Address> group) override {
    return link_.hear(batch, from, group.has_value());
  }
  const line::Impairment& impairment() const override { return link_.core(); }

  line::Link link_;
  std::set<std::uint64_t> titles_;
};

class BoxPort final : public Port {
 public:
  BoxPort(Fabric& fabric, Host& host, Address address, line::Line inbound, line::Line outbound)
      : Port(fabric, host, address, Role::kBoxes),
        inbound_(std::move(inbound)),
        outbound_(std::move(outbound)) {}

  line::Line& inbound() { return inbound_; }

 private:
  Departures depart(const line::Batch& batch, std::optional<Role> to) override;
  wire::Arrivals arrive(const line::Batch& batch, Role /*from*/,
                        std::optional<Address> group) override {
    return inbound_.carry(batch, group);
  }
  void arrive_unwanted(const line::Batch& batch, Address group) override {
    inbound_.occupy(batch, group);
  }
  const line::Impairment& impairment() const override { return inbound_.impairment(); }

  line::Line inbound_;
  line::Line outbound_;
};

}  // namespace kvod::lab::simulate
