#include "client/gateway/hls/manifest.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <pugixml.hpp>
#include <sstream>

#include "client/gateway/hls/cmaf.h"
#include "client/gateway/hls/track_traits.h"
#include "film/media/mp4/uuid.h"
#include "film/media/ts/muxer.h"

namespace kvod::gateway::hls {
namespace {

using Node = pugi::xml_node;
using Attributes = std::initializer_list<std::pair<const char*, std::string>>;
using media::mp4::uuid_text;
using std::to_string;

// An attribute with no value is left out.
void set(Node node, Attributes attributes) {
  for (const auto& [name, value] : attributes) {
    if (!value.empty()) node.append_attribute(name) = value.c_str();
  }
}

Node add(Node parent, const char* name, Attributes attributes = {}) {
  const Node node = parent.append_child(name);
  set(node, attributes);
  return node;
}

Node describe(Node parent, const char* name, const std::string& scheme, const std::string& value) {
  return add(parent, name, {{"schemeIdUri", scheme}, {"value", value}});
}

void add_role(Node set, const char* role) {
  describe(set, "Role", "urn:mpeg:dash:role:2011", role);
}

// Rounded down, or a player would look for one segment more.
std::string duration_text(Seconds length) {
  return fmt::format("PT{:.3f}S", std::floor(1000 * length + 1e-6) / 1000);
}

std::string date_text(Date date) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromChrono(date), absl::UTCTimeZone());
}

const char* role_of(AudioRole role) {
  constexpr std::array kRoles{"main", "description", "commentary", "enhanced-audio-intelligibility",
                              "karaoke"};
  return kRoles.at(static_cast<std::size_t>(role));
}

class Manifest {
 public:
  Manifest(const Title& title, const ManifestTerms& terms)
      : title_(title), variants_(variants_of(title)), terms_(terms), form_(Form::mp4_of(title)) {
    const Node root = add_root();
    period_ = add(root, "Period", {{"id", "0"}, {"start", "PT0S"}});
    add_pictures(kMainRendition);
    const std::vector<media::ts::AudioStream> sounds = media::ts::audio_streams_of(title);
    for (std::size_t track = 0; track < title.audio_tracks.size(); ++track) {
      add_sound(track, sounds[track]);
      if (const std::size_t twin = title.aac_stream(track); twin != track) {
        add_sound(twin, sounds[twin]);
      }
    }
    for (Rendition track = 0; track < std::ssize(title.subtitles); ++track) add_subtitles(track);
    add_pictures(kKeyFrames);
    // DASH has no way to tell a player where to begin, so report.js reads this.
    describe(root, "SupplementalProperty", "urn:kvod:start", fmt::format("{:.3f}", terms.start));
    if (terms.growth) {
      describe(root, "UTCTiming", "urn:mpeg:dash:utc:direct:2014", date_text(terms.growth->now));
    }
  }

  std::string text() const {
    std::ostringstream out;
    document_.save(out, " ");
    return out.str();
  }

 private:
  Node add_root() {
    const Node root = add(document_.root(), "MPD",
                          {{"xmlns", "urn:mpeg:dash:schema:mpd:2011"},
                           {"xmlns:cenc", "urn:mpeg:cenc:2013"},
                           {"xmlns:dashif", "https://dashif.org/CPS"},
                           {"xmlns:mspr", "urn:microsoft:playready"},
                           {"profiles", "urn:mpeg:dash:profile:isoff-live:2011"},
                           {"type", terms_.growth ? "dynamic" : "static"},
                           {"minBufferTime", "PT2S"}});
    if (terms_.growth) {
      set(root, {{"availabilityStartTime", date_text(terms_.growth->available_from)},
                 {"publishTime", date_text(terms_.growth->now)},
                 {"minimumUpdatePeriod", "PT2S"},
                 {"suggestedPresentationDelay", "PT4S"}});
    } else {
      set(root, {{"mediaPresentationDuration", duration_text(title_.timeline.length())}});
    }
    add(root, "Location").text() =
        fmt::format("{}/manifest.mpd?again=1&start={:.3f}", terms_.folder, terms_.start).c_str();
    return root;
  }

