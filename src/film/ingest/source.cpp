#include "film/ingest/source.h"

extern "C" {
#include <libavutil/hash.h>
}
#include <sys/stat.h>

#include <array>
#include <memory>

#include "film/ingest/plan/fit.h"
#include "film/ingest/read/declared_size.h"
#include "film/media/file.h"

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

Source::State state_of(const fs::path& file) {
  struct stat status{};
  os::checked(::stat(file.c_str(), &status), "read it");
  const auto nanoseconds = [](timespec time) {
    return static_cast<std::int64_t>(static_cast<std::uint64_t>(time.tv_sec) * 1'000'000'000 +
                                     time.tv_nsec);
  };
  return {status.st_size, nanoseconds(status.st_mtim), nanoseconds(status.st_ctim), status.st_ino};
}

}  // namespace

Source probe(const fs::path& file) {
  if (!fs::exists(file)) throw Error("there is no such file");
  if (!fs::is_regular_file(file)) throw Error("it is not a regular file");
  if (fs::file_size(file) == 0) throw Error("the file is empty");
  Source source{.path = fs::absolute(file), .state = state_of(file)};
  Input input({source.path});
  require_declared_bytes(source.path, input);
  if (input.format().duration <= 0 || has_unfinished_header(source.path, input)) return source;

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

bool require_unchanged(const Source& source) {
  const Source::State now = state_of(source.path);
  if (now.bytes != source.state.bytes || now.written != source.state.written) refuse_as_changed();
  return now == source.state;
}

void refuse_as_changed() { throw Error("it changed while it was being read: ingest it again"); }

void require_checksum(const Source& source, std::string_view md5) {
  constexpr std::uint64_t kPieceBytes = 1 << 20;
  AVHashContext* hash = nullptr;
  av::check(av_hash_alloc(&hash, "MD5"), "work out its checksum");
  const std::unique_ptr<AVHashContext*, decltype(&av_hash_freep)> owner(&hash, av_hash_freep);
  av_hash_init(hash);
  const media::File file(source.path, media::File::Mode::kRead);
  for (std::uint64_t offset = 0, size = file.size(); offset < size; offset += kPieceBytes) {
    const Bytes bytes = file.read(offset, std::min(kPieceBytes, size - offset));
    av_hash_update(hash, bytes.data(), bytes.size());
  }
  std::array<char, 2 * AV_HASH_MAX_SIZE + 1> digits{};
  av_hash_final_hex(hash, reinterpret_cast<std::uint8_t*>(digits.data()), digits.size());
  if (md5 != digits.data()) {
    throw Error("its checksum is {}, not the {} that its package gives", digits.data(), md5);
  }
}

}  // namespace kvod::ingest
