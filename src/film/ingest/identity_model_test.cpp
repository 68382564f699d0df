// Plays a provider and an operator at random. The model knows only what each acknowledged command
// was meant to do, and after every step the catalog must show just that.
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "film/ingest/test_catalog.h"

namespace kvod::ingest {
namespace {

class Headend {
 public:
  explicit Headend(std::uint64_t seed) : dice_(seed) {}

  void step() {
    if (works_.size() < 2 || one_in(25)) return deliver_new_film();
    static constexpr std::array kSteps{&Headend::repeat,
                                       &Headend::repeat,
                                       &Headend::repeat,
                                       &Headend::deliver_terms,
                                       &Headend::deliver_master,
                                       &Headend::rename,
                                       &Headend::describe,
                                       &Headend::set_labels,
                                       &Headend::retire_or_unretire,
                                       &Headend::roll_back,
                                       &Headend::purge,
                                       &Headend::lose_the_store,
                                       &Headend::mend_summary,
                                       &Headend::protect_or_unprotect,
                                       &Headend::ingest_with_protection,
                                       &Headend::remake,
                                       &Headend::change_cluster_keys,
                                       &Headend::deliver_early_sidecar};
    (this->*pick(kSteps))(pick(works_));
    copies_.push_back(catalog_.state);
  }

  void check() const {
    ASSERT_EQ(catalog_.state.films.size(), works_.size());
    for (const Work& work : works_) {
      const store::Film& film = catalog_.state.films.at(work.key);
      ASSERT_TRUE(film.latest().is_from(work.master));
      ASSERT_EQ(film.is_on_view(), !work.retired);
      ASSERT_EQ(film.protection.value, work.protection);
      ASSERT_EQ(film.current.value, work.edition);
      for (const std::string& id : work.ids) ASSERT_TRUE(film.has_id(id)) << id;
      for (const auto& [id, edition] : film.editions) {
        const Title title = film.title(edition);
        ASSERT_EQ(title.film_id, work.ids.back());
        ASSERT_EQ(title.name, work.name);
        ASSERT_EQ(title.window, work.window);
        ASSERT_EQ(title.about.summary, work.summary);
        ASSERT_EQ(std::set(title.labels.begin(), title.labels.end()), work.labels());
      }
    }
  }

 private:
  using Protect = ProtectionOrder::Kind;

  struct Command {
    TestCatalog::File file;
    std::vector<std::string> labels;
    Protect protect = Protect::kIfItsPackageAsks;
  };
  struct Work {
    std::set<std::string> labels() const {
      std::set all{delivered_label, own_label};
      all.erase("");
      return all;
    }

    FilmKey key{};
    std::vector<Command> deliveries;
    std::vector<std::string> ids;
    std::string name;
    std::string summary;
    store::MasterHash master = 0;
    LicenceWindow window;
    std::string delivered_label;
    std::string own_label;
    bool retired = false;
    TitleId edition{};
    std::optional<Protection> protection;
    bool was_asked_to_protect = false;  // by a package
    bool had_protect_option = false;
  };

  bool one_in(int count) { return dice_() % count == 0; }
  template <typename List>
  auto pick(List& list) -> decltype(list[0]) {
    return list[dice_() % list.size()];
  }
  std::string fresh() { return "word " + std::to_string(++serial_); }

  // A provider may go from no sidecar to TOML, and from either to packages, but never back.
  void give_terms(Work& work, TestCatalog::File& file) {
    Metadata sidecar = closing_in(2000 + ++serial_, file.sidecar.value_or(Metadata{}));
    sidecar.labels = {work.delivered_label = fresh()};
    sidecar.about.summary = work.summary = fresh();
    if (sidecar.id.empty() && one_in(3)) sidecar.id = fresh();
    if (!file.sidecar && one_in(2)) sidecar.name = file.stem;
    work.window = sidecar.window.in("UTC");
    file.sidecar = catalog_.written_now(sidecar);
  }

