#include "film/ingest/source.h"

#include "film/ingest/plan/fit.h"
#include "film/ingest/read/input.h"

namespace kvod::ingest {
namespace {

namespace fs = std::filesystem;

// A header may give all ones for "unknown", so only the packets can show that a film is too long.
bool runs_too_long(Input& input) {
  std::optional<Seconds> first;
  while (const av::Owned<AVPacket> packet = input.read()) {
    if (packet->pts == AV_NOPTS_VALUE) continue;
    const Seconds time = seconds(packet->pts, input.stream(packet->stream_index).time_base);
    if (!first) first = time;
    if (time - *first > kLongestFilm) return true;
  }
  return false;
}

}  // namespace

Source probe(const fs::path& file) {
  if (!fs::exists(file)) throw Error("there is no such file");
  if (!fs::is_regular_file(file)) throw Error("it is not a regular file");
  if (fs::file_size(file) == 0) throw Error("the file is empty");
  Source source{.path = fs::absolute(file)};
  Input input({source.path});
  if (input.format().duration <= 0) return source;

  const Seconds length = seconds(input.format().duration, kMicroseconds);
  const bool declared = input.format().duration_estimation_method == AVFMT_DURATION_FROM_STREAM;
  if (length <= kLongestFilm) {
    source.estimated_length = length;
    if (declared) source.declared_length = length;
  } else if (declared && runs_too_long(input)) {
    throw Error("it is longer than 24 hours");
  }
  return source;
}

}  // namespace kvod::ingest
