#include "film/ingest/delivery/poster.h"

#include <algorithm>

#include "film/ingest/read/filter.h"
#include "film/ingest/read/strict_decoder.h"
#include "film/ingest/read/turn.h"
#include "film/ingest/write/encoder.h"
#include "film/media/file.h"

namespace kvod::ingest {
namespace {

namespace av = media::av;

constexpr std::size_t kMostSourceBytes = 100'000'000;
constexpr double kMostWidth = 320;
constexpr double kMostHeight = 480;
constexpr std::size_t kMostBytes = 32 << 10;
constexpr int kFinestQuantizer = 4;
constexpr int kCoarsestQuantizer = 31;

// A decoder shows what there is of an image that is cut short, so the mark of its end is sought.
bool has_its_end(ByteView bytes, AVCodecID codec) {
  if (codec == AV_CODEC_ID_PNG) {
    return !std::ranges::search(bytes, std::string_view("IEND")).empty();
  }
  if (codec != AV_CODEC_ID_MJPEG) return true;
  constexpr std::uint8_t kMarker = 0xFF;
  constexpr std::uint8_t kStartOfScan = 0xDA;
  constexpr std::array<std::uint8_t, 2> kEndOfImage{kMarker, 0xD9};
  // The segments before the scan may hold a thumbnail, with an end of its own.
  std::size_t at = 2;
  while (at + 4 <= bytes.size() && bytes[at] == kMarker && bytes[at + 1] != kStartOfScan) {
    at += bytes[at + 1] == kMarker ? 1 : 2 + (bytes[at + 2] << 8 | bytes[at + 3]);
  }
  return at < bytes.size() && !std::ranges::search(bytes.subspan(at), kEndOfImage).empty();
}

Bytes read_image(const std::filesystem::path& image) {
  if (!is_regular_file(image)) throw Error("there is no such file");
  const media::File file(image, media::File::Mode::kRead);
  if (file.size() > kMostSourceBytes) throw Error("it has over {} bytes", kMostSourceBytes);
  return file.read(0, file.size());
}

// The other decoders refuse a file by its first bytes. JPEG's searches all through it, so goes
// last.
av::Owned<AVFrame> decode_image(ByteView bytes) {
  for (const AVCodecID codec :
       {AV_CODEC_ID_PNG, AV_CODEC_ID_BMP, AV_CODEC_ID_GIF, AV_CODEC_ID_WEBP, AV_CODEC_ID_MJPEG}) {
    const std::size_t complaints = av::complaints();
    StrictDecoder::Frames frames = StrictDecoder(codec).decode(bytes, 0);
    if (frames.empty()) continue;
    // JPEG's decoder also complains of harmless things, such as a camera's own segments.
    if (!has_its_end(bytes, codec) ||
        (codec != AV_CODEC_ID_MJPEG && av::complaints() != complaints)) {
      throw Error("it is cut short or damaged");
    }
    return std::move(frames[0]);
  }
  throw Error("it is no whole JPEG, PNG, BMP, GIF or WebP image");
}

av::Owned<AVFrame> shrink(const AVFrame& image, Turn turn) {
  const auto [width, height] =
      turn.transpose ? std::pair(image.height, image.width) : std::pair(image.width, image.height);
  const double scale = std::min({1.0, kMostWidth / width, kMostHeight / height});
  const auto scaled = [scale](int side) { return std::max(1L, std::lround(side * scale)); };
  Filter filter(fmt::format("{},scale={}:{}:flags=area:out_range=pc,format=yuvj420p{},buffersink",
                            Filter::source_of_pictures(image), scaled(image.width),
                            scaled(image.height), turn.filters()));
  filter.send(&image);
  filter.send(nullptr);
  av::Owned<AVFrame> frame = filter.receive();
  if (!frame) throw Error("it cannot be scaled");
  return frame;
}

std::string to_jpeg(AVFrame& frame, int quantizer) {
  const av::Owned<AVCodecContext> encoder(
      avcodec_alloc_context3(avcodec_find_encoder(AV_CODEC_ID_MJPEG)));
  encoder->width = frame.width;
  encoder->height = frame.height;
  encoder->pix_fmt = AV_PIX_FMT_YUVJ420P;
  encoder->color_range = AVCOL_RANGE_JPEG;
  encoder->time_base = {1, 1};
  encoder->flags |= AV_CODEC_FLAG_QSCALE | AV_CODEC_FLAG_BITEXACT;
  av::check(avcodec_open2(encoder.get(), nullptr, nullptr), "open the JPEG encoder");
  frame.quality = quantizer * FF_QP2LAMBDA;
  const av::Owned<AVPacket> packet = encode_alone(*encoder, frame);
  return {packet->data, packet->data + packet->size};
}

}  // namespace

std::string make_poster(const std::filesystem::path& image) {
  try {
    const Bytes bytes = read_image(image);
    const av::Owned<AVFrame> frame = shrink(*decode_image(bytes), Turn::by_exif(bytes));
    for (int quantizer = kFinestQuantizer;;
         quantizer = std::min(2 * quantizer, kCoarsestQuantizer)) {
      std::string jpeg = to_jpeg(*frame, quantizer);
      if (jpeg.size() <= kMostBytes || quantizer == kCoarsestQuantizer) return jpeg;
    }
  } catch (const Error& error) {
    throw Error("its poster, {}, is no use: {}", image.filename().string(), error.what());
  }
}

}  // namespace kvod::ingest
