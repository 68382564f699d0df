#pragma once

#include <array>
#include <limits>
#include <map>
#include <optional>

#include "lab/line/line.h"
#include "lab/line/role.h"

namespace kvod::line {

// On for the first time, off for the second, and so on.
struct Flap {
  Seconds on = 0;
  Seconds off = 0;
};

// Something that is wrong with a node's link.
struct LinkFault {
  Time since;
  std::optional<Flap> flap;
  std::optional<lab::Role> peers;  // absent: all
  double outbound_loss = 0;
  double inbound_loss = 0;
  std::size_t mtu = std::numeric_limits<std::size_t>::max();  // of IP packets
  bool multicast = true;
  std::optional<double> share;  // of what the node was sending, which is all that now passes
  std::optional<double> intake_bytes_per_s;  // all that now comes in

  bool strikes(lab::Role peer, Time now) const;
};

// The link of a server or an access node: a rate and a queue for what it sends, a line for what it
// hears from other nodes, and faults that act on both.
class Link {
 public:
  struct Spec {
    lab::Role role = lab::Role::kServer;
    double budget_bytes_per_s = 0;
    Impairment core;
    Impairment plant;
  };

  Link(const Spec& spec, Random random);

  // `id` tells overlapping faults apart. To impose one that is in force changes nothing.
  void impose(std::size_t id, const LinkFault& fault);
  void lift(std::size_t id) { faults_.erase(id); }

  // What is left of the batch, and when it leaves. `to` is absent for multicast.
  Batch send(Batch batch, std::optional<lab::Role> to);
  wire::Arrivals hear(Batch batch, lab::Role from, bool multicast);

  bool is_narrowed() const;
  lab::Role role() const { return role_; }
  const Impairment& core() const { return inbound_.impairment(); }

 private:
  using ByRole = std::array<double, 4>;

  struct Imposed {
    LinkFault fault;
    std::optional<Queue> narrows;
    std::optional<Queue> intake;
  };

  void count_from(Time now);
  Mask survivors(const Batch& batch, const LinkFault& fault, double loss, bool multicast);

  lab::Role role_;
  Random random_;
  Queue queue_;
  Line inbound_;
  Strikes shared_loss_;
  std::map<std::size_t, Imposed> faults_;

  std::chrono::seconds second_{};
  ByRole sent_{};  // payload, in that second
  ByRole sent_before_{};
};

}  // namespace kvod::line