  std::string url_of(Resource::Kind kind, Rendition rendition, SegmentIndex segment,
                     VariantIndex variant = 0) const {
    return terms_.folder + '/' + Resource{kind, rendition, segment, form_, variant}.file_name();
  }

  Node add_set(const std::string& content, const std::string& type, const std::string& language) {
    return add(period_, "AdaptationSet",
               {{"id", to_string(sets_++)},
                {"contentType", content},
                {"mimeType", content + '/' + type},
                {"lang", short_language(language)}});
  }

  void add_template(Node parent, Rendition rendition, VariantIndex variant) const {
    const Timeline& timeline = title_.timeline;
    const FrameIndex frames_each = timeline.frame_at(Segments(timeline).usual_length());
    const std::string first = url_of(Resource::Kind::kSegment, rendition, 0, variant);
    add(parent, "SegmentTemplate",
        {{"timescale", to_string(timeline.rate_num)},
         {"duration", to_string(frames_each * timeline.rate_den)},
         {"startNumber", "0"},
         {"initialization", url_of(Resource::Kind::kHeader, rendition, 0, variant)},
         {"media", absl::StrReplaceAll(first, {{"-0.m4s", "-$Number$.m4s"}})}});
  }

  // The set's template names the first variant's segments, and each other variant has its own.
  Node add_representation(Node set, Rendition rendition, const std::string& codec, double kbps,
                          VariantIndex variant = 0) const {
    if (variant == 0) add_template(set, rendition, variant);
    const std::string id = set.attribute("id").value();
    const Node one = add(set, "Representation",
                         {{"id", variant == 0 ? id : fmt::format("{}v{}", id, variant)},
                          {"codecs", codec},
                          {"bandwidth", fmt::format("{:.0f}", 1000 * kbps)},
                          {"startWithSAP", "1"}});
    if (variant > 0) add_template(one, rendition, variant);
    return one;
  }

  // A player switches only within a set, and so between pictures of one codec and range.
  void add_pictures(Rendition rendition) {
    std::map<std::pair<VideoCodec, DynamicRange>, Node> sets;
    for (const VariantIndex index : variants_on_offer(title_)) {
      const Title& variant = variants_[index];
      const auto [kind, is_new] = sets.try_emplace({variant.video.codec, variant.video.range});
      if (is_new) kind->second = add_picture_set(rendition, sets.size() - 1);
      add_variant(kind->second, rendition, index);
    }
  }

  // The sets of ordinary pictures come first, so a set of key frames belongs to that `number`.
  Node add_picture_set(Rendition rendition, std::size_t number) {
    const Node pictures = add_set("video", "mp4", "");
    if (variants_.size() > 1) set(pictures, {{"segmentAlignment", "true"}});
    if (title_.protection) add_protection(pictures, title_.protection->picture_key());
    if (rendition == kKeyFrames) {
      describe(pictures, "EssentialProperty", "http://dashif.org/guidelines/trickmode",
               to_string(number));
    } else {
      add_captions(pictures);
    }
    return pictures;
  }

  void add_variant(Node pictures, Rendition rendition, VariantIndex index) const {
    const Timeline& timeline = title_.timeline;
    const VideoTraits& video = variants_[index].video;
    const Node one = add_representation(pictures, rendition, codec_string(video),
                                        peak_kbps(variants_[index], terms_.kbps, rendition), index);
    if (video.width > 0) {
      set(one, {{"width", to_string(video.width)}, {"height", to_string(video.height)}});
    }
    if (rendition == kKeyFrames) {
      set(one, {{"maxPlayoutRate", "4"}, {"codingDependency", "false"}});
    } else {
      set(one, {{"frameRate", fmt::format("{}/{}", timeline.rate_num, timeline.rate_den)}});
    }
  }

