#include "film/ingest/receipt.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "film/media/file.h"
#include "service/store/etcd/health.h"

namespace kvod::ingest {

Receipt Receipt::of(TitleId asset, store::Catalog& catalog) {
  constexpr int kFields = 4;
  std::vector<std::string> lines = absl::StrSplit(catalog.receipt(asset).value_or(""), '\n');
  lines.resize(kFields);
  Receipt receipt{.stamp = lines[0], .keys = lines[1]};
  if (!absl::SimpleAtod(lines[2], &receipt.stream_kbps)) receipt.stream_kbps = 0;
  if (!absl::SimpleAtoi(lines[3], &receipt.master)) receipt.master = 0;
  return receipt;
}

// A copy or an edit can keep a file's size and date, but not the time of its last change.
std::string Receipt::stamp_of(const Source& source) {
  const auto& [bytes, written, touched, inode] = source.state;
  return fmt::format("{} {} {} {}", bytes, written, touched, inode);
}

std::string Receipt::mark_of(const Destination& cluster) {
  const KeyRing marks = cluster.keys.derive("receipt");
  // The members take a key that the file has dropped until they are restarted.
  const bool takes_another =
      std::ranges::any_of(store::probe_members(cluster.store.current(), store::kTimeToAnswer),
                          [](const store::MemberHealth& member) {
                            return member.guard && member.guard->takes_a_previous_key;
                          });
  return fmt::format("{:02x}{:02x}{}", fmt::join(marks.current, ""),
                     fmt::join(marks.previous.value_or(Key{}), ""), takes_another ? "+" : "");
}

std::string Receipt::encode() const {
  return fmt::format("{}\n{}\n{}\n{}", stamp, keys, stream_kbps, master);
}

store::Provenance Receipt::provenance(store::MasterOptions options) const {
  return {std::move(options), XXH3_64bits(keys.data(), keys.size()), stream_kbps};
}

// Earlier releases stored half of this, so it must come out the same.
store::MasterHash hash_master(const std::filesystem::path& path) {
  constexpr std::uint64_t kPieceBytes = 1 << 20;
  const media::File file(path, media::File::Mode::kRead);
  store::MasterHash hash = 0;
  for (std::uint64_t offset = 0, size = file.size(); offset < size; offset += kPieceBytes) {
    const Bytes bytes = file.read(offset, std::min(kPieceBytes, size - offset));
    hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), hash);
  }
  return hash;
}

}  // namespace kvod::ingest