  void ingest(Work& work, const Command& command, TestCatalog::Options options) {
    options.labels = command.labels;
    options.protect = command.protect;
    const store::Film film = catalog_.ingest(command.file, options).film;
    work.key = film.key;
    // Only what 3.0.0 made is made anew by --replace alone.
    const auto before = film.editions.find(work.edition);
    if (options.replace && before != film.editions.end() && !before->second.provenance) {
      work.edition = film.current.value;
    }
    EXPECT_TRUE(catalog_.ingest(command.file, options).film == film) << "a repeat changed it";
    const std::string id = command.file.sidecar.value_or(Metadata{}).id;
    if (!id.empty()) work.ids.push_back(id);
  }

  void deliver(Work& work, Command command, bool replace, const std::string& name = {}) {
    if (std::optional<Metadata>& sidecar = command.file.sidecar; sidecar && !sidecar->id.empty()) {
      sidecar->package = ++serial_;
      sidecar->movie_md5 = one_in(2) ? std::to_string(command.file.master) : "";
      sidecar->revision = {1, static_cast<std::uint32_t>(serial_)};
    }
    if (one_in(4)) command.labels = {work.own_label = fresh()};
    const bool is_new_master =
        work.deliveries.empty() || work.deliveries.back().file.master != command.file.master;
    std::optional<Metadata>& sidecar = command.file.sidecar;
    const bool asks = sidecar && sidecar->package != 0 && !work.deliveries.empty() && one_in(4);
    if (asks) sidecar->protection = "Encryption";
    command.protect = asks && one_in(2) ? Protect::kClear : Protect::kIfItsPackageAsks;
    if (!is_new_master) confirm_a_first_id(work, command);
    ingest(work, command, {.replace = replace, .name = name});
    if (is_new_master) work.edition = film_of(work).current.value;
    if (asks && !std::exchange(work.was_asked_to_protect, true) &&
        command.protect != Protect::kClear) {
      expect_protection(work);
    }
    work.deliveries.push_back(command);
  }

  // With no title or checksum, a sidecar that brings a film its first id may be the next film's.
  void confirm_a_first_id(const Work& work, const Command& command) {
    const Metadata sidecar = command.file.sidecar.value_or(Metadata{});
    if (sidecar.id.empty() || !sidecar.name.empty() || !sidecar.movie_md5.empty() ||
        sidecar.id == work.ids.back()) {
      return;
    }
    TestCatalog::Options options{.labels = command.labels, .protect = command.protect};
    if (catalog_.ingest(command.file, options).film.has_id(sidecar.id)) return;
    options.id = work.ids.back();
    catalog_.ingest(command.file, options);
  }

  const store::Film& film_of(const Work& work) const { return catalog_.state.films.at(work.key); }

  // A film that is protected already must keep its keys.
  void expect_protection(Work& work) {
    if (!work.protection) work.protection = film_of(work).protection.value;
    EXPECT_TRUE(work.protection);
  }

  void protect_or_unprotect(Work& work) {
    work.protection = one_in(2) ? std::optional(catalog_.new_keys()) : std::nullopt;
    catalog_.amend(work.key, [&](store::Film& film) { set_protection(film, work.protection); });
  }

  void ingest_with_protection(Work& work) {
    Command command = work.deliveries.back();
    command.protect = Protect::kWithAnyKeys;
    ingest(work, command, {});
    if (!std::exchange(work.had_protect_option, true)) expect_protection(work);
    work.deliveries.push_back(command);
  }

  const Command& delivery_on_view(const Work& work) const {
    const auto has_it = [&](const Command& each) { return each.file.master == work.master; };
    return *std::ranges::find_if(work.deliveries, has_it);
  }

