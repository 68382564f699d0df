#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "base/core/title.h"

// The catalog's record of a film. The name, rights and window belong to the film, and its editions
// hold only media: see journal/a-films-identity-is-given.md.
namespace kvod::store {

// The date of a change in milliseconds, or one more than the last version if that is greater.
using Version = std::uint64_t;

// After a restore, two copies of a film may each have a change that the other lacks. So each part
// has the version in which it was last set: see journal/a-version-for-each-title.md.
template <typename Value>
struct Versioned {
  // An equal value counts too, so that it overrules a change that only an absent node remembers.
  void set(Value next) {
    value = std::move(next);
    ++version;  // Film::date_changes() gives it the real one
  }
  bool operator==(const Versioned&) const = default;

  Value value{};
  Version version = 0;
};

// A hash of a master's contents. Releases up to 3.0.0 kept only the lower half.
using MasterHash = std::uint64_t;
inline std::uint32_t lower_half(MasterHash hash) { return static_cast<std::uint32_t>(hash); }

// A rendition as the operator asked for it.
struct RenditionOrder {
  std::uint32_t lines = 0;
  std::uint32_t kbps = 0;

  auto operator<=>(const RenditionOrder&) const = default;
};
using Ladder = std::vector<RenditionOrder>;  // the best first

// One sealed file on the servers.
struct Asset {
  TitleId id{};
  Key key{};
  std::uint32_t rate_kbps = 0;  // as in Title, like the next
  VideoTraits video;
  std::uint32_t peak_kbps = 0;  // as in Variant; 0 in an edition with no renditions

  bool operator==(const Asset&) const = default;
};

struct Rendition {
  Asset asset;
  RenditionOrder order;

  bool operator==(const Rendition&) const = default;
};

// The options of ingest that decided how a master was read and encoded. Whatever is empty was not
// given.
struct MasterOptions {
  std::optional<std::uint32_t> scan;  // numbered as in ingest::Choices, like the next
  std::optional<std::uint32_t> gaps;
  std::vector<std::string> sound;  // each track as --sound spells it
  std::optional<VideoCodec> codec;
  std::optional<Seconds> longest_group;
  bool any_codec = false;  // never together with a `codec`
  // How much later its scenes come than those of the master that it replaced, even with no
  // --places. Empty if it replaced none.
  std::optional<Seconds> places;

  bool decides_codec() const { return codec || any_codec; }
  bool operator==(const MasterOptions&) const = default;
};

// How an edition was made, and for which cluster.
struct Provenance {
  MasterOptions options;
  std::uint64_t keys = 0;  // a mark of those that opened the store, where the asset's key lies
  double most_kbps = 0;    // that a title might take

  bool operator==(const Provenance&) const = default;
};

// A checksum of all that the operator can ask to have otherwise in an edition.
std::uint64_t checksum_of_order(MasterHash master, const Ladder& ladder,
                                const MasterOptions& options);

// What a film remembers of an edition that the operator took off view, also after its purge.
struct EditionTrace {
  std::uint64_t order = 0;  // by checksum_of_order()
  std::uint64_t keys = 0;   // as in Provenance
  TitleId place_basis{};
  Seconds shift = 0;  // of places, which `order` covers too

  bool operator==(const EditionTrace& other) const {
    return order == other.order && keys == other.keys && place_basis == other.place_basis;
  }
};

// What one ingest made of one master.
struct Edition {
  static Edition of(const Title& title, MasterHash master);
  bool is_from(MasterHash hash) const { return master == hash || master == lower_half(hash); }
  std::vector<Asset> assets() const;  // the main one first
  Ladder ladder() const;
  EditionTrace trace() const;
  bool operator==(const Edition&) const = default;

  Asset asset;
  Timeline timeline;
  std::vector<std::string> audio_tracks;  // as in Title, like the next four
  std::vector<AudioTraits> audio_traits;
  std::vector<SubtitleTrack> subtitles;
  CaptionServices captions;
  FrameIndex place_shift = 0;
  // Editions with the same basis are known to have the same scene at a place. An edition of another
  // length that nobody was asked about has its own id as its basis.
  TitleId place_basis{};
  MasterHash master = 0;
  std::uint32_t ingest_revision = 0;  // 0 up to 2.0.0
  Version replaced_at = 0;            // when another edition last took its place
  bool rolled_back = false;           // the operator once put another edition in its place
  std::vector<Rendition> renditions;
  std::optional<Provenance> provenance;  // none up to 4.0.0, or for a recording
  FrameIndex missing_frames = 0;         // as in Title. It only rises
};

// Where a film's id came from, weakest first. All but the last are provisional. The numbers are
// stored.
enum class IdOrigin : std::uint8_t {
  kFileName = 0,
  kName = 1,  // from the operator, a sidecar's title or an earlier release
  kGiven = 2,
};

struct Identity {
  std::string id;
  IdOrigin origin = IdOrigin::kName;
  std::vector<std::string> aliases;  // earlier ids

  bool operator==(const Identity&) const = default;
};

// For a film whose name is another's id already.
std::string distinct_id(const std::string& name, FilmKey key);

// What tells films of one name apart. Whatever is empty or 0 is not known.
struct Qualifiers {
  std::string series;
  std::uint32_t season = 0;
  std::uint32_t episode = 0;
  std::uint32_t year = 0;

