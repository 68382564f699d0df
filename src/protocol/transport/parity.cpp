#include "protocol/transport/parity.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>
#include <vector>

#include "base/core/error.h"

namespace kvod::transport {
namespace {

constexpr std::size_t kTableBytes = 32;  // what ISA-L expands each coefficient to

// The code is a Cauchy matrix, 1 / (row + column), every square part of which can be inverted. Rows
// are numbered from kGroupRows whatever the group's size, so that they never meet a column's
// number.
std::uint8_t row_of(wire::Shape shape, std::size_t parity_index) {
  return kGroupRows + (parity_index - shape.packets()) / parity_groups(shape);
}

Bytes cauchy(const Bytes& rows, const Bytes& columns) {
  Bytes matrix;
  matrix.reserve(rows.size() * columns.size());
  for (const std::uint8_t row : rows) {
    for (const std::uint8_t column : columns) matrix.push_back(gf_inv(row ^ column));
  }
  return matrix;
}

// For each of `own`, the product of its sums with `others` over that with the rest of `own`.
Bytes scales(const Bytes& own, const Bytes& others) {
  Bytes scales;
  for (const std::uint8_t each : own) {
    std::uint8_t above = 1;
    std::uint8_t below = 1;
    for (std::size_t i = 0; i < own.size(); ++i) {
      above = gf_mul(above, each ^ others[i]);
      if (own[i] != each) below = gf_mul(below, each ^ own[i]);
    }
    scales.push_back(gf_mul(above, gf_inv(below)));
  }
  return scales;
}

// The inverse is the transpose with its rows and columns scaled, so it takes n² steps and not n³.
Bytes inverse_cauchy(const Bytes& rows, const Bytes& columns) {
  const Bytes row_scales = scales(rows, columns);
  Bytes matrix = cauchy(columns, rows);
  auto entry = matrix.begin();
  for (const std::uint8_t column_scale : scales(columns, rows)) {
    for (const std::uint8_t row_scale : row_scales) {
      *entry = gf_mul(*entry, gf_mul(row_scale, column_scale));
      ++entry;
    }
  }
  return matrix;
}

// ISA-L takes its sources as mutable, and only reads them.
std::uint8_t* source(ByteView payload) { return const_cast<std::uint8_t*>(payload.data()); }

// Packets of one group, each with its row or column of the matrix.
struct Terms {
  Bytes numbers;
  std::vector<std::uint8_t*> payloads;

  void add(std::size_t number, ByteView payload) {
    numbers.push_back(number);
    payloads.push_back(source(payload));
  }
};

// Sets each output to the sum of the sources, weighted by its row of `matrix`.
void combine(wire::Shape shape, Bytes matrix, Terms& sources, Terms& outputs) {
  const int columns = static_cast<int>(sources.numbers.size());
  const int rows = static_cast<int>(outputs.numbers.size());
  const auto tables = std::make_unique_for_overwrite<std::uint8_t[]>(matrix.size() * kTableBytes);
  ec_init_tables(columns, rows, matrix.data(), tables.get());
  ec_encode_data(static_cast<int>(shape.payload()), columns, rows, tables.get(),
                 sources.payloads.data(), outputs.payloads.data());
}

void add_to(std::uint8_t* sum, ByteView term) {
  std::uint8_t one = 1;
  std::array<std::uint8_t, kTableBytes> table;
  ec_init_tables(1, 1, &one, table.data());
  ec_encode_data_update(static_cast<int>(term.size()), 1, 1, 0, table.data(), source(term), &sum);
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
    Terms data;
    for (std::size_t index = (first + lane) % groups; index < shape.packets(); index += groups) {
      data.add(index / groups, block.payload(index));
    }
    Terms outputs;
    for (std::size_t slot = lane; slot < count; slot += groups) {
      outputs.add(row_of(shape, first + slot), parity->payload(slot));
    }
    combine(shape, cauchy(outputs.numbers, data.numbers), data, outputs);
  }
  return parity;
}

// Taking the known packets' share out of the parity leaves the parity of the lost ones alone.
void mend(wire::Block& block, std::span<const wire::PacketIndex> lost,
          std::span<const ParityPacket> parity) {
  ensure(!lost.empty() && lost.size() == parity.size(), "one parity packet for each lost one");
  const wire::Shape shape = block.shape();
  const std::size_t groups = parity_groups(shape);
  Terms known;
  Terms unknown;
  for (std::size_t index = lost.front() % groups; index < shape.packets(); index += groups) {
    const bool is_lost = std::ranges::find(lost, index) != lost.end();
    (is_lost ? unknown : known).add(index / groups, block.payload(index));
  }

  const std::size_t bytes = shape.payload();
  Bytes storage(parity.size() * bytes);
  Terms rest;
  for (std::size_t i = 0; i < parity.size(); ++i) {
    rest.add(row_of(shape, parity[i].index), ByteView(storage).subspan(i * bytes, bytes));
  }
  if (!known.numbers.empty()) combine(shape, cauchy(rest.numbers, known.numbers), known, rest);
  for (std::size_t i = 0; i < parity.size(); ++i) add_to(rest.payloads[i], parity[i].payload);
  combine(shape, inverse_cauchy(rest.numbers, unknown.numbers), rest, unknown);
}

}  // namespace kvod::transport
