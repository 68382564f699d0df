#include "operate/daemon/film_library.h"

#include "base/core/limits.h"
#include "base/core/lookouts.h"
#include "film/replication/keeper.h"

namespace kvod::daemon {
namespace {

constexpr Duration kBetweenReviews = std::chrono::milliseconds(250);
constexpr Duration kBetweenCountsOfAwaited = std::chrono::seconds(2);  // each ranks every server

store::ServerEntry entry_of(const cluster::Node& node, Inventory inventory) {
  return {node.address, node.site, std::move(inventory)};
}

store::DiskRecord record_of(media::AssetFolder::Census census) {
  return {census.label, std::move(census.films)};
}

}  // namespace

FilmLibrary::FilmLibrary(Shell& shell, media::AssetFolder& assets,
                         recording::Recordings& recordings, const server::Server& server)
    : shell_(shell),
      assets_(assets),
      recordings_(recordings),
      server_(server),
      replicator_({.self = ServerId{shell.node.name.id},
                   .address = shell.node.address,
                   .keys = shell.keys,
                   .recordings = std::bind_front(&recording::Recordings::answer, &recordings)},
                  assets, shell.generated()),
      learner_(ServerId{shell.node.name.id}, shell.keys, recordings, shell.generated()),
      enrolment_(shell.store, ServerId{shell.node.name.id},
                 entry_of(shell.node, take_stock(io::Loop::now())),
                 to_duration(shell.cluster.gone_after_s)),
      disks_(shell.store, ServerId{shell.node.name.id}, record_of(assets.census())),
      attachments_(shell.store, assets),
      reviewing_(shell.loop(), [this](Time now) { review(now); }) {
  review(io::Loop::now());
}

// `kvod titles` goes by the directory too, so the two agree on what is lost.
void FilmLibrary::directory_changed(const std::vector<TitleId>& titles) {
  replicator_.follow(shell_.directory(), titles);
  learner_.follow(shell_.directory(), titles);
  attachments_.follow(shell_.directory(), titles);
  if (!is_lookout(shell_.directory(), ServerId{shell_.node.name.id})) {
    silences_.reset();
  } else if (!silences_) {
    silences_.emplace(shell_.store);
  }
  for (const TitleId title : placement_.affected(shell_.directory(), titles)) {
    if (shell_.generated().find(title) == nullptr && !recordings_.serves(title) &&
        replication::is_lost_to(ServerId{shell_.node.name.id}, shell_.directory(), title)) {
      lost_.insert(title);
    } else {
      lost_.erase(title);
    }
  }
}

Json FilmLibrary::status() const {
  const media::AssetFolder::Condition disk = assets_.condition();
  const replication::Counters copies = replicator_.counters();
  return {{"held", disk.films},           {"withdrawn", disk.withdrawn},
          {"missing", copies.missing},    {"lost", lost_.size()},
          {"refilled", copies.refilled},  {"dropped", copies.dropped},
          {"free_bytes", disk.free_bytes}};
}

void FilmLibrary::review(Time now) {
  reviewing_.set(now + kBetweenReviews);
  auto [label, films] = assets_.census();
  disks_.observe(label, std::move(films));
  if (now >= review_awaited_at_) {
    review_awaited();
    review_awaited_at_ = now + (awaited_ > 0 ? kBetweenCountsOfAwaited : Duration{});
  }
  if (auto news = stocktaker_.review(now, shell_.directory(), take_stock(now))) {
    enrolment_.amend(entry_of(shell_.node, *std::move(news)));
  }
  const cluster::Budgets& budgets = shell_.cluster.budgets;
  const sharing::Load load = server_.status().load;
  replicator_.set_spare(to_streams(load.capacity - load.reserved) *
                        bytes_per_s(budgets.bitrate_kbps));
}

void FilmLibrary::review_awaited() {
  const Directory& directory = shell_.directory();
  const ServerId self{shell_.node.name.id};
  const auto is_in_good_hands = [&](TitleId film) {
    std::vector<ServerId> copies = directory.copies_of(film);
    std::erase(copies, self);
    return !copies.empty() && !replication::belongs_on(self, directory, film);
  };
  awaited_ = 0;
  for (const TitleId film : disks_.awaited()) {
    const Title* title = directory.find(film);
    // One that is not listed may be so again, once the catalog has been read or restored.
    if (title == nullptr ? directory.purged.contains(film) : is_in_good_hands(film)) {
      disks_.give_up(film);
    } else if (title != nullptr && !title->retired) {
      ++awaited_;
    }
  }
}

Inventory FilmLibrary::take_stock(Time now) const {
  const double load_of_a_stream = Inventory::kWholeServer / to_streams(server_.status().budget);
  Inventory stock{.takes_films = assets_.condition().trouble.empty(), .leaving = leaving_};
  std::vector<TitleId> films = assets_.whole_films();
  std::ranges::copy(recordings_.served(), std::back_inserter(films));
  for (const TitleId film : films) {
    stock.films.insert(film);
    if (const std::size_t streams = server_.streams_of(film, now).size(); streams > 0) {
      const Title* title = shell_.directory().find(film);
      const double each = to_streams(title != nullptr ? title->rate : kOneStream);
      stock.load[film] = std::ceil(static_cast<double>(streams) * each * load_of_a_stream);
    }
  }
  stock.takes_films &= stock.films.size() < kMostAssetsOnAServer;
  return stock;
}

// A title with no measured rate is leased one stream, whatever it needs.
std::optional<std::string> FilmLibrary::why_bitrate_is_too_low() const {
  double measured_kbps = 0;
  double unmeasured_kbps = 0;
  for (const TitleId film : assets_.whole_films()) {
    const Title* title = shell_.directory().find(film);
    if (title == nullptr) continue;
    measured_kbps = std::max<double>(measured_kbps, title->rate_kbps);
    if (title->rate_kbps == 0) unmeasured_kbps = std::max(unmeasured_kbps, assets_.peak_kbps(film));
  }
  const auto complaint = [](const char* key, double allowed,
                            double needed) -> std::optional<std::string> {
    if (std::floor(needed) <= std::ceil(allowed)) return std::nullopt;
    return fmt::format(
        "{} is {}, but its films need {:.0f}: raise it, or viewers will stall or be refused", key,
        allowed, std::ceil(needed));
  };
  const cluster::Budgets& budgets = shell_.cluster.budgets;
  if (auto why = complaint("bitrate_kbps", budgets.bitrate_kbps, unmeasured_kbps)) return why;
  return complaint(budgets.max_bitrate_kbps ? "max_bitrate_kbps" : "bitrate_kbps",
                   budgets.max_bitrate_kbps.value_or(budgets.bitrate_kbps), measured_kbps);
}

Troubles FilmLibrary::troubles() const {
  const media::AssetFolder::Condition disk = assets_.condition();
  Troubles troubles;
  if (!disk.trouble.empty()) {
    troubles.push_back({"disk", disk.trouble});
  } else if (awaited_ > 0) {
    troubles.push_back(
        {"disk", fmt::format("{} is not on the disk that held {} of its films: mount that one. If "
                             "it is gone, they are refilled from any other copies",
                             shell_.node.folder.string(), awaited_)});
  }
  if (disk.films >= kMostAssetsOnAServer) {
    troubles.push_back(
        {"disk", fmt::format("it has {} assets, and takes no more: add servers, or purge titles",
                             disk.films)});
  }
  if (leaving_) {
    troubles.push_back({"leaving", "it is being removed, and other servers take over its films",
                        Trouble::Grade::kNotice});
  }
  if (!lost_.empty()) {
    const auto name_of = [this](TitleId id) -> std::string_view {
      return shell_.directory().find(id)->name;
    };
    const std::string_view first_by_name = name_of(std::ranges::min(lost_, {}, name_of));
    troubles.push_back(
        {"film_lost", fmt::format("no server has a whole copy of \"{}\": bring back its servers "
                                  "and disks, or else ingest it again ({} lost; see `kvod titles`)",
                                  first_by_name, lost_.size())});
  }
  if (const std::optional<std::string> why = why_bitrate_is_too_low()) {
    troubles.push_back({"bitrate_too_low", *why});
  }
  return troubles;
}

}  // namespace kvod::daemon
