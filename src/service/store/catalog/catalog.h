#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "base/core/directory.h"
#include "service/store/catalog/disk_register.h"
#include "service/store/store_config.h"

namespace kvod::store {

class Client;
struct Entry;

// These lie apart from a title, so that nodes need not follow them, and go when it is purged.
struct Attachments {
  std::vector<std::string> subtitles;  // WebVTT, in the film's time
  std::string master_stamp;            // by which ingest knows its file again
};

// The catalog, for commands. Every call blocks, and throws Error if the store gives no answer
// within `patience`. One thread at a time. Each change raises the title's version, is conditional
// on the one that it read, and throws Error while the store has lost its catalog.
class Catalog {
 public:
  using Change = std::function<void(Title&)>;

  static constexpr std::size_t kMaxNameBytes = 200;
  static void check_name(const std::string& name);  // throws Error unless a title may have it
  static void check_about(const About& about);      // likewise
  // Canonical, sorted and each once. Throws Error for one that could not be a name, or too many.
  static std::vector<std::string> tidy_labels(const std::vector<std::string>& labels);
  static std::uint64_t checksum_of_poster(std::string_view jpeg);  // 0 for an empty one

  explicit Catalog(const StoreConfig& config, Duration patience = std::chrono::seconds(10));
  ~Catalog();

  // Publishes each title whole or not at all. Throws Error if another title that is not retired
  // has its name. Publishing the same id and name again is harmless.
  void publish(const Title& title) { publish({&title, 1}); }
  void publish(std::span<const Title> titles);

  // Throws Error while the store has lost its catalog, or is half restored. It first gives these
  // nodes time to say what they remember.
  void require_whole(const std::vector<std::string>& nodes = {});

  std::optional<std::chrono::system_clock::time_point> last_restore();  // from a file

  // Says that copies of a title are being placed, so that they can be found if it is never listed.
  void announce(const Title& title);
  // Publishes an announced title, as `describe` and `poster` amend it, and returns that. With an
  // `old` one, it first inherits that one's name, positions and all that the operator has said of
  // it, and retires it in the same step. Throws Error if `old` is no longer on view.
  Title introduce(const Title& title, std::optional<TitleId> old, const Change& describe = {},
                  std::string_view poster = {});
  // Unless the title is listed, sees to it that it never will be, and has its copies deleted.
  void abandon(TitleId id);
  // Abandons whatever else was announced under this title's name, as by an ingest that was killed.
  void abandon_rivals_of(const Title& title);

  // Names are found in any Unicode normal form.
  std::optional<Title> find(std::string_view name);  // never a retired one
  std::optional<Title> find(TitleId id);
  std::vector<Title> with_upper_half(std::uint32_t half);  // of their ids
  std::map<ServerId, DiskRecord> read_disks();
  Directory read();          // every title and node, as of one instant
  Directory read_servers();  // those alone

  void attach(TitleId id, const Attachments& attachments);
  std::optional<std::string> poster(TitleId id);
  std::optional<std::string> subtitles(TitleId id, std::size_t track);
  std::vector<std::string> master_stamps(std::span<const Title> titles);  // empty for none

  // Applies `change`, which must be harmless twice and keep the name and id, to the title as it is
  // now. It stores `poster` too if the title then has its checksum. Returns the result. Throws
  // Error if there is none such.
  Title amend(std::string_view name, const Change& change, std::string_view poster = {});
  Title amend(TitleId id, const Change& change, std::string_view poster = {});  // retired or not
  // Sessions and positions go on as they were. Throws Error if the new name is taken.
  Title rename(std::string_view name, const std::string& new_name);
  // Takes no new sessions from now on, and frees the name. Throws Error if there is none such.
  Title retire(std::string_view name);
  // Puts a retired title back on view. Throws Error if another has its name or, in `directory`, its
  // positions.
  Title unretire(TitleId id, const Directory& directory);
  // Erases a title that is retired, and has the servers delete it.
  void purge(TitleId id);

 private:
  Title amend_entry(const std::function<Entry()>& read, const Change& change,
                    std::string_view poster);

  std::unique_ptr<Client> client_;
};

// Notes that the title has had this name too, or was delivered under it.
void add_other_name(Title& title, const std::string& name);

}  // namespace kvod::store
