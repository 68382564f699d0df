#include "transport/parity.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <vector>

#include "core/error.h"

namespace kvod::transport {
namespace {

constexpr std::size_t kTableBytes = 32;  // what ISA-L expands each coefficient to

// An entry of the Cauchy matrix, every square part of which can be inverted. Rows are numbered
// from kGroupRows whatever the group's size, so that they never meet a column's number.
std::uint8_t coefficient(wire::Shape shape, std::size_t parity_index, std::size_t data_index) {
  const std::size_t groups = parity_groups(shape);
  const std::size_t row = kGroupRows + (parity_index - shape.packets()) / groups;
  return gf_inv(static_cast<std::uint8_t>(row ^ data_index / groups));
}

// ISA-L takes its sources as mutable, and only reads them.
std::uint8_t* source(ByteView payload) { return const_cast<std::uint8_t*>(payload.data()); }

// Sets each output to the sum of the sources, weighted by its row of `matrix`.
void combine(wire::Shape shape, Bytes& matrix, std::vector<std::uint8_t*>& sources,
             std::vector<std::uint8_t*>& outputs) {
  const int columns = static_cast<int>(sources.size());
  const int rows = static_cast<int>(outputs.size());
  const auto tables = std::make_unique_for_overwrite<std::uint8_t[]>(matrix.size() * kTableBytes);
  ec_init_tables(columns, rows, matrix.data(), tables.get());
  ec_encode_data(static_cast<int>(shape.payload()), columns, rows, tables.get(), sources.data(),
                 outputs.data());
}

}  // namespace

wire::BlockRef make_parity(const wire::Block& block, std::size_t from, std::size_t count) {
  const wire::Shape shape = block.shape();
  ensure(block.first() == 0 && from + count <= max_parity(shape), "no such parity");
  const std::size_t groups = parity_groups(shape);
  const std::size_t first = shape.packets() + from;
  auto parity = std::make_shared<wire::Block>(block.name(), shape,
                                              static_cast<wire::PacketIndex>(first), count);

  for (std::size_t lane = 0; lane < std::min(groups, count); ++lane) {
    const std::size_t group = (first + lane) % groups;
    std::vector<std::uint8_t*> sources;
    for (std::size_t data = group; data < shape.packets(); data += groups) {
      sources.push_back(source(block.payload(data)));
    }
    std::vector<std::uint8_t*> outputs;
    Bytes matrix;
    for (std::size_t slot = lane; slot < count; slot += groups) {
      outputs.push_back(parity->payload(slot).data());
      for (std::size_t data = group; data < shape.packets(); data += groups) {
        matrix.push_back(coefficient(shape, first + slot, data));
      }
    }
    combine(shape, matrix, sources, outputs);
  }
  return parity;
}

// With A the parity's coefficients for the lost packets and B those for the known ones,
// lost = A⁻¹ parity + A⁻¹ B known. Only the small A is inverted, and the payloads are read once.
void mend(wire::Block& block, std::span<const wire::PacketIndex> lost,
          std::span<const ParityPacket> parity) {
  ensure(!lost.empty() && lost.size() == parity.size(), "one parity packet for each lost one");
  const wire::Shape shape = block.shape();
  const std::size_t groups = parity_groups(shape);
  const std::size_t count = lost.size();

  Bytes square;
  for (const ParityPacket& packet : parity) {
    for (const auto data : lost) square.push_back(coefficient(shape, packet.index, data));
  }
  Bytes inverse(square.size());
  ensure(gf_invert_matrix(square.data(), inverse.data(), static_cast<int>(count)) == 0,
         "a Cauchy matrix has an inverse");

  std::vector<std::size_t> known;
  std::vector<std::uint8_t*> sources;
  for (const ParityPacket& packet : parity) sources.push_back(source(packet.payload));
  for (std::size_t data = lost.front() % groups; data < shape.packets(); data += groups) {
    if (std::ranges::find(lost, data) != lost.end()) continue;
    known.push_back(data);
    sources.push_back(block.payload(data).data());
  }

  Bytes matrix(count * sources.size());
  std::vector<std::uint8_t*> outputs;
  for (std::size_t row = 0; row < count; ++row) {
    outputs.push_back(block.payload(lost[row]).data());
    std::copy_n(&inverse[row * count], count, &matrix[row * sources.size()]);
  }
  for (std::size_t term = 0; term < count; ++term) {
    for (std::size_t column = 0; column < known.size(); ++column) {
      const std::uint8_t weight = coefficient(shape, parity[term].index, known[column]);
      for (std::size_t row = 0; row < count; ++row) {
        matrix[row * sources.size() + count + column] ^=
            gf_mul(inverse[row * count + term], weight);
      }
    }
  }
  combine(shape, matrix, sources, outputs);
}

}  // namespace kvod::transport