  // ANSI/SCTE 214-1, 7.2.
  void add_captions(Node pictures) const {
    std::vector<std::string> cea608;
    std::vector<std::string> cea708;
    for (const std::string& name : title_.captions.names()) {
      if (name.starts_with("CC")) {
        cea608.push_back(name + "=und");
      } else {
        cea708.push_back(absl::StrReplaceAll(name, {{"SERVICE", ""}}) + "=lang:und");
      }
    }
    for (const auto& [standard, services] : {std::pair(608, cea608), std::pair(708, cea708)}) {
      if (services.empty()) continue;
      describe(pictures, "Accessibility", fmt::format("urn:scte:dash:cc:cea-{}:2015", standard),
               fmt::to_string(fmt::join(services, ";")));
    }
  }

  void add_sound(std::size_t stream, const media::ts::AudioStream& sound) {
    // The picture's figure is the whole title's, so this one need only tell surround from stereo.
    constexpr double kKbpsAChannel = 64;
    const int channels = sound.traits.channels > 0 ? sound.traits.channels : 2;
    const Node sounds = add_set("audio", "mp4", sound.language);
    const bool is_first = stream == 0 || stream == title_.aac_stream(0);
    set(sounds, {{"selectionPriority", is_first ? "2" : "1"}});
    describe(sounds, "AudioChannelConfiguration",
             "urn:mpeg:dash:23003:3:audio_channel_configuration:2011", to_string(channels));
    if (title_.protection) add_protection(sounds, title_.protection->sound_key());
    const bool is_dub = !is_first && sound.traits.role == AudioRole::kMain;
    add_role(sounds, is_dub ? "alternate" : role_of(sound.traits.role));
    add_representation(sounds, cmaf::rendition_of_audio(stream), name_of(sound.traits.codec),
                       kKbpsAChannel * channels);
  }

  void add_subtitles(Rendition track) {
    const auto& [language, forced, hearing_impaired, commentary, service] = title_.subtitles[track];
    if (!service.empty()) return;
    const Node text = add_set("text", "vtt", language);
    add_role(text, hearing_impaired ? "caption" : "subtitle");
    if (forced) add_role(text, "forced-subtitle");
    if (commentary) add_role(text, "commentary");
    const Node one =
        add(text, "Representation", {{"id", text.attribute("id").value()}, {"bandwidth", "256"}});
    add(one, "BaseURL").text() = url_of(Resource::Kind::kSubtitles, track, kWholeTrack).c_str();
  }

  void add_protection(Node tracks, const ContentKey& key) const {
    const auto add_system = [&](const Uuid& id, const char* name) {
      return describe(tracks, "ContentProtection", "urn:uuid:" + uuid_text(id), name);
    };
    set(describe(tracks, "ContentProtection", "urn:mpeg:dash:mp4protection:2011",
                 title_.protection->scheme_name()),
        {{"cenc:default_KID", uuid_text(key.id)}});
    for (const DrmSystem& system : key.systems) {
      Node node = add_system(system.id, "");
      if (!system.dash_xml.empty()) {
        node.append_buffer(system.dash_xml.data(), system.dash_xml.size());
      } else if (!system.pssh.empty()) {
        add(node, "cenc:pssh").text() = absl::Base64Escape(system.pssh).c_str();
      }
      if (system.id == DrmSystem::kCommon) add_licence_url(node);
    }
    if (title_.protection->licensor == Protection::Licensor::kGatewayToo) {
      add_licence_url(add_system(media::mp4::kClearKeySystem, "ClearKey1.0"));
    }
  }

  void add_licence_url(Node system) const {
    if (title_.protection->licensor != Protection::Licensor::kGatewayToo) return;
    add(system, "dashif:Laurl").text() = terms_.licence_url.c_str();
  }

  const Title& title_;
  std::vector<Title> variants_;
  const ManifestTerms& terms_;
  Form form_;
  pugi::xml_document document_;
  Node period_;
  int sets_ = 0;
};

}  // namespace

std::string dash_manifest(const Title& title, const ManifestTerms& terms) {
  return Manifest(title, terms).text();
}

}  // namespace kvod::gateway::hls
