#include "film/ingest/read/filter.h"

extern "C" {
#include <libavfilter/buffersink.h>
#include <libavfilter/buffersrc.h>
}

namespace kvod::ingest {

namespace av = media::av;

void Filter::Free::operator()(AVFilterGraph* graph) const { avfilter_graph_free(&graph); }

Filter::Filter(const std::string& chain) : graph_(avfilter_graph_alloc()) {
  constexpr int kThreads = 4;
  graph_->nb_threads = kThreads;
  const std::string action = "convert it with " + chain;
  av::check(avfilter_graph_parse_ptr(graph_.get(), chain.c_str(), nullptr, nullptr, nullptr),
            action);
  source_ = graph_->filters[0];
  sink_ = graph_->filters[graph_->nb_filters - 1];
  av::check(avfilter_graph_config(graph_.get(), nullptr), action);
}

void Filter::send(const AVFrame* frame) {
  av::check(av_buffersrc_write_frame(source_, frame), "convert a frame");
}

av::Owned<AVFrame> Filter::receive() {
  av::Owned<AVFrame> frame(av_frame_alloc());
  const int result = av_buffersink_get_frame(sink_, frame.get());
  if (result == AVERROR(EAGAIN) || result == AVERROR_EOF) return nullptr;
  av::check(result, "convert a frame");
  return frame;
}

std::string Filter::source_of_pictures(const AVFrame& frame) {
  return fmt::format("buffer=video_size={}x{}:pix_fmt={}:time_base=1/1000000:pixel_aspect=1",
                     frame.width, frame.height, frame.format);
}

}  // namespace kvod::ingest
