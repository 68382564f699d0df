#include "mutate.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <array>
#include <bit>
#include <limits>
#include <optional>

namespace kvod::fuzz {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;
using Limits = std::numeric_limits<double>;

// Protobuf's wire types.
enum Type : std::uint32_t { kVarint = 0, kFixed64 = 1, kDelimited = 2, kFixed32 = 5 };

struct Field {
  std::uint32_t tag = 0;
  std::uint64_t number = 0;
  Bytes bytes;

  std::uint32_t type() const { return tag & 7; }
};

std::uint64_t awkward_integer(Dice& dice, std::uint64_t was) {
  if (dice.one_in(3)) return was + dice.below(9) - 4;
  if (dice.one_in(4)) return dice.below(3000);
  constexpr std::array kBits{0, 1, 8, 15, 16, 20, 31, 31, 32, 40, 62, 63, 63};
  const std::uint64_t limit = (std::uint64_t{1} << dice.pick(kBits)) - dice.below(2);
  return dice.one_in(4) ? -limit : limit;
}

double awkward_real(Dice& dice, double was) {
  constexpr std::array kSizes{0.0,
                              Limits::denorm_min(),
                              1e-9,
                              0.5,
                              7.0,
                              1e3,
                              1e6,
                              9e9,
                              1e15,
                              1e30,
                              Limits::max(),
                              Limits::infinity(),
                              Limits::quiet_NaN()};
  const double size = dice.pick(kSizes);
  return (dice.one_in(2) ? was : 0) + (dice.one_in(2) ? size : -size);
}

bool read_value(CodedInputStream& in, Field& field) {
  std::uint32_t word = 0;
  switch (field.type()) {
    case kVarint:
      return in.ReadVarint64(&field.number);
    case kFixed64:
      return in.ReadLittleEndian64(&field.number);
    case kFixed32:
      if (!in.ReadLittleEndian32(&word)) return false;
      field.number = word;
      return true;
    case kDelimited:
      if (!in.ReadVarint32(&word) || word > UINT16_MAX) return false;
      field.bytes.resize(word);
      return word == 0 || in.ReadRaw(field.bytes.data(), static_cast<int>(word));
    default:
      return false;
  }
}

std::optional<std::vector<Field>> fields_of(const Bytes& message) {
  CodedInputStream in(message.data(), static_cast<int>(message.size()));
  std::vector<Field> fields;
  while (in.CurrentPosition() < std::ssize(message)) {
    Field& field = fields.emplace_back(Field{.tag = in.ReadTag()});
    if (field.tag < 8 || !read_value(in, field)) return std::nullopt;
  }
  return fields;
}

void append(const Field& field, Bytes& message) {
  std::array<std::uint8_t, 16> head{};
  std::uint8_t* end = CodedOutputStream::WriteTagToArray(field.tag, head.data());
  if (field.type() == kFixed64) {
    end = CodedOutputStream::WriteLittleEndian64ToArray(field.number, end);
  } else if (field.type() == kFixed32) {
    end = CodedOutputStream::WriteLittleEndian32ToArray(field.number, end);
  } else {
    const std::uint64_t number = field.type() == kVarint ? field.number : field.bytes.size();
    end = CodedOutputStream::WriteVarint64ToArray(number, end);
  }
  message.insert(message.end(), head.data(), end);
  message.insert(message.end(), field.bytes.begin(), field.bytes.end());
}

void mutate_value(Dice& dice, Field& field) {
  if (field.type() == kDelimited) {
    mutate_message(dice, field.bytes);
  } else if (field.type() == kFixed64 && !dice.one_in(4)) {
    field.number =
        std::bit_cast<std::uint64_t>(awkward_real(dice, std::bit_cast<double>(field.number)));
  } else {
    field.number = awkward_integer(dice, field.number);
  }
}

}  // namespace

void mutate_bytes(Dice& dice, Bytes& bytes) {
  constexpr std::array<std::uint8_t, 5> kEdges{0, 1, 0x7F, 0x80, 0xFF};
  constexpr std::size_t kHead = 32;  // where headers are
  for (std::uint64_t changes = 1 + dice.below(3); changes > 0 && !bytes.empty(); --changes) {
    const std::size_t at =
        dice.below(dice.one_in(2) ? std::min(kHead, bytes.size()) : bytes.size());
    const std::size_t run = std::min<std::size_t>(1 + dice.below(8), bytes.size() - at);
    const auto place = bytes.begin() + static_cast<std::ptrdiff_t>(at);
    if (dice.one_in(12)) {
      bytes.resize(at);
    } else if (dice.one_in(12)) {
      bytes.insert(place, dice.one_in(2) ? run : 1250 + dice.below(130), dice.pick(kEdges));
    } else if (dice.one_in(3)) {
      std::fill_n(place, run, dice.pick(kEdges));
    } else {
      *place = dice.next();
    }
  }
}

void mutate_text(Dice& dice, std::string& text) {
  constexpr std::array kWords{"",      "nan",  "inf", "-1",  "1e308", "99999999999999999999",
                              "65536", "\r\n", ":",   "::-", ";",     "=",
                              "%",     "%00",  ",",   "/../"};
  if (dice.one_in(3)) {
    Bytes bytes(text.begin(), text.end());
    mutate_bytes(dice, bytes);
    text.assign(bytes.begin(), bytes.end());
    return;
  }
  constexpr std::string_view kBreaks = " \r\n:;=-/?&";
  const std::size_t at = text.find_last_of(kBreaks, dice.below(text.size() + 1)) + 1;
  text.replace(at, text.find_first_of(kBreaks, at) - at, dice.pick(kWords));
}

void mutate_message(Dice& dice, Bytes& message) {
  std::optional<std::vector<Field>> fields = fields_of(message);
  if (!fields) return mutate_bytes(dice, message);  // a string, or packed numbers

  if (fields->empty() || dice.one_in(8)) {
    // Fields that are zero are not sent, so only this reaches them.
    constexpr std::array kTypes{kVarint, kVarint, kFixed64, kDelimited};
    const auto id = static_cast<std::uint32_t>(1 + dice.below(dice.one_in(3) ? 13 : 6));
    mutate_value(dice, fields->emplace_back(Field{.tag = id << 3 | dice.pick(kTypes)}));
  } else {
    // Most of the meaning lies in the nested messages, which come last.
    const bool nested = fields->back().type() == kDelimited && !dice.one_in(3);
    const auto field = fields->begin() + (nested ? fields->size() - 1 : dice.below(fields->size()));
    if (dice.one_in(16)) {
      fields->erase(field);
    } else if (dice.one_in(16)) {
      fields->insert(fields->end(), 1 + dice.below(40), Field(*field));
    } else {
      mutate_value(dice, *field);
    }
  }
  message.clear();
  for (const Field& field : *fields) append(field, message);
}

}  // namespace kvod::fuzz
