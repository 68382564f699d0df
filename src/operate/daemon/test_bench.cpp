#include "operate/daemon/test_bench.h"

#include "base/os/write_error.h"

namespace kvod::daemon {

TestBench::TestBench(const cluster::Cluster& cluster, cluster::NodeName name)
    : settings_(*cluster.emulation), name_(name), deaf_file_(cluster.deaf_file(name)) {
  for (const cluster::Node& node : cluster.streaming_nodes()) nodes_.insert(node.address);
  const std::filesystem::path path = cluster.usage_file(name);
  std::filesystem::create_directories(path.parent_path());
  usage_file_.open(path, std::ios::app);
  if (!usage_file_) os::cannot_write(path.string());
}

io::Emulation TestBench::emulation() {
  Random random(settings_.seed, std::uint64_t{raw(name_.role)} << 32 | name_.id);
  const line::Impairment& sent_on =
      name_.role == cluster::Role::kServer ? settings_.core : settings_.plant;
  io::Emulation emulation{.inbound = line::Line(settings_.core, Random(random.next())),
                          .behind_inbound = [this](Address from) { return nodes_.contains(from); },
                          .deaf_to = [this](Address from) { return deaf_to_.contains(from.ip); }};
  if (sent_on.shared_loss > 0) emulation.shared_loss.emplace(sent_on.shared_loss, 1, random);
  return emulation;
}

void TestBench::sample(Seconds buffered) {
  most_buffered_ = std::max(most_buffered_, buffered);
  deaf_to_.clear();
  std::ifstream file(deaf_file_);
  for (std::string word; file >> word;) {
    if (const auto address = cluster::parse_address(word, 0)) deaf_to_.insert(address->ip);
  }
}

void TestBench::record(const io::Usage& usage, const Json& status,
                       const std::vector<Seconds>& merge_times) {
  const auto since_last = [&]<typename Number>(const char* where, Number none) {
    const Json::json_pointer pointer(where);
    return status.value(pointer, none) - last_status_.value(pointer, none);
  };
  const auto [service, interaction, parity, repair] = usage.payload_bytes;
  const std::uint64_t count = 0;
  const Json line{{"unix_s", usage.unix_second},
                  {"payload_bytes", transport::Traffic{service, interaction, parity, repair}},
                  {"datagrams_sent", since_last("/udp/datagrams_sent", count)},
                  {"bytes_sent", since_last("/udp/bytes_sent", count)},
                  {"receive_overflows", since_last("/udp/receive_overflows", count)},
                  {"send_drops", since_last("/udp/send_drops", count)},
                  {"feedback", since_last("/feedback_datagrams", count)},
                  {"merges", since_last("/policy/merges", count)},
                  {"merges_failed", since_last("/policy/merges_failed", count)},
                  {"cpu_s", since_last("/cpu_s", 0.0)},
                  {"merge_s", merge_times},
                  {"buffer_s", std::exchange(most_buffered_, status.value("buffered", 0.0))}};
  usage_file_ << line.dump() << '\n' << std::flush;
  last_status_ = status;
}

}  // namespace kvod::daemon
