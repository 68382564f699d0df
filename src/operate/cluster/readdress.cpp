#include "operate/cluster/readdress.h"

#include <fstream>

#include "base/config/table.h"
#include "base/os/durable.h"

namespace kvod::cluster {
namespace {

// A column counts characters, from 1. A byte-order mark is none.
std::size_t offset_of(const std::string& text, toml::source_position position) {
  constexpr std::string_view kMark = "\xEF\xBB\xBF";
  std::size_t offset = text.starts_with(kMark) ? kMark.size() : 0;
  for (auto line = position.line; line > 1; --line) offset = text.find('\n', offset) + 1;
  for (auto column = position.column; column > 1; --column) {
    while ((text[++offset] & 0xC0) == 0x80) {
    }
  }
  return offset;
}

}  // namespace

void readdress(const Cluster& cluster, NodeName name, Address address) {
  if (cluster.node(name).address == address) return;
  std::ifstream file(cluster.file, std::ios::binary);
  std::string text(std::istreambuf_iterator<char>(file), {});
  const toml::table document = config::parse(text, cluster.file.string());
  for (const toml::node& node : *document[facts_of(name.role).name].as_array()) {
    const toml::node_view entry(node);
    if (entry["id"].value<std::uint32_t>() != name.id) continue;
    const toml::source_region& place = entry["address"].node()->source();
    const std::size_t begin = offset_of(text, place.begin);
    text.replace(begin, offset_of(text, place.end) - begin, '"' + address.to_string() + '"');
  }
  parse(text, cluster.file);
  os::rewrite_durably(cluster.file, text);
}

}  // namespace kvod::cluster