  // The operator may reject the result, and purge it, and still the command is repeated.
  void remake(Work& work) {
    if (work.retired) return;
    const TitleId before = work.edition;
    const TestCatalog::Options options{.replace = true, .choices = {.sound = {fresh()}}};
    ingest(work, delivery_on_view(work), options);
    const store::Edition made = film_of(work).latest();
    EXPECT_EQ(made.provenance.value().options.sound, options.choices.sound);
    if (one_in(2)) {
      work.edition = made.asset.id;
      return;
    }
    catalog_.roll_back(work.key, work.edition = before);
    if (one_in(2)) purge_edition(work, made.asset.id);
    ingest(work, delivery_on_view(work), options);
  }

  // Every film is made anew as it is. Then the old editions go, as the leaked key opens them.
  void change_cluster_keys(Work&) {
    if (!one_in(8)) return;
    ++catalog_.cluster_keys;
    for (Work& work : works_) {
      work.retired = false;
      catalog_.amend(work.key, [](store::Film& film) { film.unretire(film.current.value); });
      const store::Film before = film_of(work);
      ingest(work, delivery_on_view(work), {.replace = true});
      const store::Edition made = film_of(work).latest();
      EXPECT_EQ(made.trace().keys, catalog_.cluster_keys);
      EXPECT_EQ(made.trace().order, before.latest().trace().order);
      work.edition = made.asset.id;
      for (const auto& [id, edition] : before.editions) purge_edition(work, id);
    }
  }

  void deliver_new_film() {
    Work& work = works_.emplace_back();
    TestCatalog::File file{work.name = fresh(), work.master = dice_()};
    if (one_in(2)) give_terms(work, file);
    if (one_in(3)) return deliver_before_the_upgrade(work, file);
    if (!file.sidecar || file.sidecar->id.empty()) work.ids = {work.name};
    deliver(work, {file}, one_in(2));
  }

  // 3.0.0 noted no title of a sidecar that came with a --name, so that one is ingested again first,
  // as the upgrade's steps say.
  void deliver_before_the_upgrade(Work& work, const TestCatalog::File& file) {
    const bool is_named_by_hand = file.sidecar && !file.sidecar->id.empty() && one_in(2);
    deliver(work, {file}, false, is_named_by_hand ? work.name = fresh() : "");
    const bool is_described_before = one_in(2);
    const bool is_described_after = one_in(4);
    if (is_described_before) describe(work);
    if (one_in(2)) set_labels(work);
    catalog_.migrate(work.key);
    work.ids = {work.name};
    if (is_described_after) describe(work);
    if (one_in(4)) set_labels(work);
    if (one_in(2)) deliver_early_sidecar(work);
    if (is_named_by_hand || one_in(2)) return repeat(work);
    try {
      mend_summary(work);
    } catch (const Error& refusal) {
      EXPECT_TRUE(is_described_before || is_described_after) << refusal.what();
      repeat(work);
      mend_summary(work);
    }
  }

  void mend_summary(Work& work) {
    Command command = work.deliveries.back();
    if (!command.file.sidecar) return;
    command.file.sidecar = catalog_.written_now(*command.file.sidecar);
    command.file.sidecar->about.summary = fresh();
    ingest(work, command, {.replace = one_in(2)});
    work.summary = command.file.sidecar->about.summary;
    work.deliveries.push_back(command);
  }

  // The next film's sidecar lies beside this one's master. Rightly it takes over a film that has
  // had no sidecar, or has no name but its file's.
  void deliver_early_sidecar(Work& work) {
    const auto& [stem, master, last] = work.deliveries.back().file;
    if (!last || (last->name.empty() && last->id.empty() && work.name == stem)) return;
    TestCatalog::File file = pick(work.deliveries).file;
    file.sidecar = catalog_.written_now(closing_in(1999, {.name = fresh(), .labels = {fresh()}}));
    if (one_in(2)) file.sidecar->id = fresh();
    if (one_in(2)) file.sidecar->package = ++serial_;
    EXPECT_THROW(catalog_.ingest(file, {.replace = one_in(2)}), Error);
  }

