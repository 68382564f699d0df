#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstddef>
#include <cstdint>

#include "protocol/wire/packet.h"

namespace kvod::transport {

// How much parity a shared stream sends ahead of need. It rises while repairing its riders one by
// one costs more than another parity packet would, and falls again when they are quiet.
class ParityLevel {
 public:
  // What earlier streams have settled on, by the size of their crowd.
  using Experience = std::array<std::size_t, 32>;

  // A crowd that is moved to a new stream should not have to ask all over again.
  void consult(Experience& experience, std::size_t riders);
  // The parity packets to send with a block.
  std::size_t packets_for(wire::Shape shape) const;

  void sent(BlockIndex block, wire::Shape shape, std::size_t riders);
  void asked(std::uint32_t receiver, BlockIndex block, std::size_t packets);

 private:
  using Askers = absl::flat_hash_map<std::uint32_t, std::size_t>;  // and what each has cost

  std::size_t step_cost() const;
  std::size_t next_rise() const;
  void begin_round(BlockIndex block);

  std::size_t per_group_ = 0;
  std::size_t rise_ = 0;  // the latest
  wire::Shape shape_;
  std::size_t riders_ = 0;

  BlockIndex round_from_ = 0;
  std::size_t round_blocks_ = 0;
  std::size_t cost_ = 0;  // in packets
  std::size_t asks_ = 0;
  std::size_t packets_asked_ = 0;
  Askers askers_;
  Askers earlier_askers_;

  std::size_t calm_rounds_ = 0;
  std::size_t calm_cost_ = 0;
};

}  // namespace kvod::transport
