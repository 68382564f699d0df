#include "film/ingest/remake.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace kvod::ingest {
namespace {

using store::Edition;
using store::MasterOptions;

MasterOptions overlaid(MasterOptions options, const MasterOptions& given) {
  if (given.scan) options.scan = given.scan;
  if (given.gaps) options.gaps = given.gaps;
  if (!given.sound.empty()) options.sound = given.sound;
  if (given.decides_codec()) {
    options.codec = given.codec;
    options.any_codec = given.any_codec;
  }
  if (given.longest_group) options.longest_group = given.longest_group;
  return options;
}

// Most options describe one master. Only the choice of H.264 is about the film's viewers.
MasterOptions options_for_another(store::MasterHash master, const store::Film& film,
                                  const MasterOptions& present) {
  MasterOptions options;
  store::Version newest = 0;
  for (const auto& [id, edition] : film.editions) {
    if (!edition.is_from(master) || !edition.provenance || edition.replaced_at < newest) continue;
    options = edition.provenance->options;
    newest = edition.replaced_at;
  }
  // Leave to lose players was given for the audience that the film had then.
  if (options.codec != VideoCodec::kH264) options.codec.reset();
  options.any_codec = false;
  return present.codec == VideoCodec::kH264 ? overlaid(options, {.codec = present.codec}) : options;
}

// A command's --places is meant for its new masters, so it mends a current one only with an --id.
void mend_places(const EditionOrder& order, const store::Film& film, EditionPlan& plan) {
  const std::optional<Seconds> asked = order.provenance.options.places;
  std::optional<Seconds>& places = plan.provenance.options.places;
  if (!asked || asked == places || film.masters.size() < 2) return;
  if (!places) {
    plan.notes.emplace_back(
        "its places stay as they are, since it is not known how far they were moved");
  } else if (order.has_id_option && order.replace) {
    places = asked;
  } else {
    plan.notes.push_back(
        fmt::format(R"(its places stay moved by {:g} s without --id "{}" --replace)", *places,
                    film.identity.value.id));
  }
}

enum class Under : std::uint8_t { kAnyKeys, kTheseKeys };

// Whether the operator has rolled back an edition such as the plan would make. Once that edition is
// purged, `titles unretire` cannot take the rollback back, so --id does.
bool was_rejected(const EditionPlan& plan, const EditionOrder& order, const store::Film& film,
                  Under under) {
  const auto checksum_with = [&](Seconds shift) {
    MasterOptions options = plan.provenance.options;
    options.places = shift;
    return store::checksum_of_order(order.master, plan.ladder, options);
  };
  const Seconds shift = plan.provenance.options.places.value_or(0);
  const store::EditionTrace latest = film.latest().trace();
  // Such a remake is the one that was rejected even if the shift has been mended since.
  const bool inherits_its_shift = shift == latest.shift && checksum_with(shift) != latest.order;
  const auto is_alike = [&](const store::EditionTrace& trace) {
    return (trace.order == checksum_with(shift) ||
            (inherits_its_shift && trace.order == checksum_with(trace.shift))) &&
           (under == Under::kAnyKeys || trace.keys == plan.provenance.keys);
  };
  bool is_kept = false;
  for (const auto& [id, edition] : film.editions) {
    if (id == film.current.value || !edition.rolled_back || !edition.is_from(order.master)) {
      continue;
    }
    // An edition of 4.0.0 may have been made with any options.
    if (!edition.provenance && edition.ladder() == plan.ladder && under == Under::kAnyKeys) {
      return true;
    }
    is_kept |= is_alike(edition.trace());
  }
  return std::ranges::any_of(film.rollbacks.value, is_alike) && (is_kept || !order.has_id_option);
}

bool has_rolled_back_remake(const store::Film& film, store::MasterHash master) {
  return std::ranges::any_of(film.editions, [&](const auto& each) {
    return each.first != film.current.value && each.second.rolled_back &&
           each.second.is_from(master);
  });
}

// A track that is now encoded otherwise may rightly have been mixed down.
bool has_same_tracks(const Edition& old, const Edition& remade) {
  const auto is_alike = [](const AudioTraits& before, const AudioTraits& after) {
    return before.channels == 0 || before.codec != after.codec || before.channels == after.channels;
  };
  return old.audio_tracks == remade.audio_tracks &&
         (old.audio_traits.empty() ||
          std::ranges::equal(old.audio_traits, remade.audio_traits, is_alike));
}

std::string list_tracks(const Edition& edition) {
  std::vector<std::string> tracks = edition.audio_tracks;
  for (std::size_t each = 0; each < std::min(tracks.size(), edition.audio_traits.size()); ++each) {
    tracks[each] += fmt::format(" in {} channel(s)", edition.audio_traits[each].channels);
  }
  return fmt::to_string(fmt::join(tracks, ", "));
}

bool plays_everywhere(const store::Asset& asset, const Limits& limits) {
  return VideoSupport{}.lacks_for(asset.video).empty() &&
         asset.rate_kbps <= std::ceil(limits.stream_kbps);
}

}  // namespace

