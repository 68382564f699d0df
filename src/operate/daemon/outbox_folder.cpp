#include "operate/daemon/outbox_folder.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "base/core/error.h"
#include "base/os/durable.h"
#include "operate/daemon/outbox.pb.h"
#include "service/store/backup/archive.h"
#include "service/store/etcd/connection.h"
#include "service/store/format/values.h"

namespace kvod::daemon {
namespace {

constexpr std::chrono::milliseconds kRestBetweenFiles{500};
constexpr std::chrono::seconds kRestAfterFailedFile{5};
constexpr std::size_t kMostFiles = 256;  // then one file takes the place of all
constexpr std::string_view kOwedExtension = ".owed";

std::int64_t ms_of(store::Date date) { return date.time_since_epoch().count(); }
store::Date date_at(std::int64_t ms) { return store::Date(std::chrono::milliseconds(ms)); }

// Proof of play is left out, since it would be old news.
std::string encode_owed(const access::OwedReport& owed) {
  stored::OwedReport out;
  const store::Presence& presence = owed.report.presence;
  out.set_report(store::encode(owed.report));
  out.set_opened(ms_of(presence.opened));
  if (presence.node) out.set_node(raw(*presence.node));
  out.set_arrived(ms_of(presence.arrived));
  if (presence.goes_on_from) out.set_goes_on_from(*presence.goes_on_from);
  if (owed.grant) {
    stored::OwedReport::Grant& grant = *out.mutable_grant();
    grant.set_title(raw(owed.grant->title));
    grant.set_viewing(owed.grant->viewing);
    grant.set_opened(ms_of(owed.grant->opened));
    grant.set_ends(ms_of(owed.grant->ends));
    grant.set_session(owed.grant->session);
    grant.set_began(ms_of(owed.grant->began));
  }
  out.set_end_of_grant(raw(owed.end_of_grant));
  out.set_date_is_guessed(owed.date_is_guessed);
  return out.SerializeAsString();
}

access::OwedReport decode_owed(const std::string& value) {
  stored::OwedReport in;
  if (!in.ParseFromString(value)) throw Error("a report in it cannot be read");
  access::OwedReport owed{.report = store::decode_bill(in.report()).sessions.front(),
                          .end_of_grant = static_cast<store::SessionEnd>(in.end_of_grant()),
                          .date_is_guessed = in.date_is_guessed()};
  store::Presence& presence = owed.report.presence;
  presence = {.opened = date_at(in.opened()), .arrived = date_at(in.arrived())};
  if (in.has_node()) presence.node = AccessId{in.node()};
  if (in.has_goes_on_from()) presence.goes_on_from = in.goes_on_from();
  if (const stored::OwedReport::Grant& grant = in.grant(); in.has_grant()) {
    owed.grant = {TitleId{grant.title()}, grant.viewing(), date_at(grant.opened()),
                  date_at(grant.ends()),  grant.session(), date_at(grant.began())};
  }
  return owed;
}

}  // namespace

OutboxFolder::OutboxFolder(std::filesystem::path folder) : folder_(std::move(folder)) {
  read_files();
  thread_ = std::jthread(std::bind_front(&OutboxFolder::run, this));
}

std::filesystem::path OutboxFolder::path_of(std::uint64_t number) const {
  return folder_ / fmt::format("{}{}", number, kOwedExtension);
}

void OutboxFolder::read_files() {
  std::error_code absent;
  for (const auto& file : std::filesystem::directory_iterator(folder_, absent)) {
    std::uint64_t number = 0;
    if (absl::SimpleAtoi(file.path().stem().string(), &number) && file.path() == path_of(number)) {
      files_.push_back(number);
    }
  }
  std::ranges::sort(files_);
  for (const std::uint64_t number : files_) {
    try {
      // Damage may show only at the end.
      std::vector<std::string> values;
      store::read_archive(path_of(number),
                          [&](const auto& /*key*/, const auto& value) { values.push_back(value); });
      for (const std::string& value : values) owed_[decode_owed(value).report.name] = value;
    } catch (const std::runtime_error& error) {
      spdlog::warn("the viewing records in {} are lost: {}", path_of(number).string(),
                   error.what());
    }
  }
  for (const auto& [name, value] : owed_) inherited_.push_back(decode_owed(value));
}

std::vector<access::OwedReport> OutboxFolder::take_inherited() {
  return std::exchange(inherited_, {});
}

void OutboxFolder::put(const access::OwedReport& owed) {
  const std::scoped_lock lock(mutex_);
  changes_[owed.report.name] = owed;
  arrived_.notify_one();
}

void OutboxFolder::erase(const store::SessionName& name) {
  const std::scoped_lock lock(mutex_);
  changes_[name].reset();
  arrived_.notify_one();
}

// What is unwritten at the stop is written then.
void OutboxFolder::run(const std::stop_token& stop) {
  bool has_failed = false;
  std::unique_lock lock(mutex_);
  while (arrived_.wait(lock, stop, [this] { return !changes_.empty(); })) {
    Changes changes = std::exchange(changes_, {});
    lock.unlock();
    try {
      write(changes);
      has_failed = false;
      store::rest(stop, kRestBetweenFiles);
      lock.lock();
    } catch (const std::runtime_error& error) {
      if (!std::exchange(has_failed, true)) {
        spdlog::warn("cannot keep viewing records on disk: {}", error.what());
      }
      if (!store::rest(stop, kRestAfterFailedFile)) return;
      lock.lock();
      changes_.merge(changes);  // but for those that have changed again
    }
  }
}

void OutboxFolder::write(const Changes& changes) {
  std::vector<const std::string*> values;
  for (const auto& [name, owed] : changes) {
    if (owed) {
      values.push_back(&(owed_[name] = encode_owed(*owed)));
    } else {
      owed_.erase(name);
    }
  }
  const bool replaces_all = owed_.empty() || files_.size() >= kMostFiles;
  const std::ptrdiff_t outdated = replaces_all ? std::ssize(files_) : 0;
  if (replaces_all) {
    values.clear();
    for (const auto& [name, value] : owed_) values.push_back(&value);
  }
  if (!values.empty()) {
    const std::uint64_t number = files_.empty() ? 1 : files_.back() + 1;
    os::make_folders_durably(folder_);
    store::ArchiveWriter archive(path_of(number));
    for (const std::string* value : values) archive.add("report", *value);
    archive.finish();
    files_.push_back(number);
  }
  for (const std::uint64_t number : std::span(files_).first(outdated)) remove(path_of(number));
  files_.erase(files_.begin(), files_.begin() + outdated);
}

}  // namespace kvod::daemon
