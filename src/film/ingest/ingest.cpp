#include "film/ingest/ingest.h"

#include "base/core/unicode.h"
#include "film/ingest/delivery/delivery.h"
#include "film/ingest/guide.h"
#include "film/ingest/master.h"
#include "film/ingest/publish.h"
#include "film/ingest/receipt.h"
#include "film/ingest/scratch_file.h"
#include "film/replication/refill.h"
#include "service/store/catalog/catalog.h"
#include "service/store/catalog/claim.h"

namespace kvod::ingest {
namespace {

// Raised whenever a release mends what ingest makes of a master, so that --replace makes it anew.
constexpr std::uint32_t kIngestRevision = 1;

// A store that was restored from the nodes alone has no subtitles.
bool is_whole(const Title& title, store::Catalog& catalog, const Destination& cluster) {
  return is_on_the_air(title.id, catalog.read_servers(), cluster.keys) &&
         (title.subtitles.empty() || catalog.subtitles(title.id, 0));
}

// Whoever held a cluster key that has since been changed could read the title's own.
bool is_outdated(const Title& title, const Request& request, store::Catalog& catalog) {
  const Receipt then = Receipt::of(title, catalog);
  return title.provenance.ingest_revision < kIngestRevision || then.keys != request.mark_of_keys ||
         then.stream_kbps > request.limits.stream_kbps;
}

void require_its_packages_checksum(const Request& request, const Source& source) {
  if (request.metadata && !request.metadata->movie_md5.empty()) {
    require_checksum(source, request.metadata->movie_md5);
  }
}

Made make(const Request& request, const Limits& limits, const Source& source, TitleId id,
          const ScratchFile& asset, const std::function<void(double)>& progress) {
  Made made;
  try {
    require_its_packages_checksum(request, source);
    made = make_asset(source, id, limits, asset.path(), [&](Seconds done) {
      if (source.estimated_length) progress(std::min(1.0, done / *source.estimated_length));
    });
  } catch (const std::exception&) {
    require_unchanged(source);  // which would be the true cause
    throw;
  }
  if (!require_unchanged(source) && request.destination &&
      !Master(source.path).is_source_of(made.title)) {
    refuse_as_changed();
  }
  require_same_window(request.file, request.metadata);
  made.title.name = canonical(request.name);
  made.title.provenance.ingest_revision = kIngestRevision;
  return made;
}

Outcome outcome_of(const Made& made) {
  return {made.title, made.why_transcoded.empty() ? Work::kCopied : Work::kTranscoded, made.changes,
          made.why_transcoded};
}

// The edition that replaced `earlier` from this same path, if that master is now to be put back.
std::optional<Title> find_successor_to_undo(const Title& earlier, const Request& request,
                                            Master& master, store::Catalog& catalog) {
  if (!earlier.retired || earlier.withdrawn) return std::nullopt;
  if (!request.replace || request.name_is_chosen) return std::nullopt;
  std::optional<Title> last = master.find_title_from_before_a_correction(
      catalog, canonical(request.name), request.known_paths);
  const bool succeeds_it = last && !last->retired && last->viewings_id() == earlier.viewings_id();
  return succeeds_it ? last : std::nullopt;
}

// The title that the request concerns, if there is one, and whether it was made from this master.
std::pair<std::optional<Title>, bool> find_forerunner(const Request& request, Master& master,
                                                      const GuideEntry& guide,
                                                      store::Catalog& catalog) {
  const std::string name = canonical(request.name);
  const std::optional<Title> named = catalog.find(name);
  if (named && ((!request.replace && Receipt::of(*named, catalog).stamp == master.stamp()) ||
                master.is_source_of(*named))) {
    return {named, true};
  }
  const std::optional<Title> earlier =
      master.find_earlier_title(catalog, name, request.name_is_chosen);
  if (earlier && !master.gave_its_name_to(*earlier, name) && earlier->provenance.knows_labels &&
      guide.has_new_labels_for(*earlier)) {
    throw Error(
        "\"{}\" was made from this file, with another --label: give that --name if it is the same "
        "title, or a new one if it is not",
        earlier->name);
  }
  // A retired film comes back only in place of one that it is meant for, by name or by path.
  const bool is_at_its_path = named && named->provenance.path == master.checksum_of_path();
  const bool may_displace = is_at_its_path || (named && request.name_is_chosen);
  if (earlier && !(earlier->retired && may_displace)) {
    const std::optional<Title> next = find_successor_to_undo(*earlier, request, master, catalog);
    return {next ? next : earlier, !next};
  }
  if (named && !request.replace) {
    throw Error("another film is called \"{}\": retire it, --replace it, or give this one a --name",
                name);
  }
  if (request.name_is_chosen) return {named, false};
  if (!is_at_its_path) {
    const std::optional<Title> old =
        master.find_title_from_before_a_correction(catalog, name, request.known_paths);
    if (old && !request.replace) {
      throw Error(
          R"("{}" was made from another file at this path: {}, or give this one a new --name)",
          old->name, old->retired ? "purge it" : "--replace it");
    }
    if (old && (!named || named->viewings_id() != old->viewings_id())) return {old, false};
    if (const auto lost =
            old ? std::nullopt : master.find_lost_namesake(catalog, name, request.known_paths)) {
      throw Error(
          "\"{}\" was made from a file of this name, which is no longer there: give this one a "
          "--name, with --replace if it is that film",
          lost->name);
    }
  }
  if (is_at_its_path) return {named, false};
  const std::optional<Title> moved = master.find_title_from_before_a_move(catalog);
  if (named && moved && moved->viewings_id() != named->viewings_id()) {
    throw Error(
        R"("{}" was made from this master, and "{}" has its name: give the --name of the one that is meant)",
        moved->name, named->name);
  }
  if (named) return {named, false};
  // One master may be delivered twice, and the second's window must not land on the first.
  if (moved && guide.has_news_for(*moved)) {
    throw Error(
        "\"{}\" was made from this master, at another path and with another sidecar or --label: "
        "give that "
        "--name if it is the same title, or a new one if it is not",
        moved->name);
  }
  return {moved, moved.has_value()};
}

// 2.0.0 did not note whether it was the operator who retired a title.
bool was_replaced(const Title& title, const Request& request, Master& master,
                  store::Catalog& catalog) {
  if (!title.retired || title.withdrawn) return false;
  if (title.provenance.ingest_revision > 0) return true;
  const auto may_be_later = [&](const Title& other) {
    return other.id != title.id && (!other.retired || other.id != other.viewings_id());
  };
  return std::ranges::any_of(
      master.current(request.known_paths, catalog).editions_of(title, catalog), may_be_later);
}

Outcome leave_replaced(const Title& title, const GuideEntry& guide) {
  if (title.provenance.ingest_revision > 0 && guide.has_news_for(title)) {
    throw Error(
        "another file has replaced this one as \"{}\", so its new sidecar or --label is not "
        "applied: use `kvod titles describe`, and take this file out of the library",
        title.name);
  }
  return {title,
          Work::kAlreadyThere,
          {"this edition is retired, and stays so, whatever its sidecar says now: unretire or "
           "purge it, or "
           "give its --name with --replace, and ingest again"}};
}

Outcome leave_as_it_is(const Title& title, const Request& request, const Source& source,
                       const GuideEntry& guide, const Master& master, store::Catalog& catalog) {
  // The next package may have come before its movie.
  if (guide.has_news_for(title) || !was_called(title, canonical(request.name))) {
    require_its_packages_checksum(request, source);
  }
  const bool takes_the_path =
      guide.has_a_new_sidecar_for(title) || master.is_new_home_of(title, catalog);
  const auto restored = title.version == 0 ? catalog.last_restore() : std::nullopt;
  std::vector<std::string> notes;
  const auto deliver = [&](Title& stored) {
    if (stored.retired != title.retired) {
      throw Error("'{}' was retired or replaced meanwhile", title.name);
    }
    const LicenceWindow before = stored.window;
    if (takes_the_path) stored.provenance.path = master.checksum_of_path();
    if (!request.name_is_chosen) store::add_other_name(stored, request.name);
    notes = guide.deliver_again(stored, restored);
    // The sidecar may have been read hours ago, and another ingest may have applied a newer one.
    if (stored.window != before) require_same_window(request.file, request.metadata);
  };
  Title amended = catalog.amend(title.id, deliver, guide.poster());
  if (amended.retired) {
    notes.emplace_back(
        "it is retired, and stays so: `kvod titles unretire` it, or purge it and ingest again");
  }
  return {std::move(amended), Work::kAlreadyThere, std::move(notes)};
}

}  // namespace

std::optional<Outcome> ingest(const Request& request, const std::function<void(double)>& progress) {
  const Source source = probe(request.file);
  const std::string name = canonical(request.name);
  store::Catalog::check_name(name);
  const GuideEntry guide(request.metadata, request.labels);
  const ScratchFile asset;
  Limits limits = request.limits;
  if (!request.destination) {
    return outcome_of(make(request, limits, source, TitleId{1}, asset, progress));
  }

  const Destination& cluster = *request.destination;
  const store::Claim claim(cluster.store, name);
  if (!claim.is_ours()) return std::nullopt;
  store::Catalog catalog(cluster.store);
  catalog.require_whole();
  Master master(source.path);
  const auto [old, same] = find_forerunner(request, master, guide, catalog);
  if (old && was_replaced(*old, request, master, catalog)) {
    if (same) return leave_replaced(*old, guide);
    throw Error(
        "\"{}\" came from this path, and has been replaced from another or retired: give the "
        "--name "
        "of the title to replace",
        old->name);
  }
  // One master may lie in several deliveries, each with its own sidecar.
  if (same && !request.name_is_chosen && old->provenance.path != master.checksum_of_path() &&
      guide.is_older_than_the_sidecar_of(*old) &&
      Receipt::of(*old, catalog).path == master.path()) {
    throw Error(
        "\"{}\" has had a later sidecar from another path: take this delivery away, or apply its "
        "sidecar with `kvod titles describe`",
        old->name);
  }
  if (old && (old->retired || (same && !(request.replace && is_outdated(*old, request, catalog)) &&
                               is_whole(*old, catalog, cluster)))) {
    return leave_as_it_is(*old, request, source, guide, master, catalog);
  }
  if (!request.disks_gone) require_disks(master.id(), old, catalog, cluster);

  if (old) limits.forerunner = {old->timeline, same};
  Made made = make(request, limits, source, master.id(), asset, progress);
  made.title.provenance.path = master.checksum_of_path();
  const Receipt receipt{master.stamp(), request.mark_of_keys, limits.stream_kbps, master.path()};
  std::vector<std::string> notes;
  const auto describe = [&](Title& next) {
    require_same_window(request.file, request.metadata);  // the copies may have taken long
    if (!old) return guide.deliver(next);
    notes = guide.deliver_again(next);
  };
  made.title =
      publish(made.title, asset.path(), {made.subtitles, receipt.encode()}, describe,
              guide.poster(), old ? std::optional(old->id) : std::nullopt, catalog, cluster);
  std::ranges::move(notes, std::back_inserter(made.changes));
  return outcome_of(made);
}

void export_title(const Destination& cluster, std::string_view name,
                  const std::function<std::ostream&()>& open) {
  store::Catalog catalog(cluster.store);
  const std::optional<Title> title = catalog.find(name);
  if (!title) throw Error("no title is called \"{}\"", name);
  const Directory directory = catalog.read_servers();
  const ScratchFile asset;
  replication::Peers peers(directory, cluster.keys);
  replication::Throttle unlimited;
  const std::vector<replication::Peer*> sources = peers[directory.rank_servers(title->id)];
  replication::refill(replication::find_index(title->id, asset.path(), sources), asset.path(),
                      sources, unlimited);
  export_asset(asset.path(), *title, open());
}

}  // namespace kvod::ingest
