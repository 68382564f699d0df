#include "film/ingest/delivery/adi.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <xxhash.h>

#include <algorithm>
#include <pugixml.hpp>

#include "base/core/error.h"
#include "film/ingest/delivery/xml.h"
#include "film/media/file.h"

namespace kvod::ingest {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMostBytes = 4 << 20;  // a real one has a few thousand

using Names = std::initializer_list<const char*>;

// Of the asset's fields with these names, those that are not blank.
std::vector<std::string> values(pugi::xml_node asset, Names names) {
  std::vector<std::string> found;
  for (const char* name : names) {
    for (const pugi::xml_node field : asset.child("Metadata").children("App_Data")) {
      if (!absl::EqualsIgnoreCase(field.attribute("Name").value(), name)) continue;
      std::string words =
          absl::StrJoin(absl::StrSplit(field.attribute("Value").value(), absl::ByAnyChar(" \t\r\n"),
                                       absl::SkipEmpty()),
                        " ");
      if (!words.empty()) found.push_back(std::move(words));
    }
  }
  return found;
}

std::string first(pugi::xml_node asset, Names names) {
  const std::vector<std::string> found = values(asset, names);
  return found.empty() ? "" : found[0];
}

template <typename Number>
std::optional<Number> number(pugi::xml_node asset, Names names) {
  Number value = 0;
  return absl::SimpleAtoi(first(asset, names), &value) ? std::optional(value) : std::nullopt;
}

std::string attribute_of(pugi::xml_node asset, const char* name) {
  return std::string(
      absl::StripAsciiWhitespace(asset.child("Metadata").child("AMS").attribute(name).value()));
}

bool has(pugi::xml_node asset, const char* attribute, const char* value) {
  return absl::EqualsIgnoreCase(attribute_of(asset, attribute), value);
}

// An asset's id is unique only within its provider.
std::string id_of_title(pugi::xml_node title) {
  const std::string provider = attribute_of(title, "Provider_ID");
  const std::string asset = attribute_of(title, "Asset_ID");
  return provider.empty() || asset.empty() ? "" : provider + '/' + asset;
}

store::Revision revision_of(std::initializer_list<pugi::xml_node> assets) {
  store::Revision revision;
  bool has_any = false;
  for (const pugi::xml_node asset : assets) {
    for (const char* name : {"Version_Major", "Version_Minor"}) {
      const std::string text = attribute_of(asset, name);
      std::uint32_t& version = revision.emplace_back(0);
      has_any |= !text.empty();
      if (!text.empty() && !absl::SimpleAtoi(text, &version)) {
        throw Error("its {} is '{}', which is no number", name, text);
      }
    }
  }
  return has_any ? revision : store::Revision();
}

// Some providers fill the field with zeros, or leave out its seconds.
std::optional<Seconds> run_time_of(pugi::xml_node title) {
  const std::vector<std::string> parts = absl::StrSplit(first(title, {"Run_Time"}), ':');
  Seconds total = 0;
  for (const std::string& part : parts) {
    std::uint32_t count = 0;
    if (!absl::SimpleAtoi(part, &count)) return std::nullopt;
    total = 60 * total + count;
  }
  return parts.size() == 3 && total > 0 ? std::optional(total) : std::nullopt;
}

// A package may name only what lies in or under its own folder. Providers' systems often give a
// URL, a path of Windows, or a name in another case.
fs::path content_of(pugi::xml_node asset, const fs::path& folder, const Listing& beside) {
  std::string value(absl::StripAsciiWhitespace(asset.child("Content").attribute("Value").value()));
  std::ranges::replace(value, '\\', '/');
  const fs::path given = fs::path(value).lexically_normal();
  if (!given.has_filename()) return {};
  std::error_code unreachable;
  if (given.is_relative() && *given.begin() != ".." && exists(folder / given, unreachable)) {
    return place_of(folder / given);
  }
  const std::vector<fs::path> alike = beside.called(given.filename());
  return alike.size() == 1 ? alike[0] : folder / given.filename();
}

// Some providers fill the field with zeros, or a word, for none.
std::string md5_of(pugi::xml_node asset) {
  constexpr std::size_t kDigits = 32;
  const std::string text = absl::AsciiStrToLower(first(asset, {"Content_CheckSum"}));
  const bool is_one = text.size() == kDigits && std::ranges::all_of(text, absl::ascii_isxdigit) &&
                      text != std::string(kDigits, '0');
  return is_one ? text : "";
}

// Series, seasons and episodes have several spellings among providers.
Metadata read_title(pugi::xml_node title) {
  return {.id = id_of_title(title),
          .name = first(title, {"Title", "Title_Brief"}),
          .about = {.series = first(title, {"Series_Name", "Series_Title"}),
                    .season = number<std::uint32_t>(title, {"Season_Number", "Season"}).value_or(0),
                    .episode =
                        number<std::uint32_t>(title, {"Episode_Number", "Episode_ID"}).value_or(0),
                    .rating = first(title, {"Rating"}),
                    .summary = first(title, {"Summary_Short", "Summary_Medium"})},
          .year = number<std::uint32_t>(title, {"Year"}).value_or(0),
          .labels = values(title, {"Category", "Genre", "Rating"}),
          .run_time = run_time_of(title)};
}

// A window, a verb or a call for protection is obeyed on the package, the title or a movie.
void obey(pugi::xml_node asset, Metadata& metadata) {
  if (has(asset, "Verb", "DELETE")) {
    throw Error("it asks for a title's deletion: use `kvod titles retire`");
  }
  for (const std::string& time : values(asset, {"Licensing_Window_Start"})) {
    metadata.window.open_no_sooner_than(time);
  }
  for (const std::string& time : values(asset, {"Licensing_Window_End"})) {
    metadata.window.close_no_later_than(time);
  }
  for (const char* field : {"Encryption", "Copy_Protection"}) {
    for (const std::string& value : values(asset, {field})) {
      bool is_asked_for = true;  // some providers name a system in place of Y
      if (absl::EqualsIgnoreCase(value, "none")) continue;
      if (!absl::SimpleAtob(value, &is_asked_for) || is_asked_for) metadata.protection = field;
    }
  }
}

// Notes the files that it names before it finds any fault.
void read_package(pugi::xml_node root, const fs::path& folder, const Listing& beside,
                  Package& package) {
  std::vector<pugi::xml_node> titles;
  std::vector<pugi::xml_node> binding{root};
  pugi::xml_node movie;
  fs::path poster;
  for (const pugi::xpath_node& found : root.select_nodes(".//Asset")) {
    const pugi::xml_node asset = found.node();
    const fs::path content = content_of(asset, folder, beside);
    if (has(asset, "Asset_Class", "title")) {
      titles.push_back(asset);
      binding.push_back(asset);
    } else if (has(asset, "Asset_Class", "movie")) {
      binding.push_back(asset);
      if (movie.empty()) movie = asset;
      if (content.empty()) continue;
      package.movies.push_back({content,
                                number<std::uintmax_t>(asset, {"Content_FileSize"}).value_or(0),
                                md5_of(asset)});
    } else if (has(asset, "Asset_Class", "poster") ||
               (has(asset, "Asset_Class", "box cover") && poster.empty())) {
      if (!has(asset, "Verb", "DELETE")) poster = content;
    } else {
      package.others.push_back(content);
    }
  }
  if (!titles.empty()) {
    package.metadata = read_title(titles[0]);
    package.metadata.revision = revision_of({titles[0], root, movie});
  }
  package.metadata.poster = poster;
  for (const pugi::xml_node asset : binding) obey(asset, package.metadata);
  if (titles.size() != 1) {
    throw Error("it has {} assets of the class title, not one", titles.size());
  }
}

// Any version of ADI, with any prefix, or whatever else has a licence window.
bool is_sign_of_a_package(pugi::xml_node node) {
  const std::string name = absl::AsciiStrToLower(node.name());
  const std::string local = name.substr(name.find(':') + 1);
  const auto names_a_window = [](pugi::xml_attribute attribute) {
    return absl::StartsWithIgnoreCase(attribute.value(), "Licensing_Window");
  };
  return local == "adi" || local == "adi2" || local == "adi3" ||
         local.starts_with("licensing_window") ||
         std::any_of(node.attributes_begin(), node.attributes_end(), names_a_window);
}

}  // namespace