EditionPlan plan_edition(const EditionOrder& order, const store::Film& film,
                         const store::Provenance& of_latest) {
  const store::Provenance& now = order.provenance;
  if (film.editions.empty()) {
    EditionPlan first{.ladder = order.ladder.value_or(store::Ladder()), .provenance = now};
    first.provenance.options.places.reset();
    return first;
  }
  const Edition& latest = film.latest();
  EditionPlan plan{.ladder = order.ladder.value_or(latest.ladder()), .provenance = now};
  MasterOptions& options = plan.provenance.options;
  if (!latest.is_from(order.master)) {
    options = overlaid(options_for_another(order.master, film, of_latest.options), now.options);
    options.places = now.options.places;
    return plan;
  }

  const auto note_rollback = [&](std::string_view what) {
    plan.notes.push_back(fmt::format(
        "it keeps the {} that it has, since the edition with others was rolled back: `kvod titles "
        R"(unretire` that or, once it is purged, give --id "{}" --replace)",
        what, film.identity.value.id));
  };
  options = overlaid(of_latest.options, now.options);
  mend_places(order, film, plan);
  if (store::checksum_of_order(order.master, plan.ladder, options) != latest.trace().order) {
    const std::string_view what = plan.ladder != latest.ladder() ? "renditions" : "options";
    if (!was_rejected(plan, order, film, Under::kAnyKeys)) {
      plan.is_due = order.replace;
      if (plan.is_due) return plan;
      plan.notes.push_back(fmt::format(
          "it keeps the {} that it has: --replace makes those that were asked for", what));
      return plan;
    }
    note_rollback(what);
    plan.ladder = latest.ladder();
    options = of_latest.options;
  }
  if (!order.replace) return plan;

  // Whoever held a cluster key that has since been changed could read the asset's own.
  if (of_latest.keys != now.keys) {
    plan.is_due = !was_rejected(plan, order, film, Under::kTheseKeys);
    if (!plan.is_due) note_rollback("keys");
  } else if (latest.ingest_revision < kIngestRevision || of_latest.most_kbps > now.most_kbps) {
    plan.is_due = plan.notes.empty() && !has_rolled_back_remake(film, order.master) &&
                  !was_rejected(plan, order, film, Under::kAnyKeys);
  }
  return plan;
}

MasterOptions options_of(const Choices& choices, std::optional<Seconds> longest_group) {
  const auto& [scan, sound, gaps, codec, any_codec] = choices;  // so that none is left out
  MasterOptions options{.codec = codec, .longest_group = longest_group, .any_codec = any_codec};
  if (scan) options.scan = raw(*scan);
  if (gaps != Gaps::kRefuse) options.gaps = raw(gaps);
  for (const auto& [channels, language] : sound) {
    options.sound.push_back(
        fmt::format("{}{}{}", fmt::join(channels, ","), language.empty() ? "" : ":", language));
  }
  return options;
}

Limits limits_for(Limits limits, const MasterOptions& options, const Edition* old,
                  store::MasterHash master) {
  Choices choices{.codec = options.codec, .any_codec = options.any_codec};
  if (options.scan) choices.scan = static_cast<Scan>(*options.scan);
  if (options.gaps) choices.gaps = static_cast<Gaps>(*options.gaps);
  std::ranges::transform(options.sound, std::back_inserter(choices.sound), Choices::Sound::parse);
  if (old != nullptr) {
    limits.forerunner = {old->timeline.cadence(), old->is_from(master)};
    // A new edition closes the film to no player, unless --codec asks for that.
    if (!options.decides_codec() && plays_everywhere(old->asset, limits)) {
      choices.codec = VideoCodec::kH264;
    }
  }
  limits.choices = std::move(choices);
  limits.longest_block = options.longest_group.value_or(kLongestUsualBlock);
  return limits;
}

void require_same_players(const Edition& old, const Edition& next) {
  if (next.provenance && next.provenance->options.decides_codec()) return;
  for (const store::Asset& before : old.assets()) {
    const VideoSupport player = VideoSupport::least_for(before.video);
    const auto can_show = [&](const store::Asset& asset) {
      return player.lacks_for(asset.video).empty();
    };
    if (std::ranges::any_of(next.assets(), can_show)) continue;
    throw Error(
        "players that cannot show {} would lose this film: --codec h264 makes it for all, and "
        "--codec any accepts that",
        player.lacks_for(next.asset.video));
  }
}

void require_same_sound(const Edition& old, const Edition& remade) {
  constexpr std::uint32_t kFirstRevisionWithOptions = 2;
  if (old.provenance || old.ingest_revision < kFirstRevisionWithOptions) return;
  if (!old.is_from(remade.master) || has_same_tracks(old, remade)) return;
  if (remade.provenance && !remade.provenance->options.sound.empty()) return;
  throw Error("its sound tracks were [{}], and would now be [{}]: give --sound for each track",
              list_tracks(old), list_tracks(remade));
}

}  // namespace kvod::ingest
