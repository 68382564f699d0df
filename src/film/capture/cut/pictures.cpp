#include "film/capture/cut/pictures.h"

#include "film/ingest/read/filter.h"
#include "film/ingest/read/libav_versions.h"
#include "film/ingest/write/encoder.h"
#include "film/ingest/write/picture_filters.h"
#include "film/ingest/write/pictures.h"
#include "film/media/ts/slate.h"

namespace kvod::capture {
namespace {

namespace ts = media::ts;

// Progressive, and in the recipe's format. Each frame's time is its place in the block.
std::vector<av::Owned<AVFrame>> convert(std::span<const Picture* const> shown,
                                        const ingest::Recipe& recipe) {
  constexpr double kUsualPeakNits = 1000;  // a feed cannot be measured beforehand
  std::vector<av::Owned<AVFrame>> converted;
  std::optional<ingest::Filter> filter;
  std::string chain;
  const auto pass = [&](const AVFrame* frame) {
    if (!filter) return;
    filter->send(frame);
    while (av::Owned<AVFrame> out = filter->receive()) converted.push_back(std::move(out));
  };
  for (std::size_t place = 0; place < shown.size(); ++place) {
    if (shown[place] == nullptr) continue;
    const av::Owned<AVFrame> frame(av_frame_clone(shown[place]->frame.get()));
    frame->pts = static_cast<std::int64_t>(place);
    std::string wanted = ingest::Filter::source_of_pictures(*frame) +
                         ",yadif=deint=interlaced,settb=AVTB" +
                         ingest::fitting_filters(ingest::PictureFormat::of(*frame), recipe.format,
                                                 kUsualPeakNits, {});
    if (wanted != chain) {
      pass(nullptr);
      filter.emplace(chain = std::move(wanted));
    }
    pass(frame.get());
  }
  pass(nullptr);
  return converted;
}

}  // namespace

std::vector<ts::Frame> keep_pictures(std::span<const Picture* const> shown,
                                     const ingest::Recipe& recipe) {
  std::vector<ts::Frame> frames(shown.size());
  for (std::size_t place = 0; place < shown.size(); ++place) {
    const Picture* picture = shown[place];
    if (picture == nullptr || picture->stamp.damaged || picture->codec != AV_CODEC_ID_H264 ||
        ingest::scan_of(*picture->frame) != ingest::Scan::kProgressive ||
        picture->frame->format != AV_PIX_FMT_YUV420P ||
        !ingest::PictureFormat::of(*picture->frame).shows_like(recipe.format)) {
      throw ingest::DoesNotFit("a picture is missing, damaged or of another format");
    }
    const std::int64_t decoded_as = picture->number - shown[0]->number;
    if (decoded_as < 0 || decoded_as >= std::ssize(frames)) {
      throw ingest::DoesNotFit("its groups of pictures are not closed");
    }
    frames[decoded_as] = {.picture = av::to_bytes(*picture->coded), .shown_as = place};
  }
  return frames;
}

// Each block has an encoder of its own, so that either recorder can make any block.
std::vector<ts::Frame> encode_pictures(std::span<const Picture* const> shown,
                                       const ingest::Recipe& recipe) {
  std::vector<av::Owned<AVFrame>> pictures = convert(shown, recipe);
  if (pictures.empty()) {
    pictures.push_back(ts::draw_slate(recipe.format.width, recipe.format.height));
  }
  const char* preset = recipe.format.height > 720 ? "superfast" : "veryfast";
  const av::Owned<AVCodecContext> encoder = ingest::open_encoder(recipe, preset, "threads=4:");
  std::size_t current = 0;
  std::int64_t place = 0;
  av::Owned<AVFrame> sent;
  const auto next_frame = [&]() -> const AVFrame* {
    if (place == std::ssize(shown)) return nullptr;
    while (current + 1 < pictures.size() && pictures[current + 1]->pts <= place) ++current;
    sent.reset(av_frame_clone(pictures[current].get()));
    if (sent->pts != place) av_frame_remove_side_data(sent.get(), AV_FRAME_DATA_A53_CC);
    sent->pts = place++;
    sent->pict_type = AV_PICTURE_TYPE_NONE;
    return sent.get();
  };
  std::vector<ts::Frame> frames;
  while (const av::Owned<AVPacket> packet = ingest::next_packet(*encoder, next_frame)) {
    frames.push_back({.picture = av::to_bytes(*packet), .shown_as = frames.size()});
  }
  return frames;
}

}  // namespace kvod::capture
