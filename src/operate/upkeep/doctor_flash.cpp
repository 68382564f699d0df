#include <fcntl.h>

#include <future>

#include "base/core/error.h"
#include "base/core/random.h"
#include "base/io/loop.h"
#include "base/os/descriptor.h"
#include "film/media/read_pool.h"
#include "operate/upkeep/doctor.h"
#include "service/flash/folder/track_file.h"

namespace kvod::upkeep {
namespace {

namespace fs = std::filesystem;
using media::File;

constexpr std::size_t kReadBytes = 88 * File::kSectorBytes;  // a usual block
constexpr Duration kReadFor = std::chrono::milliseconds(300);
constexpr double kUsualShare = 0.85;  // of a node's streams, that a large drive serves

std::vector<fs::path> tracks_in(const fs::path& folder) {
  std::vector<fs::path> tracks;
  if (!exists(folder)) return tracks;
  std::copy_if(fs::directory_iterator(folder), {}, std::back_inserter(tracks),
               [](const fs::path& file) { return flash::track_named(file).has_value(); });
  return tracks;
}

double read_at_random(const std::vector<fs::path>& files, std::uint64_t seed, Time until) {
  const std::unique_ptr<void, decltype(&std::free)> memory(
      std::aligned_alloc(File::kSectorBytes, kReadBytes), &std::free);
  Random random(seed);
  double bytes = 0;
  while (io::Loop::now() < until) {
    const File file(files[random.below(files.size())], File::Mode::kReadUncached);
    const std::uint64_t offset = random.below(file.size() / kReadBytes + 1) * kReadBytes;
    const std::size_t size = std::min(kReadBytes, file.size() - offset);
    file.read_sectors(offset, {static_cast<std::uint8_t*>(memory.get()), size});
    bytes += static_cast<double>(size);
  }
  return bytes;
}

// As a node reads: a block at a time, past the page cache, on as many threads.
double bytes_read_per_s(const std::vector<fs::path>& files) {
  const Time start = io::Loop::now();
  std::vector<std::future<double>> readers(media::ReadPool::kThreads);
  std::uint64_t seed = 0;
  for (auto& reader : readers) {
    reader =
        std::async(std::launch::async, read_at_random, std::cref(files), ++seed, start + kReadFor);
  }
  double bytes = 0;
  for (auto& reader : readers) bytes += reader.get();
  return bytes / to_seconds(io::Loop::now() - start);
}

}  // namespace

Finding check_flash(const cluster::Cluster& cluster, const cluster::Node& node) {
  Finding finding{"flash", node.name.to_string()};
  try {
    fs::path folder = node.flash->folder;
    while (!exists(folder)) folder = folder.parent_path();
    const os::Descriptor probe(os::checked(open(folder.c_str(), O_TMPFILE | O_WRONLY, 0600),
                                           "write in " + folder.string()));
    const std::vector<fs::path> tracks = tracks_in(node.flash->folder);
    auto room = static_cast<double>(fs::space(folder).available);
    for (const fs::path& track : tracks) room += static_cast<double>(file_size(track));
    finding.detail = fmt::format("{} has room for {:.4g} GB, and size_gb is {:.4g}",
                                 folder.string(), room / 1e9, node.flash->size_gb);
    if (room < node.flash->bytes()) {
      finding.verdict = Verdict::kWarning;
      finding.detail += ": is the drive mounted?";
    }
    if (tracks.empty()) {
      finding.detail += "; it has no title yet, so its speed is not known";
      return finding;
    }
    const cluster::Budgets budgets = cluster.as_run_by(node.name).budgets;
    const double streams = bytes_read_per_s(tracks) / bytes_per_s(budgets.bitrate_kbps);
    if (streams < kUsualShare * budgets.access_streams) finding.verdict = Verdict::kWarning;
    finding.detail += fmt::format("; it reads {:.0f} streams, of the {:.0f} that the node may send",
                                  streams, budgets.access_streams);
  } catch (const std::runtime_error& error) {
    finding.verdict = Verdict::kFailure;
    finding.detail = error.what();
  }
  return finding;
}

}  // namespace kvod::upkeep
