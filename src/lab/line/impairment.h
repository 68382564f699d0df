#pragma once

namespace kvod::config {
class Table;
}

namespace kvod::line {

// The queues of a box's line and of a node's link, in units of 1,024 bytes.
inline constexpr double kLineQueueKb = 64;
inline constexpr double kLeastLinkQueueKb = 256;
inline constexpr double kUsualLineStreams = 8;

// What an emulated line does to datagrams, in the words of a scenario's [network] table.
struct Impairment {
  double loss = 0;         // the share that each receiver loses on its own
  double burst = 1;        // the mean run of lost datagrams; 1: losses are independent
  double shared_loss = 0;  // the share of multicast datagrams that all receivers lose
  double delay_ms = 0;
  double jitter_ms = 0;            // up to this much more delay
  double reorder = 0;              // the share that is held back so that later ones pass it
  double duplicate = 0;            // the share that arrives twice
  double join_ms = 0;              // from joining a group to hearing it
  double leave_ms = 0;             // from leaving a group until it stops flowing
  double queue_kb = kLineQueueKb;  // what may wait for a box's line
  bool multicast = true;           // false: the receiver hears only unicast
  double line_streams = kUsualLineStreams;  // what a box's line carries

  bool operator==(const Impairment&) const = default;
};

// Keys that `table` leaves out keep the value in `base`. Rejects unknown keys.
Impairment read_impairment(config::Table table, Impairment base = {});

}  // namespace kvod::line
