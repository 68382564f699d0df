// Damages one member of a real store again and again, under saves, and times each recovery.
//
//   bad_disk_bench flips|sectors|hangs ROUNDS SEED
//
// It fails if anything acknowledged is lost, or if the store does not become whole with no help.
#include <thread>

#include "base/core/random.h"
#include "disk_faults.h"
#include "entry.h"
#include "savers.h"
#include "service/store/etcd/client.h"
#include "service/store/etcd/health.h"
#include "service/store/format/values.h"

namespace kvod::store {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kSector = 512;
constexpr int kColdKeys = 1000;

class Trial {
 public:
  explicit Trial(std::uint64_t seed) : random_(seed), victim_(seed % 3) {
    Client client(store_.config(), kPatience);
    for (int i = 0; i < kColdKeys; ++i) {
      const std::string key = fmt::format("cold/{:x}", mix(i));
      client.commit({put(key, cold_[key] = encode_attachment(key))});
    }
  }

  // Damage to a running member may lie unread, so that one is restarted too. Every third time, all
  // three have lost power.
  std::string damage(bool whole_sector) {
    const bool runs = random_.chance(0.5);
    const bool all = random_.chance(1.0 / 3);
    const auto crash = [&] {
      for (const std::size_t member : {0, 1, 2}) {
        if (all || member == victim_) store_.kill(member);
      }
    };
    if (!runs) crash();
    const std::string what = spoil(draw_file(), whole_sector);
    fmt::print("{}, {}{}: ", what, runs ? "running" : "stopped", all ? ", cold start" : "");
    std::fflush(stdout);
    if (runs) {
      std::this_thread::sleep_for(to_duration(random_.between(0, 7)));
      savers_.await_reboots();
      crash();
    }
    return recover();
  }

  std::string hang(std::size_t member) {
    const bool only_log = random_.chance(0.5);
    fmt::print("{} of member {}{}: ", only_log ? "the log" : "the disk", member,
               store_.leader() == member ? ", which leads" : "");
    {
      const HungDisk hung(store_, member, only_log ? HungDisk::Files::kLog : HungDisk::Files::kAll);
      savers_.await_reboots();
      std::this_thread::sleep_for(to_duration(random_.between(0, 20)));
    }
    return recover();
  }

 private:
  // The database as often as all other files together, since most can go wrong in it.
  fs::path draw_file() {
    std::vector<fs::path> files;
    for (const auto& file : fs::recursive_directory_iterator(store_.folder(victim_))) {
      if (file.is_regular_file() && file.path().extension() != ".tmp") files.push_back(file);
    }
    std::ranges::sort(files);
    return random_.chance(0.5) ? store_.database(victim_) : files[random_.below(files.size())];
  }

  std::string spoil(const fs::path& file, bool whole_sector) {
    const std::string content = content_of(file);
    // Most of a file is room to grow, so only sectors that are in use are drawn.
    std::vector<std::size_t> used;
    for (std::size_t at = content.find_first_not_of('\0'); at != std::string::npos;
         at = content.find_first_not_of('\0', (at / kSector + 1) * kSector)) {
      used.push_back(at / kSector * kSector);
    }
    const std::size_t at = used.empty() ? 0 : used[random_.below(used.size())];
    std::string sector = content.substr(at, kSector);
    if (sector.empty()) return fmt::format("nothing in {}", file.filename().string());
    const std::size_t byte = random_.below(sector.size());
    if (whole_sector) {
      const bool zeroes = random_.chance(0.5);
      for (char& torn : std::span(sector).subspan(byte)) {
        torn = static_cast<char>(zeroes ? 0 : random_.next());
      }
    } else {
      sector = std::string(1, static_cast<char>(sector[byte] ^ (1 << random_.below(8))));
    }
    overwrite(file, whole_sector ? at : at + byte, sector);
    return fmt::format("byte {} of {}", at + byte, file.filename().string());
  }

  std::string recover() {
    const Time began = io::Loop::now();
    store_.start_all();
    const Seconds taken = to_seconds(io::Loop::now() - began);
    savers_.await_reboots();
    if (savers_.take_tally().lost > 0) throw Error("a save was lost");
    for (const std::size_t member : {0, 1, 2}) {
      Entries held;
      Client::of_member(store_.config(), member, kPatience).scan("cold/", 0, [&](Entry entry) {
        held.emplace(std::move(entry.key), std::move(entry.value));
      });
      if (held != cold_) throw Error("member {} has lost a value", member);
      if (member != victim_ && store_.is_rebuilt(member)) {
        throw Error("member {} was sound, and gave up its data", member);
      }
    }
    const bool rebuilt = fs::remove_all(store_.folder(victim_) / "etcd.damaged") > 0;
    return fmt::format("whole after {:.1f} s{}", taken, rebuilt ? ", copied afresh" : "");
  }

  Random random_;
  std::size_t victim_;
  RealStore store_;
  Savers savers_{store_.start_all().config(), {.boxes = 10, .save_every = 500ms}};
  Entries cold_;
};

}  // namespace

int run_bench(int argc, char** argv) {
  const std::string fault = argc == 4 ? argv[1] : "";
  if (fault != "flips" && fault != "sectors" && fault != "hangs") {
    throw UsageError("usage: bad_disk_bench flips|sectors|hangs ROUNDS SEED");
  }
  Trial trial(std::stoull(argv[3]));
  for (std::size_t round = 0; round < std::stoull(argv[2]); ++round) {
    fmt::print("{}\n", fault == "hangs" ? trial.hang(round % 3) : trial.damage(fault == "sectors"));
    std::fflush(stdout);
  }
  return 0;
}

}  // namespace kvod::store
