#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "service/store/session_store.h"
#include "service/store/slice.h"

// Where everything lies in etcd. Numbers are in hexadecimal, so that etcdctl can show and take
// them.
namespace kvod::store::keys {

inline constexpr std::string_view kDirectory = "directory/";  // all that daemons follow
inline constexpr std::string_view kFilms = "directory/film/";
inline constexpr std::string_view kOldTitles = "directory/title/";  // films before their migration
inline constexpr std::string_view kZone = "directory/zone";         // of licences that give none
inline constexpr std::string_view kPurged = "directory/purged/";    // titles that were erased
inline constexpr std::string_view kServers = "directory/server/";
inline constexpr std::string_view kAccessNodes = "directory/access/";
inline constexpr std::string_view kIndex = "index/";        // by which commands find a film
inline constexpr std::string_view kArriving = "arriving/";  // titles whose copies are being placed
inline constexpr std::string_view kCaptures = "capture/";   // orders to record a feed
inline constexpr std::string_view kChannels = "channel/";   // feeds that are recorded by a guide
inline constexpr std::string_view kAttached = "attached/";  // posters and subtitles
inline constexpr std::string_view kDisks = "disk/";         // what each server last had
inline constexpr std::string_view kRenewed = "renewed/";  // written as each server renews its entry
inline constexpr std::string_view kViewings = "viewing/";
inline constexpr std::string_view kHouseholds = "household/";  // that have a session going
inline constexpr std::string_view kRecords = "record/";
// For each hour of records, a date by which all that are packed had ended.
inline constexpr std::string_view kPackedUntil = "packed-until/";
// These four are explained in subscribers/record_log.h.
inline constexpr std::string_view kRecordLogs = "issued/";
inline constexpr std::string_view kLogHeads = "issued/head/";
inline constexpr std::string_view kLogPages = "issued/page/";
inline constexpr std::string_view kPacksIssued = "packs-issued";
inline constexpr std::string_view kStopList = "stop/";  // all that access nodes follow besides
inline constexpr std::string_view kOrders = "stop/blocked/";
inline constexpr std::string_view kDisplaced = "stop/displaced/";
inline constexpr std::string_view kGroups = "stop/groups";  // in group 0: where the others are
inline constexpr std::string_view kForgotten = "forgotten/";
// A tombstone has come back to the store, which may hold what it stands for.
inline constexpr std::string_view kTombstoneCame = "tombstone-came";
inline constexpr std::string_view kStoreName = "found";  // differs in a store that is made anew
// These four are explained in subscribers/whole_groups.h.
inline constexpr std::string_view kWhole = "whole";
inline constexpr std::string_view kGroupNames = "group-name/";
inline constexpr std::string_view kLostFrom = "lost-from";
inline constexpr std::string_view kLostUntil = "lost-until";
inline constexpr std::string_view kClocks = "clock/";  // of the members
inline constexpr std::string_view kOffers = "offer/";  // titles that nodes know and the store lacks
inline constexpr std::string_view kHeard = "heard/";   // nodes that have made their offers
inline constexpr std::string_view kUnheard =
    "unheard";  // a restore awaits a node, unless one is heard
// The catalog came back without the positions. Under it 4.0.0 noted the backups made since.
inline constexpr std::string_view kRebuilt = "rebuilt/";
// The latest place in the backup that was restored.
inline constexpr std::string_view kRestored = "restored";
inline constexpr std::string_view kBackedUp = "backed-up";     // when that backup was made
inline constexpr std::string_view kPopularity = "popularity";  // what belongs on flash
inline constexpr std::string_view kBarrier = "barrier";
inline constexpr std::string_view kAudit = "audit";
inline constexpr std::string_view kRestoring = "restoring";
inline constexpr std::string_view kRestorers = "restorer/";  // each restore's mark, while it runs

using store::kSlices;
using store::slice_of;
std::string slice(int index);

// In order, the places at which to cut all keys into small ranges.
std::vector<std::string> divisions();

std::string of(Viewing viewing);
std::string viewings_of(SubscriberId subscriber);
std::string household(SubscriberId subscriber);
std::string under(std::string_view prefix, SubscriberId subscriber);

// Records lie by the hour in which their session began, so that the old ones are one range, and
// then by subscriber.
using Hour = std::chrono::sys_time<std::chrono::hours>;
std::string records_in(Hour hour);
std::string records_in(Hour hour, SubscriberId subscriber);
std::string of(const SessionName& session);
std::string log_head(int slice);
std::string log_pages(int slice);
std::string log_page(int slice, std::uint64_t number);
// Says, for a while, that they were forgotten then. One subscriber's sort by date.
std::string forgotten(SubscriberId subscriber, Date date);

// A pack holds one subscriber's cold viewings, or one slice's records of an hour. Its key is the
// folder of those keys and then this, which sorts after them.
inline constexpr char kPackMark = '~';
bool is_pack(std::string_view key);
std::string_view folder_of_pack(std::string_view pack);
std::string pack_of(std::string_view key);  // empty if such a key is never packed

std::string film(FilmKey key);
std::string of(ServerId id);
std::string of(AccessId id);
std::string purged(TitleId id);
std::string claim(std::string_view name);  // on a lease, while it is being ingested
std::string arriving(TitleId id);
std::string attached_in(int slice);
std::string attached_to(TitleId id);
std::string master_stamp(TitleId id);
std::string poster(TitleId id);
std::string subtitles(TitleId id, std::size_t track);

// The index. The first three belong to one film each, and the rest are prefixes without a film.
std::string of_name(std::string_view name);  // of a film on view
std::string of_film_id(std::string_view id);
std::string listed(TitleId asset);
std::string called(std::string_view name_or_id, std::optional<FilmKey> film = {});
std::string made_from(std::uint32_t master, std::optional<FilmKey> film = {});

// A crowd's viewings lie apart, under a prefix that is erased when it leaves and is never backed
// up.
std::string crowd(int number);
std::string crowd_present(int number);  // on a lease, while it plays

// The id that ends a key.
std::uint64_t id_in(std::string_view key);
SubscriberId subscriber_in(std::string_view key);  // of a viewing, a record or a mark of forgetting

}  // namespace kvod::store::keys
