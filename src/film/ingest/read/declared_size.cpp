#include "film/ingest/read/declared_size.h"

extern "C" {
#include <libavutil/intreadwrite.h>
}

#include <algorithm>
#include <bit>
#include <optional>
#include <span>

#include "film/media/file.h"

// FFmpeg reads these fields, but keeps them to itself and makes the best of what there is.
namespace kvod::ingest {
namespace {

using namespace std::string_view_literals;

constexpr std::size_t kHeadBytes = 128 << 10;

std::string text_at(const media::File& file, std::uint64_t offset, std::size_t most) {
  if (offset >= file.size()) return {};
  const Bytes bytes = file.read(offset, std::min<std::uint64_t>(most, file.size() - offset));
  return {bytes.begin(), bytes.end()};
}

std::uint64_t end_of_samples(const AVFormatContext& format) {
  std::int64_t end = 0;
  for (AVStream* stream : std::span(format.streams, format.nb_streams)) {
    const AVMediaType type = stream->codecpar->codec_type;
    if (type != AVMEDIA_TYPE_VIDEO && type != AVMEDIA_TYPE_AUDIO) continue;
    for (int number = 0; const AVIndexEntry* sample = avformat_index_get_entry(stream, number);
         ++number) {
      end = std::max(end, sample->pos + sample->size);
    }
  }
  return end;
}

// An AVI that was written to a pipe has all ones, or 0, for its size.
std::uint64_t end_of_riff(const media::File& file) {
  constexpr std::size_t kHeaderBytes = 8;
  for (std::uint64_t end = 0;;) {
    const std::uint64_t start = end + end % 2;
    const std::string header = text_at(file, start, kHeaderBytes);
    if (header.size() < kHeaderBytes || !header.starts_with("RIFF")) return end;
    const std::uint32_t size = AV_RL32(&header[4]);
    if (size == UINT32_MAX || size == 0) return end;
    end = start + kHeaderBytes + size;
  }
}

// ASF's File Properties Object, whose size is not valid in a broadcast.
std::uint64_t size_of_asf(const media::File& file) {
  constexpr auto kGuid = "\xA1\xDC\xAB\x8C\x47\xA9\xCF\x11\x8E\xE4\x00\xC0\x0C\x20\x53\x65"sv;
  constexpr std::size_t kFileSize = 40;
  constexpr std::size_t kFlags = 88;
  const std::string head = text_at(file, 0, kHeadBytes);
  const std::size_t at = head.find(kGuid);
  if (at == head.npos || at + kFlags >= head.size() || (head[at + kFlags] & 1) != 0) return 0;
  return AV_RL64(&head[at + kFileSize]);
}

// A number in FLV's onMetaData, which stays 0 if the writer could not go back to it.
std::optional<std::uint64_t> size_of_flv(const media::File& file) {
  constexpr auto kKey = "\0\10filesize\0"sv;
  constexpr double kMostBytes = 1e15;
  const std::string head = text_at(file, 0, kHeadBytes);
  const std::size_t at = head.find(kKey);
  if (at == head.npos || at + kKey.size() + sizeof(double) > head.size()) return std::nullopt;
  const auto size = std::bit_cast<double>(std::uint64_t{AV_RB64(&head[at + kKey.size()])});
  return size > 0 && size < kMostBytes ? static_cast<std::uint64_t>(size) : 0;
}

// SMPTE 377, 7.1: the header's partition pack says where the footer's is, or has 0.
void require_mxf_footer(const media::File& file) {
  constexpr auto kPartition = "\x06\x0E\x2B\x34\x02\x05\x01\x01\x0D\x01\x02\x01\x01"sv;
  constexpr std::size_t kKeyBytes = 16;
  constexpr std::size_t kFooterField = 24;
  const std::string head = text_at(file, 0, kHeadBytes);
  const std::size_t start = head.find(kPartition);
  if (start == head.npos || start + kKeyBytes >= head.size()) return;
  const auto length = static_cast<std::uint8_t>(head[start + kKeyBytes]);
  const std::size_t field =
      start + kKeyBytes + 1 + (length > 0x80 ? length - 0x80 : 0) + kFooterField;
  if (field + sizeof(std::uint64_t) > head.size()) return;
  const std::uint64_t footer = AV_RB64(&head[field]);
  if (footer != 0 && text_at(file, start + footer, kPartition.size()) != kPartition) {
    throw Error("it is cut short: the footer that its header puts at byte {} is missing", footer);
  }
}

}  // namespace

void require_declared_bytes(const std::filesystem::path& path, const Input& input) {
  const media::File file(path, media::File::Mode::kRead);
  if (input.is("mxf")) require_mxf_footer(file);
  const std::uint64_t declared = input.is(kMp4)    ? end_of_samples(input.format())
                                 : input.is("avi") ? end_of_riff(file)
                                 : input.is("asf") ? size_of_asf(file)
                                 : input.is("flv") ? size_of_flv(file).value_or(0)
                                                   : 0;
  if (declared > file.size()) {
    throw Error("it is cut short: it has only {} of the {} bytes that its header gives",
                file.size(), declared);
  }
}

bool has_unfinished_header(const std::filesystem::path& path, const Input& input) {
  const media::File file(path, media::File::Mode::kRead);
  return (input.is("avi") && end_of_riff(file) == 0) ||
         (input.is("flv") && size_of_flv(file) == 0U);
}

}  // namespace kvod::ingest
