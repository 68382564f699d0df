#include "film/ingest/delivery/content_keys.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <openssl/rand.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <pugixml.hpp>

#include "base/core/error.h"
#include "film/media/file.h"
#include "film/media/mp4/track.h"
#include "film/media/mp4/uuid.h"

namespace kvod::ingest {
namespace {

using Node = pugi::xml_node;
using Scheme = Protection::Scheme;

constexpr std::size_t kMostFileBytes = 1 << 20;
// Every node holds the catalog. Two keys for Widevine, PlayReady and FairPlay take about 12 KB.
constexpr std::size_t kMostHeaderBytes = 24 << 10;
constexpr std::size_t kMostSystems = 16;

// Vendors give the namespace any prefix, or none.
std::vector<Node> all_named(Node parent, std::string_view name) {
  std::vector<Node> found;
  const std::string query = fmt::format(".//*[local-name()='{}']", name);
  for (const auto& each : parent.select_nodes(query.c_str())) found.push_back(each.node());
  return found;
}

std::string decoded(const char* base64, std::string_view what) {
  std::string bytes;
  if (!absl::Base64Unescape(base64, &bytes)) throw Error("its {} is not base64", what);
  return bytes;
}

// Empty if there is no such element.
std::string content_of(Node parent, std::string_view name) {
  const std::vector<Node> found = all_named(parent, name);
  return found.empty() ? "" : decoded(found[0].child_value(), name);
}

Uuid sixteen(const std::string& bytes, std::string_view what) {
  Uuid all{};
  if (bytes.size() != all.size()) throw Error("its {} has {} bytes, not 16", what, bytes.size());
  std::ranges::copy(bytes, all.begin());
  return all;
}

Uuid id_in(Node node, const char* attribute) {
  const auto id = media::mp4::parse_uuid(node.attribute(attribute).value());
  if (!id) throw Error("a {} of its is no UUID", attribute);
  return *id;
}

Uuid random_bytes() {
  Uuid bytes{};
  ensure(RAND_bytes(bytes.data(), bytes.size()) == 1, "the system has random numbers");
  return bytes;
}

void agree_on(Scheme own, std::optional<Scheme>& scheme, std::string_view whose) {
  if (scheme.value_or(own) != own) {
    throw Error("{} is for {}, unlike --scheme or another part", whose,
                Protection{.scheme = own}.scheme_name());
  }
  scheme = own;
}

ContentKey read_key(Node node, std::optional<Scheme>& scheme) {
  if (!all_named(node, "EncryptedValue").empty()) {
    throw Error("its keys are encrypted: ask the vendor for a file with each key's PlainValue");
  }
  if (const std::string name = node.attribute("commonEncryptionScheme").value(); !name.empty()) {
    if (name != "cbcs" && name != "cenc") throw Error("its scheme is neither cbcs nor cenc");
    agree_on(name == "cbcs" ? Scheme::kCbcs : Scheme::kCenc, scheme, "a key");
  }
  ContentKey key{.id = id_in(node, "kid"),
                 .secret = sixteen(content_of(node, "PlainValue"), "PlainValue")};
  // An IV is no secret. With the key's id for one, the same file always gives the same protection.
  const pugi::xml_attribute iv = node.attribute("explicitIV");
  key.constant_iv = iv.empty() ? key.id : sixteen(decoded(iv.value(), iv.name()), iv.name());
  return key;
}

void put_sound_key_last(Node root, std::vector<ContentKey>& keys) {
  const auto is_for_sound = [&](const ContentKey& key) {
    return std::ranges::any_of(all_named(root, "ContentKeyUsageRule"), [&](Node rule) {
      return id_in(rule, "kid") == key.id && !all_named(rule, "AudioFilter").empty();
    });
  };
  if (is_for_sound(keys[0]) == is_for_sound(keys[1])) {
    throw Error("of its two keys, exactly one must have a usage rule with an AudioFilter");
  }
  if (is_for_sound(keys[0])) std::swap(keys[0], keys[1]);
}

std::string read_pssh(Node node, const Uuid& system) {
  constexpr std::size_t kSystemAt = 12;
  std::string box = content_of(node, "PSSH");
  const Bytes bytes(box.begin(), box.end());
  if (!box.empty() && (box.size() < kSystemAt + system.size() || box.substr(4, 4) != "pssh" ||
                       boost::endian::load_big_u32(bytes.data()) != box.size() ||
                       !std::equal(system.begin(), system.end(), &bytes[kSystemAt]))) {
    throw Error("a PSSH is not one whole pssh box of its DRMSystem");
  }
  return box;
}

std::string read_hls_key(Node node) {
  for (const Node signal : all_named(node, "HLSSignalingData")) {
    if (std::string_view(signal.attribute("playlist").as_string("media")) != "media") continue;
    const std::string tag = decoded(signal.child_value(), "HLSSignalingData");
    absl::string_view attributes = absl::StripAsciiWhitespace(tag);
    if (attributes.empty()) continue;
    if (!absl::ConsumePrefix(&attributes, "#EXT-X-KEY:") ||
        std::ranges::any_of(attributes, absl::ascii_iscntrl)) {
      throw Error("an HLSSignalingData is not one EXT-X-KEY tag");
    }
    return std::string(attributes);
  }
  return "";
}

void take_scheme_of_tag(const std::string& attributes, std::optional<Scheme>& scheme) {
  for (absl::string_view attribute : absl::StrSplit(attributes, ',')) {
    attribute = absl::StripAsciiWhitespace(attribute);
    if (!absl::ConsumePrefix(&attribute, "METHOD=")) continue;
    if (attribute != "SAMPLE-AES" && attribute != "SAMPLE-AES-CTR" &&
        attribute != "SAMPLE-AES-CENC") {
      throw Error("an HLSSignalingData has a METHOD that is neither cbcs nor cenc");
    }
    agree_on(attribute == "SAMPLE-AES" ? Scheme::kCbcs : Scheme::kCenc, scheme,
             "an HLSSignalingData");
  }
}

// SPEKE 1 gives the parts of a tag in place of the whole.
std::string make_hls_key(Node node, const Protection& protection) {
  constexpr std::string_view kFairPlay = "94ce86fb-07ff-4f43-adb8-93d2fa968ca2";
  const auto part = [&](std::string_view name, std::string_view otherwise) {
    std::string text(absl::StripAsciiWhitespace(content_of(node, name)));
    if (std::ranges::any_of(text, absl::ascii_iscntrl) || text.find('"') != std::string::npos) {
      throw Error("its {} cannot stand in an EXT-X-KEY tag", name);
    }
    return text.empty() ? std::string(otherwise) : text;
  };
  const std::string uri = part("URIExtXKey", "");
  if (uri.empty()) return "";
  const std::string system = absl::AsciiStrToLower(node.attribute("systemId").value());
  const std::string format =
      system == kFairPlay ? "com.apple.streamingkeydelivery" : "urn:uuid:" + system;
  return fmt::format(R"(METHOD={},URI="{}",KEYFORMAT="{}",KEYFORMATVERSIONS="{}")",
                     protection.hls_method(), uri, part("KeyFormat", format),
                     part("KeyFormatVersions", "1"));
}

DrmSystem read_system(Node node, const Protection& protection) {
  const Uuid id = id_in(node, "systemId");
  DrmSystem system{id, read_pssh(node, id), content_of(node, "ContentProtectionData"),
                   read_hls_key(node)};
  if (system.hls_key.empty()) system.hls_key = make_hls_key(node, protection);
  if (!system.dash_xml.empty() &&
      !pugi::xml_document().load_buffer(system.dash_xml.data(), system.dash_xml.size())) {
    throw Error("a ContentProtectionData is not sound XML");
  }
  return system;
}

void let_gateway_license(Protection& protection) {
  protection.licensor = Protection::Licensor::kGatewayToo;
  const DrmSystem common{DrmSystem::kCommon, media::mp4::common_pssh(protection.keys)};
  for (ContentKey& key : protection.keys) {
    std::erase_if(key.systems, [](const DrmSystem& system) {
      return system.id == DrmSystem::kCommon || system.id == media::mp4::kClearKeySystem;
    });
    key.systems.push_back(common);
  }
}

void read_systems(Node root, Protection& protection) {
  const std::vector<Node> nodes = all_named(root, "DRMSystem");
  if (nodes.size() > kMostSystems) throw Error("it has over {} DRMSystems", kMostSystems);
  bool allows_clear_key = false;
  std::size_t bytes = 0;
  for (const Node node : nodes) {
    const auto key = std::ranges::find(protection.keys, id_in(node, "kid"), &ContentKey::id);
    if (key == protection.keys.end()) throw Error("a DRMSystem names a key that it lacks");
    const DrmSystem& system = key->systems.emplace_back(read_system(node, protection));
    allows_clear_key |= system.id == media::mp4::kClearKeySystem;
    bytes += system.pssh.size() + system.dash_xml.size() + system.hls_key.size();
  }
  if (bytes > kMostHeaderBytes) {
    throw Error("its vendors' headers take {} bytes, and {} is the most", bytes, kMostHeaderBytes);
  }
  if (allows_clear_key) let_gateway_license(protection);
}

}  // namespace

Protection parse_cpix(std::string_view text, std::optional<Scheme> scheme) {
  pugi::xml_document document;
  if (const auto parsed = document.load_buffer(text.data(), text.size()); !parsed) {
    throw Error("it is not sound XML: {} at byte {}", parsed.description(), parsed.offset);
  }
  const std::vector<Node> keys = all_named(document.root(), "ContentKey");
  if (keys.empty() || keys.size() > 2) {
    throw Error("it has {} ContentKeys: a film takes one, or one each for pictures and sound",
                keys.size());
  }
  Protection protection;
  for (const Node key : keys) protection.keys.push_back(read_key(key, scheme));
  for (const Node system : all_named(document.root(), "DRMSystem")) {
    take_scheme_of_tag(read_hls_key(system), scheme);
  }
  protection.scheme = scheme.value_or(Scheme::kCbcs);
  if (keys.size() == 2) put_sound_key_last(document.root(), protection.keys);
  read_systems(document.root(), protection);
  return protection;
}

Protection KeyOrder::fulfil() const try {
  if (cpix.empty()) {
    Protection protection{.scheme = scheme.value_or(Scheme::kCbcs),
                          .keys = {{random_bytes(), random_bytes(), random_bytes()}}};
    let_gateway_license(protection);
    return protection;
  }
  if (!is_regular_file(cpix)) throw Error("it is no file that can be read");
  const media::File file(cpix, media::File::Mode::kRead);
  if (file.size() > kMostFileBytes) throw Error("it has over {} bytes", kMostFileBytes);
  const Bytes text = file.read(0, file.size());
  return parse_cpix(std::string(text.begin(), text.end()), scheme);
} catch (const Error& error) {
  throw Error("cannot take keys from {}: {}", cpix.string(), error.what());
}

}  // namespace kvod::ingest
