#include "client/playout/hider.h"

#include <utility>

#include "base/core/error.h"
#include "film/media/ts/nal.h"

// Each slice is given a pic_output_flag. Its header must still end on a byte's boundary, so it also
// gets the 7 extra bits that decoders pass over, and the rest of it need not be understood.
// Field names and section numbers are those of ITU-T H.265.
namespace kvod::playout {
namespace {

namespace ts = media::ts;
using ts::HevcNal;

void require(bool holds) {
  if (!holds) throw Error("the film has an HEVC picture with a broken header");
}

class NalReader {
 public:
  explicit NalReader(ByteView nal) : bytes_(ts::contents_of(nal)) {}

  std::uint32_t bits(int count) {
    std::uint32_t value = 0;
    for (; count > 0; --count, ++at_) {
      require(at_ / 8 < bytes_.size());
      value = value << 1 | (bytes_[at_ / 8] >> (7 - at_ % 8) & 1);
    }
    return value;
  }
  bool flag() { return bits(1) != 0; }
  std::uint32_t golomb() {
    int zeros = 0;
    while (!flag()) require(++zeros < 16);
    return (1U << zeros) - 1 + bits(zeros);
  }

  // Everything that is left. The writer must be as far from a byte's boundary.
  void copy_to(ts::NalWriter& nal) {
    const auto odd = static_cast<int>((8 - at_ % 8) % 8);
    nal.bits(odd, bits(odd));
    for (const std::uint8_t byte : ByteView(bytes_).subspan(at_ / 8)) nal.byte(byte);
  }

 private:
  Bytes bytes_;
  std::size_t at_ = 0;
};

// 7.3.3
void skip_profile(NalReader& in, int sub_layers) {
  constexpr int kProfileBits = 88;
  constexpr int kLevelBits = 8;
  in.bits(kProfileBits + kLevelBits);
  int rest = sub_layers > 0 ? 2 * (8 - sub_layers) : 0;
  for (int layer = 0; layer < sub_layers; ++layer) {
    if (in.flag()) rest += kProfileBits;
    if (in.flag()) rest += kLevelBits;
  }
  in.bits(rest);
}

// 7.3.2.2. The set's id, and the bits that number a picture's coding tree blocks.
std::pair<std::uint32_t, int> read_sequence(ByteView nal) {
  NalReader in(nal);
  const auto sub_layers = static_cast<int>(in.bits(8) >> 1 & 7);
  skip_profile(in, sub_layers);
  const std::uint32_t id = in.golomb();
  require(in.golomb() == 1);  // chroma_format_idc: 4:2:0
  const std::uint32_t width = in.golomb();
  const std::uint32_t height = in.golomb();
  const auto skip = [&in](std::uint32_t numbers) {
    while (numbers-- > 0) in.golomb();
  };
  if (in.flag()) skip(4);  // the conformance window
  skip(3);                 // two depths, and the length of an order count
  skip(in.flag() ? 3 * (sub_layers + 1) : 3);
  const std::uint32_t log2_smallest = in.golomb() + 3;
  const std::uint32_t log2_side = log2_smallest + in.golomb();
  require(log2_side <= 6 && width > 0 && height > 0);
  const auto blocks = [&](std::uint32_t pixels) { return ((pixels - 1) >> log2_side) + 1; };
  return {id, std::bit_width(blocks(width) * blocks(height) - 1)};
}

// Other layers, such as a second eye's, have other headers. They are left out.
bool is_of_base_layer(ByteView nal) { return nal.size() >= 2 && (nal[0] & 1) == 0 && nal[1] < 8; }

// With an output flag, these take as many bits as before, or 8 more.
int extra_bits_for(bool had_output_flag, int extra_bits) {
  return had_output_flag ? extra_bits : (extra_bits + 7) % 8;
}

}  // namespace

void Hider::pass(ByteView picture) {
  for (ByteView rest = ts::next_nal(picture); !rest.empty(); rest = ts::next_nal(rest)) {
    if (ts::hevc_type_of(rest) < HevcNal::kVps) return;
    read_parameters(ts::first_nal(rest));
  }
}

Bytes Hider::rewrite(ByteView picture, bool shown) {
  Bytes out;
  for (ByteView rest = ts::next_nal(picture); !rest.empty(); rest = ts::next_nal(rest)) {
    const ByteView nal = ts::first_nal(rest);
    rest = rest.subspan(nal.size());
    read_parameters(nal);
    if (!is_of_base_layer(nal) || ts::hevc_type_of(nal) == HevcNal::kPps) continue;
    if (ts::hevc_type_of(nal) < HevcNal::kVps) {
      std::ranges::copy(std::exchange(unsent_parameters_, {}), std::back_inserter(out));
      write_slice(out, nal, shown);
    } else {
      out.insert(out.end(), {0, 0, 0, 1});
      out.insert(out.end(), nal.begin(), nal.end());
    }
  }
  return out;
}

// 7.3.2.3
void Hider::read_parameters(ByteView nal) {
  if (!is_of_base_layer(nal)) return;
  if (ts::hevc_type_of(nal) == HevcNal::kSps) {
    const auto [id, bits] = read_sequence(nal);
    address_bits_[id] = bits;
  }
  if (ts::hevc_type_of(nal) != HevcNal::kPps) return;
  NalReader in(nal);
  const std::uint32_t id = in.golomb();
  const Parameters set{in.golomb(), in.flag(), in.flag(), static_cast<int>(in.bits(3))};
  parameters_[id] = set;
  ts::NalWriter out(unsent_parameters_, HevcNal::kPps);
  out.golomb(id);
  out.golomb(set.sequence);
  out.flag(set.dependent_slices);
  out.flag(true);  // output_flag_present_flag
  out.bits(3, extra_bits_for(set.has_output_flag, set.extra_bits));
  in.copy_to(out);
}

// 7.3.6.1
void Hider::write_slice(Bytes& out, ByteView nal, bool shown) const {
  NalReader in(nal);
  ts::NalWriter slice(out, ts::hevc_type_of(nal), nal[1]);
  const auto copy_bits = [&](int count) {
    const std::uint32_t value = in.bits(count);
    slice.bits(count, value);
    return value;
  };
  const bool is_first = copy_bits(1) != 0;
  if (ts::hevc_type_of(nal) >= HevcNal::kBrokenLink) copy_bits(1);
  const std::uint32_t id = in.golomb();
  slice.golomb(id);
  require(parameters_.contains(id) && address_bits_.contains(parameters_.at(id).sequence));
  const Parameters& set = parameters_.at(id);
  const bool is_dependent = !is_first && set.dependent_slices && copy_bits(1) != 0;
  if (!is_first) copy_bits(address_bits_.at(set.sequence));
  if (!is_dependent) {
    in.bits(set.extra_bits);
    slice.bits(extra_bits_for(set.has_output_flag, set.extra_bits), 0);
    slice.golomb(in.golomb());  // slice_type
    if (set.has_output_flag) in.flag();
    slice.flag(shown);
  }
  in.copy_to(slice);
  if (out.back() == 0) out.push_back(3);  // after padding (7.4.2)
}

}  // namespace kvod::playout
