#include "film/replication/refill.h"

#include <algorithm>

#include "base/core/error.h"
#include "film/media/asset_folder.h"

namespace kvod::replication {
namespace {

using media::AssetIndex;
using media::File;
using Entries = std::vector<AssetIndex::Entry>;

constexpr std::size_t kStretchBytes = 2 << 20;  // fetched with one request

std::optional<Bytes> try_to_read(Peer& peer, TitleId title, std::uint64_t offset,
                                 std::size_t bytes) {
  try {
    return peer.read(title, offset, bytes);
  } catch (const Error&) {
    return std::nullopt;
  }
}

// Leaves in `wanted` the blocks that no source has.
void fetch(Entries& wanted, File& file, std::vector<Peer*>& sources, Throttle& throttle) {
  for (std::size_t tried = 0; tried < sources.size() && !wanted.empty(); ++tried) {
    const std::uint64_t start = wanted.front().offset;
    const std::size_t bytes = wanted.back().offset + wanted.back().size() - start;
    if (const auto got = try_to_read(*sources.front(), wanted.front().name.title, start, bytes)) {
      throttle.wait_to_spend(bytes);
      std::erase_if(wanted, [&](const AssetIndex::Entry& entry) {
        const ByteView block = ByteView(*got).subspan(entry.offset - start, entry.size());
        if (!entry.matches(block)) return false;
        file.write(entry.offset, block);
        return true;
      });
    }
    if (!wanted.empty()) std::ranges::rotate(sources, sources.begin() + 1);
  }
}

// A sector that cannot be read is as bad as a wrong one, and writing it anew mends either.
bool is_good(const AssetIndex& index, const File& file, std::size_t entry) {
  try {
    return index.read_block(file, entry) != nullptr;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

// Peers come first, as they may have the index when a half-copied file has none.
AssetIndex find_index(TitleId title, const std::filesystem::path& path,
                      const std::vector<Peer*>& sources) {
  std::vector<std::function<AssetIndex()>> readers;
  readers.reserve(sources.size() + 1);
  for (Peer* peer : sources) {
    readers.emplace_back(
        [=] { return AssetIndex::read(std::bind_front(&Peer::read, peer, title)); });
  }
  readers.emplace_back([&] { return AssetIndex::read(File(path, File::Mode::kRead)); });

  std::string first_failure;
  for (const auto& read : readers) {
    try {
      AssetIndex index = read();
      if (index.title() == title) return index;
    } catch (const Error& error) {
      if (first_failure.empty()) first_failure = error.what();
    }
  }
  throw Error("no server has the film's index ({})", first_failure);
}

void refill(const AssetIndex& index, const std::filesystem::path& path, std::vector<Peer*> sources,
            Throttle& throttle) {
  File file(path, File::Mode::kWrite);
  index.write(file);

  std::size_t lost = 0;
  for (std::size_t entry = 0; entry < index.entries();) {
    throttle.wait_to_spend(0);  // a chance to stop
    const std::uint64_t stretch_end = index[entry].offset + kStretchBytes;
    Entries wanted;
    for (; entry < index.entries() && index[entry].offset < stretch_end; ++entry) {
      if (!is_good(index, file, entry)) wanted.push_back(index[entry]);
    }
    fetch(wanted, file, sources, throttle);
    lost += wanted.size();
  }
  if (lost > 0) throw Error("no server has a good copy of {} of the film's blocks", lost);
}

}  // namespace kvod::replication
