#pragma once

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavcodec/bsf.h>
#include <libavformat/avformat.h>
#include <libavutil/opt.h>
}

#include <functional>
#include <initializer_list>
#include <memory>
#include <string>

#include "base/core/bytes.h"
#include "base/core/error.h"

// Ownership and errors for FFmpeg's libraries.
namespace kvod::media::av {

struct Free {
  void operator()(AVPacket* packet) const { av_packet_free(&packet); }
  void operator()(AVFrame* frame) const { av_frame_free(&frame); }
  void operator()(AVCodecContext* codec) const { avcodec_free_context(&codec); }
  void operator()(AVBSFContext* filter) const { av_bsf_free(&filter); }
  void operator()(AVFormatContext* format) const { avformat_close_input(&format); }
  void operator()(AVIOContext* io) const {
    av_free(io->buffer);
    avio_context_free(&io);
  }
};
template <typename T>
using Owned = std::unique_ptr<T, Free>;

// Returns `result`, or throws Error if it is one of FFmpeg's codes.
int check(int result, std::string_view action);

// How many errors FFmpeg has logged on this thread. Many of them reach no return value.
std::size_t complaints();

class Options {
 public:
  Options(std::initializer_list<std::pair<const char*, std::string>> options);
  Options(const Options&) = delete;
  ~Options() { av_dict_free(&dictionary_); }

  AVDictionary** get() { return &dictionary_; }

 private:
  AVDictionary* dictionary_ = nullptr;
};

// Fills some of the span and says how much: 0 at the end. It must not throw.
using Source = std::function<std::size_t(std::span<std::uint8_t>)>;

// These keep their references.
Owned<AVIOContext> read_from(Source& source);
Owned<AVIOContext> write_to(Bytes& sink);
Owned<AVFormatContext> make_output(const char* format_name, AVIOContext& io);

Owned<AVPacket> to_packet(ByteView bytes);
inline Bytes to_bytes(const AVPacket& packet) { return {packet.data, packet.data + packet.size}; }

}  // namespace kvod::media::av
