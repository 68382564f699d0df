// What it costs a server to read 750 streams of 6 Mbit/s from asset files, with a cold page cache.
// Usage: shelf_bench FOLDER, which needs 7 GB free and is left empty.

#include <fcntl.h>

#include <algorithm>
#include <ctime>

#include "base/os/descriptor.h"
#include "film/media/disk_shelf.h"

namespace {

using namespace kvod;
using Clock = std::chrono::steady_clock;

constexpr int kFilms = 30;
constexpr int kStreams = 750;
constexpr int kBlocksPerStream = 20;  // no block is read twice
constexpr int kBlocksPerFilm = kStreams / kFilms * kBlocksPerStream;
constexpr Timeline kTimeline{.extent = {.end = kBlocksPerFilm * 12}};

TitleId film(int number) { return TitleId{number + 1U}; }

void make_cold_film(media::AssetFolder& assets, TitleId title) {
  const std::filesystem::path path = assets.scratch_path();
  media::AssetWriter writer(path, title, Key{});
  const Bytes play(360'000);
  for (int i = 0; i < kBlocksPerFilm; ++i) writer.add(play, ByteView(play).first(112'000));
  writer.finish(kTimeline);
  assets.install(title, path);
  const os::Descriptor file(::open(assets.whole_path(title).c_str(), O_RDONLY));
  ensure(::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED) == 0, "the cache can be dropped");
}

// How late each block was ready, counted from when its stream asked for it.
std::vector<Seconds> play_streams(media::AssetFolder& assets) {
  const Directory directory;
  const media::GeneratedCatalog none({});
  std::vector<Seconds> waits(kStreams * kBlocksPerStream);
  std::atomic<std::size_t> answered = 0;
  media::DiskShelf shelf({}, directory, assets, none,
                         [](const std::function<void(Time)>& task) { task(Clock::now()); });
  const Time start = Clock::now();
  for (int read = 0; read < std::ssize(waits); ++read) {
    const int stream = read % kStreams;
    const Time due = start + to_duration(kTimeline.block_length() * read / kStreams);
    std::this_thread::sleep_until(due);
    const BlockIndex block = stream / kFilms * kBlocksPerStream + read / kStreams;
    shelf.read({film(stream % kFilms), wire::Track::kPlay, block},
               [&, read, due](Time now, const wire::BlockRef& found) {
                 ensure(found != nullptr, "the block is read");
                 waits[read] = to_seconds(now - due);
                 ++answered;
               });
  }
  while (answered < waits.size()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  return waits;
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2) throw Error("usage: shelf_bench FOLDER");
  media::AssetFolder assets(argv[1]);
  for (int i = 0; i < kFilms; ++i) make_cold_film(assets, film(i));

  const std::clock_t cpu_start = std::clock();
  const Time start = Clock::now();
  std::vector<Seconds> waits = play_streams(assets);
  const Seconds wall = to_seconds(Clock::now() - start);
  const Seconds cpu = static_cast<Seconds>(std::clock() - cpu_start) / CLOCKS_PER_SEC;
  for (int i = 0; i < kFilms; ++i) assets.remove(film(i));

  std::ranges::sort(waits);
  fmt::print("{:.0f} streams on {:.2f} cores; a read takes {:.1f} ms, p99 {:.1f}, at most {:.1f}\n",
             kTimeline.block_length() * std::ssize(waits) / wall, cpu / wall,
             1e3 * waits[waits.size() / 2], 1e3 * waits[waits.size() * 99 / 100],
             1e3 * waits.back());
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
