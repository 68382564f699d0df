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

// Peers come first, as they may have the index when a half-copied file has none. The header and the
// index lie at opposite ends of a file, so each may be sound only in another copy.
AssetIndex find_index(TitleId title, const std::filesystem::path& path,
                      const std::vector<Peer*>& sources) {
  std::vector<AssetIndex::Source> copies;
  copies.reserve(sources.size() + 1);
  for (Peer* peer : sources) copies.emplace_back(std::bind_front(&Peer::read, peer, title));
  copies.emplace_back([&](std::uint64_t offset, std::size_t bytes) {
    return File(path, File::Mode::kRead).read(offset, bytes);
  });

  std::string first_failure;
  const auto attempt = [&](const std::function<void()>& work) {
    try {
      work();
    } catch (const Error& error) {
      if (first_failure.empty()) first_failure = error.what();
    }
  };
  std::set<Bytes> headers;
  for (const AssetIndex::Source& first : copies) {
    Bytes header;
    attempt([&] { header = first(0, AssetIndex::kHeaderBytes); });
    if (header.empty() || !headers.insert(header).second) continue;
    for (const AssetIndex::Source& second : copies) {
      std::optional<AssetIndex> index;
      attempt([&] {
        index = AssetIndex::read([&](std::uint64_t offset, std::size_t bytes) {
          return offset == 0 ? header : second(offset, bytes);
        });
      });
      if (index && index->title() == title) return *index;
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
