#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "base/core/directory.h"
#include "service/store/catalog/disk_register.h"
#include "service/store/film.h"
#include "service/store/store_config.h"

namespace kvod::store {

class Client;

// These lie apart from a film, so that nodes need not follow them, and go when its edition is
// purged.
struct Attachments {
  std::vector<std::string> subtitles;  // WebVTT, in the film's time
  std::string receipt;                 // ingest's note of what the asset was made from and for
};

// The catalog, for commands. Every call blocks, and throws Error if the store gives no answer
// within `patience`. One thread at a time. Each change raises the film's version, is conditional
// on the one that it read, and throws Error while the store has lost its catalog.
class Catalog {
 public:
  using Change = std::function<void(Film&)>;  // must be harmless twice

  static constexpr std::size_t kMaxNameBytes = 200;
  // A film whose stored value would be larger takes no new edition.
  static constexpr std::size_t kMostHistoryBytes = 1 << 20;
  // Throws Error unless it is one line of UTF-8, and neither empty nor too long.
  static void check_text(std::string_view what, const std::string& text,
                         std::size_t most = kMaxNameBytes);
  static void check_name(const std::string& name);  // throws Error unless a film may have it
  static void check_id(const std::string& id);      // likewise, as is the next
  static void check_about(const About& about);
  // Canonical, sorted and each once. Throws Error for one that could not be a label, or too many.
  static std::vector<std::string> tidy_labels(const std::vector<std::string>& labels);
  static std::uint64_t checksum_of_poster(std::string_view jpeg);  // 0 for an empty one

  explicit Catalog(const StoreConfig& config, Duration patience = std::chrono::seconds(10));
  ~Catalog();

  // Lists each title as a film of its own, whole or not at all. Throws Error if another film has
  // its name or id. Publishing the same title again is harmless. A request may reach a store that
  // was emptied meanwhile, so with a `required_key`, nothing is listed in a store that lacks it.
  void publish(const Title& title, std::string_view required_key = {}) {
    publish({&title, 1}, required_key);
  }
  void publish(std::span<const Title> titles, std::string_view required_key = {});

  // Throws Error while the store has lost its catalog, or is half restored. It first gives these
  // nodes time to say what they remember. Every change begins so.
  void require_whole(const std::vector<std::string>& nodes = {});

  // The zone of licences that give none. If the catalog has none yet, it takes `own`, unless that
  // is empty.
  std::string settle_zone(const std::string& own);

  // Says that copies of an asset are being placed, so that they can be found if it is never listed.
  void announce(TitleId asset, const std::string& film_id);
  // Like amend(), for a change that lists an announced asset, with any renditions that were
  // announced too. A film that is not there yet is given to `change` with only its key.
  Film introduce(TitleId asset, FilmKey film, const Change& change, std::string_view poster = {});
  // Unless the asset is listed, sees to it that it never will be, and has its copies deleted.
  void abandon(TitleId asset);
  // Abandons whatever else was announced under this id, as by an ingest that was killed.
  void abandon_rivals_of(const std::string& film_id);

  // Names are found in any Unicode normal form.
  std::optional<Title> find(std::string_view name);  // never a retired one
  std::optional<Title> find(TitleId id);
  std::optional<Film> find_film(FilmKey key);
  std::vector<Film> read_films(const std::set<FilmKey>& wanted);  // those of them that there are
  // The films that have or had one of these names or ids, or may have been made from this master.
  // It follows require_whole().
  std::vector<Film> find_films(const std::vector<std::string>& names,
                               std::optional<MasterHash> master = {});
  bool has_film(const std::function<bool(const Film&)>& condition);  // likewise; it reads them all
  std::map<ServerId, DiskRecord> read_disks();
  Directory read();          // every title and node, as of one instant
  Directory read_servers();  // those alone

  void attach(TitleId id, const Attachments& attachments);  // to an announced asset
  std::optional<std::string> poster(TitleId id);
  std::optional<std::string> subtitles(TitleId id, std::size_t track);
  std::optional<std::string> receipt(TitleId id);
  void rewrite_receipt(TitleId id, std::string_view receipt);

  // Applies `change` to the film as it is now, and returns the result. It stores `poster` too if
  // the film then has its checksum. Throws Error if there is no such film, or the change takes
  // another's name or id.
  Film amend(std::string_view name, const Change& change, std::string_view poster = {});
  Film amend(FilmKey film, const Change& change, std::string_view poster = {});  // retired or not
  Title rename(std::string_view name, const std::string& new_name);
  // Takes no new sessions from now on, and frees the name.
  Title retire(std::string_view name);
  // Puts an edition back on view. Throws Error if another is on view in its place.
  // `has_places` is asked only if places in the film would lose their scenes.
  Title unretire(const Title& edition, const std::function<bool(FilmKey)>& has_places);
  // Erases an edition that is retired, and has the servers delete it. A film goes with its last.
  void purge(const Title& edition);

 private:
  struct Transaction;

  Transaction begin(FilmKey key);
  bool commit(Transaction& transaction, std::string_view poster);

  StoreConfig config_;
  std::unique_ptr<Client> client_;
};

}  // namespace kvod::store
