#pragma once

#include "film/media/ts/libav.h"

struct AVFilterContext;
struct AVFilterGraph;

namespace kvod::ingest {

// A chain of FFmpeg's filters, written as for its command line, from a source to a sink.
class Filter {
 public:
  explicit Filter(const std::string& chain);

  void send(const AVFrame* frame);      // null ends the stream
  media::av::Owned<AVFrame> receive();  // null if there is none for now

  // The first link of a chain for frames like this one, whose times are in microseconds.
  static std::string source_of_pictures(const AVFrame& frame);

 private:
  struct Free {
    void operator()(AVFilterGraph* graph) const;
  };

  std::unique_ptr<AVFilterGraph, Free> graph_;
  AVFilterContext* source_ = nullptr;
  AVFilterContext* sink_ = nullptr;
};

}  // namespace kvod::ingest