  bool operator==(const Qualifiers&) const = default;
};

// The major and minor versions of a package's title, of itself and of its movie. Empty if it has
// none.
using Revision = std::vector<std::uint32_t>;

// What ingest was last given, whatever the operator has set since. A new sidecar changes only the
// parts in which it differs from this.
struct Delivered {
  // How much is known of the film's sidecars. The numbers are stored.
  enum class Record : std::uint8_t {
    kWhole = 0,
    kOnlyChecksum = 1,  // 3.0.0 applied just one, and noted its checksum
    kIncomplete = 2,    // an earlier release may have applied some that it did not note
  };

  std::uint64_t sidecar =
      0;  // a checksum, like the next two; 0 if there was none, or it is not known
  std::uint64_t about = 0;
  std::uint64_t window = 0;
  std::vector<std::string> labels;
  bool clears_labels = false;
  Revision revision;
  Qualifiers qualifiers;
  std::optional<std::uint64_t> label_option = 0;  // a checksum; empty if that was not noted
  Record record = Record::kWhole;
  Version recorded_since = 0;  // a sidecar from before this date belongs to an earlier release
  bool had_unnoted_sidecars = false;  // the record is or was kIncomplete

  bool operator==(const Delivered&) const = default;
};

// What a package asks for its film, least first. The numbers are stored.
enum class Demand : std::uint8_t { kNone = 0, kEncryption = 1, kOutputProtection = 2 };

// The calls for protection that have been answered. The film's protection is the answer, or the
// operator's later word, so the same call never changes it again.
struct Answered {
  // The most that a package has asked for. Empty in a film of 4.0.0, which did not note that.
  std::optional<Demand> demand = Demand::kNone;
  // 4.0.0 may have had a --protect for it. Later ones are among what the film has seen.
  bool had_unnoted_option = false;

  bool operator==(const Answered&) const = default;
};

struct Film {
  // How much a film remembers of these. The oldest go first.
  static constexpr std::size_t kMostRollbacks = 32;
  static constexpr std::size_t kMostDescribed = 256;

  static Film of(const Title& title);  // with that one edition

  // The window of a film whose old editions disagreed about its rights.
  static constexpr LicenceWindow kClosedUntilDescribed{.closes = std::chrono::sys_seconds{}};

  bool has_id(std::string_view id) const;  // or that alias
  bool has_master(MasterHash hash) const;
  bool is_on_view() const { return !retired.value && editions.contains(current.value); }
  std::vector<std::string> labels() const;

  // The current edition or, if that was purged, the last that was.
  const Edition& latest() const;
  Title title() const { return title(latest()); }
  Title title(const Edition& edition) const;                // of its main asset
  std::vector<Title> titles(const Edition& edition) const;  // of all its assets

  void publish(const Edition& edition);  // in place of the current one
  void unretire(TitleId edition);
  // Removes an edition, and returns it. Empty if the film has no such edition.
  std::optional<Edition> purge(TitleId edition);
  TitleId place_basis() const;  // of the edition that was last on view
  // Gives a new version to the film, and to each part that was set since it was `before`.
  void date_changes(const Film& before, Version now);

  // Takes whatever is newer in another copy. Copies that 2.0.0 wrote have no dates: then `other` is
  // believed, unless that would put the film back on view.
  void merge(const Film& other);
  bool lacks_a_change_of(const Film& other) const;
  void drop_editions(const std::set<TitleId>& purged);

  // In the order in which their versions are stored.
  static auto parts(auto& film) {
    return std::tie(film.identity, film.name, film.current, film.retired, film.copies, film.about,
                    film.window, film.sidecar_labels, film.own_labels, film.delivered,
                    film.lapsed_labels, film.protection, film.answered, film.described,
                    film.rollbacks, film.purged_current, film.airing);
  }

  bool operator==(const Film&) const = default;

  FilmKey key{};
  std::map<TitleId, Edition> editions;
  Versioned<Identity> identity;
  Versioned<std::string> name;
  Versioned<TitleId> current;
  Versioned<bool> retired;
  Versioned<std::size_t> copies{Title::kUsualCopies};
  Versioned<About> about;
  Versioned<LicenceWindow> window;
  Versioned<std::vector<std::string>> sidecar_labels;  // sorted, like the operator's own
  Versioned<std::vector<std::string>> own_labels;
  Versioned<Delivered> delivered;
  // A sidecar's labels that `titles describe` dropped, though it said nothing of labels.
  Versioned<std::vector<std::string>> lapsed_labels;
  Versioned<std::optional<Protection>> protection;
  Versioned<Answered> answered;
  // Checksums of what `titles describe` has applied and ingest has yet to meet, oldest first.
  Versioned<std::vector<std::uint64_t>> described;
  Versioned<std::vector<EditionTrace>> rollbacks;  // the editions that were rejected, oldest first
  Versioned<std::optional<EditionTrace>> purged_current;  // the last to be purged while current
  Versioned<std::optional<Airing>> airing;
  // These only grow, so that no repeat is taken for news.
  std::set<std::string> delivered_as;  // names and ids
  std::set<MasterHash> masters;        // those of purged editions too
  std::set<std::uint64_t> seen;        // checksums of sidecars, packages and options
  Version version = 0;
};

}  // namespace kvod::store
