#include "film/ingest/receipt.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "service/store/etcd/health.h"

namespace kvod::ingest {

Receipt Receipt::of(const Title& title, store::Catalog& catalog) {
  return of_each({&title, 1}, catalog).at(0);
}

std::vector<Receipt> Receipt::of_each(std::span<const Title> titles, store::Catalog& catalog) {
  constexpr int kFields = 4;
  std::vector<Receipt> receipts;
  for (const std::string& text : catalog.master_stamps(titles)) {
    std::vector<std::string> lines = absl::StrSplit(text, absl::MaxSplits('\n', kFields - 1));
    lines.resize(kFields);
    Receipt receipt{.stamp = lines[0], .keys = lines[1], .path = lines[3]};
    if (!absl::SimpleAtod(lines[2], &receipt.stream_kbps)) receipt.stream_kbps = 0;
    receipts.push_back(std::move(receipt));
  }
  return receipts;
}

std::string Receipt::mark_of(const Destination& cluster) {
  const KeyRing marks = cluster.keys.derive("receipt");
  // The members take a key that the file has dropped until they are restarted.
  const bool takes_another = std::ranges::any_of(
      store::probe_members(cluster.store.current()), [](const store::MemberHealth& member) {
        return member.guard && member.guard->takes_a_previous_key;
      });
  return fmt::format("{:02x}{:02x}{}", fmt::join(marks.current, ""),
                     fmt::join(marks.previous.value_or(Key{}), ""), takes_another ? "+" : "");
}

std::string Receipt::encode() const {
  return fmt::format("{}\n{}\n{}\n{}", stamp, keys, stream_kbps, path);
}

}  // namespace kvod::ingest
