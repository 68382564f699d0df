// The clauses are those of ITU-T H.264.
#include <algorithm>
#include <map>

#include "film/media/mp4/bit_reader.h"
#include "film/media/mp4/nal_units.h"

namespace kvod::media::mp4 {
namespace {

enum UnitType { kSlice = 1, kIdrSlice = 5, kSequenceSet = 7, kPictureSet = 8 };
enum SliceType { kP = 0, kB = 1, kSp = 3, kSi = 4 };

constexpr std::uint32_t kLastReference = 31;

struct SequenceSet {
  bool has_separate_planes = false;
  bool has_chroma = true;
  std::uint32_t frame_number_bits = 0;
  std::uint32_t order_type = 0;
  std::uint32_t order_bits = 0;
  bool has_order_deltas = false;
  bool may_have_fields = false;
};

struct PictureSet {
  std::uint32_t sequence_set = 0;
  bool uses_cabac = false;
  bool orders_bottom_field = false;
  std::array<std::uint32_t, 2> references{};
  bool weights_p = false;
  bool weights_b = false;
  bool controls_deblocking = false;
  bool counts_redundant_pictures = false;
};

// 7.3.2.1.1.1
void skip_scaling_list(BitReader& in, int size) {
  for (std::uint32_t scale = 8; size-- > 0 && scale != 0;) {
    const std::uint32_t code = in.golomb(256);
    scale = (code % 2 == 1 ? scale + (code + 1) / 2 : scale - code / 2) % 256;
  }
}

// 7.3.2.1.1, from after the id.
SequenceSet read_sequence_set(BitReader& in, std::uint32_t profile) {
  constexpr std::array kPlainProfiles{66U, 77U, 88U};
  SequenceSet set;
  if (std::ranges::count(kPlainProfiles, profile) == 0) {
    const std::uint32_t chroma_format = in.golomb(3);
    set.has_separate_planes = chroma_format == 3 && in.flag();
    set.has_chroma = chroma_format != 0 && !set.has_separate_planes;
    in.skip_golombs(2);  // bit depths
    in.flag();           // qpprime_y_zero_transform_bypass_flag
    const bool has_matrix = in.flag();
    for (int list = 0; has_matrix && list < (chroma_format == 3 ? 12 : 8); ++list) {
      if (in.flag()) skip_scaling_list(in, list < 6 ? 16 : 64);
    }
  }
  set.frame_number_bits = in.golomb(12) + 4;
  set.order_type = in.golomb(2);
  if (set.order_type == 0) set.order_bits = in.golomb(12) + 4;
  if (set.order_type == 1) {
    set.has_order_deltas = !in.flag();
    in.skip_golombs(2);
    in.skip_golombs(in.golomb(255));
  }
  in.golomb();         // max_num_ref_frames
  in.flag();           // gaps_in_frame_num_value_allowed_flag
  in.skip_golombs(2);  // the size
  set.may_have_fields = !in.flag();
  return set;
}

// 7.3.2.2, from after the id.
PictureSet read_picture_set(BitReader& in) {
  PictureSet set{
      .sequence_set = in.golomb(), .uses_cabac = in.flag(), .orders_bottom_field = in.flag()};
  in.golomb(0);  // FFmpeg decodes no slice groups, so ingest has kept none
  for (std::uint32_t& count : set.references) count = in.golomb(kLastReference) + 1;
  set.weights_p = in.flag();
  set.weights_b = in.bits(2) == 1;
  in.skip_golombs(3);  // quantizers
  set.controls_deblocking = in.flag();
  in.flag();  // constrained_intra_pred_flag
  set.counts_redundant_pictures = in.flag();
  return set;
}

// 7.3.3, from colour_plane_id to redundant_pic_cnt.
void skip_picture_numbers(BitReader& in, bool is_idr, const SequenceSet& sequence,
                          const PictureSet& picture) {
  if (sequence.has_separate_planes) in.bits(2);
  in.bits(sequence.frame_number_bits);
  const bool is_field = sequence.may_have_fields && in.flag();
  if (is_field) in.flag();
  if (is_idr) in.golomb();
  if (sequence.order_type == 0 || sequence.has_order_deltas) {
    sequence.order_type == 0 ? in.bits(sequence.order_bits) : in.golomb();
    if (picture.orders_bottom_field && !is_field) in.golomb();
  }
  if (picture.counts_redundant_pictures) in.golomb();
}

// 7.3.3.1 and 7.3.3.2, and the counts before them.
void skip_references(BitReader& in, bool is_b, const SequenceSet& sequence, PictureSet picture) {
  const std::span lists = std::span(picture.references).first(is_b ? 2 : 1);
  if (is_b) in.flag();  // direct_spatial_mv_pred_flag
  if (in.flag()) {
    for (std::uint32_t& count : lists) count = in.golomb(kLastReference) + 1;
  }
  std::uint32_t references = 0;
  for (const std::uint32_t count : lists) {
    references += count;
    for (const bool is_modified = in.flag(); is_modified && in.golomb(3) != 3;) in.golomb();
  }
  if (!(is_b ? picture.weights_b : picture.weights_p)) return;
  in.skip_golombs(sequence.has_chroma ? 2 : 1);
  while (references-- > 0) {
    if (in.flag()) in.skip_golombs(2);
    if (sequence.has_chroma && in.flag()) in.skip_golombs(4);
  }
}

// 7.3.3.3
void skip_marking(BitReader& in, bool is_idr) {
  constexpr std::array kOperands{0, 1, 1, 2, 1, 0, 1};
  if (is_idr) {
    in.bits(2);
  } else if (in.flag()) {
    while (const std::uint32_t operation = in.golomb(6)) in.skip_golombs(kOperands[operation]);
  }
}

class H264Slices final : public SliceHeaders {
 public:
  std::optional<std::size_t> measure(ByteView unit) override {
    BitReader in(unit);
    const bool is_reference = in.bits(3) != 0;
    const std::uint32_t type = in.bits(5);
    if (type == kSequenceSet) {
      const std::uint32_t profile = in.bits(24) >> 16;
      const std::uint32_t id = in.golomb(31);
      sequence_sets_[id] = read_sequence_set(in, profile);
    } else if (type == kPictureSet) {
      const std::uint32_t id = in.golomb(255);
      picture_sets_[id] = read_picture_set(in);
    }
    if (type != kSlice && type != kIdrSlice) return std::nullopt;
    skip_slice_header(in, type == kIdrSlice, is_reference);
    return in.bytes_begun();
  }

 private:
  // 7.3.3
  void skip_slice_header(BitReader& in, bool is_idr, bool is_reference) const {
    in.golomb();  // first_mb_in_slice
    const std::uint32_t type = in.golomb(9) % 5;
    const PictureSet& picture = set_of(picture_sets_, in.golomb());
    const SequenceSet& sequence = set_of(sequence_sets_, picture.sequence_set);
    const bool is_predicted = type == kP || type == kB || type == kSp;
    skip_picture_numbers(in, is_idr, sequence, picture);
    if (is_predicted) skip_references(in, type == kB, sequence, picture);
    if (is_reference) skip_marking(in, is_idr);
    if (picture.uses_cabac && is_predicted) in.golomb();
    in.golomb();  // slice_qp_delta
    if (type == kSp) in.flag();
    if (type == kSp || type == kSi) in.golomb();
    if (picture.controls_deblocking && in.golomb(2) != 1) in.skip_golombs(2);
  }

  std::map<std::uint32_t, SequenceSet> sequence_sets_;
  std::map<std::uint32_t, PictureSet> picture_sets_;
};

}  // namespace

std::unique_ptr<SliceHeaders> SliceHeaders::of_h264() { return std::make_unique<H264Slices>(); }

}  // namespace kvod::media::mp4
