#include "disk_faults.h"

#include <fstream>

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

void flip_last_byte_of(const fs::path& file, std::string_view bytes) {
  const std::vector<std::size_t> places = places_of(file, bytes);
  if (places.empty()) throw Error("{} does not hold what is to be damaged", file.string());
  for (const std::size_t at : places) {
    overwrite(file, at + bytes.size() - 1, std::string(1, static_cast<char>(bytes.back() ^ 1)));
  }
}

HungDisk::HungDisk(const RealStore& store, std::size_t member, Files files)
    : strace_(hold_syncs(store, member, files), emptied(store.scratch("strace.log"))) {
  await([&] {
    const std::string said = content_of(store.scratch("strace.log"));
    if (strace_.exit_code()) throw Error("strace cannot attach: {}", said);
    return said.find("attached") != std::string::npos;
  });
}

}  // namespace kvod::store
