// The file is bbolt's: a B+ tree of 4 KiB pages, here with one bucket, from revisions to values.
#include "database.h"

#include <google/protobuf/io/coded_stream.h>

#include <array>
#include <boost/endian/conversion.hpp>
#include <fstream>
#include <vector>

#include "base/core/error.h"
#include "base/core/random.h"
#include "base/os/durable.h"
#include "service/store/format/keys.h"
#include "service/store/sessions/pack.h"
#include "service/store/subscribers/expiry.h"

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
    const PageId id = next_;
    next_ += write(id, kind, elements.size(), heads + data);
    return id;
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
  // Returns how many pages that took.
  std::size_t write(PageId id, Kind kind, std::size_t count, const std::string& body) {
    const std::size_t more = (kHeadBytes + body.size() - 1) / kPageBytes;
    std::string page =
        packed(id, static_cast<std::uint16_t>(kind), static_cast<std::uint16_t>(count), u32(more)) +
        body;
    page.resize((1 + more) * kPageBytes);
    file_ << page;
    return 1 + more;
  }

  std::ofstream file_;
  PageId next_ = 2;  // after the two that describe the file
};

// Puts one level of a tree into pages.
class Level {
 public:
  Level(Pages& pages, Kind kind) : pages_(pages), kind_(kind) {}

  void add(Element element) {
    bytes_ += kHeadBytes + element.key.size() + element.value.size();
    page_.push_back(std::move(element));
    if (bytes_ >= kFill && page_.size() > 1) turn_page();
  }

  PageId finish() {
    if (!page_.empty()) turn_page();
    if (above_.size() == 1) return above_[0].child;
    Level branches(pages_, Kind::kBranch);
    for (Element& element : above_) branches.add(std::move(element));
    return branches.finish();
  }

 private:
  void turn_page() {
    above_.push_back({.key = page_.front().key, .child = pages_.add(kind_, page_)});
    page_.clear();
    bytes_ = kHeadBytes;
  }

  Pages& pages_;
  Kind kind_;
  std::vector<Element> page_;
  std::size_t bytes_ = kHeadBytes;
  std::vector<Element> above_;
};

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

using Add = std::function<void(const Entry&)>;

// Passes on the warm entries as they come, and the cold ones in their packs.
class Packer {
 public:
  explicit Packer(Add add) : add_(std::move(add)) {}

  void add(const Entry& entry, bool cold) {
    cold ? void(packs_[keys::pack_of(entry.key)].emplace(entry.key, entry.value)) : add_(entry);
  }
  void close_packs() {
    for (const auto& [key, entries] : std::exchange(packs_, {})) {
      add_({key, close_pack(key, entries)});
    }
  }

 private:
  Add add_;
  std::map<std::string, Entries> packs_;
};

// Each slice is packed once a day, so the viewings of a day or so are loose.
void make_up_positions(const Contents& contents, Packer& packer, Date now) {
  const auto today = std::chrono::floor<std::chrono::seconds>(now);
  for (std::uint64_t subscriber = 0; subscriber < contents.subscribers; ++subscriber) {
    for (auto index = subscriber; index < contents.positions; index += contents.subscribers) {
      const bool warm = index < contents.subscribers / 2;
      const auto saved_at = today - (warm ? 1h : 1000h);
      ViewingRecord record;
      record.save({.session = mix(index),
                   .began = saved_at - 1h,
                   .sequence = 500,
                   .frame = 90'000,
                   .date = saved_at,
                   .parting = store::Parting::kClosed,
                   .touched = saved_at},
                  saved_at);
      packer.add({keys::of(Viewing{SubscriberId{subscriber}, TitleId{mix(index)}}), encode(record)},
                 !warm && !contents.loose);
    }
    packer.close_packs();
  }
}

void make_up_records(const Contents& contents, Packer& packer, Date now) {
  const std::uint64_t each_hour = contents.subscribers / 48;
  const Date last = std::chrono::floor<std::chrono::hours>(now) - 2h;
  std::uint64_t index = 0;
  for (Date hour = last; hour > last - std::chrono::days(contents.days); hour -= 1h) {
    for (std::uint64_t i = 0; i < each_hour; ++i, ++index) {
      const SessionReport record{
          .name = {SubscriberId{index % contents.subscribers}, mix(index),
                   hour + std::chrono::milliseconds(i * 3'600'000 / each_hour)},
          .title = fmt::format("The film numbered {}", index % contents.titles),
          .age = 1h,
          .watched = 55min,
          .end = SessionEnd::kQuit};
      packer.add({keys::of(record.name), encode(record)},
                 hour < now - kColdAfter - 1h && !contents.loose);
    }
    packer.close_packs();
  }
}

// Returns the number of its keys.
std::uint64_t write_database(const std::filesystem::path& path, const Contents& contents,
                             const Deed& deed, Date now) {
  Pages pages(path);
  Level leaves(pages, Kind::kLeaf);
  std::uint64_t keys = 0;
  Packer packer([&](const Entry& entry) {
    if (deed.holds_key(entry.key)) leaves.add(leaf(keys++, entry));
  });
  make_up_positions(contents, packer, now);
  make_up_records(contents, packer, now);
  const Element bucket{
      .key = "key", .value = packed(leaves.finish(), std::uint64_t{0}), .is_bucket = true};
  pages.finish(pages.add(Kind::kLeaf, {bucket}));
  return keys;
}

}  // namespace

void add_options(CLI::App& app, Contents& contents) {
  app.add_option("--subscribers", contents.subscribers)->check(CLI::Range(48, 1'000'000'000));
  app.add_option("--positions", contents.positions)->check(CLI::PositiveNumber);
  app.add_option("--days", contents.days, "Of records")->check(CLI::Range(0, 34));
  app.add_flag("--loose", contents.loose, "With nothing packed yet, as just after an upgrade");
}

std::uint64_t fill(RealStore& store, const Contents& contents) {
  const std::vector<StoreConfig> groups = store.config().groups();
  std::uint64_t keys = 0;
  for (const StoreConfig& group : groups) {
    Client client(group, kPatience);
    const Deed deed = read_deed(client, group.group, groups.size());
    for (const std::uint32_t member : group.ids) store.kill(member);
    // The deed comes back from the log, which is applied afresh.
    const std::filesystem::path first = store.database(group.ids.front());
    if (deed.held().any()) keys += write_database(first, contents, deed, date_now());
    for (const std::uint32_t member : group.ids) {
      if (deed.held().none() || member == group.ids.front()) continue;
      copy_file(first, store.database(member), std::filesystem::copy_options::overwrite_existing);
    }
    for (const std::uint32_t member : group.ids) os::sync(store.database(member));
  }
  return keys;
}

void start_with(RealStore& store, const Contents& contents) {
  const std::uint64_t keys = fill(store.start_all(), contents);
  const Time start = io::Loop::now();
  store.start_all(1h);
  fmt::print("{} keys; the store started in {:.0f} s\n", keys, to_seconds(io::Loop::now() - start));
}

double resident_gb(const RealStore& store) {
  constexpr std::string_view kName = "\nprocess_resident_memory_bytes ";
  Connection etcd(store.config(), store.config().members[0]);
  const std::string metrics = etcd.get("/metrics", kPatience);
  return std::stod(metrics.substr(metrics.find(kName) + kName.size())) / 1e9;
}

}  // namespace kvod::store
