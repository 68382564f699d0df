#include "operate/api/ingest_order.h"

#include <absl/strings/str_replace.h>

namespace kvod::api {
namespace {

namespace fs = std::filesystem;

std::string option_for(const std::string& field) {
  return "--" + absl::StrReplaceAll(field, {{"_", "-"}});
}

// What is absent and what is outside get one answer, so that nobody learns of files elsewhere.
fs::path find_within(const Inbox& inbox, const fs::path& given) {
  if (inbox.empty()) throw Problem(Status::kConflict, "this node has no inbox");
  std::error_code absent;
  const fs::path found = fs::canonical(inbox.front() / given, absent);
  const auto holds_it = [&](const fs::path& folder) {
    return std::ranges::mismatch(folder, found).in1 == folder.end();
  };
  if (absent || given.empty() || std::ranges::none_of(inbox, holds_it)) {
    throw Problem(Status::kBadRequest, "path is no file or folder in the node's inbox");
  }
  // A link keeps its own name, which names the title and its sidecar.
  return inbox.front() / given;
}

}  // namespace

IngestOrder IngestOrder::read(const Fields& fields, const Inbox& inbox) {
  IngestOrder order{find_within(inbox, required(fields.text("path"), "path"))};
  const auto add = [&](const std::string& field, const std::string& value) {
    // The command would take the next word for the value.
    if (value.empty()) throw Problem(Status::kBadRequest, "{} must not be empty", field);
    order.options.push_back(option_for(field) + '=' + value);
  };
  for (const char* field :
       {"name", "id", "places", "renditions", "scheme", "scan", "gaps", "codec"}) {
    if (const auto value = fields.text(field)) add(field, *value);
  }
  for (const char* field : {"label", "sound"}) {
    for (const std::string& value : fields.texts(field).value_or(std::vector<std::string>())) {
      add(field, value);
    }
  }
  for (const char* field : {"replace", "no_sidecar", "clear", "protect"}) {
    if (fields.flag(field).value_or(false)) order.options.push_back(option_for(field));
  }
  if (const auto keys = fields.text("cpix")) add("cpix", find_within(inbox, *keys));
  return order;
}

}  // namespace kvod::api
