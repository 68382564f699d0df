#include "film/ingest/read/survey.h"

#include <algorithm>
#include <span>

#include "film/ingest/read/parts.h"
#include "film/ingest/read/stream_surveyor.h"

namespace kvod::ingest {
namespace {

constexpr Seconds kLengthSlack = 0.5;

// Either sign alone is common in sound files: headers are loose, and demuxers grumble.
void require_whole(const Source& source, const Input& input, Seconds length) {
  if (input.complained() && length + kLengthSlack < source.declared_length.value_or(0)) {
    throw Error("it is cut short: only {:.1f} s of its {:.1f} s can be read", length,
                *source.declared_length);
  }
}

// A header's length is that of its longest track, which may be one that is not decoded.
Seconds end_of(const AVPacket& packet, const Input& input) {
  const std::int64_t time = std::max(packet.pts, packet.dts);
  if (time == AV_NOPTS_VALUE) return 0;
  const AVRational unit = input.stream(packet.stream_index).time_base;
  return seconds(time, unit) + seconds(packet.duration, unit);
}

void survey_part(const Source& source, const Part& part, Survey& found,
                 const std::function<void(std::int64_t position)>& progress) {
  Input input(part);
  std::map<int, StreamSurveyor> surveyors;
  Seconds length = 0;
  while (const av::Owned<AVPacket> packet = input.read()) {
    if (av_packet_get_side_data(packet.get(), AV_PKT_DATA_ENCRYPTION_INFO, nullptr) != nullptr) {
      throw Error("it is encrypted");
    }
    const int index = packet->stream_index;
    surveyors.try_emplace(index, input, part, index).first->second.add(*packet);
    length = std::max(length, end_of(*packet, input));
    progress(part.begin + avio_tell(input.format().pb));
  }
  require_whole(source, input, length);
  for (auto& [index, surveyor] : surveyors) found.streams.push_back(surveyor.finish());
  found.broadcast = input.is_broadcast();
  found.has_chapters = input.format().nb_chapters > 0;
}

}  // namespace

Survey survey(const Source& source, const std::function<void(double)>& progress) {
  const auto size = static_cast<double>(std::filesystem::file_size(source.path));
  Survey found;
  for (const Part& part : split_where_codecs_change(source.path)) {
    survey_part(source, part, found,
                [&](std::int64_t position) { progress(static_cast<double>(position) / size); });
  }
  return found;
}

}  // namespace kvod::ingest