  void deliver_terms(Work& work) {
    Command command = work.deliveries.back();
    give_terms(work, command.file);
    deliver(work, command, one_in(2));
  }

  void deliver_master(Work& work) {
    if (work.retired) return;
    Command command = work.deliveries.back();
    command.file.master = work.master = dice_();
    deliver(work, command, true);
  }

  // A library's path reaches no decision, so a move shows only if it renames the files.
  void repeat(Work& work) {
    Command command = pick(work.deliveries);
    if (one_in(3)) command.file.stem = fresh();
    ingest(work, command, {.replace = one_in(2)});
  }

  void rename(Work& work) {
    catalog_.amend(work.key, [&](store::Film& film) { film.name.set(work.name = fresh()); });
  }

  void describe(Work& work) {
    const std::string label = fresh();
    const Metadata sidecar = closing_in((one_in(2) ? 1980 : 2000) + ++serial_, {.labels = {label}});
    catalog_.describe(work.key, sidecar);
    work.window = sidecar.window.in("UTC");
    work.delivered_label = sidecar.labels[0];
    work.own_label = work.summary = "";
  }

  void set_labels(Work& work) {
    work.delivered_label = "";
    catalog_.amend(work.key, [&](store::Film& film) { relabel(film, {work.own_label = fresh()}); });
  }

  void retire_or_unretire(Work& work) {
    work.retired = !work.retired && one_in(2);
    catalog_.amend(work.key, [&](store::Film& film) {
      work.retired ? film.retired.set(true) : film.unretire(film.current.value);
    });
  }

  store::Edition any_edition(const Work& work) {
    const auto& editions = catalog_.state.films.at(work.key).editions;
    return std::next(editions.begin(), dice_() % editions.size())->second;
  }

  void roll_back(Work& work) {
    const store::Edition edition = any_edition(work);
    catalog_.amend(work.key, [](store::Film& film) { film.retired.set(true); });
    catalog_.amend(work.key, [&](store::Film& film) { film.unretire(edition.asset.id); });
    for (const Command& each : work.deliveries) {
      if (edition.is_from(each.file.master)) work.master = each.file.master;
    }
    work.edition = edition.asset.id;
    work.retired = false;
  }

  void purge(Work& work) { purge_edition(work, any_edition(work).asset.id); }

  void purge_edition(const Work& work, TitleId id) {
    if (id == catalog_.state.films.at(work.key).current.value) return;
    catalog_.amend(work.key, [&](store::Film& film) { film.purge(id); });
    catalog_.state.purged.insert(id);
  }

  // Any backup is restored. The operator goes on from that, and then the nodes come back in any
  // order, of which only one has heard of everything.
  void lose_the_store(Work& work) {
    if (copies_.empty()) return;
    std::vector nodes{catalog_.state, pick(copies_), pick(copies_)};
    std::ranges::shuffle(nodes, dice_);
    catalog_.state = pick(copies_);
    for (const store::CatalogState& node : nodes) {
      static constexpr std::array kChanges{&Headend::rename, &Headend::describe,
                                           &Headend::set_labels};
      if (catalog_.state.films.contains(work.key) && one_in(2)) (this->*pick(kChanges))(work);
      store::merge(catalog_.state, node);
    }
    for (const store::CatalogState& node : nodes) EXPECT_EQ(node.lead_over(catalog_.state), 0);
  }

  std::mt19937_64 dice_;
  int serial_ = 0;
  TestCatalog catalog_;
  std::vector<Work> works_;
  std::vector<store::CatalogState> copies_;
};

TEST(IdentityModel, NoAcknowledgedChangeIsEverUndone) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    Headend headend(seed);
    for (int step = 0; step < 120; ++step) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", step " << step);
      headend.step();
      headend.check();
      ASSERT_FALSE(HasFailure());
    }
  }
}

}  // namespace
}  // namespace kvod::ingest
