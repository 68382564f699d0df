#include "film/ingest/read/track_header.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <string_view>

namespace kvod::ingest {
namespace {

constexpr double kLongestSide = 1 << 16;
// A day's film has fewer clusters or fragments, so a file with more elements holds no film.
constexpr int kMostElements = 1 << 18;

// All three containers are trees of elements, each with a kind, a length and a body.
struct Element {
  std::uint64_t kind = 0;
  std::uint64_t begin = 0;  // of the body
  std::uint64_t end = 0;

  std::uint64_t size() const { return end - begin; }
};

class Tree {
 public:
  using ReadElement = Element (*)(const Contents& file, std::uint64_t offset);

  Tree(const Contents& file, ReadElement read) : file_(file), read_(read) {}

  Element root() const { return {0, 0, file_.size}; }

  // An element with no body if there is no such child.
  Element child_if(const Element& parent, const std::function<bool(const Element&)>& wanted) const {
    std::uint64_t at = parent.begin;
    for (int count = 0; at < parent.end && count < kMostElements; ++count) {
      Element child = read_(file_, at);
      child.end = std::min(child.end, parent.end);
      if (child.begin <= at || child.end < child.begin) break;
      if (wanted(child)) return child;
      at = child.end;
    }
    return {};
  }

  Element find(Element parent, std::initializer_list<std::uint64_t> path) const {
    for (const std::uint64_t kind : path) {
      parent = child_if(parent, [kind](const Element& child) { return child.kind == kind; });
    }
    return parent;
  }

  // 0 if there is no such child.
  std::uint64_t number(const Element& parent, std::uint64_t kind) const {
    const Element child = find(parent, {kind});
    return child.size() <= sizeof(std::uint64_t) ? file_.number_at(child.begin, child.size()) : 0;
  }

