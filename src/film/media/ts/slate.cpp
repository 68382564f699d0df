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

av::Owned<AVFrame> draw_slate(int width, int height) {
  constexpr int kDark = 32;
  constexpr int kLight = 235;
  constexpr int kColorless = 128;
  av::Owned<AVFrame> frame(av_frame_alloc());
  frame->format = AV_PIX_FMT_YUV420P;
  frame->width = width;
  frame->height = height;
  av::check(av_frame_get_buffer(frame.get(), 0), "draw the slate");
  std::fill_n(frame->data[0], frame->linesize[0] * height, kDark);
  for (const int plane : {1, 2}) {
    std::fill_n(frame->data[plane], frame->linesize[plane] * height / 2, kColorless);
  }
  const int dot = std::min(width / 80, height / 9);  // pixels a side
  const auto across = static_cast<int>(dot * kLettering[0].size());
  const auto down = static_cast<int>(dot * kLettering.size());
  for (int y = 0; y < down; ++y) {
    std::uint8_t* line = frame->data[0] + ((height - down) / 2 + y) * frame->linesize[0];
    for (int x = 0; x < across; ++x) {
      if (kLettering[y / dot][x / dot] == '#') line[(width - across) / 2 + x] = kLight;
    }
  }
  return frame;
}

}  // namespace kvod::media::ts