std::optional<Package> read_adi(const fs::path& file, const Listing& beside) {
  if (!is_regular_file(file)) throw Error("it is no file that can be read");
  const media::File input(file, media::File::Mode::kRead);
  const Bytes text = input.read(0, std::min<std::uint64_t>(input.size(), kMostBytes));
  pugi::xml_document document;
  const pugi::xml_parse_result parsed =
      load_xml(document, {reinterpret_cast<const char*>(text.data()), text.size()});
  const std::string unsound =
      fmt::format("it is not sound XML: {} at byte {}", parsed.description(), parsed.offset);
  // What was read before an error stays in the document, so one that is cut short is still known.
  if (!document.find_node(is_sign_of_a_package) && Listing::loose(file.stem()) != "adi") {
    if (!parsed && !document.document_element().first_child()) throw Error("{}", unsound);
    return std::nullopt;
  }
  const pugi::xml_node root = document.child("ADI");
  Package package{.is_read_through = parsed && root && input.size() <= kMostBytes};
  try {
    read_package(root, file.parent_path(), beside, package);
  } catch (const Error& error) {
    package.fault = error.what();
  }
  package.metadata.package = XXH3_64bits(text.data(), text.size()) | 1;
  if (!root) package.fault = "it is not a package of ADI 1.1";
  if (!parsed) package.fault = unsound;
  if (input.size() > kMostBytes) {
    package.fault = fmt::format("it is larger than {} bytes", kMostBytes);
  }
  return package;
}

}  // namespace kvod::ingest