 private:
  const Contents& file_;
  ReadElement read_;
};

// Bounded, so that no sum of them overflows.
template <typename Number>
int pixels(Number number) {
  const auto length = static_cast<double>(number);
  return std::abs(length) < kLongestSide ? static_cast<int>(std::lround(length)) : 0;
}

constexpr std::uint64_t box(std::string_view name) {
  std::uint64_t kind = 0;
  for (const char letter : name) kind = kind << 8 | static_cast<std::uint8_t>(letter);
  return kind;
}

// ISO 14496-12, 4.2.
Element read_box(const Contents& file, std::uint64_t at) {
  const std::uint64_t size = file.number_at(at, 4);
  const std::uint64_t kind = file.number_at(at + 4, 4);
  if (size == 1) return {kind, at + 16, at + file.number_at(at + 8, 8)};
  return {kind, at + 8, size == 0 ? file.size : at + size};
}

// ISO 14496-12, 12.1.4: a size, and the offset of its centre from the picture's, all as fractions.
Rectangle clean_aperture(const Contents& file, const Tree& boxes, const Element& entry) {
  constexpr std::uint64_t kSize = 24;
  constexpr std::uint64_t kFields = 78;
  const Element clap = boxes.find({0, entry.begin + kFields, entry.end}, {box("clap")});
  if (clap.size() < 32) return {};
  const auto fraction = [&](std::uint64_t offset) {
    const auto term = [&](std::uint64_t at) {
      return static_cast<std::int32_t>(file.number_at(clap.begin + at, 4));
    };
    return term(offset + 4) == 0 ? 0 : 1.0 * term(offset) / term(offset + 4);
  };
  const auto margin = [&](std::uint64_t axis) {
    const int stored = pixels(file.number_at(entry.begin + kSize + 2 * axis, 2));
    return pixels(
        std::floor((stored - pixels(fraction(8 * axis))) / 2.0 + fraction(16 + 8 * axis)));
  };
  return {margin(0), margin(1), pixels(fraction(0)), pixels(fraction(8))};
}

// Core Audio's labels 1 to 18 are in FFmpeg's order.
AVChannel speaker_of_label(std::uint64_t label) {
  static const std::map<std::uint64_t, AVChannel> kOthers{
      {33, AV_CHAN_SIDE_LEFT},    {34, AV_CHAN_SIDE_RIGHT},      {35, AV_CHAN_WIDE_LEFT},
      {36, AV_CHAN_WIDE_RIGHT},   {37, AV_CHAN_LOW_FREQUENCY_2}, {38, AV_CHAN_STEREO_LEFT},
      {39, AV_CHAN_STEREO_RIGHT}, {42, AV_CHAN_FRONT_CENTER}};
  if (label >= 1 && label <= 18) return static_cast<AVChannel>(label - 1);
  return kOthers.contains(label) ? kOthers.at(label) : AV_CHAN_UNKNOWN;
}

// QuickTime's "chan" names a layout, or labels each channel. These are the usual layouts that are
// not in FFmpeg's own order, of which it keeps only the set of speakers.
std::vector<AVChannel> channel_labels(const Contents& file, const Tree& boxes,
                                      const Element& entry) {
  enum Label : std::uint8_t { kL = 1, kR, kC, kLfe, kLs, kRs, kLc, kRc, kCs };
  static const std::map<std::uint64_t, std::vector<Label>> kLayouts{
      {109, {kL, kR, kLs, kRs, kC}},
      {114, {kC, kL, kR}},
      {116, {kC, kL, kR, kCs}},
      {118, {kL, kR, kLs, kRs, kC}},
      {119, {kL, kC, kR, kLs, kRs}},
      {120, {kC, kL, kR, kLs, kRs}},
      {122, {kL, kR, kLs, kRs, kC, kLfe}},
      {123, {kL, kC, kR, kLs, kRs, kLfe}},
      {124, {kC, kL, kR, kLs, kRs, kLfe}},
      {127, {kC, kLc, kRc, kL, kR, kLs, kRs, kLfe}},
      {129, {kL, kR, kLs, kRs, kC, kLfe, kLc, kRc}},
      {150, {kL, kC, kR}},
      {151, {kL, kC, kR, kCs}}};
  constexpr std::uint64_t kByLabels = 0;
  constexpr std::uint64_t kByBitmap = 1;
  constexpr std::uint64_t kMostChannels = 64;
  const std::uint64_t version = file.number_at(entry.begin + 8, 2);
  const std::uint64_t fields = version == 0 ? 28 : version == 1 ? 44 : 64;
  const Element chan = boxes.find({0, entry.begin + fields, entry.end}, {box("chan")});
  std::vector<AVChannel> speakers;
  if (chan.size() < 16) return speakers;
  const std::uint64_t layout = file.number_at(chan.begin + 4, 2);
  if (kLayouts.contains(layout)) {
    for (const Label label : kLayouts.at(layout)) speakers.push_back(speaker_of_label(label));
  } else if (layout == kByBitmap) {
    for (std::uint64_t bits = file.number_at(chan.begin + 8, 4); bits != 0; bits &= bits - 1) {
      speakers.push_back(speaker_of_label(1 + std::countr_zero(bits)));
    }
  } else if (layout == kByLabels) {
    const std::uint64_t count =
        std::min({file.number_at(chan.begin + 12, 4), (chan.size() - 16) / 20, kMostChannels});
    for (std::uint64_t channel = 0; channel < count; ++channel) {
      speakers.push_back(speaker_of_label(file.number_at(chan.begin + 16 + 20 * channel, 4)));
    }
  }
  return speakers;
}

// RFC 8794, 4: the leading zeros of a number count its further bytes. An id keeps its marker bit.
Element read_ebml(const Contents& file, std::uint64_t at) {
  const auto width_at = [&](std::uint64_t offset) -> std::size_t {
    return 1 + std::countl_zero(static_cast<std::uint8_t>(file.number_at(offset, 1)));
  };
  const std::size_t id_bytes = width_at(at);
  const std::size_t size_bytes = width_at(at + id_bytes);
  if (id_bytes > 4 || size_bytes > 8) return {};
  const std::uint64_t begin = at + id_bytes + size_bytes;
  const std::uint64_t marker = std::uint64_t{1} << 7 * size_bytes;
  return {file.number_at(at, id_bytes), begin,
          begin + file.number_at(at + id_bytes, size_bytes) - marker};
}

// RFC 9559, 5.1.4.1.28.41: a flat picture is turned by the roll and yaw of its projection.
Turn turn_of_projection(const Tree& ebml, const Element& projection) {
  enum Id : std::uint16_t { kType = 0x7671, kYaw = 0x7673, kRoll = 0x7675 };
  const auto degrees = [&](Id id) {
    const std::uint64_t bits = ebml.number(projection, id);
    return ebml.find(projection, {id}).size() == sizeof(float)
               ? pixels(std::bit_cast<float>(static_cast<std::uint32_t>(bits)))
               : pixels(std::bit_cast<double>(bits));
  };
  if (ebml.number(projection, kType) != 0) return {};
  const int anticlockwise = (degrees(kRoll) % 360 + 360) % 360;
  Turn turn{.transpose = anticlockwise % 180 == 90,
            .mirror = anticlockwise == 180 || anticlockwise == 270,
            .flip = anticlockwise == 90 || anticlockwise == 180};
  // The yaw comes before the roll.
  if (std::abs(degrees(kYaw)) == 180) (turn.transpose ? turn.flip : turn.mirror) ^= true;
  return turn;
}

// SMPTE 336: a key of 16 bytes, of which the last 8 tell MXF's own apart, and a length in BER.
Element read_klv(const Contents& file, std::uint64_t at) {
  constexpr std::uint64_t kSmpte = 0x060E2B34;
  const std::uint64_t first = file.number_at(at + 16, 1);
  const std::uint64_t more = first < 0x80 ? 0 : first - 0x80;
  if (file.number_at(at, 4) != kSmpte || more > 8) return {};
  const std::uint64_t begin = at + 17 + more;
  return {file.number_at(at + 8, 8), begin,
          begin + (more == 0 ? first : file.number_at(at + 17, more))};
}

Element read_local_tag(const Contents& file, std::uint64_t at) {
  return {file.number_at(at, 2), at + 4, at + 4 + file.number_at(at + 2, 2)};
}

}  // namespace

std::uint64_t Contents::number_at(std::uint64_t offset, std::size_t bytes) const {
  std::uint64_t number = 0;
  if (offset > size || bytes > size - offset) return number;
  for (const std::uint8_t byte : read(offset, bytes)) number = number << 8 | byte;
  return number;
}

TrackHeader read_mp4_track(const Contents& file, int track_id) {
  const Tree boxes(file, read_box);
  const Element track =
      boxes.child_if(boxes.find(boxes.root(), {box("moov")}), [&](const Element& each) {
        if (each.kind != box("trak")) return false;
        const std::uint64_t header = boxes.find(each, {box("tkhd")}).begin;
        const bool long_times = file.number_at(header, 1) == 1;
        return file.number_at(header + (long_times ? 20 : 12), 4) ==
               static_cast<std::uint32_t>(track_id);
      });
  const Element table = boxes.find(track, {box("mdia"), box("minf"), box("stbl"), box("stsd")});
  const Element entry =
      boxes.child_if({0, table.begin + 8, table.end}, [](const Element&) { return true; });
  const Element handler = boxes.find(track, {box("mdia"), box("hdlr")});
  if (file.number_at(handler.begin + 8, 4) == box("vide")) {
    return {.shown = clean_aperture(file, boxes, entry)};
  }
  return {.speakers = channel_labels(file, boxes, entry)};
}

TrackHeader read_matroska_picture(const Contents& file, int pictures_before) {
  enum Id : std::uint32_t {
    kSegment = 0x18538067,
    kTracks = 0x1654AE6B,
    kTrack = 0xAE,
    kType = 0x83,
    kVideo = 0xE0,
    kWidth = 0xB0,
    kHeight = 0xBA,
    kCropBottom = 0x54AA,
    kCropTop = 0x54BB,
    kCropLeft = 0x54CC,
    kCropRight = 0x54DD,
    kDisplayWidth = 0x54B0,
    kDisplayHeight = 0x54BA,
    kProjection = 0x7670,
  };
  const Tree ebml(file, read_ebml);
  const Element track =
      ebml.child_if(ebml.find(ebml.root(), {kSegment, kTracks}), [&](const Element& each) {
        return each.kind == kTrack && ebml.number(each, kType) == 1 && pictures_before-- == 0;
      });
  const Element video = ebml.find(track, {kVideo});
  const auto get = [&](Id id) { return pixels(ebml.number(video, id)); };
  TrackHeader header{
      .shown = {get(kCropLeft), get(kCropTop), get(kWidth) - get(kCropLeft) - get(kCropRight),
                get(kHeight) - get(kCropTop) - get(kCropBottom)},
      .turn = turn_of_projection(ebml, ebml.find(video, {kProjection}))};
  // The size on display is that after the crop, but a crop that is added later leaves it as stored.
  const int width = get(kDisplayWidth);
  const int height = get(kDisplayHeight);
  if (width > 0 && height > 0 && (width != get(kWidth) || height != get(kHeight))) {
    header.shape = 1.0 * width / height;
  }
  return header;
}

// SMPTE 377-1, annex G.
TrackHeader read_mxf_picture(const Contents& file) {
  constexpr std::uint64_t kMetadata = 0x0D010101;
  constexpr std::uint64_t kEssence = 0x0D010301;
  enum Tag : std::uint16_t {
    kStoredHeight = 0x3202,
    kSampledLeft = 0x3206,
    kSampledTop = 0x3207,
    kDisplayHeight = 0x3208,
    kDisplayWidth = 0x3209,
    kDisplayLeft = 0x320A,
    kDisplayTop = 0x320B,
    kFrameLayout = 0x320C,
    kAspectRatio = 0x320E,
  };
  constexpr int kSeparateFields = 1;
  constexpr int kSegmentedFrame = 4;
  const Tree packets(file, read_klv);
  const Tree tags(file, read_local_tag);
  // Each codec may have its own kind of descriptor, and all of those have the stored size.
  const Element descriptor = packets.child_if(packets.root(), [&](const Element& each) {
    return each.kind >> 32 == kEssence ||
           (each.kind >> 32 == kMetadata && tags.number(each, kStoredHeight) > 0);
  });
  if (descriptor.kind >> 32 == kEssence) return {};

  const auto get = [&](Tag tag) {
    return pixels(static_cast<std::int32_t>(tags.number(descriptor, tag)));
  };
  const int layout = get(kFrameLayout);
  const int fields = layout == kSeparateFields || layout == kSegmentedFrame ? 2 : 1;
  TrackHeader header{.shown = {get(kSampledLeft) + get(kDisplayLeft),
                               fields * (get(kSampledTop) + get(kDisplayTop)), get(kDisplayWidth),
                               fields * get(kDisplayHeight)}};
  const std::uint64_t ratio = tags.number(descriptor, kAspectRatio);
  const auto across = static_cast<std::int32_t>(ratio >> 32);
  const auto down = static_cast<std::int32_t>(ratio);
  if (across > 0 && down > 0) header.shape = 1.0 * across / down;
  return header;
}

}  // namespace kvod::ingest
