#include "service/store/catalog/disk_register.h"

#include <spdlog/spdlog.h>

#include "service/store/etcd/client.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"
#include "service/store/format/values.pb.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenLooksAtTheRecord = 250ms;
constexpr Duration kBetweenComparisons = 10s;  // the store may have been emptied

std::string encode_disk(const DiskRecord& record) {
  stored::Disk out;
  out.set_label(record.label);
  for (const TitleId film : record.films) out.add_films(raw(film));
  for (const TitleId film : record.awaited) out.add_awaited(raw(film));
  return versioned(out);
}

DiskRecord decode_disk(std::string_view value) {
  stored::Disk in;
  parse_into(in, value);
  DiskRecord record{.label = in.label()};
  for (const std::uint64_t film : in.films()) record.films.insert(TitleId{film});
  for (const std::uint64_t film : in.awaited()) record.awaited.insert(TitleId{film});
  return record;
}

}  // namespace

void DiskRecord::observe(std::uint64_t label_now, std::set<TitleId> films_now) {
  if (label_now != label || label == 0) awaited.merge(films);
  label = label_now;
  films = std::move(films_now);
  std::erase_if(awaited, [this](TitleId film) { return films.contains(film); });
}

std::map<ServerId, DiskRecord> read_disk_records(Client& client) {
  std::map<ServerId, DiskRecord> records;
  client.scan(keys::kDisks, 0, [&](const Entry& entry) {
    records[static_cast<ServerId>(keys::id_in(entry.key))] = decode_disk(entry.value);
  });
  return records;
}

DiskRegister::DiskRegister(const StoreConfig& config, ServerId server, DiskRecord found)
    : record_(found),
      found_(std::move(found)),
      thread_(std::bind_front(&DiskRegister::run, this), config,
              fmt::format("{}{:x}", keys::kDisks, raw(server))) {}

void DiskRegister::observe(std::uint64_t label, std::set<TitleId> films) {
  const std::scoped_lock lock(mutex_);
  record_.observe(label, std::move(films));
}

std::set<TitleId> DiskRegister::awaited() const {
  const std::scoped_lock lock(mutex_);
  return record_.awaited;
}

void DiskRegister::give_up(TitleId film) {
  const std::scoped_lock lock(mutex_);
  record_.awaited.erase(film);
}

void DiskRegister::run(const std::stop_token& stop, const StoreConfig& config,
                       const std::string& key) {
  Client client(config, 3s, stop);
  DiskRecord written;
  Time compare_at;
  do {
    if (record() == written && std::chrono::steady_clock::now() < compare_at) continue;
    try {
      const Entry stored = client.read(key).value_or(Entry{});
      const DiskRecord earlier = stored.value.empty() ? DiskRecord{} : decode_disk(stored.value);
      if (found_) take_over(earlier);
      const DiskRecord newest = record();
      const Json attempt =
          when({last_changed(one_key(key), stored.revision)}, {put(key, encode_disk(newest))});
      if (newest != earlier && !held(client.commit({attempt}).results.at(0))) continue;
      written = newest;
      compare_at = std::chrono::steady_clock::now() + kBetweenComparisons;
    } catch (const std::exception& error) {
      spdlog::debug("store: the disk is not on record: {}", error.what());
    }
  } while (rest(stop, kBetweenLooksAtTheRecord));
}

DiskRecord DiskRegister::record() const {
  const std::scoped_lock lock(mutex_);
  return record_;
}

void DiskRegister::take_over(DiskRecord earlier) {
  earlier.observe(found_->label, found_->films);
  found_.reset();
  const std::scoped_lock lock(mutex_);
  std::erase_if(earlier.awaited, [this](TitleId film) { return record_.films.contains(film); });
  record_.awaited.merge(earlier.awaited);
}

}  // namespace kvod::store
