// The clauses are those of ITU-T H.265.
#include <algorithm>
#include <bit>
#include <map>

#include "film/media/mp4/bit_reader.h"
#include "film/media/mp4/nal_units.h"

namespace kvod::media::mp4 {
namespace {

enum UnitType {
  kFirstRandomAccess = 16,
  kIdrWithLeaders = 19,
  kIdr = 20,
  kLastSlice = 21,
  kSequenceSet = 33,
  kPictureSet = 34
};
enum SliceType { kB = 0, kI = 2 };

constexpr std::uint32_t kLastReference = 14;

struct Reference {
  int distance = 0;  // in the order of showing
  bool is_used = false;
};
// The earlier pictures and then the later ones, each with the nearest first.
using References = std::vector<Reference>;

struct SequenceSet {
  bool has_separate_planes = false;
  bool has_chroma = true;
  std::uint32_t order_bits = 0;
  std::uint32_t tree_blocks = 0;
  bool has_sample_offsets = false;
  std::vector<References> short_terms;
  std::optional<References> long_terms;
  bool predicts_motion_in_time = false;
};

struct PictureSet {
  std::uint32_t sequence_set = 0;
  bool has_dependent_slices = false;
  bool has_output_flag = false;
  std::uint32_t extra_bits = 0;
  bool has_cabac_flag = false;
  std::array<std::uint32_t, 2> references{};
  bool has_chroma_offsets = false;
  bool weights_p = false;
  bool weights_b = false;
  bool has_entry_points = false;
  bool filters_across_slices = false;
  bool may_override_deblocking = false;
  bool deblocks = true;
  bool modifies_lists = false;
  bool extends_headers = false;
  bool has_offset_list = false;
};

std::uint32_t read_index(BitReader& in, std::size_t count) {
  const std::uint32_t index = in.bits(std::bit_width(std::max<std::size_t>(count, 1) - 1));
  if (index >= count) throw Error("a header of a picture has an index out of range");
  return index;
}

// 7.4.8
References predict_references(BitReader& in, References basis) {
  const int sign = in.flag() ? -1 : 1;
  const int shift = sign * static_cast<int>(in.golomb(32767) + 1);
  basis.emplace_back();
  References set;
  for (const Reference& old : basis) {
    const bool is_used = in.flag();
    if ((is_used || in.flag()) && old.distance + shift != 0) {
      set.push_back({old.distance + shift, is_used});
    }
  }
  std::ranges::sort(
      set, {}, [](Reference one) { return std::pair(one.distance > 0, std::abs(one.distance)); });
  return set;
}

// 7.3.7
References read_references(BitReader& in, const std::vector<References>& earlier, bool in_slice) {
  if (!earlier.empty() && in.flag()) {
    const std::uint32_t last = earlier.size() - 1;
    return predict_references(in, earlier[last - (in_slice ? in.golomb(last) : 0)]);
  }
  const std::array counts{std::pair(-1, in.golomb(16)), std::pair(1, in.golomb(16))};
  References set;
  for (auto [sign, count] : counts) {
    for (int distance = 0; count-- > 0;) {
      distance += sign * static_cast<int>(in.golomb(32767) + 1);
      set.push_back({distance, in.flag()});
    }
  }
  return set;
}

// 7.3.3
void skip_profiles(BitReader& in, std::uint32_t sub_layers) {
  constexpr std::size_t kProfileBits = 88;
  constexpr std::size_t kLevelBits = 8;
  in.bits(kProfileBits + kLevelBits);
  std::size_t rest = sub_layers > 0 ? 2 * (8 - sub_layers) : 0;
  while (sub_layers-- > 0) {
    if (in.flag()) rest += kProfileBits;
    if (in.flag()) rest += kLevelBits;
  }
  in.bits(rest);
}

// 7.3.4
void skip_scaling_lists(BitReader& in) {
  constexpr std::array kValues{16, 64, 65, 65};
  for (int size = 0; size < 4; ++size) {
    for (int matrix = 0; matrix < (size == 3 ? 2 : 6); ++matrix) {
      in.skip_golombs(in.flag() ? kValues[size] : 1);
    }
  }
}

// 7.3.2.2.1, from after the id.
SequenceSet read_sequence_set(BitReader& in, std::uint32_t sub_layers) {
  SequenceSet set;
  const std::uint32_t chroma_format = in.golomb(3);
  set.has_separate_planes = chroma_format == 3 && in.flag();
  set.has_chroma = chroma_format != 0 && !set.has_separate_planes;
  const std::uint32_t width = in.golomb(UINT16_MAX);
  const std::uint32_t height = in.golomb(UINT16_MAX);
  if (in.flag()) in.skip_golombs(4);  // the crop
  in.skip_golombs(2);                 // bit depths
  set.order_bits = in.golomb(12) + 4;
  in.skip_golombs(std::size_t{3} * (in.flag() ? sub_layers + 1 : 1));
  std::uint32_t side = 8U << in.golomb(3);
  side <<= in.golomb(3);
  set.tree_blocks = ((width + side - 1) / side) * ((height + side - 1) / side);
  in.skip_golombs(4);  // the transforms' sizes and depths
  if (const bool scales = in.flag(); scales && in.flag()) skip_scaling_lists(in);
  in.flag();  // amp_enabled_flag
  set.has_sample_offsets = in.flag();
  if (in.flag()) {  // pcm_enabled_flag
    in.bits(8);
    in.skip_golombs(2);
    in.flag();
  }
  for (std::uint32_t count = in.golomb(64); count-- > 0;) {
    set.short_terms.push_back(read_references(in, set.short_terms, false));
  }
  if (in.flag()) {
    for (Reference& reference : set.long_terms.emplace(in.golomb(32))) {
      in.bits(set.order_bits);
      reference.is_used = in.flag();
    }
  }
  set.predicts_motion_in_time = in.flag();
  return set;
}

// 7.3.2.3.1, from after the id.
PictureSet read_picture_set(BitReader& in) {
  PictureSet set{.sequence_set = in.golomb(),
                 .has_dependent_slices = in.flag(),
                 .has_output_flag = in.flag(),
                 .extra_bits = in.bits(3)};
  in.flag();  // sign_data_hiding_enabled_flag
  set.has_cabac_flag = in.flag();
  for (std::uint32_t& count : set.references) count = in.golomb(kLastReference) + 1;
  in.golomb();  // init_qp_minus26
  in.flag();    // constrained_intra_pred_flag
  const bool skips_transforms = in.flag();
  in.skip_golombs(in.flag() ? 3 : 2);  // quantizers
  set.has_chroma_offsets = in.flag();
  set.weights_p = in.flag();
  set.weights_b = in.flag();
  in.flag();  // transquant_bypass_enabled_flag
  const bool has_tiles = in.flag();
  set.has_entry_points = in.flag() || has_tiles;
  if (has_tiles) {
    std::size_t borders = in.golomb();
    borders += in.golomb();
    if (!in.flag()) in.skip_golombs(borders);
    in.flag();
  }
  set.filters_across_slices = in.flag();
  if (in.flag()) {
    set.may_override_deblocking = in.flag();
    set.deblocks = !in.flag();
    if (set.deblocks) in.skip_golombs(2);
  }
  if (in.flag()) skip_scaling_lists(in);
  set.modifies_lists = in.flag();
  in.golomb();  // log2_parallel_merge_level_minus2
  set.extends_headers = in.flag();
  if (in.flag() && in.bits(8) >> 7 != 0) {  // the range extension
    if (skips_transforms) in.golomb();
    in.flag();
    set.has_offset_list = in.flag();
  }
  return set;
}

// 7.3.6.1, from slice_pic_order_cnt_lsb. Returns how many pictures this one may refer to.
std::size_t count_references(BitReader& in, const SequenceSet& sequence) {
  const std::vector<References>& sets = sequence.short_terms;
  in.bits(sequence.order_bits);
  References all = in.flag() ? sets[read_index(in, sets.size())] : read_references(in, sets, true);
  if (const std::optional<References>& known = sequence.long_terms) {
    const std::uint32_t from_sequence = known->empty() ? 0 : in.golomb(32);
    const std::uint32_t count = from_sequence + in.golomb(32);
    for (std::uint32_t each = 0; each < count; ++each) {
      if (each < from_sequence) {
        all.push_back((*known)[read_index(in, known->size())]);
      } else {
        in.bits(sequence.order_bits);
        all.push_back({.is_used = in.flag()});
      }
      if (in.flag()) in.golomb();
    }
  }
  return std::ranges::count(all, true, &Reference::is_used);
}

// 7.3.6.3
void skip_weights(BitReader& in, std::span<const std::uint32_t> lists, bool has_chroma) {
  in.skip_golombs(has_chroma ? 2 : 1);
  for (const std::uint32_t count : lists) {
    int values = 2 * std::popcount(in.bits(count));
    if (has_chroma) values += 4 * std::popcount(in.bits(count));
    in.skip_golombs(values);
  }
}

// What a slice's header has said so far.
struct Slice {
  std::uint32_t type = kI;
  std::size_t references = 0;
  bool predicts_motion_in_time = false;
  bool has_sample_offsets = false;
};

// 7.3.6.1, from num_ref_idx_active_override_flag.
void skip_prediction(BitReader& in, const Slice& slice, bool has_chroma, PictureSet picture) {
  const bool is_b = slice.type == kB;
  const std::span lists = std::span(picture.references).first(is_b ? 2 : 1);
  if (in.flag()) {
    for (std::uint32_t& count : lists) count = in.golomb(kLastReference) + 1;
  }
  for (std::uint32_t count : lists) {
    const bool is_modified = picture.modifies_lists && slice.references > 1 && in.flag();
    while (is_modified && count-- > 0) read_index(in, slice.references);
  }
  if (is_b) in.flag();  // mvd_l1_zero_flag
  if (picture.has_cabac_flag) in.flag();
  if (slice.predicts_motion_in_time && lists[is_b && !in.flag() ? 1 : 0] > 1) in.golomb();
  if (is_b ? picture.weights_b : picture.weights_p) skip_weights(in, lists, has_chroma);
  in.golomb();  // five_minus_max_num_merge_cand
}

// 7.3.6.1, from slice_qp_delta.
void skip_filters(BitReader& in, const Slice& slice, const PictureSet& picture) {
  in.skip_golombs(picture.has_chroma_offsets ? 3 : 1);
  if (picture.has_offset_list) in.flag();
  bool deblocks = picture.deblocks;
  if (picture.may_override_deblocking && in.flag()) {
    deblocks = !in.flag();
    if (deblocks) in.skip_golombs(2);
  }
  if (picture.filters_across_slices && (slice.has_sample_offsets || deblocks)) in.flag();
}

// The part of 7.3.6.1 that a dependent slice leaves out.
void skip_independent_part(BitReader& in, bool is_idr, const SequenceSet& sequence,
                           const PictureSet& picture) {
  in.bits(picture.extra_bits);
  Slice slice{.type = in.golomb(kI)};
  if (picture.has_output_flag) in.flag();
  if (sequence.has_separate_planes) in.bits(2);
  if (!is_idr) {
    slice.references = count_references(in, sequence);
    slice.predicts_motion_in_time = sequence.predicts_motion_in_time && in.flag();
  }
  if (sequence.has_sample_offsets) {
    slice.has_sample_offsets = in.bits(sequence.has_chroma ? 2 : 1) != 0;
  }
  if (slice.type != kI) skip_prediction(in, slice, sequence.has_chroma, picture);
  skip_filters(in, slice, picture);
}

class HevcSlices final : public SliceHeaders {
 public:
  std::optional<std::size_t> measure(ByteView unit) override {
    BitReader in(unit);
    const std::uint32_t type = in.bits(7);
    const bool is_base_layer = in.bits(9) >> 3 == 0;
    if (!is_base_layer) return std::nullopt;  // further layers show nothing without it
    if (type == kSequenceSet) {
      const std::uint32_t sub_layers = in.bits(8) >> 1 & 7;
      skip_profiles(in, sub_layers);
      const std::uint32_t id = in.golomb(15);
      sequence_sets_[id] = read_sequence_set(in, sub_layers);
    } else if (type == kPictureSet) {
      const std::uint32_t id = in.golomb(63);
      picture_sets_[id] = read_picture_set(in);
    }
    if (type > kLastSlice) return std::nullopt;
    skip_slice_header(in, type);
    return in.bytes_begun();
  }

 private:
  // 7.3.6.1
  void skip_slice_header(BitReader& in, std::uint32_t type) const {
    const bool is_first = in.flag();
    if (type >= kFirstRandomAccess) in.flag();
    const PictureSet& picture = set_of(picture_sets_, in.golomb());
    const SequenceSet& sequence = set_of(sequence_sets_, picture.sequence_set);
    const bool is_dependent = !is_first && picture.has_dependent_slices && in.flag();
    if (!is_first) read_index(in, sequence.tree_blocks);
    if (!is_dependent) {
      skip_independent_part(in, type == kIdr || type == kIdrWithLeaders, sequence, picture);
    }
    if (const std::size_t entries = picture.has_entry_points ? in.golomb() : 0) {
      in.bits(entries * (in.golomb(31) + 1));
    }
    if (picture.extends_headers) in.bits(std::size_t{8} * in.golomb(256));
    in.flag();  // the 1 with which its alignment begins
  }

  std::map<std::uint32_t, SequenceSet> sequence_sets_;
  std::map<std::uint32_t, PictureSet> picture_sets_;
};

}  // namespace

std::unique_ptr<SliceHeaders> SliceHeaders::of_hevc() { return std::make_unique<HevcSlices>(); }

}  // namespace kvod::media::mp4
