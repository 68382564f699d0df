#include "film/ingest/read/survey.h"

#include "film/ingest/read/parts.h"
#include "film/ingest/read/stream_surveyor.h"
#include "film/ingest/read/wholeness.h"

namespace kvod::ingest {
namespace {

void survey_part(const Source& source, const Part& part, Wholeness& wholeness, Survey& found,
                 const std::function<void(std::int64_t position)>& progress) {
  Input input(part);
  std::map<int, StreamSurveyor> surveyors;
  while (const av::Owned<AVPacket> packet = input.read()) {
    if (av_packet_get_side_data(packet.get(), AV_PKT_DATA_ENCRYPTION_INFO, nullptr) != nullptr) {
      throw Error("it is encrypted");
    }
    const int index = packet->stream_index;
    surveyors.try_emplace(index, input, part, index).first->second.add(*packet);
    wholeness.add(*packet, input);
    progress(part.begin + avio_tell(input.format().pb));
  }
  for (auto& [index, surveyor] : surveyors) found.streams.push_back(surveyor.finish());
  found.broadcast = input.is_broadcast();
  found.has_chapters = input.format().nb_chapters > 0;
  if (part.end == 0) found.skipped_bytes = wholeness.judge(source, input, found);
}

}  // namespace

Survey survey(const Source& source, const std::function<void(double)>& progress) {
  const auto size = static_cast<double>(std::filesystem::file_size(source.path));
  Survey found;
  Wholeness wholeness;
  for (const Part& part : split_where_codecs_change(source.path)) {
    survey_part(source, part, wholeness, found,
                [&](std::int64_t position) { progress(static_cast<double>(position) / size); });
  }
  return found;
}

}  // namespace kvod::ingest
