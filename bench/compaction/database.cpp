// The file is bbolt's: a B+ tree of 4 KiB pages, here with one bucket, from revisions to values.
#include "database.h"

#include <google/protobuf/io/coded_stream.h>

#include <array>
#include <boost/endian/conversion.hpp>
#include <fstream>
#include <vector>

#include "base/core/error.h"
#include "base/core/random.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"

namespace kvod::store {
namespace {

using PageId = std::uint64_t;
enum class Kind : std::uint8_t { kBranch = 1, kLeaf = 2, kMeta = 4 };

constexpr std::size_t kPageBytes = 4096;
constexpr std::size_t kFill = kPageBytes * 9 / 10;  // as etcd fills its pages
constexpr std::size_t kHeadBytes = 16;              // of a page, and of each element
constexpr std::uint64_t kSavesInABatch = 20;

template <typename... Numbers>
std::string packed(Numbers... numbers) {
  return (std::string(reinterpret_cast<const char*>(&numbers), sizeof numbers) + ...);
}

std::uint32_t u32(std::size_t number) { return static_cast<std::uint32_t>(number); }

struct Element {
  std::string key;
  std::string value;       // in a leaf
  PageId child = 0;        // in a branch
  bool is_bucket = false;  // its value is the root of another tree
};

class Pages {
 public:
  explicit Pages(const std::filesystem::path& path) : file_(path, std::ios::binary) {
    file_.exceptions(std::ios::failbit | std::ios::badbit);
    file_.seekp(static_cast<std::streamoff>(next_ * kPageBytes));
  }

  PageId add(Kind kind, const std::vector<Element>& elements) {
    std::string heads;
    std::string data;
    for (const Element& one : elements) {
      const std::uint32_t offset = u32(elements.size() * kHeadBytes - heads.size() + data.size());
      heads += kind == Kind::kBranch ? packed(offset, u32(one.key.size()), one.child)
                                     : packed(u32(one.is_bucket ? 1 : 0), offset,
                                              u32(one.key.size()), u32(one.value.size()));
      data += one.key + one.value;
    }
    write(next_, kind, elements.size(), heads + data);
    return next_++;
  }

  void finish(PageId root) {
    constexpr std::uint32_t kMagic = 0xED0CDAED;
    constexpr PageId kNoFreeList = ~PageId{0};
    file_.seekp(0);
    for (const PageId id : {0, 1}) {
      const std::string meta = packed(kMagic, u32(2), u32(kPageBytes), u32(0), root,
                                      std::uint64_t{0}, kNoFreeList, next_, id);
      std::uint64_t fnv = 0xCBF29CE484222325;
      for (const unsigned char byte : meta) fnv = (fnv ^ byte) * 0x100000001B3;
      write(id, Kind::kMeta, 0, meta + packed(fnv));
    }
    file_.close();
  }

 private:
  void write(PageId id, Kind kind, std::size_t count, const std::string& body) {
    std::string page =
        packed(id, static_cast<std::uint16_t>(kind), static_cast<std::uint16_t>(count), u32(0)) +
        body;
    page.resize(kPageBytes);
    file_ << page;
  }

  std::ofstream file_;
  PageId next_ = 2;  // after the two that describe the file
};

// Packs one level of a tree into pages, and returns the level above it.
template <typename ElementAt>
std::vector<Element> pack(Pages& pages, Kind kind, std::uint64_t count, ElementAt element_at) {
  std::vector<Element> above;
  for (std::uint64_t next = 0; next < count;) {
    std::vector<Element> page;
    for (std::size_t bytes = kHeadBytes; next < count && bytes < kFill; ++next) {
      const Element& added = page.emplace_back(element_at(next));
      bytes += kHeadBytes + added.key.size() + added.value.size();
    }
    above.push_back({.key = page.front().key, .child = pages.add(kind, page)});
  }
  return above;
}

std::string varint(std::uint64_t number) {
  std::array<std::uint8_t, 10> bytes{};
  return {bytes.data(),
          google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(number, bytes.data())};
}

// The value is etcd's message KeyValue: the key, two revisions, a version and the value.
Element leaf(std::uint64_t index, const Entry& entry) {
  using boost::endian::native_to_big;
  const std::uint64_t revision = 2 + index / kSavesInABatch;
  const std::string& key = entry.key;
  const std::string& value = entry.value;
  return {.key = packed(native_to_big(revision), '_', native_to_big(index % kSavesInABatch)),
          .value = fmt::format("\x0A{}{}\x10{}\x18{}\x20\x01\x2A{}{}", varint(key.size()), key,
                               varint(revision), varint(revision), varint(value.size()), value)};
}

void write_database(const std::filesystem::path& path, std::uint64_t keys,
                    const std::function<Entry(std::uint64_t)>& entry_at) {
  Pages pages(path);
  std::vector<Element> level =
      pack(pages, Kind::kLeaf, keys, [&](std::uint64_t i) { return leaf(i, entry_at(i)); });
  while (level.size() > 1) {
    level = pack(pages, Kind::kBranch, level.size(), [&](std::size_t i) { return level[i]; });
  }
  const Element bucket{
      .key = "key", .value = packed(level.at(0).child, std::uint64_t{0}), .is_bucket = true};
  pages.finish(pages.add(Kind::kLeaf, {bucket}));
}

}  // namespace

Entry made_up_position(std::uint64_t index, std::uint64_t subscribers) {
  return {keys::of(Viewing{SubscriberId{index % subscribers}, TitleId{mix(index)}}),
          encode(ViewingRecord{.epoch = 1,
                               .session = mix(index),
                               .sequence = 500,
                               .frame = 90'000,
                               .saved_at = std::chrono::sys_seconds(std::chrono::years(57))})};
}

void start_with(RealStore& store, std::uint64_t keys,
                const std::function<Entry(std::uint64_t)>& entry_at) {
  const std::size_t members = store.start_all().config().members.size();
  for (std::size_t member = 0; member < members; ++member) store.kill(member);
  for (std::size_t member = 0; member < members; ++member) {
    write_database(store.folder(member) / "etcd/member/snap/db", keys, entry_at);
  }
  const Time start = io::Loop::now();
  store.start_all(1h);
  fmt::print("{} keys; the store started in {:.0f} s\n", keys, to_seconds(io::Loop::now() - start));
}

}  // namespace kvod::store
