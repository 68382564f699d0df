#include "service/store/member/page_tree.h"

#include <unistd.h>

#include <array>
#include <bit>
#include <cstddef>
#include <cstring>
#include <optional>
#include <string>

#include "base/core/error.h"
#include "film/media/file.h"

namespace kvod::store {
namespace {

// bbolt's layout, in this machine's byte order. A page's elements follow its header, and each key
// lies `offset` after its element.
struct PageHeader {
  static constexpr std::uint16_t kBranch = 1;
  static constexpr std::uint16_t kLeaf = 2;

  std::uint64_t id;
  std::uint16_t kind;
  std::uint16_t count;
  std::uint32_t overflow;
};
struct BranchElement {
  std::uint32_t offset, key_bytes;
  std::uint64_t child;
};
struct LeafElement {
  std::uint32_t flags, offset, key_bytes, value_bytes;
};
struct Meta {
  std::uint32_t magic, version, page_bytes, flags;
  std::uint64_t root, sequence, free_list, pages, transaction, checksum;
};

// The checksum is the 64-bit FNV-1a of all the fields before it.
bool is_valid(const Meta& meta) {
  const auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof meta>>(meta);
  std::uint64_t sum = 0xCBF29CE484222325;
  for (std::size_t at = 0; at < offsetof(Meta, checksum); ++at) {
    sum = (sum ^ bytes[at]) * 0x100000001B3;
  }
  return sum == meta.checksum;
}

constexpr std::string_view kRecords = "key";  // the name of their bucket
constexpr std::uint32_t kMostKeyBytes = 32768;
constexpr int kMostDepth = 16;
constexpr int kMostResumptions = 1000;

class Walk {
 public:
  explicit Walk(const std::filesystem::path& database)
      : file_(database, media::File::Mode::kRead) {}

  // Pages are reused once later transactions have committed. So a fault counts only if there has
  // been none, and otherwise the walk goes on from the new root.
  bool run() {
    for (int resumption = 0; resumption < kMostResumptions; ++resumption) {
      const std::optional<Meta> meta = newest_meta();
      if (!meta || (resumption > 0 && meta->transaction == meta_.transaction)) return false;
      meta_ = *meta;
      try {
        if (const std::uint64_t root = find_records(meta_.root, 0)) check(root, "", {}, 0);
        return true;
      } catch (const Error&) {
        continue;
      }
    }
    return true;
  }

 private:
  template <typename Fields>
  Fields read(std::uint64_t at) const {
    Fields fields{};
    std::memcpy(&fields, file_.read(at, sizeof fields).data(), sizeof fields);
    return fields;
  }

  // The one that bbolt uses: the newer of the two, unless its checksum fails, as after a torn
  // write. A database's pages are as large as those of the machine that made it.
  std::optional<Meta> newest_meta() const {
    const auto valid_at = [this](std::uint64_t page_start) {
      const auto meta = read<Meta>(page_start + sizeof(PageHeader));
      return is_valid(meta) ? std::optional(meta) : std::nullopt;
    };
    const std::optional<Meta> first = valid_at(0);
    const std::optional<Meta> second = valid_at(first ? first->page_bytes : sysconf(_SC_PAGESIZE));
    return !first || (second && second->transaction > first->transaction) ? second : first;
  }

  PageHeader open(std::uint64_t page, int depth) const {
    const auto header = read<PageHeader>(page * meta_.page_bytes);
    if (header.id != page || depth > kMostDepth ||
        (header.kind != PageHeader::kBranch && header.kind != PageHeader::kLeaf)) {
      throw Error("a page is not the one that its parent names");
    }
    return header;
  }

  template <typename Element>
  struct Item {
    Element element;
    std::string key;
    std::uint64_t value_at;
  };

  template <typename Element>
  Item<Element> item(std::uint64_t page, int index) const {
    const std::uint64_t at = page * meta_.page_bytes + sizeof(PageHeader) + index * sizeof(Element);
    const auto element = read<Element>(at);
    if (element.key_bytes > kMostKeyBytes) throw Error("a key is too long");
    const Bytes key = file_.read(at + element.offset, element.key_bytes);
    return {element, {key.begin(), key.end()}, at + element.offset + element.key_bytes};
  }

  // Returns the page at their root, or 0 if they are too few to have one.
  std::uint64_t find_records(std::uint64_t page, int depth) const {
    const PageHeader header = open(page, depth);
    for (int index = header.count - 1; index >= 0; --index) {
      if (header.kind == PageHeader::kBranch) {
        const auto branch = item<BranchElement>(page, index);
        if (branch.key <= kRecords) return find_records(branch.element.child, depth + 1);
      } else if (const auto leaf = item<LeafElement>(page, index); leaf.key == kRecords) {
        return read<std::uint64_t>(leaf.value_at);
      }
    }
    return 0;
  }

  // Throws Error unless all keys under the page are from `low` on, and before any `high`.
  void check(std::uint64_t page, const std::string& low, const std::optional<std::string>& high,
             int depth) {
    const PageHeader header = open(page, depth);
    const auto require_within = [&](const std::string& key) {
      if (key < low || (high && key >= *high)) throw Error("a key lies where no search looks");
    };
    if (header.count == 0) return;
    if (header.kind == PageHeader::kLeaf) {
      require_within(item<LeafElement>(page, 0).key);
      require_within(item<LeafElement>(page, header.count - 1).key);
      checked_until_ = low;
      return;
    }
    for (int index = 0; index < header.count; ++index) {
      const auto branch = item<BranchElement>(page, index);
      require_within(branch.key);
      const std::optional<std::string> next =
          index + 1 < header.count ? item<BranchElement>(page, index + 1).key : high;
      if (next && *next <= branch.key) throw Error("a page's keys are out of order");
      if (!next || *next > checked_until_) check(branch.element.child, branch.key, next, depth + 1);
    }
  }

  media::File file_;
  Meta meta_{};
  std::string checked_until_;
};

}  // namespace

bool leads_to_every_record(const std::filesystem::path& database) { return Walk(database).run(); }

}  // namespace kvod::store
