#include "film/media/ts/slate.h"

#include <algorithm>
#include <array>

namespace kvod::media::ts {
namespace {

constexpr std::array<std::string_view, 7> kLettering{
    "##### ### #     #   #    #   # ###  ####  #### ### #   #  ####",
    "#      #  #     ## ##    ## ##  #  #     #      #  ##  # #    ",
    "#      #  #     # # #    # # #  #  #     #      #  ##  # #    ",
    "####   #  #     # # #    # # #  #   ###   ###   #  # # # #  ##",
    "#      #  #     #   #    #   #  #      #     #  #  #  ## #   #",
    "#      #  #     #   #    #   #  #      #     #  #  #  ## #   #",
    "#     ### ##### #   #    #   # ### ####  ####  ### #   #  ### "};

}  // namespace

av::Owned<AVFrame> draw_slate(int width, int height, const VideoTraits& like) {
  constexpr int kDark = 32;
  constexpr int kColorless = 128;
  // In HDR, full white would dazzle. These are the levels for graphics of ITU-R BT.2408.
  const int light = like.range == DynamicRange::kSdr  ? 235
                    : like.range == DynamicRange::kPq ? 143
                                                      : 180;
  av::Owned<AVFrame> frame(av_frame_alloc());
  frame->format = like.ten_bits ? AV_PIX_FMT_YUV420P10 : AV_PIX_FMT_YUV420P;
  frame->width = width;
  frame->height = height;
  av::check(av_frame_get_buffer(frame.get(), 0), "draw the slate");
  const auto paint = [&](int plane, int x, std::ptrdiff_t y, int count, int level) {
    std::uint8_t* line = frame->data[plane] + y * frame->linesize[plane];
    if (like.ten_bits) {
      std::fill_n(reinterpret_cast<std::uint16_t*>(line) + x, count, level << 2);
    } else {
      std::fill_n(line + x, count, level);
    }
  };
  for (int y = 0; y < height; ++y) {
    paint(0, 0, y, width, kDark);
    paint(1 + y % 2, 0, y / 2, width / 2, kColorless);
  }
  const int dot = std::min(width / 80, height / 9);  // pixels a side
  const auto across = static_cast<int>(dot * kLettering[0].size());
  const auto down = static_cast<int>(dot * kLettering.size());
  for (int y = 0; y < down; ++y) {
    for (int x = 0; x < across; ++x) {
      if (kLettering[y / dot][x / dot] != '#') continue;
      paint(0, (width - across) / 2 + x, (height - down) / 2 + y, 1, light);
    }
  }
  return frame;
}

}  // namespace kvod::media::ts
