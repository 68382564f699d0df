#include <algorithm>

#include "film/media/mp4/box_writer.h"
#include "film/media/mp4/encryptor.h"

namespace kvod::media::mp4 {
namespace {

constexpr std::size_t kBoxHeaderBytes = 8;

// FFmpeg would also copy an HEVC frame's SEI into the header, with that frame's captions.
Bytes parameter_sets_of(AVCodecID codec, ByteView picture) {
  Bytes sets;
  BoxWriter out(sets);
  for (const ByteView unit : split_units(picture)) {
    const int type = unit[0] >> 1 & 0x3F;
    if (codec == AV_CODEC_ID_HEVC && (type < 32 || type > 34)) continue;
    out.number(4, 1);
    out.bytes(unit);
  }
  return sets;
}

// In fragments the muxer does not do this by itself.
void turn_adts_header_into_set_up(const AVCodecParameters& codec, AVPacket& packet) {
  AVBSFContext* made = nullptr;
  av::check(av_bsf_alloc(av_bsf_get_by_name("aac_adtstoasc"), &made), "read AAC");
  const av::Owned<AVBSFContext> filter(made);
  avcodec_parameters_copy(filter->par_in, &codec);
  av::check(av_bsf_init(filter.get()), "read AAC");
  av::check(av_bsf_send_packet(filter.get(), &packet), "read AAC");
  av::check(av_bsf_receive_packet(filter.get(), &packet), "read AAC");
}

// The muxer learns the codec's set-up from the first frame, and writes it at the first flush.
Bytes write_clear_header(const Track& track, const Format& format, ByteView frame) {
  Bytes header;
  const av::Owned<AVIOContext> io = av::write_to(header);
  const av::Owned<AVFormatContext> muxer = av::make_output("mp4", *io);
  AVStream& stream = *avformat_new_stream(muxer.get(), nullptr);
  stream.time_base = {1, track.timescale};
  AVCodecParameters& codec = *stream.codecpar;
  codec.codec_id = track.codec;
  codec.codec_type = avcodec_get_type(track.codec);
  if (track.is_picture()) {
    codec.width = format.width;
    codec.height = format.height;
    codec.sample_aspect_ratio = stream.sample_aspect_ratio = format.pixel_aspect;
    if (track.codec == AV_CODEC_ID_HEVC) codec.codec_tag = MKTAG('h', 'v', 'c', '1');
  } else {
    codec.sample_rate = track.timescale;
    av_channel_layout_default(&codec.ch_layout, format.channels);
  }
  av::Options options{{"movflags", "cmaf+frag_custom+delay_moov"},
                      {"fflags", "+bitexact"},
                      {"use_editlist", "0"},
                      {"write_btrt", "0"},
                      {"video_track_timescale", std::to_string(track.timescale)}};
  av::check(avformat_write_header(muxer.get(), options.get()), "begin MP4");
  const av::Owned<AVPacket> packet = track.is_picture()
                                         ? av::to_packet(parameter_sets_of(track.codec, frame))
                                         : av::to_packet(frame);
  if (track.codec == AV_CODEC_ID_AAC) turn_adts_header_into_set_up(codec, *packet);
  packet->pts = packet->dts = 0;
  packet->flags = AV_PKT_FLAG_KEY;
  av::check(av_write_frame(muxer.get(), packet.get()), "describe a track in MP4");
  av::check(av_write_frame(muxer.get(), nullptr), "describe a track in MP4");
  avio_flush(io.get());
  return header;
}

// ISO/IEC 23001-7, 8.2.
void write_scheme(BoxWriter out, const Track& track, std::string_view clear_type) {
  const bool is_cbcs = track.scheme == Protection::Scheme::kCbcs;
  out.box("frma", [&] { out.text(clear_type); });
  out.full_box("schm", 0, 0, [&] {
    out.text(Protection{.scheme = track.scheme}.scheme_name());
    out.number(4, 0x1'0000);  // version 1.0
  });
  out.box("schi", [&] {
    out.full_box("tenc", is_cbcs ? 1 : 0, 0, [&] {
      out.number(2, is_cbcs && track.is_picture() ? 1 << 4 | Encryptor::kSkippedBlocks : 0);
      out.number(1, 1);  // every sample is protected
      out.number(1, is_cbcs ? 0 : Encryptor::kCencIvBytes);
      out.bytes(track.key->id);
      if (!is_cbcs) return;
      out.number(1, track.key->constant_iv.size());
      out.bytes(track.key->constant_iv);
    });
  });
}

// Copies FFmpeg's boxes. The sample entry gains its scheme, and moov gains the vendors' headers.
void protect(BoxWriter out, const Track& track, ByteView boxes, std::string_view parent) {
  constexpr std::array<std::string_view, 6> kPath{"moov", "trak", "mdia", "minf", "stbl", "stsd"};
  while (!boxes.empty()) {
    const ByteView box = boxes.first(boost::endian::load_big_u32(boxes.data()));
    boxes = boxes.subspan(box.size());
    const std::string type(box.begin() + 4, box.begin() + kBoxHeaderBytes);
    const ByteView body = box.subspan(kBoxHeaderBytes);
    if (parent == kPath.back()) {
      out.box(track.is_picture() ? "encv" : "enca", [&] {
        out.bytes(body);
        out.box("sinf", [&] { write_scheme(out, track, type); });
      });
    } else if (std::ranges::count(kPath, type) == 0) {
      out.bytes(box);
    } else {
      out.box(type, [&] {
        const std::size_t own_fields = type == kPath.back() ? 8 : 0;
        out.bytes(body.first(own_fields));
        protect(out, track, body.subspan(own_fields), type);
        if (type != kPath.front()) return;
        for (const DrmSystem& system : track.key->systems) out.text(system.pssh);
      });
    }
  }
}

}  // namespace

Bytes write_header(const Track& track, const Format& format, ByteView frame) {
  Bytes clear = write_clear_header(track, format, frame);
  if (track.key == nullptr) return clear;
  Bytes header;
  protect(BoxWriter(header), track, clear, "");
  return header;
}

std::string common_pssh(std::span<const ContentKey> keys) {
  Bytes box;
  BoxWriter out(box);
  out.full_box("pssh", 1, 0, [&] {
    out.bytes(DrmSystem::kCommon);
    out.number(4, keys.size());
    for (const ContentKey& key : keys) out.bytes(key.id);
    out.number(4, 0);
  });
  return {box.begin(), box.end()};
}

}  // namespace kvod::media::mp4
