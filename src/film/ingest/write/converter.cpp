#include "film/ingest/write/converter.h"

#include <algorithm>

namespace kvod::ingest {

Seconds Converter::Reader::next_time() const {
  return frames < stream->stamps.size() ? stream->stamps[frames].time : INFINITY;
}

av::Owned<AVFrame> Converter::Reader::decode() {
  if (!input) input.emplace(stream->part, stream->index);
  av::Owned<AVFrame> frame = decoder ? decoder->receive() : nullptr;
  while (!frame) {
    const av::Owned<AVPacket> packet = input->read();
    if (packet && !decoder) decoder.emplace(*input, stream->index);
    if (decoder) {
      decoder->send(packet.get());
      frame = decoder->receive();
    }
    if (!frame && !packet) throw Error("{} changed while it was being read", stream->name);
  }
  frame->pts = std::llround(next_time() * AV_TIME_BASE);
  if (++frames == stream->stamps.size()) {
    decoder.reset();
    input.reset();
  }
  return frame;
}

Converter::Converter(const Track& track, Chain chain) : chain_for_(std::move(chain)) {
  for (const Stream* stream : track) readers_.push_back({stream});
}

av::Owned<AVFrame> Converter::next() {
  for (;;) {
    if (av::Owned<AVFrame> frame = filter_ ? filter_->receive() : nullptr) return frame;
    if (!waiting_) read_frame();
    if (!chain_.empty() && (!waiting_ || waiting_chain_ != chain_)) {
      filter_->send(nullptr);
      chain_.clear();
      continue;
    }
    if (!waiting_) return nullptr;
    if (chain_.empty()) filter_.emplace(chain_ = waiting_chain_);
    filter_->send(std::exchange(waiting_, nullptr).get());
  }
}

void Converter::read_frame() {
  Reader& reader = *std::ranges::min_element(readers_, {}, &Reader::next_time);
  if (std::isinf(reader.next_time())) return;
  waiting_ = reader.decode();
  waiting_chain_ = chain_for_(*waiting_, *reader.stream, reader.frames - 1);
}

}  // namespace kvod::ingest
