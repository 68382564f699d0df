#include "disk_faults.h"

#include <unistd.h>

#include <cstring>
#include <fstream>

#include "service/store/etcd/client.h"
#include "service/store/format/values.h"

namespace kvod::store {
namespace {

namespace fs = std::filesystem;

std::vector<std::string> hold_syncs(const RealStore& store, std::size_t member,
                                    HungDisk::Files files) {
  std::vector<std::string> words{"/usr/bin/strace",
                                 "--follow-forks",
                                 "--output=/dev/null",
                                 "--trace=fdatasync",
                                 "--inject=fdatasync:delay_enter=600s",
                                 fmt::format("--attach={}", store.etcd_pid(member))};
  if (files == HungDisk::Files::kAll) return words;
  for (const fs::path& log : fs::directory_iterator(store.folder(member) / "etcd/member/wal")) {
    words.push_back("--trace-path=" + log.string());
  }
  return words;
}

fs::path emptied(fs::path file) {
  fs::remove(file);
  return file;
}

}  // namespace

std::string content_of(const fs::path& file) {
  std::ostringstream content;
  content << std::ifstream(file).rdbuf();
  return std::move(content).str();
}

std::vector<std::size_t> places_of(const fs::path& file, std::string_view bytes) {
  const std::string all = content_of(file);
  std::vector<std::size_t> places;
  for (auto at = all.find(bytes); at != std::string::npos; at = all.find(bytes, at + 1)) {
    places.push_back(at);
  }
  return places;
}

void overwrite(const fs::path& file, std::size_t at, std::string_view bytes) {
  std::fstream(file).seekp(static_cast<std::streamoff>(at)) << bytes;
}

std::int64_t store_at_rest(const RealStore& store, const std::string& key,
                           const std::string& value) {
  // Each write copies the database's last leaf to a new page, which would leave damage behind. A
  // leaf of large records holds four at most, so four more push this record out of the last one.
  constexpr int kFillers = 4;
  std::vector<Json> puts(1, put(key, value));
  for (int i = 0; i < kFillers; ++i) {
    puts.push_back(put(fmt::format("filler/{}", i), std::string(getpagesize(), 'x')));
  }
  const auto await_in_every_file = [&](std::string_view bytes) {
    for (std::size_t member = 0; member < store.config().members.size(); ++member) {
      await([&] { return !places_of(store.database(member), bytes).empty(); });
    }
  };
  Client client(store.config(), kPatience);
  const std::int64_t revision = client.commit(puts).revision;
  await_in_every_file(toggle_key_mark(key, value));
  // Pages are written before they are committed. A later write's pages show that they have been.
  const std::string later = fmt::format("later than {}", revision);
  client.commit({put("filler/last", later)});
  await_in_every_file(later);
  return revision;
}

void flip_last_byte_of(const fs::path& file, std::string_view bytes) {
  const std::vector<std::size_t> places = places_of(file, bytes);
  if (places.empty()) throw Error("{} does not hold what is to be damaged", file.string());
  for (const std::size_t at : places) {
    overwrite(file, at + bytes.size() - 1, std::string(1, static_cast<char>(bytes.back() ^ 1)));
  }
}

void misdirect_searches(const fs::path& database) {
  constexpr std::size_t kElementBytes = 16;  // and a page's header has as many
  const std::string all = content_of(database);
  const auto number = [&](std::size_t at, std::size_t bytes) {
    std::size_t value = 0;
    std::memcpy(&value, &all.at(at), bytes);
    return value;
  };
  const auto page_bytes = static_cast<std::size_t>(getpagesize());
  bool damaged = false;
  for (std::size_t page = 0; page < all.size(); page += page_bytes) {
    if (number(page, 8) != page / page_bytes || number(page + 8, 2) != 1) continue;
    // A key begins with a revision, high byte first. One more keeps the page's keys in order.
    for (std::size_t index = number(page + 10, 2) / 2; index > 0; --index) {
      const std::size_t element = page + kElementBytes * (1 + index);
      const std::size_t low_byte = element + number(element, 4) + 7;
      if (number(low_byte, 1) == UINT8_MAX) continue;
      overwrite(database, low_byte, std::string(1, static_cast<char>(all[low_byte] + 1)));
      damaged = true;
      break;
    }
  }
  if (!damaged) throw Error("{} has no branch page to damage", database.string());
}

HungDisk::HungDisk(const RealStore& store, std::size_t member, Files files)
    : strace_(hold_syncs(store, member, files), emptied(store.scratch("strace.log"))) {
  await([&] {
    const std::string said = content_of(store.scratch("strace.log"));
    if (strace_.exit_code()) throw Error("strace cannot attach: {}", said);
    return said.find("attached") != std::string::npos;
  });
}

cluster::Process start_with_a_hung_log(const RealStore& store, std::size_t member) {
  const fs::path etcd = store.scratch("etcd");
  std::ofstream(etcd)
      << "#!/bin/sh\nfor log in " << store.folder(member) / "etcd/member/wal"
      << "/*.wal; do logs=\"$logs --trace-path=$log\"; done\n"
         "exec /usr/bin/strace --daemonize --follow-forks --output=/dev/null $logs "
         "--trace=fdatasync --inject=fdatasync:delay_enter=600s /usr/bin/etcd \"$@\"\n";
  fs::permissions(etcd, fs::perms::owner_all);
  return {{"/usr/bin/env", "PATH=" + etcd.parent_path().string(), KVOD_PROGRAM, "store", "--id",
           std::to_string(member), "--cluster", store.cluster().file},
          store.scratch("hung.log")};
}

cluster::Process start_with_a_slow_guard(const RealStore& store, std::size_t member,
                                         std::chrono::milliseconds delay) {
  return {{"/usr/bin/strace", "--daemonize", "--follow-forks", "--detach-on=execve",
           "--output=/dev/null", "--trace=connect",
           fmt::format("--inject=connect:delay_exit={}ms", delay.count()), KVOD_PROGRAM, "store",
           "--id", std::to_string(member), "--cluster", store.cluster().file},
          store.scratch("slow.log")};
}

}  // namespace kvod::store
